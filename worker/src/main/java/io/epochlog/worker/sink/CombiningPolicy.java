package io.epochlog.worker.sink;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.core.runtime.BatchSizer;
import io.epochlog.worker.sink.backlog.CombinedBacklog;
import io.epochlog.worker.sink.backlog.Combiner;
import java.time.Duration;

/** Decides when a sink task commits combined tables, and how many. It outlives connections. */
final class CombiningPolicy {
  /**
   * In units of {@link ReaderOptions#firstTransactionRows}, the fewest keys that can show repeats.
   */
  private static final long MIN_SAMPLE_FACTOR = 512;

  /** A table may have this many times the changes that the sink task has committed so far. */
  private static final int TABLE_GROWTH_FACTOR = 16;

  /**
   * While older rows are being read, the sink idles this many times as long as a transaction took.
   */
  private static final int CATCH_UP_IDLE_FACTOR = 4;

  private static final long MIN_CATCH_UP_IDLE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_CATCH_UP_IDLE_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * An outage undoes the open transaction, so one that exceeds the usual duration takes at most
   * this part of the time for which its connection has lasted.
   */
  private static final double MAX_CONNECTION_AGE_FRACTION = 0.1;

  private static final int UNIQUE_KEYS_DURATION_FACTOR = 3;

  /** A table that has failed this often by itself may be too large for the sink. */
  private static final int MAX_TABLE_FAILURE_COUNT = 3;

  /** Deferred epochs are read this long before a transaction is due. */
  private static final long READ_LEAD_NANOS = Duration.ofMillis(250).toNanos();

  private final ReaderOptions options;
  private final RowRateLimiter rateLimiter;
  private final long commitIntervalNanos;
  private final BatchSizer sizer;
  private long committedChangeCount;
  private long connectionStartNanos;

  /** Bounds the sizer, which may take a noisy or a cold transaction for a high overhead. */
  private long maxSizedChangeCount = Long.MAX_VALUE;

  private double changesPerNano;
  private long nextStartNanos;
  private long nextCatchUpStartNanos;
  private int maxRetriedTableCount = Integer.MAX_VALUE;
  private int tableFailureCount;

  CombiningPolicy(
      ReaderOptions options, RowRateLimiter rateLimiter, Duration commitInterval, long nowNanos) {
    this.options = options;
    this.rateLimiter = rateLimiter;
    commitIntervalNanos = commitInterval.toNanos();
    sizer = new BatchSizer(options.firstTransactionRows(), options.maxTransactionDuration());
    nextStartNanos = nowNanos;
    nextCatchUpStartNanos = nowNanos;
  }

  void recordConnection(long nowNanos) {
    connectionStartNanos = nowNanos;
    updateMaxSize(nowNanos);
  }

  long computeStartDelayNanos(Combiner.Urgency urgency, long nowNanos) {
    long startNanos =
        switch (urgency) {
          case CATCHING_UP -> nextCatchUpStartNanos;
          case CURRENT -> nextStartNanos;
          case BLOCKED -> nowNanos;
        };
    return Math.max(startNanos - nowNanos, rateLimiter.computeDelayNanos());
  }

  /** Returns for how long the commit interval leaves the newest epochs unneeded. */
  long computeIdleNanos(long nowNanos) {
    return nextStartNanos - READ_LEAD_NANOS - nowNanos;
  }

  long getMaxChangeCount() {
    return Longs.min(
        sizer.getLimit(),
        maxSizedChangeCount,
        rateLimiter.countAllowedRows(options.maxTransactionDuration()));
  }

  /**
   * Keys that do not repeat often ascend, so that all vnodes insert into the same pages. A
   * transaction of only some vnodes writes those pages again, so such a transaction may take
   * longer.
   */
  long getMaxChangeCount(boolean keysRepeat) {
    return LongMath.saturatedMultiply(
        getMaxChangeCount(), keysRepeat ? 1 : UNIQUE_KEYS_DURATION_FACTOR);
  }

  int getMaxRetriedTableCount() {
    return maxRetriedTableCount;
  }

  /** Returns how many changes to collect if keys do not repeat. */
  long getWindowChangeCount() {
    return Math.max(getMaxChangeCount(), MIN_SAMPLE_FACTOR * options.firstTransactionRows());
  }

  /**
   * A new sink task starts with small tables, so that it commits some before a crash or a move ends
   * it. That is pointless without a connection, and after a predecessor's runs.
   */
  long getMaxTableChangeCount(boolean startsSmall) {
    long provenCount = Math.max(committedChangeCount, options.firstTransactionRows());
    return startsSmall
        ? Math.min(TABLE_GROWTH_FACTOR * provenCount, Combiner.MAX_TABLE_CHANGE_COUNT)
        : Combiner.MAX_TABLE_CHANGE_COUNT;
  }

  /** The commit interval does not apply after a transaction that has left tables. */
  void recordCommit(long changeCount, long startNanos, long endNanos, boolean leftTables) {
    sizer.recordSuccess(changeCount, endNanos - startNanos);
    changesPerNano = (double) changeCount / Math.max(1, endNanos - startNanos);
    updateMaxSize(endNanos);
    committedChangeCount += changeCount;
    tableFailureCount = 0;
    nextStartNanos = leftTables ? startNanos : startNanos + commitIntervalNanos;
    nextCatchUpStartNanos =
        endNanos
            + Math.clamp(
                CATCH_UP_IDLE_FACTOR * (endNanos - startNanos),
                MIN_CATCH_UP_IDLE_NANOS,
                MAX_CATCH_UP_IDLE_NANOS);
  }

  /** Returns whether the rows of the failed tables should be delivered one by one. */
  boolean recordFailure(CombinedBacklog.Selection selection, long durationNanos) {
    sizer.recordFailure(selection.countChanges(), durationNanos);
    maxRetriedTableCount = Integer.MAX_VALUE;
    tableFailureCount =
        selection.getUpdates().size() == 1 ? tableFailureCount % MAX_TABLE_FAILURE_COUNT + 1 : 0;
    return tableFailureCount == MAX_TABLE_FAILURE_COUNT;
  }

  /** A server that has restarted is slower at first, so the next transaction measures it again. */
  void recordOutage() {
    changesPerNano = 0;
    sizer.recordOutage();
  }

  /**
   * Returns whether the rows of the refused tables should be delivered one by one. If they are
   * many, half of the tables are tried first.
   */
  boolean recordRefusal(CombinedBacklog.Selection selection) {
    maxRetriedTableCount = Math.max(1, selection.getUpdates().size() / 2);
    return selection.getUpdates().size() == 1
        || Committer.countRows(selection.getUpdates()) <= 2 * getWindowChangeCount();
  }

  private void updateMaxSize(long nowNanos) {
    double maxNanos =
        Math.max(
            (double) options.maxTransactionDuration().toNanos(),
            MAX_CONNECTION_AGE_FRACTION * (double) (nowNanos - connectionStartNanos));
    maxSizedChangeCount =
        Math.max(
            MIN_SAMPLE_FACTOR * options.firstTransactionRows(), (long) (changesPerNano * maxNanos));
  }
}
