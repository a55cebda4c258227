package io.epochlog.coordinator.plan;

import com.google.common.primitives.Ints;
import io.epochlog.rpc.proto.SinkSpec;
import java.time.Duration;

/**
 * Keeps one sink's lanes within its share of the workers' memory. A sink always gets one lane for
 * each shard; if even those do not fit, a worker runs its lanes in turns. Confined to the
 * coordinator thread.
 */
public final class LaneLimit {
  /** Allows 64 lanes for each GiB of heap, so that an ordinary block fits in a lane's share. */
  private static final long MIN_LANE_BYTES = 2304 << 10;

  /** Outlasts a burst of submissions, and the first reports that a new leader gets. */
  private static final long REPLAN_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  private final LaneMemoryShares shares;
  private final String sinkId;
  private long laneBytes = MIN_LANE_BYTES;
  private int maxLanesPerShard = Integer.MAX_VALUE;
  private int maxLanesPerWorker = Integer.MAX_VALUE;
  private boolean planFits = true;
  private long lastFitNanos;

  /** Creates a limit that allows every lane until the first {@link #updateLimit}. */
  public LaneLimit(LaneMemoryShares shares, String sinkId) {
    this.shares = shares;
    this.sinkId = sinkId;
  }

  /** Records the least memory that a lane has reported to need; 0 stands for unknown. */
  public void recordLaneBytes(long minBytes) {
    laneBytes = minBytes == 0 ? laneBytes : Math.max(MIN_LANE_BYTES, minBytes);
  }

  /** Recomputes the limit for a sink whose plan has {@code plannedCount} lanes. */
  public void updateLimit(LanePlanner planner, SinkSpec sink, int plannedCount, long nowNanos) {
    int fullCount = planner.countLanes(sink);
    long totalBytes = planner.getLaneMemoryBytes();
    long shareBytes =
        shares.renewDemand(
            sinkId, Math.max(fullCount, plannedCount) * laneBytes, totalBytes, nowNanos);
    long fittingCount = totalBytes == 0 ? Integer.MAX_VALUE : shareBytes / laneBytes;
    // Lanes get equal loads, so every worker should get equally many.
    int workerCount = planner.getWorkerCount();
    long evenCount = fittingCount - (fittingCount > workerCount ? fittingCount % workerCount : 0);
    long laneCount = fittingCount >= fullCount ? fittingCount : evenCount;
    maxLanesPerShard = Math.max(1, Ints.saturatedCast(laneCount / sink.getShardCount()));
    // Workers have a third more memory than they offer, so a small change restarts no lane.
    maxLanesPerWorker = Math.max(1, Ints.saturatedCast(4 * fittingCount / 3 / workerCount));
    boolean tooWide =
        plannedCount > planner.countLanes(applyLimit(sink)) && 3L * plannedCount > 4 * fittingCount;
    lastFitNanos = planFits ? nowNanos : lastFitNanos;
    planFits = !tooWide;
  }

  /** Returns whether the plan has been far above the limit for long enough to replace it. */
  public boolean needsReplan(long nowNanos) {
    return !planFits && nowNanos - lastFitNanos >= REPLAN_DELAY_NANOS;
  }

  public int getMaxLanesPerWorker() {
    return maxLanesPerWorker;
  }

  /** Returns {@code sink} with the connection limit that a plan is to use. */
  public SinkSpec applyLimit(SinkSpec sink) {
    return maxLanesPerShard >= sink.getMaxConnections()
        ? sink
        : sink.toBuilder().setMaxConnections(maxLanesPerShard).build();
  }
}
