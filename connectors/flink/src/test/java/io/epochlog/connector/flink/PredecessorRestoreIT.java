package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.CheckpointSession;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.WriterOptions;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.CheckpointLocation;
import io.epochlog.rpc.proto.KeyMapping;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A new submission restores the predecessor of a savepoint that is not committed. */
@Timeout(300)
class PredecessorRestoreIT extends CountingJobFixture {
  private static final String REFUSAL = "may be stored and is not committed";
  private static final Semaphore SNAPSHOT_FAILURES = new Semaphore(0);

  @Test
  @Tag("oldest-flink")
  void predecessorOfAStoredSavepointIsRefusedWithItsPath() throws Exception {
    fixture.retainCheckpoints(configuration, jobName);
    List<String> savepoints = takeTwoUncommittedSavepoints();

    assertThatThrownBy(() -> runFromSavepoint(savepoints.get(0), createSink()))
        .rootCause()
        .hasMessageContaining(savepoints.get(1) + "/_metadata");
    runFromSavepoint(savepoints.get(1), createSink());

    fixture.assertExactOutput(jobName, 20_000);
  }

  @Test
  @Tag("oldest-flink")
  void predecessorOfAMovedSavepointIsRefused() throws Exception {
    fixture.retainCheckpoints(configuration, jobName);
    List<String> savepoints = takeTwoUncommittedSavepoints();
    Path movedSavepoint =
        Files.move(
            Path.of(URI.create(savepoints.get(1))),
            fixture.getDirectory().resolve(jobName + "-archive"));

    assertThatThrownBy(() -> runFromSavepoint(savepoints.get(0), createSink()))
        .rootCause()
        .hasMessageContaining(savepoints.get(1) + "/_metadata");
    runFromSavepoint(movedSavepoint.toUri().toString(), createSink());

    fixture.assertExactOutput(jobName, 20_000);
  }

  @Test
  @Tag("oldest-flink")
  void jobThatWasCancelledDuringItsFirstCheckpointStartsAgain() throws Exception {
    cancelAfterFirstPrepare();

    startJob(100, 100_000, createSink()).getJobExecutionResult().get();

    fixture.assertExactOutput(jobName, 100);
  }

  /** The job manager may write the file after the tasks of its job have ended. */
  @Test
  void jobWithoutStateIsRefusedBeforeAnotherJobsCheckpointIsStored() throws Exception {
    prepareCheckpointOfAnotherRun();

    assertThatThrownBy(() -> startJob(100, 100_000, createSink()).getJobExecutionResult().get())
        .hasStackTraceContaining(REFUSAL);
    assertThat(listPendingLocations()).hasSize(1);
  }

  @Test
  void restoredJobIsRefusedOnceAnotherJobsCheckpointIsStored() throws Exception {
    String directory = fixture.getDirectory().toUri().toString();
    JobClient stopped = startJob(20_000, 100, createSink());
    fixture.waitForJob(jobName, status -> status.getSavedRows() > 0);
    configuration.setString(
        "execution.state-recovery.path",
        stopped.stopWithSavepoint(false, directory, SavepointFormatType.CANONICAL).get());
    fixture.waitForJob(jobName, status -> status.getState().equals("idle"));
    Path metadataFile = prepareCheckpointOfAnotherRun();
    configuration.setString("restart-strategy.type", "none");
    configuration.setString("execution.checkpointing.interval", "1000h");
    configuration.setString("execution.checkpointing.min-pause", "1000h");
    JobClient job = startJob(20_000, 100, createSink());
    fixture.waitForJob(jobName, status -> status.getState().equals("running"));

    Files.createDirectories(metadataFile.getParent());
    Files.createFile(metadataFile);

    CompletableFuture<?> result = job.getJobExecutionResult();
    // The local cluster ends with its job, and may then leave a request unanswered.
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(
            () ->
                result.isDone()
                    || CompletableFuture.anyOf(
                                result,
                                job.triggerSavepoint(directory, SavepointFormatType.CANONICAL))
                            .get()
                        != null);
    assertThatThrownBy(() -> result.get(30, TimeUnit.SECONDS)).hasStackTraceContaining(REFUSAL);
    assertThatThrownBy(() -> startJob(100, 100_000, createSink()).getJobExecutionResult().get())
        .hasStackTraceContaining(REFUSAL);
    assertThat(listPendingLocations()).hasSize(1);
  }

  @Test
  @Tag("oldest-flink")
  void jobWithoutACheckpointDirectoryStartsAgainAfterItsCancellation() throws Exception {
    endTasksDuringFirstCheckpoint(PredecessorRestoreIT::cancelJob);

    startJob(100, 100_000, createSink()).getJobExecutionResult().get();

    fixture.assertExactOutput(jobName, 100);
  }

  /** Without a history, the job manager reports no checkpoint as aborted. */
  @Test
  @Tag("oldest-flink")
  void jobWithoutACheckpointHistoryStartsAgainAfterItsCancellation() throws Exception {
    configuration.setString("web.checkpoints.history", "0");
    endTasksDuringFirstCheckpoint(PredecessorRestoreIT::cancelJob);

    startJob(100, 100_000, createSink()).getJobExecutionResult().get();

    fixture.assertExactOutput(jobName, 100);
  }

  /** Only the job manager's memory could hold that checkpoint, so its restart may need it. */
  @Test
  @Tag("oldest-flink")
  void jobWithoutACheckpointDirectoryKeepsItsCheckpointDuringARestart() throws Exception {
    configuration.setString("restart-strategy.fixed-delay.delay", "1000h");
    JobClient job = endTasksDuringFirstCheckpoint(running -> SNAPSHOT_FAILURES.release());

    assertThatThrownBy(() -> startJob(100, 100_000, createSink()).getJobExecutionResult().get())
        .hasStackTraceContaining(REFUSAL);

    cancelJob(job);
  }

  private void cancelAfterFirstPrepare() throws Exception {
    fixture.retainCheckpoints(configuration, jobName);
    // The log forgets the checkpoint if the cancellation precedes the staging of a segment.
    for (int attempt = 0; attempt < 10 && listPendingLocations().isEmpty(); attempt++) {
      endStalledTasks(() -> !listPendingLocations().isEmpty(), PredecessorRestoreIT::cancelJob);
    }
    assertThat(listPendingLocations()).isNotEmpty();
  }

  /** Acts as a job whose tasks were killed, and returns the file that its job manager may write. */
  private Path prepareCheckpointOfAnotherRun() throws Exception {
    Path directory = fixture.getDirectory().resolve(jobName + "-killed");
    Files.createDirectories(directory.resolve("taskowned"));
    Path metadataFile = directory.resolve("chk-9/_metadata");
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
        LogWriter writer = log.openWriter()) {
      CheckpointSession session = log.createSession(WriterOptions.DEFAULT.owner(), 3);
      writer.writeRow(Operation.INSERT, row -> row.setLong(0, 1).setLong(1, -1));
      Checkpoint next =
          session.createNext(
              session.fetchHead(3).checkpoint(),
              List.of(writer.stageCut()),
              KeyMapping.getDefaultInstance(),
              /* endsRun= */ false);
      CheckpointLocation.Builder location =
          CheckpointLocation.newBuilder().setName(metadataFile.toUri().toString());
      session.prepareCheckpoint(next, List.of(location.setEpoch(next.getEpoch()).build()));
    }
    fixture.waitForJob(jobName, status -> status.getState().equals("idle"));
    return metadataFile;
  }

  private List<CheckpointLocation> listPendingLocations() {
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName)) {
      return log.createSession("test", 1).fetchHead(1).pendingLocations();
    }
  }

  /**
   * A checkpoint without a location shows only once its job has ended, so this repeats the job
   * until it has prepared one.
   */
  private JobClient endTasksDuringFirstCheckpoint(Consumer<JobClient> endTasks) throws Exception {
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName)) {
      for (int attempt = 1; ; attempt++) {
        JobClient job =
            endStalledTasks(() -> fixture.getJob(jobName).getState().equals("running"), endTasks);
        Throwable refusal = catchThrowable(() -> log.verifyCheckpoint(log.getInitialCheckpoint()));
        if (refusal != null || attempt == 10) {
          assertThat(refusal).hasMessageContaining(REFUSAL);
          return job;
        }
        cancelJob(job);
      }
    }
  }

  /** Returns once all tasks have closed. */
  private static void cancelJob(JobClient job) {
    CompletableFuture<?> result = job.getJobExecutionResult();
    if (!result.isDone()) {
      job.cancel().join();
    }
    assertThat(catchThrowable(result::join)).isNotNull();
  }

  private JobClient endStalledTasks(Callable<Boolean> hasStarted, Consumer<JobClient> endTasks)
      throws Exception {
    SNAPSHOT_FAILURES.drainPermits();
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    DataStream<long[]> events = CountingJob.countEvents(environment, 20_000, 100);
    events.sinkTo(createSink());
    events.global().transform("stall", events.getType(), new StalledSnapshot());
    JobClient job = environment.executeAsync();
    await().atMost(Duration.ofMinutes(2)).until(hasStarted);
    assertThatThrownBy(() -> startJob(100, 100_000, createSink()).getJobExecutionResult().get())
        .rootCause()
        .hasMessageContaining("already being written");
    endTasks.accept(job);
    fixture.waitForJob(jobName, status -> status.getState().equals("idle"));
    return job;
  }

  /** With the checkpoint storage of the job manager, no task learns the path of a savepoint. */
  @Test
  void predecessorOfASavepointAtAnUnknownPathIsRefusedUntilThatIsGivenUp() throws Exception {
    String predecessor = takeTwoUncommittedSavepoints().get(0);

    assertThatThrownBy(() -> runFromSavepoint(predecessor, createSink()))
        .rootCause()
        .hasMessageContaining("withDiscardPendingCheckpoint()");
    runFromSavepoint(predecessor, createSink().withDiscardPendingCheckpoint());

    fixture.assertExactOutput(jobName, 20_000);
  }

  /** Flink sends no completion notice for a savepoint that does not stop the job. */
  private List<String> takeTwoUncommittedSavepoints() throws Exception {
    configuration.setString("execution.checkpointing.interval", "1000h");
    configuration.setString("execution.checkpointing.min-pause", "1000h");
    JobClient job = startJob(20_000, 100, createSink());
    String directory = fixture.getDirectory().toUri().toString();
    List<String> savepoints = new ArrayList<>();
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(
            () -> {
              savepoints.add(job.triggerSavepoint(directory, SavepointFormatType.CANONICAL).get());
              return savepoints.size() == 2;
            });
    job.cancel().get();
    fixture.waitForJob(jobName, status -> status.getState().equals("idle"));
    configuration.removeKey("execution.checkpointing.min-pause");
    configuration.setString("execution.checkpointing.interval", "100ms");
    return savepoints;
  }

  private void runFromSavepoint(String savepoint, EpochlogSink<long[]> sink) throws Exception {
    configuration.setString("execution.state-recovery.path", savepoint);
    startJob(20_000, 100_000, sink).getJobExecutionResult().get();
  }

  /** Keeps the first checkpoint from completing. */
  private static final class StalledSnapshot extends AbstractStreamOperator<long[]>
      implements OneInputStreamOperator<long[], long[]> {
    private static final long serialVersionUID = 1L;

    @Override
    public void processElement(StreamRecord<long[]> element) {}

    @Override
    public void prepareSnapshotPreBarrier(long checkpointId) throws InterruptedException {
      SNAPSHOT_FAILURES.acquire();
      throw new IllegalStateException("injected fault");
    }
  }
}
