package io.epochlog.connector.kafka.source.fetch;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when partitions that have been read to their end are fetched again. They are fetched
 * together, in <em>rounds</em>: one at each prefetch, and others in between only to keep that one
 * small. Before the first prefetch, and while no partition has records, the fetches are long polls
 * that follow each other at once. Confined to the fetch thread.
 */
final class FetchSchedule {
  /**
   * How long a prefetch waits for a broker. The partitions of a slower one are not awaited, and are
   * fetched at this interval instead.
   */
  static final long PREFETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Within this time, the writers of one job on a worker share a round. */
  private static final long SHARING_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Above the default checkpoint interval, at which a small job then has one round. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1250);

  /** The chunks of one round. Converting them takes about 5 ms, which a flush waits for. */
  private static final long ROUND_BYTES = 1 << 20;

  /** The part of its history that the measured rate keeps in each round. */
  private static final double RATE_DECAY = 0.75;

  private final long roundBytes;
  private final List<Runnable> prefetchCallbacks = new ArrayList<>();
  private boolean hasPrefetched;
  private boolean isIdle = true;
  private long roundNanos;
  private long prefetchNanos;
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long previousTotalBytes;
  private double sampledBytes;
  private double sampledNanos;

  FetchSchedule(long maxBufferedBytes, long totalBytes, long nowNanos) {
    roundBytes = Math.clamp(maxBufferedBytes / 4, 1, ROUND_BYTES);
    previousTotalBytes = totalBytes;
    roundNanos = nowNanos;
  }

  /**
   * Starts a round if one is due.
   *
   * @param callbacks those of the prefetches since the last call
   * @param totalBytes the size of all chunks so far
   * @param hasRecords whether the last response for any partition had records
   */
  void updateRound(List<Runnable> callbacks, long totalBytes, boolean hasRecords, long nowNanos) {
    isIdle = !hasRecords;
    boolean startsPrefetch =
        !callbacks.isEmpty()
            && prefetchCallbacks.isEmpty()
            && (!hasPrefetched || nowNanos - prefetchNanos > SHARING_NANOS);
    prefetchCallbacks.addAll(callbacks);
    if (startsPrefetch) {
      hasPrefetched = true;
      prefetchNanos = nowNanos;
    }
    if (startsPrefetch || nowNanos - roundNanos >= intervalNanos) {
      sampledBytes = RATE_DECAY * sampledBytes + (double) (totalBytes - previousTotalBytes);
      sampledNanos = RATE_DECAY * sampledNanos + (double) (nowNanos - roundNanos);
      intervalNanos =
          Math.clamp(
              (long) ((double) roundBytes * sampledNanos / Math.max(1, sampledBytes)),
              MIN_INTERVAL_NANOS,
              MAX_INTERVAL_NANOS);
      previousTotalBytes = totalBytes;
      roundNanos = nowNanos;
    }
  }

  /** Returns whether a request may wait at the broker for records. */
  boolean usesLongPolls() {
    return isIdle || !hasPrefetched;
  }

  /** Returns when a partition at its end is due, which was last requested at that time. */
  long computeDueNanos(long requestNanos, boolean isSlow) {
    if (usesLongPolls() || requestNanos - roundNanos < 0) {
      return requestNanos;
    }
    return isSlow ? requestNanos + PREFETCH_TIMEOUT_NANOS : roundNanos + intervalNanos;
  }

  /** Ends the prefetch if no cursor is awaited, or at its timeout. */
  void checkPrefetch(Collection<PartitionCursor> cursors, long nowNanos) {
    if (prefetchCallbacks.isEmpty()) {
      return;
    }
    List<PartitionCursor> awaited =
        cursors.stream().filter(cursor -> !isIdle && cursor.isAwaited(prefetchNanos)).toList();
    if (awaited.isEmpty() || getPrefetchDelayNanos(nowNanos) <= 0) {
      awaited.forEach(PartitionCursor::markSlow);
      endPrefetch();
    }
  }

  /** Returns the time until the timeout of the prefetch, or {@code Long.MAX_VALUE} without one. */
  long getPrefetchDelayNanos(long nowNanos) {
    return prefetchCallbacks.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(0, prefetchNanos + PREFETCH_TIMEOUT_NANOS - nowNanos);
  }

  void endPrefetch() {
    prefetchCallbacks.forEach(Runnable::run);
    prefetchCallbacks.clear();
  }
}
