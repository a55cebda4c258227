package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.VnodeCounts;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test changes the leader of a job that has two writers and a backlog cap of 1,000 bytes. */
class WriterAdoptionTest {
  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.setBacklogCapBytes(1000));
  private long pollNumber = 1000;

  @Test
  void commitsTheOpenCheckpointFromRepeatedReports() {
    coordinator.commitBlob(100);
    ReportPhaseRequest.Builder answered = coordinator.awaitBarrier("worker-0");
    coordinator.sendReport(answered);
    coordinator.restartLeadership();

    assertThat(coordinator.pollWriter("worker-0").getNeedsReport()).isTrue();
    assertThat(coordinator.sendReport(answered)).isEmpty();
    assertThat(coordinator.pollWriter("worker-0").getNeedsReport()).isFalse();
    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(1);
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));

    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(2);
    assertThat(coordinator.getJob().getGeneration()).isEqualTo(1);
    assertThat(coordinator.getJob().getSinks(0).getGeneration()).isEqualTo(1);
    WriterAssignment assignment = coordinator.getAssignments("worker-0").getWriters(0);
    assertThat(assignment.getAdopted()).isTrue();
    assertThat(assignment.getSplitsList()).isEmpty();
  }

  @Test
  void restartsAGenerationWithoutACheckpoint() {
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(400));

    assertThat(coordinator.getJob().getGeneration()).isEqualTo(2);
  }

  @Test
  void waitsForWorkersThatHaveNotFoundTheLeader() {
    coordinator.commitBlob(100);
    coordinator.restartLeadership();
    coordinator.runWithoutHeartbeats(
        List.of("worker-0", "worker-1"), () -> coordinator.runFor(Duration.ofSeconds(1)));
    coordinator.commitBlob(100);

    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(2);
    assertThat(coordinator.getJob().getGeneration()).isEqualTo(1);
  }

  @Test
  void recoversFromAWorkerThatHasFailedWithTheLeader() {
    coordinator.commitBlob(100);
    coordinator.stopNode("worker-1");
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(1400));

    assertThat(coordinator.getJob().getGeneration()).isEqualTo(2);
  }

  @Test
  void recoversAtOnceFromAClosedWriterAndKeepsItsWorker() {
    coordinator.commitBlob(100);
    coordinator.restartLeadership();
    Request.Builder heartbeat =
        Request.newBuilder()
            .setPollAssignments(
                PollAssignmentsRequest.newBuilder()
                    .setNodeVersion(NodeVersions.CURRENT)
                    .setWorker(ScriptedCoordinator.getWorker("worker-1"))
                    .putClosedWriterGenerations(ScriptedCoordinator.LOG_ID, 1));
    for (int count = 0; count < 2; count++) {
      coordinator.call(heartbeat);
      coordinator.runFor(Duration.ofMillis(200));
    }

    assertThat(coordinator.getJob().getGeneration()).isEqualTo(2);
    assertThat(coordinator.getWriterId("worker-1").getGeneration()).isEqualTo(2);
  }

  @Test
  void raisesNoCreditUntilEveryWriterHasReportedItsOwn() {
    coordinator.commitBlob(600);
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(300));

    assertThat(pollCredit("worker-1", 10)).isEqualTo(10);
    // The writer has stored 600 bytes, and holds 390 of the remaining 400.
    assertThat(pollCredit("worker-0", 990)).isEqualTo(800);
    assertThat(pollCredit("worker-1", 10)).isEqualTo(10);
    assertThat(pollCredit("worker-0", 800)).isEqualTo(800);
    assertThat(pollCredit("worker-1", 10)).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsTheUndamagedReplicasOfNodesThatHaveNotRestarted(boolean damaged) {
    for (String nodeId : coordinator.getState().getBlobNodes().keySet()) {
      echoBlobReply(nodeId);
      assertThat(coordinator.getBlobReply(nodeId).hasFirstNewBlobId()).isTrue();
      coordinator
          .getHeartbeat(nodeId)
          .setFirstNewBlobId(coordinator.getBlobReply(nodeId).getFirstNewBlobId());
    }
    coordinator.commitBlob(100);
    BlobPlacement blob = coordinator.allocateBlob();
    ReportPhaseRequest.Builder report = coordinator.awaitBarrier("worker-0");
    ReportPhaseRequest.Builder other = coordinator.awaitBarrier("worker-1");
    report
        .getSegmentBuilder()
        .setCounts(
            VnodeCounts.newBuilder()
                .addVnodes(report.getActors(0).getVnodes().getStart())
                .addFirstSequences(1)
                .addRowCounts(1)
                .addStoredBytes(100))
        .addExtents(
            BlobExtent.newBuilder()
                .setBlobId(blob.getBlobId())
                .setLength(100)
                .setIndex(IndexLocation.newBuilder().setLength(1)));
    coordinator
        .getHeartbeat(blob.getReplicas(0).getNodeId())
        .addReplicasBuilder()
        .setBlobId(blob.getBlobId())
        .setLength(40)
        .setDamaged(damaged);
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(150));
    coordinator.sendReport(report);
    coordinator.sendReport(other);

    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(damaged ? 1 : 2);
  }

  @Test
  void deposedLeaderGivesABlobNodeNoFirstNewBlobId() {
    coordinator.getLog().deposeLeader();
    echoBlobReply("blob-0");

    assertThat(coordinator.getBlobReply("blob-0").hasFirstNewBlobId()).isFalse();
  }

  private void echoBlobReply(String nodeId) {
    coordinator
        .getHeartbeat(nodeId)
        .setInventoryToken(coordinator.getBlobReply(nodeId).getInventoryToken());
    coordinator.runFor(Duration.ofMillis(220));
  }

  private long pollCredit(String nodeId, long heldBytes) {
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder()
            .setWriter(coordinator.getWriterId(nodeId))
            .setPollNumber(++pollNumber)
            .setUnfinishedSplitCount(1)
            .setHeldCreditBytes(heldBytes);
    return coordinator
        .call(Request.newBuilder().setPollWriter(poll))
        .getPollWriter()
        .getCreditLimitBytes();
  }
}
