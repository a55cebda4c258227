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

  /** Copies the selected values of {@code lane} into a scratch lane. */
  long[] gatherLane(long[] lane, LanePool pool) {
    long[] values = pool.acquireLane(count);
    if (contiguous) {
      System.arraycopy(lane, rows[0], values, 0, count);
    } else {
      values[count] = prefetchLane(lane);
      for (int index = 0; index < count; index++) {
        values[index] = lane[rows[index]];
      }
    }
    return values;
  }

  /**
   * Reads a densely selected lane in address order, because buffered rows have usually left the
   * cache and the hardware cannot prefetch a gather. The caller stores the result to keep the
   * loads.
   */
  private long prefetchLane(long[] lane) {
    long sum = 0;
    if (lane.length <= MAX_PREFETCH_RATIO * count) {
      for (int index = 0; index < lane.length; index += LONGS_PER_CACHE_LINE) {
        sum += lane[index];
      }
    }
    return sum;
  }
}
