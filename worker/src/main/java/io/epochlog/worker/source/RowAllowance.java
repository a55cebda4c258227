package io.epochlog.worker.source;

import io.epochlog.core.runtime.TokenBucket;
import io.epochlog.worker.RateDemandMeter;
import java.util.OptionalDouble;

/** Grants polls a writer's share of {@code rows_per_second}. Not thread-safe. */
final class RowAllowance {
  private static final long MAX_DELAY_NANOS = 1_000_000_000;

  /** Rows are granted in batches of this much time, so that polls are not tiny. */
  private static final double BATCH_SECONDS = 0.02;

  private static final double BURST_SECONDS = 0.25;

  private final int maxGrantRowCount;
  private final TokenBucket bucket = new TokenBucket();
  private final RateDemandMeter meter = new RateDemandMeter(bucket);
  private boolean limited;

  /** Creates an allowance without a limit. */
  RowAllowance(int maxGrantRowCount) {
    this.maxGrantRowCount = maxGrantRowCount;
  }

  /** Sets the limit. A rate of 0 admits no row. */
  void setRowsPerSecond(double rowsPerSecond, long nowNanos) {
    meter.observeBucket(nowNanos);
    bucket.setRate(rowsPerSecond, 1 + rowsPerSecond * BURST_SECONDS, nowNanos);
    limited = true;
  }

  /** Returns the time until the next grant: 0 for now, and at most a second. */
  long computeDelayNanos(long nowNanos) {
    if (!limited) {
      return 0;
    }
    double batchRows = Math.clamp(bucket.getTokensPerSecond() * BATCH_SECONDS, 1, maxGrantRowCount);
    meter.observeBucket(nowNanos);
    long delayNanos = bucket.computeDelayNanos(batchRows, nowNanos);
    meter.setWaiting(delayNanos > 0);
    return Math.min(MAX_DELAY_NANOS, delayNanos);
  }

  /** See {@link RateDemandMeter#measureDemand}. */
  OptionalDouble measureDemand(long nowNanos) {
    return meter.measureDemand(nowNanos);
  }

  /** Takes the rows that are available. Call it only when {@link #computeDelayNanos} is 0. */
  int takeRows() {
    int rowCount =
        limited ? (int) Math.min(bucket.getBalance(), maxGrantRowCount) : maxGrantRowCount;
    returnRows(-rowCount);
    return rowCount;
  }

  /** Returns the unused part of a grant. */
  void returnRows(int rowCount) {
    bucket.takeTokens(limited ? -rowCount : 0);
    meter.recordRows(-rowCount);
  }
}
