package io.epochlog.client.embedded;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;

/**
 * Checks that a writer's segment ends within no update, and records whether its rows have the
 * vnodes of {@link VnodeMapper}. {@link #addRows} and {@link #checkSegment} are for one thread at a
 * time.
 */
final class SegmentCheck {
  /** Bounds the heap while no sink needs whole updates. */
  private static final int MAX_OPEN_UPDATE_COUNT = 1 << 18;

  private final VnodeRange vnodes;
  private final SinkRequirements requirements;
  private final VnodeRange allVnodes;
  private final OpenUpdates openUpdates = new OpenUpdates();
  private final boolean refusesNewRange;
  private boolean hasHashedVnodes = true;
  private boolean hadUpsertSink;

  /**
   * Creates the check of the writer of {@code vnodes}.
   *
   * @param hasNewRange whether the restored checkpoint has cuts, and none of them for {@code
   *     vnodes}
   */
  SegmentCheck(
      VnodeRange vnodes, VnodeRange allVnodes, boolean hasNewRange, SinkRequirements requirements) {
    this.vnodes = vnodes;
    this.requirements = requirements;
    this.allVnodes = allVnodes;
    hadUpsertSink = requirements.requiresPairedUpdates();
    // The hash within all vnodes is that of VnodeMapper, which the log compares with its record.
    boolean isCheckedByLog = vnodes.equals(allVnodes) && requirements.isKeyMappingKnown();
    refusesNewRange =
        hasNewRange
            && !isCheckedByLog
            && requirements.requiresKeyOrder()
            && !requirements.canSinksCheckKeyOrder();
  }

  /** Precedes a row whose vnode is its key's hash within the writer's range. */
  void checkRangeIsUnchanged() {
    checkState(
        !refusesNewRange,
        "the restored checkpoint has no writer of vnodes %s, so hashing keys into that range would give them several vnodes, which a sink cannot follow if it is sharded or coordinated, or below feature level 0.4; keep the ranges, or pass each key's vnode to writeRow",
        vnodes);
  }

  /** Returns whether every row so far has the vnode of {@link VnodeMapper}. */
  boolean hasHashedVnodes() {
    return hasHashedVnodes;
  }

  /**
   * Adds rows whose vnodes the writer has hashed within its range, unless {@code hasCallerVnodes}.
   */
  void addRows(RowBatch rows, boolean hasCallerVnodes) {
    KeyHasher hasher = new KeyHasher(rows.getSchema());
    if (hasCallerVnodes || !vnodes.equals(allVnodes)) {
      for (int row = 0; row < rows.getRowCount() && hasHashedVnodes; row++) {
        hasHashedVnodes = hasher.computeVnode(rows, row, allVnodes) == rows.getVnode(row);
      }
    }
    addUpdates(rows);
  }

  /** Is {@link #addRows} for a caller that checks the vnodes itself. */
  void addUpdates(RowBatch rows) {
    // Also without an upsert sink, because one may have been added since the last refresh.
    long maxKeyCount =
        requirements.requiresPairedUpdates() ? Long.MAX_VALUE : MAX_OPEN_UPDATE_COUNT;
    openUpdates.addRows(rows, maxKeyCount);
  }

  /**
   * Is {@link #checkSegment} for a caller that checks its rows. If an upsert sink has existed since
   * the previous segment, that check has seen it, so an open update is an intended delete.
   */
  boolean endUncheckedSegment() {
    boolean isCheckedByCaller = hadUpsertSink;
    hadUpsertSink = requirements.requiresPairedUpdates();
    boolean endsWithinUpdate = !openUpdates.isEmpty() && !(isCheckedByCaller && hadUpsertSink);
    openUpdates.clear();
    return endsWithinUpdate;
  }

  /**
   * Throws if the rows so far must not end a segment, and returns whether they end within an
   * update.
   */
  boolean checkSegment() {
    checkState(
        openUpdates.isEmpty() || !requirements.fetchRequiresPairedUpdates(),
        "the writer of vnodes %s has an UPDATE_BEFORE without a later row of its key, so a segment here would make an upsert sink delete that key; write its UPDATE_AFTER before the segment. To remove a key, also the old key of a key change, restore the last checkpoint and write DELETE instead of UPDATE_BEFORE",
        vnodes);
    boolean endsWithinUpdate = !openUpdates.isEmpty();
    openUpdates.clear();
    return endsWithinUpdate;
  }
}
