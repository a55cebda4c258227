package io.epochlog.coordinator.read;

import java.time.Duration;

/** A byte rate that lets one grant exceed the balance, so that a grant is never split. */
final class TokenBucket {
  private final double burstSeconds;
  private double balanceBytes;
  private long refilledAtNanos;
  private long emptyAtNanos;

  /** Creates an empty bucket that keeps unused budget for {@code burstDuration}. */
  TokenBucket(long nowNanos, Duration burstDuration) {
    burstSeconds = (double) burstDuration.toNanos() / 1e9;
    refilledAtNanos = nowNanos;
    emptyAtNanos = nowNanos;
  }

  void refillTokens(long nowNanos, double bytesPerSecond) {
    emptyAtNanos = hasBudget() ? emptyAtNanos : refilledAtNanos;
    balanceBytes =
        Math.min(
            balanceBytes + bytesPerSecond * (nowNanos - refilledAtNanos) / 1e9,
            bytesPerSecond * burstSeconds);
    refilledAtNanos = nowNanos;
  }

  boolean hasBudget() {
    return balanceBytes > 0;
  }

  boolean wasEmptyWithin(long nowNanos, Duration duration) {
    return nowNanos - emptyAtNanos < duration.toNanos();
  }

  void takeBytes(long bytes) {
    balanceBytes -= bytes;
  }
}
