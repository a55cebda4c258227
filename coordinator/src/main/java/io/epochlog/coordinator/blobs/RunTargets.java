package io.epochlog.coordinator.blobs;

import io.epochlog.rpc.proto.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Chooses the blob nodes for runs. */
public record RunTargets(BlobNodeRegistry nodes, RandomGenerator random) {
  private static final int REPLICA_COUNT = 2;

  /** Returns up to two nodes that may get new replicas, in different failure domains. */
  public List<Replica> drawReplicas() {
    List<StorageNode> candidates = new ArrayList<>(nodes.getTargets().nodes());
    List<Replica> replicas = new ArrayList<>();
    while (replicas.size() < REPLICA_COUNT && !candidates.isEmpty()) {
      StorageNode node = candidates.get(random.nextInt(candidates.size()));
      replicas.add(nodes.describeReplica(node.nodeId()).clearFailureDomain().build());
      candidates.removeIf(other -> other.failureDomain().equals(node.failureDomain()));
    }
    return replicas;
  }
}
