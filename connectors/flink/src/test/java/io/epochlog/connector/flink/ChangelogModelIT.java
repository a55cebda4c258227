package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.RandomChangelog;
import io.epochlog.testing.RandomChangelog.Change;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends changelogs through Flink into each keyed mode, and compares whole tables with a model. A
 * record is an array that holds an index into {@link #changes}.
 */
@Timeout(300)
class ChangelogModelIT extends ChangelogFixture {
  static LongStream listSeeds() {
    return RandomChangelog.listSeeds(2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  @Tag("oldest-flink")
  void tablesMatchTheModelThroughFailuresAndARescale(long seed) throws Exception {
    submitJob(seed, RandomChangelog.generateWithRetractions(seed, 9000), Mode.values());
    // The changelog has key changes beside other unpaired UPDATE_AFTER records.
    runWithFailuresAndARescale(
        seed, createSink(ChangelogModelIT::getId).withDeleteOnUpdateTimeout());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tablesMatchTheModelWithDefaultOptionsIfKeyChangesDelete(long seed) throws Exception {
    submitJob(
        seed, RandomChangelog.generateWithRetractions(seed, 9000, Operation.DELETE), Mode.values());
    runWithFailuresAndARescale(seed, createSink(ChangelogModelIT::getId));
  }

  private void runWithFailuresAndARescale(long seed, EpochlogSink<long[]> baseSink)
      throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    for (String key :
        List.of(
            "execution.checkpointing.unaligned.enabled",
            "pipeline.object-reuse",
            "pipeline.operator-chaining.enabled")) {
      configuration.setString(key, Boolean.toString(random.nextBoolean()));
    }
    EpochlogSink<long[]> sink = random.nextBoolean() ? baseSink.withPartitionedInput() : baseSink;
    int stopIndex = random.nextInt(3000, 6000);
    FAILING_INDEXES.add(random.nextLong(stopIndex));
    FAILING_INDEXES.add(random.nextLong(stopIndex, changes.size()));

    JobClient first = startJob(sink, stopIndex);
    await().atMost(Duration.ofMinutes(2)).until(() -> FAILING_INDEXES.size() == 1);
    waitForCheckpoints(stopIndex);
    stopForRescale(first, random.nextBoolean() ? 1 : 3);
    startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get();

    assertThat(FAILING_INDEXES).isEmpty();
    assertTablesMatchModel();
  }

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
  void keyChangeRemovesTheOldKeyWhileTheInputIsIdle() throws Exception {
    submitJob(
        0,
        List.of(
            new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null),
            new Change(Operation.UPDATE_AFTER, 2, 1L, 5L, null)),
        Mode.UPSERT);

    JobClient job =
        startJob(createSink(ChangelogModelIT::getId).withUpdateTimeout(Duration.ofMillis(300)), 2);

    assertTablesMatchModel();
    job.cancel().get();
  }

  @Test
  void jobWithoutAnUpsertSinkHoldsNoRowAcrossACheckpoint() throws Exception {
    submitJob(0, List.of(new Change(Operation.UPDATE_BEFORE, 1, 0L, 7L, null)), Mode.INCREMENT);

    JobClient job =
        startJob(createSink(ChangelogModelIT::getId).withUpdateTimeout(Duration.ofHours(1)), 1);

    assertTablesMatchModel();
    job.cancel().get();
  }

  /** With 2 values of the selector, each has its own subtask, so no writer sees the conflict. */
  @ParameterizedTest
  @ValueSource(longs = {2, 1000})
  void selectorThatSeparatesTheRowsOfAKeyStopsBeforeTheirCommit(long valueCount) throws Exception {
    configuration.setString("execution.checkpointing.interval", "1000h");
    submitJob(0, RandomChangelog.generateWithTombstones(1, 300), Mode.UPSERT);
    long otherSubtaskKey =
        LongStream.iterate(1, key -> key + 1)
            .filter(key -> computeSubtask(key) != computeSubtask(0))
            .findFirst()
            .orElseThrow();

    JobClient job =
        startJob(createSink(record -> record[0] % valueCount * otherSubtaskKey), Long.MAX_VALUE);

    assertThatThrownBy(() -> job.getJobExecutionResult().get())
        .rootCause()
        .hasMessageContaining("the key selector")
        .hasMessageContaining("the schema's key [id]");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();
  }

  @Test
  void embeddedWriterRefusesACutWithinAnUpdateAndRemainsUsable() throws Exception {
    submitJob(
        0,
        List.of(
            new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null),
            new Change(Operation.UPDATE_AFTER, 1, 1L, 5L, null)),
        Mode.UPSERT);
    ChangeMapper mapper = new ChangeMapper();

    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
        LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.UPDATE_BEFORE, row -> mapper.setColumns(new long[] {0}, row));
      assertThatThrownBy(writer::stageCut).hasMessageContaining("write its UPDATE_AFTER");
      writer.writeRow(Operation.UPDATE_AFTER, row -> mapper.setColumns(new long[] {1}, row));
      Checkpoint checkpoint =
          log.createCheckpoint(log.getInitialCheckpoint(), List.of(writer.stageCut()));
      log.commitCheckpoint(checkpoint);
    }

    assertTablesMatchModel();
  }

  /** Only the last of 300,001 rows has a wrong selector value. */
  @ParameterizedTest
  @ValueSource(longs = {1, 7919})
  void oneMisroutedRowAmongManyKeysStopsBeforeItsCommit(long multiplier) throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    submitJob(0, List.of(), Mode.UPSERT);
    EpochlogSink<Long> sink =
        new EpochlogSink<>(
            fixture.getConfigFile(),
            jobName,
            (KeySelector<Long, Long>) index -> index * multiplier,
            (index, row) -> row.setLong(0, index > 300_000 ? 250_003 : index));

    assertThatThrownBy(() -> writeSequence(300_001, sink))
        .rootCause()
        .hasMessageContaining("the key selector");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();

    writeSequence(300_000, sink);
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(300_000);
  }

  @Test
  void selectorThatSeparatesAKeyAcrossARestoreStops() throws Exception {
    submitJob(
        0,
        LongStream.range(0, 200)
            .mapToObj(index -> new Change(Operation.INSERT, index % 100, index, 5L, null))
            .toList(),
        Mode.UPSERT);
    EpochlogSink<long[]> sink = createSink(record -> record[0] + 1000);
    JobClient first = startJob(sink, 100);
    waitForCheckpoints(100);
    stopForRescale(first, 3);

    assertThatThrownBy(() -> startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get())
        .rootCause()
        .hasMessageContaining("the key selector");
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(100);

    fixture.waitForJob(jobName, job -> job.getBacklogRows() == 0);
    startJob(createSink(ChangelogModelIT::getId).withUncheckedKeySelector(), Long.MAX_VALUE)
        .getJobExecutionResult()
        .get();
    assertTablesMatchModel();
  }

  @Test
  @Tag("oldest-flink")
  void sourceThatStallsWithinAnUpdateFailsTheJobAndLosesNothing() throws Exception {
    configuration.setString("restart-strategy.fixed-delay.attempts", "1");
    submitJob(0, createInterleavedUpdates(), Mode.UPSERT);
    EpochlogSink<long[]> sink = createSink(ChangelogModelIT::getId);
    JobClient first = startJob(sink.withUpdateTimeout(Duration.ofHours(1)), 2);
    waitForCheckpoints(2);
    stopForRescale(first, 3);
    Path checkpointDirectory = fixture.getDirectory().resolve(jobName + "-checkpoints");
    configuration.setString("execution.checkpointing.dir", checkpointDirectory.toUri().toString());
    configuration.setString(
        "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");

    JobClient stalled = startJob(sink.withUpdateTimeout(Duration.ofMillis(300)), 3);

    assertThatThrownBy(() -> stalled.getJobExecutionResult().get(60, TimeUnit.SECONDS))
        .hasStackTraceContaining("withDeleteOnUpdateTimeout()");
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(2);
    try (Stream<Path> files = Files.walk(checkpointDirectory)) {
      Path metadata = files.filter(file -> file.endsWith("_metadata")).findAny().orElseThrow();
      configuration.setString("execution.state-recovery.path", metadata.toUri().toString());
    }
    startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get();
    assertTablesMatchModel();
  }

  @Test
  void inputThatEndsWithinAnUpdateFailsTheJobAndOneThatEndsWithAKeyChangeDoesNot()
      throws Exception {
    configuration.setString("restart-strategy.type", "none");
    configuration.removeKey("execution.checkpointing.interval");
    submitJob(0, createInterleavedUpdates().subList(0, 3), Mode.UPSERT);
    EpochlogSink<long[]> sink = createSink(ChangelogModelIT::getId);

    assertThatThrownBy(() -> startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get())
        .hasStackTraceContaining("until the end of the input");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();

    changes = createInterleavedUpdates();
    startJob(sink, Long.MAX_VALUE).getJobExecutionResult().get();
    assertTablesMatchModel();
  }

  /** The source waits for a checkpoint after each UPDATE_BEFORE, so the counts never balance. */
  @Test
  @Tag("oldest-flink")
  void keyChangesThatEveryBarrierSplitsFailNoJob() throws Exception {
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
        .sinkTo(createSink(ChangelogModelIT::getId).withUpdateTimeout(Duration.ofMillis(500)));
    environment.execute();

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

    startJob(createSink(ChangelogModelIT::getId), Long.MAX_VALUE).getJobExecutionResult().get();

    fixture.waitForJob(jobName, job -> job.getSavedRows() == 2 && job.getBacklogRows() == 0);
    assertThat(fixture.queryValues("keyless", "SELECT version FROM events ORDER BY _seq"))
        .containsExactly(1L, 2L);
  }

  @Test
  void filteredUpdateIsADeleteWithTheOption() throws Exception {
    submitJob(0, List.of(new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null)), Mode.UPSERT);

    JobClient job =
        startJob(
            createSink(ChangelogModelIT::getId)
                .withUpdateTimeout(Duration.ofMillis(300))
                .withDeleteOnUpdateTimeout(),
            1);

    assertTablesMatchModel();
    job.cancel().get();
  }

  @Test
  void embeddedWriterRefusesACutBetweenInterleavedUpdates() throws Exception {
    submitJob(0, createInterleavedUpdates(), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogWriter writer = log.openWriter()) {
      writeChanges(writer, 0, 1, 2);
      assertThatThrownBy(writer::stageCut).hasMessageContaining("write its UPDATE_AFTER");
      writeChanges(writer, 3, 4, 5);
      commitCuts(log, log.getInitialCheckpoint(), writer);
    }

    assertTablesMatchModel();
  }

  @Test
  void checkpointOfSeveralWritersRefusesAnOpenUpdateAndAcceptsAKeyChange() throws Exception {
    submitJob(0, createInterleavedUpdates(), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
        LogWriter second = log.openWriter(log.getVnodes().getPart(1, 2))) {
      writeChanges(first, 0, 1, 2);
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> commitCuts(log, log.getInitialCheckpoint(), first, second))
            .hasMessageContaining("write its UPDATE_AFTER");
      }
      writeChanges(first, 3, 4);
      writeChanges(second, 5);
      commitCuts(log, log.getInitialCheckpoint(), first, second);
    }

    assertTablesMatchModel();
  }

  @Test
  void embeddedWritersRefuseAKeyInTwoVnodes() throws Exception {
    submitJob(0, List.of(new Change(Operation.INSERT, 1, 1L, 5L, null)), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.INSERT, 3, row -> row.setLong(0, 1));
      writer.writeRow(Operation.INSERT, 4, row -> row.setLong(0, 1));
      assertThatThrownBy(writer::stageCut).hasMessageContaining("several vnodes");
    }
    try (LogClient log = connectClient();
        LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
        LogWriter second = log.openWriter(log.getVnodes().getPart(1, 2))) {
      writeChanges(first, 0);
      writeChanges(second, 0);
      assertThatThrownBy(() -> commitCuts(log, log.getInitialCheckpoint(), first, second))
          .hasMessageContaining("several vnodes");
    }
  }

  @Test
  void writersOfTwoClientsRefuseAKeyInTwoVnodes() throws Exception {
    submitJob(0, List.of(new Change(Operation.INSERT, 1, 1L, 5L, null)), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogClient other = connectClient();
        LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
        LogWriter second = other.openWriter(log.getVnodes().getPart(1, 2))) {
      writeChanges(first, 0);
      writeChanges(second, 0);
      ExpectedFailure.assertFailsWith(
          "Expecting code to raise a throwable",
          () ->
              assertThatThrownBy(() -> commitCuts(log, log.getInitialCheckpoint(), first, second))
                  .hasMessageContaining("several vnodes"));
    }
  }

  @Test
  void embeddedWriterRefusesToHashKeysIntoAChangedRange() throws Exception {
    submitJob(
        0,
        List.of(
            new Change(Operation.INSERT, 1, 1L, 5L, null),
            new Change(Operation.INSERT, 1, 2L, 6L, null)),
        Mode.UPSERT);
    Checkpoint stored;
    try (LogClient log = connectClient();
        LogWriter writer = log.openWriter()) {
      writeChanges(writer, 0);
      stored = commitCuts(log, log.getInitialCheckpoint(), writer);
    }

    try (LogClient log = connectClient()) {
      log.restoreCheckpoint(stored);
      try (LogWriter writer = log.openWriter(log.getVnodes().getPart(0, 2))) {
        assertThatThrownBy(() -> writeChanges(writer, 0))
            .hasMessageContaining("pass each key's vnode");
      }
      try (LogWriter writer = log.openWriter()) {
        writeChanges(writer, 1);
        commitCuts(log, stored, writer);
      }
    }

    assertTablesMatchModel();
  }

  /** Returns an update of key 2 within one of key 1, and then a change of key 3 to key 4. */
  private static List<Change> createInterleavedUpdates() {
    return List.of(
        new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null),
        new Change(Operation.UPDATE_BEFORE, 2, 0L, 0L, null),
        new Change(Operation.UPDATE_AFTER, 2, 1L, 5L, null),
        new Change(Operation.UPDATE_AFTER, 1, 1L, 6L, null),
        new Change(Operation.UPDATE_BEFORE, 3, 0L, 0L, null),
        new Change(Operation.UPDATE_AFTER, 4, 1L, 7L, null));
  }
}
