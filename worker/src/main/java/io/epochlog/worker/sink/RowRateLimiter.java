package io.epochlog.worker.sink;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.TokenBucket;
import io.epochlog.worker.RateDemandMeter;
import java.time.Duration;
import java.util.OptionalDouble;

/**
 * Paces writes to a sink. Rows are written first and charged afterwards, so no row is ever held by
 * a wait that could be cancelled. The deficit is in rows, so a new limit applies to it at once.
 *
 * <p>A sink task with rows to deliver accumulates tokens while it waits for the sink, such as for
 * another sink task's lock. An idle one keeps only a short burst.
 */
final class RowRateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final Duration BURST_DURATION = Duration.ofMillis(100);

  /** The longest transaction that a sink task chooses under a limit. */
  private static final Duration MAX_ACCUMULATION_DURATION = Duration.ofSeconds(4);

  private final EventLoop loop;
  private final TokenBucket bucket = new TokenBucket();
  private final RateDemandMeter meter = new RateDemandMeter(bucket);
  private boolean isAccumulating;
  private long requiredRowCount;

  RowRateLimiter(EventLoop loop) {
    this.loop = loop;
  }

  /** Sets the limit; 0 removes it. */
  void setRowsPerSecond(double rowsPerSecond) {
    if (rowsPerSecond > 0) {
      double capacity =
          isAccumulating
              ? (double) requiredRowCount + countRows(rowsPerSecond, MAX_ACCUMULATION_DURATION)
              : (double) countRows(rowsPerSecond, BURST_DURATION);
      meter.observeBucket(loop.getNanoTime());
      bucket.setRate(rowsPerSecond, capacity, loop.getNanoTime());
    } else {
      bucket.setRate(0, 0, loop.getNanoTime());
      bucket.takeTokens(bucket.getBalance());
    }
  }

  /** Accumulates tokens from now on, for a transaction that needs {@code rowCount} at its start. */
  void startAccumulation(long rowCount) {
    isAccumulating = true;
    requiredRowCount = rowCount;
    updateCapacity();
  }

  /** Discards the tokens beyond a short burst. */
  void stopAccumulation() {
    isAccumulating = false;
    updateCapacity();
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
    if (isLimited()) {
      meter.observeBucket(loop.getNanoTime());
      meter.recordRows(rowCount);
      bucket.takeTokens((double) rowCount);
    }
  }

  /** Returns the time until the next write is allowed. */
  long computeDelayNanos() {
    return computeDelayNanos(0);
  }

  /** Returns the time until {@code rowCount} rows may be written without a further wait. */
  long computeDelayNanos(long rowCount) {
    if (!isLimited()) {
      return 0;
    }
    long delayNanos = bucket.computeDelayNanos((double) rowCount, loop.getNanoTime());
    meter.setWaiting(delayNanos > 0);
    return delayNanos;
  }

  /** See {@link RateDemandMeter#measureDemand}. */
  OptionalDouble measureDemand() {
    return meter.measureDemand(loop.getNanoTime());
  }

  private void updateCapacity() {
    if (isLimited()) {
      setRowsPerSecond(bucket.getTokensPerSecond());
    }
  }

  private boolean isLimited() {
    return bucket.getTokensPerSecond() > 0;
  }

  private static long countRows(double rowsPerSecond, Duration duration) {
    return (long) Math.ceil(rowsPerSecond * duration.toNanos() / NANOS_PER_SECOND);
  }
}
