package io.epochlog.connector.generator;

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
    long[] lane = span.getLane(column);
    for (int index = 0; index < span.getRowCount(); index++) {
      lane[span.firstRow() + index] = span.keys()[index];
    }
  }

  /** Fills a uuid column with 128 random bits per key. Distinct keys get distinct values. */
  static void fillKeyTokens(RowSpan span, int column) {
    long[] highLane = span.getLane(column);
    long[] lowLane = span.batch().getColumn(column).getLane(1);
    for (int index = 0; index < span.getRowCount(); index++) {
      highLane[span.firstRow() + index] = span.drawEntityBits(span.keys()[index], column);
      lowLane[span.firstRow() + index] = span.drawEntityBits(span.keys()[index], ~column);
    }
  }

  /** Fills a uuid column with version 7 values: the event time and 74 random bits. */
  static void fillEventIds(RowSpan span, int column) {
    long[] highLane = span.getLane(column);
    long[] lowLane = span.batch().getColumn(column).getLane(1);
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.getRowCount(); index++) {
      long millis = span.times()[index] / 1000;
      highLane[span.firstRow() + index] = (millis << 16) | 0x7000 | (bits[index] >>> 52);
      lowLane[span.firstRow() + index] =
          Long.MIN_VALUE | (RowSpan.deriveBits(bits[index], 0) >>> 2);
    }
  }

  static void fillEventTimes(RowSpan span, int column) {
    System.arraycopy(span.times(), 0, span.getLane(column), span.firstRow(), span.getRowCount());
  }

  static void fillAmounts(RowSpan span, int column) {
    long[] lane = span.getLane(column);
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.getRowCount(); index++) {
      lane[span.firstRow() + index] = AMOUNTS.sampleValue(bits[index]);
    }
  }

  static void fillNormalFloats(RowSpan span, int column) {
    long[] lane = span.getLane(column);
    long[] bits = span.drawBits(column);
    for (int index = 0; index < span.getRowCount(); index++) {
      long random = bits[index];
      lane[span.firstRow() + index] = NORMAL_MAGNITUDES.sampleValue(random) | ((random & 1) << 31);
    }
  }

  /** Returns a filler of integers that are uniform in {@code [0, bound)}. */
  static ColumnFiller createUniform(long bound) {
    return (span, column) -> {
      long[] lane = span.getLane(column);
      long[] bits = span.drawBits(column);
      for (int index = 0; index < span.getRowCount(); index++) {
        lane[span.firstRow() + index] = RowSpan.reduceToRange(bits[index], bound);
      }
    };
  }
}
