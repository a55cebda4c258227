package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The rate of change of a total over the last few seconds. */
public final class RateMeter {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_SAMPLE_COUNT = 6;

  private record Sample(long timeNanos, long total) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Offers the current total. Samples within a second of the previous one are ignored. */
  public void recordTotal(long nowNanos, long total) {
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nowNanos, total));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.remove();
      }
    }
  }

  /** Returns the change per second, or 0 before there are two samples. */
  public double getRatePerSecond() {
    if (samples.size() < 2) {
      return 0;
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    return (last.total() - first.total()) * 1e9 / (last.timeNanos() - first.timeNanos());
  }
}
