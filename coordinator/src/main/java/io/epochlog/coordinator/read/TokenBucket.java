package io.epochlog.coordinator.read;

import java.time.Duration;

/** A byte rate that lets one grant exceed the balance, so that a grant is never split. */
final class TokenBucket {
  private final double burstSeconds;
  private double balanceBytes;
  private double capacityBytes;
  private long refilledAtNanos;

  /** Creates an empty bucket that keeps unused budget for {@code burstDuration}. */
  TokenBucket(long nowNanos, Duration burstDuration) {
    burstSeconds = (double) burstDuration.toNanos() / 1e9;
    refilledAtNanos = nowNanos;
  }

  void refillTokens(long nowNanos, double bytesPerSecond) {
    capacityBytes = bytesPerSecond * burstSeconds;
    balanceBytes =
        Math.min(balanceBytes + bytesPerSecond * (nowNanos - refilledAtNanos) / 1e9, capacityBytes);
    refilledAtNanos = nowNanos;
  }

  boolean hasBudget() {
    return balanceBytes > 0;
  }

  boolean isFull() {
    return hasBudget() && balanceBytes >= capacityBytes;
  }

  void takeBytes(long bytes) {
    balanceBytes -= bytes;
  }
}
