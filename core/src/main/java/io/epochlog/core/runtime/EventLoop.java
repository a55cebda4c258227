package io.epochlog.core.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * One thread with a clock. A component that is confined to a loop needs no locks. Tasks must not
 * block. Any thread may call these methods; tasks from one thread run in submission order, and
 * tasks submitted after the loop has stopped are discarded.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time from an arbitrary origin. Every timeout uses this clock. */
  long getNanoTime();

  /** Returns wall-clock time, which may jump. Safety never depends on it. */
  long getWallTimeMillis();

  /** Runs {@code task} once on this loop after {@code delay}. */
  ScheduledTask schedule(Duration delay, Runnable task);

  /**
   * Runs {@code task} on this loop once every connection with input at the time of this call has
   * been read, and its requests have reached their handler.
   */
  default void executeAfterInput(Runnable task) {
    execute(task);
  }
}
