package io.epochlog.cli.admin;

import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Polls the cluster until a goal is reached. It outlasts a change or an absence of the leader. */
final class StatusWaiter {
  /** The timeout of one poll, which bounds how far a wait can overrun its own timeout. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration STOPPED_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The result of one poll.
   *
   * @param stoppingError an error that blocks the goal until the user corrects it
   */
  record Progress(boolean isDone, String description, Optional<String> stoppingError) {}

  private final LongSupplier nanoClock;
  private final Consumer<Duration> sleeper;
  private final Consumer<String> reporter;

  StatusWaiter(Consumer<String> reporter) {
    this(System::nanoTime, Polling::sleepFor, reporter);
  }

  StatusWaiter(LongSupplier nanoClock, Consumer<Duration> sleeper, Consumer<String> reporter) {
    this.nanoClock = nanoClock;
    this.sleeper = sleeper;
    this.reporter = reporter;
  }

  /**
   * Returns the description of the final progress.
   *
   * @throws CommandException at the timeout, or once a stopping error has lasted for 5 s
   */
  String waitUntilDone(Supplier<Progress> poller, Duration timeout) {
    long startNanos = nanoClock.getAsLong();
    long reportedNanos = startNanos;
    Optional<Long> stoppedSinceNanos = Optional.empty();
    while (true) {
      Progress progress = pollProgress(poller);
      if (progress.isDone()) {
        return progress.description();
      }
      if (progress.stoppingError().isEmpty()) {
        stoppedSinceNanos = Optional.empty();
      } else if (stoppedSinceNanos.isEmpty()) {
        stoppedSinceNanos = Optional.of(nanoClock.getAsLong());
      } else if (hasElapsed(stoppedSinceNanos.get(), STOPPED_TIMEOUT)) {
        throw new CommandException(progress.stoppingError().get());
      }
      if (hasElapsed(startNanos, timeout)) {
        throw new CommandException(
            "timed out after %s (see --timeout): %s"
                .formatted(
                    Formats.formatDuration(timeout),
                    progress.stoppingError().orElse(progress.description())));
      }
      if (hasElapsed(reportedNanos, REPORT_INTERVAL)) {
        reportedNanos = nanoClock.getAsLong();
        reporter.accept(progress.description());
      }
      sleeper.accept(POLL_INTERVAL);
    }
  }

  private static Progress pollProgress(Supplier<Progress> poller) {
    try {
      return poller.get();
    } catch (RpcException e) {
      if (e.getCode() != ErrorCode.TIMEOUT) {
        throw e;
      }
      return new Progress(false, e.getError().getMessage(), Optional.empty());
    }
  }

  private boolean hasElapsed(long sinceNanos, Duration duration) {
    return Duration.ofNanos(nanoClock.getAsLong() - sinceNanos).compareTo(duration) >= 0;
  }
}
