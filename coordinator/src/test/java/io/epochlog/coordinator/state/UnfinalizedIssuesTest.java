package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.testing.ExpectedFailure;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The known issues of a cluster whose upgrade is not finalized. */
class UnfinalizedIssuesTest extends StateMachineFixture {
  @Override
  FeatureLevel getInitialFeatureLevel() {
    return FeatureLevel.V0_3;
  }

  /** The worker's connector requires key order, and the one that has checked the spec did not. */
  @Test
  void appliesAClaimWithoutASequenceSumAsRelease04Does() {
    raiseFeatureLevel(FeatureLevel.V0_4);
    Command.Builder update = Command.newBuilder();
    SinkSpec.Builder spec = getSink().getSpec().toBuilder().addInputRequirements("EVERY_RECORD");
    spec.getConnectorBuilder().addOptionsBuilder().setKey("mode").addValues("increment");
    update.getUpdateSinkBuilder().setJobName("job").setSinkName(SINK_ID).setSpec(spec);
    applyCommand(update);
    startWriters();
    ClaimReport.Builder claim =
        ClaimReport.newBuilder().addNextSequences(0).setSequenceSumUnknown(true);
    recordClaim(claim.build());
    deliverEpochs(4);
    getLog().setSpec(getLog().getSpec().toBuilder().addOrderBarrierEpochs(4).build());
    Command.Builder rewind = Command.newBuilder();
    rewind.getRewindSinkBuilder().setJobName("job").setSinkName(SINK_ID).setRewindNumber(1);
    applyCommand(rewind);
    VnodeRange vnodes = getLog().getAllVnodes();
    ClaimReview review = new ClaimReview(getLog(), getSink(), vnodes, claim.build());
    assertThat(review.getVerdict().getStopReason()).contains("keys have moved");
    boolean isReplicated = review.changesState(FeatureLevel.V0_4);

    recordClaim(claim.build());

    assertThat(getSink().getClaims().isAccepted(vnodes)).as("after a leader of 0.4.0").isTrue();
    assertThat(isReplicated).as("by a leader of this release").isFalse();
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

  private void recordClaim(ClaimReport claim) {
    Command.Builder command = Command.newBuilder();
    command
        .getRecordClaimBuilder()
        .setLogId(LOG_ID)
        .setSinkId(SINK_ID)
        .setGeneration(getReaderGeneration())
        .setVnodes(VnodeRanges.toMessage(getLog().getAllVnodes()))
        .setClaim(claim);
    applyCommand(command);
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
