package io.epochlog.cli.bench;

import org.HdrHistogram.Histogram;

/** A distribution of latencies in milliseconds, exact up to 32 s. Not thread-safe. */
public final class Latencies {
  private static final int SIGNIFICANT_DIGITS = 4;

  private final Histogram histogram = new Histogram(SIGNIFICANT_DIGITS);

  /** The figures that a report shows. */
  public record Summary(long p50, long p99, long max) {}

  /** Records {@code count} occurrences of a latency. */
  public void recordMillis(long millis, long count) {
    histogram.recordValueWithCount(Math.max(0, millis), count);
  }

  /** Records every latency of {@code other}. */
  public void addAll(Latencies other) {
    histogram.add(other.histogram);
  }

  /** Returns whether nothing was recorded. */
  public boolean isEmpty() {
    return histogram.getTotalCount() == 0;
  }

  long computePercentile(double percentile) {
    return histogram.getValueAtPercentile(percentile);
  }

  /** Returns the percentiles by nearest rank. */
  public Summary computeSummary() {
    return new Summary(
        histogram.getValueAtPercentile(50),
        histogram.getValueAtPercentile(99),
        histogram.getMaxValue());
  }
}
