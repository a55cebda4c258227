package io.epochlog.coordinator.blobs;

import com.google.common.collect.Maps;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Makes retention wait while the nodes of a third failure domain are added, drained or removed one
 * by one, and the capacity has fallen only because that domain is small.
 */
final class SpreadWait {
  /** A smaller fall releases little, and is not worth throttling a job. */
  private static final double MIN_INTACT_FRACTION = 0.8;

  /** Lets an operator drain a domain's other nodes. A drain may not end before the release. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private record Sample(long activeNanos, long capacityBytes) {}

  private final Term term;
  private final BlobNodeRegistry nodes;

  /** Each sample is above all later ones, so the first is the recent maximum. */
  private final Deque<Sample> peaks = new ArrayDeque<>();

  /** The nodes from before this term that have not yet been up in it. */
  private final Set<String> unreportedNodeIds = new HashSet<>();

  private Map<String, String> domainsByNodeId = Map.of();
  private OptionalLong lastChangeActiveNanos = OptionalLong.empty();
  private List<String> drainingNodeIds = List.of();
  private OptionalLong lastDrainActiveNanos = OptionalLong.empty();
  private long firstSampleActiveNanos;
  private boolean isWaiting;

  SpreadWait(Term term, BlobNodeRegistry nodes) {
    this.term = term;
    this.nodes = nodes;
  }

  /** Called on each tick. */
  void updateCapacity(DiskBudget budget) {
    if (!nodes.isSpaceKnown()) {
      return;
    }
    long capacityBytes = nodes.getSpace().capacityBytes();
    updateDrains();
    Map<String, String> domains =
        Maps.transformValues(term.getState().getBlobNodes(), BlobNodeRecord::getFailureDomain);
    if (!domains.equals(domainsByNodeId)) {
      domainsByNodeId = Map.copyOf(domains);
      if (peaks.isEmpty()) {
        unreportedNodeIds.addAll(domains.keySet());
        firstSampleActiveNanos = term.getActiveNanos();
      } else {
        lastChangeActiveNanos = OptionalLong.of(term.getActiveNanos());
      }
    }
    boolean hasFirstReport = unreportedNodeIds.removeIf(nodes::isUp);
    if (hasFirstReport
        && capacityBytes < budget.computeRequiredCapacityBytes()
        && (!drainingNodeIds.isEmpty() || hasReducedSpread())) {
      // A new leader has no earlier capacity, but sees rows that a small domain cannot hold.
      lastChangeActiveNanos = OptionalLong.of(lastChangeActiveNanos.orElse(firstSampleActiveNanos));
      addSample(computeTwoDomainBytes());
    }
    addSample(capacityBytes);
    while (term.hasElapsed(peaks.getFirst().activeNanos(), AbsentNodes.RETURN_TIMEOUT)) {
      peaks.removeFirst();
    }
    isWaiting =
        (isRecent(lastChangeActiveNanos, AbsentNodes.RETURN_TIMEOUT)
                || isRecent(lastDrainActiveNanos, DRAIN_TIMEOUT))
            && isBelow(capacityBytes, peaks.getFirst().capacityBytes())
            && isBelow(capacityBytes, computeTwoDomainBytes());
  }

  boolean isWaiting() {
    return isWaiting;
  }

  private void updateDrains() {
    List<String> nodeIds =
        term.getState().getDrainingNodeIds().stream()
            .filter(term.getState().getBlobNodes()::containsKey)
            .toList();
    if (!drainingNodeIds.containsAll(nodeIds)) {
      lastDrainActiveNanos = OptionalLong.of(term.getActiveNanos());
    }
    drainingNodeIds = nodeIds;
  }

  private boolean isRecent(OptionalLong activeNanos, Duration timeout) {
    return activeNanos.isPresent() && !term.hasElapsed(activeNanos.getAsLong(), timeout);
  }

  private void addSample(long capacityBytes) {
    while (!peaks.isEmpty() && peaks.getLast().capacityBytes() <= capacityBytes) {
      peaks.removeLast();
    }
    peaks.add(new Sample(term.getActiveNanos(), capacityBytes));
  }

  private long computeTwoDomainBytes() {
    return DiskSpace.computeCapacityBytes(
        nodes.getUpNodes().stream()
            .filter(
                node -> nodes.hasWorkingDisk(node) && !term.getState().isDraining(node.nodeId()))
            .toList(),
        PlacementTargets.MIN_DOMAIN_COUNT);
  }

  private boolean hasReducedSpread() {
    return term.getState().getBlobs().getBlobsAfter(0).stream()
        .anyMatch(blob -> nodes.countDomains(blob) < BlobTable.REPLICA_COUNT);
  }

  private static boolean isBelow(long byteCount, long referenceBytes) {
    return byteCount < MIN_INTACT_FRACTION * referenceBytes;
  }
}
