package io.epochlog.worker.source;

import java.time.Duration;

/**
 * The time between a job's last two barriers, or zero before them. An assignment's interval is
 * outdated after {@code job set}, which restarts no writer. Thread-safe.
 */
final class BarrierIntervalMeter {
  private boolean hasBarrier;
  private long lastBarrierNanos;
  private Duration interval = Duration.ZERO;

  synchronized void recordBarrier(long nowNanos) {
    if (hasBarrier) {
      interval = Duration.ofNanos(nowNanos - lastBarrierNanos);
    }
    hasBarrier = true;
    lastBarrierNanos = nowNanos;
  }

  synchronized Duration getInterval() {
    return interval;
  }
}
