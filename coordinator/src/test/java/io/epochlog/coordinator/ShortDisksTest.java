package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which retained rows a shortage of space releases. */
@Tag("slow")
class ShortDisksTest {
  private static final int BLOB_BYTES = 1 << 20;
  private static final int BLOB_COUNT = 100;
  private static final List<String> LARGE_NODE_IDS = List.of("blob-0", "blob-1", "blob-2");

  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.setRetentionMs(Duration.ofHours(36).toMillis()));

  @Test
  void keepsTheDefaultRetentionOfAHealthySinkOnFullDisks() {
    deliverBlobs(20);

    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, 20, 0));
    setSpace("blob-3", 0, 1);
    coordinator.runFor(Duration.ofSeconds(20));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo(20L * BLOB_BYTES);
    assertThat(coordinator.getJob().getEffectiveCapBytes()).isLessThan(BLOB_BYTES);
  }

  @Test
  void keepsALongRetentionWhileTheNodeThatHoldsMostOfTheCapacityReboots() {
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 700));
    setSpace("blob-3", 0, 10);

    coordinator.stopNode("blob-0");
    coordinator.runFor(Duration.ofMinutes(9));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);

    coordinator.runFor(Duration.ofMinutes(2));
    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan(10L * BLOB_BYTES);
  }

  @Test
  void keepsALongRetentionUntilANewLeaderHasHeardFromEveryNodeWithReplicas() {
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, 75, 40));

    coordinator.stopNode("blob-3");
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMinutes(1));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
  }

  @Test
  void keepsALongRetentionWhileTheNodeThatHoldsMostOfTheCapacityHasADiskError() {
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 700));
    setSpace("blob-3", 0, 10);

    coordinator.getHeartbeat("blob-0").setDiskError("input/output error");
    coordinator.runFor(Duration.ofMinutes(9));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALongRetentionWhileANewThirdDomainLowersTheCapacity(boolean changesLeader) {
    addSmallThirdDomain();
    if (changesLeader) {
      coordinator.restartLeadership();
    }
    coordinator.runFor(Duration.ofMinutes(9));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
    if (!changesLeader) {
      coordinator.runFor(Duration.ofMinutes(2));
      assertThat(coordinator.getJob().getRetainedBytes()).isLessThan(50L * BLOB_BYTES);
    }
  }

  /** The capacity is then still that of three domains, as while a lost zone's nodes are removed. */
  @Test
  void keepsALongRetentionWhileTheOnlyNodeOfASmallThirdDomainIsDown() {
    addSmallThirdDomain();

    coordinator.stopNode("blob-3");
    coordinator.runFor(Duration.ofMinutes(1));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
    assertThat(coordinator.getJob().getWarningsList())
        .anyMatch(text -> text.contains("smallest failure domain"));
  }

  @Test
  void releasesAtOnceIfAnotherProgramTakesSpaceInOneDomain() {
    coordinator.getHeartbeat("blob-3").setFailureDomain("blob-0");
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 700));
    setSpace("blob-3", 0, 700);
    coordinator.runFor(Duration.ofMinutes(11));

    setSpace("blob-2", BLOB_COUNT, 22);
    coordinator.runFor(Duration.ofSeconds(20));

    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan((long) BLOB_COUNT * BLOB_BYTES);
  }

  /** A node reports no free space after ENOSPC, so its size is that of its replicas. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALongRetentionWhileADiskIsBrieflyFull(boolean changesLeader) {
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 700));
    setSpace("blob-3", 0, 10);
    coordinator.runFor(Duration.ofMinutes(2));

    setSpace("blob-0", BLOB_COUNT, 0);
    coordinator.getHeartbeat("blob-0").setDiskFull(true).setDiskError("disk full");
    if (changesLeader) {
      coordinator.restartLeadership();
    }
    coordinator.runFor(Duration.ofSeconds(50));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);

    coordinator.runFor(Duration.ofSeconds(15));
    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan((long) BLOB_COUNT * BLOB_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALongRetentionWhileTheNodesOfALiveDomainAreDrained(boolean changesLeader) {
    drainLargeNodeOfThirdDomain();
    if (changesLeader) {
      coordinator.restartLeadership();
    }
    coordinator.runFor(Duration.ofSeconds(50));
    drainNode("blob-3");
    coordinator.runFor(Duration.ofMinutes(2));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
  }

  @Test
  void releasesAMinuteAfterTheDrainOfASingleNode() {
    drainLargeNodeOfThirdDomain();
    coordinator.runFor(Duration.ofSeconds(65));

    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan(50L * BLOB_BYTES);
  }

  /** The remaining node holds all rows, but not the other job's share too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALongRetentionInAnotherJobsShareDuringADrain(boolean changesLeader) {
    drainLargeNodeOfThirdDomain(/* remainingNodeMib= */ 130);
    submitIdleJob();
    if (changesLeader) {
      coordinator.restartLeadership();
    }
    coordinator.runFor(Duration.ofSeconds(50));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
  }

  /** A job at the limit of its loan releases continuously, so a wait would stop it. */
  @Test
  void releasesAtOnceUnderANewLeaderIfALoanBarelyExceedsItsLimit() {
    drainLargeNodeOfThirdDomain(/* remainingNodeMib= */ 230);
    submitIdleJob();
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(3));

    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan((long) BLOB_COUNT * BLOB_BYTES);
  }

  @Test
  void keepsALongRetentionIfANewThirdDomainReportsLateToANewLeader() {
    addSmallThirdDomain();
    coordinator.runWithoutHeartbeats(
        List.of("blob-3"),
        () -> {
          coordinator.restartLeadership();
          coordinator.runFor(Duration.ofSeconds(30));
        });
    coordinator.runFor(Duration.ofMinutes(9));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);

    coordinator.runFor(Duration.ofSeconds(50));
    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan(50L * BLOB_BYTES);
  }

  /** A deletion has freed one blob's space, so the new leader never sees the disk without any. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALongRetentionWhileAFullDiskRegainsLittleSpace(boolean changesLeader) {
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 700));
    // With blob-3 inside its reserve, blob-0 is a target whenever it has any free space.
    setSpace("blob-3", 10, 1);
    coordinator.runFor(Duration.ofMinutes(2));
    setSpace("blob-0", BLOB_COUNT, 0);
    coordinator.runFor(Duration.ofSeconds(1));

    setSpace("blob-0", BLOB_COUNT, 1);
    if (changesLeader) {
      coordinator.restartLeadership();
    }
    coordinator.runFor(Duration.ofSeconds(50));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);

    coordinator.runFor(Duration.ofSeconds(15));
    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan((long) BLOB_COUNT * BLOB_BYTES);
  }

  /** The fault leaves less than half of the capacity free, which otherwise ends a loan. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALongRetentionInAnotherJobsShareWhileANodeIsFullOrDown(boolean isFull) {
    deliverBlobs(BLOB_COUNT);
    submitIdleJob();
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder()
                    .setJobName("job")
                    .setBacklogCapBytes(8 * BLOB_BYTES)));
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 130));
    setSpace("blob-3", 0, 230);
    coordinator.runFor(Duration.ofMinutes(2));

    if (isFull) {
      setSpace("blob-0", BLOB_COUNT, 0);
      coordinator.getHeartbeat("blob-0").setDiskFull(true).setDiskError("disk full");
    } else {
      coordinator.stopNode("blob-0");
    }
    coordinator.runFor(Duration.ofSeconds(15));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
    coordinator.runFor(Duration.ofMinutes(9));

    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo((long) BLOB_COUNT * BLOB_BYTES);
    assertThat(coordinator.getJob().getBackpressured()).isFalse();
    coordinator.runFor(Duration.ofMinutes(1));
    assertThat(coordinator.getJob().getRetainedBytes()).isLessThan((long) BLOB_COUNT * BLOB_BYTES);
  }

  private void submitIdleJob() {
    coordinator.call(
        Request.newBuilder()
            .setSubmitJob(
                SubmitJobRequest.newBuilder()
                    .setLogId(new UUID(0, 3).toString())
                    .setJob(
                        coordinator.getJob().getSpec().toBuilder().setName("other").clearSource())
                    .addSinks(
                        NewSink.newBuilder()
                            .setSinkId(new UUID(0, 4).toString())
                            .setSpec(
                                SinkSpec.newBuilder()
                                    .setName("sink")
                                    .setShardCount(1)
                                    .setMaxConnections(1)))));
  }

  private void drainLargeNodeOfThirdDomain() {
    drainLargeNodeOfThirdDomain(/* remainingNodeMib= */ 30);
  }

  /** A fifth node lets the other two domains hold all rows. */
  private void drainLargeNodeOfThirdDomain(long remainingNodeMib) {
    coordinator.getHeartbeat("blob-3").setFailureDomain("blob-2");
    coordinator.addBlobNode("blob-4").setFailureDomain("blob-0");
    coordinator.runFor(Duration.ofSeconds(1));
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 700));
    setSpace("blob-3", 0, remainingNodeMib);
    setSpace("blob-4", 0, 800);
    coordinator.runFor(Duration.ofMinutes(11));
    drainNode("blob-2");
  }

  private void drainNode(String nodeId) {
    coordinator.call(
        Request.newBuilder()
            .setDrainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).setDraining(true)));
  }

  private void addSmallThirdDomain() {
    coordinator.getHeartbeat("blob-2").setFailureDomain("blob-1");
    coordinator.getHeartbeat("blob-3").setFailureDomain("blob-0");
    deliverBlobs(BLOB_COUNT);
    LARGE_NODE_IDS.forEach(nodeId -> setSpace(nodeId, BLOB_COUNT, 700));
    setSpace("blob-3", 0, 30);
    coordinator.runFor(Duration.ofMinutes(2));
    coordinator.getHeartbeat("blob-3").setFailureDomain("third");
    coordinator.runFor(Duration.ofSeconds(5));
  }

  private void deliverBlobs(int blobCount) {
    coordinator.startDelivery();
    for (int index = 0; index < blobCount; index++) {
      coordinator.commitBlob(BLOB_BYTES);
    }
    coordinator.runFor(Duration.ofSeconds(1));
  }

  private void setSpace(String nodeId, long usedMib, long freeMib) {
    BlobHeartbeatRequest.Builder heartbeat = coordinator.getHeartbeat(nodeId);
    heartbeat.setUsedBytes(usedMib << 20).setFreeBytes(freeMib << 20);
  }
}
