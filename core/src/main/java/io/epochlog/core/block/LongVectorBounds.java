package io.epochlog.core.block;

/** The signed minimum and maximum of a long vector. */
record LongVectorBounds(long minimum, long maximum) {
  /** Most new bounds are among the first values, where a search would often stop. */
  private static final int PREFIX_LENGTH = 320;

  /** Outliers come in groups, so this many values are taken in without a branch after each. */
  private static final int UPDATE_LENGTH = 32;

  /** Returns the bounds of the first {@code count} values; both are 0 if there are none. */
  static LongVectorBounds findBounds(long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    // A search with one rarely taken branch skips most values, because the reductions are
    // vectorized only with AVX-512.
    int index = 0;
    while (index < count) {
      int end = Math.min(count, index == 0 ? PREFIX_LENGTH : index + UPDATE_LENGTH);
      for (; index < end; index++) {
        minimum = Math.min(minimum, values[index]);
        maximum = Math.max(maximum, values[index]);
      }
      index = findOutlier(values, index, count, minimum, maximum);
    }
    return new LongVectorBounds(minimum, maximum);
  }

  /**
   * Returns the first index in {@code [from, to)} with a value outside the bounds, or {@code to}.
   */
  private static int findOutlier(long[] values, int from, int to, long minimum, long maximum) {
    // Flipping the sign bits makes the comparison unsigned.
    long shiftedMinimum = minimum + Long.MIN_VALUE;
    long shiftedRange = maximum - shiftedMinimum;
    for (int index = from; index < to; index++) {
      if (values[index] - shiftedMinimum > shiftedRange) {
        return index;
      }
    }
    return to;
  }

  int getPackedWidth() {
    return BitPacking.getPackedWidth(maximum - minimum);
  }
}
