package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.coordinator.state.job.JobCatalog;
import io.epochlog.coordinator.state.sink.ClaimReview;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.CommandIdentity;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.rpc.proto.StoreIdentityMessage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink has committed 40 rows in the last 20 s. */
class SinkRemovalTest extends StateMachineFixture {
  private static final String PENDING = "has not been seen to hold for 60 s";
  private static final StoreIdentityMessage PRIMARY =
      StoreIdentityMessage.newBuilder()
          .setSystemId("7")
          .setTimeline(1)
          .setTableName("events")
          .setTableId("1")
          .setProgressId("2")
          .build();

  @BeforeEach
  void deliverRows() {
    claimVnodes(SINK_ID, PRIMARY, 0);
    deliverEpochs(4);
  }

  @ParameterizedTest
  @CsvSource({"drop,60", "drop,3600", "remove,60", "remove,3600", "replace,60", "replace,3600"})
  void endsASinkOnlyOnceItsTargetHasHeldTheRowsForAMinute(String verb, int retentionSeconds) {
    setRetention(retentionSeconds);
    Command.Builder command = createEndingCommand(verb, retentionSeconds > 60);

    advanceClock(11, true);
    assertRefused(command, PENDING);
    advanceClock(100, false);
    assertRefused(command, PENDING);

    advanceClock(1, true);
    applyCommand(command);
  }

  @ParameterizedTest
  @ValueSource(strings = {"drop", "remove", "replace"})
  void keepsTheRowsOfASinkForARetentionAboveAMinute(String verb) {
    setRetention(600);
    Command.Builder command = createEndingCommand(verb, /* discardsRetained= */ false);
    advanceClock(110, true);
    assertRefused(command, "--discard-retained");

    advanceClock(30, true);
    applyCommand(command);
  }

  @Test
  void removesASinkOfARunningJobOnceTheEarlierRowsAreHeld() {
    Command.Builder removal = createRemoval();
    removal.getRemoveSinkBuilder().setThroughEpoch(getLog().getCommittedEpoch().value());
    deliverEpochs(11);
    commitEpoch();
    assertRefused(removal, PENDING);

    deliverEpochs(5);
    commitEpoch();
    applyCommand(removal);
  }

  @Test
  void replaysTheDropOfAnEarlierReleaseWithoutAWait() {
    applyCommand(createDrop().clearIdentity());

    assertThat(machine.getState().getLogs()).isEmpty();
  }

  @Test
  void keepsAnUpdatedSinkUntilItHasReachedItsNewTarget() throws IOException {
    advanceClock(20, true);
    Command.Builder update = createCommand();
    update
        .getUpdateSinkBuilder()
        .setJobName("job")
        .setSinkName(SINK_ID)
        .setSpec(getSink().getSpec())
        .getSpecBuilder()
        .getConnectorBuilder()
        .addOptionsBuilder()
        .setKey("url");
    applyCommand(update);
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    assertThat(getSink().getClaims().isVerified(getLog().getAllVnodes())).isFalse();
    assertRefused(createDrop(), "has not reached its target");
    claimVnodes(SINK_ID, PRIMARY, 40);
    applyCommand(createDrop());
  }

  @Test
  void rewindsASuccessorIntoTheRowsOfTheSinkThatItReplaced() throws IOException {
    applyCommand(createReplacementWithProgressTable());
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));
    claimVnodes(SECOND_SINK_ID, PRIMARY.toBuilder().setProgressId("3").build(), 40);
    StoreIdentityMessage standby = PRIMARY.toBuilder().setTimeline(2).setProgressId("4").build();

    claimVnodes(SECOND_SINK_ID, standby, 10);

    assertThat(claimVnodes(SECOND_SINK_ID, standby, 10).getAccepted().getNextSequencesList())
        .containsExactly(10L);
    assertThat(getLog().getBacklogRows()).isEqualTo(30);
    assertThat(machine.getState().listFormerSinks(getLog(), getLog().findSink(SECOND_SINK_ID)))
        .singleElement()
        .matches(FormerSinkMessage::getProgressInherited);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsASuccessorAtATableThatWasReplacedWithoutItsProgress(boolean changesProgressTable) {
    applyCommand(
        changesProgressTable
            ? createReplacementWithProgressTable()
            : createReplacement(/* inheritsProgress= */ true));
    StoreIdentityMessage restored =
        PRIMARY.toBuilder().setTableId("5").setProgressId(changesProgressTable ? "3" : "2").build();

    assertThat(claimVnodes(SECOND_SINK_ID, restored, 40).getStopReason())
        .contains("committed rows could be missing");
  }

  @Test
  void rewindsASuccessorOnAStandbyThatPrecedesARestoreToo() {
    applyCommand(createReplacement(/* inheritsProgress= */ true));
    claimVnodes(SECOND_SINK_ID, PRIMARY.toBuilder().setTableId("5").setProgressId("6").build(), 40);

    StoreIdentityMessage standby = PRIMARY.toBuilder().setTimeline(2).build();
    claimVnodes(SECOND_SINK_ID, standby, 10);

    assertThat(claimVnodes(SECOND_SINK_ID, standby, 10).hasAccepted()).isTrue();
  }

  @Test
  void rewindsASuccessorWhoseFirstClaimFollowsAFailover() {
    applyCommand(createReplacement(/* inheritsProgress= */ true));
    StoreIdentityMessage standby = PRIMARY.toBuilder().setTimeline(2).build();

    claimVnodes(SECOND_SINK_ID, standby, 10);

    assertThat(claimVnodes(SECOND_SINK_ID, standby, 10).hasAccepted()).isTrue();
    assertThat(getLog().getBacklogRows()).isEqualTo(30);
  }

  @Test
  void recordsTheColumnCountOfAnEarlierReleasesJobAtItsFirstAddition() {
    for (String name : List.of("first", "second")) {
      Command.Builder update = createCommand();
      update
          .getUpdateJobBuilder()
          .setJobName("job")
          .getAddedColumnBuilder()
          .setName(name)
          .setType("int64");
      applyCommand(name.equals("first") ? update.clearIdentity() : update);
    }

    assertThat(getLog().getSpec().getInitialColumnCount())
        .isEqualTo(getLog().getSpec().getSchema().getColumnsCount() - 1)
        .isPositive();
  }

  @Test
  void namesARemovedSinkToALaterOne() {
    Command.Builder removal = createRemoval();
    removal.getRemoveSinkBuilder().setDiscardUndelivered(true);
    applyCommand(removal);

    assertThat(machine.getState().listFormerSinks(getLog(), getLog().findSink(SECOND_SINK_ID)))
        .extracting(FormerSinkMessage::getSinkId)
        .containsExactly(SINK_ID);
  }

  @Test
  void namesTheTableOfAReplacedSinkToItsSuccessor() {
    applyCommand(createReplacement(/* inheritsProgress= */ true));

    assertThat(machine.getState().listFormerSinks(getLog(), getLog().findSink(SECOND_SINK_ID)))
        .flatExtracting(FormerSinkMessage::getTableIdsList)
        .containsExactly("7/1");
  }

  @Test
  void namesAVersionedSinkThatEndedBeforeTheFirstRow() {
    Command.Builder submission = createCommand();
    NewSink.Builder sink = createSink(SECOND_SINK_ID);
    sink.getSpecBuilder().getConnectorBuilder().addOptionsBuilder().setKey("version_column");
    String logId = new UUID(0, 9).toString();
    submission
        .getSubmitJobBuilder()
        .setLogId(logId)
        .setJob(getLog().getSpec().toBuilder().setName("idle"))
        .addSplitIds("split")
        .addSinks(sink);
    applyCommand(submission);
    LogState idle = machine.getState().getJob("idle");
    idle.findSink(SECOND_SINK_ID).getClaims().recordClaim(idle.getAllVnodes());

    machine.getState().removeLog(idle);

    assertThat(machine.getState().listFormerSinks(getLog(), getSink()))
        .extracting(FormerSinkMessage::getSinkId)
        .containsExactly(SECOND_SINK_ID);
  }

  @Test
  void listsEndedSinksNewestFirstWithVersionedOnesOfAnotherName() {
    SinkSpec.Builder versioned = SinkSpec.newBuilder();
    versioned.getConnectorBuilder().addOptionsBuilder().setKey("version_column");
    SinkSpec.Builder renamed = versioned.clone();
    renamed.getConnectorBuilder().addOptionsBuilder().setKey("table").addValues("former");
    SnapshotHeader.Builder stored = SnapshotHeader.newBuilder();
    stored
        .addFormerTargetsBuilder()
        .setLogId(LOG_ID)
        .addTargetsBuilder()
        .setSinkId("removed")
        .setSpec(versioned)
        .setEndVersion(2);
    for (int version : List.of(1, 3)) {
      stored
          .addDroppedJobsBuilder()
          .addTargetsBuilder()
          .setSinkId("dropped-" + version)
          .setSpec(renamed)
          .addTableIds("7/1")
          .setEndVersion(version);
    }

    assertThat(
            new JobCatalog(stored.build())
                .listRemovedSinks(List.of(getLog()), getLog(), versioned.build()))
        .extracting(FormerSinkMessage::getSinkId)
        .containsExactly("dropped-3", "removed", "dropped-1");
  }

  @Test
  void listsTheJobsOwnEndedSinkHoweverManyOfOtherJobsFollowIt() {
    SinkSpec.Builder versioned = SinkSpec.newBuilder();
    versioned.getConnectorBuilder().addOptionsBuilder().setKey("version_column");
    Command.Builder submission = createCommand();
    String otherLogId = new UUID(0, 9).toString();
    submission
        .getSubmitJobBuilder()
        .setLogId(otherLogId)
        .setJob(getLog().getSpec().toBuilder().setName("other"))
        .addSplitIds("split")
        .addSinks(createSink(SECOND_SINK_ID));
    applyCommand(submission);
    SnapshotHeader.Builder stored = SnapshotHeader.newBuilder();
    stored
        .addFormerTargetsBuilder()
        .setLogId(LOG_ID)
        .addTargetsBuilder()
        .setSinkId("own")
        .setSpec(versioned);
    JobRecord.Builder other = stored.addFormerTargetsBuilder().setLogId(otherLogId);
    for (int version = 1; version <= 17; version++) {
      other
          .addTargetsBuilder()
          .setSinkId("other-" + version)
          .setSpec(versioned)
          .setEndVersion(version);
    }

    List<String> ids =
        new JobCatalog(stored.build())
            .listRemovedSinks(machine.getState().getLogs(), getLog(), versioned.build()).stream()
                .map(FormerSinkMessage::getSinkId)
                .toList();

    assertThat(ids).contains("own", "other-2").hasSize(1 + KeyVersions.MAX_FORMER_SINK_COUNT);
  }

  private void advanceClock(int stepCount, boolean isUp) {
    for (int step = 0; step < stepCount; step++) {
      applyCommand(Command.newBuilder().setAdvanceRetention(createStep(5, isUp)));
    }
  }

  private void setRetention(int seconds) {
    Command.Builder update = createCommand();
    update.getUpdateJobBuilder().setJobName("job").setRetentionMs(seconds * 1000L);
    applyCommand(update);
  }

  private ClaimVerdict claimVnodes(String sinkId, StoreIdentityMessage store, long nextSequence) {
    SinkState sink = getLog().findSink(sinkId);
    VnodeRange vnodes = getLog().getAllVnodes();
    ClaimReport claim =
        ClaimReport.newBuilder().setStore(store).addNextSequences(nextSequence).build();
    Command.Builder command = Command.newBuilder();
    command
        .getRecordClaimBuilder()
        .setLogId(LOG_ID)
        .setSinkId(sinkId)
        .setGeneration(sink.getReaders().getGeneration().value())
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .setClaim(claim);
    applyCommand(command);
    return new ClaimReview(getLog(), sink, vnodes, claim).getVerdict();
  }

  private static Command.Builder createCommand() {
    return Command.newBuilder().setIdentity(CommandIdentity.getDefaultInstance());
  }

  private Command.Builder createEndingCommand(String verb, boolean discardsRetained) {
    Command.Builder command;
    switch (verb) {
      case "drop" -> {
        command = createDrop();
        command.getDropJobBuilder().setDiscardRetained(discardsRetained);
      }
      case "remove" -> {
        command = createRemoval();
        command.getRemoveSinkBuilder().setDiscardRetained(discardsRetained);
      }
      default -> {
        command = createReplacement(/* inheritsProgress= */ false);
        command.getChangeJobBuilder().getAddSinkBuilder().setDiscardRetained(discardsRetained);
      }
    }
    return command;
  }

  private static Command.Builder createDrop() {
    Command.Builder drop = createCommand();
    drop.getDropJobBuilder().setJobName("job");
    return drop;
  }

  /** Adds a second sink, because the only one cannot be removed. */
  private Command.Builder createRemoval() {
    Command.Builder addition = createCommand();
    addition.getAddSinkBuilder().setJobName("job").setSink(createSink(SECOND_SINK_ID));
    applyCommand(addition);
    Command.Builder removal = createCommand();
    removal.getRemoveSinkBuilder().setJobName("job").setSinkName(SINK_ID);
    return removal;
  }

  private static Command.Builder createReplacementWithProgressTable() {
    Command.Builder replacement = createReplacement(/* inheritsProgress= */ true);
    replacement
        .getChangeJobBuilder()
        .getAddSinkBuilder()
        .getSinkBuilder()
        .getSpecBuilder()
        .getConnectorBuilder()
        .addOptionsBuilder()
        .setKey("progress_table")
        .addValues("other");
    return replacement;
  }

  private static Command.Builder createReplacement(boolean inheritsProgress) {
    Command.Builder replacement = createCommand();
    replacement
        .getChangeJobBuilder()
        .getAddSinkBuilder()
        .setJobName("job")
        .setSink(createSink(SECOND_SINK_ID))
        .setStart(SinkStart.START_REPLACING_SINK)
        .setOtherSinkName(SINK_ID)
        .setInheritsProgress(inheritsProgress);
    return replacement;
  }
}
