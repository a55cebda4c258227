package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits how many logs move to further workers at a time. A worker starts its writers one after the
 * other, and each log's checkpoint waits for its own.
 */
final class RebalanceLimiter {
  private static final int MAX_LOG_COUNT = 32;

  /** Covers the first checkpoint of the new writers, which opens their blobs. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(1);

  private final LongSupplier clock;
  private final Duration permitTimeout;
  private final Map<String, Long> expiryNanosByLogId = new HashMap<>();

  RebalanceLimiter(LongSupplier clock, Duration permitTimeout) {
    this.clock = clock;
    this.permitTimeout = permitTimeout;
  }

  /** Returns whether {@code logId} may move now. The permit expires if no writers start. */
  boolean tryAcquirePermit(String logId) {
    expiryNanosByLogId.values().removeIf(nanos -> nanos <= clock.getAsLong());
    if (expiryNanosByLogId.size() < MAX_LOG_COUNT) {
      expiryNanosByLogId.putIfAbsent(logId, clock.getAsLong() + permitTimeout.toNanos());
    }
    return expiryNanosByLogId.containsKey(logId);
  }

  /** Records that all writers of a new generation of {@code logId} have started. */
  void recordStart(String logId) {
    expiryNanosByLogId.replace(logId, clock.getAsLong() + SETTLING_DURATION.toNanos());
  }
}
