package io.epochlog.coordinator;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.state.sink.SinkClaims;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.CommandIdentity;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.RemoveNodeRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sink has two shards of one sink task, and each sink task has claimed its vnodes. */
class SinkAdministrationTest {
  private static final StoreIdentityMessage STORE =
      StoreIdentityMessage.newBuilder()
          .setSystemId("7")
          .setTableName("events")
          .setTableId("1")
          .setProgressId("2")
          .build();
  private static final StoreIdentityMessage REPLACED = STORE.toBuilder().setProgressId("3").build();

  private ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job, sink -> sink.setShardCount(2).setMaxConnections(1));

  @BeforeEach
  void claimShards() {
    assertThat(claimShard(0, STORE)).isEmpty();
    assertThat(claimShard(1, STORE)).isEmpty();
  }

  @Test
  void appliesTheFlagsOfARewindOnlyToTheShardThatHasStopped() {
    assertThat(claimShard(0, REPLACED)).contains("--trust-target");

    rewindSink(/* trustsTarget= */ true);

    assertThat(claimShard(0, REPLACED)).isEmpty();
    assertThat(hasClaims(1)).isTrue();
    assertThat(claimShard(1, REPLACED)).contains("--trust-target");
  }

  @Test
  void appliesTheFlagsOfARewindToNoShardThatIsUnreachable() {
    reportSinkTask(
        1,
        ReportSinkTaskRequest.newBuilder()
            .setState(SinkTaskState.SINK_TASK_RETRYING)
            .setConnectionFailed(true));

    rewindSink(/* trustsTarget= */ true);

    assertThat(claimShard(0, REPLACED)).isEmpty();
    assertThat(claimShard(1, REPLACED)).contains("--trust-target");
  }

  @Test
  void appliesTheFlagsOfARewindToNoShardThatHasNotAnsweredThisLeader() {
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(200));
    reportSinkTask(0, ReportSinkTaskRequest.newBuilder().setState(SinkTaskState.SINK_TASK_RUNNING));

    rewindSink(/* trustsTarget= */ true);

    assertThat(claimShard(0, REPLACED)).isEmpty();
    assertThat(claimShard(1, REPLACED)).contains("--trust-target");
  }

  @Test
  void appliesTheFlagsOfARewindToNoShardWhoseWorkerIsGone() {
    List.of("worker-0", "worker-1").forEach(coordinator::stopNode);
    coordinator.runFor(Duration.ofSeconds(20));

    rewindSink(/* trustsTarget= */ true);

    assertThat(hasClaims(0)).isTrue();
    assertThat(hasClaims(1)).isTrue();
  }

  @Test
  void withdrawsTheFlagsOfARewindFromAShardWhoseWorkerHasJustStopped() {
    List.of("worker-0", "worker-1").forEach(coordinator::stopNode);

    rewindSink(/* trustsTarget= */ true);
    coordinator.runFor(Duration.ofSeconds(20));

    assertThat(hasClaims(0)).isTrue();
    assertThat(hasClaims(1)).isTrue();
  }

  @Test
  void withdrawsTheFlagsOfARewindFromAShardThatFailsBeforeItsClaim() {
    rewindSink(/* trustsTarget= */ true);
    assertThat(claimShard(0, REPLACED)).isEmpty();

    failConnection(1);

    assertThat(claimShard(0, REPLACED)).isEmpty();
    assertThat(claimShard(1, REPLACED)).contains("--trust-target");
    rewindSink(/* trustsTarget= */ true);
    assertThat(claimShard(1, REPLACED)).isEmpty();
  }

  @Test
  void withdrawsTheFlagsOfARewindThatAnEarlierLeaderHasLeftPending() {
    rewindSink(/* trustsTarget= */ true);

    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(claimShard(1, REPLACED)).contains("--trust-target");
  }

  @Test
  void keepsTheFlagsOfARewindForAShardThatHasStopped() {
    assertThat(claimShard(0, REPLACED)).contains("--trust-target");
    rewindSink(/* trustsTarget= */ true);

    failConnection(0);
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(claimShard(0, REPLACED)).isEmpty();
  }

  @Test
  void keepsTheFlagsOfARewindForAShardWhoseClaimIsSlow() {
    rewindSink(/* trustsTarget= */ true);

    coordinator.runFor(Duration.ofSeconds(20));

    assertThat(claimShard(1, REPLACED)).isEmpty();
  }

  /** The leader gets the same reports as for the slow claim above. */
  @Test
  void appliesTheFlagsOfARewindToNoShardThatIsRestoredBeforeItsConnectTimeout() {
    rewindSink(/* trustsTarget= */ true);
    coordinator.runFor(Duration.ofSeconds(5));

    String stopReason = claimShard(1, REPLACED);

    assertFailsWith("stop reason", () -> assertThat(stopReason).as("stop reason").isNotEmpty());
  }

  @Test
  void refusesARewindWhoseNumberAnotherCommandHasUsed() {
    rewindSink(/* trustsTarget= */ false);
    Request.Builder request = Request.newBuilder();
    request.getCommandIdentityBuilder().setCommandId(-1);
    request
        .getRewindSinkBuilder()
        .setJobName("job")
        .setSinkName("sink")
        .setRewindNumber(1)
        .setAcceptGap(true);

    assertThatThrownBy(() -> coordinator.call(request))
        .hasMessageContaining("another rewind of sink sink was applied first");
  }

  @Test
  void withdrawsTheTrustAtALaterRewind() {
    rewindSink(/* trustsTarget= */ true);
    assertThat(hasClaims(0)).isFalse();

    rewindSink(/* trustsTarget= */ false);

    assertThat(hasClaims(0)).isTrue();
  }

  @Test
  void showsAPauseAsPendingUntilEverySinkTaskHasClosedTheTarget() {
    ReportSinkTaskRequest.Builder paused =
        ReportSinkTaskRequest.newBuilder().setState(SinkTaskState.SINK_TASK_PAUSED);
    assertThat(reportSinkTask(1, paused).getPaused())
        .as("the sink task opens the target next")
        .isFalse();
    coordinator.call(
        Request.newBuilder()
            .setUpdateSink(
                UpdateSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName("sink")
                    .setPaused(true)));

    reportSinkTask(0, paused);
    assertThat(coordinator.getJob().getSinks(0).getPausePending()).isTrue();

    reportSinkTask(1, paused);
    assertThat(coordinator.getJob().getSinks(0).getPausePending()).isFalse();
  }

  @Test
  void answersARepeatedRemovalOfANodeWithSuccess() {
    coordinator.stopNode("worker-1");
    coordinator.runFor(Duration.ofSeconds(5));
    Request.Builder removal =
        Request.newBuilder()
            .setRemoveNode(RemoveNodeRequest.newBuilder().setNodeId("worker-1"))
            .setCommandIdentity(CommandIdentity.newBuilder().setCommandId(1));
    coordinator.call(removal);

    assertThat(coordinator.call(removal).hasEmpty()).isTrue();
  }

  /** Repeats the report, which each heartbeat of the scripted worker replaces. */
  private void failConnection(int shardIndex) {
    long generation = coordinator.getJob().getSinks(0).getGeneration();
    for (int count = 0;
        count < 10 && coordinator.getJob().getSinks(0).getGeneration() == generation;
        count++) {
      reportSinkTask(
          shardIndex,
          ReportSinkTaskRequest.newBuilder()
              .setState(SinkTaskState.SINK_TASK_RETRYING)
              .setConnectionFailed(true));
      coordinator.runFor(Duration.ofMillis(20));
    }
    coordinator.runFor(Duration.ofSeconds(1));
  }

  private SinkClaims getClaims() {
    return coordinator.getState().getJob("job").findSink(ScriptedCoordinator.SINK_ID).getClaims();
  }

  private boolean hasClaims(int shardIndex) {
    return !getClaims().encodeClaimedVnodes(new VnodeRange(0, 8).getPart(shardIndex, 2)).isEmpty();
  }

  private void rewindSink(boolean trustsTarget) {
    coordinator.call(
        Request.newBuilder()
            .setRewindSink(
                RewindSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName("sink")
                    .setRewindNumber(getClaims().getRewindCount() + 1)
                    .setTrustTarget(trustsTarget)));
    coordinator.runFor(Duration.ofMillis(500));
  }

  /** Returns the reason why the sink task must stop, or an empty string. */
  private String claimShard(int shardIndex, StoreIdentityMessage store) {
    ClaimReport.Builder claim =
        ClaimReport.newBuilder().setStore(store).addAllNextSequences(Collections.nCopies(4, 0L));
    return reportSinkTask(shardIndex, ReportSinkTaskRequest.newBuilder().setClaim(claim))
        .getClaimVerdict()
        .getStopReason();
  }

  private ReportSinkTaskResponse reportSinkTask(
      int shardIndex, ReportSinkTaskRequest.Builder report) {
    for (String nodeId : List.of("worker-0", "worker-1")) {
      for (ReaderAssignment sinkTask : coordinator.getAssignments(nodeId).getReadersList()) {
        if (sinkTask.getShardIndex() == shardIndex) {
          report.setSinkTask(ScriptedCoordinator.getSinkTaskId(nodeId, sinkTask));
        }
      }
    }
    return coordinator
        .call(SinkTaskMessages.createReportRequest(report))
        .getReportSinkTasks()
        .getSinkTasks(0);
  }
}
