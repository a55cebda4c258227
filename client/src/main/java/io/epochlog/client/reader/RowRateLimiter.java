package io.epochlog.client.reader;

import io.epochlog.core.runtime.EventLoop;

/**
 * Paces writes to a sink. Rows are written first and charged afterwards, so no row is ever held by
 * a wait that could be cancelled. The deficit is in rows, so a new limit applies to it at once.
 */
final class RowRateLimiter {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double BURST_SECONDS = 0.1;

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

  boolean isLimited() {
    return rowsPerSecond > 0;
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
        isLimited() ? Math.max(deficitRows - refilledRows, -rowsPerSecond * BURST_SECONDS) : 0;
    updatedNanos = nowNanos;
  }
}
