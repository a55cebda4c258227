package io.epochlog.coordinator.health;

import java.util.stream.LongStream;

/** Order statistics of a few measurements. Each is 0 if there are none. */
final class Quantiles {
  private static final int VALUES_PER_OUTLIER = 5;

  private Quantiles() {}

  /** Returns the lower median. */
  static long findMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  /** Returns the greatest value outside the highest fifth, which is the maximum of up to four. */
  static long findUpperValue(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length - 1 - sorted.length / VALUES_PER_OUTLIER];
  }
}
