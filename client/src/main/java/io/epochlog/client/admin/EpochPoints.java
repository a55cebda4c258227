package io.epochlog.client.admin;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Computes the position at which an epoch starts, from a sink's position and the segment indexes.
 */
public final class EpochPoints {
  private EpochPoints() {}

  /** Returns the first epoch that the log retains in every vnode, given the detailed status. */
  public static long findFirstRetainedEpoch(JobStatus job) {
    return 1
        + IntStream.range(0, job.getSpec().getVnodeCount())
            .mapToLong(vnode -> getReleasedEpoch(job, vnode))
            .max()
            .orElseThrow();
  }

  /**
   * Returns the position before {@code firstEpoch}, or nothing if a later row may have been
   * released. The job has a sink, and {@code inspector} may read rows.
   */
  public static Optional<TruncationPoints> computePoints(
      AdminClient inspector, JobStatus job, long firstEpoch) {
    TruncationPoints known =
        job.getSinksList().stream()
            .map(SinkStatus::getTruncation)
            .max(Comparator.comparingLong(points -> Collections.min(points.getEpochsList())))
            .orElseThrow();
    VnodeRange vnodes = new VnodeRange(0, job.getSpec().getVnodeCount());
    TruncationPoints.Builder start =
        known.toBuilder()
            .clearEpochs()
            .addAllEpochs(Collections.nCopies(vnodes.end(), firstEpoch - 1));
    long firstReadEpoch = Math.min(firstEpoch, Collections.min(known.getEpochsList()) + 1);
    long lastReadEpoch = Math.max(firstEpoch - 1, Collections.max(known.getEpochsList()));
    AtomicLong indexedRowCount = new AtomicLong();
    new RowInspector(inspector, job, vnodes)
        .visitIntactSegments(
            firstReadEpoch,
            lastReadEpoch,
            (epoch, writerVnodes, index) -> {
              VnodeCounts counts = index.getCounts();
              for (int entry = 0; entry < counts.getVnodesCount(); entry++) {
                int vnode = counts.getVnodes(entry);
                indexedRowCount.addAndGet(counts.getRowCounts(entry));
                int sign = (epoch < firstEpoch ? 1 : 0) - (epoch <= known.getEpochs(vnode) ? 1 : 0);
                start.setNextSequences(
                    vnode, start.getNextSequences(vnode) + sign * counts.getRowCounts(entry));
                start.setStoredBytes(
                    vnode, start.getStoredBytes(vnode) + sign * counts.getStoredBytes(entry));
              }
            });

    JobStatus current = inspector.getDetailedJobStatus(job.getName());
    // The released epoch of a vnode passes epochs without rows, whose indexes may still exist.
    boolean hasAllIndexes =
        IntStream.range(0, vnodes.end())
                .allMatch(
                    vnode ->
                        getReleasedEpoch(current, vnode) < firstReadEpoch
                            || getReleasedSequence(current, vnode) == 0)
            || hasRowCount(
                inspector.getHistory(job.getName(), 0),
                job,
                firstReadEpoch,
                lastReadEpoch,
                indexedRowCount.get());
    return current.getLogId().equals(job.getLogId())
            && hasAllIndexes
            && IntStream.range(0, vnodes.end())
                .allMatch(
                    vnode -> start.getNextSequences(vnode) >= getReleasedSequence(current, vnode))
        ? Optional.of(start.build())
        : Optional.empty();
  }

  /** Returns whether the history has the inclusive range of epochs, with {@code rowCount} rows. */
  static boolean hasRowCount(
      List<CheckpointRecord> history,
      JobStatus job,
      long firstEpoch,
      long lastEpoch,
      long rowCount) {
    // The count of records proves nothing, because each generation of writers skips epochs.
    boolean hasAllRecords =
        (!history.isEmpty() && history.get(0).getEpoch() <= firstEpoch)
            || sumRowCounts(history, 0, job.getCommittedEpoch()) == job.getSavedRows();
    return hasAllRecords && sumRowCounts(history, firstEpoch, lastEpoch) == rowCount;
  }

  private static long sumRowCounts(
      List<CheckpointRecord> history, long firstEpoch, long lastEpoch) {
    return history.stream()
        .filter(record -> record.getEpoch() >= firstEpoch && record.getEpoch() <= lastEpoch)
        .mapToLong(CheckpointRecord::getRowCount)
        .sum();
  }

  private static long getReleasedSequence(JobStatus job, int vnode) {
    return job.getSinksList().stream()
        .mapToLong(sink -> sink.getReleased().getNextSequences(vnode))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static long getReleasedEpoch(JobStatus job, int vnode) {
    return job.getSinksList().stream()
        .mapToLong(sink -> sink.getReleased().getEpochs(vnode))
        .min()
        .orElse(job.getCommittedEpoch());
  }
}
