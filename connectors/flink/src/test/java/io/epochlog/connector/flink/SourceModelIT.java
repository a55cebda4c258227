package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.connector.flink.source.EpochlogSource;
import io.epochlog.core.row.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The source's rows against the written ones, with checkpoints that lie within epochs. */
@Timeout(300)
@Tag("oldest-flink")
class SourceModelIT {
  private static final int KEY_COUNT = 100;
  private static final int EPOCH_COUNT = 3;
  private static final int ROWS_PER_EPOCH = 20_000;
  private static final Map<Long, Long> SEEN_COUNTS = new ConcurrentHashMap<>();
  private static final AtomicBoolean FAILS_NEXT_ROW = new AtomicBoolean();
  private static final AtomicInteger ALIGNED_ROW_COUNT = new AtomicInteger();

  private final Configuration configuration = LogFixture.createFlinkConfiguration();
  @AutoClose private LogFixture fixture;
  private String jobName;

  @Test
  void emitsEachRowOnceThroughFailuresAndRescales() throws Exception {
    Random random = new Random(1);
    fixture = new LogFixture();
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {key: [id], columns: [{name: id, type: int64}, {name: total, type: int64}]}
            sinks:
              - {name: local, type: sqlite, path: rows.db, table: events}
              - {name: reader, type: consumer, query: SELECT * FROM log WHERE total > 0}
            """);
    Map<Long, Long> expectedCounts = writeEpochs(random);

    List<String> savepoints = new ArrayList<>();
    for (int parallelism : new int[] {2, 3, 1}) {
      JobClient job = startJob(parallelism);
      waitForRows(job, getSeenRowCount() + 2000 + random.nextInt(3000));
      if (parallelism == 3) {
        // A new column ends the readers within an epoch.
        fixture.updateJob(jobName, "type: int64}]}", "type: int64}, {name: note, type: string}]}");
        assertThat(fixture.getJob(jobName).getSpec().getSchema().getColumnsCount()).isEqualTo(3);
      }
      // Each subtask is a failover region, so the others continue.
      FAILS_NEXT_ROW.set(true);
      waitForRows(job, getSeenRowCount() + 4000 + random.nextInt(3000));
      savepoints.add(fixture.stopWithSavepoint(job));
      configuration.setString("execution.state-recovery.path", Iterables.getLast(savepoints));
    }
    JobClient job = startJob(4);
    waitForRows(job, EPOCH_COUNT * ROWS_PER_EPOCH);
    fixture.waitForJob(jobName, status -> status.getBacklogRows() == 0);
    job.cancel().get();

    assertThat(SEEN_COUNTS).isEqualTo(expectedCounts);
    configuration.setString("execution.state-recovery.path", savepoints.get(0));
    assertThatThrownBy(() -> startJob(2).getJobExecutionResult().get())
        .hasStackTraceContaining("Restore the newest checkpoint or savepoint");
  }

  /** Subtask 0 is still in the first file when the other has read all that the job had. */
  @Test
  void allSubtasksReadTheInputThatAnUpdateAddsToAFinishedJob() throws Exception {
    fixture = new LogFixture();
    jobName = "files";
    Path directory = Files.createDirectory(fixture.getDirectory().resolve("input"));
    writeFile(directory.resolve("1.json"), 0);
    submitFileJob(directory, "");
    fixture.waitForJob(jobName, status -> status.getSavedRows() == KEY_COUNT);
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(2, configuration);
    environment
        .fromSource(createSource(), WatermarkStrategy.noWatermarks(), "log")
        .map(new FirstSubtaskGate())
        .sinkTo(new DiscardingSink<>());
    JobClient job = environment.executeAsync();
    await().atMost(Duration.ofMinutes(2)).until(() -> !FirstSubtaskGate.SEEN_IDS.isEmpty());

    writeFile(directory.resolve("2.json"), KEY_COUNT);
    fixture.updateJob(jobName, "1GiB", "2GiB");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> FirstSubtaskGate.SEEN_IDS.stream().anyMatch(id -> id >= KEY_COUNT));
    FirstSubtaskGate.OPENING.countDown();
    job.getJobExecutionResult().get();

    assertThat(FirstSubtaskGate.SEEN_IDS).hasSize(2 * KEY_COUNT);
  }

  /** Only one subtask has rows after the first file, and their event times exceed the drift. */
  @Test
  void sourceWithWatermarkAlignmentEndsWithItsInput() throws Exception {
    fixture = new LogFixture();
    jobName = "files";
    Path directory = Files.createDirectory(fixture.getDirectory().resolve("input"));
    writeFile(directory.resolve("1.json"), 0);
    Files.write(
        directory.resolve("2.json"),
        IntStream.rangeClosed(1, 4 * KEY_COUNT)
            .mapToObj("{\"id\": 0, \"total\": %d000}"::formatted)
            .toList());
    submitFileJob(directory, ", rows_per_second: " + KEY_COUNT);
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(2, configuration);
    WatermarkStrategy<long[]> strategy =
        WatermarkStrategy.<long[]>forMonotonousTimestamps()
            .withTimestampAssigner((row, timestamp) -> row[1])
            .withWatermarkAlignment("group", Duration.ofSeconds(1), Duration.ofMillis(50));
    environment
        .fromSource(createSource(), strategy, "log")
        .map(row -> ALIGNED_ROW_COUNT.incrementAndGet())
        .sinkTo(new DiscardingSink<>());

    environment.executeAsync().getJobExecutionResult().get(2, TimeUnit.MINUTES);

    assertThat(ALIGNED_ROW_COUNT).hasValue(5 * KEY_COUNT);
  }

  private void submitFileJob(Path directory, String sourceOptions) throws IOException {
    fixture.submitJobFile(
        Files.writeString(
            fixture.getDirectory().resolve("files.yaml"),
            """
            name: files
            parallelism: 1
            vnodes: 256
            backlog_cap: 1GiB
            schema: {key: [id], columns: [{name: id, type: int64}, {name: total, type: int64}]}
            source: {type: file, path: '%s/*.json'%s}
            sinks: [{name: reader, type: consumer}]
            """
                .formatted(directory, sourceOptions)));
  }

  private static void writeFile(Path file, int firstId) throws IOException {
    Files.write(
        file,
        IntStream.range(firstId, firstId + KEY_COUNT)
            .mapToObj("{\"id\": %d, \"total\": 1}"::formatted)
            .toList());
  }

  /** A row's total counts the rows of its key, or is 0 in a row that the consumer filters out. */
  private Map<Long, Long> writeEpochs(Random random) throws InterruptedException {
    Map<Long, Long> counts = new HashMap<>();
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName)) {
      Checkpoint last = log.getInitialCheckpoint();
      log.restoreCheckpoint(last);
      try (LogWriter writer = log.openWriter()) {
        for (int index = 1; index <= EPOCH_COUNT * ROWS_PER_EPOCH; index++) {
          long key = random.nextInt(1 + random.nextInt(KEY_COUNT));
          for (long total : new long[] {0, counts.merge(key, 1L, Long::sum)}) {
            writer.writeRow(Operation.INSERT, row -> row.setLong(0, key).setLong(1, total));
          }
          if (index % ROWS_PER_EPOCH == 0) {
            last = log.createCheckpoint(last, List.of(writer.stageCut()));
            log.commitCheckpoint(last);
          }
        }
      }
    }
    return counts;
  }

  private JobClient startJob(int parallelism) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(parallelism, configuration);
    environment
        .fromSource(createSource(), WatermarkStrategy.noWatermarks(), "log")
        .uid("source")
        .map(new CountCheck())
        .uid("check")
        .sinkTo(new DiscardingSink<>());
    return environment.executeAsync();
  }

  private EpochlogSource<long[]> createSource() {
    return new EpochlogSource<>(
        fixture.getConsumerConfigFile(),
        jobName,
        "reader",
        PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO,
        (rows, index) ->
            new long[] {rows.getColumn(0).getLong(index), rows.getColumn(1).getLong(index)});
  }

  private static long getSeenRowCount() {
    return SEEN_COUNTS.values().stream().mapToLong(Long::longValue).sum();
  }

  private static void waitForRows(JobClient job, long rowCount) {
    CompletableFuture<?> result = job.getJobExecutionResult();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                result.isDone()
                    || getSeenRowCount() >= Math.min(rowCount, EPOCH_COUNT * ROWS_PER_EPOCH));
    assertThat(result.getNow(null)).isNull();
  }

  private static final class FirstSubtaskGate extends RichMapFunction<long[], Long> {
    static final CountDownLatch OPENING = new CountDownLatch(1);
    static final Set<Long> SEEN_IDS = ConcurrentHashMap.newKeySet();
    private static final long serialVersionUID = 1L;

    @Override
    public Long map(long[] row) throws InterruptedException {
      if (getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() == 0) {
        OPENING.await();
      }
      SEEN_IDS.add(row[0]);
      return row[0];
    }
  }

  /** Ends the job at a row that is missing, repeated or out of order. */
  private static final class CountCheck implements MapFunction<long[], Long>, CheckpointedFunction {
    private static final long serialVersionUID = 1L;

    private final HashMap<Long, Long> counts = new HashMap<>();
    private transient ListState<long[]> state;

    @Override
    public void initializeState(FunctionInitializationContext context) throws Exception {
      state =
          context
              .getOperatorStateStore()
              .getUnionListState(new ListStateDescriptor<>("counts", long[].class));
      state.get().forEach(entry -> counts.merge(entry[0], entry[1], Math::max));
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws Exception {
      state.update(counts.keySet().stream().map(key -> new long[] {key, counts.get(key)}).toList());
    }

    @Override
    public Long map(long[] row) {
      LockSupport.parkNanos(200_000);
      checkState(!FAILS_NEXT_ROW.getAndSet(false), "injected fault");
      long expected = counts.merge(row[0], 1L, Long::sum);
      if (row[1] != expected) {
        throw new SuppressRestartsException(
            new AssertionError(
                "key %d has row %d; expected %d".formatted(row[0], row[1], expected)));
      }
      return SEEN_COUNTS.merge(row[0], expected, Math::max);
    }
  }
}
