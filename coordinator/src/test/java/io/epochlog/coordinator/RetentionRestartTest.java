package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore removes a row 50 s after its commit, and a late commit applies it again. */
class RetentionRestartTest {
  private static final int ROW_BYTES = 100;

  private ScriptedCoordinator coordinator = createCoordinator(FeatureLevel.LATEST);

  @ParameterizedTest
  @EnumSource(names = {"V0_5", "V0_6"})
  void retainsTheRowForAWholeRetentionAfterTheLateCommit(FeatureLevel level) {
    coordinator = createCoordinator(level);
    assertThat(claimVnodes(/* holdsRow= */ false).getStopReason()).contains("sink rewind");
    assertThat(claimVnodes(/* holdsRow= */ true).hasAccepted()).isTrue();

    assertRowIsRetainedForAMinute();
  }

  @Test
  void keepsTheRestartThroughASnapshotAndAChangeOfLeader() throws IOException {
    claimVnodes(/* holdsRow= */ false);
    claimVnodes(/* holdsRow= */ true);

    coordinator.restartFromSnapshot();

    assertRowIsRetainedForAMinute();
  }

  @Test
  void restartsAfterARequestedRewindThatNoContradictionPrecedes() {
    rewindSink(1);

    assertRowIsRetainedForAMinute();
  }

  @Test
  void shortensALongRetentionInAnOutageThatFollowsRewinds() throws IOException {
    holdRowUnderLongRetention(Duration.ofMinutes(2));
    rewindSink(1);
    rewindSink(2);
    coordinator.restartFromSnapshot();
    coordinator.stopDelivery();

    fillDisks();
    coordinator.runFor(Duration.ofMinutes(2));

    assertThat(coordinator.getJob().getRetainedBytes()).isZero();
  }

  @Test
  void keepsARowOnFullDisksUnlessTheSinkHasHeldItForAMinuteWithoutARewind() {
    holdRowUnderLongRetention(Duration.ofSeconds(50));
    rewindSink(1);
    coordinator.runFor(Duration.ofSeconds(50));
    rewindSink(2);
    coordinator.runFor(Duration.ofSeconds(50));
    coordinator.stopDelivery();

    fillDisks();
    coordinator.runFor(Duration.ofMinutes(2));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo(ROW_BYTES);

    coordinator.startDelivery();
    coordinator.runFor(Duration.ofSeconds(20));
    assertThat(coordinator.getJob().getRetainedBytes()).isZero();
  }

  @Test
  void countsARowTowardTheShareWhileARewindKeepsItFromBeingReleased() {
    long capBytes = 1L << 38;
    holdRowUnderLongRetention(Duration.ofSeconds(50));
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setBacklogCapBytes(capBytes)));
    rewindSink(1);

    coordinator.runFor(Duration.ofSeconds(50));
    assertThat(coordinator.getJob().getDiskShareBytes() - capBytes * 5 / 4).isEqualTo(ROW_BYTES);
    coordinator.runFor(Duration.ofSeconds(25));
    assertThat(coordinator.getJob().getDiskShareBytes() - capBytes * 5 / 4).isZero();
  }

  @Test
  void doesNotRestartAtAClaimWithoutARestore() {
    assertThat(claimVnodes(/* holdsRow= */ true).hasAccepted()).isTrue();

    coordinator.runFor(Duration.ofSeconds(25));

    assertThat(coordinator.getJob().getRetainedBytes()).isZero();
  }

  @Test
  void doesNotTakeADelayedClaimAtANewLeaderForARestore() {
    ReportSinkTaskRequest.Builder report =
        createClaim(/* holdsRow= */ false).setAcknowledgedEpochSum(0);
    coordinator.restartLeadership();

    ReportSinkTaskResponse response = sendReport(report);

    assertThat(response.hasClaimVerdict()).isFalse();
    report.setAcknowledgedEpochSum(response.getTruncatedEpochSum());
    assertThat(sendReport(report).getClaimVerdict().getStopReason())
        .as("a claim that its sink task repeats")
        .contains("sink rewind");
  }

  /** Returns a coordinator whose sink committed one row 50 s ago. */
  private static ScriptedCoordinator createCoordinator(FeatureLevel level) {
    ScriptedCoordinator created = new ScriptedCoordinator(level, sink -> sink.setMaxConnections(1));
    assertThat(created.getState().getFeatureLevel()).isEqualTo(level);
    created.startDelivery();
    created.commitBlob(ROW_BYTES);
    created.runFor(Duration.ofSeconds(50));
    return created;
  }

  private void holdRowUnderLongRetention(Duration duration) {
    coordinator =
        new ScriptedCoordinator(
            job -> job.setRetentionMs(Duration.ofHours(36).toMillis()),
            sink -> sink.setMaxConnections(1));
    coordinator.startDelivery();
    coordinator.commitBlob(ROW_BYTES);
    coordinator.runFor(duration);
  }

  private void fillDisks() {
    for (String nodeId : coordinator.getState().getBlobNodes().keySet()) {
      coordinator.getHeartbeat(nodeId).setUsedBytes(ROW_BYTES).setFreeBytes(0);
    }
  }

  private void rewindSink(long rewindNumber) {
    coordinator.call(
        Request.newBuilder()
            .setRewindSink(
                RewindSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName("sink")
                    .setRewindNumber(rewindNumber)));
    coordinator.runFor(Duration.ofMillis(500));
    assertThat(claimVnodes(/* holdsRow= */ true).hasAccepted()).isTrue();
  }

  private void assertRowIsRetainedForAMinute() {
    coordinator.runFor(Duration.ofSeconds(60));
    assertThat(coordinator.getJob().getRetainedBytes()).isEqualTo(ROW_BYTES);
    coordinator.runFor(Duration.ofSeconds(15));
    assertThat(coordinator.getJob().getRetainedBytes()).isZero();
  }

  private ClaimVerdict claimVnodes(boolean holdsRow) {
    return sendReport(createClaim(holdsRow)).getClaimVerdict();
  }

  private ReportSinkTaskRequest.Builder createClaim(boolean holdsRow) {
    String nodeId =
        coordinator.getAssignments("worker-0").getReadersCount() > 0 ? "worker-0" : "worker-1";
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder()
            .setSinkTask(
                ScriptedCoordinator.getSinkTaskId(
                    nodeId, coordinator.getAssignments(nodeId).getReaders(0)));
    LogState log = coordinator.getState().getJob("job");
    for (long sequence : log.getSaved().getSequences(log.getAllVnodes())) {
      report.getClaimBuilder().addNextSequences(holdsRow ? sequence : 0);
    }
    return report;
  }

  private ReportSinkTaskResponse sendReport(ReportSinkTaskRequest.Builder report) {
    return coordinator
        .call(SinkTaskMessages.createReportRequest(report))
        .getReportSinkTasks()
        .getSinkTasks(0);
  }
}
