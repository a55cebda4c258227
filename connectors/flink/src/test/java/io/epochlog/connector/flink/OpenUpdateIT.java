package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.SinkStart;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.RandomChangelog.Change;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Updates whose halves a Flink checkpoint, a stall or the end of the input separates. */
@Timeout(300)
class OpenUpdateIT extends ChangelogFixture {
  @Test
  void updatesThatCheckpointsAndARescaleSplitAreNoDeletes() throws Exception {
    List<Change> updates = new ArrayList<>();
    LongStream.range(0, 100)
        .forEach(id -> updates.add(new Change(Operation.UPDATE_BEFORE, id, 0L, 0L, null)));
    LongStream.range(0, 100)
        .forEach(id -> updates.add(new Change(Operation.UPDATE_AFTER, id, 1L, 5L, null)));
    submitJob(0, updates, Mode.UPSERT);
    // Several schema keys share each value of this selector.
    EpochlogSink<long[]> sink =
        createSink(record -> getId(record) / 10).withUpdateTimeout(Duration.ofHours(1));

    JobClient first = startJob(sink, 100);
    waitForCheckpoints(100);
    stopForRescale(first, 3);
    fixture.waitForJob(jobName, job -> job.getBacklogRows() == 0);
    startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get();

    assertTablesMatchModel();
  }

  /** The second restore shows that a checkpoint of restored records keeps their values too. */
  @Test
  void heldRecordsKeepTheirValuesIfARestoreChangesTheMeaningOfTheirFields() throws Exception {
    List<Change> updates = new ArrayList<>();
    LongStream.range(0, 100)
        .forEach(id -> updates.add(new Change(Operation.UPDATE_BEFORE, id, 0L, 0L, null)));
    LongStream.range(0, 100)
        .forEach(id -> updates.add(new Change(Operation.UPDATE_AFTER, id, 1L, 5L, null)));
    submitJob(0, updates, Mode.UPSERT, Mode.INCREMENT);
    EpochlogSink<long[]> sink =
        createSink(ChangelogFixture::getId).withUpdateTimeout(Duration.ofHours(1));
    JobClient first = startJob(sink, 100);
    waitForCheckpoints(100);
    stopForRescale(first, 3);

    List<Change> misreadUpdates = new ArrayList<>(updates);
    for (int id = 0; id < 100; id++) {
      misreadUpdates.set(id, new Change(Operation.UPDATE_BEFORE, id, 0L, 77L, null));
    }
    changes = misreadUpdates;
    JobClient second = startJob(sink, 150);
    waitForCheckpoints(150);
    stopForRescale(second, 2);
    startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get();

    changes = updates;
    assertTablesMatchModel();
  }

  /** A join retracts all matches of a changed row before it emits their replacements. */
  @Test
  void updatesWhoseFirstHalvesAllComeFirstAreNoDeletes() throws Exception {
    configuration.setString("parallelism.default", "1");
    List<Change> updates = new ArrayList<>();
    LongStream.range(0, 70_000)
        .forEach(id -> updates.add(new Change(Operation.UPDATE_BEFORE, id, 0L, 0L, null)));
    LongStream.range(0, 100)
        .forEach(id -> updates.add(new Change(Operation.UPDATE_AFTER, id, 1L, 5L, null)));
    submitJob(0, updates, Mode.UPSERT);

    JobClient first = startJobWithBatches(700);
    waitForCheckpoints(700);
    stopForRescale(first, 2);
    fixture.waitForJob(jobName, job -> job.getBacklogRows() == 0);
    startJobWithBatches(Long.MAX_VALUE).getJobExecutionResult().get();

    assertTablesMatchModel();
  }

  @Test
  void tooManyHeldRecordsFailTheJobUnlessTheUpdateTimeoutIsZero() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    configuration.setString("parallelism.default", "1");
    submitJob(0, List.of(), Mode.UPSERT);
    long recordCount = UpdatePairer.MAX_HELD_RECORD_COUNT + 1;
    EpochlogSink<Long> sink =
        new EpochlogSink<>(
            fixture.getConfigFile(),
            jobName,
            (KeySelector<Long, Long>) id -> id,
            new RetractionMapper());

    assertThatThrownBy(() -> writeSequence(recordCount, sink))
        .rootCause()
        .hasMessageContaining("UPDATE_BEFORE records");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();

    writeSequence(recordCount, sink.withUpdateTimeout(Duration.ZERO));
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(recordCount);
  }

  @Test
  void keyChangeRemovesTheOldKeyWithTheOptionWhileTheInputIsIdle() throws Exception {
    submitJob(
        0,
        List.of(
            new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null),
            new Change(Operation.UPDATE_AFTER, 2, 1L, 5L, null)),
        Mode.UPSERT);

    JobClient job =
        startJob(
            createSink(ChangelogFixture::getId)
                .withUpdateTimeout(Duration.ofMillis(300))
                .withDeleteOnUpdateTimeout(),
            2);

    assertTablesMatchModel();
    job.cancel().get();
  }

  @Test
  void jobWithoutAnUpsertSinkHoldsNoRowAcrossACheckpoint() throws Exception {
    submitJob(0, List.of(new Change(Operation.UPDATE_BEFORE, 1, 0L, 7L, null)), Mode.INCREMENT);

    JobClient job =
        startJob(createSink(ChangelogFixture::getId).withUpdateTimeout(Duration.ofHours(1)), 1);

    assertTablesMatchModel();
    ChangeJobRequest.Builder change = ChangeJobRequest.newBuilder();
    change
        .getAddSinkBuilder()
        .setJobName(jobName)
        .setStart(SinkStart.START_AT_RETAINED)
        .getSinkBuilder()
        .setSinkId(UUID.randomUUID().toString())
        .getSpecBuilder()
        .setName("latest")
        .getConnectorBuilder()
        .addOptionsBuilder()
        .setKey("mode")
        .addValues("upsert");
    assertThatThrownBy(() -> fixture.changeJob(change))
        .hasMessageContaining("ends within an update");
    job.cancel().get();
  }

  @Test
  @Tag("oldest-flink")
  void sourceThatStallsWithinAnUpdateFailsTheJobAndLosesNothing() throws Exception {
    configuration.setString("restart-strategy.fixed-delay.attempts", "1");
    submitJob(0, createUpdatesWithDeletedOldKey(), Mode.UPSERT);
    EpochlogSink<long[]> sink = createSink(ChangelogFixture::getId);
    JobClient first = startJob(sink.withUpdateTimeout(Duration.ofHours(1)), 2);
    waitForCheckpoints(2);
    stopForRescale(first, 3);
    Path checkpointDirectory = fixture.retainCheckpoints(configuration, jobName);

    JobClient stalled = startJob(sink.withUpdateTimeout(Duration.ofMillis(300)), 3);

    assertThatThrownBy(() -> stalled.getJobExecutionResult().get(60, TimeUnit.SECONDS))
        .hasStackTraceContaining("withDeleteOnUpdateTimeout()");
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(2);
    configuration.setString(
        "execution.state-recovery.path",
        LogFixture.findNewestCheckpoint(checkpointDirectory).toString());
    startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get();
    assertTablesMatchModel();
  }

  @Test
  void inputThatEndsWithinAnUpdateOrWithAKeyChangeFailsTheJobWithoutTheOption() throws Exception {
    configuration.setString("restart-strategy.type", "none");
    configuration.removeKey("execution.checkpointing.interval");
    submitJob(0, createInterleavedUpdates().subList(0, 3), Mode.UPSERT);
    EpochlogSink<long[]> sink = createSink(ChangelogFixture::getId);

    assertThatThrownBy(() -> startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get())
        .hasStackTraceContaining("until the end of the input");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();

    changes = createInterleavedUpdates();
    assertThatThrownBy(() -> startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get())
        .hasStackTraceContaining("until the end of the input");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();

    startJob(sink.withDeleteOnUpdateTimeout(), Long.MAX_VALUE).getJobExecutionResult().get();
    assertTablesMatchModel();
  }

  /** The source waits for a checkpoint after each UPDATE_BEFORE. */
  @Test
  @Tag("oldest-flink")
  void keyChangesThatEveryBarrierSplitsFailNoJobWithTheOption() throws Exception {
    configuration.setString("restart-strategy.type", "none");
    List<Change> keyChanges = new ArrayList<>();
    for (long id = 0; id < 20; id += 2) {
      keyChanges.add(new Change(Operation.UPDATE_BEFORE, id, 0L, 0L, null));
      keyChanges.add(new Change(Operation.UPDATE_AFTER, id + 1, 1L, 5L, null));
    }
    submitJob(0, keyChanges, Mode.UPSERT);
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);

    environment
        .fromSource(
            new DataGeneratorSource<Long>(
                index -> index, 11, RateLimiterStrategy.perCheckpoint(1), Types.LONG),
            WatermarkStrategy.noWatermarks(),
            "steps")
        .setParallelism(1)
        .<long[]>flatMap(
            (step, output) ->
                LongStream.range(Math.max(0, 2 * step - 1), Math.min(20, 2 * step + 1))
                    .forEach(index -> output.collect(new long[] {index})),
            PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO)
        .setParallelism(1)
        .sinkTo(
            createSink(ChangelogFixture::getId)
                .withUpdateTimeout(Duration.ofMillis(500))
                .withDeleteOnUpdateTimeout());
    environment.execute();

    assertTablesMatchModel();
  }

  /** The first two records are also those of a change of key 1 to key 2. */
  @Test
  @Tag("oldest-flink")
  void stalledUpdateThatAnUnpairedUpdateAfterFollowsIsNoDelete() throws Exception {
    configuration.setString("restart-strategy.type", "none");
    Path checkpointDirectory = fixture.retainCheckpoints(configuration, jobName);
    submitJob(
        0,
        List.of(
            new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null),
            new Change(Operation.UPDATE_AFTER, 2, 1L, 5L, null),
            new Change(Operation.UPDATE_AFTER, 1, 1L, 6L, null)),
        Mode.UPSERT);
    EpochlogSink<long[]> sink = createSink(ChangelogFixture::getId);

    JobClient stalled = startJob(sink.withUpdateTimeout(Duration.ofMillis(300)), 2);

    assertThatThrownBy(() -> stalled.getJobExecutionResult().get(60, TimeUnit.SECONDS))
        .hasStackTraceContaining("withDeleteOnUpdateTimeout()");
    configuration.setString(
        "execution.state-recovery.path",
        LogFixture.findNewestCheckpoint(checkpointDirectory).toString());
    startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get();
    assertTablesMatchModel();
  }

  @Test
  void changelogWithoutAKeyKeepsItsOrder() throws Exception {
    changes =
        List.of(
            new Change(Operation.UPDATE_BEFORE, 1, 1L, null, null),
            new Change(Operation.UPDATE_AFTER, 1, 2L, null, null));
    fixture
        .getDatabase("keyless")
        .executeSql("CREATE TABLE events (id bigint, version bigint, _op text, _seq bigint)");
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {columns: [{name: id, type: int64}, {name: version, type: int64}]}
            sinks: [{name: local, type: sqlite, path: keyless.db, table: events}]
            """);

    startJob(createSink(ChangelogFixture::getId), Long.MAX_VALUE).getJobExecutionResult().get();

    fixture.waitForJob(jobName, job -> job.getSavedRows() == 2 && job.getBacklogRows() == 0);
    assertThat(fixture.queryValues("keyless", "SELECT version FROM events ORDER BY _seq"))
        .containsExactly(1L, 2L);
  }

  @Test
  void filteredUpdateIsADeleteWithTheOption() throws Exception {
    submitJob(0, List.of(new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null)), Mode.UPSERT);

    JobClient job =
        startJob(
            createSink(ChangelogFixture::getId)
                .withUpdateTimeout(Duration.ofMillis(300))
                .withDeleteOnUpdateTimeout(),
            1);

    assertTablesMatchModel();
    job.cancel().get();
  }
}
