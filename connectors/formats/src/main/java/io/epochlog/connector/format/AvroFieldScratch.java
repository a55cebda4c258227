package io.epochlog.connector.format;

import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.row.ColumnVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What an {@link AvroColumnReader} has read of one field, by the index in the run. */
final class AvroFieldScratch {
  /** The lengths, or the numbers that have no column. */
  final long[] numbers = new long[PayloadRun.MAX_COUNT];

  private final boolean[] nullFlags = new boolean[PayloadRun.MAX_COUNT];
  private boolean hasNulls;

  boolean isNull(int index) {
    return nullFlags[index];
  }

  void markNull(int index) {
    nullFlags[index] = true;
    hasNulls = true;
  }

  /** Ends the field, and makes its nulls those of {@code column}, if that has a fixed width. */
  void finishField(int count, @Nullable ColumnVector column, int firstRow) {
    if (hasNulls) {
      for (int index = 0; column != null && index < count; index++) {
        if (nullFlags[index] && column.getLongVectorCount() > 0) {
          column.setNull(firstRow + index);
        }
      }
      Arrays.fill(nullFlags, false);
      hasNulls = false;
    }
  }
}
