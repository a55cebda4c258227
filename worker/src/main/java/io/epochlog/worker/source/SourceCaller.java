package io.epochlog.worker.source;

import com.google.common.base.Throwables;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.client.isolation.IsolatedExecutor;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls to a source that read no rows, one at a time and with a timeout. Confined to the
 * writers' loop.
 */
final class SourceCaller implements AutoCloseable {
  private static final Duration INITIAL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration STATUS_DELAY = Duration.ofSeconds(5);

  private final GuardedLoop loop;
  private final JobResources resources;
  private final String threadName;
  private Duration timeout = INITIAL_TIMEOUT;
  private @Nullable IsolatedExecutor executor;
  private long callStartNanos;

  SourceCaller(GuardedLoop loop, JobResources resources, String threadName) {
    this.loop = loop;
    this.resources = resources;
    this.threadName = threadName;
  }

  /** Runs {@code call} on a thread of its own. {@code onFailure} gets the text for the status. */
  <T> void callSource(Callable<T> call, Consumer<T> onSuccess, Consumer<String> onFailure) {
    Optional<String> refusal = resources.threads().findRefusal(resources.logId());
    if (refusal.isPresent()) {
      onFailure.accept(refusal.get());
      return;
    }
    IsolatedExecutor current =
        new IsolatedExecutor(
            loop,
            threadName,
            name -> resources.createExecutor(name, 1),
            failure -> new IOException(ConnectorFailures.describeWithMessages(failure)));
    executor = current;
    callStartNanos = loop.getNanoTime();
    ScheduledTask watchdog = loop.schedule(timeout, () -> abandonCall(current));
    loop.handleOutcome(
        current
            .submitCall(call)
            .whenComplete(
                (_, _) -> {
                  watchdog.cancel();
                  current.close();
                  executor = null;
                }),
        onSuccess,
        failure -> onFailure.accept(String.valueOf(Throwables.getRootCause(failure).getMessage())));
  }

  /** Describes the running call, if it is slow enough for a status. */
  Optional<String> describeSlowCall() {
    Duration age = Duration.ofNanos(loop.getNanoTime() - callStartNanos);
    return executor == null || age.compareTo(STATUS_DELAY) < 0
        ? Optional.empty()
        : Optional.of(
            "the source has not answered a request to start or to list its splits for %d s"
                .formatted(age.toSeconds()));
  }

  @Override
  public void close() {
    if (executor != null) {
      executor.close();
    }
  }

  private void abandonCall(IsolatedExecutor current) {
    String message = "it has not answered for %d s".formatted(timeout.toSeconds());
    timeout = timeout.multipliedBy(2);
    current.abandonCall(new TimeoutException(message), () -> true);
  }
}
