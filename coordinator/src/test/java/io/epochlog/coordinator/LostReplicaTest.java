package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.VnodeCounts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Replicas that are lost while their blob is open. */
class LostReplicaTest {
  private static final int BLOB_BYTES = 100;

  private ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  @Test
  void rollsBackRowsThatAReplacedDiskHadAcknowledged() {
    BlobPlacement blob = writeBlob();
    replaceDisk(blob, 0);

    reportSegment(blob);

    assertRollback("holds 0 of the 100 bytes of blob " + blob.getBlobId());
  }

  @Test
  void rollsBackRowsThatAVerificationHasFoundDamaged() {
    BlobPlacement blob = writeBlob();
    coordinator.getHeartbeat(getNodeId(blob, 1)).getReplicasBuilder(0).setLength(40);

    reportSegment(blob);

    assertRollback("holds 40 of the 100 bytes");
  }

  @Test
  void commitsRowsThatARestartedNodeStillHolds() {
    BlobPlacement blob = writeBlob();
    coordinator.getHeartbeat(getNodeId(blob, 0)).setIncarnation(2);

    reportSegment(blob);

    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(1);
  }

  @Test
  void commitsRowsWhoseNodesHaveJustGoneDown() {
    BlobPlacement blob = writeBlob();
    coordinator.stopNode(getNodeId(blob, 0));
    coordinator.stopNode(getNodeId(blob, 1));
    coordinator.runFor(Duration.ofSeconds(2));

    reportSegment(blob);

    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(1);
  }

  @Test
  void rollsBackRowsWhileTwoReplicasStayDown() {
    coordinator = new ScriptedCoordinator(job -> job.setCheckpointIntervalMs(13_000));
    BlobPlacement blob = writeBlob();
    coordinator.stopNode(getNodeId(blob, 0));
    coordinator.stopNode(getNodeId(blob, 1));
    pollWritersFor(Duration.ofSeconds(11));

    reportSegment(blob);

    assertRollback("cannot be confirmed");
  }

  @Test
  void refusesToStageRowsThatAReplacedDiskHadAcknowledged() {
    coordinator = new ScriptedCoordinator(JobSpec.Builder::clearSource);
    ScriptedAttempt attempt = new ScriptedAttempt(coordinator, "engine-0", 0, 8);
    Request.Builder stage = attempt.createStageRequest(5);
    replaceDisk(attempt.blob, 0);
    coordinator.restartLeadership();

    CompletableFuture<Response> response = coordinator.sendRequest(stage);
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(response).isCompletedExceptionally();
    assertThat(RpcException.convertFailure(response.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void issuesABarrierEarlyWhileAnOpenBlobHasAReplicaOnAFailedNode() {
    coordinator = new ScriptedCoordinator(job -> job.setCheckpointIntervalMs(600_000));
    BlobPlacement blob = writeBlob();
    pollWritersFor(Duration.ofSeconds(3));
    assertThat(coordinator.pollWriter("worker-0").getBarrierEpoch()).isZero();

    coordinator.stopNode(getNodeId(blob, 0));
    reportSegment(blob);

    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(1);
    pollWritersFor(Duration.ofSeconds(3));
    assertThat(coordinator.pollWriter("worker-0").getBarrierEpoch()).isEqualTo(1);
  }

  @Test
  void repairsAnOpenBlobWhileNoWorkerRuns() {
    BlobPlacement blob = coordinator.commitBlob(BLOB_BYTES, /* closed= */ false);
    coordinator.stopNode("worker-0");
    coordinator.stopNode("worker-1");
    replaceDisk(blob, 0);

    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(coordinator.getBlobReply(getNodeId(blob, 0)).getRepairsList()).hasSize(1);
    assertThat(coordinator.getJob().getGeneration()).isEqualTo(2);
  }

  private BlobPlacement writeBlob() {
    BlobPlacement blob = coordinator.allocateBlob();
    blob.getReplicasList()
        .forEach(
            replica ->
                coordinator
                    .getHeartbeat(replica.getNodeId())
                    .addReplicasBuilder()
                    .setBlobId(blob.getBlobId())
                    .setLength(BLOB_BYTES));
    coordinator.runFor(Duration.ofMillis(200));
    return blob;
  }

  private void reportSegment(BlobPlacement blob) {
    ReportPhaseRequest.Builder report = coordinator.awaitBarrier("worker-0");
    report
        .getSegmentBuilder()
        .setCounts(
            VnodeCounts.newBuilder()
                .addVnodes(report.getActors(0).getVnodes().getStart())
                .addFirstSequences(0)
                .addRowCounts(1)
                .addStoredBytes(BLOB_BYTES))
        .addExtents(
            BlobExtent.newBuilder()
                .setBlobId(blob.getBlobId())
                .setLength(BLOB_BYTES)
                .setIndex(IndexLocation.newBuilder().setLength(1)))
        .addClosedBlobIds(blob.getBlobId());
    coordinator.sendReport(report);
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    coordinator.runFor(Duration.ofMillis(500));
  }

  private void pollWritersFor(Duration duration) {
    long endNanos = coordinator.getLoop().getNanoTime() + duration.toNanos();
    while (coordinator.getLoop().getNanoTime() - endNanos < 0) {
      coordinator.pollWriter("worker-0");
      coordinator.pollWriter("worker-1");
    }
  }

  private void replaceDisk(BlobPlacement blob, int replicaIndex) {
    coordinator
        .getHeartbeat(getNodeId(blob, replicaIndex))
        .setIncarnation(2)
        .setDiskId("new")
        .clearReplicas();
  }

  private void assertRollback(String expectedCause) {
    coordinator.runFor(Duration.ofSeconds(2));
    assertThat(coordinator.getJob().getSavedRows()).isZero();
    assertThat(coordinator.getStatus().getEventsList())
        .anyMatch(event -> event.getMessage().contains(expectedCause));
  }

  private static String getNodeId(BlobPlacement blob, int replicaIndex) {
    return blob.getReplicas(replicaIndex).getNodeId();
  }
}
