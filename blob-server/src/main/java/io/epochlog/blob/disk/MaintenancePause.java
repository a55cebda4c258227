package io.epochlog.blob.disk;

import java.time.Duration;

/**
 * The time around a barrier in which a node neither shrinks a file nor copies a chunk, because both
 * delay appends. It covers at most half of the time. Thread-safe. See journal/decisions/zones.md.
 */
public final class MaintenancePause {
  /** Covers the writers' flush ahead of the barrier. */
  private static final long LEAD_NANOS = Duration.ofMillis(200).toNanos();

  private static final long DURATION_NANOS = Duration.ofMillis(250).toNanos();

  private long endNanos;

  /** Creates an instance without a pause. */
  public MaintenancePause(long nowNanos) {
    endNanos = nowNanos;
  }

  /**
   * Replaces the pause, unless the new one would follow it too closely.
   *
   * @return whether the pause covers the barrier
   */
  public synchronized boolean scheduleAround(long barrierNanos) {
    long startNanos = barrierNanos - LEAD_NANOS;
    if (startNanos - endNanos >= DURATION_NANOS) {
      endNanos = startNanos + DURATION_NANOS;
    }
    return getRemainingNanos(barrierNanos) > 0;
  }

  /** Returns the time until the pause ends, or 0 outside it. */
  public synchronized long getRemainingNanos(long nowNanos) {
    long remainingNanos = endNanos - nowNanos;
    return remainingNanos > DURATION_NANOS ? 0 : Math.max(0, remainingNanos);
  }
}
