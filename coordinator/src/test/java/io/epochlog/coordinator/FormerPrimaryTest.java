package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.state.sink.SinkClaims;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormerPrimaryTest {
  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(FeatureLevel.PREVIOUS, sink -> sink.setMaxConnections(1));

  @BeforeEach
  void claimPrimary() {
    assertThat(claimTimeline(1).hasAccepted()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void trustsNoFormerPrimaryOfAFailoverThatFollowsTheRewind(
      boolean isFinalized, boolean hasNewLeader) {
    requestTrustedRewind();
    recordFailover();
    if (isFinalized) {
      coordinator.getLog().setFollowerVersion(NodeVersions.CURRENT);
      Request.Builder raise = Request.newBuilder();
      raise.getRaiseFeatureLevelBuilder().setFeatureLevel(FeatureLevel.LATEST.getNumber());
      coordinator.call(raise);
    }
    if (hasNewLeader) {
      coordinator.restartLeadership();
    }

    ClaimVerdict verdict = claimTimeline(1);

    assertThat(getRecordedTimeline()).isEqualTo(2);
    assertThat(verdict.getRetryReason()).contains("timeline 2", "--trust-target");
    requestTrustedRewind();
    claimTimeline(1);
    assertThat(getRecordedTimeline()).isOne();
  }

  @Test
  void returnsToTheFormerPrimaryOfAFailoverThatPrecedesTheRewind() {
    recordFailover();
    requestTrustedRewind();

    claimTimeline(1);

    assertThat(getRecordedTimeline()).isOne();
    assertThat(claimTimeline(1).hasAccepted()).isTrue();
  }

  @Test
  void followsAPendingRewindOnThePromotedServer() {
    requestTrustedRewind();
    recordFailover();
    coordinator.restartLeadership();

    assertThat(claimTimeline(2).hasAccepted()).isTrue();
  }

  private void recordFailover() {
    claimTimeline(2);
    assertThat(getRecordedTimeline()).isEqualTo(2);
  }

  private long getRecordedTimeline() {
    return getClaims().getStore(new VnodeRange(0, 8)).getTimeline();
  }

  private SinkClaims getClaims() {
    return coordinator.getState().getJob("job").findSink(ScriptedCoordinator.SINK_ID).getClaims();
  }

  private void requestTrustedRewind() {
    Request.Builder request = Request.newBuilder();
    request
        .getRewindSinkBuilder()
        .setJobName("job")
        .setSinkName("sink")
        .setRewindNumber(getClaims().getRewindCount() + 1)
        .setTrustTarget(true);
    coordinator.call(request);
  }

  private ClaimVerdict claimTimeline(int timeline) {
    coordinator.runFor(Duration.ofSeconds(2));
    ClaimReport.Builder claim =
        ClaimReport.newBuilder().addAllNextSequences(Collections.nCopies(8, 0L));
    claim.getStoreBuilder().setSystemId("7").setTimeline(timeline);
    ReportSinkTaskRequest.Builder report = ReportSinkTaskRequest.newBuilder().setClaim(claim);
    for (String nodeId : List.of("worker-0", "worker-1")) {
      for (ReaderAssignment sinkTask : coordinator.getAssignments(nodeId).getReadersList()) {
        report.setSinkTask(ScriptedCoordinator.getSinkTaskId(nodeId, sinkTask));
      }
    }
    return coordinator
        .call(SinkTaskMessages.createReportRequest(report))
        .getReportSinkTasks()
        .getSinkTasks(0)
        .getClaimVerdict();
  }
}
