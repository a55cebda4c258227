package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.connector.flink.source.EpochlogSource;
import io.epochlog.core.row.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.util.Collector;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The watermark behind a source with two subtasks. A record is its event time. */
@Timeout(300)
@Tag("oldest-flink")
class SourceWatermarkIT {
  private static final int FIRST_VNODE = 0;
  private static final int LAST_VNODE = 255;
  private static final long OTHER_SOURCE_TIME = 1_000_000;
  private static final AtomicLong ROW_COUNT = new AtomicLong();
  private static final AtomicLong LATE_ROW_COUNT = new AtomicLong();
  private static final AtomicLong PASSED_TIME = new AtomicLong();
  private static final WatermarkStrategy<Long> STRATEGY =
      WatermarkStrategy.<Long>forMonotonousTimestamps()
          .withTimestampAssigner((time, timestamp) -> time);

  @AutoClose private static LogFixture fixture;

  private final Configuration configuration = LogFixture.createFlinkConfiguration();
  @AutoClose private LogClient log;
  private String jobName;
  private Checkpoint lastCheckpoint;
  private JobClient job;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @BeforeEach
  void submitJob() throws IOException {
    List.of(ROW_COUNT, LATE_ROW_COUNT, PASSED_TIME).forEach(counter -> counter.set(0));
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {key: [id], columns: [{name: id, type: int64}, {name: time, type: int64}]}
            sinks: [{name: reader, type: consumer}]
            """);
    log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
    lastCheckpoint = log.getInitialCheckpoint();
    log.restoreCheckpoint(lastCheckpoint);
  }

  /** The first subtask has no rows at first, and then needs longer than the second. */
  @Test
  void subtaskThatResumesAfterAnIdleTimeoutHasNoLateRows() throws Exception {
    configuration.setString("execution.checkpointing.interval", "1000h");
    configuration.setString("execution.checkpointing.min-pause", "1000h");
    try (LogWriter writer = log.openWriter()) {
      writeRows(writer, LAST_VNODE, 1000, 2000);
      commitEpoch(writer);
      startJob(STRATEGY.withIdleness(Duration.ofMillis(100)));
      waitUntil(() -> PASSED_TIME.get() >= 1000);

      writeRows(writer, FIRST_VNODE, LongStream.range(3000, 3100).toArray());
      writeRows(writer, LAST_VNODE, 5000);
      commitEpoch(writer);
      waitUntil(() -> PASSED_TIME.get() >= 3099 && ROW_COUNT.get() == 103);
    }
    cancelJob();

    assertThat(LATE_ROW_COUNT).hasValue(0);
  }

  /** The other source has ended, so only this one holds the watermark. */
  @Test
  void idleSourceReleasesTheWatermarkOfAnother() throws Exception {
    try (LogWriter writer = log.openWriter()) {
      writeRows(writer, LAST_VNODE, 1000);
      commitEpoch(writer);
    }

    startJob(STRATEGY.withIdleness(Duration.ofMillis(100)), /* hasOtherSource= */ true);
    waitUntil(() -> PASSED_TIME.get() == OTHER_SOURCE_TIME);
    cancelJob();
  }

  /** The first subtask waits at the order barrier with the lowest watermark. */
  @Test
  void alignedSubtasksPassAnOrderBarrier() throws Exception {
    try (LogWriter writer = log.openWriter()) {
      writeRows(writer, FIRST_VNODE, 1);
      for (long time = 1000; time <= 5000; time += 1000) {
        writeRows(writer, LAST_VNODE, LongStream.range(time, time + 20).toArray());
        commitEpoch(writer);
      }
    }
    lastCheckpoint = log.fetchLastCheckpoint();
    try (LogWriter writer = log.openWriter()) {
      writeRows(writer, FIRST_VNODE, 2, 6000);
      commitEpoch(writer);
    }

    startJob(
        STRATEGY.withWatermarkAlignment("group", Duration.ofMillis(100), Duration.ofMillis(20)));
    waitUntil(() -> PASSED_TIME.get() >= 5018 && ROW_COUNT.get() == 103);
    cancelJob();

    assertThat(LATE_ROW_COUNT).hasValue(0);
  }

  @Test
  void watermarkAdvancesAfterARestore() throws Exception {
    try (LogWriter writer = log.openWriter()) {
      for (long time = 1000; time <= 2000; time += 1000) {
        writeRows(writer, FIRST_VNODE, time, time + 1);
        writeRows(writer, LAST_VNODE, time, time + 1);
        commitEpoch(writer);
        startJob(STRATEGY);
        long expectedTime = time;
        waitUntil(() -> PASSED_TIME.get() >= expectedTime);
        configuration.setString("execution.state-recovery.path", fixture.stopWithSavepoint(job));
      }
    }

    assertThat(ROW_COUNT).hasValue(8);
    assertThat(LATE_ROW_COUNT).hasValue(0);
  }

  private static void writeRows(LogWriter writer, int vnode, long... times)
      throws InterruptedException {
    for (long time : times) {
      writer.writeRow(Operation.INSERT, vnode, row -> row.setLong(0, vnode).setLong(1, time));
    }
  }

  private void commitEpoch(LogWriter writer) throws InterruptedException {
    lastCheckpoint = log.createCheckpoint(lastCheckpoint, List.of(writer.stageCut()));
    log.commitCheckpoint(lastCheckpoint);
  }

  private void startJob(WatermarkStrategy<Long> strategy) throws Exception {
    startJob(strategy, /* hasOtherSource= */ false);
  }

  private void startJob(WatermarkStrategy<Long> strategy, boolean hasOtherSource) throws Exception {
    configuration.setString("pipeline.auto-watermark-interval", "20ms");
    configuration.setString("restart-strategy.type", "none");
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(2, configuration);
    DataStream<Long> times =
        environment
            .fromSource(
                new EpochlogSource<>(
                    fixture.getConsumerConfigFile(),
                    jobName,
                    "reader",
                    Types.LONG,
                    (rows, index) -> rows.getColumn(1).getLong(index)),
                strategy,
                "log")
            .uid("source");
    (hasOtherSource ? times.union(environment.fromData(OTHER_SOURCE_TIME)) : times)
        .filter(SourceWatermarkIT::delayRow)
        .keyBy(time -> 0)
        .process(new LatenessCheck())
        .uid("check")
        .sinkTo(new DiscardingSink<>());
    job = environment.executeAsync();
  }

  /** Returns once the tasks have ended, so that they change no counter of the next test. */
  private void cancelJob() {
    CompletableFuture<?> result = job.getJobExecutionResult();
    job.cancel().join();
    assertThat(catchThrowable(result::join)).isNotNull();
  }

  private static boolean delayRow(long time) {
    LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    return true;
  }

  private void waitUntil(BooleanSupplier condition) {
    CompletableFuture<?> result = job.getJobExecutionResult();
    await().atMost(Duration.ofMinutes(1)).until(() -> result.isDone() || condition.getAsBoolean());
    assertThat(result.getNow(null)).isNull();
  }

  /** Counts the rows, and records the highest event time that the watermark has reached. */
  private static final class LatenessCheck extends KeyedProcessFunction<Integer, Long, Long> {
    private static final long serialVersionUID = 1L;

    @Override
    public void processElement(Long time, Context context, Collector<Long> output) {
      if (time <= context.timerService().currentWatermark()) {
        LATE_ROW_COUNT.incrementAndGet();
      }
      ROW_COUNT.incrementAndGet();
      context.timerService().registerEventTimeTimer(time);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Long> output) {
      PASSED_TIME.accumulateAndGet(time, Math::max);
    }
  }
}
