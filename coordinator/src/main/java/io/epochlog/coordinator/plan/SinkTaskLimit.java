package io.epochlog.coordinator.plan;

import com.google.common.primitives.Ints;
import io.epochlog.rpc.proto.SinkSpec;
import java.time.Duration;

/**
 * Keeps one sink's sink tasks within its share of the workers' memory. A sink always gets one sink
 * task for each shard; if even those do not fit, a worker runs its sink tasks in turns. Confined to
 * the coordinator thread.
 */
public final class SinkTaskLimit {
  /**
   * Allows 64 sink tasks for each GiB of heap, so that an ordinary block fits in a sink task's
   * share.
   */
  private static final long MIN_SINK_TASK_BYTES = 2304 << 10;

  /** Outlasts a burst of submissions, and the first reports that a new leader gets. */
  private static final long REPLAN_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  private final SinkTaskMemoryShares shares;
  private final String sinkId;
  private long sinkTaskBytes = MIN_SINK_TASK_BYTES;
  private int maxSinkTasksPerShard = Integer.MAX_VALUE;
  private int maxSinkTasksPerWorker = Integer.MAX_VALUE;
  private boolean planFits = true;
  private long lastFitNanos;

  /** Creates a limit that allows every sink task until the first {@link #updateLimit}. */
  public SinkTaskLimit(SinkTaskMemoryShares shares, String sinkId) {
    this.shares = shares;
    this.sinkId = sinkId;
  }

  /** Records the least memory that a sink task has reported to need; 0 stands for unknown. */
  public void recordSinkTaskBytes(long minBytes) {
    sinkTaskBytes = minBytes == 0 ? sinkTaskBytes : Math.max(MIN_SINK_TASK_BYTES, minBytes);
  }

  /** Recomputes the limit for a sink whose plan has {@code plannedCount} sink tasks. */
  public void updateLimit(SinkTaskPlanner planner, SinkSpec sink, int plannedCount, long nowNanos) {
    int fullCount = planner.countSinkTasks(sink);
    long totalBytes = planner.getSinkTaskMemoryBytes();
    long shareBytes =
        shares.renewDemand(
            sinkId, Math.max(fullCount, plannedCount) * sinkTaskBytes, totalBytes, nowNanos);
    long fittingCount = totalBytes == 0 ? Integer.MAX_VALUE : shareBytes / sinkTaskBytes;
    // Sink tasks get equal loads, so every worker should get equally many.
    int workerCount = planner.getWorkerCount();
    long evenCount = fittingCount - (fittingCount > workerCount ? fittingCount % workerCount : 0);
    long sinkTaskCount = fittingCount >= fullCount ? fittingCount : evenCount;
    maxSinkTasksPerShard = Math.max(1, Ints.saturatedCast(sinkTaskCount / sink.getShardCount()));
    // Workers have a third more memory than they offer, so a small change restarts no sink task.
    maxSinkTasksPerWorker = Math.max(1, Ints.saturatedCast(4 * fittingCount / 3 / workerCount));
    boolean tooWide =
        plannedCount > planner.countSinkTasks(applyLimit(sink))
            && 3L * plannedCount > 4 * fittingCount;
    lastFitNanos = planFits ? nowNanos : lastFitNanos;
    planFits = !tooWide;
  }

  /** Returns whether the plan has been far above the limit for long enough to replace it. */
  public boolean needsReplan(long nowNanos) {
    return !planFits && nowNanos - lastFitNanos >= REPLAN_DELAY_NANOS;
  }

  public int getMaxSinkTasksPerWorker() {
    return maxSinkTasksPerWorker;
  }

  /** Returns {@code sink} with the connection limit that a plan is to use. */
  public SinkSpec applyLimit(SinkSpec sink) {
    return maxSinkTasksPerShard >= sink.getMaxConnections()
        ? sink
        : sink.toBuilder().setMaxConnections(maxSinkTasksPerShard).build();
  }
}
