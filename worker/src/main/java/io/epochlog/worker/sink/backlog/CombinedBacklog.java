package io.epochlog.worker.sink.backlog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.RunSection;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The {@link VnodeBacklog}s of one sink task, from which transactions take their tables. Confined
 * to the reader loop. A method that <i>needs a boundary</i> requires {@link Combiner#isAtBoundary}.
 */
public final class CombinedBacklog {
  /** The sealed changes of one transaction, in ascending order of their vnodes. */
  public static final class Selection {
    private final List<VnodeChanges> changes = new ArrayList<>();
    private final List<ProgressUpdate> updates = new ArrayList<>();
    private long changeCount;

    private Selection(List<VnodeBacklog> vnodes) {
      for (VnodeBacklog vnode : vnodes) {
        VnodeChanges sealed = requireNonNull(vnode.findSealedChanges());
        changes.add(sealed);
        updates.add(vnode.createUpdate());
        changeCount += sealed.countChanges();
      }
    }

    /** Returns the progress of each vnode. */
    public List<ProgressUpdate> getUpdates() {
      return Collections.unmodifiableList(updates);
    }

    /** Returns at least the changes that the sink gets. */
    public long countChanges() {
      return changeCount;
    }

    List<VnodeChanges> getChanges() {
      return changes;
    }
  }

  /** The vnodes whose gaps one delivery fills, and its last epoch. */
  private record Gap(VnodeRange vnodes, long lastEpoch) {}

  /** A worker combines about this many rows in the time of the smallest transaction. */
  private static final long ROWS_PER_TRANSACTION = 10_000;

  private final VnodeRange vnodes;
  private final List<VnodeBacklog> backlogs;

  /** The index from which the next transaction seals tables, so that all vnodes take turns. */
  private int cursor;

  CombinedBacklog(VnodeRange vnodes, List<VnodeBacklog> backlogs) {
    this.vnodes = vnodes;
    this.backlogs = backlogs;
  }

  /** Returns the points below which the sink holds every row. */
  public TruncationPoints getCommittedPoints() {
    return buildPoints(vnodes, VnodeBacklog::getCommitted);
  }

  /** Returns the sequences of the sink's own progress. */
  public long[] getStoredSequences() {
    return backlogs.stream().mapToLong(backlog -> backlog.getStored().nextSequence()).toArray();
  }

  /** Returns the sum of the sequences up to which the vnodes have been read. */
  public long sumScannedSequences() {
    return backlogs.stream().mapToLong(backlog -> backlog.getScanned().nextSequence()).sum();
  }

  /** Returns whether any table follows no gap. Needs a boundary. */
  public boolean hasCommittableTables() {
    for (VnodeBacklog backlog : backlogs) {
      if (backlog.hasChanges() && !backlog.hasGap()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether there are changes besides {@code selection}. Needs a boundary. */
  public boolean hasOtherChanges(Selection selection) {
    int sealedCount = 0;
    for (VnodeBacklog backlog : backlogs) {
      if (backlog.hasUnsealedChanges()) {
        return true;
      }
      sealedCount += backlog.hasChanges() ? 1 : 0;
    }
    return sealedCount > selection.changes.size();
  }

  /** Advances the committed points over epochs that need no transaction. Needs a boundary. */
  public void skipDeliveredEpochs() {
    for (VnodeBacklog backlog : backlogs) {
      backlog.skipDeliveredEpochs();
    }
  }

  /**
   * Returns rows that must be delivered one by one, in the widest range of vnodes whose gaps can
   * end with one epoch. Needs a boundary.
   */
  Optional<StreamRange> findGap() {
    for (VnodeBacklog backlog : backlogs) {
      backlog.extendRefusedGap();
    }
    return findGapFrom(0)
        .map(gap -> describeRows(gap.vnodes(), VnodeBacklog::getCommitted, gap.lastEpoch()));
  }

  /**
   * Drops the tables after gaps if it is faster to combine all those rows again than to fill each
   * range of gaps in its own transaction, and returns whether it did. Needs a boundary.
   */
  boolean discardScatteredGaps() {
    long gapCount = 0;
    for (Optional<Gap> gap = findGapFrom(0);
        gap.isPresent();
        gap = findGapFrom(gap.get().vnodes().end() - vnodes.start())) {
      gapCount++;
    }
    List<VnodeBacklog> discarded = backlogs.stream().filter(VnodeBacklog::hasLostRows).toList();
    long rowCount =
        discarded.stream()
            .mapToLong(
                backlog -> backlog.getScanned().nextSequence() - backlog.getStored().nextSequence())
            .sum();
    if (discarded.isEmpty() || rowCount >= (gapCount - 1) * ROWS_PER_TRANSACTION) {
      return false;
    }
    discarded.forEach(VnodeBacklog::discardChanges);
    return true;
  }

  private Optional<Gap> findGapFrom(int firstIndex) {
    int start = firstIndex;
    while (start < backlogs.size() && !backlogs.get(start).hasGap()) {
      start++;
    }
    if (start == backlogs.size()) {
      return Optional.empty();
    }
    int end = start;
    long lastEpoch = 0;
    long maxEpoch = Long.MAX_VALUE;
    for (int index = start; index < backlogs.size(); index++) {
      VnodeBacklog backlog = backlogs.get(index);
      maxEpoch = Math.min(maxEpoch, backlog.getMaxGapEpoch());
      if (Math.max(lastEpoch, backlog.getMinGapEpoch()) > maxEpoch) {
        break;
      }
      lastEpoch = Math.max(lastEpoch, backlog.getMinGapEpoch());
      end = backlog.hasGap() ? index + 1 : end;
    }
    return Optional.of(
        new Gap(new VnodeRange(vnodes.start() + start, vnodes.start() + end), lastEpoch));
  }

  /** Records that a transaction has committed {@code selection}. */
  public void commitTables(Selection selection) {
    for (VnodeChanges changes : selection.changes) {
      getBacklog(changes.vnode()).commitSealedChanges();
    }
  }

  /** Makes the rows of {@code selection} a gap. */
  public void refuseTables(Selection selection) {
    selection
        .getUpdates()
        .forEach(update -> getBacklog(update.progress().vnode()).refuseSealedChanges());
  }

  /** Records that rows of a gap have been committed. */
  public void recordCommit(TruncationPoints points) {
    for (VnodeBacklog backlog : listBacklogs(VnodeRanges.fromMessage(points.getVnodes()))) {
      backlog.recordCommit(VnodePosition.fromMessage(points, backlog.getVnode()));
    }
  }

  /**
   * Takes the tables that are sealed, or else seals open ones. It takes at least one if there is
   * any, unless a table that is not exact has become a gap.
   */
  Selection selectTables(Predicate<VnodeBacklog> maySeal, long maxChangeCount, int maxTableCount) {
    boolean seals = !hasSealedTables();
    List<VnodeBacklog> selected = new ArrayList<>();
    int wrappedCount = 0;
    long changeCount = 0;
    for (int step = 0, first = cursor;
        step < backlogs.size() && selected.size() < maxTableCount;
        step++) {
      VnodeBacklog backlog = backlogs.get((first + step) % backlogs.size());
      VnodeChanges changes = seals ? backlog.findUnsealedChanges() : backlog.findSealedChanges();
      if (changes == null || backlog.hasGap() || (seals && !maySeal.test(backlog))) {
        continue;
      }
      changeCount += changes.countChanges();
      if (changeCount > maxChangeCount && !selected.isEmpty()) {
        break;
      }
      if (seals) {
        backlog.sealChanges(changes);
        cursor = (first + step + 1) % backlogs.size();
      }
      if (changes.isExact()) {
        selected.add(backlog);
        wrappedCount += first + step >= backlogs.size() ? 1 : 0;
      } else {
        backlog.refuseSealedChanges();
      }
    }
    Collections.rotate(selected, wrappedCount);
    return new Selection(selected);
  }

  /** Returns whether a transaction has left tables that can be committed now. */
  public boolean hasSealedTables() {
    for (VnodeBacklog backlog : backlogs) {
      if (backlog.findSealedChanges() != null && !backlog.hasGap()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the sections and snapshots by vnode, and then in log order. */
  List<RunSection> listSections() {
    return backlogs.stream().flatMap(backlog -> backlog.listSections().stream()).toList();
  }

  /** Continues after sections that are sorted like {@link #listSections}. Needs a boundary. */
  void adoptSections(List<RunSection> sections, long nowNanos) {
    ListMultimap<Integer, RunSection> byVnode = Multimaps.index(sections, RunSection::getVnode);
    backlogs.forEach(backlog -> backlog.adoptSections(byVnode.get(backlog.getVnode()), nowNanos));
  }

  long findMinScannedEpoch() {
    long epoch = Long.MAX_VALUE;
    for (VnodeBacklog backlog : backlogs) {
      epoch = Math.min(epoch, backlog.getScanned().epoch());
    }
    return epoch;
  }

  VnodeRange getVnodes() {
    return vnodes;
  }

  VnodeBacklog getBacklog(int vnode) {
    return backlogs.get(vnode - vnodes.start());
  }

  List<VnodeBacklog> listBacklogs(VnodeRange range) {
    return backlogs.subList(range.start() - vnodes.start(), range.end() - vnodes.start());
  }

  List<VnodeBacklog> listBacklogs() {
    return backlogs;
  }

  LongSummaryStatistics summarizeValues(ToLongFunction<VnodeBacklog> getter) {
    return backlogs.stream().mapToLong(getter).summaryStatistics();
  }

  /**
   * Returns the rows of {@code range} from its positions up to {@code lastEpoch} that the sink
   * lacks.
   */
  StreamRange describeRows(
      VnodeRange range, Function<VnodeBacklog, VnodePosition> positionGetter, long lastEpoch) {
    return new StreamRange(
        buildPoints(range, positionGetter),
        listBacklogs(range).stream()
            .map(backlog -> backlog.getHeldRows(positionGetter.apply(backlog)))
            .toList(),
        lastEpoch,
        false);
  }

  private TruncationPoints buildPoints(
      VnodeRange range, Function<VnodeBacklog, VnodePosition> positionGetter) {
    TruncationPoints.Builder points =
        TruncationPoints.newBuilder().setVnodes(VnodeRanges.toMessage(range));
    for (VnodeBacklog backlog : listBacklogs(range)) {
      VnodePosition position = positionGetter.apply(backlog);
      points
          .addEpochs(position.epoch())
          .addNextSequences(position.nextSequence())
          .addStoredBytes(position.storedBytes());
    }
    return points.build();
  }
}
