package io.epochlog.client.writer;

import io.epochlog.core.runtime.EventLoop;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The blob nodes that one writer has recently seen slow or failed. Confined to its loop. */
final class SuspectedNodes {
  private static final long SUSPICION_NANOS = Duration.ofSeconds(10).toNanos();

  /** Long enough for the coordinator to list a failed node as unusable. */
  private static final long FAILURE_NANOS = Duration.ofSeconds(2).toNanos();

  private final EventLoop loop;

  /** When each node was last slow or failed. */
  private final Map<String, Long> suspicionNanosByNode = new TreeMap<>();

  /** When each node last failed an append or was silent. */
  private final Map<String, Long> failureNanosByNode = new TreeMap<>();

  SuspectedNodes(EventLoop loop) {
    this.loop = loop;
  }

  void recordSlowNodes(Collection<String> nodeIds) {
    nodeIds.forEach(nodeId -> suspicionNanosByNode.put(nodeId, loop.getNanoTime()));
  }

  /** A failed node also counts as slow. */
  void recordFailedNodes(Collection<String> nodeIds) {
    recordSlowNodes(nodeIds);
    nodeIds.forEach(nodeId -> failureNanosByNode.put(nodeId, loop.getNanoTime()));
  }

  /** Returns the nodes whose suspicion has not expired. */
  List<String> listSuspectedNodes() {
    removeExpiredEntries(suspicionNanosByNode, SUSPICION_NANOS);
    return List.copyOf(suspicionNanosByNode.keySet());
  }

  /** Returns {@code slowNodes} and the recently failed nodes, which are no alternative to them. */
  List<String> listNodesToAvoid(List<String> slowNodes) {
    removeExpiredEntries(failureNanosByNode, FAILURE_NANOS);
    return Stream.concat(slowNodes.stream(), failureNanosByNode.keySet().stream())
        .distinct()
        .toList();
  }

  /** Returns the time since a replica of {@code blob} was last suspected, up to the expiry. */
  long getSuspicionAgeNanos(TargetBlob blob) {
    long ageNanos = SUSPICION_NANOS;
    for (String nodeId : blob.nodeIds) {
      Long suspectedNanos = suspicionNanosByNode.get(nodeId);
      if (suspectedNanos != null) {
        ageNanos = Math.min(ageNanos, loop.getNanoTime() - suspectedNanos);
      }
    }
    return ageNanos;
  }

  private void removeExpiredEntries(Map<String, Long> nanosByNode, long maxAgeNanos) {
    nanosByNode.values().removeIf(nanos -> loop.getNanoTime() - nanos > maxAgeNanos);
  }
}
