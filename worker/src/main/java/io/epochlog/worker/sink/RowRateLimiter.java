package io.epochlog.worker.sink;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TokenBucket;
import java.time.Duration;

/**
 * Paces writes to a sink. Rows are written first and charged afterwards, so no row is ever held by
 * a wait that could be cancelled. The deficit is in rows, so a new limit applies to it at once.
 */
final class RowRateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final Duration BURST_DURATION = Duration.ofMillis(100);

  private final EventLoop loop;
  private final TokenBucket bucket = new TokenBucket();

  RowRateLimiter(EventLoop loop) {
    this.loop = loop;
  }

  /** Sets the limit; 0 removes it. */
  void setRowsPerSecond(double rowsPerSecond) {
    if (rowsPerSecond > 0) {
      bucket.setRate(
          rowsPerSecond, (double) countRows(rowsPerSecond, BURST_DURATION), loop.getNanoTime());
    } else {
      bucket.setRate(0, 0, loop.getNanoTime());
      bucket.takeTokens(bucket.getBalance());
    }
  }

  /** Returns the rows that the limit allows in {@code duration}, and at least one. */
  long countAllowedRows(Duration duration) {
    return isLimited() ? countRows(bucket.getTokensPerSecond(), duration) : Long.MAX_VALUE;
  }

  /** Returns the rows that may be written without a wait between them. */
  long getBurstRowCount() {
    return countAllowedRows(BURST_DURATION);
  }

  void chargeRows(long rowCount) {
    bucket.takeTokens(isLimited() ? (double) rowCount : 0);
  }

  /** Returns the time until the next write is allowed. */
  long computeDelayNanos() {
    return bucket.computeDelayNanos(0, loop.getNanoTime());
  }

  private boolean isLimited() {
    return bucket.getTokensPerSecond() > 0;
  }

  private static long countRows(double rowsPerSecond, Duration duration) {
    return (long) Math.ceil(rowsPerSecond * duration.toNanos() / NANOS_PER_SECOND);
  }
}
