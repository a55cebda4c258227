package io.epochlog.client.reader;

import java.time.Duration;

/** Decides when a lane's transactions start and end. It outlives connections. */
final class CommitPolicy {
  private static final int MAX_EPOCH_COUNT = 1 << 20;

  /** A transaction may last this many times as long as the last commit took. */
  private static final int WRITE_TO_COMMIT_RATIO = 4;

  private static final int MAX_DURATION_EXTENSION = 10;

  private final ReaderOptions options;
  private final long commitIntervalNanos;
  private int maxEpochCount = MAX_EPOCH_COUNT;
  private long maxDurationNanos;
  private long nextStartNanos;

  CommitPolicy(ReaderOptions options, Duration commitInterval, long nowNanos) {
    this.options = options;
    this.commitIntervalNanos = commitInterval.toNanos();
    this.maxDurationNanos = options.maxTransactionDuration().toNanos();
    this.nextStartNanos = nowNanos;
  }

  /** Returns the time until a lane at the head may start a transaction. */
  long computeStartDelayNanos(long nowNanos) {
    return Math.max(0, nextStartNanos - nowNanos);
  }

  /** Returns whether a transaction of this size takes no further epoch. */
  boolean isTransactionFull(int epochCount, long storedBytes, long ageNanos) {
    return epochCount >= maxEpochCount
        || storedBytes >= options.maxTransactionBytes()
        || ageNanos >= maxDurationNanos;
  }

  /** The commit interval does not apply after a transaction that left a due epoch behind. */
  void recordCommit(long startNanos, long commitNanos, boolean leftDueEpoch) {
    maxEpochCount = Math.min(2 * maxEpochCount, MAX_EPOCH_COUNT);
    long baseNanos = options.maxTransactionDuration().toNanos();
    maxDurationNanos =
        Math.min(
            Math.max(baseNanos, WRITE_TO_COMMIT_RATIO * commitNanos),
            MAX_DURATION_EXTENSION * baseNanos);
    nextStartNanos = leftDueEpoch ? startNanos : startNanos + commitIntervalNanos;
  }

  /**
   * Restarts at one epoch per transaction. A sink that fails often then still makes progress, and
   * the epochs before a rejected row are committed.
   */
  void recordFailedTransaction() {
    maxEpochCount = 1;
  }
}
