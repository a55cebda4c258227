package io.epochlog.worker.sink.backlog;

import io.epochlog.client.stream.ReaderOptions;
import java.util.LongSummaryStatistics;

/** Decides when the open tables of a sink task that is behind are written to runs. */
final class RunPolicy {
  /** No slice begins above this part of the memory limit. The rest is for the slice's new keys. */
  private static final double MAX_START_FRACTION = 0.8;

  /** The same for a backlog with sections, whose merges need memory too. */
  private static final double MAX_MERGING_START_FRACTION = 0.6;

  private static final double START_FRACTION_STEP = 0.2;

  /** An eviction that frees less than this part of the start limit is not worth a run. */
  private static final double MIN_EVICTED_FRACTION = 0.25;

  /** A snapshot costs about as much for a change as combining does for a row. */
  private static final double UNSAVED_ROWS_PER_CHANGE = 2;

  /** In an outage nothing waits for the worker, whereas the sink would wait for a successor. */
  private static final double UNSAVED_ROWS_PER_CHANGE_IN_OUTAGE = 0.5;

  /** With 128 MiB, 32,768 rows. Fewer are read again faster than a run. */
  private static final int LIMIT_BYTES_PER_UNSAVED_ROW = 4096;

  /** In units of {@link ReaderOptions#maxTransactionDuration}. */
  private static final int SNAPSHOT_INTERVAL_FACTOR = 5;

  private final CombinedBacklog backlog;
  private final long snapshotIntervalNanos;
  private double startFraction = MAX_START_FRACTION;

  RunPolicy(ReaderOptions options, CombinedBacklog backlog) {
    this.backlog = backlog;
    snapshotIntervalNanos = SNAPSHOT_INTERVAL_FACTOR * options.maxTransactionDuration().toNanos();
  }

  /** Returns the size of the tables at which no further slice of an epoch begins. */
  double computeStartLimitBytes(long limitBytes, boolean hasSections) {
    double fraction = Math.min(startFraction, hasSections ? MAX_MERGING_START_FRACTION : 1);
    return Math.max(1, fraction * (double) limitBytes);
  }

  /** Leaves more memory for a slice, after one did not fit. Returns false if it cannot. */
  boolean tryLowerStartLimit() {
    boolean canLower = startFraction > 1.5 * START_FRACTION_STEP;
    startFraction -= canLower ? START_FRACTION_STEP : 0;
    return canLower;
  }

  /** A connected sink task commits a table that has reached the size of a transaction. */
  boolean needsEviction(double startLimitBytes, boolean isConnected) {
    long evictedBytes =
        backlog
            .summarizeValues(
                vnode -> vnode.canWriteRun() ? vnode.getOpenSize().allocatedBytes() : 0)
            .getSum();
    return (backlog.summarizeValues(VnodeBacklog::getAllocatedBytes).getSum() >= startLimitBytes
            && evictedBytes >= MIN_EVICTED_FRACTION * startLimitBytes)
        || (!isConnected && summarizeChangeCounts().getMax() >= Combiner.MAX_TABLE_CHANGE_COUNT);
  }

  /** {@code ageNanos} is the time for which rows may have been in no run. */
  boolean needsSnapshot(long limitBytes, long ageNanos, boolean isConnected) {
    double rowsPerChange =
        isConnected ? UNSAVED_ROWS_PER_CHANGE : UNSAVED_ROWS_PER_CHANGE_IN_OUTAGE;
    return ageNanos >= snapshotIntervalNanos
        && backlog
                .summarizeValues(vnode -> vnode.canWriteRun() ? vnode.countUnsavedRows() : 0)
                .getSum()
            > Math.max(
                limitBytes / LIMIT_BYTES_PER_UNSAVED_ROW,
                (long) (rowsPerChange * (double) summarizeChangeCounts().getSum()));
  }

  private LongSummaryStatistics summarizeChangeCounts() {
    return backlog.summarizeValues(
        vnode -> vnode.canWriteRun() ? vnode.getOpenSize().changeCount() : 0);
  }
}
