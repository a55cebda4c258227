package io.epochlog.coordinator.blobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.rpc.proto.BlobConstraint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlobPlacerTest {
  private static final int RING_SIZE = 110;

  private final BlobPlacer placer =
      new BlobPlacer(new SplittableRandom(1), new MetadataStateMachine().getState().getBlobs());

  @Test
  void usesPreferredReplicasOnlyWhileAllAreUsable() {
    List<StorageNode> nodes = createNodes();
    BlobConstraint preference =
        BlobConstraint.newBuilder()
            .addAllPreferredNodeIds(List.of("blob-1", "blob-5", "blob-9"))
            .build();

    assertThat(chooseNodeIds(nodes, preference))
        .containsExactlyInAnyOrder("blob-1", "blob-5", "blob-9");
    assertThat(chooseNodeIds(nodes, preference.toBuilder().addAvoidedNodeIds("blob-5").build()))
        .hasSize(3)
        .doesNotContain("blob-5");
    assertThat(chooseNodeIds(nodes.subList(2, RING_SIZE), preference))
        .hasSize(3)
        .doesNotContain("blob-1");
  }

  @Test
  void spreadsSimultaneousAllocationsAlthoughSomeNodesHaveMoreFreeSpace() {
    List<StorageNode> nodes = createNodes();
    Multiset<String> replicas = HashMultiset.create();

    for (int writer = 0; writer < RING_SIZE; writer++) {
      replicas.addAll(chooseNodeIds(nodes, BlobConstraint.getDefaultInstance()));
    }

    // The mean is 3 replicas for each node.
    assertThat(replicas.entrySet()).allMatch(entry -> entry.getCount() <= 6);
  }

  @ParameterizedTest
  @CsvSource({"37, 3", "10, 3", "9, 2", "0, 2"})
  void usesThirdZoneOnceAQuarterOfItsNodesAreUsable(int usableNodeCount, int expectedDomainCount) {
    List<StorageNode> nodes = createZones(37, 37, usableNodeCount);
    PlacementTargets targets = chooseTargets(nodes);

    assertThat(targets.domainCount()).isEqualTo(expectedDomainCount);
    for (int blob = 0; blob < 200; blob++) {
      assertThat(chooseZones(targets, BlobConstraint.newBuilder()))
          .hasSizeGreaterThanOrEqualTo(expectedDomainCount);
    }
  }

  @Test
  void neverPlacesBlobInOneZoneOrOnTwoNodes() {
    for (List<StorageNode> nodes : List.of(createZones(37, 0, 0), createZones(1, 1, 0))) {
      assertThat(placer.chooseReplicas(chooseTargets(nodes), BlobConstraint.getDefaultInstance()))
          .isEmpty();
    }
    PlacementTargets twoZones = chooseTargets(createZones(37, 37, 0));
    assertThat(chooseZones(twoZones, BlobConstraint.newBuilder().addFailedDomains("1")))
        .containsOnly("0", "1");
  }

  @Test
  void lowersSpreadOnlyForFailedNodesAndDomains() {
    PlacementTargets targets = new PlacementTargets(createZones(2, 1, 1), 3);

    assertThat(
            placer.chooseReplicas(
                targets, BlobConstraint.newBuilder().addAvoidedNodeIds("1-0").build()))
        .isEmpty();
    assertThat(chooseZones(targets, BlobConstraint.newBuilder().addSlowNodeIds("1-0"))).hasSize(3);
    assertThat(chooseZones(targets, BlobConstraint.newBuilder().addFailedNodeIds("1-0")))
        .containsOnly("0", "2");
    assertThat(chooseZones(targets, BlobConstraint.newBuilder().addFailedDomains("2")))
        .containsOnly("0", "1");
  }

  private Set<String> chooseZones(PlacementTargets targets, BlobConstraint.Builder constraint) {
    List<String> nodeIds =
        placer.chooseReplicas(targets, constraint.build()).orElseThrow().getNodeIdsList();
    assertThat(nodeIds).hasSize(3).doesNotHaveDuplicates();
    return Set.copyOf(Lists.transform(nodeIds, nodeId -> nodeId.substring(0, 1)));
  }

  private static PlacementTargets chooseTargets(List<StorageNode> usable) {
    Multiset<String> domainSizes =
        HashMultiset.create(Lists.transform(createZones(37, 37, 37), StorageNode::failureDomain));
    return PlacementTargets.chooseTargets(
        List.of(usable), domainSizes, /* allowsReducedSpread= */ true);
  }

  /** Returns nodes named ZONE-INDEX. */
  private static List<StorageNode> createZones(int... nodeCounts) {
    List<StorageNode> nodes = new ArrayList<>();
    for (int zone = 0; zone < nodeCounts.length; zone++) {
      for (int index = 0; index < nodeCounts[zone]; index++) {
        nodes.add(new StorageNode(zone + "-" + index, Integer.toString(zone), 1000, 2000));
      }
    }
    return nodes;
  }

  private List<String> chooseNodeIds(List<StorageNode> nodes, BlobConstraint constraint) {
    return placer
        .chooseReplicas(new PlacementTargets(nodes, 3), constraint)
        .orElseThrow()
        .getNodeIdsList();
  }

  private static List<StorageNode> createNodes() {
    return IntStream.range(0, RING_SIZE)
        .mapToObj(index -> new StorageNode("blob-" + index, "rack-" + index, 1000L + index, 2000))
        .toList();
  }
}
