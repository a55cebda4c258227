package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.state.BlobTable;
import io.epochlog.coordinator.term.Term;
import java.util.List;

/**
 * Makes retention wait for the other nodes of a new third failure domain. Its first node lowers the
 * capacity to its own size, because each blob then needs a replica there.
 */
final class NewDomainWait {
  private final Term term;
  private final BlobNodeRegistry nodes;

  /** The domains with a node that is up at the last update, or 0 before the first. */
  private int domainCount;

  /** The capacity without the third domain. */
  private long expectedCapacityBytes;

  private long startActiveNanos;

  NewDomainWait(Term term, BlobNodeRegistry nodes) {
    this.term = term;
    this.nodes = nodes;
  }

  /** Called on each tick. */
  void updateCapacity(long usedBytes) {
    if (!nodes.isSpaceKnown()) {
      return;
    }
    int previousCount = domainCount;
    domainCount = PlacementTargets.countDomains(nodes.getUpNodes());
    if (domainCount < BlobTable.REPLICA_COUNT) {
      expectedCapacityBytes = usedBytes > 0 ? nodes.getSpace().capacityBytes() : 0;
    } else if (previousCount < BlobTable.REPLICA_COUNT) {
      startActiveNanos = term.getActiveNanos();
      if (previousCount == 0) {
        // A new leader cannot know when the domain came, but sees rows that fit only without it.
        List<StorageNode> upNodes = nodes.getUpNodes();
        boolean fitsTwoDomains =
            DiskSpace.computeCapacityBytes(upNodes, PlacementTargets.MIN_DOMAIN_COUNT) >= usedBytes;
        expectedCapacityBytes = fitsTwoDomains ? usedBytes : 0;
      }
    }
  }

  /** Returns whether the capacity has not yet regained its size from before the domain came. */
  boolean isWaiting() {
    return domainCount >= BlobTable.REPLICA_COUNT
        && nodes.getSpace().capacityBytes() < expectedCapacityBytes
        && !term.hasElapsed(startActiveNanos, AbsentNodes.RETURN_TIMEOUT);
  }
}
