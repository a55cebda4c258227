package io.epochlog.client.embedded;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;

/**
 * Checks that a writer's cut ends within no update and gives no key two vnodes. For one thread at a
 * time.
 */
final class CutCheck {
  /** For all writers of a client. An application's own function from key to vnode is unknown. */
  static final int MAX_KEY_COUNT = 1 << 20;

  /** Bounds the heap while no sink needs whole updates. */
  private static final int MAX_OPEN_UPDATE_COUNT = 1 << 18;

  private final VnodeRange vnodes;
  private final SinkRequirements requirements;
  private final KeyVnodeTable writerKeys;

  /** Shared by the writers of a client, which synchronize on it. */
  private final KeyVnodeTable clientKeys;

  private final OpenUpdates openUpdates = new OpenUpdates();
  private final boolean refusesHashedVnodes;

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

    refusesHashedVnodes = hasNewRange && requirements.requiresKeyOrder();
    writerKeys = new KeyVnodeTable(MAX_KEY_COUNT / allVnodes.getSize() * vnodes.getSize());
  }

  /** Precedes a row whose vnode is its key's hash within the writer's range. */
  void checkHashedVnode() {
    checkState(
        !refusesHashedVnodes,
        "the restored checkpoint has no writer of vnodes %s, so hashing keys into that range would give them several vnodes, and a sink would apply their rows out of order; keep the ranges, pass each key's vnode to writeRow, or, unless a sink with key order is sharded or coordinated, connect again and continue from fetchLastCheckpoint()",
        vnodes);
  }

  void addRows(RowBatch rows) {
    if (requirements.requiresKeyOrder()) {
      writerKeys.addRows(rows);
    }
    // Also without an upsert sink, because one may have been added since the last refresh.
    long maxKeyCount =
        requirements.requiresPairedUpdates() ? Long.MAX_VALUE : MAX_OPEN_UPDATE_COUNT;
    KeyHasher hasher = new KeyHasher(rows.getSchema());
    for (int row = 0; row < rows.getRowCount(); row++) {
      Operation operation = rows.getOperation(row);
      if (operation == Operation.UPDATE_BEFORE || !openUpdates.isEmpty()) {
        openUpdates.addRow(operation, hasher.computeHash(rows, row), maxKeyCount);
      }
    }
  }

  /** Throws if the rows so far must not end a cut. */
  void checkCut() {
    synchronized (clientKeys) {
      clientKeys.addSerialized(writerKeys.takeChanges());
      checkState(
          !clientKeys.hasConflict(),
          "the writers of this client have given one key several vnodes, so a sink would apply its rows out of order; write each key to one writer and one vnode, connect again and restore the last checkpoint");
    }
    checkState(
        openUpdates.isEmpty() || !requirements.fetchRequiresPairedUpdates(),
        "the writer of vnodes %s has an UPDATE_BEFORE without a later row of its key, so a cut here would make an upsert sink delete that key; write its UPDATE_AFTER before the cut. To remove a key, also the old key of a key change, restore the last checkpoint and write DELETE instead of UPDATE_BEFORE",
        vnodes);
    openUpdates.clear();
  }
}
