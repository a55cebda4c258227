package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.KeyOrderChecks.Check;
import io.epochlog.rpc.proto.JobUpdate;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.rpc.proto.SourceSpec;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job was submitted under release 0.3.0, and its first sink appends. */
class KeyOrderStateTest extends StateMachineFixture {
  @Override
  FeatureLevel getInitialFeatureLevel() {
    return FeatureLevel.V0_3;
  }

  @Test
  void separatesTheSplitsOfAGrownJobAtABarrierForEverySinkOnceTheLevelIsRaised() {
    updateJob(
        JobUpdate.newBuilder()
            .addSinks(createSink(SINK_ID).getSpecBuilder().addInputRequirements("EVERY_RECORD")));
    addKeyedSink();
    updateJob(JobUpdate.newBuilder().addAddedSplitIds("second").addAddedSplitIds("third"));
    startWriters();
    commitEpoch();
    long barrierEpoch = getLog().getCommittedEpoch().value();
    assertThat(listVnodeOffsets()).containsExactly(0, 0, 0);

    raiseFeatureLevel(FeatureLevel.V0_4);
    startWriters();
    commitEpoch();

    assertThat(listVnodeOffsets()).containsExactly(0, 1, 2);
    assertThat(getLog().getSinks())
        .extracting(sink -> OrderBarriers.getLastReadableEpoch(getLog(), sink))
        .containsExactly(barrierEpoch, barrierEpoch);
  }

  @Test
  void separatesLaterSplitsWithoutABarrier() {
    addKeyedSink();
    commitEpoch();
    raiseFeatureLevel(FeatureLevel.V0_4);

    updateJob(JobUpdate.newBuilder().addAddedSplitIds("second"));

    assertThat(listVnodeOffsets()).containsExactly(0, 1);
    assertThat(OrderBarriers.listBarriers(getLog())).isEmpty();
  }

  @Test
  void keepsTheLastBarrierBeforeTheRetainedRows() {
    raiseFeatureLevel(FeatureLevel.V0_4);
    addKeyedSink();
    for (int count = 0; count < 3; count++) {
      commitEpoch();
      updateJob(JobUpdate.newBuilder().setOrderBarrier(true));
      applyCommand(
          Command.newBuilder()
              .setTruncate(createTruncation(SINK_ID).setGeneration(getReaderGeneration())));
      truncateToHead(SECOND_SINK_ID);
    }

    long epoch = getLog().getCommittedEpoch().value();
    assertThat(OrderBarriers.listBarriers(getLog())).containsExactly(epoch - 1, epoch);
  }

  @Test
  void restartsTheSinkTasksIfTheSourceStopsChecking() {
    raiseFeatureLevel(FeatureLevel.V0_4);
    SinkState sink = addKeyedSink();
    updateJob(
        JobUpdate.newBuilder().setSource(SourceSpec.newBuilder().setChecksKeyPlacement(true)));
    assertThat(KeyOrderChecks.selectCheck(getLog().getSpec(), sink.getSpec()))
        .isEqualTo(Check.SOURCE);
    long generation = sink.getReaders().getGeneration().value();

    updateJob(JobUpdate.newBuilder().setSource(SourceSpec.getDefaultInstance()));

    assertThat(KeyOrderChecks.selectCheck(getLog().getSpec(), sink.getSpec()))
        .isEqualTo(Check.SINK);
    assertThat(sink.getReaders().getGeneration().value()).isGreaterThan(generation);
  }

  @Test
  void acceptsTheOrderOfSavedEpochsOnlyAtTheNewLevel() {
    SinkState sink = addKeyedSink();
    commitEpoch();
    long epoch = getLog().getCommittedEpoch().value();
    applyCommand(createAcceptance(epoch));
    assertThat(sink.getAcceptedOrderEpoch()).isZero();
    raiseFeatureLevel(FeatureLevel.V0_4);

    assertThat(machine.applyCommand(createAcceptance(epoch + 1).build()).hasError()).isTrue();
    applyCommand(createAcceptance(epoch));
    applyCommand(createAcceptance(0));

    assertThat(sink.toRecord().getAcceptedOrderEpoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @CsvSource({"V0_4, false", "V0_5, true"})
  void passesTheAcceptedOrderToAReplacementWithoutTheSinksProgress(
      FeatureLevel level, boolean isPassed) {
    raiseFeatureLevel(level);
    NewSink.Builder successor = createSink(UUID.randomUUID().toString());
    addKeyedSink();
    commitEpoch();
    long epoch = getLog().getCommittedEpoch().value();
    truncateToHead(SECOND_SINK_ID);
    applyCommand(createAcceptance(epoch));

    Command.Builder command = Command.newBuilder();
    command
        .getChangeJobBuilder()
        .getAddSinkBuilder()
        .setJobName("job")
        .setSink(successor)
        .setStart(SinkStart.START_REPLACING_SINK)
        .setOtherSinkName(SECOND_SINK_ID)
        .setDiscardRetained(true);
    applyCommand(command);

    assertThat(
            Objects.requireNonNull(getLog().findSink(successor.getSinkId()))
                .getAcceptedOrderEpoch())
        .isEqualTo(isPassed ? epoch : 0);
  }

  private static Command.Builder createAcceptance(long epoch) {
    Command.Builder command = Command.newBuilder();
    command
        .getUpdateSinkBuilder()
        .setJobName("job")
        .setSinkName(SECOND_SINK_ID)
        .setAcceptedOrderEpoch(epoch);
    return command;
  }

  private SinkState addKeyedSink() {

    NewSink.Builder sink = createSink(SECOND_SINK_ID);
    sink.getSpecBuilder().addInputRequirements("KEY_ORDER");
    Command.Builder command = Command.newBuilder();
    command.getAddSinkBuilder().setJobName("job").setSink(sink);
    applyCommand(command);
    startWriters();
    return Objects.requireNonNull(getLog().findSink(SECOND_SINK_ID));
  }

  private void updateJob(JobUpdate.Builder update) {
    update.getSettingsBuilder().setJobName("job");
    Command.Builder command = Command.newBuilder();
    command.getChangeJobBuilder().setUpdateJob(update);
    applyCommand(command);
  }

  private List<Integer> listVnodeOffsets() {
    return getLog().getSplits().getSplits().stream()
        .map(split -> VnodeOffsets.addOffset(getLog(), split).getVnodeOffset())
        .toList();
  }
}
