package io.epochlog.coordinator.consensus.election;

import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Counts the distinct workers and blob nodes that have probed a member within a period. */
final class ProbeCounter {
  private final long periodNanos;

  /** Oldest first. */
  private final SequencedMap<String, Long> nanosByWorkerId = new LinkedHashMap<>();

  private final SequencedMap<String, Long> nanosByBlobNodeId = new LinkedHashMap<>();

  ProbeCounter(Duration period) {
    periodNanos = period.toNanos();
  }

  void recordProbe(long nowNanos, ProbeLeaderRequest probe) {
    if (probe.hasWorkerId()) {
      nanosByWorkerId.putLast(probe.getWorkerId(), nowNanos);
    } else if (probe.hasBlobNodeId()) {
      nanosByBlobNodeId.putLast(probe.getBlobNodeId(), nowNanos);
    }
  }

  NodeCounts countNodes(long nowNanos) {
    return NodeCounts.newBuilder()
        .setWorkerCount(countRecentNodes(nowNanos, nanosByWorkerId))
        .setBlobNodeCount(countRecentNodes(nowNanos, nanosByBlobNodeId))
        .build();
  }

  void clearProbes() {
    nanosByWorkerId.clear();
    nanosByBlobNodeId.clear();
  }

  private int countRecentNodes(long nowNanos, SequencedMap<String, Long> nanosByNodeId) {
    while (!nanosByNodeId.isEmpty()
        && nowNanos - nanosByNodeId.firstEntry().getValue() > periodNanos) {
      nanosByNodeId.pollFirstEntry();
    }
    return nanosByNodeId.size();
  }
}
