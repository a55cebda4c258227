package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.row.Operation;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.RandomChangelog;
import io.epochlog.testing.RandomChangelog.Change;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.util.function.SerializableFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Key selectors that do or do not select the schema's key. */
@Timeout(300)
class KeySelectorIT extends ChangelogFixture {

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
    startJob(createSink(ChangelogFixture::getId).withUncheckedKeySelector(), Long.MAX_VALUE)
        .getJobExecutionResult()
        .get();
    assertTablesMatchModel();
  }

  @Test
  void newRunCannotChangeTheSelectorUnderShards() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    submitShardedJob();
    writeSequence(100, createStatelessSink(id -> id));

    assertThatThrownBy(() -> writeSequence(100, createStatelessSink(id -> id.toString())))
        .hasStackTraceContaining("keep the former key selector");
    configuration.setString("execution.checkpointing.interval", "100ms");
    assertThatThrownBy(() -> writeSequence(100, createStatelessSink(id -> id.toString())))
        .hasStackTraceContaining("keep the former key selector");

    writeSequence(100, createStatelessSink(id -> id));
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(200);
  }

  private EpochlogSink<Long> createStatelessSink(SerializableFunction<Long, Object> selectKey) {
    return new EpochlogSink<Long>(
            fixture.getConfigFile(),
            jobName,
            (KeySelector<Long, Integer>) id -> selectKey.apply(id).hashCode(),
            (id, row) -> row.setLong(0, id))
        .withStartWithoutState();
  }
}
