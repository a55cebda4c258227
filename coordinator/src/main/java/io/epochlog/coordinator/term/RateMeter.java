package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The rate at which a total has risen over its last few steps. A total moves in steps, one for each
 * checkpoint or commit, so it is sampled just after a step. A fixed period would see 4 or 6 steps
 * in 5 s.
 */
public final class RateMeter {
  /** The step interval of a total that changes more often. */
  public static final Duration MIN_STEP_INTERVAL = Duration.ofSeconds(1);

  // In step intervals.
  private static final double MIN_SAMPLE_GAP = 0.75;
  private static final double MAX_SAMPLE_GAP = 1.5;
  private static final double WINDOW = 5.5;

  private record Sample(long timeNanos, long total) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long previousTotal;
  private long decreaseSum;
  private long highestTotal;

  /**
   * Offers the current total. Call it on each tick.
   *
   * @param stepInterval the expected time between two changes of the total
   */
  public void recordTotal(long nowNanos, long total, Duration stepInterval) {
    long stepNanos = Math.max(MIN_STEP_INTERVAL.toNanos(), stepInterval.toNanos());
    double gapNanos = stepNanos * (total > previousTotal ? MIN_SAMPLE_GAP : MAX_SAMPLE_GAP);
    decreaseSum += Math.max(0, previousTotal - total);
    previousTotal = total;
    highestTotal = Math.max(highestTotal, total);
    if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= gapNanos) {
      samples.add(new Sample(nowNanos, total + decreaseSum));
      while (samples.size() > 2 && nowNanos - samples.getFirst().timeNanos() > WINDOW * stepNanos) {
        samples.remove();
      }
    }
  }

  /** Returns the highest total that was offered, which a rewind does not lower. */
  public long getHighestTotal() {
    return highestTotal;
  }

  /** Returns the rise per second, or 0 before there are two samples. */
  public double getRatePerSecond() {
    if (samples.size() < 2) {
      return 0;
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    return (last.total() - first.total()) * 1e9 / (last.timeNanos() - first.timeNanos());
  }
}
