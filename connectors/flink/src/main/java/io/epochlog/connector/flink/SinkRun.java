package io.epochlog.connector.flink;

import com.google.common.hash.Hashing;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.flink.api.common.JobID;
import org.apache.flink.runtime.execution.SuppressRestartsException;

/**
 * One submission of a Flink job with the sink, as one of its tasks sees it.
 *
 * @param id the same in all tasks and after each failover, and never 0
 * @param owner the name that other applications are refused with
 * @param isRestart whether the task has run before
 */
record SinkRun(long id, String owner, boolean isRestart) {
  /**
   * Covers the time in which the writers of a cancelled or killed Flink job still count as open.
   */
  private static final Duration OWNER_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration OWNER_RETRY_DELAY = Duration.ofMillis(100);

  /** A deployment can fix the job id, and a client can submit one graph twice, so both count. */
  static SinkRun create(JobID flinkJob, long graphToken, LogAddress address, int attemptNumber) {
    long id =
        Hashing.sha256()
                .newHasher()
                .putBytes(flinkJob.getBytes())
                .putLong(graphToken)
                .hash()
                .asLong()
            | 1;
    return new SinkRun(
        id,
        "Flink job %s (submission %016x) through %s".formatted(flinkJob, id, address.configFile()),
        attemptNumber > 0);
  }

  /** Repeats {@code call} for a short time while another application has the log. */
  <T> T callAsOwner(Supplier<T> call) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return call.get();
      } catch (RpcException failure) {
        if (failure.getCode() != ErrorCode.ALREADY_EXISTS
            || System.nanoTime() - startNanos > OWNER_TIMEOUT.toNanos()) {
          throw convertRefusal(failure);
        }
        Thread.sleep(OWNER_RETRY_DELAY.toMillis());
      }
    }
  }

  void runAsOwner(Runnable call) throws InterruptedException {
    callAsOwner(
        () -> {
          call.run();
          return true;
        });
  }

  /**
   * Returns an exception that ends the job if a restart would meet the same refusal, and else
   * {@code failure}. A job that is restarting waits for an application that has entered meanwhile.
   */
  RuntimeException convertRefusal(RpcException failure) {
    return switch (failure.getCode()) {
      case FAILED_PRECONDITION -> new SuppressRestartsException(failure);
      case ALREADY_EXISTS -> isRestart ? failure : new SuppressRestartsException(failure);
      default -> failure;
    };
  }
}
