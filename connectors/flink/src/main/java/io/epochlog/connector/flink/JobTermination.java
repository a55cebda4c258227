package io.epochlog.connector.flink;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.flink.api.common.JobStatus;
import org.apache.flink.runtime.execution.Environment;
import org.apache.flink.runtime.jobmaster.JobMasterGateway;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the job manager why a task ends, because Flink cancels tasks for a restart too. */
final class JobTermination {
  private static final Logger LOG = LoggerFactory.getLogger(JobTermination.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private JobTermination() {}

  /** Returns true only if the job of {@code task} will not restart. */
  static boolean isJobEnding(Environment task) throws InterruptedException {
    try {
      Object jobManager =
          PrivateFields.readField(task.getGlobalAggregateManager(), "jobMasterGateway");
      Method request =
          Arrays.stream(JobMasterGateway.class.getMethods())
              .filter(method -> method.getName().equals("requestJobStatus"))
              .findAny()
              .orElseThrow(NoSuchMethodException::new);
      // Flink 1.20 has its own class for the timeout.
      Class<?> timeoutType = request.getParameterTypes()[0];
      Object timeout =
          timeoutType == Duration.class
              ? TIMEOUT
              : timeoutType.getMethod("fromDuration", Duration.class).invoke(null, TIMEOUT);
      Object status = ((Future<?>) request.invoke(jobManager, timeout)).get();
      return status == JobStatus.CANCELLING || status == JobStatus.FAILING;
    } catch (ReflectiveOperationException | ExecutionException failure) {
      LOG.warn("Cannot determine whether the job will restart", failure);
      return false;
    }
  }
}
