package io.epochlog.worker.sink;

import io.epochlog.rpc.proto.SinkTaskProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Measures how fast a sink task delivers rows, from which the coordinator balances a catch-up.
 * Confined to the reader loop.
 */
final class ProgressMeter {
  private static final long MIN_WINDOW_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long WINDOW_NANOS = Duration.ofSeconds(3).toNanos();

  /** A sink task that follows the head is behind it for a part of every epoch. */
  private static final long MAX_LAG_NANOS = Duration.ofSeconds(1).toNanos();

  private record Sample(long timeNanos, long rowCount, long sinkNanos) {}

  private final LongSupplier clock;
  private final LongSupplier sinkNanos;
  private final List<Sample> samples = new ArrayList<>();
  private long rowCount;
  private boolean atHead;
  private long headLeftNanos;

  /** Creates the meter of rows that do not go to the sink one by one. */
  ProgressMeter(LongSupplier clock) {
    this(clock, () -> 0);
  }

  /** {@code sinkNanos} returns the total time of the calls to the sink. */
  ProgressMeter(LongSupplier clock, LongSupplier sinkNanos) {
    this.sinkNanos = sinkNanos;
    this.clock = clock;
    headLeftNanos = clock.getAsLong() - MAX_LAG_NANOS;
  }

  /**
   * Records finished work. Rates are measured between such calls, because a sink that buffers rows
   * takes them at once and works on them later.
   */
  void recordRows(long count) {
    rowCount += count;
    samples.add(new Sample(clock.getAsLong(), rowCount, sinkNanos.getAsLong()));
    dropOldSamples();
  }

  /** Sets whether the sink task has no rows that are due. */
  void setAtHead(boolean isAtHead) {
    headLeftNanos = atHead ? clock.getAsLong() : headLeftNanos;
    atHead = isAtHead;
  }

  /**
   * Returns the rate and whether the sink task has caught up.
   *
   * @param openRowCount the rows of the open transaction
   */
  SinkTaskProgress.Builder measureProgress(long openRowCount) {
    long nowNanos = clock.getAsLong();
    SinkTaskProgress.Builder progress =
        SinkTaskProgress.newBuilder()
            .setCaughtUp(atHead || nowNanos - headLeftNanos < MAX_LAG_NANOS);
    dropOldSamples();
    if (samples.size() < 2) {
      return progress;
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    long windowNanos = last.timeNanos() - first.timeNanos();
    long windowRowCount = last.rowCount() - first.rowCount();
    // A wait for the next call counts once it is twice as long as expected. The first transactions
    // grow quickly, so the usual duration alone would make a new sink task seem slow.
    long expectedNanos =
        Math.max(
            windowNanos / (samples.size() - 1),
            (long) ((double) windowNanos * openRowCount / Math.max(1, windowRowCount)));
    windowNanos += Math.max(0, nowNanos - last.timeNanos() - 2 * expectedNanos);
    if (windowNanos >= MIN_WINDOW_NANOS) {
      progress
          .setRowsPerSecond(windowRowCount * 1e9 / windowNanos)
          .setSinkTimeShare(
              Math.min(1, (double) (last.sinkNanos() - first.sinkNanos()) / windowNanos));
    }
    return progress;
  }

  private void dropOldSamples() {
    while (samples.size() > 2
        && clock.getAsLong() - samples.get(1).timeNanos() >= WINDOW_NANOS
        && samples.getLast().timeNanos() - samples.get(1).timeNanos() >= MIN_WINDOW_NANOS) {
      samples.removeFirst();
    }
  }
}
