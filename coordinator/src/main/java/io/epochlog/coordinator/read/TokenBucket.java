package io.epochlog.coordinator.read;

/** A byte rate that lets one grant go into debt, so that a grant is never split. */
final class TokenBucket {
  /** Unused budget is kept for this long, which covers the time between two ticks. */
  private static final double BURST_SECONDS = 0.1;

  private double balanceBytes;
  private long refilledAtNanos;

  TokenBucket(long nowNanos) {
    refilledAtNanos = nowNanos;
  }

  void refill(long nowNanos, double bytesPerSecond) {
    balanceBytes =
        Math.min(
            balanceBytes + bytesPerSecond * (nowNanos - refilledAtNanos) / 1e9,
            bytesPerSecond * BURST_SECONDS);
    refilledAtNanos = nowNanos;
  }

  boolean hasBudget() {
    return balanceBytes > 0;
  }

  void takeBytes(long bytes) {
    balanceBytes -= bytes;
  }
}
