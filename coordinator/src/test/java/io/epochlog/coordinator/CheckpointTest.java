package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CheckpointTest {
  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.setBacklogCapBytes(1000));

  @Test
  void commitsOnlyAfterTheLastPlannedWriterReports() {
    ReportPhaseRequest.Builder first = coordinator.awaitBarrier("worker-0");
    coordinator.sendReport(first);
    coordinator.sendReport(first);

    assertThat(coordinator.getJob().getCommittedEpoch()).isZero();
    assertThat(coordinator.getJob().getWaitingForList())
        .hasSize(2)
        .allMatch(actor -> actor.endsWith(" on worker-1"));
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(1);
    assertThat(coordinator.sendReport(first)).isEmpty();
  }

  @Test
  void neverCountsADeadWorkerAndChargesTheRecoveryToTheNextCheckpoint() {
    ReportPhaseRequest.Builder delayed = coordinator.awaitBarrier("worker-1");
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.stopNode("worker-1");
    coordinator.runFor(Duration.ofMillis(1600));
    coordinator.reportStart();
    ReportPhaseRequest.Builder replayed = coordinator.awaitBarrier("worker-0");

    assertThat(coordinator.sendReport(delayed)).isEqualTo("WRONG_GENERATION");
    assertThat(coordinator.getJob().getCommittedEpoch()).isZero();
    coordinator.sendReport(replayed);
    JobStatus job = coordinator.getJob();
    assertThat(job.getRejectedReports()).isEqualTo(1);
    assertThat(job.getCommittedEpoch()).isEqualTo(delayed.getPhase().getEpoch());
    assertThat(job.getLastCheckpoint().getCompletedAtMs() - job.getLastCheckpoint().getDueAtMs())
        .isBetween(1600L, 1700L);
  }

  @Test
  void plansOnceWhenAWorkerLeavesBetweenTicks() {
    coordinator.stopNode("worker-1");
    coordinator.call(
        Request.newBuilder()
            .setPollAssignments(
                PollAssignmentsRequest.newBuilder()
                    .setNodeVersion(NodeVersions.CURRENT)
                    .setWorker(ScriptedCoordinator.getWorker("worker-1"))
                    .setLeaving(true)));
    coordinator.runFor(Duration.ofMillis(200));

    assertThat(coordinator.getJob().getGeneration()).isEqualTo(2);
  }

  @Test
  void answersTheProbeThatFindsANewLeader() {
    Request.Builder probe =
        Request.newBuilder().setProbeLeader(ProbeLeaderRequest.getDefaultInstance());

    assertThat(coordinator.call(probe).hasEmpty()).isTrue();
  }

  @Test
  void replacesASinkTaskThatKeepsAskingForTruncatedEpochs() {
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    ReaderAssignment assignment = coordinator.getAssignments("worker-0").getReaders(0);
    SinkTaskId sinkTask = ScriptedCoordinator.getSinkTaskId("worker-0", assignment);
    TruncationPoints.Builder points =
        assignment.getTruncation().toBuilder()
            .clearEpochs()
            .addAllEpochs(Collections.nCopies(assignment.getTruncation().getEpochsCount(), 1L));
    coordinator.call(
        SinkTaskMessages.createReportRequest(
            ReportSinkTaskRequest.newBuilder().setSinkTask(sinkTask).setTruncation(points)));
    coordinator.runFor(Duration.ofMillis(600));
    Request.Builder stalePoll =
        Request.newBuilder().setPollLog(PollLogRequest.newBuilder().setSinkTask(sinkTask));

    for (int i = 0; i < 6; i++) {
      assertThat(coordinator.getJob().getSinks(0).getGeneration()).isEqualTo(1);
      assertThatThrownBy(() -> coordinator.call(stalePoll))
          .hasMessageContaining("truncated at epoch 1");
      coordinator.runFor(Duration.ofMillis(100));
    }
    assertThat(coordinator.getJob().getSinks(0).getGeneration()).isEqualTo(2);
  }

  @Test
  void rescalesAtACheckpointThatItCutsEarly() {
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName("job").setParallelism(2)));
    assertThat(coordinator.pollWriter("worker-0").getBarrierEpoch()).isEqualTo(1);
    assertThat(coordinator.getJob().getGeneration()).isEqualTo(1);

    coordinator.commitBlob(100);
    coordinator.runFor(Duration.ofMillis(200));

    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(1);
    assertThat(coordinator.getAssignments("worker-0").getWriters(0).getStartPhase().getKind())
        .isEqualTo(PhaseKind.RESCALE);
    assertThat(coordinator.getJob().getParallelism()).isEqualTo(2);
  }

  @Test
  void keepsIssuingBarriersAtTheCapAndGrantsCreditWithoutOne() {
    coordinator.commitBlob(1000);
    assertThat(coordinator.pollWriter("worker-1").getCreditLimitBytes()).isZero();
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(2);

    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setBacklogCapBytes(3000)));

    PollWriterResponse poll = coordinator.pollWriter("worker-1");
    assertThat(poll.getBarrierEpoch()).isEqualTo(2);
    assertThat(poll.getCreditLimitBytes()).isEqualTo(1000);
  }

  @Test
  void answersABackpressuredWriterAsSoonAsItsCreditRises() {
    coordinator.commitBlob(1000);
    CompletableFuture<Response> response =
        coordinator.sendRequest(
            Request.newBuilder()
                .setPollWriter(
                    PollWriterRequest.newBuilder()
                        .setWriter(coordinator.getWriterId("worker-1"))
                        .setPollNumber(1000)
                        .setBarrierEpoch(1)
                        .setUnfinishedSplitCount(1)
                        .setBackpressured(true)));
    coordinator.runFor(Duration.ofMillis(60));
    assertThat(response).isNotDone();

    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setBacklogCapBytes(3000)));

    assertThat(response).isDone();
    assertThat(response.join().getPollWriter().getCreditLimitBytes()).isPositive();
  }

  @Test
  void movesActorsOffAWorkerThatSendsHeartbeatsButNeverReports() {
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(coordinator.getAssignments("worker-1").getWritersList()).isEmpty();
    assertThat(coordinator.getAssignments("worker-0").getWritersList())
        .flatMap(WriterAssignment::getActorsList)
        .hasSize(4);
  }

  @Test
  void bringsTheNextBarrierForwardWhenTheIntervalIsLowered() {
    ScriptedCoordinator hourly =
        new ScriptedCoordinator(job -> job.setCheckpointIntervalMs(3_600_000));
    hourly.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setCheckpointIntervalMs(1000)));

    hourly.sendReport(hourly.awaitBarrier("worker-0"));
    hourly.sendReport(hourly.awaitBarrier("worker-1"));

    assertThat(hourly.getJob().getCommittedEpoch()).isOne();
    assertThat(hourly.getJob().getLastCheckpoint().getDueAtMs())
        .isLessThanOrEqualTo(hourly.getLoop().getWallTimeMillis());
  }
}
