package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.Iterables;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.proto.RunSection;
import io.epochlog.worker.combine.ChangeTable;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.combine.TableSize;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one vnode that have been read and that the sink lacks. In log order they are a
 * <i>gap</i> of rows that are not combined, <i>sealed</i> changes that a transaction has taken,
 * <i>sections</i> of runs, and an <i>open</i> table that takes further rows. Each may be absent. A
 * table may have a <i>snapshot</i>, which is a section with its first rows.
 *
 * <p>Sealed changes never grow, because their commit may have succeeded although it seemed to fail.
 * Only the open table is changed off the reader loop, by a running decode step.
 */
final class VnodeBacklog {
  /** A table, and a position after which it has every row that the sink lacked. */
  private record Segment(ChangeTable table, VnodePosition start) {}

  private record Sealed(VnodeChanges changes, @Nullable RunSection snapshot, long createdNanos) {}

  private final int vnode;
  private VnodePosition committed;

  /** The sink's own progress, which may be ahead of {@link #committed}. */
  private VnodeProgress stored;

  /** An epoch that includes the last row before the changes. */
  private long gapEpoch;

  /** The rows up to this epoch must be delivered one by one. */
  private long refusedEpoch;

  private @Nullable Sealed sealed;
  private final List<RunSection> sections = new ArrayList<>();
  private @Nullable Segment open;
  private @Nullable RunSection snapshot;

  /** When the first of the sections and the open table was created. */
  private long unsealedNanos;

  private VnodePosition scanned;

  VnodeBacklog(int vnode, VnodePosition start) {
    this.vnode = vnode;
    committed = start;
    stored = new VnodeProgress(vnode, new Epoch(0), start.nextSequence());
    gapEpoch = start.epoch();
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

  @Nullable VnodeChanges findSealedChanges() {
    return sealed == null ? null : sealed.changes();
  }

  /** Returns what {@link #sealChanges} would seal. Needs a boundary. */
  @Nullable VnodeChanges findUnsealedChanges() {
    int count = SectionChains.countCommittedSections(sections);
    if (open != null && count == sections.size() && (count == 0 || open.table().isExact())) {
      return describeChanges(0);
    }
    return count == 0
        ? null
        : new VnodeChanges(
            vnode,
            sections.subList(0, count),
            null,
            VnodePosition.fromMessage(sections.getFirst().getStart()),
            VnodePosition.fromMessage(sections.get(count - 1).getEnd()));
  }

  boolean hasChanges() {
    return sealed != null || hasUnsealedChanges();
  }

  boolean hasUnsealedChanges() {
    return open != null || !sections.isEmpty();
  }

  /** Returns whether some changes are not in memory. */
  boolean hasSections() {
    return !sections.isEmpty() || (sealed != null && !sealed.changes().sections().isEmpty());
  }

  TableSize getOpenSize() {
    return open == null ? TableSize.ZERO : open.table().getSize();
  }

  long getAllocatedBytes() {
    ChangeTable table = sealed == null ? null : sealed.changes().table();
    return getOpenSize().allocatedBytes() + (table == null ? 0 : table.getSize().allocatedBytes());
  }

  long getAgeNanos(long nowNanos) {
    if (sealed != null) {
      return nowNanos - sealed.createdNanos();
    }
    return hasUnsealedChanges() ? nowNanos - unsealedNanos : 0;
  }

  /** Returns the table for the rows from {@code firstRow}. Called by a decode step. */
  ChangeTable openTable(TableDefinition definition, RowBatch rows, int firstRow, long nowNanos) {
    if (open == null) {
      unsealedNanos = sections.isEmpty() ? nowNanos : unsealedNanos;
      open = new Segment(new ChangeTable(definition, rows, firstRow), scanned);
    }
    return open.table();
  }

  void recordScan(VnodePosition position) {
    scanned = scanned.selectLater(position);
  }

  /** Returns whether it has an open table that a run can take. */
  boolean canWriteRun() {
    return open != null
        && open.table().isExact()
        && sections.size() < SectionChains.MAX_SECTION_COUNT;
  }

  /** Returns the rows of the open table that are in no run. */
  long countUnsavedRows() {
    if (open == null) {
      return 0;
    }
    return open.table().getEndSequence()
        - (snapshot == null
            ? open.table().getFirstSequence()
            : snapshot.getEnd().getNextSequence());
  }

  /** Returns the open table, and the sections to merge with it. Needs a boundary. */
  VnodeChanges selectRunInput() {
    return describeChanges(SectionChains.findMergeStart(sections, getOpenSize().changeCount()));
  }

  /** Records the section of {@code input}, which {@link #selectRunInput} has returned last. */
  void recordRun(VnodeChanges input, RunSection section, boolean evictsTable) {
    sections.subList(sections.size() - input.sections().size(), sections.size()).clear();
    snapshot = section;
    if (evictsTable || !input.sections().isEmpty()) {
      evictSavedTable();
    }
  }

  /** Replaces the open table with its snapshot, which has all its rows. */
  void evictSavedTable() {
    sections.add(requireNonNull(snapshot));
    open = null;
    snapshot = null;
  }

  /** Returns the sections and snapshots, in log order. */
  List<RunSection> listSections() {
    List<RunSection> all = new ArrayList<>();
    if (sealed != null) {
      all.addAll(sealed.changes().sections());
      if (sealed.snapshot() != null) {
        all.add(sealed.snapshot());
      }
    }
    all.addAll(sections);
    if (snapshot != null) {
      all.add(snapshot);
    }
    return all;
  }

  /** Continues after a predecessor's sections, unless it has changes of its own. */
  void adoptSections(List<RunSection> published, long nowNanos) {
    List<RunSection> chain = SectionChains.selectChain(published, stored.nextSequence());
    if (hasChanges() || chain.isEmpty()) {
      return;
    }
    RunSection first = chain.getFirst();
    sections.addAll(chain);
    unsealedNanos = nowNanos;
    scanned = VnodePosition.fromMessage(chain.getLast().getEnd());
    gapEpoch =
        first.getStart().getNextSequence() == first.getFirstSequence()
            ? first.getStart().getEpoch()
            : first.getFirstEpoch() - 1;
  }

  /**
   * Drops the first lost section and all that follows it, and returns whether a stream must start
   * again. Needs a boundary.
   *
   * @param includesSealed false if a transaction may be using the sealed changes
   */
  boolean discardLostSections(Predicate<RunSection> isLost, boolean includesSealed) {
    if (snapshot != null && isLost.test(snapshot)) {
      snapshot = null;
    }
    if (includesSealed && sealed != null && sealed.changes().sections().stream().anyMatch(isLost)) {
      discardChanges();
      return true;
    }
    int index = Iterables.indexOf(sections, isLost::test);
    if (index >= 0) {
      scanned = VnodePosition.fromMessage(sections.get(index).getStart()).selectLater(committed);
      sections.subList(index, sections.size()).clear();
      open = null;
      snapshot = null;
    }
    return index >= 0;
  }

  /** Drops the open table if it ends inside an epoch. */
  void discardPartialTable() {
    if (open != null && open.table().getEndSequence() != scanned.nextSequence()) {
      discardOpenTable();
    }
  }

  /** Keeps the table's snapshot as a section. */
  void discardOpenTable() {
    if (open != null && snapshot != null) {
      scanned = VnodePosition.fromMessage(snapshot.getEnd());
      evictSavedTable();
    } else if (open != null) {
      scanned = open.start().selectLater(committed);
      open = null;
    }
  }

  void discardChanges() {
    sealed = null;
    sections.clear();
    open = null;
    snapshot = null;
    scanned = committed;
    gapEpoch = Math.max(committed.epoch(), stored.epoch().value());
  }

  /** Requires the result of {@link #findUnsealedChanges}, and no sealed changes. */
  void sealChanges(VnodeChanges changes) {
    Preconditions.checkState(sealed == null, "vnode %s has sealed changes already", vnode);
    sealed = new Sealed(changes, changes.table() == null ? null : snapshot, unsealedNanos);
    if (!sections.isEmpty()) {
      sections.subList(0, changes.sections().size()).clear();
    }
    if (changes.table() != null) {
      open = null;
      snapshot = null;
    }
  }

  /** Returns the progress that must be committed with the sealed changes. */
  ProgressUpdate createUpdate() {
    Preconditions.checkState(
        getFirstSequence() == stored.nextSequence(),
        "the changes of vnode %s start at sequence %s, and the sink is at %s",
        vnode,
        getFirstSequence(),
        stored.nextSequence());
    VnodePosition end = requireNonNull(sealed).changes().end();
    return new ProgressUpdate(
        stored.nextSequence(),
        new VnodeProgress(vnode, new Epoch(end.epoch()), end.nextSequence()));
  }

  void commitSealedChanges() {
    recordCommit(removeSealedChanges());
  }

  /** Makes the rows of the sealed changes a gap. */
  void refuseSealedChanges() {
    refusedEpoch = removeSealedChanges().epoch();
  }

  /** Adds the open table to a gap of refused rows, so that the gaps of all vnodes end together. */
  void extendRefusedGap() {
    if (open != null && sealed == null && sections.isEmpty() && hasGap() && !hasLostRows()) {
      sealChanges(requireNonNull(findUnsealedChanges()));
      refuseSealedChanges();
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

  /** Commits the epochs before the changes if they have no row that the sink lacks. */
  void skipDeliveredEpochs() {
    if (!hasGap()) {
      committed = committed.selectLater(getStart());
    }
  }

  /** Adopts the result of a claim, and returns whether a stream must start again. */
  boolean applyClaim(VnodePosition truncation, VnodeProgress progress) {
    if (progress.nextSequence() < stored.nextSequence()) {
      // The lost commits are combined again, although the sink may have refused some of them once.
      refusedEpoch = 0;
    }
    committed = truncation;
    setStored(progress);
    if (sealed != null && sealed.changes().end().nextSequence() <= progress.nextSequence()) {
      removeSealedChanges();
    }
    // A sum is not idempotent, so a section is useless once the sink has any of its rows.
    while (!sections.isEmpty()
        && sections.getFirst().getFirstSequence() < progress.nextSequence()) {
      gapEpoch = Math.max(gapEpoch, sections.removeFirst().getEnd().getEpoch());
    }
    long gapRowCount = getFirstSequence() - progress.nextSequence();
    // It is faster to combine a long gap, even if the changes after it are then computed again.
    boolean hasLongGap =
        gapRowCount > scanned.nextSequence() - getFirstSequence()
            && refusedEpoch <= truncation.epoch();
    if (gapRowCount < 0 || hasLongGap || scanned.epoch() < truncation.epoch()) {
      discardChanges();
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
    VnodeChanges first = sealed != null ? sealed.changes() : findUnsealedChanges();
    return first == null ? scanned.epoch() : first.getFirstEpoch() - 1;
  }

  /** Returns the sections from {@code firstIndex}, and the open table. */
  private VnodeChanges describeChanges(int firstIndex) {
    Segment last = requireNonNull(open);
    Preconditions.checkState(
        last.table().getEndSequence() == scanned.nextSequence(),
        "the table of vnode %s does not end at %s",
        vnode,
        scanned);
    return new VnodeChanges(
        vnode,
        firstIndex == sections.size() ? List.of() : sections.subList(firstIndex, sections.size()),
        last.table(),
        firstIndex == sections.size()
            ? last.start()
            : VnodePosition.fromMessage(sections.get(firstIndex).getStart()),
        scanned);
  }

  private void setStored(VnodeProgress progress) {
    stored = progress;
    gapEpoch = Math.max(gapEpoch, progress.epoch().value());
  }

  /** Returns their end. */
  private VnodePosition removeSealedChanges() {
    VnodePosition end = requireNonNull(sealed).changes().end();
    sealed = null;
    gapEpoch = Math.max(gapEpoch, end.epoch());
    return end;
  }

  /** Returns the sequence after the gap. */
  private long getFirstSequence() {
    if (sealed != null) {
      return sealed.changes().getFirstSequence();
    }
    if (!sections.isEmpty()) {
      return sections.getFirst().getFirstSequence();
    }
    return open == null ? scanned.nextSequence() : open.table().getFirstSequence();
  }

  private VnodePosition getStart() {
    if (sealed != null) {
      return sealed.changes().start();
    }
    if (!sections.isEmpty()) {
      return VnodePosition.fromMessage(sections.getFirst().getStart());
    }
    return open == null ? scanned : open.start();
  }
}
