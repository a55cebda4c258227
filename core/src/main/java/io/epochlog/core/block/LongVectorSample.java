package io.epochlog.core.block;

/** Statistics of evenly spaced values of a long vector, from which the encoder estimates sizes. */
final class LongVectorSample {
  private static final int MAX_SIZE = 32;

  private final long[] values = new long[MAX_SIZE];
  private int size;
  private long minimum;
  private long maximum;
  private int deltaWidth;

  /** Samples a long vector of at least 8 values, which consists of runs of the given lengths. */
  void sampleLongVector(long[] vector, int count, int[] runLengths) {
    size = Math.max(6, Math.min(MAX_SIZE, count / 16));
    int stride = (count - 1) / size;
    minimum = Long.MAX_VALUE;
    maximum = Long.MIN_VALUE;
    long minDelta = Long.MAX_VALUE;
    long maxDelta = Long.MIN_VALUE;
    int runIndex = 0;
    int runStart = 0;
    int deltaCount = 0;
    for (int sampleIndex = 0; sampleIndex < size; sampleIndex++) {
      int index = 1 + sampleIndex * stride;
      values[sampleIndex] = vector[index];
      minimum = Math.min(minimum, vector[index]);
      maximum = Math.max(maximum, vector[index]);
      while (index >= runStart + runLengths[runIndex]) {
        runStart += runLengths[runIndex++];
      }
      if (index != runStart) {
        minDelta = Math.min(minDelta, vector[index] - vector[index - 1]);
        maxDelta = Math.max(maxDelta, vector[index] - vector[index - 1]);
        deltaCount++;
      }
    }
    deltaWidth = deltaCount < 3 ? Long.SIZE : Words.getBitWidth(maxDelta - minDelta);
  }

  long getMinimum() {
    return minimum;
  }

  long getRange() {
    return maximum - minimum;
  }

  /** Returns the width of the differences within runs, or 64 if too few were sampled. */
  int getDeltaWidth() {
    return deltaWidth;
  }

  /** Returns the majority value if there is one, otherwise an arbitrary value. */
  long findMajorityCandidate() {
    long candidate = 0;
    int votes = 0;
    for (int index = 0; index < size; index++) {
      candidate = votes == 0 ? values[index] : candidate;
      votes += 1 - 2 * Words.flagNonZero(values[index] ^ candidate);
    }
    return candidate;
  }

  /** Returns whether at least a third of the sample equals {@code value}. */
  boolean isFrequent(long value) {
    int otherCount = 0;
    for (int index = 0; index < size; index++) {
      otherCount += Words.flagNonZero(values[index] ^ value);
    }
    return 3 * otherCount <= 2 * size;
  }

  /** Returns a large power of ten or two that divides the whole sample, or 1. */
  long findDivisor() {
    long bitUnion = 0;
    for (int index = 0; index < size; index++) {
      bitUnion |= values[index];
    }
    int zeroBits = Math.min(Long.numberOfTrailingZeros(bitUnion), 62);
    if (bitUnion == 0 || zeroBits < 2) {
      return 1;
    }
    long divisor = 1;
    for (int digits = 0; digits < Math.min(zeroBits, 18) && isDivisor(divisor * 10); digits++) {
      divisor *= 10;
    }
    return Math.max(divisor, 1L << zeroBits);
  }

  private boolean isDivisor(long divisor) {
    for (int index = 0; index < size; index++) {
      if (values[index] % divisor != 0) {
        return false;
      }
    }
    return true;
  }
}
