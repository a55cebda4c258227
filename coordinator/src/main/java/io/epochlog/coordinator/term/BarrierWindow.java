package io.epochlog.coordinator.term;

import java.time.Duration;

/**
 * Moves periodic messages out of the time around a barrier, in which a leader with one core needs
 * that core for the writers' reports. Messages only move earlier, so no timeout is affected.
 */
public final class BarrierWindow {
  /** Leaves the time for one round of heartbeats before the barrier is announced. */
  private static final long LEAD_NANOS = Duration.ofMillis(130).toNanos();

  private static final long MIN_LEAD_NANOS = Duration.ofMillis(50).toNanos();
  private static final long CHECKPOINT_NANOS = Duration.ofMillis(100).toNanos();

  private long gapNanos;

  /** Returns {@code interval}, shortened if it would end during the next checkpoint. */
  public static Duration shortenInterval(Duration interval, long nanosUntilBarrier) {
    long offsetNanos = interval.toNanos() - nanosUntilBarrier;
    return offsetNanos > -MIN_LEAD_NANOS
            && offsetNanos < CHECKPOINT_NANOS
            && nanosUntilBarrier > 2 * LEAD_NANOS
        ? Duration.ofNanos(nanosUntilBarrier - LEAD_NANOS)
        : interval;
  }

  /**
   * Returns whether held heartbeats should be answered now: once, shortly before a barrier. Called
   * on each tick.
   */
  public boolean shouldReleaseHeartbeats(long nanosUntilBarrier) {
    if (nanosUntilBarrier > LEAD_NANOS) {
      gapNanos = Math.max(gapNanos, nanosUntilBarrier);
      return false;
    }
    // With frequent barriers, a round for each would multiply the heartbeats.
    boolean followsLongGap = gapNanos > 2 * LEAD_NANOS;
    gapNanos = 0;
    return followsLongGap && nanosUntilBarrier >= MIN_LEAD_NANOS;
  }
}
