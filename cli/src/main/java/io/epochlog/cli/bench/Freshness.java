package io.epochlog.cli.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;

/** The times from rows' scheduled offer until they are visible in a sink. Not thread-safe. */
public final class Freshness {
  /** A row belongs to the window in which it became visible. The first row starts the first. */
  private static final Duration WINDOW = Duration.ofSeconds(10);

  private static final double TAIL_PERCENTILE = 99.9;

  private final Latencies all = new Latencies();
  private Latencies window = new Latencies();
  private long windowEndMillis;
  private long worstWindowMillis;

  /** The figures that a report shows, in milliseconds. */
  public record Summary(
      long p50,
      long p99,
      long p999,
      @JsonProperty("worst_window_p999") long worstWindowP999,
      long max) {
    String formatFigures() {
      return "p50 %d ms, p99 %d ms, p99.9 %d ms (%d ms in the worst %d s), max %d ms"
          .formatted(p50, p99, p999, worstWindowP999, WINDOW.toSeconds(), max);
    }
  }

  /** Records rows that were {@code ageMillis} old at {@code timeMillis}, which never falls. */
  void recordRows(long timeMillis, long ageMillis, long rowCount) {
    if (isEmpty()) {
      windowEndMillis = timeMillis + WINDOW.toMillis();
    }
    while (timeMillis >= windowEndMillis) {
      worstWindowMillis = computeWorstWindowMillis();
      window = new Latencies();
      windowEndMillis += WINDOW.toMillis();
    }
    all.recordMillis(ageMillis, rowCount);
    window.recordMillis(ageMillis, rowCount);
  }

  /** Returns whether nothing was recorded. */
  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** Returns the percentiles by nearest rank. The last window counts even if it is shorter. */
  public Summary computeSummary() {
    Latencies.Summary summary = all.computeSummary();
    return new Summary(
        summary.p50(),
        summary.p99(),
        all.computePercentile(TAIL_PERCENTILE),
        computeWorstWindowMillis(),
        summary.max());
  }

  private long computeWorstWindowMillis() {
    return Math.max(worstWindowMillis, window.computePercentile(TAIL_PERCENTILE));
  }
}
