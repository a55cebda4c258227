package io.epochlog.coordinator.read;

import java.time.Duration;

/**
 * The lowest rate of historical reads, which makes a catch-up end. It is reduced for a limited time
 * after a very slow checkpoint, because a disk that is short of bandwidth must serve ingest first.
 * See journal/catch-up-protection.md.
 */
final class ReadRateFloor {
  private static final double MIN_BYTES_PER_SECOND = 4 << 20;
  private static final double REDUCED_FRACTION = 0.125;
  private static final long REDUCTION_NANOS = Duration.ofSeconds(30).toNanos();

  /** With one reduction in each period, the mean floor stays above the ingest. */
  private static final long PERIOD_NANOS = Duration.ofMinutes(5).toNanos();

  private double fullBytesPerSecond;
  private long reductionStartNanos = -PERIOD_NANOS;

  void setFullRate(double bytesPerSecond) {
    fullBytesPerSecond = bytesPerSecond;
  }

  /** Starts a reduction, unless one has started within the period. */
  void requestReduction(long activeNanos) {
    if (activeNanos - reductionStartNanos >= PERIOD_NANOS) {
      reductionStartNanos = activeNanos;
    }
  }

  double getBytesPerSecond(long activeNanos) {
    boolean reduced = activeNanos - reductionStartNanos < REDUCTION_NANOS;
    return Math.max(MIN_BYTES_PER_SECOND, fullBytesPerSecond * (reduced ? REDUCED_FRACTION : 1));
  }
}
