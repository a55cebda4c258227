package io.epochlog.coordinator.blobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.state.MetadataStateMachine;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlobPlacerTest {
  private static final int RING_SIZE = 110;

  private final List<StorageNode> nodes =
      IntStream.range(0, RING_SIZE)
          .mapToObj(index -> new StorageNode("blob-" + index, "rack-" + index, 1000L + index, 0))
          .toList();
  private final BlobPlacer placer =
      new BlobPlacer(new SplittableRandom(1), new MetadataStateMachine().getState().getBlobs());

  @Test
  void spreadsSimultaneousAllocationsAlthoughSomeNodesHaveMoreFreeSpace() {
    // The mean is 3 replicas for each node.
    assertThat(allocateBlobs().entrySet()).allMatch(entry -> entry.getCount() <= 6);
  }

  @Test
  void avoidsSuspectedNodeUntilSuspicionHasDecayed() {
    for (int report = 0; report < 20; report++) {
      placer.recordSuspicion("blob-109");
    }
    assertThat(allocateBlobs()).doesNotContain("blob-109");

    placer.decaySuspicion(Duration.ofMinutes(10));

    assertThat(allocateBlobs()).contains("blob-109");
  }

  private Multiset<String> allocateBlobs() {
    Multiset<String> replicas = HashMultiset.create();
    for (int writer = 0; writer < RING_SIZE; writer++) {
      replicas.addAll(placer.chooseReplicas(nodes, List.of()).orElseThrow().getNodeIdsList());
    }
    return replicas;
  }
}
