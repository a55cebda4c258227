package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.worker.combine.ChangeTable;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.combine.TableSize;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one vnode that have been read and that the sink lacks. In log order they are a
 * <i>gap</i> of rows that are not in memory, a <i>sealed</i> table that a transaction has taken,
 * and an <i>open</i> table that takes further rows. Each may be absent.
 *
 * <p>A sealed table never grows, because its commit may have succeeded although it seemed to fail.
 * Only the open table is used off the reader loop, by a running decode step.
 */
final class VnodeBacklog {
  /** A table, and a position after which it has every row that the sink lacked. */
  private record Segment(ChangeTable table, VnodePosition start, long createdNanos) {}

  private final int vnode;
  private VnodePosition committed;

  /** The sink's own progress, which may be ahead of {@link #committed}. */
  private VnodeProgress stored;

  /** An epoch that includes the last row before the tables. */
  private long gapEpoch;

  /** The rows up to this epoch must be delivered one by one. */
  private long refusedEpoch;

  private @Nullable Segment sealed;
  private VnodePosition sealedEnd;
  private @Nullable Segment open;
  private VnodePosition scanned;

  VnodeBacklog(int vnode, VnodePosition start) {
    this.vnode = vnode;
    committed = start;
    stored = new VnodeProgress(vnode, new Epoch(0), start.nextSequence());
    gapEpoch = start.epoch();
    sealedEnd = start;
    scanned = start;
  }

  int getVnode() {
    return vnode;
  }

  VnodePosition getCommitted() {
    return committed;
  }

  VnodeProgress getStored() {
    return stored;
  }

  /** Returns the rows that a stream from {@code start} skips. */
  VnodeProgress getHeldRows(VnodePosition start) {
    return stored.nextSequence() >= start.nextSequence()
        ? stored
        : new VnodeProgress(vnode, new Epoch(0), start.nextSequence());
  }

  VnodePosition getScanned() {
    return scanned;
  }

  @Nullable ChangeTable findOpenTable() {
    return open == null ? null : open.table();
  }

  @Nullable ChangeTable findSealedTable() {
    return sealed == null ? null : sealed.table();
  }

  boolean hasTables() {
    return findFirstSegment() != null;
  }

  TableSize getOpenSize() {
    return open == null ? TableSize.ZERO : open.table().getSize();
  }

  long countOpenRows() {
    return open == null ? 0 : open.table().getEndSequence() - open.table().getFirstSequence();
  }

  long getAllocatedBytes() {
    return getOpenSize().allocatedBytes()
        + (sealed == null ? 0 : sealed.table().getSize().allocatedBytes());
  }

  long getAgeNanos(long nowNanos) {
    Segment first = findFirstSegment();
    return first == null ? 0 : nowNanos - first.createdNanos();
  }

  /** Returns the table for the rows from {@code firstRow}. Called by a decode step. */
  ChangeTable openTable(TableDefinition definition, RowBatch rows, int firstRow, long nowNanos) {
    if (open == null) {
      open = new Segment(new ChangeTable(definition, rows, firstRow), scanned, nowNanos);
    }
    return open.table();
  }

  void recordScan(VnodePosition position) {
    scanned = scanned.selectLater(position);
  }

  /** Drops the open table if it ends inside an epoch. */
  void discardPartialTable() {
    if (open != null && open.table().getEndSequence() != scanned.nextSequence()) {
      discardOpenTable();
    }
  }

  void discardOpenTable() {
    if (open != null) {
      scanned = open.start().selectLater(committed);
      open = null;
    }
  }

  void discardTables() {
    sealed = null;
    open = null;
    scanned = committed;
    gapEpoch = Math.max(committed.epoch(), stored.epoch().value());
  }

  /** Requires an open table that ends with a whole epoch, and no sealed one. */
  void sealTable() {
    Preconditions.checkState(
        sealed == null && requireNonNull(open).table().getEndSequence() == scanned.nextSequence(),
        "vnode %s cannot seal its table at %s",
        vnode,
        scanned);
    sealed = open;
    sealedEnd = scanned;
    open = null;
  }

  /** Returns the progress that must be committed with the sealed table. */
  ProgressUpdate createUpdate() {
    Preconditions.checkState(
        getFirstSequence() == stored.nextSequence(),
        "the changes of vnode %s start at sequence %s, and the sink is at %s",
        vnode,
        getFirstSequence(),
        stored.nextSequence());
    return new ProgressUpdate(
        stored.nextSequence(),
        new VnodeProgress(vnode, new Epoch(sealedEnd.epoch()), sealedEnd.nextSequence()));
  }

  void commitSealedTable() {
    removeSealedTable();
    recordCommit(sealedEnd);
  }

  /** Makes the rows of the sealed table a gap. */
  void refuseSealedTable() {
    removeSealedTable();
    refusedEpoch = sealedEnd.epoch();
  }

  /** Adds the open table to a gap of refused rows, so that the gaps of all vnodes end together. */
  void extendRefusedGap() {
    if (open != null && sealed == null && hasGap() && refusedEpoch > committed.epoch()) {
      sealTable();
      refuseSealedTable();
    }
  }

  /** Records that the sink holds every row before {@code position}. */
  void recordCommit(VnodePosition position) {
    committed = committed.selectLater(position);
    if (position.nextSequence() > stored.nextSequence()) {
      setStored(new VnodeProgress(vnode, new Epoch(position.epoch()), position.nextSequence()));
    }
    if (position.epoch() > scanned.epoch()) {
      scanned = position;
    }
  }

  /** Commits the epochs before the tables if they have no row that the sink lacks. */
  void skipDeliveredEpochs() {
    Segment first = findFirstSegment();
    if (!hasGap()) {
      committed = committed.selectLater(first == null ? scanned : first.start());
    }
  }

  /** Adopts the result of a claim, and returns whether a stream must start again. */
  boolean applyClaim(VnodePosition truncation, VnodeProgress progress) {
    committed = truncation;
    setStored(progress);
    if (sealed != null && sealedEnd.nextSequence() <= progress.nextSequence()) {
      removeSealedTable();
    }
    long gapRowCount = getFirstSequence() - progress.nextSequence();
    // It is faster to combine a long gap, even if the tables after it are then computed again.
    boolean hasLongGap =
        gapRowCount > scanned.nextSequence() - getFirstSequence()
            && refusedEpoch <= truncation.epoch();
    if (gapRowCount < 0 || hasLongGap || scanned.epoch() < truncation.epoch()) {
      discardTables();
      return true;
    }
    return false;
  }

  boolean hasGap() {
    return getFirstSequence() > stored.nextSequence();
  }

  /** Returns whether it has a gap whose rows may be combined, because the sink refused none. */
  boolean hasLostRows() {
    return hasGap() && refusedEpoch <= committed.epoch();
  }

  /** Returns the lowest epoch after which a delivery of the gap may end. */
  long getMinGapEpoch() {
    return hasGap() ? Math.min(gapEpoch, getMaxGapEpoch()) : 0;
  }

  /** Returns the highest epoch after which a delivery of the gap may end. */
  long getMaxGapEpoch() {
    Segment first = findFirstSegment();
    return first == null ? scanned.epoch() : first.table().getFirstEpoch() - 1;
  }

  private void setStored(VnodeProgress progress) {
    stored = progress;
    gapEpoch = Math.max(gapEpoch, progress.epoch().value());
  }

  private void removeSealedTable() {
    sealed = null;
    gapEpoch = Math.max(gapEpoch, sealedEnd.epoch());
  }

  /** Returns the sequence after the gap. */
  private long getFirstSequence() {
    Segment first = findFirstSegment();
    return first == null ? scanned.nextSequence() : first.table().getFirstSequence();
  }

  private @Nullable Segment findFirstSegment() {
    return sealed != null ? sealed : open;
  }
}
