package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterators;
import io.epochlog.client.embedded.LogClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.runtime.checkpoint.AbstractCheckpointStats;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.AccessExecutionGraph;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.taskexecutor.slot.TaskSlotTable;
import org.apache.flink.runtime.taskmanager.Task;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A job that retains no checkpoint ends between the completion of one and its commit. Its source
 * may have committed that position, from which a successor without state continues.
 */
@Timeout(300)
class CancellationIT extends CountingJobFixture {
  private static final AtomicLong ROW_COUNT = new AtomicLong();
  private static final Semaphore SNAPSHOT_PERMITS = new Semaphore(0);

  @Test
  @Tag("oldest-flink")
  void commitsACompletedCheckpointInTheMemoryOfTheJobManager() throws Exception {
    cancelJob(completeCheckpointWithoutCommit(/* failsAtCompletion= */ false));

    assertSuccessorAddsItsRows();
  }

  @Test
  void commitsACompletedCheckpointThatFlinkDeletes() throws Exception {
    setCheckpointDirectory();
    configuration.setString("jobmanager.scheduler", "adaptive");

    cancelJob(completeCheckpointWithoutCommit(/* failsAtCompletion= */ false));

    assertSuccessorAddsItsRows();
  }

  @Test
  @Tag("oldest-flink")
  void commitsACompletedCheckpointWithoutACheckpointHistory() throws Exception {
    setCheckpointDirectory();
    configuration.setString("web.checkpoints.history", "0");
    JobClient job = startGatedJob(/* failsAtCompletion= */ false);

    completeCheckpointWithoutCommit(job, this::hasPreparedCheckpoint);
    cancelJob(job);

    assertSuccessorAddsItsRows();
  }

  @Test
  void commitsNoAbortedCheckpointWithoutACheckpointHistory() throws Exception {
    setCheckpointDirectory();
    configuration.setString("web.checkpoints.history", "0");
    JobClient job = startGatedJob(/* failsAtCompletion= */ false);
    CompletableFuture<String> unused = getMiniCluster(job).triggerCheckpoint(job.getJobID());
    waitUntil(this::hasPreparedCheckpoint);

    cancelJob(job);

    ROW_COUNT.set(0);
    assertSuccessorAddsItsRows();
  }

  @Test
  void refusesASuccessorOfACompletedCheckpointThatFlinkDeletesWhileNoTaskRuns() throws Exception {
    setCheckpointDirectory();
    JobClient job = completeCheckpointWithoutCommit(/* failsAtCompletion= */ true);
    waitForTasks(job, ExecutionState::isTerminal);

    cancelJob(job);

    assertThatThrownBy(this::assertSuccessorAddsItsRows)
        .hasStackTraceContaining("start the source before its rows");
    assertThat(fixture.getJob(jobName).getSavedRows()).isZero();
    startJob(100, 100_000, createSink().withDiscardPendingCheckpoint())
        .getJobExecutionResult()
        .get();
    fixture.assertExactOutput(jobName, 100);
  }

  private void setCheckpointDirectory() {
    configuration.setString(
        "execution.checkpointing.dir", fixture.getDirectory().resolve(jobName).toUri().toString());
  }

  /** Returns a job whose only completed checkpoint has {@link #ROW_COUNT} rows. */
  private JobClient completeCheckpointWithoutCommit(boolean failsAtCompletion) throws Exception {
    JobClient job = startGatedJob(failsAtCompletion);
    completeCheckpointWithoutCommit(job, () -> lacksOneAcknowledgement(job));
    return job;
  }

  /** {@code hasCommitterSnapshot} returns whether that task has begun its snapshot. */
  private static void completeCheckpointWithoutCommit(
      JobClient job, Callable<Boolean> hasCommitterSnapshot) throws Exception {
    CompletableFuture<String> completion = getMiniCluster(job).triggerCheckpoint(job.getJobID());
    waitUntil(hasCommitterSnapshot);
    blockCommitterTask(job);
    SNAPSHOT_PERMITS.release();
    completion.get();
  }

  private JobClient startGatedJob(boolean failsAtCompletion) throws Exception {
    ROW_COUNT.set(0);
    configuration.setString("execution.checkpointing.interval", "1000h");
    configuration.setString("execution.checkpointing.min-pause", "1000h");
    configuration.setString("restart-strategy.fixed-delay.delay", "1000h");
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    DataStream<long[]> events = CountingJob.countEvents(environment, 100_000, 100);
    events.sinkTo(createSink());
    events
        .global()
        .transform("gate", events.getType(), new SnapshotGate(failsAtCompletion))
        .setParallelism(1);
    JobClient job = environment.executeAsync();
    waitUntil(() -> ROW_COUNT.get() > 0);
    waitForTasks(job, state -> state == ExecutionState.RUNNING);
    return job;
  }

  private static boolean lacksOneAcknowledgement(JobClient job) throws Exception {
    List<AbstractCheckpointStats> checkpoints =
        fetchGraph(job).getCheckpointStatsSnapshot().getHistory().getCheckpoints();
    return !checkpoints.isEmpty()
        && checkpoints.get(0).getNumberOfAcknowledgedSubtasks()
            == checkpoints.get(0).getNumberOfSubtasks() - 1;
  }

  private boolean hasPreparedCheckpoint() {
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName)) {
      return !log.createSession("test", 1).fetchHead(1).pendingLocations().isEmpty();
    }
  }

  /** Keeps that task from handling a completion notice before it is cancelled. */
  private static void blockCommitterTask(JobClient job) throws Exception {
    List<?> taskManagers = (List<?>) PrivateFields.readField(getMiniCluster(job), "taskManagers");
    TaskSlotTable<?> slots =
        (TaskSlotTable<?>) PrivateFields.readField(taskManagers.get(0), "taskSlotTable");
    Object committer =
        Iterators.find(
            slots.getTasks(job.getJobID()),
            task -> ((Task) task).getTaskInfo().getTaskName().contains("Committer"));
    CountDownLatch blocked = new CountDownLatch(1);
    ((StreamTask<?, ?>) PrivateFields.readField(committer, "invokable"))
        .getMailboxExecutorFactory()
        .createExecutor(0)
        .execute(
            () -> {
              blocked.countDown();
              Thread.sleep(Long.MAX_VALUE);
            },
            "block until the cancellation");
    blocked.await();
  }

  private static void cancelJob(JobClient job) throws Exception {
    CompletableFuture<?> result = job.getJobExecutionResult();
    // The local cluster ends with its job, and may then leave the request unanswered.
    CompletableFuture<?> unused = job.cancel();
    assertThat(catchThrowable(result::join)).hasStackTraceContaining("JobCancellationException");
  }

  private void assertSuccessorAddsItsRows() throws Exception {
    fixture.waitForJob(jobName, status -> status.getState().equals("idle"));
    configuration.setString("execution.checkpointing.interval", "100ms");
    configuration.removeKey("execution.checkpointing.min-pause");
    startJob(100, 100_000, createSink().withStartWithoutState()).getJobExecutionResult().get();
    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(ROW_COUNT.get() + 100);
  }

  private static void waitForTasks(JobClient job, Predicate<ExecutionState> condition) {
    waitUntil(
        () ->
            StreamSupport.stream(fetchGraph(job).getAllExecutionVertices().spliterator(), false)
                .allMatch(task -> condition.test(task.getExecutionState())));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(2)).until(condition);
  }

  private static AccessExecutionGraph fetchGraph(JobClient job) throws Exception {
    return getMiniCluster(job).getExecutionGraph(job.getJobID()).get();
  }

  private static MiniCluster getMiniCluster(JobClient job) throws ReflectiveOperationException {
    return (MiniCluster) PrivateFields.readField(job, "miniCluster");
  }

  /** Counts the rows before the first barrier, and acknowledges it only with a permit. */
  private static final class SnapshotGate extends AbstractStreamOperator<long[]>
      implements OneInputStreamOperator<long[], long[]> {
    private static final long serialVersionUID = 1L;

    private final boolean failsAtCompletion;
    private boolean hasPassedBarrier;

    SnapshotGate(boolean failsAtCompletion) {
      this.failsAtCompletion = failsAtCompletion;
    }

    @Override
    public void processElement(StreamRecord<long[]> element) {
      if (!hasPassedBarrier) {
        ROW_COUNT.incrementAndGet();
      }
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpointId) throws InterruptedException {
      hasPassedBarrier = true;
      SNAPSHOT_PERMITS.acquire();
    }

    @Override
    public void notifyCheckpointComplete(long checkpointId) {
      if (failsAtCompletion) {
        throw new IllegalStateException("injected fault");
      }
    }
  }
}
