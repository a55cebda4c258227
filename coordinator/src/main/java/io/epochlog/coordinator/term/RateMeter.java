package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The rate of change of a total over the last few seconds. A total moves in steps, one for each
 * checkpoint, so it is sampled just after a step. A fixed period would see 4 or 6 steps in 5 s.
 */
public final class RateMeter {
  private static final long MIN_SAMPLE_GAP_NANOS = Duration.ofMillis(750).toNanos();
  private static final long MAX_SAMPLE_GAP_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long WINDOW_NANOS = Duration.ofMillis(5500).toNanos();

  private record Sample(long timeNanos, long total) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long previousTotal;

  /** Offers the current total. Call it on each tick. */
  public void recordTotal(long nowNanos, long total) {
    long gapNanos = total == previousTotal ? MAX_SAMPLE_GAP_NANOS : MIN_SAMPLE_GAP_NANOS;
    previousTotal = total;
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= gapNanos) {
      samples.add(new Sample(nowNanos, total));
      while (samples.size() > 2 && nowNanos - samples.getFirst().timeNanos() > WINDOW_NANOS) {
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
