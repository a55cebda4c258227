package io.epochlog.coordinator.write.external;

import java.time.Duration;

/**
 * Grants the last part of an external job's disk limit at a falling rate. Staged rows leave the
 * disks only after a commit, and the engine's barrier may wait behind rows that have no credit. If
 * all space were granted at once, a fast source would use it before the barrier is even due.
 *
 * <p>After waiting for time t, the writers have the fraction t / (t + {@link #HALF_TIME}) of the
 * reserve, so some is left whenever the barrier comes.
 */
final class CommitReservePacer {
  private static final Duration HALF_TIME = Duration.ofSeconds(30);

  /** Flink's default checkpoint timeout. All but a twentieth of the reserve is granted by then. */
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** Rows of earlier credit are staged within this time, and do not count toward the reserve. */
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  /** The staged bytes beyond which rows count toward the reserve. */
  private long unpacedStagedBytes;

  private long waitedNanos = -START_DELAY.toNanos();
  private long lastActiveNanos;

  /** Starts again with the space that is left, after a commit or a change of writers. */
  void restartPacing(long stagedBytes) {
    unpacedStagedBytes = stagedBytes;
    waitedNanos = -START_DELAY.toNanos();
  }

  /** Counts the time since the last call if the writers wait for space that only a commit frees. */
  void advanceClock(long activeNanos, boolean waiting) {
    waitedNanos += waiting ? activeNanos - lastActiveNanos : 0;
    lastActiveNanos = activeNanos;
  }

  boolean hasGrantedHalf() {
    return waitedNanos >= HALF_TIME.toNanos();
  }

  boolean hasTimedOut() {
    return waitedNanos >= TIMEOUT.toNanos();
  }

  /**
   * Returns how many more bytes may be staged now.
   *
   * @param overdraftBytes space beyond the limit, for a reserve that a falling limit has taken away
   */
  long updateGrantableBytes(
      long availableBytes, long reserveBytes, long overdraftBytes, long stagedBytes) {
    if (availableBytes > reserveBytes) {
      restartPacing(stagedBytes);
      return availableBytes - reserveBytes;
    }
    if (waitedNanos <= 0) {
      unpacedStagedBytes = stagedBytes;
      return 0;
    }
    long spentBytes = Math.max(0, stagedBytes - unpacedStagedBytes);
    long pacedBytes = Math.min(reserveBytes, spentBytes + availableBytes + overdraftBytes);
    double grantedFraction = (double) waitedNanos / (HALF_TIME.toNanos() + waitedNanos);
    return Math.max(0, (long) (pacedBytes * grantedFraction) - spentBytes);
  }
}
