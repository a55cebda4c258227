package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.testing.ExpectedFailure;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The known issues of a cluster whose upgrade is not finalized. */
class UnfinalizedIssuesTest extends StateMachineFixture {
  @Override
  FeatureLevel getInitialFeatureLevel() {
    return FeatureLevel.V0_3;
  }

  @Test
  void trustsNoFormerPrimaryOfAFailoverBeforeTheFinalization() {
    raiseFeatureLevel(FeatureLevel.V0_4);
    recordClaim(1);
    Command.Builder rewind = Command.newBuilder();
    rewind
        .getRewindSinkBuilder()
        .setJobName("job")
        .setSinkName(SINK_ID)
        .setRewindNumber(1)
        .setTrustTarget(true);
    applyCommand(rewind);
    recordClaim(2);

    ClaimVerdict verdict =
        new ClaimReview(getLog(), getSink(), getLog().getAllVnodes(), createClaim(1)).getVerdict();

    ExpectedFailure.assertFailsWith(
        "but was: ACCEPTED",
        () ->
            assertThat(verdict.getVerdictCase()).isEqualTo(ClaimVerdict.VerdictCase.RETRY_REASON));
  }

  /** Members would apply it as an accepted claim, so each retry would be another command. */
  @Test
  void replicatesNoClaimThatIsAheadOfTheLogBeforeTheFinalization() {
    ClaimReport claim = ClaimReport.newBuilder().addNextSequences(1).build();

    ClaimReview review = new ClaimReview(getLog(), getSink(), getLog().getAllVnodes(), claim);

    assertThat(review.getVerdict().getStopReason()).contains("ahead of the log");
    assertThat(review.changesState(FeatureLevel.V0_4)).isFalse();
    assertThat(review.changesState(FeatureLevel.V0_5)).isTrue();
  }

  private void recordClaim(int timeline) {
    Command.Builder command = Command.newBuilder();
    command
        .getRecordClaimBuilder()
        .setLogId(LOG_ID)
        .setSinkId(SINK_ID)
        .setGeneration(getReaderGeneration())
        .setVnodes(VnodeRanges.toMessage(getLog().getAllVnodes()))
        .setClaim(createClaim(timeline));
    applyCommand(command);
  }

  private static ClaimReport createClaim(int timeline) {
    ClaimReport.Builder claim = ClaimReport.newBuilder().addNextSequences(0);
    claim.getStoreBuilder().setSystemId("7").setTimeline(timeline);
    return claim.build();
  }

  @Test
  void keepsTheReplayPermitOfANewSinkUntilTheFinalization() {
    String sinkId = new UUID(7, 1).toString();
    NewSink.Builder sink = createSink(sinkId);
    sink.getSpecBuilder().getPendingAdoptionBuilder().setReplayPermitCount(1);
    ChangeJobRequest.Builder change = ChangeJobRequest.newBuilder();
    change.getAddSinkBuilder().setJobName("job").setSink(sink);
    applyCommand(Command.newBuilder().setChangeJob(change));

    raiseFeatureLevel(FeatureLevel.LATEST);

    assertThat(getLog().findSink(sinkId).getAdoption().getReplayPermitCount()).isOne();
    assertThat(getLog().findSink(sinkId).getSpec().hasPendingAdoption()).isFalse();
  }

  @Test
  void keepsAReplayPermitUntilTheFinalization() {
    ChangeJobRequest.Builder change = ChangeJobRequest.newBuilder();
    change.getUpdateJobBuilder().getSettingsBuilder().setJobName("job");
    change.getAdoptionBuilder().setReplayPermitCount(1);
    applyCommand(Command.newBuilder().setChangeJob(change));

    raiseFeatureLevel(FeatureLevel.LATEST);

    ExpectedFailure.assertFailsWith(
        "but was: 0",
        () -> assertThat(getSink().getAdoption().getReplayPermitCount()).isEqualTo(1));
  }

  @Test
  void stopsAStoreWithRowsOfCheckpointsThatWereLostBeforeTheFinalization() {
    raiseFeatureLevel(FeatureLevel.V0_4);
    applyCommand(Command.newBuilder().setAcceptMetadataLoss(1_000_000));
    startWriters();
    commitEpoch();
    ClaimReport claim = ClaimReport.newBuilder().addNextSequences(ROWS_PER_EPOCH).build();

    ClaimVerdict verdict =
        new ClaimReview(getLog(), getSink(), getLog().getAllVnodes(), claim).getVerdict();

    ExpectedFailure.assertFailsWith(
        "but was: ACCEPTED",
        () -> assertThat(verdict.getVerdictCase()).isEqualTo(ClaimVerdict.VerdictCase.STOP_REASON));
  }
}
