package io.epochlog.worker.combine;

import java.util.Arrays;

/** Sorts evenly distributed values several times as fast as a comparison sort alone. */
final class BucketSort {
  private static final int VALUES_PER_BUCKET = 4;

  private BucketSort() {}

  /** Returns the non-negative {@code values} in ascending order. */
  static long[] sortValues(long[] values) {
    long min = Long.MAX_VALUE;
    long max = 0;
    for (long value : values) {
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    int bucketCount = values.length / VALUES_PER_BUCKET + 2;
    int shift = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, max - min) / bucketCount);
    int[] offsets = new int[bucketCount + 1];
    for (long value : values) {
      offsets[(int) ((value - min) >> shift) + 1]++;
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      offsets[bucket + 1] += offsets[bucket];
    }
    long[] sorted = new long[values.length];
    for (long value : values) {
      sorted[offsets[(int) ((value - min) >> shift)]++] = value;
    }
    for (int bucket = 0, start = 0; bucket < bucketCount; start = offsets[bucket++]) {
      Arrays.sort(sorted, start, offsets[bucket]);
    }
    return sorted;
  }
}
