package io.epochlog.core.block;

/**
 * The rows of a batch to encode, in output order.
 *
 * @param rows row indexes; the first {@code count} elements are valid
 * @param runLengths lengths of the runs that deltas span, adding up to {@code count}
 * @param contiguous whether the indexes are known to ascend by one
 */
record RowSelection(int[] rows, int count, int[] runLengths, boolean contiguous) {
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
      for (int index = 0; index < count; index++) {
        values[index] = lane[rows[index]];
      }
    }
    return values;
  }
}
