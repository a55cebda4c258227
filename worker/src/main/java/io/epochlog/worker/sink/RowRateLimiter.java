package io.epochlog.worker.sink;

import io.epochlog.core.runtime.EventLoop;
import java.time.Duration;

/**
 * Paces writes to a sink. Rows are written first and charged afterwards, so no row is ever held by
 * a wait that could be cancelled. The deficit is in rows, so a new limit applies to it at once.
 */
final class RowRateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final Duration BURST_DURATION = Duration.ofMillis(100);

  private final EventLoop loop;
  private double rowsPerSecond;
  private double deficitRows;
  private long updatedNanos;

  RowRateLimiter(EventLoop loop) {
    this.loop = loop;
  }

  /** Sets the limit; 0 removes it. */
  void setRowsPerSecond(double newRowsPerSecond) {
    updateDeficit();
    rowsPerSecond = newRowsPerSecond;
  }

  /** Returns the rows that the limit allows in {@code duration}, and at least one. */
  long countAllowedRows(Duration duration) {
    return rowsPerSecond > 0
        ? (long) Math.ceil(rowsPerSecond * duration.toNanos() / NANOS_PER_SECOND)
        : Long.MAX_VALUE;
  }

  /** Returns the rows that may be written without a wait between them. */
  long getBurstRowCount() {
    return countAllowedRows(BURST_DURATION);
  }

  void chargeRows(long rowCount) {
    deficitRows += (double) rowCount;
  }

  /** Returns the time until the next write is allowed. */
  long computeDelayNanos() {
    updateDeficit();
    return deficitRows > 0 ? (long) Math.ceil(deficitRows / rowsPerSecond * NANOS_PER_SECOND) : 0;
  }

  private void updateDeficit() {
    long nowNanos = loop.getNanoTime();
    double refilledRows = rowsPerSecond * (double) (nowNanos - updatedNanos) / NANOS_PER_SECOND;
    deficitRows =
        rowsPerSecond > 0 ? Math.max(deficitRows - refilledRows, (double) -getBurstRowCount()) : 0;
    updatedNanos = nowNanos;
  }
}
