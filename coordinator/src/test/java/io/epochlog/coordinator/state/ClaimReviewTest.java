package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.function.LongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink has committed 400 rows in 200 s, and the log retains those of the last minute. */
class ClaimReviewTest extends StateMachineFixture {
  private static final StoreIdentityMessage PRIMARY =
      StoreIdentityMessage.newBuilder()
          .setSystemId("7")
          .setTimeline(1)
          .setTableName("events")
          .setTableId("1")
          .setProgressId("2")
          .build();
  private static final StoreIdentityMessage STANDBY = PRIMARY.toBuilder().setTimeline(2).build();

  @BeforeEach
  void deliverRows() {
    assertThat(claimVnodes(PRIMARY, 0).hasAccepted()).isTrue();
    deliverEpochs(40);
  }

  @Test
  void trustsNoFormerPrimaryOfAFailoverThatFollowsTheRewind() {
    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1).setTrustTarget(true));
    claimVnodes(STANDBY, 400);

    assertThat(claimVnodes(PRIMARY, 400).getRetryReason()).contains("timeline 1", "timeline 2");

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(2).setTrustTarget(true));
    assertThat(claimVnodes(PRIMARY, 400).hasAccepted()).isTrue();
  }

  @Test
  void rewindsOnAHigherTimelineAndThenRefusesTheLowerOne() {
    Truncate.Builder delayed = createTruncation(SINK_ID).setGeneration(getReaderGeneration());
    claimVnodes(STANDBY, 350);
    assertThat(claimVnodes(PRIMARY, 400).getRetryReason()).contains("timeline 1", "timeline 2");
    assertThat(claimVnodes(STANDBY, 350).getAccepted().getNextSequences(0)).isBetween(320L, 350L);
    assertRefused(Command.newBuilder().setTruncate(delayed), "is not the current generation");
    assertThat(claimVnodes(STANDBY, 300).getStopReason()).contains("behind the truncation point");
  }

  @Test
  void stopsOnAnotherSystemUntilARewindIsRequested() {
    StoreIdentityMessage other = STANDBY.toBuilder().setSystemId("8").build();
    assertThat(claimVnodes(other, 350).getStopReason()).contains("epochlog sink rewind job");
    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1));
    assertThat(claimVnodes(other, 350).hasAccepted()).isTrue();

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1));
    assertThat(claimVnodes(other, 300).hasStopReason()).as("after a delayed repeat").isTrue();
  }

  @Test
  void doesNotLetAFailoverExplainProgressThatWentBackBeforeIt() {
    assertThat(claimVnodes(PRIMARY, 350).hasStopReason()).isTrue();
    claimVnodes(STANDBY, 350);
    assertThat(claimVnodes(STANDBY, 350).getStopReason()).contains("behind the truncation point");
  }

  /** The standby may be in the middle of the restore, with the rows and without the progress. */
  @Test
  void needsTrustForAStandbyWithoutProgressAfterARestore() {
    assertThat(claimVnodes(PRIMARY, 350).hasStopReason()).isTrue();
    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1));

    recordClaim(ClaimReport.newBuilder().setStore(STANDBY).setProgressMissing(true).build());
    assertThat(getSink().getClaims().encodeClaimedVnodes(getLog().getAllVnodes())).isNotEmpty();

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(2).setTrustTarget(true));
    assertThat(getSink().getClaims().encodeClaimedVnodes(getLog().getAllVnodes())).isEmpty();
  }

  @Test
  void doesNotLetFailoversHideAReplacedTable() {
    for (int timeline = 2; timeline <= 3; timeline++) {
      StoreIdentityMessage standby =
          PRIMARY.toBuilder().setTimeline(timeline).setTableId("3").build();
      assertThat(claimVnodes(standby, 400).getStopReason()).contains("could be missing");
      assertThat(claimVnodes(standby, 400).getStopReason()).contains("could be missing");
    }
  }

  @Test
  void doesNotLetAFailoverHideAReplacedProgressTable() {
    StoreIdentityMessage newProgress = STANDBY.toBuilder().setProgressId("3").build();
    claimVnodes(newProgress, 350);
    assertThat(claimVnodes(newProgress, 350).getStopReason()).contains("could be written twice");

    StoreIdentityMessage restored = newProgress.toBuilder().setTableId("4").build();
    assertThat(claimVnodes(restored, 350).getStopReason()).contains("behind the truncation point");
    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1));
    assertThat(claimVnodes(restored, 350).hasAccepted()).isTrue();
  }

  @Test
  void namesTheVnodesOfMissingOrEarlierProgress() {
    ClaimReport missing =
        ClaimReport.newBuilder().setStore(PRIMARY).setProgressMissing(true).build();
    assertThat(recordClaim(missing).getStopReason())
        .contains("progress is missing", "vnodes [0, 1)");
    assertThat(claimVnodes(PRIMARY, 399).getStopReason())
        .contains("behind the truncation point", "vnode 0", "sequence 399", "below 400");
  }

  @Test
  void refusesARewindIfOnlyOneOfTheTablesWasReplaced() {
    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1));
    assertThat(claimVnodes(PRIMARY.toBuilder().setProgressId("3").build(), 350).getStopReason())
        .contains("could be written twice");
    StoreIdentityMessage newTable = PRIMARY.toBuilder().setTableId("3").build();
    assertThat(claimVnodes(newTable, 400).getStopReason()).contains("could be missing");

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(2).setTrustTarget(true));
    assertThat(claimVnodes(newTable, 400).hasAccepted()).isTrue();
  }

  @Test
  void skipsReleasedRowsOnlyIfTheGapIsAccepted() {
    claimVnodes(STANDBY, 100);
    assertThat(claimVnodes(STANDBY, 100).getStopReason()).contains("--accept-gap");
    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1).setAcceptGap(true));
    assertThat(claimVnodes(STANDBY, 100).getSkipTo())
        .isEqualTo(getSink().getReleasedPoints(getLog().getAllVnodes()));
  }

  @Test
  void retainsRowsThatAreCommittedAgainForAWholeRetention() {
    claimVnodes(STANDBY, 300);
    claimVnodes(STANDBY, 300);
    deliverEpochs(12);
    assertThat(getSink().getReleasedPoints(getLog().getAllVnodes()).getNextSequences(0))
        .isLessThanOrEqualTo(300);
  }

  @Test
  void refusesBothServersOfOneTimelineUntilARewindIsRequested() {
    StoreIdentityMessage first = STANDBY.toBuilder().setTimelineId("a").build();
    StoreIdentityMessage second = STANDBY.toBuilder().setTimelineId("b").build();
    claimVnodes(first, 400);
    assertThat(claimVnodes(first, 400).hasAccepted()).isTrue();
    assertThat(claimVnodes(second, 400).getStopReason()).contains("each promoted to timeline 2");
    assertThat(claimVnodes(first, 400).getStopReason()).contains("each promoted to timeline 2");

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1));
    assertThat(claimVnodes(second, 350).hasAccepted()).isTrue();
    assertThat(claimVnodes(first, 400).getStopReason()).contains("each promoted to timeline 2");
  }

  @Test
  void acceptsAnotherTimelineIdInAnotherProgressTable() {
    StoreIdentityMessage first = STANDBY.toBuilder().setTimelineId("a").build();
    claimVnodes(first, 400);
    claimVnodes(first, 400);
    StoreIdentityMessage moved =
        first.toBuilder().setTableId("3").setProgressId("4").setTimelineId("b").build();
    assertThat(claimVnodes(moved, 400).hasAccepted()).isTrue();
  }

  @Test
  void doesNotLetAFailoverExplainRowsWithoutProgress() {
    ClaimReport claim =
        ClaimReport.newBuilder()
            .setStore(STANDBY.toBuilder().clearProgressId())
            .setProgressMissing(true)
            .setRowsWithoutProgress(true)
            .build();
    assertThat(recordClaim(claim).getStopReason()).contains("progress is missing");
    assertThat(getSink().getClaims().isClaimed(getLog().getAllVnodes())).isTrue();

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1).setTrustTarget(true));
    assertThat(claimVnodes(STANDBY.toBuilder().setProgressId("3").build(), 350).hasAccepted())
        .isTrue();
  }

  @Test
  void refusesARewindAcrossAnOrderBarrierWithoutASequenceSum() {
    long barrierEpoch = getLog().getCommittedEpoch().value();
    getLog().setSpec(getLog().getSpec().toBuilder().addOrderBarrierEpochs(barrierEpoch).build());
    ClaimReport.Builder claim =
        ClaimReport.newBuilder()
            .setStore(PRIMARY)
            .addNextSequences(400)
            .setSequenceSumUnknown(true);
    assertThat(recordClaim(claim.build()).hasAccepted()).isTrue();

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(1));
    assertThat(recordClaim(claim.setNextSequences(0, 350).build()).getStopReason())
        .contains("while it is paused", "--trust-target");

    requestRewind(RewindSinkRequest.newBuilder().setRewindNumber(2).setTrustTarget(true));
    assertThat(recordClaim(claim.build()).hasAccepted()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAStoreWithRowsOfLostCheckpointsUntilItIsRestored(boolean isTable) throws IOException {
    LongFunction<ClaimVerdict> claimAt =
        sequence ->
            isTable
                ? recordClaim(ClaimReport.newBuilder().setTableRowCount(sequence).build())
                : claimVnodes(PRIMARY, sequence);
    applyCommand(Command.newBuilder().setAcceptMetadataLoss(1_000_000));
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));
    startWriters();
    commitEpoch();
    commitEpoch();

    assertThat(claimAt.apply(410).getStopReason()).contains("ahead of the log", "410", "400");
    assertThat(claimAt.apply(400).hasAccepted()).isTrue();
    assertThat(claimAt.apply(410).hasAccepted()).as("with rows of the new history").isTrue();
  }

  /** The whole cluster was restored, so no blob node shows the loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAStoreThatWasAheadStoppedAfterTheLogHasPassedIt(boolean isTable) {
    LongFunction<ClaimReport> createClaim =
        sequence ->
            isTable
                ? ClaimReport.newBuilder().setTableRowCount(sequence).build()
                : ClaimReport.newBuilder().setStore(PRIMARY).addNextSequences(sequence).build();
    recordClaim(createClaim.apply(410));
    commitEpoch();
    commitEpoch();

    assertThat(recordClaim(createClaim.apply(410)).getStopReason())
        .contains("ahead of the log", "410", "400");
    assertThat(recordClaim(createClaim.apply(400)).hasAccepted()).isTrue();
    assertThat(recordClaim(createClaim.apply(410)).hasAccepted()).isTrue();
  }

  private ClaimVerdict claimVnodes(StoreIdentityMessage store, long nextSequence) {
    return recordClaim(
        ClaimReport.newBuilder().setStore(store).addNextSequences(nextSequence).build());
  }

  private ClaimVerdict recordClaim(ClaimReport claim) {
    VnodeRange vnodes = getLog().getAllVnodes();
    applyCommand(
        Command.newBuilder()
            .setRecordClaim(
                RecordClaim.newBuilder()
                    .setLogId(LOG_ID)
                    .setSinkId(SINK_ID)
                    .setGeneration(getReaderGeneration())
                    .setVnodes(VnodeRanges.toMessage(vnodes))
                    .setClaim(claim)));
    return new ClaimReview(getLog(), getSink(), vnodes, claim).getVerdict();
  }

  private void requestRewind(RewindSinkRequest.Builder request) {
    applyCommand(
        Command.newBuilder().setRewindSink(request.setJobName("job").setSinkName(SINK_ID)));
  }
}
