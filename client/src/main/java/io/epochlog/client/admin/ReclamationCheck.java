package io.epochlog.client.admin;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Decides, after a {@link RowInspector} has run, whether it has seen every row. Reclaimed rows
 * never return, so the rows that exist now existed during the read. It reads only indexes.
 */
public final class ReclamationCheck {
  private final AdminClient admin;
  private final JobStatus job;
  private final VnodeRange vnodes;

  /**
   * Creates a check for {@code vnodes}. {@code job} is the detailed status from before the read.
   */
  public ReclamationCheck(AdminClient admin, JobStatus job, VnodeRange vnodes) {
    this.admin = admin;
    this.job = job;
    this.vnodes = vnodes;
  }

  /**
   * Returns the last epoch through {@code lastEpoch} that is not known to have all its rows.
   *
   * @param firstEpochs by vnode, the first epoch that was read
   */
  public OptionalLong findLastIncompleteEpoch(IntToLongFunction firstEpochs, long lastEpoch) {
    RangeSet<Long> epochs = findReleasedEpochs(firstEpochs);
    epochs.remove(Range.atLeast(lastEpoch + 1));
    if (epochs.isEmpty()) {
      return OptionalLong.empty();
    }
    NavigableMap<Long, Long> rowCounts = new TreeMap<>();
    for (CheckpointRecord checkpoint : admin.getHistory(job.getName(), 0)) {
      if (checkpoint.getEpoch() <= job.getCommittedEpoch()) {
        rowCounts.put(checkpoint.getEpoch(), checkpoint.getRowCount());
      }
    }
    admin.checkJobExists(job);
    epochs.removeAll(findEmptyEpochs(rowCounts));
    removeIntactEpochs(epochs, vnodes, rowCounts);
    // A writer without rows has no index, which only the indexes of all other writers can show.
    VnodeRange allVnodes = new VnodeRange(0, job.getSpec().getVnodeCount());
    if (!vnodes.equals(allVnodes)) {
      removeIntactEpochs(epochs, allVnodes, rowCounts);
    }
    return epochs.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(epochs.span().upperEndpoint() - 1);
  }

  /**
   * Returns the half-open ranges of epochs in which every sink may have released a requested row.
   */
  private RangeSet<Long> findReleasedEpochs(IntToLongFunction firstEpochs) {
    JobStatus current = admin.getDetailedJobStatus(job.getName());
    RangeSet<Long> epochs = TreeRangeSet.create();
    AdminClient.checkSameJob(job, current);
    if (current.getSinksCount() == 0) {
      epochs.add(Range.atLeast(firstEpochs.applyAsLong(vnodes.start())));
      return epochs;
    }
    // A leader of 0.3.0 reports only the committed positions, which are at least as high.
    List<TruncationPoints> released =
        current.getSinksList().stream()
            .map(sink -> sink.hasReleased() ? sink.getReleased() : sink.getTruncation())
            .toList();
    IntStream.range(vnodes.start(), vnodes.end())
        .forEach(
            vnode -> {
              long firstEpoch = firstEpochs.applyAsLong(vnode);
              long lastEpoch =
                  released.stream()
                      .mapToLong(points -> points.getEpochs(vnode))
                      .min()
                      .orElseThrow();
              long earlierRowCount = countRowsBefore(firstEpoch, vnode);
              if (firstEpoch <= lastEpoch
                  && released.stream()
                      .allMatch(points -> points.getNextSequences(vnode) > earlierRowCount)) {
                epochs.add(Range.closedOpen(firstEpoch, lastEpoch + 1));
              }
            });
    return epochs;
  }

  /** Returns a lower bound, from the positions of the sinks before the read. */
  private long countRowsBefore(long epoch, int vnode) {
    return job.getSinksList().stream()
        .map(SinkStatus::getTruncation)
        .filter(points -> points.getEpochs(vnode) < epoch)
        .mapToLong(points -> points.getNextSequences(vnode))
        .max()
        .orElse(0);
  }

  /** Epoch numbers have gaps. Before the history, epochs are empty if it accounts for all rows. */
  private RangeSet<Long> findEmptyEpochs(NavigableMap<Long, Long> rowCounts) {
    RangeSet<Long> empty = TreeRangeSet.create();
    if (rowCounts.values().stream().mapToLong(Long::longValue).sum() == job.getSavedRows()) {
      empty.add(Range.all());
    } else if (!rowCounts.isEmpty()) {
      empty.add(Range.atLeast(rowCounts.firstKey()));
    }
    rowCounts.forEach(
        (epoch, rowCount) -> {
          if (rowCount > 0) {
            empty.remove(Range.closedOpen(epoch, epoch + 1));
          }
        });
    return empty;
  }

  /**
   * An epoch is intact if its segments have the checkpoint's row count. With barriers from the
   * coordinator a writer has one segment in an epoch, so it also suffices that they cover the
   * vnodes.
   */
  private void removeIntactEpochs(
      RangeSet<Long> epochs, VnodeRange listedVnodes, Map<Long, Long> rowCounts) {
    if (epochs.isEmpty()) {
      return;
    }
    Map<Long, Long> foundRowCounts = new HashMap<>();
    Map<Long, Integer> coveredVnodeCounts = new HashMap<>();
    new RowInspector(admin, job, listedVnodes)
        .visitIntactSegments(
            epochs.span().lowerEndpoint(),
            epochs.span().upperEndpoint() - 1,
            (epoch, writerVnodes, index) -> {
              long rowCount =
                  index.getCounts().getRowCountsList().stream().mapToLong(Long::longValue).sum();
              int overlapCount =
                  Math.min(vnodes.end(), writerVnodes.end())
                      - Math.max(vnodes.start(), writerVnodes.start());
              int coveredCount =
                  coveredVnodeCounts.merge(
                      epoch,
                      index.getAbsoluteSequences() ? Math.max(0, overlapCount) : 0,
                      Integer::sum);
              if (foundRowCounts.merge(epoch, rowCount, Long::sum).equals(rowCounts.get(epoch))
                  || coveredCount == vnodes.getSize()) {
                epochs.remove(Range.closedOpen(epoch, epoch + 1));
              }
            });
  }
}
