package io.epochlog.connector.sql.order;

import static io.epochlog.connector.sql.dialect.PositionTable.NO_POSITION;

import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.KeyOrderRule.Decision;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.dialect.PositionTable.Entry;
import io.epochlog.connector.sql.keys.KeyTable;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Applies a {@link KeyOrderRule} row by row, and records the moved keys. */
record MovedKeyFilter(KeyPositions positions, KeyDigests digests, KeyOrderRule rule) {
  /** Returns the rows to apply, and records their positions. Throws if the sink must stop. */
  int[] selectRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    boolean recordsAllKeys = positions.lockHeader().recordsAllKeys();
    BitSet appliedRows = new BitSet();
    for (int[] part : KeyTable.splitRows(rowIndexes)) {
      selectRows(rows, part, appliedRows);
    }
    if (!recordsAllKeys) {
      // The locks on the entries exclude only the transactions that record these keys too.
      throw positions.restartWithAllKeys();
    }
    return appliedRows.stream().toArray();
  }

  private void selectRows(RowBuffer rows, int[] rowIndexes, BitSet appliedRows)
      throws SQLException {
    List<UUID> keyDigests = digests.listDigests(rows.getRows(), rowIndexes);
    Map<UUID, KeyPosition> stored = lockPositions(rows, rowIndexes, keyDigests);
    Map<UUID, Entry> entries = new HashMap<>();
    for (int index = 0; index < rowIndexes.length; index++) {
      int row = rowIndexes[index];
      UUID digest = keyDigests.get(index);
      Entry previous =
          entries.getOrDefault(
              digest, new Entry(digest, stored.getOrDefault(digest, NO_POSITION), null));
      Decision decision = compareRows(previous.position(), rows.getPosition(row));
      appliedRows.set(row, decision != Decision.SKIP_MOVED);
      entries.put(
          digest,
          new Entry(
              digest,
              appliedRows.get(row) ? rows.getPosition(row) : previous.position(),
              decision == Decision.APPLY
                  ? previous.movedKey()
                  : digests.formatKey(rows.getRows(), row)));
    }
    positions.getTable().writeEntries(entries.values(), "true");
  }

  /** Locks the keys, and returns the position of each one's last applied row. */
  private Map<UUID, KeyPosition> lockPositions(
      RowBuffer rows, int[] rowIndexes, List<UUID> keyDigests) throws SQLException {
    StoredPositions.Lookup lookup = positions.lockPositions(rows, rowIndexes, keyDigests);
    Map<UUID, KeyPosition> stored = new HashMap<>(lookup.entries());
    for (int index = 0; index < rowIndexes.length; index++) {
      KeyPosition position = lookup.targetPositions().get(keyDigests.get(index));
      if (position != null) {
        long rowEpoch = rows.getEpoch(rowIndexes[index]);
        stored.merge(
            keyDigests.get(index),
            position,
            (entry, target) -> selectLastPosition(entry, target, rowEpoch));
      }
    }
    return stored;
  }

  /**
   * Between two barriers, only rows of an entry's own vnode are applied without replacing it. So a
   * target row of another vnode is not this log's.
   */
  private KeyPosition selectLastPosition(KeyPosition entry, KeyPosition target, long rowEpoch) {
    boolean isEntryOutdated =
        !rule.findUnorderedEpochs(rowEpoch).contains(entry.epoch())
            || (target.vnode() == entry.vnode() && target.epoch() > entry.epoch());
    return isEntryOutdated ? target : entry;
  }

  private Decision compareRows(KeyPosition stored, KeyPosition next) throws SQLException {
    try {
      return rule.compareRows(stored, next);
    } catch (SinkException e) {
      throw positions.confirmStop(e);
    }
  }
}
