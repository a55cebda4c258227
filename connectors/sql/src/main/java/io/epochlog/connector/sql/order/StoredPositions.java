package io.epochlog.connector.sql.order;

import com.google.common.primitives.Ints;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.ownership.OtherLog;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Reads the positions of one log from its position table and from a target that other logs may have
 * written.
 *
 * @param otherLogs all writers of the target except that log
 */
record StoredPositions(SqlSession session, PositionTable table, List<OtherLog> otherLogs) {
  /**
   * The positions of some keys, by digest.
   *
   * @param entries those in the position table
   * @param targetPositions those in the target that the log itself has written
   */
  record Lookup(Map<UUID, KeyPosition> entries, Map<UUID, KeyPosition> targetPositions) {
    boolean isHandedOver(UUID keyDigest) {
      return entries.containsKey(PositionTable.getHandoverDigest(keyDigest));
    }
  }

  /**
   * Locks the entries of the keys, and reads their positions.
   *
   * @param keyDigests the digest of each of {@code rowIndexes}
   * @param columns absent if none of their values is known to be of this log
   */
  Lookup lockPositions(
      RowBuffer rows,
      int[] rowIndexes,
      List<UUID> keyDigests,
      Optional<PositionColumns> columns,
      long lastForeignEpoch)
      throws SQLException {
    table.lockEntries(keyDigests);
    Lookup lookup = new Lookup(table.readPositions(listHighHalves(keyDigests)), new HashMap<>());
    Map<Integer, UUID> digestsByRow = new LinkedHashMap<>();
    for (int index = 0; index < rowIndexes.length; index++) {
      if (!lookup.isHandedOver(keyDigests.get(index))) {
        digestsByRow.put(rowIndexes[index], keyDigests.get(index));
      }
    }
    if (columns.isPresent() && !digestsByRow.isEmpty()) {
      columns
          .get()
          .readPositions(rows, Ints.toArray(digestsByRow.keySet()))
          .forEach(
              (row, position) -> {
                if (position.epoch() > lastForeignEpoch) {
                  lookup.targetPositions().put(digestsByRow.get(row), position);
                }
              });
      removeForeignPositions(lookup.targetPositions());
    }
    return lookup;
  }

  /** A sink of release 0.4.0 hands no key over, and only records it in its own position table. */
  private void removeForeignPositions(Map<UUID, KeyPosition> positions) throws SQLException {
    for (OtherLog log : otherLogs) {
      PositionTable other = session.createPositionTable(log.positionTable());
      if (positions.isEmpty()
          || (log.hasEnded() && table.hasEntry(PositionTable.getEndedLogDigest(log.logId())))
          || session.describeTable(log.positionTable()).isEmpty()
          || other.hasEntry(PositionTable.PRESERVES_COLUMNS_DIGEST)) {
        continue;
      }
      Map<UUID, KeyPosition> entries = other.readPositions(listHighHalves(positions.keySet()));
      positions
          .entrySet()
          .removeIf(
              position -> {
                KeyPosition entry = entries.get(position.getKey());
                return position.getValue().equals(entry) || PositionTable.NO_POSITION.equals(entry);
              });
    }
  }

  private static long[] listHighHalves(Collection<UUID> digests) {
    return digests.stream().mapToLong(UUID::getMostSignificantBits).distinct().sorted().toArray();
  }
}
