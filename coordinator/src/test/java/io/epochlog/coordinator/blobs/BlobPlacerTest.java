package io.epochlog.coordinator.blobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.rpc.proto.BlobConstraint;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlobPlacerTest {
  private static final int RING_SIZE = 110;

  @Test
  void spreadsSimultaneousAllocationsAlthoughSomeNodesHaveMoreFreeSpace() {
    List<StorageNode> nodes =
        IntStream.range(0, RING_SIZE)
            .mapToObj(index -> new StorageNode("blob-" + index, "rack-" + index, 1000L + index, 0))
            .toList();
    BlobPlacer placer =
        new BlobPlacer(new SplittableRandom(1), new MetadataStateMachine().getState().getBlobs());
    Multiset<String> replicas = HashMultiset.create();

    for (int writer = 0; writer < RING_SIZE; writer++) {
      replicas.addAll(
          placer
              .chooseReplicas(nodes, BlobConstraint.getDefaultInstance())
              .orElseThrow()
              .getNodeIdsList());
    }

    // The mean is 3 replicas for each node.
    assertThat(replicas.entrySet()).allMatch(entry -> entry.getCount() <= 6);
  }
}
