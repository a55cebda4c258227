package io.epochlog.connector.sql.window;

import java.time.Duration;

/**
 * Decides when a connection raises the horizon and removes expired data, and for how long. A sweep
 * runs between transactions. It may last longer after a long one, so that it keeps up with any
 * load.
 */
public final class SweepPacer {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MIN_SWEEP_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_SWEEP_NANOS = Duration.ofSeconds(1).toNanos();

  /** This many changes request about one batch of compactions. */
  private static final int CHANGES_PER_SWEEP = 4096;

  private long endNanos = System.nanoTime() - INTERVAL_NANOS;
  private long deadlineNanos;
  private long changeCount;
  private boolean isBehind;

  /** Counts the changes of the open transaction. */
  public void recordChanges(int count) {
    changeCount += count;
  }

  /** Returns whether a sweep is due, and starts it. */
  public boolean tryStartSweep(boolean isForced) {
    long nowNanos = System.nanoTime();
    long pauseNanos = nowNanos - endNanos;
    if (!isForced && !isBehind && pauseNanos < INTERVAL_NANOS && changeCount < CHANGES_PER_SWEEP) {
      return false;
    }
    changeCount = 0;
    deadlineNanos = nowNanos + Math.clamp(pauseNanos / 2, MIN_SWEEP_NANOS, MAX_SWEEP_NANOS);
    return true;
  }

  /** Returns whether the sweep may take another batch. */
  public boolean hasTimeLeft() {
    return System.nanoTime() - deadlineNanos < 0;
  }

  /** Ends the sweep. With {@code hasMoreWork}, the next one follows the next transaction. */
  public void finishSweep(boolean hasMoreWork) {
    isBehind = hasMoreWork;
    endNanos = System.nanoTime();
  }
}
