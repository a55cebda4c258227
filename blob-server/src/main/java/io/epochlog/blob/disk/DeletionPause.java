package io.epochlog.blob.disk;

import java.time.Duration;

/**
 * The time around a barrier in which no file is shrunk, because freeing blocks delays fsyncs. It
 * covers at most half of the time. Thread-safe. See journal/catch-up-protection.md.
 */
final class DeletionPause {
  /** Covers the writers' flush ahead of the barrier. */
  private static final long LEAD_NANOS = Duration.ofMillis(200).toNanos();

  private static final long DURATION_NANOS = Duration.ofMillis(250).toNanos();

  private long endNanos;

  DeletionPause(long nowNanos) {
    endNanos = nowNanos;
  }

  /** Replaces the pause, unless the new one would follow it too closely. */
  synchronized void scheduleAround(long barrierNanos) {
    long startNanos = barrierNanos - LEAD_NANOS;
    if (startNanos - endNanos >= DURATION_NANOS) {
      endNanos = startNanos + DURATION_NANOS;
    }
  }

  /** Returns the time until the pause ends, or 0 outside it. */
  synchronized long getRemainingNanos(long nowNanos) {
    long remainingNanos = endNanos - nowNanos;
    return remainingNanos > DURATION_NANOS ? 0 : Math.max(0, remainingNanos);
  }
}
