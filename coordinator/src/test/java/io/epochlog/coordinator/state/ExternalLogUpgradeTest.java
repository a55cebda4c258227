package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.proto.ChainsRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommitSegments;
import io.epochlog.coordinator.proto.OpenWriter;
import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.KeyMapping;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterId;
import io.epochlog.testing.ExpectedFailure;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A leader of release 0.3.0 replicates the fields of a new client, which it does not know. */
class ExternalLogUpgradeTest extends StateMachineFixture {
  private static final VnodeRangeMessage VNODES = VnodeRangeMessage.newBuilder().setEnd(2).build();
  private static final WriterId WRITER =
      WriterId.newBuilder()
          .setLogId(new UUID(7, 1).toString())
          .setGeneration(1)
          .setWorker(WorkerIdentity.newBuilder().setNodeId("external"))
          .build();

  @Override
  FeatureLevel getInitialFeatureLevel() {
    return FeatureLevel.V0_3;
  }

  @Test
  void newFieldsCountOnlyAfterTheRaiseAndTheLogKeepsItsMappingUnderShards() {
    openWriterOfShardedJob();

    ExternalCheckpoint first = prepareEpoch(1);
    assertThat(getChains().getPrepared(0).getLocationsList()).isEmpty();
    commitCheckpoint(first);
    assertThat(getChains().hasKeyMappings()).isFalse();
    assertThat(getExternalLog().getSpec().getHasUnprovenKeyMapping()).isFalse();

    raiseFeatureLevel(FeatureLevel.V0_4);

    ExternalCheckpoint second = prepareEpoch(2);
    assertThat(getChains().getPrepared(0).getLocationsList()).hasSize(1);
    commitCheckpoint(second);
    assertThat(getExternalLog().getSpec().getHasUnprovenKeyMapping()).isTrue();
    assertThat(getExternalLog().getSpec().getOrderBarrierEpochsList()).containsExactly(1L);
  }

  @Test
  void laterRaiseDoesNotExemptALogWhoseKeyMappingsAreChecked() {
    raiseFeatureLevel(FeatureLevel.V0_4);
    openWriterOfShardedJob();

    raiseFeatureLevel(FeatureLevel.V0_5);

    assertThat(getChains().getKeyMappings().getIsExempt()).isFalse();
  }

  @Test
  void raiseOverSeveralLevelsExemptsALogOfTheOldestLevel() {
    openWriterOfShardedJob();

    raiseFeatureLevel(FeatureLevel.V0_5);

    assertThat(getChains().getKeyMappings().getIsExempt()).isTrue();
  }

  @Test
  void upsertSinkChecksOnlyTheUnreportedCutsThatWereStagedBeforeIt() {
    raiseFeatureLevel(FeatureLevel.V0_4);
    openWriter(/* shardCount= */ 1);
    raiseFeatureLevel(FeatureLevel.V0_5);
    List<ExternalCheckpoint> pending = List.of(prepareEpoch(1), prepareEpoch(2));
    SinkSpec sink = addUpsertSink();

    pending.forEach(this::commitCheckpoint);
    commitCheckpoint(prepareEpoch(3));

    assertThat(getExternalLog().findLastUncheckedUpdateEpoch(sink)).isEqualTo(2);
  }

  @Test
  void upsertSinkChecksALaterCutThatCommitsOneFromBeforeIt() {
    raiseFeatureLevel(FeatureLevel.V0_5);
    openWriter(/* shardCount= */ 1);
    prepareEpoch(1);
    SinkSpec sink = addUpsertSink();
    ExternalCheckpoint.Builder covering = prepareEpoch(2).toBuilder();

    commitCheckpoint(covering.setId(covering.getId().toBuilder().setEpoch(1)).build());

    assertThat(getExternalLog().findLastUncheckedUpdateEpoch(sink)).isOne();
  }

  @Test
  void upsertSinkChecksACutThatWasPreparedBeforeItBelowTheLatestLevel() {
    openWriter(/* shardCount= */ 1);
    ExternalCheckpoint pending = prepareEpoch(1);
    SinkSpec sink = addUpsertSink();

    commitCheckpoint(pending);

    long epoch = getExternalLog().findLastUncheckedUpdateEpoch(sink);
    ExpectedFailure.assertFailsWith("but was: 0L", () -> assertThat(epoch).isEqualTo(1));
  }

  @Test
  void leaderRefusesAReportedOpenUpdateBesideAnUpsertSinkAtTheOldestLevel() {
    openWriter(/* shardCount= */ 1);
    ExternalCheckpoint.Builder checkpoint = prepareEpoch(1).toBuilder();
    checkpoint.getSegmentsBuilder(0).setLastOpenUpdateSegment(1);
    ExternalLog log = new ExternalLog(getExternalLog(), machine.getState());
    log.checkNewCheckpoint(checkpoint.build());

    addUpsertSink();

    assertThatThrownBy(() -> log.checkNewCheckpoint(checkpoint.build()))
        .hasMessageContaining("ended within an update");
  }

  private SinkSpec addUpsertSink() {
    NewSink.Builder sink = createSink(new UUID(7, 3).toString());
    sink.getSpecBuilder()
        .getConnectorBuilder()
        .addOptionsBuilder()
        .setKey("mode")
        .addValues("upsert");
    ChangeJobRequest.Builder change =
        ChangeJobRequest.newBuilder().addUnprovenRequirements(KeyOrderChecks.PAIRED_UPDATES);
    change
        .getAddSinkBuilder()
        .setJobName("external")
        .setSink(sink)
        .setStart(SinkStart.START_AT_LATEST);
    applyCommand(Command.newBuilder().setChangeJob(change));
    return sink.getSpec();
  }

  private void openWriterOfShardedJob() {
    openWriter(/* shardCount= */ 2);
  }

  private void openWriter(int shardCount) {
    NewSink.Builder sink = createSink(new UUID(7, 2).toString());
    sink.getSpecBuilder()
        .setShardCount(shardCount)
        .setMaxConnections(2)
        .addInputRequirements("KEY_ORDER");
    applyCommand(
        Command.newBuilder()
            .setSubmitJob(
                SubmitJobRequest.newBuilder()
                    .setLogId(WRITER.getLogId())
                    .setJob(
                        getLog().getSpec().toBuilder()
                            .setName("external")
                            .setVnodeCount(2)
                            .clearSource())
                    .addSinks(sink)));
    OpenWriterRequest.Builder request =
        OpenWriterRequest.newBuilder()
            .setLogId(WRITER.getLogId())
            .setWorker(WRITER.getWorker())
            .setVnodes(VNODES);
    applyCommand(Command.newBuilder().setOpenWriter(OpenWriter.newBuilder().setRequest(request)));
  }

  private ExternalCheckpoint prepareEpoch(long epoch) {
    ReportPhaseRequest.Builder report =
        ReportPhaseRequest.newBuilder().setWorker(WRITER.getWorker());
    report.getPhaseBuilder().setLogId(WRITER.getLogId()).setGeneration(1).setEpoch(epoch);
    report.getSegmentBuilder().setSegmentNumber(epoch);
    applyCommand(Command.newBuilder().setStageCut(report));
    ExternalCheckpoint.Builder checkpoint =
        ExternalCheckpoint.newBuilder()
            .setLogId(WRITER.getLogId())
            .setKeyMapping(KeyMapping.getDefaultInstance());
    checkpoint.getIdBuilder().setEpoch(epoch);
    checkpoint.addSegmentsBuilder().setWriter(WRITER).setVnodes(VNODES).setSegmentNumber(epoch);
    checkpoint.getSenderBuilder().addLocationsBuilder().setEpoch(epoch).setName("store");
    applyCommand(Command.newBuilder().setPrepareCheckpoint(checkpoint));
    return checkpoint.build();
  }

  private void commitCheckpoint(ExternalCheckpoint checkpoint) {
    applyCommand(
        Command.newBuilder()
            .setCommitSegments(CommitSegments.newBuilder().setCheckpoint(checkpoint)));
  }

  private LogState getExternalLog() {
    return machine.getState().getJob("external");
  }

  private ChainsRecord getChains() {
    return getExternalLog().getChains().toRecord();
  }
}
