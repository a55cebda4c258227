package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.connector.flink.source.EpochlogSource;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The state of a source or of its reader outlives a restore of the whole cluster. */
@Timeout(300)
class SourceClusterRestoreIT {
  private static final int EPOCH_ROW_COUNT = 20_000;

  /** A job with this delay cannot finish its part of an epoch within the test's timeout. */
  private static final Duration ROW_DELAY = Duration.ofMillis(50);

  private static final Queue<Long> EMITTED_IDS = new ConcurrentLinkedQueue<>();

  @AutoClose private static LogFixture fixture;

  private final Configuration configuration = LogFixture.createFlinkConfiguration();
  private String jobName;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @BeforeEach
  void submitJob() throws IOException {
    EMITTED_IDS.clear();
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {key: [id], columns: [{name: id, type: int64}]}
            sinks: [{name: local, type: sqlite, path: %s.db, table: t}, {name: reader, type: consumer}]
            """
                .formatted(fixture.getNextJobName()));
  }

  @Test
  void refusesAStateWithinTheFirstDiscardedEpoch() throws Exception {
    commitEpoch(-1, 1);
    Path backup = fixture.backUpCluster();
    commitEpoch(0, EPOCH_ROW_COUNT);
    stopWithinEpoch();
    fixture.restoreCluster(backup);
    commitEpoch(EPOCH_ROW_COUNT, EPOCH_ROW_COUNT);
    EMITTED_IDS.clear();

    CompletableFuture<?> result = startJob(Duration.ZERO).getJobExecutionResult();

    await().atMost(Duration.ofMinutes(2)).until(() -> result.isDone() || !EMITTED_IDS.isEmpty());
    assertThat(EMITTED_IDS).isEmpty();
    assertThatThrownBy(result::join).hasStackTraceContaining("the coordinators have lost");
  }

  @Test
  void continuesWithinAnEpochThatTheBackupHas() throws Exception {
    commitEpoch(0, EPOCH_ROW_COUNT);
    Path backup = fixture.backUpCluster();
    commitEpoch(-1, 1);
    stopWithinEpoch();
    fixture.restoreCluster(backup);
    commitEpoch(EPOCH_ROW_COUNT, EPOCH_ROW_COUNT);

    configuration.setString("parallelism.default", "3");
    JobClient job = startJob(Duration.ZERO);
    await().atMost(Duration.ofMinutes(2)).until(() -> EMITTED_IDS.size() >= 2 * EPOCH_ROW_COUNT);
    fixture.stopWithSavepoint(job);

    assertThat(EMITTED_IDS.stream().sorted())
        .isEqualTo(LongStream.range(0, 2 * EPOCH_ROW_COUNT).boxed().toList());
  }

  /** Both histories have the same sequences, so no later reader would notice a gap. */
  @Test
  void newReaderCommitsNoBarrierOfADiscardedEpoch() throws Exception {
    Path backup = fixture.backUpCluster();
    commitEpoch(0, 1);
    Barrier discarded = readFirstBarrier();
    fixture.restoreCluster(backup);
    commitEpoch(0, 1);
    commitEpoch(1, 1);

    try (LogReader reader = openReader()) {
      assertThatThrownBy(() -> reader.commitBarrier(discarded))
          .isInstanceOfSatisfying(
              RpcException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.FENCED));
    }

    assertThat(fixture.readRows(jobName, "reader")).hasSize(2);
    Barrier saved = readFirstBarrier();
    try (LogReader reader = openReader()) {
      reader.commitBarrier(saved);
    }
    assertThat(fixture.readRows(jobName, "reader")).hasSize(1);
  }

  private LogReader openReader() throws InterruptedException {
    return LogReader.open(
        ReaderConfig.create(Path.of(fixture.getConsumerConfigFile()), jobName, "reader"));
  }

  private Barrier readFirstBarrier() throws InterruptedException {
    List<Barrier> barriers = new ArrayList<>();
    LogReader.Handler handler =
        new LogReader.Handler() {
          @Override
          public void handleRows(RowBatch rows) {}

          @Override
          public void handleBarrier(Barrier barrier) {
            barriers.add(barrier);
          }
        };
    try (LogReader reader = openReader()) {
      while (barriers.isEmpty()) {
        reader.pollRows(Duration.ofSeconds(1), handler);
      }
    }
    return barriers.get(0);
  }

  private void commitEpoch(long firstId, int rowCount) throws InterruptedException {
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
        LogWriter writer = log.openWriter()) {
      for (int index = 0; index < rowCount; index++) {
        long id = firstId + index;
        writer.writeRow(Operation.INSERT, row -> row.setLong(0, id));
      }
      log.commitCheckpoint(
          log.createCheckpoint(log.fetchLastCheckpoint(), List.of(writer.stageCut())));
    }
  }

  private void stopWithinEpoch() throws Exception {
    JobClient job = startJob(ROW_DELAY);
    await().atMost(Duration.ofMinutes(2)).until(() -> EMITTED_IDS.size() > 10);
    configuration.setString("execution.state-recovery.path", fixture.stopWithSavepoint(job));
  }

  private JobClient startJob(Duration rowDelay) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    EpochlogSource<Long> source =
        new EpochlogSource<>(
            fixture.getConsumerConfigFile(),
            jobName,
            "reader",
            Types.LONG,
            (rows, index) -> rows.getColumn(0).getLong(index));
    environment
        .fromSource(source, WatermarkStrategy.noWatermarks(), "log")
        .uid("log")
        .filter(
            id -> {
              Thread.sleep(rowDelay.toMillis());
              return EMITTED_IDS.add(id);
            })
        .sinkTo(new DiscardingSink<>());
    return environment.executeAsync();
  }
}
