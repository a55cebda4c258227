package io.epochlog.coordinator.health;

import java.time.Duration;

/** The time for which an excluded node must pass its probes, and when its next probe is due. */
final class Probation {
  static final long FIRST_DURATION_NANOS = Duration.ofSeconds(10).toNanos();

  /** With the longest delay between probes, a node returns within two minutes of its repair. */
  static final long MAX_DURATION_NANOS = Duration.ofSeconds(90).toNanos();

  /** A fault within this time of a return counts as a repetition. */
  static final long HISTORY_NANOS = Duration.ofMinutes(10).toNanos();

  static final int BACKOFF_FACTOR = 3;

  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A probe takes as much processor time as a share of the ingest. */
  private static final long PASSING_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int MAX_INTERVAL_SHIFT = 3;

  // Slow probes are noise within these limits, or a long probation would rarely end.
  private static final int MIN_PASSES_PER_SLOW_PROBE = 2;
  private static final int MAX_CONSECUTIVE_SLOW_COUNT = 4;

  private final long durationNanos;
  private long nextProbeNanos;
  private long passingSinceNanos;
  private boolean passing;
  private int passCount;
  private int slowCount;
  private int consecutiveFailureCount;

  Probation(long durationNanos, long firstProbeNanos) {
    this.durationNanos = durationNanos;
    this.nextProbeNanos = firstProbeNanos;
  }

  /** Returns the duration after another fault. {@code previousNanos} is 0 for the first. */
  static long extendDuration(long previousNanos, int factor) {
    return Math.clamp(previousNanos * factor, FIRST_DURATION_NANOS, MAX_DURATION_NANOS);
  }

  boolean isProbeDue(long nowNanos) {
    return nowNanos >= nextProbeNanos;
  }

  boolean isPassing() {
    return passing;
  }

  boolean hasLastProbeFailed() {
    return consecutiveFailureCount > 0;
  }

  /** Records a probe, and returns whether the probation is complete. */
  boolean recordOutcome(ProbeOutcome outcome, long nowNanos) {
    if (outcome == ProbeOutcome.PASSED) {
      passingSinceNanos = passing ? passingSinceNanos : nowNanos;
      passing = true;
      passCount++;
      consecutiveFailureCount = 0;
      nextProbeNanos = nowNanos + PASSING_INTERVAL_NANOS;
      return nowNanos - passingSinceNanos >= durationNanos;
    }
    passing &=
        outcome == ProbeOutcome.SLOW
            && passCount > MIN_PASSES_PER_SLOW_PROBE * (slowCount + 1)
            && consecutiveFailureCount < MAX_CONSECUTIVE_SLOW_COUNT;
    passCount = passing ? passCount : 0;
    slowCount = passing ? slowCount + 1 : 0;
    nextProbeNanos =
        nowNanos
            + (PROBE_INTERVAL_NANOS << Math.min(consecutiveFailureCount++, MAX_INTERVAL_SHIFT))
            - PROBE_INTERVAL_NANOS;
    return false;
  }
}
