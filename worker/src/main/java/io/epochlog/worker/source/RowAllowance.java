package io.epochlog.worker.source;

/** A token bucket for a writer's share of {@code rows_per_second}. Not thread-safe. */
final class RowAllowance {
  private static final double NANOS_PER_SECOND = 1e9;

  /** Rows are granted in batches of this much time, so that polls are not tiny. */
  private static final double BATCH_SECONDS = 0.02;

  private static final double BURST_SECONDS = 0.25;

  private final int maxGrantRowCount;
  private boolean limited;
  private double rowsPerSecond;
  private double availableRows;
  private long updatedNanos;

  /** Creates an allowance without a limit. */
  RowAllowance(int maxGrantRowCount) {
    this.maxGrantRowCount = maxGrantRowCount;
  }

  /** Sets the limit. A rate of 0 admits no row. */
  void setRowsPerSecond(double newRowsPerSecond, long nowNanos) {
    refillRows(nowNanos);
    limited = true;
    rowsPerSecond = newRowsPerSecond;
  }

  /** Returns the time until the next grant: 0 for now, and at most a second. */
  long computeDelayNanos(long nowNanos) {
    if (!limited) {
      return 0;
    }
    refillRows(nowNanos);
    double batchRows = Math.clamp(rowsPerSecond * BATCH_SECONDS, 1, maxGrantRowCount);
    double missingRows = batchRows - availableRows;
    return missingRows <= 0
        ? 0
        : (long) Math.ceil(Math.min(1, missingRows / rowsPerSecond) * NANOS_PER_SECOND);
  }

  /** Takes the rows that are available. Call it only when {@link #computeDelayNanos} is 0. */
  int takeRows() {
    int rowCount = limited ? (int) Math.min(availableRows, maxGrantRowCount) : maxGrantRowCount;
    returnRows(-rowCount);
    return rowCount;
  }

  /** Returns the unused part of a grant. */
  void returnRows(int rowCount) {
    availableRows += limited ? rowCount : 0;
  }

  private void refillRows(long nowNanos) {
    double addedRows = rowsPerSecond * (double) (nowNanos - updatedNanos) / NANOS_PER_SECOND;
    availableRows = Math.min(availableRows + addedRows, 1 + rowsPerSecond * BURST_SECONDS);
    updatedNanos = nowNanos;
  }
}
