package io.epochlog.coordinator.plan;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides each server's connection quota among its sinks. Confined to the coordinator thread. */
public final class ConnectionShares {
  /** A sink that is removed or has finished stops renewing its demand. */
  private static final long DEMAND_EXPIRY_NANOS = Duration.ofSeconds(4).toNanos();

  private record Demand(int connectionCount, long renewedNanos) {}

  private final Map<String, Map<String, Demand>> demandsByQuotaId = new HashMap<>();

  /** The connections that are open or about to be. */
  private final Map<String, Map<String, Demand>> connectionsByQuotaId = new HashMap<>();

  private long lastExpiryNanos;

  /**
   * Renews the demand of one shard of a sink, and returns the most connections that it gets. A
   * result below 1 is the part of the time for which it gets one.
   */
  double renewDemand(
      String quotaId, int quota, String shardId, int connectionCount, long nowNanos) {
    removeExpiredEntries(nowNanos);
    Map<String, Demand> demands = demandsByQuotaId.computeIfAbsent(quotaId, _ -> new HashMap<>());
    demands.put(shardId, new Demand(connectionCount, nowNanos));
    if (demands.size() > quota) {
      return (double) quota / demands.size();
    }
    return (double)
        FairShares.computeShare(
            demands.values().stream().mapToLong(Demand::connectionCount), quota);
  }

  /** Renews the number of connections that one shard of a sink holds. */
  void renewConnections(String quotaId, String shardId, int connectionCount, long nowNanos) {
    removeExpiredEntries(nowNanos);
    connectionsByQuotaId
        .computeIfAbsent(quotaId, _ -> new HashMap<>())
        .put(shardId, new Demand(connectionCount, nowNanos));
  }

  /** Returns the connections that all sinks hold of the quota {@code quotaId}. */
  int countConnections(String quotaId) {
    return connectionsByQuotaId.getOrDefault(quotaId, Map.of()).values().stream()
        .mapToInt(Demand::connectionCount)
        .sum();
  }

  private void removeExpiredEntries(long nowNanos) {
    if (nowNanos - lastExpiryNanos < DEMAND_EXPIRY_NANOS / 2) {
      return;
    }
    lastExpiryNanos = nowNanos;
    for (Map<String, Map<String, Demand>> byQuotaId :
        List.of(demandsByQuotaId, connectionsByQuotaId)) {
      for (Map<String, Demand> demands : byQuotaId.values()) {
        demands.values().removeIf(demand -> nowNanos - demand.renewedNanos() > DEMAND_EXPIRY_NANOS);
      }
      byQuotaId.values().removeIf(Map::isEmpty);
    }
  }
}
