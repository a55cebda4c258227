package io.epochlog.coordinator.health;

import java.time.Duration;

/** How long requests have recently waited for the leader's loop, which is no worker's fault. */
public final class LeaderDelay {
  /** The margins of the verdicts cover shorter delays. */
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A half-life of about 2 s, with ticks of 50 ms. */
  private static final double DECAY_PER_TICK = 0.98;

  /** The poll for the barrier, the allocation of a blob, and the report. */
  private static final int REQUESTS_PER_REPORT = 3;

  private long peakNanos;

  /** Records a tick that ran {@code delayNanos} after it was due. */
  public void recordTick(long delayNanos) {
    peakNanos =
        Math.max(
            (long) (DECAY_PER_TICK * (double) peakNanos), Math.min(delayNanos, MAX_DELAY_NANOS));
  }

  /** Returns the time that the leader may have added to a writer's report. */
  long estimateReportDelayNanos() {
    return peakNanos < MIN_DELAY_NANOS ? 0 : REQUESTS_PER_REPORT * peakNanos;
  }
}
