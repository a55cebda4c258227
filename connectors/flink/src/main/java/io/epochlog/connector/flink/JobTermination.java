package io.epochlog.connector.flink;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.runtime.checkpoint.AbstractCheckpointStats;
import org.apache.flink.runtime.checkpoint.CheckpointStatsHistory;
import org.apache.flink.runtime.checkpoint.CheckpointStatsSnapshot;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.jobmaster.JobMasterGateway;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the job manager knows of a job that will not restart. Flink cancels tasks for a restart too,
 * and a cancellation can overtake the completion notice of a checkpoint.
 *
 * @param lastCompletedId of the last completed checkpoint that is no savepoint, or 0
 * @param isFinal whether it is proven that no later checkpoint of the task has completed
 */
record JobTermination(long lastCompletedId, boolean isFinal) {
  private static final Logger LOG = LoggerFactory.getLogger(JobTermination.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Flink returns its previous statistics while another thread updates them. */
  private static final int MAX_STATISTICS_REQUEST_COUNT = 10;

  /** The result is empty if the job of {@code task} may restart. */
  static Optional<JobTermination> fetchTermination(Environment task, long lastBarrierId)
      throws InterruptedException {
    try {
      Object status = callJobManager(task, "requestJobStatus");
      if (status != JobStatus.CANCELLING && status != JobStatus.FAILING) {
        return Optional.empty();
      }
      // The change to that status has aborted all checkpoints in progress.
      long failedCountWithoutHistory = Long.MAX_VALUE;
      for (int requestCount = 1; ; requestCount++) {
        CheckpointStatsSnapshot statistics =
            (CheckpointStatsSnapshot) callJobManager(task, "requestCheckpointStats");
        JobTermination termination = readHistory(statistics.getHistory(), lastBarrierId);
        if (termination.isFinal()) {
          return Optional.of(termination);
        }
        if (requestCount == 1 && statistics.getHistory().getCheckpoints().isEmpty()) {
          failedCountWithoutHistory = statistics.getCounts().getNumberOfFailedCheckpoints();
          provokeFailedCheckpoint(task);
        } else if (statistics.getCounts().getNumberOfFailedCheckpoints()
            > failedCountWithoutHistory) {
          return Optional.of(new JobTermination(termination.lastCompletedId(), true));
        }
        if (requestCount == MAX_STATISTICS_REQUEST_COUNT) {
          LOG.warn(
              "The job manager does not report whether checkpoint {} has completed", lastBarrierId);
          return Optional.of(termination);
        }
      }
    } catch (ReflectiveOperationException | ExecutionException failure) {
      LOG.warn("Cannot determine whether the job will restart", failure);
      return Optional.empty();
    }
  }

  /**
   * With {@code web.checkpoints.history} set to 0, Flink records completions and no aborts. An
   * ending job rejects a new checkpoint and counts that, so statistics with a higher count were
   * computed after the change of its status.
   */
  private static void provokeFailedCheckpoint(Environment task)
      throws ReflectiveOperationException, InterruptedException {
    try {
      callJobManager(task, "triggerCheckpoint");
    } catch (ExecutionException rejection) {
      LOG.debug("The job manager has rejected a checkpoint of the ending job", rejection);
    }
  }

  private static JobTermination readHistory(CheckpointStatsHistory history, long lastBarrierId) {
    AbstractCheckpointStats completed = history.getLatestCompletedCheckpoint();
    List<AbstractCheckpointStats> checkpoints = new ArrayList<>(history.getCheckpoints());
    Stream.of(completed, history.getLatestFailedCheckpoint())
        .flatMap(Stream::ofNullable)
        .forEach(checkpoints::add);
    return new JobTermination(
        completed == null ? 0 : completed.getCheckpointId(),
        checkpoints.stream().anyMatch(entry -> entry.getCheckpointId() >= lastBarrierId)
            && checkpoints.stream()
                .filter(entry -> entry.getCheckpointId() <= lastBarrierId)
                .noneMatch(entry -> entry.getStatus().isInProgress()));
  }

  private static Object callJobManager(Environment task, String methodName)
      throws ReflectiveOperationException, ExecutionException, InterruptedException {
    Object jobManager =
        PrivateFields.readField(task.getGlobalAggregateManager(), "jobMasterGateway");
    Method request =
        Arrays.stream(JobMasterGateway.class.getMethods())
            .filter(method -> method.getName().equals(methodName))
            .filter(method -> method.getParameterCount() == 1)
            .findAny()
            .orElseThrow(NoSuchMethodException::new);
    // Flink 1.20 has its own class for the timeout.
    Class<?> timeoutType = request.getParameterTypes()[0];
    Object timeout =
        timeoutType == Duration.class
            ? TIMEOUT
            : timeoutType.getMethod("fromDuration", Duration.class).invoke(null, TIMEOUT);
    return ((Future<?>) request.invoke(jobManager, timeout)).get();
  }
}
