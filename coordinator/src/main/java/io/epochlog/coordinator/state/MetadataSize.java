package io.epochlog.coordinator.state;

import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.util.List;

/**
 * Estimates the heap that the metadata takes on the leader, with its copy during a snapshot. See
 * journal/bug-jobs-exhaust-coordinator-heap.md for the measurements.
 */
public final class MetadataSize {
  /** A blob's record, and its replicas in the blob nodes' inventories. */
  public static final int BYTES_PER_BLOB = 1250;

  private static final int BYTES_PER_JOB = 32 << 10;
  private static final int BYTES_PER_VNODE = 24;
  private static final int BYTES_PER_SINK_VNODE = 96;
  private static final int BYTES_PER_CHECKPOINT = 170;
  private static final int BYTES_PER_SPLIT = 130;

  /** The leader keeps each split of a running job in an assignment too. */
  private static final int BYTES_PER_RUNNING_SPLIT = 450;

  /** The state, its snapshot and an assignment each hold a split's id and offset. */
  private static final int SPLIT_COPY_COUNT = 3;

  /** About 40 marks of 10 bytes, in the state and in its snapshot. */
  private static final int MARK_BYTES_PER_VNODE = 800;

  private MetadataSize() {}

  /** Returns the bytes of all jobs, without their blobs. */
  public static long estimateJobBytes(ClusterState state) {
    return state.getLogs().stream().mapToLong(MetadataSize::estimateJobBytes).sum();
  }

  /** Returns the bytes that {@code submission} adds. */
  public static long estimateJobBytes(SubmitJobRequest submission) {
    int vnodeCount = submission.getJob().getVnodeCount();
    return BYTES_PER_JOB
        + (long) vnodeCount * BYTES_PER_VNODE
        + submission.getSinksCount() * estimateSinkBytes(submission.getJob())
        + (long) CheckpointHistory.CAPACITY * BYTES_PER_CHECKPOINT
        + estimateSplitBytes(submission.getSplitIdsList());
  }

  /** A job that runs will fill its history, so that counts from the start. */
  private static long estimateJobBytes(LogState log) {
    int vnodeCount = log.getSpec().getVnodeCount();
    boolean running = !log.hasInputEnded();
    long byteCount =
        BYTES_PER_JOB
            + (long) vnodeCount * BYTES_PER_VNODE
            + (long) (running ? CheckpointHistory.CAPACITY : log.getHistory().getRecordCount())
                * BYTES_PER_CHECKPOINT
            + (long) log.getSplits().getSplitCount()
                * (running ? BYTES_PER_RUNNING_SPLIT : BYTES_PER_SPLIT)
            + log.getSplits().getContentBytes() * SPLIT_COPY_COUNT
            + log.getAttempts().estimateHeapBytes();
    for (SinkState sink : log.getSinks()) {
      byteCount +=
          estimateSinkBytes(vnodeCount)
              + Math.max(
                  2 * sink.getRetention().getMarkBytes(),
                  running ? estimateMarkBytes(log.getSpec()) : 0);
    }
    return byteCount;
  }

  /** Returns the bytes that a sink adds to {@code job}. */
  public static long estimateSinkBytes(JobSpec job) {
    return estimateSinkBytes(job.getVnodeCount()) + estimateMarkBytes(job);
  }

  /** Returns the bytes that a retention of {@code retentionMillis} adds to {@code log}. */
  public static long estimateRetentionBytes(LogState log, long retentionMillis) {
    JobSpec updated = log.getSpec().toBuilder().setRetentionMs(retentionMillis).build();
    return log.getSinks().size()
        * Math.max(0, estimateMarkBytes(updated) - estimateMarkBytes(log.getSpec()));
  }

  private static long estimateSinkBytes(int vnodeCount) {
    return (long) vnodeCount * BYTES_PER_SINK_VNODE;
  }

  /** A long retention gathers its marks over hours, so they count from the start. */
  private static long estimateMarkBytes(JobSpec job) {
    return Retention.exceedsDefault(job) ? (long) job.getVnodeCount() * MARK_BYTES_PER_VNODE : 0;
  }

  /** Returns the bytes that new splits add. */
  public static long estimateSplitBytes(List<String> splitIds) {
    return splitIds.stream()
        .mapToLong(id -> BYTES_PER_RUNNING_SPLIT + (long) id.length() * SPLIT_COPY_COUNT)
        .sum();
  }
}
