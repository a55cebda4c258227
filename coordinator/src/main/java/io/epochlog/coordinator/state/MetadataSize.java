package io.epochlog.coordinator.state;

import io.epochlog.coordinator.state.sink.Retention;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.util.List;

/**
 * Estimates the heap that the metadata takes on the leader, with its copy during a snapshot. See
 * journal/bugs/log/jobs-exhaust-coordinator-heap.md for the measurements.
 */
public final class MetadataSize {
  /** A blob's record, and its replicas in the blob nodes' inventories. */
  public static final int BYTES_PER_BLOB = 1250;

  private static final int BYTES_PER_JOB = 32 << 10;
  private static final int BYTES_PER_VNODE = 24;
  private static final int BYTES_PER_SINK_VNODE = 96;

  /** Reserved for each checkpoint of a history. One that outgrows this counts as it is. */
  private static final int BYTES_PER_CHECKPOINT = 9;

  /** An outside engine's checkpoint also has a digest. */
  private static final int BYTES_PER_EXTERNAL_CHECKPOINT = 20;

  private static final int BYTES_PER_ACTOR = 512;
  private static final int BYTES_PER_SPLIT = 130;

  /** The leader keeps each split of a running job in an assignment too. */
  private static final int BYTES_PER_RUNNING_SPLIT = 450;

  /** The state, its snapshot and an assignment each hold a split's id and offset. */
  private static final int SPLIT_COPY_COUNT = 3;

  /** A parsed specification, and its serialized copies. */
  private static final int BYTES_PER_SPEC_BYTE = 4;

  /**
   * A sink's truncations: one that waits in its sink task, one that is queued and one in flight.
   */
  private static final int TRUNCATION_BYTES_PER_VNODE = 96;

  /** About 6 retention snapshots of 10 bytes, in the state and in its snapshot. */
  private static final int DEFAULT_RETENTION_SNAPSHOT_BYTES_PER_VNODE = 120;

  /** The same for about 40 retention snapshots. */
  private static final int RETENTION_SNAPSHOT_BYTES_PER_VNODE = 800;

  private MetadataSize() {}

  /** Returns the bytes of all jobs, without their blobs. */
  public static long estimateJobBytes(ClusterState state) {
    return state.getLogs().stream().mapToLong(MetadataSize::estimateJobBytes).sum();
  }

  /** Returns the bytes that {@code submission} adds. */
  public static long estimateJobBytes(SubmitJobRequest submission) {
    JobSpec job = submission.getJob();
    return estimateFixedBytes(job)
        + submission.getSinksList().stream()
            .mapToLong(sink -> estimateSinkBytes(job, sink.getSpec()))
            .sum()
        + estimateHistoryBytes(job)
        + estimateSplitBytes(submission.getSplitIdsList());
  }

  /** A job that runs will fill its history, so that counts from the start. */
  private static long estimateJobBytes(LogState log) {
    JobSpec job = log.getSpec();
    boolean running = !log.hasInputEnded();
    long byteCount =
        estimateFixedBytes(job)
            + Math.max(
                log.getHistory().estimatePackedBytes(), running ? estimateHistoryBytes(job) : 0)
            + (long) log.getSplits().getSplitCount()
                * (running ? BYTES_PER_RUNNING_SPLIT : BYTES_PER_SPLIT)
            + log.getSplits().getContentBytes() * SPLIT_COPY_COUNT
            + log.getAttempts().estimateHeapBytes();
    for (SinkState sink : log.getSinks()) {
      boolean delivering = running || sink.getCommittedRowCount() < log.getSaved().getTotalRows();
      byteCount +=
          estimateIdleSinkBytes(job, sink.getSpec())
              + (delivering ? estimateTruncationBytes(job) : 0)
              + Math.max(
                  2 * sink.getRetention().getRetentionSnapshotBytes(),
                  delivering ? estimateRetentionSnapshotBytes(job) : 0);
    }
    return byteCount;
  }

  /** Returns the bytes that {@code sink} adds to {@code job}. */
  public static long estimateSinkBytes(JobSpec job, SinkSpec sink) {
    return estimateIdleSinkBytes(job, sink)
        + estimateTruncationBytes(job)
        + estimateRetentionSnapshotBytes(job);
  }

  /** Returns the bytes that a retention of {@code retentionMillis} adds to {@code log}. */
  public static long estimateRetentionBytes(LogState log, long retentionMillis) {
    JobSpec updated = log.getSpec().toBuilder().setRetentionMs(retentionMillis).build();
    return log.getSinks().size()
        * Math.max(
            0,
            estimateRetentionSnapshotBytes(updated)
                - estimateRetentionSnapshotBytes(log.getSpec()));
  }

  private static long estimateHistoryBytes(JobSpec job) {
    return (long) CheckpointHistory.CAPACITY
        * (job.hasSource() ? BYTES_PER_CHECKPOINT : BYTES_PER_EXTERNAL_CHECKPOINT);
  }

  private static long estimateFixedBytes(JobSpec job) {
    return BYTES_PER_JOB
        + (long) job.getSerializedSize() * BYTES_PER_SPEC_BYTE
        + (long) job.getParallelism() * BYTES_PER_ACTOR
        + (long) job.getVnodeCount() * BYTES_PER_VNODE;
  }

  private static long estimateIdleSinkBytes(JobSpec job, SinkSpec sink) {
    return (long) sink.getSerializedSize() * BYTES_PER_SPEC_BYTE
        + (long) job.getParallelism() * BYTES_PER_ACTOR
        + (long) job.getVnodeCount() * BYTES_PER_SINK_VNODE;
  }

  private static long estimateTruncationBytes(JobSpec job) {
    return (long) job.getVnodeCount() * TRUNCATION_BYTES_PER_VNODE;
  }

  /** A retention gathers its retention snapshots over time, so they count from the start. */
  private static long estimateRetentionSnapshotBytes(JobSpec job) {
    return (long) job.getVnodeCount()
        * (Retention.exceedsDefault(job)
            ? RETENTION_SNAPSHOT_BYTES_PER_VNODE
            : DEFAULT_RETENTION_SNAPSHOT_BYTES_PER_VNODE);
  }

  /** Returns the bytes that new splits add. */
  public static long estimateSplitBytes(List<String> splitIds) {
    return splitIds.stream()
        .mapToLong(id -> BYTES_PER_RUNNING_SPLIT + (long) id.length() * SPLIT_COPY_COUNT)
        .sum();
  }
}
