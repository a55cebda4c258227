package io.epochlog.worker.sink;

import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.core.runtime.BatchSizer;
import java.time.Duration;

/**
 * Decides when a sink task's transactions start, and how many rows they take. It outlives
 * connections.
 *
 * <p>A crash or a move loses the open transaction, so the first is small and later ones are sized
 * by the sink's measured speed. One that has failed is repeated with a quarter of its rows, down to
 * one epoch of one vnode.
 */
final class CommitPolicy {
  /**
   * Slices decode their common blocks again, so an epoch is divided only if it takes this many
   * usual transactions.
   */
  private static final int SLICE_DURATION_FACTOR = 4;

  private static final int MAX_DURATION_EXTENSION = 10;
  private static final long MAX_IDLE_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  private final ReaderOptions options;
  private final RowRateLimiter rateLimiter;
  private final long commitIntervalNanos;
  private final Duration sliceDuration;
  private final BatchSizer sizer;
  private long idleTimeoutNanos;
  private long nextStartNanos;

  CommitPolicy(
      ReaderOptions options, RowRateLimiter rateLimiter, Duration commitInterval, long nowNanos) {
    this.options = options;
    this.rateLimiter = rateLimiter;
    commitIntervalNanos = commitInterval.toNanos();
    sliceDuration = options.maxTransactionDuration().multipliedBy(SLICE_DURATION_FACTOR);
    sizer = new BatchSizer(options.firstTransactionRows(), sliceDuration);
    idleTimeoutNanos = options.idleTransactionTimeout().toNanos();
    nextStartNanos = nowNanos;
  }

  /** Returns the time until a sink task at the head may start a transaction. */
  long computeStartDelayNanos(long nowNanos) {
    return Math.max(0, nextStartNanos - nowNanos);
  }

  /** Returns the further rows that a transaction of this size and age may take. */
  long countRemainingRows(long rowCount, long storedBytes, long ageNanos) {
    long baseNanos = options.maxTransactionDuration().toNanos();
    long maxAgeNanos =
        Math.clamp(sizer.getMinWorkNanos(), baseNanos, MAX_DURATION_EXTENSION * baseNanos);
    if (storedBytes >= options.maxTransactionBytes() || ageNanos >= maxAgeNanos) {
      return 0;
    }
    return Math.max(
        0, Math.min(sizer.getLimit(), rateLimiter.countAllowedRows(sliceDuration)) - rowCount);
  }

  /** Returns how long an open transaction waits for reads that make no progress. */
  long getIdleTimeoutNanos() {
    return idleTimeoutNanos;
  }

  /**
   * The commit interval does not apply after a transaction that its limits kept from taking the
   * next rows.
   */
  void recordCommit(long rowCount, long startNanos, long durationNanos, boolean wasFull) {
    sizer.recordSuccess(rowCount, durationNanos);
    idleTimeoutNanos =
        Math.max(
            idleTimeoutNanos - idleTimeoutNanos / 16, options.idleTransactionTimeout().toNanos());
    nextStartNanos = wasFull ? startNanos : startNanos + commitIntervalNanos;
  }

  void recordFailure(long rowCount, long durationNanos) {
    sizer.recordFailure(rowCount, durationNanos);
  }

  void recordOutage() {
    sizer.recordOutage();
  }

  /** Even the smallest transaction may need more reads than the timeout allows, so that rises. */
  void recordIdleTimeout() {
    idleTimeoutNanos = Math.min(2 * idleTimeoutNanos, MAX_IDLE_TIMEOUT_NANOS);
  }
}
