package io.epochlog.connector.text;

import com.google.common.base.Preconditions;
import io.epochlog.core.row.ColumnVector;

/**
 * The values of consecutive records in one array, which a decoder converts one field at a time. The
 * loop over the records of one field needs no dispatch on a type and no row builder; see
 * journal/decisions/columnar-parsers.md. Not thread-safe.
 */
public final class PayloadRun {
  public static final int MAX_COUNT = 128;

  /** A decoder may read this many bytes after a value, so the array must have them. */
  public static final int PADDING_BYTES = JsonFastPath.MARGIN_BYTES;

  /** Keeps each row far below the limit of its size. */
  private static final int MAX_VALUE_BYTES = 64 << 10;

  private static final int LINE_BYTES = 64;

  /** A run takes no further value once it spans this much of the first-level cache. */
  private static final int MAX_SPAN_BYTES = 20 << 10;

  /** Fewer values would not repay the setup of each field. */
  private static final int MIN_SPAN_COUNT = 32;

  private final int[] positions = new int[MAX_COUNT];
  private final int[] ends = new int[MAX_COUNT];
  private byte[] data = {};
  private int count;

  /** Keeps the compiler from removing {@link #loadValues}. */
  @SuppressWarnings("unused")
  private int loadedSum;

  /** Removes all values. Later ones are in {@code newData}. */
  public void startRun(byte[] newData) {
    data = newData;
    count = 0;
  }

  /**
   * Adds {@code data[start, start + length)}, unless it is null, too large or lacks padding, or the
   * run is large enough.
   */
  public boolean tryAddValue(int start, int length) {
    Preconditions.checkState(count < MAX_COUNT, "the run is full");
    if (length < 0 || length > MAX_VALUE_BYTES || start + length > data.length - PADDING_BYTES) {
      return false;
    }
    if (count >= MIN_SPAN_COUNT && start - positions[0] > MAX_SPAN_BYTES) {
      return false;
    }
    positions[count] = start;
    ends[count++] = start + length;
    return true;
  }

  /**
   * Reads each cache line of the values in order. The processor prefetches that, but not the
   * strides of a loop over one field.
   */
  public void loadValues() {
    int sum = 0;
    for (int index = positions[0]; count > 0 && index < ends[count - 1]; index += LINE_BYTES) {
      sum += data[index];
    }
    loadedSum = sum;
  }

  public int getCount() {
    return count;
  }

  public byte[] getData() {
    return data;
  }

  /** Returns for each value the index of its next unread byte, which never exceeds its end. */
  public int[] getPositions() {
    return positions;
  }

  public int[] getEnds() {
    return ends;
  }

  /** Removes the value at {@code index} and all later ones. */
  public void endRun(int index) {
    count = Math.min(count, index);
  }

  /** Ends the run at the first value that has unread bytes. */
  public void requireEnds() {
    for (int index = 0; index < count; index++) {
      if (positions[index] != ends[index]) {
        count = index;
      }
    }
  }

  /** Makes one reserved row of {@code column} null for each value. */
  public void setAllNull(ColumnVector column, int firstRow) {
    for (int index = 0; index < count; index++) {
      column.setNull(firstRow + index);
    }
  }
}
