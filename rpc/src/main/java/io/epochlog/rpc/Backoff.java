package io.epochlog.rpc;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Retry delays that double up to a maximum. Each is drawn from the upper half of its range, so that
 * callers that failed together spread out. Not thread-safe.
 */
public final class Backoff {
  private final long initialNanos;
  private final long maxNanos;
  private final RandomGenerator random;
  private long limitNanos;

  /** Creates a backoff whose first delay is at most {@code initialDelay}. */
  public Backoff(Duration initialDelay, Duration maxDelay, RandomGenerator random) {
    this.maxNanos = maxDelay.toNanos();
    this.initialNanos = Math.min(initialDelay.toNanos(), maxNanos);
    this.random = random;
    this.limitNanos = initialNanos;
  }

  /** Returns the next delay, and doubles the one after it. */
  public Duration drawDelay() {
    long delayNanos = random.nextLong(limitNanos / 2, limitNanos + 1);
    limitNanos = Math.min(maxNanos, limitNanos * 2);
    return Duration.ofNanos(delayNanos);
  }

  /** Runs {@code retry} on {@code loop} after the next delay. */
  public ScheduledTask scheduleRetry(EventLoop loop, Runnable retry) {
    return loop.schedule(drawDelay(), retry);
  }

  /** Returns to the initial delay, after a success. */
  public void resetDelay() {
    limitNanos = initialNanos;
  }
}
