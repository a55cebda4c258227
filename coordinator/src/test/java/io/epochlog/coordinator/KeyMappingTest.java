package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.coordinator.state.sink.StartingPoints;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.KeyMapping;
import io.epochlog.rpc.proto.SinkAddition;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What the log does with the writers' evidence that each key has one vnode. */
class KeyMappingTest extends ExternalRunFixture {
  private static final KeyMapping HASHED = createMapping(0, 0b1);
  private static final KeyMapping UNPROVEN = KeyMapping.getDefaultInstance();
  private static final KeyMapping COMPARED =
      KeyMapping.newBuilder().setKeyGroupCount(8).setHasComparedKeys(true).build();
  private static final KeyMapping TRUSTED =
      KeyMapping.newBuilder().setKeyGroupCount(8).setIsTrusted(true).build();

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
  void newRangesNeedABarrierOnlyAfterAnUnprovenMapping() {
    submitJob(1);
    commitEpoch(HASHED);

    commitNewRanges(1);
    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).isEmpty();

    commitEpoch(UNPROVEN);
    commitNewRanges(0);
    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).containsExactly(2L, 3L);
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
  void restartsAnIncrementSinkAtTheFirstUnprovenEpoch() {
    coordinator =
        new ScriptedCoordinator(
            job -> job.clearSource(),
            sink -> {
              sink.getConnectorBuilder().addOptionsBuilder().setKey("mode").addValues("increment");
              return sink;
            });
    last = fetchStart(FIRST_RUN);
    commitEpoch(HASHED);
    long generation = getReaderGeneration();

    commitEpoch(UNPROVEN);

    assertThat(getReaderGeneration()).isGreaterThan(generation);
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

    assertRefused(() -> prepareEpoch(createMapping(8, 0b100)), "former key selector");
    assertRefused(() -> prepareEpoch(createMapping(4, 0b010)), "parallelism to 8");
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

    commitEpoch(TRUSTED);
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
    GetJobCatalogRequest request =
        GetJobCatalogRequest.newBuilder().setLogId(getLog().getId().toString()).build();
    assertThat(
            coordinator.getState().describeJobs(request).getJobs(0).getLastEpochWithOtherVnodes())
        .isEqualTo(2);
  }

  @Test
  void trustedSelectorCannotChangeTheKeyGroupCountUnderShards() {
    submitJob(2);
    commitEpoch(TRUSTED);
    last = fetchStart(SECOND_RUN);

    assertRefused(
        () -> prepareEpoch(TRUSTED.toBuilder().setKeyGroupCount(4).build()), "parallelism to 8");
    assertRefused(() -> prepareEpoch(createMapping(4, 0b1)), "parallelism to 8");
    assertRefused(() -> prepareEpoch(HASHED), "new job with new tables");

    commitEpoch(TRUSTED);
    assertRows(2, 0);
  }

  @Test
  void logOfAnEarlierClientKeepsTheFlinkMappingThatItHasRecorded() {
    submitJob(2);
    last = prepareAndClose(FIRST_RUN, last, 1);
    commitCheckpoint(last);
    commitEpoch(createMapping(8, 0b01));
    last = fetchStart(SECOND_RUN);

    assertRefused(() -> prepareEpoch(createMapping(4, 0b01)), "parallelism to 8");
    assertRefused(() -> prepareEpoch(createMapping(8, 0b10)), "former key selector");

    commitEpoch(createMapping(8, 0b01));
    assertRows(3, 0);
  }

  @Test
  void comparedKeysOfANewRunAreRefusedBeforeItsFirstCommit() {
    submitJob(2);
    KeyMapping withFunction = createMapping(8, 0b1).toBuilder().setHasComparedKeys(true).build();
    commitEpoch(withFunction);
    last = fetchStart(SECOND_RUN);
    last = prepareEpoch(withFunction);

    assertRefused(() -> prepareEpoch(COMPARED), "key selector");
  }

  @Test
  void comparedKeysContinueFromASavepointThatEmptyEpochsFollow() {
    submitJob(2);
    commitEpoch(COMPARED);
    commitEmptyEpoch(COMPARED);
    last = fetchStart(SECOND_RUN).toBuilder().setChainId(FIRST_RUN).build();

    commitEpoch(COMPARED);

    assertRows(2, 0);
  }

  @Test
  void emptyEpochRestrictsNoLaterMapping() {
    submitJob(2);
    commitEmptyEpoch(createMapping(4, 0b11));

    commitEpoch(COMPARED);

    assertRows(1, 0);
  }

  @Test
  void emptyEpochProvesNoMapping() {
    submitJob(1);
    commitEpoch(UNPROVEN);

    commitEmptyEpoch(HASHED);

    assertRefused(() -> checkShardedSink(SinkStart.START_AT_LATEST), "do not prove");
  }

  @Test
  void emptyEpochRecordsThatTheSelectorIsTrusted() {
    submitJob(1);
    commitEpoch(KeyMapping.newBuilder().setKeyGroupCount(8).build());
    assertRefused(() -> checkShardedSink(SinkStart.START_AT_LATEST), "do not prove");

    commitEmptyEpoch(TRUSTED);

    checkShardedSink(SinkStart.START_AT_LATEST);
  }

  @Test
  void shardedSinkRefusesANewRunThatCannotBeComparedWithAnEarlierClient() {
    submitJob(2);
    commitCheckpoint(prepareAndClose(FIRST_RUN, last, 1));
    last = fetchStart(SECOND_RUN);

    ExpectedFailure.assertFailsWith(
        "Expecting code to raise a throwable",
        () -> assertRefused(() -> prepareEpoch(COMPARED), "key selector"));
  }

  @Test
  void sinkWithoutACheckRefusesAnUnprovenMappingAndFollowsAChangeOfProvenOnes() {
    submitJobWithUncheckedSink();

    assertRefused(() -> prepareEpoch(UNPROVEN), "KeyOrderCheckingSink");

    commitEpoch(HASHED);
    commitEpoch(COMPARED);
    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).containsExactly(1L);
    commitEpoch(KeyMapping.newBuilder().setKeyGroupCount(8).setIsTrusted(true).build());
    assertRows(3, 0);
  }

  @Test
  void sinkWithoutACheckCanStartOnlyAfterTheLastUnprovenEpoch() {
    submitJob(1);
    commitEpoch(COMPARED);
    commitEpoch(HASHED);
    checkUncheckedSink(SinkStart.START_AT_BACKLOG);

    last = prepareEpoch(UNPROVEN);
    assertRefused(() -> checkUncheckedSink(SinkStart.START_AT_LATEST), "KeyOrderCheckingSink");
    commitCheckpoint(last);
    assertRefused(() -> checkUncheckedSink(SinkStart.START_AT_LATEST), "KeyOrderCheckingSink");

    commitEpoch(HASHED);
    assertRefused(() -> checkUncheckedSink(SinkStart.START_AT_BACKLOG), "--from latest");
    checkUncheckedSink(SinkStart.START_AT_LATEST);
  }

  @Test
  void sinkWithoutACheckGetsNoUnprovenEpochInTheLogOfAnEarlierClient() {
    submitJobWithUncheckedSink();
    last = prepareAndClose(FIRST_RUN, last, 1);
    commitCheckpoint(last);

    ExpectedFailure.assertFailsWith(
        "Expecting code to raise a throwable",
        () -> assertRefused(() -> prepareEpoch(UNPROVEN), "KeyOrderCheckingSink"));
  }

  private void submitJobWithUncheckedSink() {
    coordinator =
        new ScriptedCoordinator(
            job -> job.clearSource(),
            sink ->
                sink.addInputRequirements("KEY_ORDER")
                    .setShardCount(1)
                    .setLacksKeyOrderCheck(true));
    last = fetchStart(FIRST_RUN);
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

  private void commitEmptyEpoch(KeyMapping mapping) {
    last = prepareAndClose(last.getRunId(), last.toBuilder().setKeyMapping(mapping).build(), 0);
    commitCheckpoint(last);
  }

  private void commitNewRanges(int rowCount) {
    last =
        prepareAndClose(last.getRunId(), last.toBuilder().setKeyMapping(HASHED).build(), rowCount);
    commitCheckpoint(last.toBuilder().setMayMoveKeys(true).setHasOnlyNewRanges(true).build());
  }

  private void checkShardedSink(SinkStart start) {
    checkAddedSink(start, SinkSpec.newBuilder().setShardCount(2));
  }

  private void checkUncheckedSink(SinkStart start) {
    checkAddedSink(start, SinkSpec.newBuilder().setShardCount(1).setLacksKeyOrderCheck(true));
  }

  private void checkAddedSink(SinkStart start, SinkSpec.Builder sink) {
    OrderBarriers.checkStart(
        getLog(),
        StartingPoints.findPoints(getLog(), SinkAddition.newBuilder().setStart(start).build()),
        sink.setName("added").addInputRequirements("KEY_ORDER").build());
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
