package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.AddSinkRequest;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.ColumnMessage;
import io.epochlog.rpc.proto.FormerTable;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink has reported 20 rows in the table january, whose id is 1. */
class OptionHistoryTest extends StateMachineFixture {
  @BeforeEach
  void deliverRows() {
    updateSink("old-server", "january");
    claimVnodes("1", 0);
    deliverEpoch();
    deliverEpoch();
  }

  @Test
  void replaysUpToTheFirstClaimAfterTheUpdateOnThePresentServer() throws IOException {
    commitEpoch();
    commitEpoch();
    updateSink("new-server", "february");
    assertThat(claimVnodes("2", 30)).as("the backlog has no end").isEmpty();
    assertThat(listAssignedOptions()).containsExactly("new-server", "february");
    deliverEpoch();

    requestRewind(RewindSinkRequest.newBuilder());
    long generation = getReaderGeneration();
    claimVnodes("2", 10);
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    assertThat(getReaderGeneration()).isGreaterThan(generation);
    assertThat(listAssignedOptions()).containsExactly("new-server", "january");
    assertThat(claimVnodes("1", 10)).as("with the unreported commit").containsExactly(30L);
    assertThat(claimVnodes("1", 30)).isEmpty();
    assertThat(listAssignedOptions()).containsExactly("new-server", "february");
  }

  @Test
  void replaysRowsThatWereLostBeforeTheFirstClaimAfterTheUpdate() {
    updateSink("old-server", "february");
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(claimVnodes("2", 10)).containsExactly(20L);
    assertThat(listAssignedOptions()).contains("january");
  }

  @Test
  void keepsThePresentOptionsIfOnlyLaterRowsAreLost() {
    updateSink("old-server", "february");
    claimVnodes("2", 20);
    deliverEpoch();
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(claimVnodes("2", 20)).isEmpty();
    assertThat(listAssignedOptions()).contains("february");
  }

  @Test
  void replaysWithoutAnAddedColumnInARenamedTable() {
    ColumnMessage.Builder column = ColumnMessage.newBuilder().setName("tier").setType("string");
    applyCommand(
        Command.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName("job").setAddedColumn(column)));
    claimVnodes("1", 20);
    deliverEpoch();
    updateSink("old-server", "renamed");
    claimVnodes("1", 30);
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(claimVnodes("1", 10)).containsExactly(20L);
    assertThat(listAssignedOptions()).contains("renamed");
    assertThat(createAssignment().getJob().getSchema().getColumnsList()).isEmpty();
  }

  @Test
  void appliesThePresentOptionsOnRequestOrInANewTrustedTarget() {
    updateSink("old-server", "february");
    requestRewind(RewindSinkRequest.newBuilder().setTrustTarget(true));
    assertThat(claimVnodes("2", 0)).isEmpty();

    deliverEpoch();
    updateSink("old-server", "march");
    claimVnodes("3", 30);
    requestRewind(RewindSinkRequest.newBuilder().setTrustTarget(true));
    assertThat(claimVnodes("3", 10)).containsExactly(30L);
    requestRewind(RewindSinkRequest.newBuilder().setUseCurrentOptions(true));
    assertThat(claimVnodes("3", 10)).isEmpty();
    assertThat(listAssignedOptions()).contains("march");
  }

  @Test
  void forgetsTheOptionsOfReleasedRows() {
    updateSink("old-server", "february");
    claimVnodes("2", 20);
    assertThat(getSink().toRecord().getFormerOptionsList()).hasSize(1);

    deliverEpochs(20);

    assertThat(getSink().toRecord().getFormerOptionsList()).isEmpty();
  }

  @Test
  void fillsANewKeyPrefixThatHasItsOwnProgressAndTimeline() {
    updateSink("server", "key_prefix", "a:");
    submitClaim(createClaim("valkey", "", 20).setStore(createValkeyStore("a:", 1)));
    deliverEpoch();
    updateSink("server", "key_prefix", "b:");
    ClaimReport.Builder claim = createClaim("valkey", "", 0).setStore(createValkeyStore("b:", 2));
    submitClaim(claim);

    assertThat(submitClaim(claim).hasAccepted()).isTrue();
    assertThat(listAssignedOptions()).containsExactly("server", "b:");
  }

  @Test
  void stopsBeforeAReplayIntoAFormerTableOnAnotherSystem() {
    updateSink("old-server", "events_v2");
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(submitClaim(createClaim("8", "2", 10)).getStopReason())
        .contains("--current-options");
    requestRewind(RewindSinkRequest.newBuilder().setUseCurrentOptions(true));
    assertThat(submitClaim(createClaim("8", "2", 10)).hasAccepted()).isTrue();
    assertThat(listAssignedOptions()).contains("events_v2");
  }

  @Test
  void replaysAtAnotherUrlOnceTheFormerTableIsSetAgain() {
    updateSink("other-database", "february");
    requestRewind(RewindSinkRequest.newBuilder());

    assertThat(submitClaim(createClaim("7", "2", 10)).getStopReason())
        .contains("--current-options");
    updateSink("other-database", "january");
    requestRewind(RewindSinkRequest.newBuilder());
    assertThat(claimVnodes("3", 10)).containsExactly(20L);
    assertThat(listAssignedOptions()).containsExactly("other-database", "january");
  }

  @Test
  void stopsAReplayWhoseFormerTableHasAnotherProgressTable() {
    ClaimReport.Builder original = createClaim("7", "1", 20);
    original.getStoreBuilder().setProgressId("original");
    ClaimReport.Builder copy = createClaim("7", "2", 10);
    copy.getStoreBuilder().setProgressId("copy");
    updateSink("old-server", "b.january");
    requestRewind(RewindSinkRequest.newBuilder());
    submitClaim(copy);
    long generation = getReaderGeneration();

    assertThat(submitClaim(original).getStopReason())
        .contains("another progress table", "--current-options");
    assertThat(getReaderGeneration()).isEqualTo(generation);
    requestRewind(RewindSinkRequest.newBuilder().setUseCurrentOptions(true));
    assertThat(submitClaim(copy).hasAccepted()).isTrue();
    assertThat(listAssignedOptions()).contains("b.january");
  }

  @Test
  void stopsBeforeAReplayIntoAFormerTableThatWasNotRestoredWithTheProgress() {
    submitClaim(createClaimWithProgress("1", "original", 20));
    updateSink("old-server", "february");
    requestRewind(RewindSinkRequest.newBuilder());
    submitClaim(createClaimWithProgress("2", "restored", 10));
    ClaimReport.Builder replay = createClaimWithProgress("1", "restored", 10);

    assertThat(submitClaim(replay).getStopReason())
        .contains("twice", "--current-options", "--trust-target");
    requestRewind(RewindSinkRequest.newBuilder().setTrustTarget(true));
    assertThat(submitClaim(replay).getEndSequencesList()).containsExactly(20L);
    assertThat(submitClaim(replay).hasAccepted()).as("without a pending rewind").isTrue();
  }

  /** The first restore, or the move, has given the former table an id that no claim has shown. */
  @ParameterizedTest
  @ValueSource(strings = {"7", "8"})
  void stopsBeforeAReplayIntoAFormerTableAfterASecondRestore(String systemId) {
    submitClaim(createClaimWithProgress("1", "original", 20));
    updateSink("old-server", "february");
    submitClaim(createClaimWithProgress("2", "original", 20));
    ClaimReport.Builder claim = createClaimWithProgress("2", "first", 20);
    claim.getStoreBuilder().setSystemId(systemId);
    requestRewind(RewindSinkRequest.newBuilder().setTrustTarget(true));
    submitClaim(claim);
    requestRewind(RewindSinkRequest.newBuilder());
    claim.setNextSequences(0, 10).getStoreBuilder().setTableId("4").setProgressId("second");
    submitClaim(claim);

    claim.getStoreBuilder().setTableName("1").setTableId("3");

    assertThat(submitClaim(claim).getStopReason()).contains("twice", "--trust-target");
  }

  @Test
  void replaysWithoutAnAddedColumnAfterSeveralRestoresOfThePresentTable() {
    submitClaim(createClaimWithProgress("1", "original", 20));
    ColumnMessage.Builder column = ColumnMessage.newBuilder().setName("tier").setType("string");
    applyCommand(
        Command.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName("job").setAddedColumn(column)));
    ClaimReport.Builder claim = createClaimWithProgress("1", "original", 20);
    for (String restoreId : List.of("first", "second", "third")) {
      requestRewind(RewindSinkRequest.newBuilder());
      claim.getStoreBuilder().setTableId(restoreId).setProgressId(restoreId);
      submitClaim(claim.setNextSequences(0, restoreId.equals("third") ? 10 : 20));
    }

    assertThat(submitClaim(claim).getEndSequencesList()).containsExactly(20L);
  }

  @Test
  void replaysIntoAFormerTableThatWasRestoredWithTheProgress() {
    submitClaim(createClaimWithProgress("1", "original", 20));
    updateSink("old-server", "february");
    requestRewind(RewindSinkRequest.newBuilder());
    submitClaim(createClaimWithProgress("2", "restored", 10));

    assertThat(submitClaim(createClaimWithProgress("3", "restored", 10)).getEndSequencesList())
        .containsExactly(20L);
  }

  @Test
  void namesAFormerTableToItsLaterSinkUntilTheRowsAreReleased() {
    addSecondSink();
    assertThat(listFormerTables(SECOND_SINK_ID)).isEmpty();
    updateSink("old-server", "archive");
    assertThat(listFormerTables(SECOND_SINK_ID))
        .as("before the first claim")
        .flatMap(FormerTable::getEndSequencesList)
        .containsExactly(20L);
    claimVnodes("2", 20);
    assertThat(listFormerTables(SECOND_SINK_ID).getFirst().getLossSuspected()).isFalse();
    assertThat(listFormerTables(SINK_ID)).isEmpty();

    requestRewind(RewindSinkRequest.newBuilder());
    assertThat(listFormerTables(SECOND_SINK_ID).getFirst().getLossSuspected()).isTrue();
    claimVnodes("2", 10);
    assertThat(listFormerTables(SECOND_SINK_ID).getFirst().getLossSuspected()).isTrue();
    claimVnodes("1", 20);
    claimVnodes("2", 20);
    deliverEpochs(20);

    assertThat(listFormerTables(SECOND_SINK_ID)).isEmpty();
  }

  @Test
  void replayDoesNotWaitForASinkThatHasLeftTheTableLater() {
    addSecondSink();
    SinkSpec.Builder laterSpec = getLog().findSink(SECOND_SINK_ID).getSpec().toBuilder();
    updateSink("old-server", "archive");
    claimVnodes("2", 20);
    laterSpec.getConnectorBuilder().getOptionsBuilder(1).setValues(0, "other");
    applyCommand(
        Command.newBuilder()
            .setUpdateSink(
                UpdateSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName(SECOND_SINK_ID)
                    .setSpec(laterSpec)));
    requestRewind(RewindSinkRequest.newBuilder());
    claimVnodes("2", 10);

    assertThat(listAssignedOptions()).contains("january");
    assertThat(listFormerTables(SINK_ID)).isEmpty();
    requestRewind(RewindSinkRequest.newBuilder().setUseCurrentOptions(true));
    updateSink("old-server", "january");
    assertThat(listFormerTables(SINK_ID)).hasSize(1);
  }

  private void addSecondSink() {
    NewSink.Builder sink = createSink(SECOND_SINK_ID);
    sink.getSpecBuilder().setConnector(getSink().getSpec().getConnector());
    applyCommand(
        Command.newBuilder()
            .setAddSink(AddSinkRequest.newBuilder().setJobName("job").setSink(sink)));
  }

  private List<FormerTable> listFormerTables(String sinkId) {
    GetJobCatalogRequest.Builder request = GetJobCatalogRequest.newBuilder();
    request.getFormerTablesBuilder().setLogId(LOG_ID).setSinkId(sinkId);
    return machine.getState().describeJobs(request.build()).getFormerTablesList();
  }

  private void updateSink(String url, String table) {
    updateSink(url, "table", table);
  }

  private void updateSink(String url, String targetKey, String target) {
    SinkSpec.Builder spec = getSink().getSpec().toBuilder().clearConnector();
    spec.getConnectorBuilder().addOptionsBuilder().setKey("url").addValues(url);
    spec.getConnectorBuilder().addOptionsBuilder().setKey(targetKey).addValues(target);
    applyCommand(
        Command.newBuilder()
            .setUpdateSink(
                UpdateSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName(SINK_ID)
                    .setSpec(spec)));
  }

  private ReaderAssignment createAssignment() {
    ReaderAssignment.Builder assignment =
        ReaderAssignment.newBuilder().setJob(getLog().getSpec()).setSink(getSink().getSpec());
    getSink().applyFormerOptions(getLog().getAllVnodes(), assignment);
    return assignment.build();
  }

  private List<String> listAssignedOptions() {
    return createAssignment().getSink().getConnector().getOptionsList().stream()
        .map(option -> option.getValues(0))
        .toList();
  }

  /** Returns the end sequences of the accepted claim. */
  private List<Long> claimVnodes(String tableId, long nextSequence) {
    ClaimVerdict verdict = submitClaim(createClaim("7", tableId, nextSequence));
    assertThat(verdict.hasAccepted()).isTrue();
    return verdict.getEndSequencesList();
  }

  private static ClaimReport.Builder createClaim(
      String systemId, String tableId, long nextSequence) {
    ClaimReport.Builder claim = ClaimReport.newBuilder().addNextSequences(nextSequence);
    claim.getStoreBuilder().setSystemId(systemId).setTableName(tableId).setTableId(tableId);
    return claim;
  }

  private static ClaimReport.Builder createClaimWithProgress(
      String tableId, String progressId, long nextSequence) {
    ClaimReport.Builder claim = createClaim("7", tableId, nextSequence);
    claim.getStoreBuilder().setProgressId(progressId);
    return claim;
  }

  private static StoreIdentityMessage.Builder createValkeyStore(String keyPrefix, long timeline) {
    return StoreIdentityMessage.newBuilder()
        .setSystemId("valkey")
        .setTableName(keyPrefix)
        .setTimeline(timeline);
  }

  private ClaimVerdict submitClaim(ClaimReport.Builder claim) {
    RecordClaim.Builder command =
        RecordClaim.newBuilder()
            .setLogId(LOG_ID)
            .setSinkId(SINK_ID)
            .setGeneration(getReaderGeneration())
            .setVnodes(VnodeRanges.toMessage(getLog().getAllVnodes()))
            .setClaim(claim);
    applyCommand(Command.newBuilder().setRecordClaim(command));
    return new ClaimReview(getLog(), getSink(), getLog().getAllVnodes(), claim.build())
        .getVerdict();
  }

  private void requestRewind(RewindSinkRequest.Builder request) {
    request.setRewindNumber(getSink().getClaims().getRewindCount() + 1);
    applyCommand(
        Command.newBuilder().setRewindSink(request.setJobName("job").setSinkName(SINK_ID)));
  }
}
