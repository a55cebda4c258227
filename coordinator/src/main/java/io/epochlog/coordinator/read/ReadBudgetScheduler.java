package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.LogId;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Grants historical read budget: within the adaptive cluster-wide rate and each job's ceiling, and
 * equally among the sinks that ask, with a pause around each barrier. A sink that accepts no rows
 * does not ask.
 */
public final class ReadBudgetScheduler {
  /** A lagging sink may read this multiple of its log's ingest, whatever the harm. */
  private static final double FLOOR_PER_INGEST = 1.25;

  private static final long MAX_REQUEST_BYTES = 64L << 20;
  private static final long MAX_READ_BYTES = 4L << 20;
  private static final int MIN_READS_PER_SECOND = 8;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** Unused budget is kept for this long, which covers the time between two ticks. */
  private static final Duration BURST_DURATION = Duration.ofMillis(100);

  private final Term term;
  private final AdaptiveReadRate rate;
  private final LongSupplier nanosUntilBarrier;
  private final BarrierPause pause;
  private final TokenBucket clusterBucket;
  private final Map<LogId, TokenBucket> ceilingBuckets = new HashMap<>();
  private final Map<String, SinkBudgetQueue> queuesBySinkId = new LinkedHashMap<>();
  private final List<SinkBudgetQueue.Waiter> tailWaiters = new ArrayList<>();
  private long lastServedBytes;

  /**
   * Creates a scheduler for one term.
   *
   * @param nanosUntilBarrier the time until the next barrier of any log; 0 during a checkpoint
   */
  public ReadBudgetScheduler(
      Term term, BlobNodeRegistry blobNodes, LongSupplier nanosUntilBarrier) {
    this.nanosUntilBarrier = nanosUntilBarrier;
    this.term = term;
    rate = new AdaptiveReadRate(term, blobNodes);
    long nowNanos = term.getLoop().getNanoTime();
    pause = new BarrierPause(nowNanos);
    // The budget of a pause is granted after it, so pauses do not lower the rate.
    clusterBucket = new TokenBucket(nowNanos, BURST_DURATION.plus(BarrierPause.MAX_DURATION));
  }

  /** Returns the largest read that keeps the rate of {@code log} even under its ceiling. */
  static long getMaxReadBytes(LogState log) {
    return log.getSpec().hasHistoricalReadLimit()
        ? Math.clamp(
            log.getSpec().getHistoricalReadLimit() / MIN_READS_PER_SECOND, 1, MAX_READ_BYTES)
        : MAX_READ_BYTES;
  }

  /** Returns the current cluster-wide rate in bytes per second. */
  public long getBytesPerSecond() {
    return Math.round(rate.getBytesPerSecond());
  }

  /** Returns whether the ceiling of {@code log} has recently kept a lane waiting. */
  boolean isAtCeiling(LogState log) {
    TokenBucket ceiling = ceilingBuckets.get(log.getId());
    return ceiling != null && ceiling.wasEmptyWithin(term.getLoop().getNanoTime(), IDLE_TIMEOUT);
  }

  /** Feeds the latency of a checkpoint back into the rate, and ends its pause. */
  public void recordCheckpoint(LogState log, Duration latency) {
    rate.recordCheckpoint(log.getId(), latency);
    grantWaiters();
  }

  /** Returns the bytes that a lane may read, once there is budget or its request has timed out. */
  public CompletableFuture<Long> acquireBudget(LogState log, AcquireReadBudgetRequest request) {
    require(
        request.getBytes() >= 0 && request.getBytes() <= MAX_REQUEST_BYTES,
        ErrorCode.INVALID_ARGUMENT,
        "a read of %d bytes is over the limit of %d",
        request.getBytes(),
        MAX_REQUEST_BYTES);
    long deadlineNanos =
        term.getLoop().getNanoTime() + term.getOptions().readerPollTimeout().toNanos();
    SinkBudgetQueue.Waiter waiter =
        new SinkBudgetQueue.Waiter(request, deadlineNanos, new CompletableFuture<>());
    if (request.getTail()) {
      tailWaiters.add(waiter);
    } else {
      queuesBySinkId
          .computeIfAbsent(request.getLane().getSinkId(), _ -> new SinkBudgetQueue(log))
          .addWaiter(waiter, lastServedBytes, term.getActiveNanos());
    }
    grantWaiters();
    return waiter.granted();
  }

  /** Adjusts the rate and answers waiting lanes. Called on each tick. */
  public void advanceState(ToDoubleFunction<LogState> ingestBytesPerSecond) {
    queuesBySinkId
        .values()
        .removeIf(
            queue ->
                !queue.hasWaiters()
                    && term.hasElapsed(queue.getLastRequestActiveNanos(), IDLE_TIMEOUT));
    ceilingBuckets.keySet().removeIf(logId -> term.getState().findLog(logId.toString()) == null);
    rate.adjustRate(
        FLOOR_PER_INGEST
            * queuesBySinkId.values().stream()
                .map(SinkBudgetQueue::getLog)
                .mapToDouble(ingestBytesPerSecond)
                .sum());
    grantWaiters();
    queuesBySinkId.values().forEach(queue -> queue.expireWaiters(term.getLoop().getNanoTime()));
  }

  /** Answers every waiting lane; only tail reads are granted. */
  public void stop() {
    long afterEveryDeadline =
        term.getLoop().getNanoTime() + term.getOptions().readerPollTimeout().toNanos();
    queuesBySinkId.values().forEach(queue -> queue.expireWaiters(afterEveryDeadline));
    grantTailWaiters(_ -> true);
  }

  private void grantWaiters() {
    long nowNanos = term.getLoop().getNanoTime();
    clusterBucket.refillTokens(nowNanos, rate.getBytesPerSecond());
    // Writers upload ahead of a barrier for about as long as a healthy checkpoint takes.
    pause.updateDeadline(
        nowNanos, nanosUntilBarrier.getAsLong() - rate.getHealthyLatency().toNanos());
    grantTailWaiters(pause::admitRead);
    for (SinkBudgetQueue queue = findNextQueue(); queue != null; queue = findNextQueue()) {
      if (!clusterBucket.hasBudget()) {
        rate.recordThrottling();
        return;
      }
      lastServedBytes = queue.getServedBytes();
      AcquireReadBudgetRequest granted = queue.grantNext(getAdmission(queue.getLog()));
      long bytes = granted.getBytes();
      clusterBucket.takeBytes(bytes);
      refillCeiling(queue.getLog()).ifPresent(ceiling -> ceiling.takeBytes(bytes));
      rate.recordGrant(granted.getExpectedLatencyMs());
    }
  }

  /** These need no deadline, because a pause is shorter than a request's timeout. */
  private void grantTailWaiters(Predicate<AcquireReadBudgetRequest> admission) {
    List<SinkBudgetQueue.Waiter> admitted =
        tailWaiters.stream().filter(waiter -> admission.test(waiter.request())).toList();
    tailWaiters.removeAll(admitted);
    admitted.forEach(waiter -> waiter.granted().complete(waiter.request().getBytes()));
  }

  private @Nullable SinkBudgetQueue findNextQueue() {
    return queuesBySinkId.values().stream()
        .filter(
            queue ->
                queue.hasAdmittedWaiter(getAdmission(queue.getLog()))
                    && refillCeiling(queue.getLog()).map(TokenBucket::hasBudget).orElse(true))
        .min(Comparator.comparingLong(SinkBudgetQueue::getServedBytes))
        .orElse(null);
  }

  /** A log that its ceiling limits is not paused, because it could never use the skipped budget. */
  private Predicate<AcquireReadBudgetRequest> getAdmission(LogState log) {
    return log.getSpec().hasHistoricalReadLimit()
            && log.getSpec().getHistoricalReadLimit() <= getBytesPerSecond()
        ? _ -> true
        : pause::admitRead;
  }

  private Optional<TokenBucket> refillCeiling(LogState log) {
    if (!log.getSpec().hasHistoricalReadLimit()) {
      return Optional.empty();
    }
    long nowNanos = term.getLoop().getNanoTime();
    TokenBucket bucket =
        ceilingBuckets.computeIfAbsent(log.getId(), _ -> new TokenBucket(nowNanos, BURST_DURATION));
    bucket.refillTokens(nowNanos, (double) log.getSpec().getHistoricalReadLimit());
    return Optional.of(bucket);
  }
}
