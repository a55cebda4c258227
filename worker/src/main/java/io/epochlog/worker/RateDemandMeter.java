package io.epochlog.worker;

import io.epochlog.core.runtime.TokenBucket;
import java.time.Duration;
import java.util.OptionalDouble;

/**
 * Measures the share of a rate limit that the owner of a token bucket could use, by which the
 * leader divides that limit. Not thread-safe.
 */
public final class RateDemandMeter {
  private static final long MIN_WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final double HEADROOM_FACTOR = 1.1;

  /** One window without spare tokens may be a fluctuation, and two indicate a backlog. */
  private static final double FIRST_GROWTH_FACTOR = 1.5;

  private final TokenBucket bucket;
  private OptionalDouble demand = OptionalDouble.empty();
  private long windowStartNanos;
  private long rowCount;
  private boolean hasWindow;
  private boolean wasFull;
  private boolean isWaiting;
  private boolean hasWaited;
  private double previousRowsPerSecond;
  private boolean wasPreviousWindowExhausted;

  /** Creates the meter of {@code bucket}, which it refills but does not otherwise change. */
  public RateDemandMeter(TokenBucket bucket) {
    this.bucket = bucket;
  }

  /** Call it before tokens are taken or the rate is changed, to detect unused tokens. */
  public void observeBucket(long nowNanos) {
    bucket.refillTokens(nowNanos);
    wasFull |= bucket.isFull();
    isWaiting &= !bucket.isFull();
  }

  /** Records whether the owner has rows and lacks their tokens. */
  public void setWaiting(boolean newIsWaiting) {
    isWaiting = newIsWaiting;
    hasWaited |= newIsWaiting;
  }

  /** Records rows that were taken, or with a negative {@code count} returned. */
  public void recordRows(long count) {
    rowCount += count;
  }

  /** Returns rows a second, possibly infinite, once the bucket has had a rate for one window. */
  public OptionalDouble measureDemand(long nowNanos) {
    observeBucket(nowNanos);
    if (bucket.getTokensPerSecond() == 0) {
      hasWindow = false;
      demand = OptionalDouble.empty();
    } else if (!hasWindow) {
      startWindow(nowNanos);
    } else if (nowNanos - windowStartNanos >= MIN_WINDOW_NANOS) {
      finishWindow(nowNanos - windowStartNanos);
      startWindow(nowNanos);
    }
    return demand;
  }

  private void startWindow(long nowNanos) {
    hasWindow = true;
    windowStartNanos = nowNanos;
    rowCount = 0;
    wasFull = false;
    hasWaited = isWaiting;
  }

  /** Rows arrive in epochs, of which one window may have none, so the previous one counts too. */
  private void finishWindow(long durationNanos) {
    double rowsPerSecond = Math.max(0, rowCount * 1e9 / durationNanos);
    double demandedRate = HEADROOM_FACTOR * Math.max(rowsPerSecond, previousRowsPerSecond);
    boolean isExhausted = hasWaited && !wasFull;
    if (isExhausted && wasPreviousWindowExhausted) {
      demandedRate = Double.POSITIVE_INFINITY;
    } else if (!wasFull) {
      double factor = isExhausted ? FIRST_GROWTH_FACTOR : 1;
      demandedRate = Math.max(demandedRate, factor * bucket.getTokensPerSecond());
    }
    demand = OptionalDouble.of(demandedRate);
    previousRowsPerSecond = rowsPerSecond;
    wasPreviousWindowExhausted = isExhausted;
  }
}
