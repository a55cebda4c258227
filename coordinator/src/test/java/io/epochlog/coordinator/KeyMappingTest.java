package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.KeyMapping;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStart;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What the log does with the writers' evidence that each key has one vnode. */
class KeyMappingTest extends ExternalRunFixture {
  private static final KeyMapping HASHED = createMapping(0, 0b1);
  private static final KeyMapping UNPROVEN = KeyMapping.getDefaultInstance();
  private static final KeyMapping COMPARED =
      KeyMapping.newBuilder().setKeyGroupCount(8).setHasComparedKeys(true).build();

  private ExternalCheckpoint last;

  @Test
  void provenMappingNeedsNoBarrierAndNoCheckInTheSink() {
    submitJob(1);

    commitEpoch(HASHED);
    commitEpoch(HASHED);

    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).isEmpty();
    assertThat(getLog().getSpec().getHasUnprovenKeyMapping()).isFalse();
  }

  @Test
  void sinksCheckFromTheFirstUnprovenEpochUntilTheyHaveReleasedTheLast() throws IOException {
    submitJob(1);
    commitEpoch(HASHED);
    long uncheckedGeneration = getReaderGeneration();

    commitEpoch(UNPROVEN);
    assertThat(getLog().getSpec().getHasUnprovenKeyMapping()).isTrue();
    assertThat(getReaderGeneration()).isGreaterThan(uncheckedGeneration);

    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));
    commitEpoch(UNPROVEN);
    commitEpoch(HASHED);
    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).containsExactly(1L, 3L);
    assertThat(getLog().getSpec().getHasUnprovenKeyMapping()).isTrue();

    coordinator.startDelivery();
    coordinator.runFor(Duration.ofSeconds(30));
    commitEpoch(HASHED);
    assertThat(getLog().getSpec().getHasUnprovenKeyMapping()).isFalse();
  }

  @Test
  void shardedSinkRefusesAnUnprovenMappingBeforeItIsStored() {
    submitJob(2);

    assertRefused(() -> prepareEpoch(UNPROVEN), "createVnodeMapper");

    commitEpoch(HASHED);
    assertRows(1, 0);
  }

  @Test
  void shardedSinkNeedsOneFunctionForAllRuns() {
    submitJob(2);
    commitEpoch(createMapping(8, 0b011));
    last = fetchStart(SECOND_RUN);
    commitEpoch(createMapping(8, 0b110));

    assertRefused(
        () -> prepareEpoch(createMapping(8, 0b100)), "former maximum parallelism and key selector");
    assertRefused(
        () -> prepareEpoch(createMapping(4, 0b010)), "former maximum parallelism and key selector");
  }

  @Test
  void shardedSinkRefusesTheOutputOfABatchJobWithAnotherFunction() {
    submitJob(2);
    commitEpoch(createMapping(8, 0b01));
    ExternalCheckpoint.Builder output =
        createNext(fetchStart(SECOND_RUN), openWriter(SECOND_RUN).stageCut(1)).toBuilder()
            .setEndsRun(true);

    assertRefused(
        () -> commitCheckpoint(output.setKeyMapping(createMapping(8, 0b10)).build()), "sharded");
  }

  @Test
  void comparedKeysProveNothingAboutAnEarlierRunUnlessTheUserTrustsThem() {
    submitJob(2);
    commitEpoch(COMPARED);
    commitEpoch(COMPARED);
    last = fetchStart(SECOND_RUN);

    assertRefused(() -> prepareEpoch(COMPARED), "withUncheckedKeySelector");

    commitEpoch(KeyMapping.newBuilder().setKeyGroupCount(8).setIsTrusted(true).build());
    commitEpoch(COMPARED);
    assertRows(4, 0);
  }

  @Test
  void logOfAnEarlierClientKeepsItsOwnMappingUnderShards() {
    submitJob(2);
    last = prepareAndClose(FIRST_RUN, last, 1);
    commitCheckpoint(last);

    commitEpoch(HASHED);
    commitEpoch(UNPROVEN);

    assertRows(3, 0);
    checkShardedSink(SinkStart.START_AT_BACKLOG);
  }

  @Test
  void sinksCheckAnEarlierEmbeddedClientAndNoEarlierFlinkJob() {
    submitJob(1);
    commitCheckpoint(prepareAndClose(FIRST_RUN, last, 1));
    assertThat(getLog().getSpec().getHasUnprovenKeyMapping()).isFalse();

    commitCheckpoint(prepareAndClose(0, fetchStart(0), 1));

    assertThat(getLog().getSpec().getHasUnprovenKeyMapping()).isTrue();
  }

  @Test
  void shardedSinkCanStartOnlyWhereOneProvenMappingFollows() {
    submitJob(1);
    commitEpoch(HASHED);
    checkShardedSink(SinkStart.START_AT_BACKLOG);

    last = prepareEpoch(UNPROVEN);
    assertRefused(() -> checkShardedSink(SinkStart.START_AT_LATEST), "do not prove");
    commitCheckpoint(last);
    assertRefused(() -> checkShardedSink(SinkStart.START_AT_LATEST), "do not prove");

    commitEpoch(HASHED);
    assertRefused(() -> checkShardedSink(SinkStart.START_AT_BACKLOG), "through epoch 2");
    checkShardedSink(SinkStart.START_AT_LATEST);
  }

  private void submitJob(int shardCount) {
    coordinator =
        new ScriptedCoordinator(
            job -> job.clearSource().setRetentionMs(0),
            sink -> sink.addInputRequirements("KEY_ORDER").setShardCount(shardCount));
    last = fetchStart(FIRST_RUN);
  }

  private ExternalCheckpoint prepareEpoch(KeyMapping mapping) {
    return prepareAndClose(last.getRunId(), last.toBuilder().setKeyMapping(mapping).build(), 1);
  }

  private void commitEpoch(KeyMapping mapping) {
    last = prepareEpoch(mapping);
    commitCheckpoint(last);
  }

  private void checkShardedSink(SinkStart start) {
    OrderBarriers.checkStart(
        getLog(),
        StartingPoints.findPoints(getLog(), SinkAddition.newBuilder().setStart(start).build()),
        SinkSpec.newBuilder()
            .setName("added")
            .addInputRequirements("KEY_ORDER")
            .setShardCount(2)
            .build());
  }

  private long getReaderGeneration() {
    return getLog().getSinks().iterator().next().getReaders().getGeneration().value();
  }

  private static KeyMapping createMapping(int keyGroupCount, int functionBits) {
    return KeyMapping.newBuilder()
        .setKeyGroupCount(keyGroupCount)
        .setFunctions(ByteString.copyFrom(new byte[] {(byte) functionBits}))
        .build();
  }
}
