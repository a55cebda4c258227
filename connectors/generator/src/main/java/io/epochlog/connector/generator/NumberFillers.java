package io.epochlog.connector.generator;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Fillers of fixed-width columns that several shapes share. */
final class NumberFillers {
  private static final double AMOUNT_MU = 7.8;
  private static final double AMOUNT_SIGMA = 1.2;

  /** Log-normal amounts within five standard deviations. */
  private static final BucketSampler AMOUNTS =
      BucketSampler.createFromDensity(
          IntStream.rangeClosed(-250, 250)
              .map(step -> (int) StrictMath.exp(AMOUNT_MU + AMOUNT_SIGMA * step / 50))
              .distinct()
              .toArray(),
          amount ->
              computeNormalDensity((StrictMath.log(amount) - AMOUNT_MU) / AMOUNT_SIGMA) / amount);

  /**
   * Bit patterns of standard normal magnitudes, 16 buckets an octave, so all mantissa bits vary.
   */
  private static final BucketSampler NORMAL_MAGNITUDES =
      BucketSampler.createFromDensity(
          IntStream.iterate(
                  Float.floatToIntBits(0x1p-24f),
                  bits -> bits <= Float.floatToIntBits(8f),
                  bits -> bits + (1 << 19))
              .toArray(),
          bits -> {
            float magnitude = Float.intBitsToFloat((int) bits);
            return computeNormalDensity(magnitude) * Math.ulp(magnitude);
          });

  private NumberFillers() {}

  private static double computeNormalDensity(double deviation) {
    return StrictMath.exp(-deviation * deviation / 2);
  }

  static void fillKeyNumbers(RowSpan span, int column) {
    span.storeValues(span.scratch().keys(), column, 0);
  }

  /** Fills a uuid column with 128 random bits per key. Distinct keys get distinct values. */
  static void fillKeyTokens(RowSpan span, int column) {
    long[] keys = span.scratch().keys();
    span.storeValues(span.drawEntityBits(keys, column, span.scratch().values()), column, 0);
    span.storeValues(span.drawEntityBits(keys, ~column, span.scratch().values()), column, 1);
  }

  /** Fills a uuid column with version 7 values: the event time and 74 random bits. */
  static void fillEventIds(RowSpan span, int column) {
    long[] highVector = span.getLongVector(column);
    long[] times = span.scratch().times();
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.rowCount(); index++) {
      long millis = times[index] / 1000;
      highVector[span.firstRow() + index] = (millis << 16) | 0x7000 | (bits[index] >>> 52);
    }
    span.mixValues(bits, 0, bits);
    for (int index = 0; index < span.rowCount(); index++) {
      bits[index] = Long.MIN_VALUE | (bits[index] >>> 2);
    }
    span.storeValues(bits, column, 1);
  }

  static void fillOnes(RowSpan span, int column) {
    Arrays.fill(span.getLongVector(column), span.firstRow(), span.firstRow() + span.rowCount(), 1);
  }

  static void fillEventTimes(RowSpan span, int column) {
    span.storeValues(span.scratch().times(), column, 0);
  }

  static void fillAmounts(RowSpan span, int column) {
    span.storeValues(span.drawSamples(AMOUNTS, column), column, 0);
  }

  static void fillNormalFloats(RowSpan span, int column) {
    long[] values = span.drawSamples(NORMAL_MAGNITUDES, column);
    long[] bits = span.scratch().bits();
    for (int index = 0; index < span.rowCount(); index++) {
      values[index] |= (bits[index] & 1) << 31;
    }
    span.storeValues(values, column, 0);
  }

  /** Returns a filler of integers that are uniform in {@code [0, bound)}. */
  static ColumnFiller createUniform(long bound) {
    return (span, column) -> {
      long[] bits = span.drawBits(column);
      for (int index = 0; index < span.rowCount(); index++) {
        bits[index] = RowSpan.reduceToRange(bits[index], bound);
      }
      span.storeValues(bits, column, 0);
    };
  }
}
