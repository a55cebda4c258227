package io.epochlog.coordinator.blobs;

import static io.epochlog.coordinator.state.blob.BlobTable.REPLICA_COUNT;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The space of all blob nodes, in bytes of one replica.
 *
 * @param capacityBytes the shared space of the nodes that keep their replicas
 * @param upCapacityBytes the same, without the nodes that are down and may still return
 * @param minimumLimitBytes the space for the minimum limits of all jobs, on top of the capacity
 * @param freeBytes the shared space that is free, if new blobs get the best replica sets
 * @param writableBytes what fits above the reserves, whichever replica sets the writers use
 * @param lastResortBytes the same, with three quarters of the reserves
 * @param pendingDeletionBytes what the nodes are about to delete
 */
record DiskSpace(
    long capacityBytes,
    long upCapacityBytes,
    long minimumLimitBytes,
    long freeBytes,
    long writableBytes,
    long lastResortBytes,
    long pendingDeletionBytes) {

  /**
   * Measures the space for blobs that span at least {@code minDomainCount} domains.
   *
   * @param maxCapacityBytes keeps the loss of a node from raising the capacity of unequal domains
   */
  static DiskSpace measureNodes(
      List<StorageNode> members,
      List<StorageNode> upMembers,
      List<StorageNode> placeable,
      int minDomainCount,
      long maxCapacityBytes,
      long pendingDeletionBytes) {
    return new DiskSpace(
        Math.min(maxCapacityBytes, computeCapacityBytes(members, minDomainCount)),
        Math.min(maxCapacityBytes, computeCapacityBytes(upMembers, minDomainCount)),
        computeBestCaseBytes(upMembers, StorageNode::getMinimumLimitBytes, minDomainCount),
        computeBestCaseBytes(placeable, StorageNode::getFreeSharedBytes, minDomainCount),
        computeWorstCaseBytes(placeable, StorageNode::getFreeBytesAboveReserve, minDomainCount),
        computeWorstCaseBytes(placeable, StorageNode::getFreeLastResortBytes, minDomainCount),
        pendingDeletionBytes / REPLICA_COUNT);
  }

  static long computeCapacityBytes(List<StorageNode> nodes, int minDomainCount) {
    return computeBestCaseBytes(nodes, StorageNode::getSharedBytes, minDomainCount);
  }

  /** With two domains, each blob needs three nodes, and one replica outside the largest domain. */
  private static long computeBestCaseBytes(
      List<StorageNode> nodes, ToLongFunction<StorageNode> byteCounts, int minDomainCount) {
    List<Long> domains = sumByDomain(nodes, byteCounts);
    return minDomainCount == REPLICA_COUNT
        ? computeBestCaseBytes(domains)
        : Math.min(computeBestCaseBytes(listByNode(nodes, byteCounts)), sumFrom(domains, 1));
  }

  /** No part holds two replicas of a blob, so the largest parts cannot always be filled. */
  private static long computeBestCaseBytes(List<Long> largestFirst) {
    long byteCount = Long.MAX_VALUE;
    for (int skipped = 0; skipped < REPLICA_COUNT; skipped++) {
      byteCount = Math.min(byteCount, sumFrom(largestFirst, skipped) / (REPLICA_COUNT - skipped));
    }
    return byteCount;
  }

  /** With two domains, at worst each blob has two replicas outside the largest one. */
  private static long computeWorstCaseBytes(
      List<StorageNode> nodes, ToLongFunction<StorageNode> byteCounts, int minDomainCount) {
    List<Long> domains = sumByDomain(nodes, byteCounts);
    long reducedSpreadBytes =
        minDomainCount == REPLICA_COUNT
            ? 0
            : Math.min(
                computeWorstCaseBytes(listByNode(nodes, byteCounts)), sumFrom(domains, 1) / 2);
    return Math.max(computeWorstCaseBytes(domains), reducedSpreadBytes);
  }

  /** Writes stop once all parts but two are full. At worst those two are the largest. */
  private static long computeWorstCaseBytes(List<Long> largestFirst) {
    int index = REPLICA_COUNT - 1;
    return largestFirst.size() <= index
        ? 0
        : Math.max(largestFirst.get(index), sumFrom(largestFirst, index) / REPLICA_COUNT);
  }

  private static long sumFrom(List<Long> values, int startIndex) {
    return values.stream().skip(startIndex).mapToLong(Long::longValue).sum();
  }

  private static List<Long> listByNode(
      List<StorageNode> nodes, ToLongFunction<StorageNode> byteCounts) {
    return nodes.stream().map(byteCounts::applyAsLong).sorted(Comparator.reverseOrder()).toList();
  }

  private static List<Long> sumByDomain(
      List<StorageNode> nodes, ToLongFunction<StorageNode> byteCounts) {
    Map<String, Long> sums = new HashMap<>();
    nodes.forEach(
        node -> sums.merge(node.failureDomain(), byteCounts.applyAsLong(node), Long::sum));
    return sums.values().stream().sorted(Comparator.reverseOrder()).toList();
  }
}
