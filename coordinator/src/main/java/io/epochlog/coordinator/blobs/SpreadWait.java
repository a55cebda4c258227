package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.state.BlobTable;
import io.epochlog.coordinator.term.Term;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Makes retention wait while the capacity has recently fallen only because a third failure domain
 * is small, as while that domain's nodes are added or removed one by one.
 */
final class SpreadWait {
  /** The size of a disk varies slightly between heartbeats. */
  private static final double MIN_INTACT_FRACTION = 0.99;

  private record Sample(long activeNanos, long capacityBytes) {}

  private final Term term;
  private final BlobNodeRegistry nodes;

  /** Each sample is above all later ones, so the first is the recent maximum. */
  private final Deque<Sample> peaks = new ArrayDeque<>();

  private boolean isWaiting;

  SpreadWait(Term term, BlobNodeRegistry nodes) {
    this.term = term;
    this.nodes = nodes;
  }

  /** Called on each tick. */
  void updateCapacity() {
    if (!nodes.isSpaceKnown()) {
      return;
    }
    long capacityBytes = nodes.getSpace().capacityBytes();
    // A new leader has no earlier capacity, but sees the blobs from before a third domain came.
    if (peaks.isEmpty() && isBelow(capacityBytes, computeTwoDomainBytes()) && hasReducedSpread()) {
      addSample(computeTwoDomainBytes());
    }
    addSample(capacityBytes);
    while (term.hasElapsed(peaks.getFirst().activeNanos(), AbsentNodes.RETURN_TIMEOUT)) {
      peaks.removeFirst();
    }
    isWaiting =
        isBelow(capacityBytes, peaks.getFirst().capacityBytes())
            && isBelow(capacityBytes, computeTwoDomainBytes());
  }

  boolean isWaiting() {
    return isWaiting;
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
