package io.epochlog.client.embedded;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.HashSet;
import java.util.Set;

/**
 * Checks that a writer's cut ends within no update and gives no key two vnodes. For one thread at a
 * time.
 */
final class CutCheck {
  /** For all writers of a client. An application's own function from key to vnode is unknown. */
  static final int MAX_KEY_COUNT = 1 << 20;

  private final VnodeRange vnodes;
  private final boolean isOnlyWriter;
  private final SinkRequirements requirements;
  private final KeyVnodeTable writerKeys;

  /** Shared by the writers of a client, which synchronize on it. */
  private final KeyVnodeTable clientKeys;

  private final Set<Long> openKeyHashes = new HashSet<>();
  private volatile boolean hasCallerVnodes;
  private final boolean refusesHashedVnodes;

  /** How many of the open keys no later {@code UPDATE_AFTER} explains as a key change. */
  private long unexplainedCount;

  private long openCount;
  private long replacedCount;
  private long afterCount;

  /**
   * Creates the check of the writer of {@code vnodes}.
   *
   * @param hasNewRange whether the restored checkpoint has cuts, and none of them for {@code
   *     vnodes}
   */
  CutCheck(
      VnodeRange vnodes,
      VnodeRange allVnodes,
      boolean hasNewRange,
      SinkRequirements requirements,
      KeyVnodeTable clientKeys) {
    this.vnodes = vnodes;
    this.requirements = requirements;
    this.clientKeys = clientKeys;
    isOnlyWriter = vnodes.equals(allVnodes);
    refusesHashedVnodes = hasNewRange && requirements.requiresKeyOrder();
    writerKeys = new KeyVnodeTable(MAX_KEY_COUNT / allVnodes.getSize() * vnodes.getSize());
  }

  /** Precedes a row whose vnode is its key's hash within the writer's range. */
  void checkHashedVnode() {
    checkState(
        !refusesHashedVnodes,
        "the restored checkpoint has no writer of vnodes %s, so hashing keys into that range would give them several vnodes, and a sink would apply their rows out of order; keep the ranges, pass each key's vnode to writeRow, or, once the job has no backlog, connect again and continue from fetchLastCheckpoint()",
        vnodes);
  }

  /** Precedes a row whose vnode the application has chosen. */
  void recordCallerVnode() {
    if (!hasCallerVnodes) {
      hasCallerVnodes = true;
    }
  }

  void addRows(RowBatch rows) {
    if ((hasCallerVnodes || !isOnlyWriter) && requirements.requiresKeyOrder()) {
      writerKeys.addRows(rows);
    }
    if (requirements.requiresPairedUpdates()) {
      KeyHasher hasher = new KeyHasher(rows.getSchema());
      for (int row = 0; row < rows.getRowCount(); row++) {
        Operation operation = rows.getOperation(row);
        if (operation == Operation.UPDATE_BEFORE) {
          unexplainedCount++;
          countRow(operation, !openKeyHashes.add(hasher.computeHash(rows, row)));
        } else {
          countRow(
              operation,
              !openKeyHashes.isEmpty() && openKeyHashes.remove(hasher.computeHash(rows, row)));
        }
      }
    }
  }

  /**
   * Throws if the rows so far must not end a cut. Returns what only all cuts together can decide.
   */
  UnpairedRowCounts endCut() {
    synchronized (clientKeys) {
      clientKeys.addSerialized(writerKeys.takeChanges());
      checkState(
          !clientKeys.hasConflict(),
          "the writers of this client have given one key several vnodes, so a sink would apply its rows out of order; write each key to one writer and one vnode, connect again and restore the last checkpoint");
    }
    checkState(
        !isOnlyWriter || unexplainedCount == 0 || !requirements.requiresPairedUpdates(),
        "the writer of vnodes %s has an UPDATE_BEFORE without an UPDATE_AFTER, so a cut here would make an upsert sink delete its key; write its UPDATE_AFTER before the cut, or use DELETE to remove a key",
        vnodes);
    int lastCutOpenCount = openKeyHashes.size();
    openCount += lastCutOpenCount;
    openKeyHashes.clear();
    unexplainedCount = 0;
    return isOnlyWriter || !requirements.requiresPairedUpdates()
        ? UnpairedRowCounts.ZERO
        : new UnpairedRowCounts(openCount, lastCutOpenCount, replacedCount, afterCount);
  }

  private void countRow(Operation operation, boolean followsUpdateBefore) {
    if (operation == Operation.UPDATE_AFTER) {
      unexplainedCount--;
      afterCount += followsUpdateBefore ? 0 : 1;
    } else if (followsUpdateBefore) {
      replacedCount++;
    }
    unexplainedCount = Longs.constrainToRange(unexplainedCount, 0, openKeyHashes.size());
  }
}
