package io.epochlog.jobs.common;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for a condition that has no notification. */
public final class Polling {
  private Polling() {}

  /** Tests {@code condition} at least once, and returns whether it held before the timeout. */
  public static boolean waitUntil(Duration timeout, Duration interval, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
        return false;
      }
      sleepFor(interval);
    }
    return true;
  }

  /** Sleeps, and throws {@link CommandException} if the thread is interrupted. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("interrupted while waiting", e);
    }
  }
}
