package io.epochlog.worker.sink;

import com.google.common.math.LongMath;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.core.runtime.BatchSizer;
import io.epochlog.worker.sink.backlog.CombinedBacklog;
import io.epochlog.worker.sink.backlog.Combiner;
import java.time.Duration;

/** Decides when a sink task commits combined tables, and how many. It outlives connections. */
final class CombiningPolicy {
  /** The smallest transaction is one table. PostgreSQL needs about 10 s for one of this size. */
  private static final long MAX_TABLE_CHANGE_COUNT = 1 << 19;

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

  private static final int UNIQUE_KEYS_DURATION_FACTOR = 3;

  /** A table that has failed this often by itself may be too large for the sink. */
  private static final int MAX_TABLE_FAILURE_COUNT = 3;

  private final ReaderOptions options;
  private final RowRateLimiter rateLimiter;
  private final long commitIntervalNanos;
  private final BatchSizer sizer;
  private long committedChangeCount;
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

  long computeStartDelayNanos(Combiner.Urgency urgency, long nowNanos) {
    long startNanos =
        switch (urgency) {
          case CATCHING_UP -> nextCatchUpStartNanos;
          case CURRENT -> nextStartNanos;
          case BLOCKED -> nowNanos;
        };
    return Math.max(startNanos - nowNanos, rateLimiter.computeDelayNanos());
  }

  long getMaxChangeCount() {
    return Math.min(
        sizer.getLimit(), rateLimiter.countAllowedRows(options.maxTransactionDuration()));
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
   * it.
   */
  long getMaxTableChangeCount(boolean isConnected) {
    long provenCount = Math.max(committedChangeCount, options.firstTransactionRows());
    return isConnected
        ? Math.min(TABLE_GROWTH_FACTOR * provenCount, MAX_TABLE_CHANGE_COUNT)
        : MAX_TABLE_CHANGE_COUNT;
  }

  /** The commit interval does not apply after a transaction that has left tables. */
  void recordCommit(long changeCount, long startNanos, long endNanos, boolean leftTables) {
    sizer.recordSuccess(changeCount, endNanos - startNanos);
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
        selection.tables().size() == 1 ? tableFailureCount % MAX_TABLE_FAILURE_COUNT + 1 : 0;
    return tableFailureCount == MAX_TABLE_FAILURE_COUNT;
  }

  void recordOutage() {
    sizer.recordOutage();
  }

  /**
   * Returns whether the rows of the refused tables should be delivered one by one. If they are
   * many, half of the tables are tried first.
   */
  boolean recordRefusal(CombinedBacklog.Selection selection) {
    maxRetriedTableCount = Math.max(1, selection.tables().size() / 2);
    return selection.tables().size() == 1
        || Committer.countRows(selection.updates()) <= 2 * getWindowChangeCount();
  }
}
