package io.epochlog.connector.sql.dialect;

import com.google.common.math.IntMath;

/** Keeps statements within a timeout that an earlier one has exceeded. Thread-safe. */
public final class StatementLimit {
  private static final int REDUCTION_FACTOR = 4;

  private int maxRowCount = Integer.MAX_VALUE;

  /** The duration of the last statement that timed out, or 0. */
  private long timeoutNanos;

  public synchronized int getMaxRowCount() {
    return maxRowCount;
  }

  public synchronized void recordTimeout(int rowCount, long durationNanos) {
    maxRowCount = Math.max(1, rowCount / REDUCTION_FACTOR);
    timeoutNanos = durationNanos;
  }

  public synchronized void recordSuccess(int rowCount, long durationNanos) {
    if (rowCount == maxRowCount && REDUCTION_FACTOR * durationNanos < timeoutNanos) {
      maxRowCount = IntMath.saturatedMultiply(2, maxRowCount);
    }
  }
}
