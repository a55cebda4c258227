package io.epochlog.core.block;

/**
 * The rows of a batch to encode, in output order.
 *
 * @param rows row indexes; the first {@code count} elements are valid
 * @param runLengths lengths of the runs that deltas span, adding up to {@code count}
 * @param contiguous whether the indexes are known to ascend by one
 */
record RowSelection(int[] rows, int count, int[] runLengths, boolean contiguous) {
  private static final int LONGS_PER_CACHE_LINE = 8;
  private static final int MAX_PREFETCH_RATIO = 3;

  /** Returns a selection that is one run. */
  static RowSelection createSingleRun(int[] rows, int count) {
    return new RowSelection(rows, count, new int[] {count}, false);
  }

  /** Copies the selected values of {@code vector} into a scratch long vector. */
  long[] gatherLongVector(long[] vector, LongVectorPool pool) {
    long[] values = pool.acquireLongVector(count);
    if (contiguous) {
      System.arraycopy(vector, rows[0], values, 0, count);
    } else {
      values[count] = prefetchLongVector(vector);
      for (int index = 0; index < count; index++) {
        values[index] = vector[rows[index]];
      }
    }
    return values;
  }

  /**
   * Reads a densely selected long vector in address order, because buffered rows have usually left
   * the cache and the hardware cannot prefetch a gather. The caller stores the result to keep the
   * loads.
   */
  private long prefetchLongVector(long[] vector) {
    long sum = 0;
    if (vector.length <= MAX_PREFETCH_RATIO * count) {
      for (int index = 0; index < vector.length; index += LONGS_PER_CACHE_LINE) {
        sum += vector[index];
      }
    }
    return sum;
  }
}
