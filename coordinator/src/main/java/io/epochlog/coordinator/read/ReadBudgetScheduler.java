package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Grants the historical reads of one job within its {@code historical_read_limit}, equally among
 * the sinks that ask. A sink that accepts no rows does not ask, and neither does a job without a
 * limit.
 */
public final class ReadBudgetScheduler {
  private static final long MAX_REQUEST_BYTES = 64L << 20;
  private static final long MAX_READ_BYTES = 4L << 20;
  private static final int MIN_READS_PER_SECOND = 8;

  /** Each lane may hold one unspent grant, so together they hold the budget of 1/4 s. */
  private static final int MIN_READS_PER_LANE_SECOND = 4;

  /** Bounds the request rate of many lanes. */
  private static final long MIN_LANE_GRANT_BYTES = 1L << 20;

  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Unused budget is kept for this long, which covers the time between two ticks. */
  private static final Duration BURST_DURATION = Duration.ofMillis(100);

  private final Term term;
  private final LogState log;
  private final TokenBucket bucket;
  private final Map<String, SinkBudgetQueue> queuesBySinkId = new LinkedHashMap<>();
  private long lastServedBytes;
  private long lastWaitActiveNanos = -IDLE_TIMEOUT.toNanos() - 1;

  /** Creates the scheduler of {@code log} for one term. */
  public ReadBudgetScheduler(Term term, LogState log) {
    this.term = term;
    this.log = log;
    bucket = new TokenBucket(term.getLoop().getNanoTime(), BURST_DURATION);
  }

  /** Returns the largest read that keeps the rate even under the ceiling, or 0 without one. */
  static long getMaxReadBytes(LogState log) {
    if (!log.getSpec().hasHistoricalReadLimit()) {
      return 0;
    }
    long bytesPerSecond = log.getSpec().getHistoricalReadLimit();
    long laneBytes =
        bytesPerSecond / MIN_READS_PER_LANE_SECOND / Math.max(1, LogLocator.countLanes(log));
    return Math.clamp(
        bytesPerSecond / MIN_READS_PER_SECOND,
        1,
        Math.clamp(laneBytes, MIN_LANE_GRANT_BYTES, MAX_READ_BYTES));
  }

  /** Returns whether the ceiling has recently kept a lane waiting. */
  boolean isAtCeiling() {
    return !term.hasElapsed(lastWaitActiveNanos, IDLE_TIMEOUT);
  }

  /** Returns the bytes that a lane may read, once there is budget or its request has timed out. */
  public CompletableFuture<Long> acquireBudget(AcquireReadBudgetRequest request) {
    require(
        request.getBytes() >= 0 && request.getBytes() <= MAX_REQUEST_BYTES,
        ErrorCode.INVALID_ARGUMENT,
        "a read of %d bytes is over the limit of %d",
        request.getBytes(),
        MAX_REQUEST_BYTES);
    SinkBudgetQueue.Waiter waiter =
        new SinkBudgetQueue.Waiter(request, computeDeadlineNanos(), new CompletableFuture<>());
    queuesBySinkId
        .computeIfAbsent(request.getLane().getSinkId(), _ -> new SinkBudgetQueue())
        .addWaiter(waiter, lastServedBytes, term.getActiveNanos());
    grantWaiters();
    return waiter.granted();
  }

  /** Answers waiting lanes. Called on each tick. */
  public void advanceState() {
    queuesBySinkId
        .values()
        .removeIf(
            queue ->
                !queue.hasWaiters()
                    && term.hasElapsed(queue.getLastRequestActiveNanos(), IDLE_TIMEOUT));
    grantWaiters();
    queuesBySinkId.values().forEach(queue -> queue.expireWaiters(term.getLoop().getNanoTime()));
  }

  /** Answers every waiting lane with no bytes. */
  public void stop() {
    queuesBySinkId.values().forEach(queue -> queue.expireWaiters(computeDeadlineNanos()));
  }

  private long computeDeadlineNanos() {
    return term.getLoop().getNanoTime() + term.getOptions().readerPollTimeout().toNanos();
  }

  /** Lanes still ask for a moment after the ceiling is removed. */
  private void grantWaiters() {
    boolean hasCeiling = log.getSpec().hasHistoricalReadLimit();
    bucket.refillTokens(
        term.getLoop().getNanoTime(), (double) log.getSpec().getHistoricalReadLimit());
    for (SinkBudgetQueue queue = findNextQueue(); queue != null; queue = findNextQueue()) {
      if (hasCeiling && !bucket.hasBudget()) {
        lastWaitActiveNanos = term.getActiveNanos();
        return;
      }
      lastServedBytes = queue.getServedBytes();
      long grantedBytes = queue.grantNext();
      bucket.takeBytes(hasCeiling ? grantedBytes : 0);
    }
  }

  private @Nullable SinkBudgetQueue findNextQueue() {
    return queuesBySinkId.values().stream()
        .filter(SinkBudgetQueue::hasWaiters)
        .min(Comparator.comparingLong(SinkBudgetQueue::getServedBytes))
        .orElse(null);
  }
}
