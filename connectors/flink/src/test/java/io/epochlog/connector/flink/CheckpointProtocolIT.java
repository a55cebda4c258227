package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.StagedCut;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.JobStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.CheckpointListener;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Aborted checkpoints, lost completion notices and savepoints, with Flink in this JVM. */
@Timeout(300)
class CheckpointProtocolIT {
  private static final AtomicInteger FAULT_COUNT = new AtomicInteger();
  private static final AtomicInteger ABORT_COUNT = new AtomicInteger();
  private static LogFixture fixture;

  private final Configuration configuration = LogFixture.createFlinkConfiguration();
  private String jobName;

  @BeforeAll
  static void startCluster() throws IOException {
    String flinkVersion = EnvironmentInformation.getVersion();
    assertThat(flinkVersion).isEqualTo(System.getProperty("expected.flink.version", flinkVersion));
    fixture = new LogFixture();
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @BeforeEach
  void submitJob() throws IOException {
    jobName = fixture.submitJob();
    FAULT_COUNT.set(0);
  }

  @Test
  void rowsOfAbortedCheckpointsBelongToTheNext() throws Exception {
    configuration.setString("execution.checkpointing.timeout", "1s");
    configuration.setString("execution.checkpointing.tolerable-failed-checkpoints", "1000");

    startJob(
            6000,
            2000,
            events -> events.map(new StallOneSubtask()).sinkTo(createSink().withPartitionedInput()))
        .getJobExecutionResult()
        .get();

    assertThat(ABORT_COUNT.get()).isPositive();
    fixture.assertExactOutput(jobName, 6000);
  }

  @Test
  @Tag("oldest-flink")
  void failuresAtCompletionAndAtTheEndOfInputLoseNothing() throws Exception {
    configuration.setString("execution.checkpointing.unaligned.enabled", "true");

    startJob(
            4000,
            2000,
            events ->
                events
                    .transform("faults", events.getType(), new FailRepeatedly())
                    .sinkTo(createSink()))
        .getJobExecutionResult()
        .get();

    assertThat(FAULT_COUNT.get()).isEqualTo(4);
    fixture.assertExactOutput(jobName, 4000);
  }

  @Test
  void savepointWithAPendingCommitIsRestoredOnceAndThenRefused() throws Exception {
    // No checkpoint follows the savepoint, so Flink never sends a completion notice for its rows.
    configuration.setString("execution.checkpointing.interval", "1000h");
    configuration.setString("execution.checkpointing.min-pause", "1000h");
    JobClient first = startJob(4000, 200, events -> events.sinkTo(createSink()).uid("sink"));
    String savepoint =
        await()
            .atMost(Duration.ofMinutes(2))
            .ignoreExceptions()
            .until(
                () ->
                    first
                        .triggerSavepoint(
                            fixture.getDirectory().toUri().toString(),
                            SavepointFormatType.CANONICAL)
                        .get(),
                path -> fixture.getJob(jobName).getStagedRows() > 0);
    first.cancel().get();
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();

    configuration.removeKey("execution.checkpointing.min-pause");
    configuration.setString("execution.checkpointing.interval", "100ms");
    configuration.setString("execution.state-recovery.path", savepoint);
    configuration.setString("parallelism.default", "3");
    startJob(4000, 4000, events -> events.sinkTo(createSink()).uid("sink"))
        .getJobExecutionResult()
        .get();
    fixture.assertExactOutput(jobName, 4000);

    assertJobFails(
        events -> events.sinkTo(createSink()).uid("sink"),
        "restore the newest checkpoint or savepoint");
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(4000);
  }

  @Test
  @Tag("oldest-flink")
  void startWithoutStateNeedsConsentOnceTheLogHasRows() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    configuration.setString("execution.runtime-mode", "BATCH");
    startJob(100, 100_000, events -> events.sinkTo(createSink())).getJobExecutionResult().get();

    assertJobFails(events -> events.sinkTo(createSink()), "the sink has no state");
    startJob(100, 100_000, events -> events.sinkTo(createSink().withStartWithoutState()))
        .getJobExecutionResult()
        .get();

    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(200);
  }

  @Test
  void batchSchedulerDoesNotDivideTheKeysByDataVolume() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    configuration.setString("execution.runtime-mode", "BATCH");
    configuration.setString("restart-strategy.type", "none");
    configuration.setString("execution.batch.adaptive.auto-parallelism.max-parallelism", "16");
    configuration.setString(
        "execution.batch.adaptive.auto-parallelism.avg-data-volume-per-task", "48kb");

    startJob(6000, 100_000, events -> events.sinkTo(createSink())).getJobExecutionResult().get();

    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(6000);
  }

  @Test
  void inputThatIsNotPartitionedByKeyIsRefused() {
    configuration.setString("restart-strategy.type", "none");

    assertJobFails(
        events -> events.rebalance().sinkTo(createSink().withPartitionedInput()),
        "remove withPartitionedInput()");
  }

  @Test
  void jobWithoutAFinalCheckpointIsRefused() {
    configuration.setString("execution.checkpointing.checkpoints-after-tasks-finish", "false");

    assertJobFails(events -> events.sinkTo(createSink()), "without committing its last rows");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();
  }

  @Test
  @Tag("oldest-flink")
  void atLeastOnceModeIsRefusedInCodeAndInTheConfiguration() {
    assertJobFails(
        events -> {
          events.sinkTo(createSink());
          events
              .getExecutionEnvironment()
              .enableCheckpointing(100, CheckpointingMode.AT_LEAST_ONCE);
        },
        "execution.checkpointing.mode is AT_LEAST_ONCE");
    configuration.setString("execution.checkpointing.mode", "at_least_once");
    assertJobFails(events -> events.sinkTo(createSink()), "set it to EXACTLY_ONCE");

    assertLogIsEmpty();
  }

  @Test
  void savepointWithoutCheckpointingIsDeclinedAndTheJobContinues() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");
    JobClient job = startJob(50_000, 200, events -> events.sinkTo(createSink()));
    String directory = fixture.getDirectory().toUri().toString();

    // Flink itself declines a savepoint until all tasks are running.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () -> job.triggerSavepoint(directory, SavepointFormatType.CANONICAL).get())
                    .hasStackTraceContaining("checkpointing is disabled"));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              assertThatThrownBy(
                      () -> job.triggerSavepoint(directory, SavepointFormatType.CANONICAL).get())
                  .hasStackTraceContaining("checkpointing is disabled");
              return fixture.getJob(jobName).getStagedRows() > 0;
            });
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();

    configuration.setString(
        "execution.state-recovery.path",
        job.stopWithSavepoint(false, directory, SavepointFormatType.CANONICAL).get());
    assertThat(fixture.getJob(jobName).getSavedRows()).isPositive();
    startJob(50_000, 1_000_000, events -> events.sinkTo(createSink()))
        .getJobExecutionResult()
        .get();
    fixture.assertExactOutput(jobName, 50_000);
  }

  @Test
  @Tag("oldest-flink")
  void boundedSourceWithoutCheckpointingCommitsAtItsEnd() throws Exception {
    configuration.removeKey("execution.checkpointing.interval");

    startJob(1000, 100_000, events -> events.sinkTo(createSink())).getJobExecutionResult().get();

    fixture.assertExactOutput(jobName, 1000);
  }

  @Test
  void jobWithoutCheckpointingFailsAtTheStagingLimitAndOneWithItPasses() throws Exception {
    jobName = fixture.submitJob("1MiB");
    configuration.removeKey("execution.checkpointing.interval");

    assertThatThrownBy(() -> writeIncompressibleRows(500_000))
        .rootCause()
        .hasMessageContaining("staged rows without a commit");
    assertThat(fixture.getJob(jobName).getStagedBytes()).isLessThan(5 << 20);

    configuration.setString("execution.checkpointing.interval", "1000h");
    writeIncompressibleRows(500_000);
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(500_000);
    fixture.dropJob(jobName);
  }

  @Test
  void embeddedWriterThatNeverCommitsBlocksUntilItsCommit() throws Exception {
    jobName = fixture.submitJob("1MiB");
    AtomicReference<StagedCut> lastSegment = new AtomicReference<>();
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
        LogWriter writer = log.openWriter()) {
      FutureTask<?> writing =
          new FutureTask<>(
              () -> {
                Random random = new Random(1);
                for (int rowCount = 1; rowCount <= 160_000; rowCount++) {
                  writer.writeRow(
                      Operation.INSERT,
                      row -> row.setLong(0, random.nextLong()).setLong(1, random.nextLong()));
                  if (rowCount % 10_000 == 0) {
                    lastSegment.set(writer.stageCut());
                  }
                }
                return null;
              });
      new Thread(writing).start();

      JobStatus blocked =
          fixture.waitForJob(jobName, job -> !job.getLastError().isEmpty() || writing.isDone());
      assertThat(blocked.getLastError()).contains("staged rows without a commit");
      assertThat(blocked.getStagedBytes()).isLessThan(2_400_000);

      log.commitCheckpoint(
          log.createCheckpoint(log.getInitialCheckpoint(), List.of(lastSegment.get())));
      writing.get();
    }
  }

  @Test
  @Tag("oldest-flink")
  void secondSinkForTheLogIsRefusedAtSubmission() {
    Path configFile = Path.of(fixture.getConfigFile());
    String otherPath = configFile.resolveSibling(".").resolve(configFile.getFileName()).toString();

    assertThatThrownBy(
            () ->
                startJob(
                    100,
                    100_000,
                    events -> {
                      events.sinkTo(createSink());
                      events.sinkTo(CountingJob.createSink(otherPath, jobName));
                    }))
        .hasMessageContaining("2 EpochlogSinks for job " + jobName);
    assertLogIsEmpty();
  }

  @Test
  void secondFlinkJobIsRefusedAndTheFirstContinues() throws Exception {
    JobClient first = startJob(1_000_000, 200, events -> events.sinkTo(createSink()));
    fixture.waitForJob(jobName, job -> job.getSavedRows() > 0);

    assertJobFails(
        events -> events.sinkTo(createSink().withStartWithoutState()),
        "already being written by Flink job " + first.getJobID());

    first
        .stopWithSavepoint(
            false, fixture.getDirectory().toUri().toString(), SavepointFormatType.CANONICAL)
        .get();
    fixture.assertExactOutput(jobName, fixture.getJob(jobName).getSavedRows());
  }

  @Test
  void rejectedValueAppearsInNoException() throws IOException {
    jobName =
        fixture.submitJob(
            "1GiB",
            """
        schema: {key: [pan], columns: [{name: pan, type: int32}]}
        sinks: [{name: local, type: sqlite, path: cards.db, table: cards}]
        """);
    configuration.setString("restart-strategy.type", "none");
    EpochlogSink<long[]> sink =
        new EpochlogSink<>(
            fixture.getConfigFile(),
            jobName,
            (KeySelector<long[], Long>) event -> event[0],
            (event, row) -> row.setLong(0, 4111111111111111L));

    assertThatThrownBy(
            () -> startJob(1, 1000, events -> events.sinkTo(sink)).getJobExecutionResult().get())
        .hasStackTraceContaining("out of range")
        .satisfies(
            failure ->
                assertThat(Throwables.getStackTraceAsString(failure))
                    .doesNotContain("4111111111111111"));
  }

  @Test
  void committerIsChainedToTheAssembler() {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    CountingJob.countEvents(environment, 1, 1).sinkTo(createSink());

    assertThat(environment.getStreamGraph().getJobGraph().getVertices())
        .filteredOn(vertex -> vertex.getName().contains("Committer"))
        .singleElement()
        .matches(vertex -> vertex.getName().contains("Checkpoint assembler"));
  }

  @Test
  void clientIsSharedWithinAFlinkJobUntilItsLastLeaseCloses() {
    LogAddress address = new LogAddress(fixture.getConfigFile(), jobName);
    JobID flinkJob = new JobID();
    LogClient shared;
    try (LogLease last = new LogLease(flinkJob, address);
        LogLease ofOtherJob = new LogLease(new JobID(), address)) {
      LogLease first = new LogLease(flinkJob, address);
      shared = first.getClient();
      first.close();
      first.close();

      assertThat(last.getClient()).isSameAs(shared).isNotSameAs(ofOtherJob.getClient());
      assertThat(shared.fetchLastCheckpoint().getEpoch()).isZero();
    }
    try (LogLease afterRestart = new LogLease(flinkJob, address)) {
      assertThat(afterRestart.getClient()).isNotSameAs(shared);
    }
  }

  private EpochlogSink<long[]> createSink() {
    return CountingJob.createSink(fixture.getConfigFile(), jobName);
  }

  private JobClient startJob(
      long rowCount, long rowsPerSecond, Consumer<DataStream<long[]>> addSink) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    addSink.accept(CountingJob.countEvents(environment, rowCount, rowsPerSecond));
    return environment.executeAsync();
  }

  private void assertLogIsEmpty() {
    JobStatus job = fixture.getJob(jobName);
    assertThat(job.getSavedRows() + job.getStagedRows()).isZero();
  }

  private void writeIncompressibleRows(long rowCount) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    environment
        .fromSequence(1, rowCount)
        .map(id -> new long[] {id, KeyHasher.mixBits(id), KeyHasher.mixBits(-id)})
        .sinkTo(createSink());
    environment.execute();
  }

  private void assertJobFails(Consumer<DataStream<long[]>> addSink, String message) {
    assertThatThrownBy(() -> startJob(4000, 100_000, addSink).getJobExecutionResult().get())
        .rootCause()
        .hasMessageContaining(message);
  }

  /**
   * Outlasts the checkpoint timeout in subtask 0, so that only the other writer sees that barrier.
   */
  private static final class StallOneSubtask extends RichMapFunction<long[], long[]>
      implements CheckpointListener {
    private static final long serialVersionUID = 1L;

    @Override
    public long[] map(long[] event) throws InterruptedException {
      if (event[1] > 1000
          && getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() == 0
          && FAULT_COUNT.compareAndSet(0, 1)) {
        Thread.sleep(2500);
      }
      return event;
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {}

    @Override
    public void notifyCheckpointAborted(long checkpointId) {
      ABORT_COUNT.incrementAndGet();
    }
  }

  /** Fails twice at a completion notice, and twice after the end of the input. */
  private static final class FailRepeatedly extends AbstractStreamOperator<long[]>
      implements OneInputStreamOperator<long[], long[]> {
    private static final long serialVersionUID = 1L;

    private boolean finished;

    @Override
    public void processElement(StreamRecord<long[]> element) {
      output.collect(element);
    }

    @Override
    public void finish() {
      finished = true;
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      if (getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() == 0
          && FAULT_COUNT.get() < (finished ? 4 : 2)) {
        throw new IllegalStateException("injected fault " + FAULT_COUNT.incrementAndGet());
      }
    }
  }
}
