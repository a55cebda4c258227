package io.epochlog.client.blob;

import java.time.Duration;

/**
 * Decides when a small tail read is also sent to another replica. Every later row of its sink task
 * waits for such a read, and a second copy costs a blob node little. See
 * journal/decisions/slow-replica.md.
 */
final class HedgePolicy {
  /** The memory of a second copy is in no budget. */
  static final int MAX_HEDGED_BYTES = 1 << 20;

  private static final long MIN_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  /** A longer sample is an outlier, such as a pause of this process. */
  private static final long MAX_SAMPLE_NANOS = Duration.ofMillis(50).toNanos();

  /** The transfer time at 1 Gbit/s. */
  private static final long NANOS_PER_BYTE = 8;

  /** An overloaded cluster gets at most one more read for this many. */
  private static final int READS_PER_HEDGE = 10;

  private static final int MAX_CREDIT = 32 * READS_PER_HEDGE;

  private final LatencyEstimator latency = new LatencyEstimator();
  private int credit = MAX_CREDIT;

  /** Returns how long a read of {@code byteCount} bytes waits for one replica. */
  Duration computeDelay(long byteCount) {
    return Duration.ofNanos(
        Math.max(MIN_DELAY_NANOS, latency.estimateMaxNanos()) + byteCount * NANOS_PER_BYTE);
  }

  /** Records the latency of the replica that has answered a read first. */
  void recordRead(long latencyNanos) {
    latency.addSample(Math.min(latencyNanos, MAX_SAMPLE_NANOS));
    credit = Math.min(MAX_CREDIT, credit + 1);
  }

  boolean tryAcquireHedge() {
    if (credit < READS_PER_HEDGE) {
      return false;
    }
    credit -= READS_PER_HEDGE;
    return true;
  }
}
