package io.epochlog.coordinator.plan;

import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.SinkSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Keeps the sink tasks of a sink whose servers have a connection quota within its share, and near
 * the number that its load needs. Confined to the coordinator thread.
 */
public final class ConnectionLimit {
  /** A higher value makes transactions larger, and so cheaper for each row, but slower. */
  private static final double TARGET_UTILIZATION = 0.2;

  /** A sink task above this utilization may need any number of further connections. */
  private static final double SATURATED_UTILIZATION = 0.8;

  /** Outlasts a burst of submissions, and the first reports that a new leader gets. */
  private static final long REPLAN_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  /** By then the other sinks have been planned within their shares, and so has this one. */
  private static final long MAX_QUOTA_WAIT_NANOS = 2 * REPLAN_DELAY_NANOS;

  private static final long MIN_SHRINK_DELAY_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long MAX_SHRINK_DELAY_NANOS = Duration.ofMinutes(5).toNanos();

  /** The load of one sink task. Its {@code utilization} is 1 while it has a backlog. */
  public record TaskLoad(int shardIndex, double utilization) {}

  private record Quota(String id, int connectionCount) {}

  private final ConnectionShares shares;
  private final String sinkId;

  /** The tightest quota of each shard is first. */
  private final Map<Integer, List<Quota>> quotasByShard = new TreeMap<>();

  // The counts are for each shard.
  private int demandCount = Integer.MAX_VALUE;
  private int peakNeededCount;
  private int maxCount = Integer.MAX_VALUE;
  private double share = Double.POSITIVE_INFINITY;
  private long shrinkDelayNanos = MIN_SHRINK_DELAY_NANOS;
  private long lastUsedNanos;
  private long lastSufficientNanos;
  private long lastFitNanos;
  private boolean hasReviewedPlan;
  private OptionalLong quotaWaitStartNanos = OptionalLong.empty();

  /** Creates a limit that allows every sink task until one reports a quota. */
  public ConnectionLimit(ConnectionShares shares, String sinkId) {
    this.shares = shares;
    this.sinkId = sinkId;
  }

  /** Records the quota in the report of a sink task of the shard {@code shardIndex}. */
  public void recordQuota(int shardIndex, ReportSinkTaskRequest report) {
    if (report.getConnectionQuota() > 0) {
      List<Quota> quotas = new ArrayList<>();
      quotas.add(new Quota(report.getQuotaId(), report.getConnectionQuota()));
      new TreeMap<>(report.getWiderQuotasMap())
          .forEach((id, count) -> quotas.add(new Quota(id, count)));
      quotasByShard.put(shardIndex, quotas);
    }
  }

  /** Records the connections that the sink holds to each shard. They expire unless renewed. */
  public void recordConnections(int[] countsByShard, long nowNanos) {
    quotasByShard.forEach(
        (shardIndex, quotas) -> {
          for (Quota quota : quotas) {
            shares.renewConnections(
                quota.id(), formatShardId(shardIndex), countsByShard[shardIndex], nowNanos);
          }
        });
  }

  /** Returns whether a new sink may open one more connection to the shard {@code shardIndex}. */
  public boolean mayAddConnection(int shardIndex, long nowNanos) {
    if (quotasByShard.getOrDefault(shardIndex, List.of()).stream()
        .allMatch(quota -> shares.countConnections(quota.id()) < quota.connectionCount())) {
      return true;
    }
    if (quotaWaitStartNanos.isEmpty()) {
      quotaWaitStartNanos = OptionalLong.of(nowNanos);
    }
    return nowNanos - quotaWaitStartNanos.getAsLong() >= MAX_QUOTA_WAIT_NANOS;
  }

  /**
   * Recomputes the limit, and returns whether the sink tasks must be planned again.
   *
   * @param fullCount the sink tasks that a plan without this limit has for each shard
   */
  public boolean updateLimit(List<TaskLoad> loads, int shardCount, int fullCount, long nowNanos) {
    if (quotasByShard.isEmpty() || loads.isEmpty()) {
      lastSufficientNanos = nowNanos;
      lastUsedNanos = nowNanos;
      lastFitNanos = nowNanos;
      return false;
    }
    int plannedCount = Math.ceilDiv(loads.size(), shardCount);
    if (!hasReviewedPlan && plannedCount < fullCount) {
      // The demand is not replicated, and an earlier leader has fitted the plan to it.
      demandCount = plannedCount;
    }
    hasReviewedPlan = true;
    boolean hasNewDemand =
        updateDemand(Math.min(fullCount, countNeeded(loads, shardCount)), fullCount, nowNanos);
    share = Double.POSITIVE_INFINITY;
    quotasByShard.forEach(
        (shardIndex, quotas) ->
            share =
                Math.min(
                    share,
                    renewDemands(shardIndex, quotas, Math.min(demandCount, fullCount), nowNanos)));
    maxCount = Math.clamp((long) share, 1, demandCount);
    // A quota leaves spare connections, so a small excess restarts no sink task.
    if (4L * plannedCount <= 5L * maxCount) {
      lastFitNanos = nowNanos;
    }
    return nowNanos - lastFitNanos >= REPLAN_DELAY_NANOS
        || (hasNewDemand && plannedCount != Math.min(maxCount, fullCount));
  }

  /** Returns the least share of a shard. It demands of no quota what a tighter one denies it. */
  private double renewDemands(
      int shardIndex, List<Quota> quotas, int connectionCount, long nowNanos) {
    double leastShare = Double.POSITIVE_INFINITY;
    for (Quota quota : quotas) {
      int demand = (int) Math.min(connectionCount, Math.ceil(leastShare));
      leastShare =
          Math.min(
              leastShare,
              shares.renewDemand(
                  quota.id(),
                  quota.connectionCount(),
                  formatShardId(shardIndex),
                  demand,
                  nowNanos));
    }
    return leastShare;
  }

  private String formatShardId(int shardIndex) {
    return sinkId + "/" + shardIndex;
  }

  /** Returns the part of the time for which a sink task may be connected. */
  public double getConnectionShare() {
    return Math.min(1, share);
  }

  /** Returns {@code sink} with the connection limit that a plan is to use. */
  public SinkSpec applyLimit(SinkSpec sink) {
    return maxCount >= sink.getMaxConnections()
        ? sink
        : sink.toBuilder().setMaxConnections(maxCount).build();
  }

  /** Returns whether the demand has changed. Each rise delays the next reduction for longer. */
  private boolean updateDemand(int neededCount, int fullCount, long nowNanos) {
    int currentCount = Math.min(demandCount, fullCount);
    if (2 * neededCount > currentCount) {
      lastUsedNanos = nowNanos;
      peakNeededCount = 0;
    } else {
      peakNeededCount = Math.max(peakNeededCount, neededCount);
    }
    if (neededCount <= currentCount || neededCount < Math.min(2 * currentCount + 1, fullCount)) {
      lastSufficientNanos = nowNanos;
    }
    if (nowNanos - lastSufficientNanos >= REPLAN_DELAY_NANOS) {
      demandCount = neededCount == fullCount ? Integer.MAX_VALUE : neededCount;
      shrinkDelayNanos = Math.min(2 * shrinkDelayNanos, MAX_SHRINK_DELAY_NANOS);
      return true;
    }
    if (nowNanos - lastUsedNanos >= shrinkDelayNanos) {
      demandCount = peakNeededCount;
      peakNeededCount = 0;
      lastUsedNanos = nowNanos;
      return true;
    }
    return false;
  }

  /** Returns the sink tasks that the busiest shard needs. */
  private static int countNeeded(List<TaskLoad> loads, int shardCount) {
    double[] sums = new double[shardCount];
    double maxSum = 0;
    for (TaskLoad load : loads) {
      if (load.utilization() > SATURATED_UTILIZATION) {
        return Integer.MAX_VALUE;
      }
      sums[load.shardIndex()] += load.utilization();
      maxSum = Math.max(maxSum, sums[load.shardIndex()]);
    }
    return Math.max(1, (int) Math.ceil(maxSum / TARGET_UTILIZATION));
  }
}
