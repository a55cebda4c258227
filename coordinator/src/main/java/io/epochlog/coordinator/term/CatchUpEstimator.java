package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Extrapolates the decline of a sink's backlog since its recent peak. A catch-up commits in large
 * steps, so the rate of a few seconds would vary by an order of magnitude.
 */
public final class CatchUpEstimator {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MIN_WINDOW_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int MAX_SAMPLE_COUNT = 30;

  private record Sample(long timeNanos, long backlogRows) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Offers the current backlog. Call it on each tick. */
  public void recordBacklog(long nowNanos, long backlogRows) {
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nowNanos, backlogRows));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.remove();
      }
    }
  }

  /** Returns the time until the backlog is gone, if it is declining. */
  public OptionalLong estimateSeconds() {
    if (samples.isEmpty()) {
      return OptionalLong.empty();
    }
    Sample last = samples.getLast();
    Sample peak =
        Collections.max(
            samples,
            Comparator.comparingLong(Sample::backlogRows).thenComparingLong(Sample::timeNanos));
    long windowNanos = last.timeNanos() - peak.timeNanos();
    if (windowNanos < MIN_WINDOW_NANOS) {
      return OptionalLong.empty();
    }
    double rowsPerSecond = (peak.backlogRows() - last.backlogRows()) * 1e9 / windowNanos;
    return OptionalLong.of(Math.round(last.backlogRows() / rowsPerSecond));
  }
}
