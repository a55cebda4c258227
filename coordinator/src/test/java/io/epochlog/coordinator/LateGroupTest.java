package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.proto.CommandResults;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateGroupTest {
  private static final Duration WAIT = Duration.ofMillis(100);

  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(
          job -> job.setMaxBarrierWaitMs(WAIT.toMillis()).setCheckpointIntervalMs(500));

  @Test
  void commitsALateSegmentWithTheNextEpochAndOnlyThenCompletesItsCheckpoint() {
    ReportPhaseRequest.Builder late = coordinator.awaitBarrier("worker-1");
    coordinator.runFor(Duration.ofMillis(100));
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.runFor(WAIT.dividedBy(2));
    assertThat(coordinator.getJob().getCommittedEpoch()).isZero();
    coordinator.runFor(WAIT.dividedBy(2));

    assertThat(coordinator.getJob().getCommittedEpoch()).isOne();
    assertThat(coordinator.getJob().getLastCheckpoint().hasCompletedAtMs()).isFalse();
    assertThat(coordinator.getJob().getWaitingForList())
        .hasSize(2)
        .allMatch(actor -> actor.endsWith("worker-1"));

    // The later report overtakes the late one.
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    assertThat(coordinator.sendReport(late)).isEmpty();
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    assertThat(listCheckpoints())
        .hasSize(2)
        .extracting(CheckpointRecord::getCompletedAtMs)
        .containsOnly(listCheckpoints().getLast().getCompletedAtMs())
        .doesNotContain(0L);
    assertThat(coordinator.getJob().getRollbackCount()).isZero();
  }

  @Test
  void endsTheInputOnlyInAnEpochWithAllGroups() {
    ReportPhaseRequest.Builder late = endInput(coordinator.awaitBarrier("worker-1"));
    commitWithoutSecondWorker(endInput(coordinator.awaitBarrier("worker-0")));
    coordinator.sendReport(late);
    commitWithoutSecondWorker(endInput(coordinator.awaitBarrier("worker-0")));

    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(2);
    assertThat(coordinator.getJob().getState()).isEqualTo("running");
  }

  @Test
  void replacesALateGroupAfterAChangeOfLeader() throws IOException {
    commitWithoutSecondWorker(coordinator.awaitBarrier("worker-0"));

    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofMillis(500));

    assertThat(coordinator.getWriterId("worker-0").getGeneration()).isOne();
    assertThat(coordinator.getWriterId("worker-1").getGeneration()).isEqualTo(2);
  }

  @Test
  void refusesACommandThatSkipsALateSegment() {
    ReportPhaseRequest.Builder late = coordinator.awaitBarrier("worker-1");
    commitWithoutSecondWorker(coordinator.awaitBarrier("worker-0"));
    ReportPhaseRequest.Builder punctual = coordinator.awaitBarrier("worker-0");
    ReportPhaseRequest.Builder next = coordinator.awaitBarrier("worker-1");
    CommitCheckpoint.Builder skipping =
        CommitCheckpoint.newBuilder()
            .setPhase(next.getPhase())
            .setPreviousEpoch(1)
            .addReports(punctual)
            .addReports(next);

    assertThat(applyCheckpoint(skipping)).contains("actors that were late");
    assertThat(applyCheckpoint(skipping.setHasLateGroups(true))).contains("has not finished");
    assertThat(applyCheckpoint(skipping.clone().addReports(late))).contains("WRONG_EPOCH");
    assertThat(applyCheckpoint(skipping.addReports(0, late))).isEmpty();
  }

  @Test
  void refusesALimitBesideAConsumerOrBelowItsFeatureLevel() {
    Request.Builder addConsumer = Request.newBuilder();
    addConsumer
        .getAddSinkBuilder()
        .setJobName("job")
        .getSinkBuilder()
        .getSpecBuilder()
        .setName("flink")
        .setConsumer(true);
    Request.Builder setLimit =
        Request.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName("job").setMaxBarrierWaitMs(1));

    assertThatThrownBy(() -> coordinator.call(addConsumer))
        .hasMessageContaining("consumers [flink]");
    assertThatThrownBy(() -> new ScriptedCoordinator(JobSpec.Builder::clearSource).call(setLimit))
        .hasMessageContaining("external job");
    assertThatThrownBy(
            () -> new ScriptedCoordinator(FeatureLevel.V0_5, sink -> sink).call(setLimit))
        .hasMessageContaining("feature level 0.6");
  }

  private void commitWithoutSecondWorker(ReportPhaseRequest.Builder report) {
    coordinator.sendReport(report);
    coordinator.runFor(WAIT);
  }

  private static ReportPhaseRequest.Builder endInput(ReportPhaseRequest.Builder report) {
    return report.addAllEndedActorIds(
        report.getActorsList().stream().map(Actor::getActorId).toList());
  }

  private List<CheckpointRecord> listCheckpoints() {
    return coordinator
        .call(Request.newBuilder().setGetHistory(GetHistoryRequest.newBuilder().setJobName("job")))
        .getGetHistory()
        .getCheckpointsList();
  }

  /** Returns the refusal, or an empty string. */
  private String applyCheckpoint(CommitCheckpoint.Builder checkpoint) {
    CommandBatch batch =
        CommandBatch.newBuilder()
            .setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION)
            .addCommands(Command.newBuilder().setCommitCheckpoint(checkpoint))
            .build();
    try {
      return CommandResults.parseFrom(
              coordinator.getCoordinator().applyCommand(batch.toByteArray()))
          .getResults(0)
          .getError()
          .getMessage();
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }
}
