package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The growth of a job's backlog. A healthy backlog varies by the ingest of one commit interval, so
 * the growth is measured over the shortest of several windows in which the change exceeds that.
 */
public final class BacklogTrend {
  /** In commit intervals of the ingest. */
  private static final double NOISE_AMPLITUDE = 1.375;

  private static final long MIN_WINDOW_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int SAMPLES_PER_WINDOW = 7;

  /** The longest window shows the growth from one stopped shard of 200. */
  private static final List<Integer> WINDOW_FACTORS = List.of(1, 4, 16, 64);

  private final NavigableMap<Long, Long> bytesByTimeNanos = new TreeMap<>();
  private long windowNanos = MIN_WINDOW_NANOS;

  /**
   * Offers the backlog just before a checkpoint.
   *
   * @param stepInterval the longest expected time between two checkpoints or two commits
   */
  public void recordBacklog(long nowNanos, long backlogBytes, Duration stepInterval) {
    windowNanos = Math.max(MIN_WINDOW_NANOS, 2 * stepInterval.toNanos());
    if (bytesByTimeNanos.isEmpty()
        || nowNanos - bytesByTimeNanos.lastKey() >= windowNanos / SAMPLES_PER_WINDOW) {
      bytesByTimeNanos.put(nowNanos, backlogBytes);
      bytesByTimeNanos.headMap(nowNanos - WINDOW_FACTORS.getLast() * windowNanos).clear();
    }
  }

  /** Returns the growth per second, or 0 if the backlog is steady or shrinks. */
  public double computeGrowthPerSecond(double savedBytesPerSecond, Duration commitInterval) {
    if (bytesByTimeNanos.isEmpty() || savedBytesPerSecond == 0) {
      return 0;
    }
    double noiseBytes =
        NOISE_AMPLITUDE * savedBytesPerSecond * Math.max(1, commitInterval.toMillis() / 1000.0);
    Map.Entry<Long, Long> last = bytesByTimeNanos.lastEntry();
    for (int factor : WINDOW_FACTORS) {
      Map.Entry<Long, Long> first =
          Objects.requireNonNullElse(
              bytesByTimeNanos.floorEntry(last.getKey() - factor * windowNanos),
              bytesByTimeNanos.firstEntry());
      long changeBytes = last.getValue() - first.getValue();
      if (Math.abs(changeBytes) > noiseBytes) {
        return Math.max(0, changeBytes * 1e9 / (last.getKey() - first.getKey()));
      }
    }
    return 0;
  }
}
