package io.epochlog.worker.source;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Starts one flush for each segment shortly ahead of its barrier. The lead time follows how long
 * recent flushes took: too short a lead delays the checkpoint, and too long a one defers rows to
 * the next.
 */
final class EarlyFlushTimer {
  private static final long MARGIN_NANOS = Duration.ofMillis(5).toNanos();
  private static final long INITIAL_ESTIMATE_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_LEAD_NANOS = Duration.ofMillis(250).toNanos();

  private final EventLoop loop;
  private final Runnable flush;
  private @Nullable ScheduledTask timer;
  private final long intervalNanos;
  private long maxLeadNanos;
  private long marginNanos = MARGIN_NANOS;
  private long estimateNanos = INITIAL_ESTIMATE_NANOS;
  private long startNanos;
  private boolean started;
  private boolean finished;

  EarlyFlushTimer(EventLoop loop, Duration checkpointInterval, Runnable flush) {
    this.loop = loop;
    this.intervalNanos = checkpointInterval.toNanos();
    this.maxLeadNanos = Math.min(MAX_LEAD_NANOS, intervalNanos / 4);
    this.flush = flush;
  }

  /**
   * Adapts the lead to a source whose last rows of a segment are those that the flush fetches. A
   * margin would add to the age of every row, and a lead that the flush needs adds nothing.
   */
  void includePrefetch() {
    marginNanos = 0;
    maxLeadNanos = Math.min(MAX_LEAD_NANOS, intervalNanos / 2);
  }

  void announceBarrier(Duration delay) {
    cancelTimer();
    if (!started && delay.compareTo(Duration.ZERO) > 0) {
      long leadNanos = Math.min(maxLeadNanos, estimateNanos + estimateNanos / 4 + marginNanos);
      timer =
          loop.schedule(
              Duration.ofNanos(Math.max(0, delay.toNanos() - leadNanos)), this::startFlush);
    }
  }

  /** Records that the flushed rows are durable. */
  void finishFlush() {
    if (started && !finished) {
      finished = true;
      long elapsedNanos = Math.min(loop.getNanoTime() - startNanos, MAX_LEAD_NANOS);
      // One slow flush should not defer the rows of many later segments.
      estimateNanos += (elapsedNanos - estimateNanos) / (elapsedNanos > estimateNanos ? 2 : 3);
    }
  }

  /** A flush that is still running counts with its time so far, which lengthens the next lead. */
  void recordBarrier() {
    finishFlush();
    cancelTimer();
    started = false;
    finished = false;
  }

  private void startFlush() {
    started = true;
    startNanos = loop.getNanoTime();
    flush.run();
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
