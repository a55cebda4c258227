package io.epochlog.coordinator.consensus.ratis;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a member on its first failure, or when it is closed. After a failed write the content of
 * the disk is unknown, so nothing is retried: the next start checks the files. Thread-safe.
 */
final class StopSignal {
  private static final Logger LOG = LoggerFactory.getLogger(StopSignal.class);

  /** Work whose failure stops the member. */
  @FunctionalInterface
  interface Step {
    void run() throws IOException;
  }

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile boolean stopped;

  boolean isStopped() {
    return stopped;
  }

  /** Stops the member without a failure. Later failures are effects of closing, and are ignored. */
  void requestStop() {
    stopped = true;
  }

  /** Completes with the cause of the stop, unless the stop was requested. */
  CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  void reportFailure(Throwable cause) {
    if (!stopped) {
      stopped = true;
      LOG.error("The coordinator stops. Remove the cause and start it again.", cause);
      failure.complete(cause);
    }
  }

  /** Runs {@code step} unless the member has stopped. */
  void runStep(Step step) {
    try {
      if (!stopped) {
        step.run();
      }
    } catch (Throwable cause) {
      // An Error counts too: a state machine that has skipped a command must not continue.
      reportFailure(cause);
    }
  }

  void submitStep(Executor executor, Step step) {
    executor.execute(() -> runStep(step));
  }

  /** Runs {@code step} on {@code executor}, and throws if the member has stopped afterwards. */
  void runAndWait(Executor executor, Step step) throws IOException {
    CompletableFuture.runAsync(() -> runStep(step), executor).join();
    if (stopped) {
      throw new IOException("the coordinator has stopped");
    }
  }
}
