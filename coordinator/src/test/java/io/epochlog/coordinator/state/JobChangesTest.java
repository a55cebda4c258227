package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.CommandIdentity;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.rpc.proto.TargetRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobChangesTest extends StateMachineFixture {
  @Test
  void refusesACheckpointThatWasReadWithTheReplacedOptions() {
    Command.Builder checkpoint = Command.newBuilder().setCommitCheckpoint(createCheckpoint());
    applyCommand(createSourceUpdate(0, 100));

    assertRefused(checkpoint, "is not the current generation");
  }

  @Test
  void refusesADelayedRepeatOfAnEarlierUpdate() {
    applyCommand(createSourceUpdate(0, 100));
    applyCommand(createSourceUpdate(1, 200));

    assertRefused(createSourceUpdate(0, 100), "has version 2; expected version 0");
    assertThat(getLog().getSpec().getSource().getRowsPerSecond()).isEqualTo(200);
  }

  @Test
  void fencesTheWritersWhenASinkAddsARequirement() {
    Command.Builder checkpoint = Command.newBuilder().setCommitCheckpoint(createCheckpoint());
    applyCommand(createKeyedAddition(SinkStart.START_AT_LATEST));

    assertRefused(checkpoint, "is not the current generation");
  }

  @Test
  void fencesTheWritersWhenASinkAddsOnlyAVersionColumn() {
    Command.Builder checkpoint = prepareCheckpointOfAnUpsert();
    applyCommand(
        createVersionedAddition().setIdentity(CommandIdentity.newBuilder().setCommandId(1)));

    assertRefused(checkpoint, "is not the current generation");
  }

  @Test
  void keepsTheWritersAtAVersionColumnInTheEntryOfAnEarlierRelease() {
    Command.Builder checkpoint = prepareCheckpointOfAnUpsert();
    applyCommand(createVersionedAddition());

    applyCommand(checkpoint);
    assertThat(getLog().getBacklogRows()).isEqualTo(ROWS_PER_EPOCH);
  }

  @Test
  void keepsTheWritersWhenASinkAddsNoRequirement() {
    Command.Builder checkpoint = Command.newBuilder().setCommitCheckpoint(createCheckpoint());
    applyCommand(createAddition(SinkStart.START_AT_LATEST));

    applyCommand(checkpoint);
    assertThat(getLog().getBacklogRows()).isEqualTo(ROWS_PER_EPOCH);
  }

  @Test
  void startsNoCoordinatedKeyedSinkBeforeAnOrderBarrier() {
    commitEpoch();
    Command.Builder update = createSourceUpdate(0, 100);
    update.getChangeJobBuilder().getUpdateJobBuilder().setOrderBarrier(true);
    applyCommand(update);

    assertRefused(createKeyedAddition(SinkStart.START_AT_RETAINED), "between splits after epoch 1");
    applyCommand(createKeyedAddition(SinkStart.START_AT_LATEST));
  }

  @Test
  void refusesAnUpdateThatWasCheckedAgainstOtherOffsets() {
    commitEpoch();
    Command.Builder update = createSourceUpdate(0, 100);
    JobUpdate.Builder change = update.getChangeJobBuilder().getUpdateJobBuilder();
    change.addCheckedOffsets(ByteString.copyFromUtf8("earlier"));
    assertRefused(update, "has saved other offsets");

    change.setCheckedOffsets(0, getLog().getSplits().getSplits().getFirst().getOffset());
    applyCommand(update);
  }

  @Test
  void startsNoSinkInEpochsThatMayNotMeetItsRequirement() throws IOException {
    commitEpoch();
    Command.Builder early = createKeyedAddition(SinkStart.START_AT_RETAINED);
    early.getChangeJobBuilder().addUnprovenRequirements("KEY_ORDER");
    assertRefused(early, "the rows through epoch 1 were saved without it");
    assertThat(getLog().getSpec().getUnprovenRequirementsList()).isEmpty();
    early.getChangeJobBuilder().getAddSinkBuilder().setStart(SinkStart.START_AT_LATEST);
    applyCommand(early);
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    Command.Builder second = createKeyedAddition(SinkStart.START_AT_RETAINED);
    second
        .getChangeJobBuilder()
        .getAddSinkBuilder()
        .getSinkBuilder()
        .setSinkId(UUID.randomUUID().toString())
        .getSpecBuilder()
        .setName("second");
    assertRefused(second, "the rows through epoch 1 were saved without it");
  }

  @ParameterizedTest
  @CsvSource({"START_AT_LATEST, new", "START_AT_RETAINED, old"})
  void storesSourceOptionsOnlyIfTheSinkGetsNoSavedRow(SinkStart start, String expectedValue) {
    ConnectorOption.Builder option =
        ConnectorOption.newBuilder().setKey("offsets").addValues("old");
    Command.Builder update = Command.newBuilder();
    JobUpdate.Builder change = update.getChangeJobBuilder().getUpdateJobBuilder();
    change.getSettingsBuilder().setJobName("job");
    change.getSourceBuilder().getConnectorBuilder().addOptions(option);
    commitEpoch();
    applyCommand(update);
    Command.Builder addition = createKeyedAddition(start);
    addition.getChangeJobBuilder().addSourceOptions(option.setValues(0, "new"));

    applyCommand(addition);

    assertThat(getLog().getSpec().getSource().getConnector().getOptionsList())
        .containsExactly(option.setValues(0, expectedValue).build());
  }

  @Test
  void startsNoVersionedSinkInEpochsThatMayLackTheHighestVersion() {
    commitEpoch();
    Command.Builder addition = createAddition(SinkStart.START_AT_RETAINED);
    addition
        .getChangeJobBuilder()
        .addUnprovenRequirements("HIGHEST_VERSION_PER_KEY")
        .getAddSinkBuilder()
        .getSinkBuilder()
        .getSpecBuilder()
        .getConnectorBuilder()
        .addOptionsBuilder()
        .setKey("version_column")
        .addValues("version");

    assertRefused(addition, "HIGHEST_VERSION_PER_KEY");
  }

  @Test
  void startsNoSinkInAnEpochThatFollowsTheCheckOfItsRequirement() {
    commitEpoch();
    Command.Builder checked = createKeyedAddition(SinkStart.START_AT_RETAINED);
    checked.getChangeJobBuilder().setOffsetsDigest(readOffsetsDigest());
    CommitCheckpoint.Builder checkpoint = createCheckpoint();
    checkpoint
        .getReportsBuilder(0)
        .getSegmentBuilder()
        .getOffsetsBuilder()
        .addSplitIndexes(0)
        .addLengths(1)
        .setData(ByteString.copyFromUtf8("1"));
    applyCommand(Command.newBuilder().setCommitCheckpoint(checkpoint));

    assertRefused(checked, "other offsets than those at which its rows were checked");
    checked.getChangeJobBuilder().setOffsetsDigest(readOffsetsDigest());
    applyCommand(checked);
    assertThat(getLog().getSinks()).hasSize(2);
  }

  @Test
  void givesNoSinkARequirementThatItsRetainedRowsMayNotMeet() {
    commitEpoch();
    ChangeJobRequest.Builder change =
        ChangeJobRequest.newBuilder().addUnprovenRequirements("KEY_ORDER");
    change
        .getUpdateSinkBuilder()
        .setJobName("job")
        .setSinkName(SINK_ID)
        .setSpec(createSink(SINK_ID).getSpecBuilder().addInputRequirements("KEY_ORDER"));

    assertRefused(Command.newBuilder().setChangeJob(change), "sink add --replace");
    applyCommand(Command.newBuilder().setChangeJob(change.clearUnprovenRequirements()));
  }

  @Test
  void replacesASinkOnceAndOnlyWithoutABacklog() {
    commitEpoch();
    Command.Builder replacement = createAddition(SinkStart.START_REPLACING_SINK);
    assertRefused(replacement, "has 10 undelivered rows");
    truncateToHead(SINK_ID);
    applyCommand(replacement);
    commitEpoch();
    applyCommand(replacement);

    assertThat(getLog().getSinks()).containsExactly(getLog().findSink(SECOND_SINK_ID));
    assertThat(getLog().getBacklogRows()).isEqualTo(ROWS_PER_EPOCH);
  }

  @Test
  void keepsFormerTargetsAndDroppedJobsInSnapshots() throws IOException {
    commitEpoch();
    truncateToHead(SINK_ID);
    applyCommand(createAddition(SinkStart.START_REPLACING_SINK));
    commitEpoch();
    truncateToHead(SECOND_SINK_ID);
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));
    applyCommand(Command.newBuilder().setDropJob(DropJobRequest.newBuilder().setJobName("job")));
    machine.restoreSnapshot(new ByteArrayInputStream(writeSnapshot(machine)));

    GetJobCatalogResponse catalog = describeJob();
    assertThat(catalog.getVersion()).isOne();
    assertThat(catalog.getJobs(0).getSplits(0).getSplitId()).isEqualTo("split");
    assertThat(catalog.getJobs(0).getTargetsList())
        .extracting(TargetRecord::getLastEpoch)
        .containsExactly(1L, 2L);
  }

  @Test
  void recordsNoDroppedJobWhoseSinkNeverConnected() {
    commitEpoch();
    applyCommand(
        Command.newBuilder()
            .setDropJob(DropJobRequest.newBuilder().setJobName("job").setDiscardUndelivered(true)));

    assertThat(describeJob().getJobsList()).isEmpty();
  }

  private Command.Builder prepareCheckpointOfAnUpsert() {
    applyCommand(createKeyedAddition(SinkStart.START_AT_LATEST));
    startWriters();
    return Command.newBuilder().setCommitCheckpoint(createCheckpoint());
  }

  /** The sink declares the same requirements as that of {@link #createKeyedAddition}. */
  private static Command.Builder createVersionedAddition() {
    Command.Builder addition = createKeyedAddition(SinkStart.START_AT_LATEST);
    addition
        .getChangeJobBuilder()
        .getAddSinkBuilder()
        .getSinkBuilder()
        .setSinkId(UUID.randomUUID().toString())
        .getSpecBuilder()
        .setName("versioned")
        .getConnectorBuilder()
        .addOptionsBuilder()
        .setKey("version_column")
        .addValues("version");
    return addition;
  }

  private ByteString readOffsetsDigest() {
    return describeJob().getJobs(0).getOffsetsDigest();
  }

  private GetJobCatalogResponse describeJob() {
    return machine
        .getState()
        .describeJobs(GetJobCatalogRequest.newBuilder().setLogId(LOG_ID).build());
  }

  private static Command.Builder createSourceUpdate(long expectedVersion, long rowsPerSecond) {
    ChangeJobRequest.Builder change =
        ChangeJobRequest.newBuilder().setExpectedVersion(expectedVersion);
    change.getUpdateJobBuilder().getSettingsBuilder().setJobName("job");
    change.getUpdateJobBuilder().getSourceBuilder().setRowsPerSecond(rowsPerSecond);
    return Command.newBuilder().setChangeJob(change);
  }

  private static Command.Builder createKeyedAddition(SinkStart start) {
    Command.Builder addition = createAddition(start);
    addition
        .getChangeJobBuilder()
        .clearExpectedVersion()
        .getAddSinkBuilder()
        .getSinkBuilder()
        .getSpecBuilder()
        .setCoordinated(true)
        .addInputRequirements("KEY_ORDER");
    return addition;
  }

  private static Command.Builder createAddition(SinkStart start) {
    ChangeJobRequest.Builder change = ChangeJobRequest.newBuilder().setExpectedVersion(0);
    change
        .getAddSinkBuilder()
        .setJobName("job")
        .setSink(createSink(SECOND_SINK_ID))
        .setStart(start)
        .setOtherSinkName(SINK_ID);
    return Command.newBuilder().setChangeJob(change);
  }
}
