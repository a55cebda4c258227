package io.epochlog.coordinator.read;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochlog.coordinator.plan.AvailableWorker;
import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Keeps the sink tasks of a sink with {@code shard_by: group_key} on workers that reach each other.
 * It avoids the workers with the most broken links until none is left, so that a sink whose workers
 * accept no connections ends on one of them.
 */
final class ShuffleLinks {
  /** Lets the other owners report, which shows the end of a link that is at fault. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(2);

  private static final Duration FIRST_PERIOD = Duration.ofSeconds(30);
  private static final int MAX_PERIOD_DOUBLINGS = 8;

  private record Avoidance(long startActiveNanos, int doublingCount) {
    Duration getPeriod() {
      return FIRST_PERIOD.multipliedBy(1L << doublingCount);
    }
  }

  private final Term term;
  private final String sinkDescription;
  private final SetMultimap<String, String> peersByNodeId = HashMultimap.create();
  private final Map<String, Avoidance> avoidancesByNodeId = new HashMap<>();
  private long firstReportActiveNanos;

  ShuffleLinks(Term term, String sinkDescription) {
    this.term = term;
    this.sinkDescription = sinkDescription;
  }

  /** Records that an owner on {@code nodeId} cannot reach the producers on {@code peerIds}. */
  void recordReport(String nodeId, List<String> peerIds) {
    if (peersByNodeId.isEmpty()) {
      firstReportActiveNanos = term.getActiveNanos();
    }
    for (String peerId : peerIds) {
      if (!peerId.equals(nodeId)) {
        peersByNodeId.put(nodeId, peerId);
        peersByNodeId.put(peerId, nodeId);
      }
    }
  }

  /** Returns those of {@code available} that the sink may use, and at least one if there is any. */
  List<AvailableWorker> selectWorkers(List<AvailableWorker> available) {
    if (!peersByNodeId.isEmpty() && term.hasElapsed(firstReportActiveNanos, REPORT_DELAY)) {
      avoidWorkers(
          available.stream()
              .map(worker -> worker.identity().getNodeId())
              .filter(nodeId -> !isAvoided(nodeId))
              .toList());
    }
    if (avoidancesByNodeId.isEmpty()) {
      return available;
    }
    List<AvailableWorker> selected =
        available.stream().filter(worker -> !isAvoided(worker.identity().getNodeId())).toList();
    return selected.isEmpty() ? available.stream().limit(1).toList() : selected;
  }

  private void avoidWorkers(List<String> usedNodeIds) {
    peersByNodeId
        .entries()
        .removeIf(
            link -> !usedNodeIds.contains(link.getKey()) || !usedNodeIds.contains(link.getValue()));
    while (!peersByNodeId.isEmpty()) {
      String nodeId =
          Collections.max(
              new TreeSet<>(peersByNodeId.keySet()),
              Comparator.comparingInt(id -> peersByNodeId.get(id).size()));
      TreeSet<String> peerIds = new TreeSet<>(peersByNodeId.removeAll(nodeId));
      peerIds.forEach(peerId -> peersByNodeId.remove(peerId, nodeId));
      Avoidance previous = avoidancesByNodeId.get(nodeId);
      boolean isRepeated =
          previous != null
              && !term.hasElapsed(
                  previous.startActiveNanos(), previous.getPeriod().multipliedBy(4));
      Avoidance next =
          new Avoidance(
              term.getActiveNanos(),
              previous != null && isRepeated
                  ? Math.min(MAX_PERIOD_DOUBLINGS, previous.doublingCount() + 1)
                  : 0);
      avoidancesByNodeId.put(nodeId, next);
      term.recordEvent(
          "%s avoids %s for %d s, because that has no connection with %d other workers, such as %s; workers must reach each other's RPC port"
              .formatted(
                  sinkDescription,
                  nodeId,
                  next.getPeriod().toSeconds(),
                  peerIds.size(),
                  peerIds.first()));
    }
  }

  private boolean isAvoided(String nodeId) {
    Avoidance avoidance = avoidancesByNodeId.get(nodeId);
    return avoidance != null
        && !term.hasElapsed(avoidance.startActiveNanos(), avoidance.getPeriod());
  }
}
