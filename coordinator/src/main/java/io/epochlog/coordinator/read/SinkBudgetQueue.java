package io.epochlog.coordinator.read;

import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The sink tasks of one sink that wait for historical read budget. */
final class SinkBudgetQueue {
  /** One grant in this many goes to the sink task that has waited longest, so that none starves. */
  private static final int GRANTS_PER_FAIR_GRANT = 4;

  /** A request, whose future completes with the granted bytes. */
  record Waiter(
      AcquireReadBudgetRequest request, long deadlineNanos, CompletableFuture<Long> granted) {}

  private final List<Waiter> waiters = new ArrayList<>();
  private final Map<Integer, Long> lastGrantBySinkTask = new HashMap<>();
  private long grantCount;
  private long servedBytes;
  private long lastRequestActiveNanos;

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Returns the bytes granted so far, as raised by {@link #addWaiter}. */
  long getServedBytes() {
    return servedBytes;
  }

  long getLastRequestActiveNanos() {
    return lastRequestActiveNanos;
  }

  /**
   * Adds a request. A sink that was idle does not get to claim more than {@code minServedBytes}.
   */
  void addWaiter(Waiter waiter, long minServedBytes, long activeNanos) {
    servedBytes = Math.max(servedBytes, minServedBytes);
    lastRequestActiveNanos = activeNanos;
    waiters.add(waiter);
  }

  /**
   * Grants a request and returns its bytes: first one that an open transaction waits for, and then
   * that of the sink task that is furthest behind. Sink tasks at the same epoch are served one
   * after the other, so that the first commits while the others wait.
   */
  long grantNext() {
    Comparator<Waiter> leastRecentlyServed =
        Comparator.comparingLong(
            waiter ->
                lastGrantBySinkTask.getOrDefault(
                    waiter.request().getSinkTask().getFirstVnode(), 0L));
    Comparator<Waiter> furthestBehind =
        Comparator.comparingLong(waiter -> waiter.request().getEpoch());
    grantCount++;
    Waiter next =
        Collections.min(
            waiters,
            Comparator.<Waiter, Boolean>comparing(waiter -> !waiter.request().getEpochOpen())
                .thenComparing(
                    grantCount % GRANTS_PER_FAIR_GRANT == 0
                        ? leastRecentlyServed
                        : furthestBehind.thenComparing(leastRecentlyServed.reversed())));
    waiters.remove(next);
    lastGrantBySinkTask.put(next.request().getSinkTask().getFirstVnode(), grantCount);
    servedBytes += next.request().getBytes();
    next.granted().complete(next.request().getBytes());
    return next.request().getBytes();
  }

  /** Answers the requests whose deadline is at or before {@code nowNanos} with no bytes. */
  void expireWaiters(long nowNanos) {
    while (hasWaiters() && waiters.getFirst().deadlineNanos() - nowNanos <= 0) {
      waiters.removeFirst().granted().complete(0L);
    }
  }
}
