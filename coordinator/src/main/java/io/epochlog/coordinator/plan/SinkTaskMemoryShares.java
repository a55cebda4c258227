package io.epochlog.coordinator.plan;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the workers' sink task memory among all sinks with max-min fairness, so that what a small
 * sink does not use goes to the others. Confined to the coordinator thread.
 */
public final class SinkTaskMemoryShares {
  /** A sink that is removed or has finished stops renewing its demand. */
  private static final long DEMAND_EXPIRY_NANOS = Duration.ofSeconds(2).toNanos();

  private record Demand(long byteCount, long renewedNanos) {}

  private final Map<String, Demand> demandsBySinkId = new HashMap<>();
  private long capacityBytes;
  private long shareBytes;
  private long computedNanos;

  /** Renews a sink's demand, and returns the most that any sink gets of {@code totalBytes}. */
  long renewDemand(String sinkId, long demandBytes, long totalBytes, long nowNanos) {
    Demand previous = demandsBySinkId.put(sinkId, new Demand(demandBytes, nowNanos));
    if (previous == null
        || previous.byteCount() != demandBytes
        || totalBytes != capacityBytes
        || nowNanos - computedNanos >= DEMAND_EXPIRY_NANOS / 2) {
      demandsBySinkId
          .values()
          .removeIf(demand -> nowNanos - demand.renewedNanos() > DEMAND_EXPIRY_NANOS);
      capacityBytes = totalBytes;
      computedNanos = nowNanos;
      shareBytes =
          FairShares.computeShare(
              demandsBySinkId.values().stream().mapToLong(Demand::byteCount), capacityBytes);
    }
    return shareBytes;
  }
}
