package io.epochlog.coordinator.blobs;

import com.google.common.base.Verify;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.BlobConstraint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Chooses the nodes of new blobs. The nodes form a ring in a fixed pseudo-random order, and a
 * replica set is a node with its next neighbours that span enough failure domains. There are thus
 * only as many replica sets as nodes, and three random failures rarely hit one.
 */
final class BlobPlacer {
  /** The best of a few random sets balances load without sending every writer to the same one. */
  private static final int CANDIDATE_COUNT = 6;

  private final RandomGenerator random;
  private final BlobTable blobs;

  /** The replicas that were chosen and that {@code blobs} does not hold yet. */
  private final Multiset<String> pendingNodeIds = HashMultiset.create();

  private PlacementTargets ringSource = PlacementTargets.NONE;
  private PlacementTargets ring = PlacementTargets.NONE;

  BlobPlacer(RandomGenerator random, BlobTable blobs) {
    this.random = random;
    this.blobs = blobs;
  }

  /**
   * Returns a replica set among {@code targets} that meets {@code constraint}. It counts as load
   * until {@link #releaseReplicas}: after a recovery all writers allocate at once, and would
   * otherwise all prefer the same nodes.
   */
  Optional<ReplicaSet> chooseReplicas(PlacementTargets targets, BlobConstraint constraint) {
    if (!targets.equals(ringSource)) {
      ringSource = targets;
      ring =
          new PlacementTargets(
              targets.nodes().stream()
                  .sorted(
                      Comparator.comparingLong(
                          node -> node.nodeId().hashCode() * 0x9E3779B97F4A7C15L))
                  .toList(),
              targets.domainCount());
    }
    PlacementTargets allowed = applyConstraint(constraint);
    if (!allowed.canPlaceBlob()) {
      return Optional.empty();
    }
    PlacementTargets preferred =
        allowed.removeNodes(node -> !constraint.getPreferredNodeIdsList().contains(node.nodeId()));
    List<StorageNode> best = findLeastLoadedReplicas(allowed, preferred.nodes());
    List<String> nodeIds = Lists.transform(best, StorageNode::nodeId);
    pendingNodeIds.addAll(nodeIds);
    return Optional.of(ReplicaSet.newBuilder().addAllNodeIds(nodeIds).build());
  }

  /** Notes that the allocation of a chosen set has been applied or has failed. */
  void releaseReplicas(ReplicaSet replicas) {
    replicas.getNodeIdsList().forEach(pendingNodeIds::remove);
  }

  /** A blob on a node that the writer suspects is better than none. */
  private PlacementTargets applyConstraint(BlobConstraint constraint) {
    PlacementTargets allowed = ring;
    Predicate<StorageNode> avoided = matchNodeIds(constraint.getAvoidedNodeIdsList());
    List<UnaryOperator<PlacementTargets>> restrictions =
        List.of(
            targets -> targets.removeFailedNodes(matchNodeIds(constraint.getFailedNodeIdsList())),
            targets ->
                targets.removeFailedNodes(
                    node -> constraint.getFailedDomainsList().contains(node.failureDomain())),
            targets -> targets.removeNodes(matchNodeIds(constraint.getSlowNodeIdsList())));
    for (UnaryOperator<PlacementTargets> restriction : restrictions) {
      PlacementTargets restricted = restriction.apply(allowed);
      if (restricted.nodes().size() < allowed.nodes().size()
          && restricted.removeNodes(avoided).canPlaceBlob()) {
        allowed = restricted;
      }
    }
    return allowed.removeNodes(avoided);
  }

  private static Predicate<StorageNode> matchNodeIds(List<String> nodeIds) {
    Set<String> matching = Set.copyOf(nodeIds);
    return node -> matching.contains(node.nodeId());
  }

  private List<StorageNode> findLeastLoadedReplicas(
      PlacementTargets allowed, List<StorageNode> preferred) {
    return Stream.generate(
            () -> collectNeighbours(allowed, preferred, random.nextInt(allowed.nodes().size())))
        .limit(CANDIDATE_COUNT)
        .min(Comparator.comparingDouble(this::computeCost))
        .orElseThrow();
  }

  /** After the loss of a zone, the {@code preferred} survivors of a set keep their connections. */
  private static List<StorageNode> collectNeighbours(
      PlacementTargets allowed, List<StorageNode> preferred, int start) {
    List<StorageNode> ring = allowed.nodes();
    List<StorageNode> replicas = new ArrayList<>();
    int repeatableCount = BlobTable.REPLICA_COUNT - allowed.domainCount();
    for (StorageNode node :
        Iterables.concat(preferred, ring.subList(start, ring.size()), ring.subList(0, start))) {
      boolean repeatsDomain =
          replicas.stream().anyMatch(chosen -> chosen.failureDomain().equals(node.failureDomain()));
      if (!replicas.contains(node) && (!repeatsDomain || repeatableCount > 0)) {
        repeatableCount -= repeatsDomain ? 1 : 0;
        replicas.add(node);
      }
      if (replicas.size() == BlobTable.REPLICA_COUNT) {
        break;
      }
    }
    Verify.verify(
        PlacementTargets.canHoldBlob(replicas, PlacementTargets.MIN_DOMAIN_COUNT),
        "replica set %s must have three nodes in two failure domains",
        replicas);
    return replicas;
  }

  /** Open blobs stand for write load, which is spread in proportion to free space. */
  private double computeCost(List<StorageNode> replicas) {
    return replicas.stream()
        .mapToDouble(
            node ->
                (blobs.countOpenReplicas(node.nodeId()) + pendingNodeIds.count(node.nodeId()) + 1.0)
                    / node.freeBytes())
        .sum();
  }
}
