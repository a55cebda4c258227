package io.epochlog.coordinator.blobs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.state.blob.BlobTable;
import java.util.List;
import java.util.function.Predicate;

/**
 * The nodes that may get new replicas. A blob always has three replicas on three nodes. They lie in
 * three failure domains when that many are usable, and otherwise in two, never in one. See
 * journal/decisions/zones.md.
 *
 * @param domainCount the failure domains that a new blob spans, or 0 if none can be placed
 */
record PlacementTargets(List<StorageNode> nodes, int domainCount) {
  static final int MIN_DOMAIN_COUNT = 2;
  static final PlacementTargets NONE = new PlacementTargets(List.of(), 0);

  /**
   * Each of three domains takes a third of all writes, so the last nodes of a failing domain, or
   * the first of a returning one, are not required to carry more than this multiple of their load.
   */
  private static final int MAX_LOAD_FACTOR = 4;

  /**
   * Returns the first of {@code candidates} that can hold a blob.
   *
   * @param candidates sets of nodes, each of which includes the previous one
   * @param domainSizes the domain of each registered node
   * @param allowsReducedSpread false while all nodes work and three domains have space
   */
  static PlacementTargets chooseTargets(
      List<List<StorageNode>> candidates,
      Multiset<String> domainSizes,
      boolean allowsReducedSpread) {
    for (List<StorageNode> nodes : candidates) {
      if (allowsReducedSpread && canHoldBlob(nodes, MIN_DOMAIN_COUNT)) {
        int usableCount = listUsableDomains(nodes, domainSizes).size();
        return new PlacementTargets(
            nodes, Math.clamp(usableCount, MIN_DOMAIN_COUNT, BlobTable.REPLICA_COUNT));
      }
      if (canHoldBlob(nodes, BlobTable.REPLICA_COUNT)) {
        return new PlacementTargets(nodes, BlobTable.REPLICA_COUNT);
      }
    }
    return new PlacementTargets(candidates.getLast(), 0);
  }

  /** Returns the domains that have enough of their nodes among {@code nodes}. */
  static List<String> listUsableDomains(List<StorageNode> nodes, Multiset<String> domainSizes) {
    return HashMultiset.create(Lists.transform(nodes, StorageNode::failureDomain))
        .entrySet()
        .stream()
        .filter(
            domain -> domain.getCount() * MAX_LOAD_FACTOR >= domainSizes.count(domain.getElement()))
        .map(Multiset.Entry::getElement)
        .toList();
  }

  /** Returns whether three of {@code nodes} span at least {@code domainCount} domains. */
  static boolean canHoldBlob(List<StorageNode> nodes, int domainCount) {
    return nodes.size() >= BlobTable.REPLICA_COUNT && countDomains(nodes) >= domainCount;
  }

  /** Returns the most domains that a blob on {@code nodes} can span. */
  static int countDomains(List<StorageNode> nodes) {
    return (int)
        nodes.stream()
            .map(StorageNode::failureDomain)
            .distinct()
            .limit(BlobTable.REPLICA_COUNT)
            .count();
  }

  /** Returns the targets without {@code removed} nodes, in two domains if three do not remain. */
  PlacementTargets removeFailedNodes(Predicate<StorageNode> removed) {
    List<StorageNode> remaining = removeNodes(removed).nodes();
    return new PlacementTargets(
        remaining, Math.min(domainCount, Math.max(MIN_DOMAIN_COUNT, countDomains(remaining))));
  }

  /** Returns the targets without {@code removed} nodes, with the same {@link #domainCount}. */
  PlacementTargets removeNodes(Predicate<StorageNode> removed) {
    return new PlacementTargets(nodes.stream().filter(removed.negate()).toList(), domainCount);
  }

  boolean canPlaceBlob() {
    return domainCount > 0 && canHoldBlob(nodes, domainCount);
  }
}
