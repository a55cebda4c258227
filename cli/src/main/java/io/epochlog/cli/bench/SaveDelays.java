package io.epochlog.cli.bench;

import io.epochlog.connector.generator.OfferSchedule;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Finds the longest time from a row's scheduled offer until it was saved. It follows every vnode,
 * because one starved vnode hardly shows in the totals. A checkpoint that was not observed makes
 * the result too high, never too low.
 */
public final class SaveDelays {
  private final OfferSchedule schedule;

  /** By epoch, the offer time of the oldest row that was not saved yet. */
  private final NavigableMap<Long, Long> oldestUnsavedMillis = new TreeMap<>();

  /** Creates a tracker of rows that are offered by {@code schedule}. */
  public SaveDelays(OfferSchedule schedule) {
    this.schedule = schedule;
  }

  /** Records how many rows of each vnode were saved when {@code epoch} was the last checkpoint. */
  public void recordCheckpoint(long epoch, List<Long> savedRowCounts) {
    long oldestMicros = Long.MAX_VALUE;
    for (int vnode = 0; vnode < savedRowCounts.size(); vnode++) {
      oldestMicros =
          Math.min(oldestMicros, schedule.getOfferTimeMicros(vnode, savedRowCounts.get(vnode)));
    }
    oldestUnsavedMillis.put(epoch, oldestMicros / 1000);
  }

  /**
   * Returns the longest delay. {@code completionMillis} gives the time at which an epoch was
   * durable.
   */
  public long computeMaxDelayMillis(LongUnaryOperator completionMillis) {
    long maxMillis = 0;
    for (Map.Entry<Long, Long> unsaved : oldestUnsavedMillis.entrySet()) {
      Long nextEpoch = oldestUnsavedMillis.higherKey(unsaved.getKey());
      if (nextEpoch != null) {
        maxMillis =
            Math.max(maxMillis, completionMillis.applyAsLong(nextEpoch) - unsaved.getValue());
      }
    }
    return maxMillis;
  }
}
