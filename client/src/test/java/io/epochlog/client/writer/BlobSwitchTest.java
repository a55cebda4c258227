package io.epochlog.client.writer;

import static io.epochlog.client.writer.WriterFixture.FIRST_EPOCH;
import static io.epochlog.client.writer.WriterFixture.getBlobIds;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.fake.FakeNetwork;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.SegmentReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first blob has id 1 and replicas on blob-0, blob-1 and blob-2. */
class BlobSwitchTest {
  private WriterFixture fixture = new WriterFixture(4);

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"blob-0", "blob-1", "blob-2"})
  void switchesFromFrozenReplicaWithoutAllocation(String nodeId) {
    fixture.appendBlocks(4);
    fixture.runForMillis(100);
    fixture.blobNodes.getNode(nodeId).freeze();
    fixture
        .cluster
        .getNetwork()
        .setInterceptor(message -> message.request().hasAllocateBlobs() ? null : Duration.ZERO);
    fixture.appendBlocks(6);

    SegmentReport report = fixture.completeCheckpoint();

    assertThat(getBlobIds(report)).hasSize(2).startsWith(1L);
    assertThat(report.getExtents(0).hasIndex()).isFalse();
    assertThat(fixture.blobNodes.getReplicaNodeIds(getBlobIds(report).get(1)))
        .doesNotContain(nodeId);
    assertThat(report.getClosedBlobIdsList()).contains(1L);
  }

  @Test
  void switchesSoonerWhileCheckpointWaits() {
    fixture.appendBlocks(40);
    fixture.runForMillis(100);
    fixture.blobNodes.getNode("blob-0").freeze();

    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofMillis(40)))).hasSize(2);
  }

  @Test
  void switchesFromFrozenReplicaWithoutWaitingForSlowAppends() {
    fixture.delayAppendReplies(message -> Duration.ofMillis(300));
    fixture.appendBlocks(60);
    fixture.runForMillis(400);
    fixture.blobNodes.getNode("blob-0").freeze();

    // One latency for the other replicas and one for the resend; the lag rule would add two.
    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofMillis(700)))).hasSize(2);
  }

  @Test
  void waitsForSlowReplicaWhenEveryStandbyIsOnRecentlyFailedNode() {
    fixture.appendBlocks(40);
    fixture.runForMillis(100);
    fixture.blobNodes.getNode("blob-0").close();
    fixture.appendBlocks(2);
    List<Long> blobIds = getBlobIds(fixture.completeCheckpoint());
    fixture.runForMillis(500);
    fixture.delayAppendReplies(
        message -> Duration.ofMillis(message.sender().equals("blob-1") ? 200 : 0));
    fixture.appendBlocks(2);

    assertThat(getBlobIds(fixture.completeCheckpoint()))
        .containsExactly(blobIds.get(blobIds.size() - 1));
  }

  @Test
  void keepsBlobAfterStallOfAllReplicas() {
    List<String> nodeIds = List.of("blob-0", "blob-1", "blob-2");
    nodeIds.forEach(nodeId -> fixture.blobNodes.getNode(nodeId).freeze());
    fixture.appendBlocks(2);
    fixture.runForMillis(500);
    for (String nodeId : nodeIds) {
      fixture.blobNodes.getNode(nodeId).resume();
      fixture.runForMillis(30);
    }

    assertThat(getBlobIds(fixture.completeCheckpoint())).containsExactly(1L);
  }

  @Test
  void switchesFromFrozenReplicaWhileAnotherIsSlow() {
    fixture.delayAppendReplies(
        message ->
            Duration.ofMillis(
                message.sender().equals("blob-1")
                        && message.request().getAppendBlob().getBlobId() == 1
                    ? 2000
                    : 0));
    fixture.blobNodes.getNode("blob-0").freeze();
    fixture.appendBlocks(2);

    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofMillis(200)))).doesNotContain(1L);
  }

  @Test
  void rotatesWithoutResendingWhileLateReplicaKeepsAcknowledging() {
    fixture.appendBlocks(40);
    fixture.runForMillis(100);
    AtomicInteger delayMillis = new AtomicInteger();
    fixture.delayAppendReplies(
        message ->
            Duration.ofMillis(message.sender().equals("blob-0") ? delayMillis.addAndGet(60) : 0));
    fixture.appendBlocks(12);
    fixture.runForMillis(1000);

    SegmentReport report = fixture.completeCheckpoint();

    assertThat(fixture.blobNodes.readIndex(report).getBlockBlobIdsList()).containsOnly(1L);
    assertThat(report.getClosedBlobIdsList()).contains(1L);
  }

  @Test
  void rotatesFromReplicaThatIsAlwaysSlightlyLateAndReportsIt() {
    fixture.delayAppendReplies(
        message -> Duration.ofMillis(message.sender().equals("blob-0") ? 15 : 0));
    for (int epoch = 0; epoch < 6; epoch++) {
      fixture.appendBlocks(2);
      fixture.completeCheckpoint();
      fixture.runForMillis(1000);
    }
    fixture.appendBlocks(2);

    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofMillis(10)))).doesNotContain(1L);
    assertThat(fixture.coordinator.getRequests(Request.BodyCase.REPORT_BLOB_NODES))
        .flatMap(request -> request.getReportBlobNodes().getSuspectedNodeIdsList())
        .containsOnly("blob-0");
  }

  @Test
  void stopsSwitchingWhenRepliesOfAllNodesAreRandomlyLate() {
    fixture = new WriterFixture(9);
    Random random = new Random(1);
    fixture.delayAppendReplies(message -> Duration.ofMillis(random.nextInt(10) == 0 ? 220 : 0));
    Set<Long> blobIds = new TreeSet<>();
    for (int epoch = 0; epoch < 50; epoch++) {
      fixture.appendBlocks(1);
      blobIds.addAll(getBlobIds(fixture.completeCheckpoint(Duration.ofSeconds(1))));
      fixture.runForMillis(1000);
    }

    // Three switches show the common cause, and one blob ends at its maximum age.
    assertThat(blobIds).hasSizeLessThanOrEqualTo(5);
  }

  @Test
  void keepsSwitchingAtShortIntervalsWhileSomeNodeIsAlwaysLate() {
    fixture = new WriterFixture(15);
    for (int stall = 0; stall < 8; stall++) {
      SegmentReport report = null;
      for (int epoch = 0; epoch < 30; epoch++) {
        fixture.appendBlocks(1);
        report = fixture.completeCheckpoint();
        fixture.runForMillis(100);
      }
      long blobId = getBlobIds(Objects.requireNonNull(report)).get(0);
      String nodeId = fixture.blobNodes.getReplicaNodeIds(blobId).get(stall % 3);
      fixture.delayAppendReplies(
          message -> Duration.ofMillis(message.sender().equals(nodeId) ? 400 : 0));
      fixture.appendBlocks(1);
      assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofMillis(50))))
          .doesNotContain(blobId);
      fixture.delayAppendReplies(message -> Duration.ZERO);
    }
  }

  @Test
  void switchesFromKilledReplicaAtOnce() {
    fixture.blobNodes.getNode("blob-1").close();
    fixture.appendBlocks(6);

    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofMillis(10)))).doesNotContain(1L);
  }

  @Test
  void rebuildsIndexThatWasInFlight() {
    fixture.appendBlocks(2);
    fixture.completeCheckpoint();
    fixture.appendBlocks(2);
    fixture.runForMillis(100);
    fixture.dropAppendMessages(message -> message.sender().equals("blob-2"));

    SegmentReport report = fixture.completeCheckpoint();

    SegmentIndex index = fixture.blobNodes.readIndex(report);
    assertThat(index.getBlockBlobIdsList()).containsOnly(1L);
    assertThat(index.getEarlierIndexesList()).isEmpty();
    assertThat(report.getExtents(1).getIndex().getOffset()).isZero();
  }

  @Test
  void neverReturnsToEndedBlob() {
    fixture.blobNodes.getNode("blob-0").freeze();
    fixture.appendBlocks(2);
    List<Long> standbyIds = getBlobIds(fixture.completeCheckpoint());
    fixture.blobNodes.getNode("blob-0").resume();
    fixture.runForMillis(100);
    fixture.appendBlocks(2);

    assertThat(getBlobIds(fixture.completeCheckpoint())).isEqualTo(standbyIds).doesNotContain(1L);
  }

  @Test
  void survivesSecondFrozenNodeWhileFirstIsStillSuspected() {
    for (String nodeId : List.of("blob-0", "blob-3", "blob-1")) {
      fixture.blobNodes.getNode(nodeId).freeze();
      fixture.appendBlocks(2);
      fixture.completeCheckpoint();
      fixture.blobNodes.getNode(nodeId).resume();
    }
  }

  @Test
  void switchesFromTwoFrozenReplicas() {
    fixture = new WriterFixture(5);
    fixture.blobNodes.getNode("blob-0").freeze();
    fixture.blobNodes.getNode("blob-1").freeze();
    fixture.appendBlocks(2);

    fixture.completeCheckpoint();
  }

  @Test
  void acceptsLaterAcknowledgementInPlaceOfLostOne() {
    fixture.dropAppendMessages(
        message -> message.isReply() && message.request().getAppendBlob().getOffset() == 0);
    fixture.appendBlocks(8);
    fixture.completeCheckpoint(Duration.ofMillis(10));
    fixture.runForMillis(10_000);
    fixture.appendBlocks(1);

    assertThat(getBlobIds(fixture.completeCheckpoint())).containsExactly(1L);
  }

  @Test
  void keepsBlobWhileAllReplicasAreEquallySlow() {
    fixture.delayAppendReplies(message -> Duration.ofMillis(1500));
    fixture.appendBlocks(20);

    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofSeconds(2)))).containsExactly(1L);
  }

  @Test
  void resendsToOverloadedReplicaWithoutSwitch() {
    fixture.blobNodes.refuseNextAppend("blob-1");
    fixture.appendBlocks(8);
    fixture.runForMillis(5);
    fixture.appendBlocks(2);

    assertThat(getBlobIds(fixture.completeCheckpoint())).containsExactly(1L);
  }

  @Test
  void switchesFromReplicaThatStaysOverloaded() {
    fixture.appendBlocks(2);
    for (int elapsedMillis = 0; elapsedMillis < 200; elapsedMillis++) {
      fixture.blobNodes.refuseNextAppend("blob-1");
      fixture.runForMillis(1);
    }

    assertThat(getBlobIds(fixture.completeCheckpoint())).doesNotContain(1L);
  }

  @Test
  void allowsMoreLagForLargeBlock() {
    fixture.delayAppendReplies(
        message -> Duration.ofMillis(message.sender().equals("blob-0") ? 350 : 0));
    fixture.appendRow(0, 12 << 20);
    fixture.runForMillis(400);
    fixture.delayAppendReplies(message -> Duration.ZERO);

    assertThat(getBlobIds(fixture.completeCheckpoint())).containsExactly(1L);
  }

  @Test
  void limitsSwitchesWhenEveryBlobHasLaggingReplica() {
    fixture.delayAppendReplies(
        message -> {
          long blobId = message.request().getAppendBlob().getBlobId();
          boolean lagging =
              fixture.blobNodes.getReplicaNodeIds(blobId).indexOf(message.sender()) == 0;
          return Duration.ofMillis(lagging ? 200 : 0);
        });
    Set<Long> blobIds = new TreeSet<>();
    for (int epoch = 0; epoch < 50; epoch++) {
      fixture.appendBlocks(4);
      blobIds.addAll(getBlobIds(fixture.completeCheckpoint(Duration.ofSeconds(1))));
    }

    assertThat(blobIds).hasSizeLessThan(4);
  }

  @Test
  void keepsBlobAfterPauseOfWriter() {
    fixture.delayAppendReplies(
        message -> Duration.ofMillis(message.sender().equals("blob-0") ? 100 : 0));
    fixture.appendBlocks(2);
    fixture.runForMillis(10);
    fixture.node.freeze();
    fixture.runForMillis(1000);
    fixture.delayAppendReplies(message -> Duration.ZERO);
    fixture.node.resume();

    assertThat(getBlobIds(fixture.completeCheckpoint())).containsExactly(1L);
  }

  @Test
  void endsIdleBlobOnUnusableNode() {
    fixture.appendBlocks(1);
    fixture.completeCheckpoint();
    int blobCount = fixture.blobNodes.getBlobCount();
    fixture.coordinator.updateWriters(state -> state.addUnusableNodeIds("blob-0"));
    fixture.runForMillis(1000);

    assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).contains(1L).hasSize(3);
    assertThat(fixture.blobNodes.getBlobCount()).isEqualTo(blobCount);
  }

  @Test
  void endsIdleBlobThatLacksAReplica() {
    fixture.appendBlocks(1);
    fixture.completeCheckpoint();
    fixture.coordinator.updateWriters(state -> state.addDegradedBlobIds(1));
    fixture.runForMillis(1000);

    assertThat(fixture.completeCheckpoint().getClosedBlobIdsList()).containsExactly(1L);
  }

  /** The added node stands for the placement in two domains that a failure permits. */
  @Test
  void leavesAFrozenReplicaWithoutTheBackoffOfRefusedAllocations() {
    fixture = new WriterFixture(3);
    for (int count = 0; count < 300; count++) {
      fixture.appendBlocks(1);
      fixture.runForMillis(10);
    }
    int allocationCount = fixture.coordinator.getRequests(Request.BodyCase.ALLOCATE_BLOBS).size();
    while (fixture.coordinator.getRequests(Request.BodyCase.ALLOCATE_BLOBS).size()
        == allocationCount) {
      fixture.appendBlocks(1);
      fixture.runForMillis(10);
    }
    fixture.blobNodes.startNode("blob-3");
    fixture.blobNodes.getNode("blob-0").freeze();
    fixture.appendBlocks(1);

    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofMillis(200))))
        .hasSizeGreaterThan(1);
  }

  @Test
  void waitsForSlowReplicaWhenNoStandbyCanAvoidIt() {
    fixture = new WriterFixture(3);
    fixture.blobNodes.getNode("blob-0").freeze();
    fixture.appendBlocks(2);
    fixture.issueBarrier();
    fixture.runForMillis(2000);
    assertThat(fixture.coordinator.getCheckpointReports(FIRST_EPOCH)).isEmpty();
    fixture.blobNodes.getNode("blob-0").resume();

    assertThat(getBlobIds(fixture.completeCheckpoint())).containsExactly(1L);
  }

  @Test
  void abandonsItsFailedBlobsAndRetriesOneAppendWhileAReplicaIsUnreachable() {
    fixture = new WriterFixture(3);
    fixture.blobNodes.getNode("blob-2").close();
    fixture.appendBlocks(20);
    fixture.runForMillis(3000);
    List<Long> appendOffsets = new ArrayList<>();
    fixture
        .cluster
        .getNetwork()
        .setInterceptor(
            message -> {
              if (message.request().hasAppendBlob()) {
                appendOffsets.add(message.request().getAppendBlob().getOffset());
              }
              return Duration.ZERO;
            });
    fixture.runForMillis(3000);

    assertThat(appendOffsets).containsOnly(0L);
    assertThat(fixture.coordinator.getRequests(Request.BodyCase.ALLOCATE_BLOBS))
        .anyMatch(request -> request.getAllocateBlobs().getAbandonedBlobIdsList().contains(1L));
    fixture.blobNodes.startNode("blob-2");
    assertThat(getBlobIds(fixture.completeCheckpoint(Duration.ofSeconds(2)))).hasSize(1);
  }

  @Test
  void explainsWaitAndResumesWhenThirdNodeReturns() {
    fixture = new WriterFixture(3);
    fixture.blobNodes.getNode("blob-2").close();
    fixture.appendBlocks(2);
    fixture.issueBarrier();
    fixture.runForMillis(2000);
    assertThat(fixture.blobNodes.getBlobCount()).isLessThan(15);
    fixture.coordinator.updateWriters(state -> state.addUnusableNodeIds("blob-2"));
    fixture.runForMillis(2000);
    assertThat(fixture.coordinator.getLastWriterPoll().getError())
        .contains("needs 3 usable blob nodes", "blob-2");
    assertThat(fixture.coordinator.getRequests(Request.BodyCase.ALLOCATE_BLOBS))
        .as("only the first retry has no delay")
        .hasSizeLessThan(30);

    fixture.blobNodes.startNode("blob-2");
    fixture.coordinator.updateWriters(PollWriterResponse.Builder::clearUnusableNodeIds);
    fixture.completeCheckpoint(Duration.ofSeconds(1));
    fixture.runForMillis(300);

    assertThat(fixture.coordinator.getLastWriterPoll().getError()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsEveryRowAndClosesBlobsLastUnderRandomMessageFaults(int seed) {
    fixture =
        new WriterFixture(
            seed,
            3 + seed % 3,
            WriterFixture.BUFFERS,
            WriterFixture.createUploadOptions(50_000, 3));
    fixture
        .cluster
        .getNetwork()
        .setFaults(new FakeNetwork.Faults(0.02, 0.05, 0.05, Duration.ofMillis(400)));
    Random random = new Random(seed);
    Set<Long> closedIds = new TreeSet<>();
    for (int epoch = 0; epoch < 60; epoch++) {
      fixture.appendBlocks(random.nextInt(8));
      fixture.issueBarrier();
      fixture.runForMillis(random.nextInt(3));
      fixture.appendBlocks(random.nextInt(3));
      SegmentReport report = fixture.completeCheckpoint(Duration.ofMinutes(2));
      assertThat(getBlobIds(report)).noneMatch(closedIds::contains);
      closedIds.addAll(report.getClosedBlobIdsList());
    }
    assertThat(closedIds).hasSizeGreaterThan(20);
  }
}
