package io.epochlog.coordinator.read;

import io.epochlog.coordinator.term.Term;
import io.epochlog.core.runtime.TokenBucket;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Grants one byte rate equally among the sinks that ask. A sink that accepts no rows does not. */
final class ReadBudgetPool {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Unused budget is kept for this long, which covers the time between two ticks. */
  private static final Duration BURST_DURATION = Duration.ofMillis(100);

  /** Sink tasks that start together wait for their first grants even far below the rate. */
  private static final Duration MIN_CEILING_DURATION = Duration.ofMillis(500);

  private final Term term;
  private final LongSupplier bytesPerSecond;
  private final TokenBucket bucket = new TokenBucket();
  private final Map<String, SinkBudgetQueue> queuesBySinkId = new LinkedHashMap<>();
  private long lastServedBytes;
  private long lastFullActiveNanos;
  private long lastWaitActiveNanos = -IDLE_TIMEOUT.toNanos() - 1;

  ReadBudgetPool(Term term, LongSupplier bytesPerSecond) {
    this.term = term;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns whether the rate has recently kept a sink task waiting. */
  boolean isAtCeiling() {
    return !term.hasElapsed(lastWaitActiveNanos, IDLE_TIMEOUT);
  }

  /** Returns whether a sink task of the sink {@code sinkId} has recently asked for budget. */
  boolean isSinkActive(String sinkId) {
    return queuesBySinkId.containsKey(sinkId);
  }

  boolean hasActiveSinks() {
    return !queuesBySinkId.isEmpty();
  }

  /** Completes with the requested bytes once there is budget, or with 0 after a timeout. */
  CompletableFuture<Long> acquireBudget(AcquireReadBudgetRequest request) {
    SinkBudgetQueue.Waiter waiter =
        new SinkBudgetQueue.Waiter(request, computeDeadlineNanos(), new CompletableFuture<>());
    queuesBySinkId
        .computeIfAbsent(request.getSinkTask().getSinkId(), _ -> new SinkBudgetQueue())
        .addWaiter(waiter, lastServedBytes, term.getActiveNanos());
    grantWaiters();
    return waiter.granted();
  }

  /** Answers waiting sink tasks. Called on each tick. */
  void advanceState() {
    queuesBySinkId
        .values()
        .removeIf(
            queue ->
                !queue.hasWaiters()
                    && term.hasElapsed(queue.getLastRequestActiveNanos(), IDLE_TIMEOUT));
    grantWaiters();
    queuesBySinkId.values().forEach(queue -> queue.expireWaiters(term.getLoop().getNanoTime()));
  }

  /** Answers every waiting sink task with no bytes. */
  void stop() {
    queuesBySinkId.values().forEach(queue -> queue.expireWaiters(computeDeadlineNanos()));
  }

  private long computeDeadlineNanos() {
    return term.getLoop().getNanoTime() + term.getOptions().readerPollTimeout().toNanos();
  }

  private void grantWaiters() {
    double rate = (double) bytesPerSecond.getAsLong();
    bucket.setRate(
        rate, rate * (double) BURST_DURATION.toNanos() / 1e9, term.getLoop().getNanoTime());
    if (bucket.isFull()) {
      lastFullActiveNanos = term.getActiveNanos();
    }
    for (SinkBudgetQueue queue = findNextQueue(); queue != null; queue = findNextQueue()) {
      if (bucket.getBalance() <= 0) {
        if (term.hasElapsed(lastFullActiveNanos, MIN_CEILING_DURATION)) {
          lastWaitActiveNanos = term.getActiveNanos();
        }
        return;
      }
      lastServedBytes = queue.getServedBytes();
      bucket.takeTokens((double) queue.grantNext());
    }
  }

  private @Nullable SinkBudgetQueue findNextQueue() {
    return queuesBySinkId.values().stream()
        .filter(SinkBudgetQueue::hasWaiters)
        .min(Comparator.comparingLong(SinkBudgetQueue::getServedBytes))
        .orElse(null);
  }
}
