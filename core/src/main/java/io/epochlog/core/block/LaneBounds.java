package io.epochlog.core.block;

/** The signed minimum and maximum of a lane. */
record LaneBounds(long minimum, long maximum) {
  /** Returns the bounds of the first {@code count} values; both are 0 if there are none. */
  static LaneBounds findBounds(long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    // JDK 25 vectorizes a loop with both reductions, but not one loop for each.
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    return new LaneBounds(minimum, maximum);
  }

  int getPackedWidth() {
    return BitPacking.getPackedWidth(maximum - minimum);
  }
}
