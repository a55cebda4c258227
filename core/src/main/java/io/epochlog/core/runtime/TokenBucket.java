package io.epochlog.core.runtime;

/**
 * A token bucket whose balance may be negative, so that a request is never split. Not thread-safe.
 */
public final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;

  private double tokensPerSecond;
  private double capacity;
  private double balance;
  private long refilledAtNanos;

  /** Sets the rate and the capacity from {@code nowNanos} on. Both are 0 before the first call. */
  public void setRate(double newTokensPerSecond, double newCapacity, long nowNanos) {
    refillTokens(nowNanos);
    tokensPerSecond = newTokensPerSecond;
    capacity = newCapacity;
    balance = Math.min(balance, capacity);
  }

  /** Adds the tokens of the time since the last refill. */
  public void refillTokens(long nowNanos) {
    double addedTokens = tokensPerSecond * (double) (nowNanos - refilledAtNanos) / NANOS_PER_SECOND;
    balance = Math.min(balance + addedTokens, capacity);
    refilledAtNanos = nowNanos;
  }

  /** Takes tokens whether or not they are available. A negative count returns them. */
  public void takeTokens(double tokenCount) {
    balance -= tokenCount;
  }

  public double getTokensPerSecond() {
    return tokensPerSecond;
  }

  public double getBalance() {
    return balance;
  }

  public boolean isFull() {
    return balance > 0 && balance >= capacity;
  }

  /**
   * Returns the time until {@code minBalance} is reached, which is {@link Long#MAX_VALUE} at a rate
   * of 0.
   */
  public long computeDelayNanos(double minBalance, long nowNanos) {
    refillTokens(nowNanos);
    return balance >= minBalance
        ? 0
        : (long) Math.ceil((minBalance - balance) / tokensPerSecond * NANOS_PER_SECOND);
  }
}
