package io.epochlog.coordinator.blobs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.state.BlobTable;
import io.epochlog.rpc.proto.BlobConstraint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * Chooses the nodes of new blobs. The nodes form a ring in a fixed pseudo-random order, and a
 * replica set is a node with its next neighbours in other failure domains. There are thus only as
 * many replica sets as nodes, and three random failures rarely hit one.
 */
final class BlobPlacer {
  /** The best of a few random sets balances load without sending every writer to the same one. */
  private static final int CANDIDATE_COUNT = 6;

  private final RandomGenerator random;
  private final BlobTable blobs;

  /** The replicas that were chosen and that {@code blobs} does not hold yet. */
  private final Multiset<String> pendingNodeIds = HashMultiset.create();

  private List<StorageNode> ringSource = List.of();
  private List<StorageNode> ring = List.of();

  BlobPlacer(RandomGenerator random, BlobTable blobs) {
    this.random = random;
    this.blobs = blobs;
  }

  /**
   * Returns a replica set among {@code nodes} that meets {@code constraint}. It counts as load
   * until {@link #releaseReplicas}: after a recovery all writers allocate at once, and would
   * otherwise all prefer the same nodes.
   */
  Optional<ReplicaSet> chooseReplicas(List<StorageNode> nodes, BlobConstraint constraint) {
    List<String> avoidedNodeIds = constraint.getAvoidedNodeIdsList();
    if (!nodes.equals(ringSource)) {
      ringSource = nodes;
      ring =
          nodes.stream()
              .sorted(
                  Comparator.comparingLong(node -> node.nodeId().hashCode() * 0x9E3779B97F4A7C15L))
              .toList();
    }
    List<StorageNode> best = findPreferredReplicas(constraint);
    if (best.size() < BlobTable.REPLICA_COUNT) {
      best = findLeastLoadedReplicas(avoidedNodeIds);
    }
    if (best.size() < BlobTable.REPLICA_COUNT) {
      return Optional.empty();
    }
    List<String> nodeIds = Lists.transform(best, StorageNode::nodeId);
    pendingNodeIds.addAll(nodeIds);
    return Optional.of(ReplicaSet.newBuilder().addAllNodeIds(nodeIds).build());
  }

  /** Notes that the allocation of a chosen set has been applied or has failed. */
  void releaseReplicas(ReplicaSet replicas) {
    replicas.getNodeIdsList().forEach(pendingNodeIds::remove);
  }

  private List<StorageNode> findPreferredReplicas(BlobConstraint constraint) {
    List<String> preferredNodeIds = constraint.getPreferredNodeIdsList();
    return preferredNodeIds.isEmpty()
        ? List.of()
        : collectNeighbours(
            ring.stream().filter(node -> preferredNodeIds.contains(node.nodeId())).toList(),
            0,
            constraint.getAvoidedNodeIdsList());
  }

  private List<StorageNode> findLeastLoadedReplicas(List<String> avoidedNodeIds) {
    List<StorageNode> best = List.of();
    for (int i = 0; i < CANDIDATE_COUNT && !ring.isEmpty(); i++) {
      List<StorageNode> candidate =
          collectNeighbours(ring, random.nextInt(ring.size()), avoidedNodeIds);
      if (best.isEmpty() || computeCost(candidate) < computeCost(best)) {
        best = candidate;
      }
    }
    return best;
  }

  private static List<StorageNode> collectNeighbours(
      List<StorageNode> ring, int start, List<String> avoidedNodeIds) {
    List<StorageNode> replicas = new ArrayList<>();
    for (int i = 0; i < ring.size() && replicas.size() < BlobTable.REPLICA_COUNT; i++) {
      StorageNode node = ring.get((start + i) % ring.size());
      if (!avoidedNodeIds.contains(node.nodeId())
          && replicas.stream()
              .noneMatch(chosen -> chosen.failureDomain().equals(node.failureDomain()))) {
        replicas.add(node);
      }
    }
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
