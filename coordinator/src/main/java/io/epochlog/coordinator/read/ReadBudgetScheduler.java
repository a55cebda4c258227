package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.ErrorCode;
import java.util.concurrent.CompletableFuture;

/**
 * Grants the historical reads of one job within its {@code historical_read_limit}, or without one
 * from the {@link DefaultReadBudget}.
 */
public final class ReadBudgetScheduler {
  private static final long MAX_REQUEST_BYTES = 64L << 20;
  private static final long MAX_READ_BYTES = 4L << 20;
  private static final int MIN_READS_PER_SECOND = 8;

  /** Each sink task may hold one unspent grant, so together they hold the budget of 1/4 s. */
  private static final int MIN_READS_PER_SINK_TASK_SECOND = 4;

  private final LogState log;
  private final ReadBudgetPool jobPool;
  private final DefaultReadBudget defaultBudget;

  /** Creates the scheduler of {@code log} for one term. */
  public ReadBudgetScheduler(Term term, LogState log, DefaultReadBudget defaultBudget) {
    this.log = log;
    this.defaultBudget = defaultBudget;
    jobPool = new ReadBudgetPool(term, () -> log.getSpec().getHistoricalReadLimit());
  }

  /** Returns the largest read that keeps the rate even under the ceiling. */
  long getMaxReadBytes() {
    return Math.min(computeGrantBytes(), MAX_READ_BYTES);
  }

  /** Returns whether the ceiling has recently kept a sink task waiting. */
  boolean isAtCeiling() {
    return (hasJobLimit() ? jobPool : defaultBudget.getPool()).isAtCeiling();
  }

  /**
   * Returns the bytes that a sink task may read, once there is budget or its request has timed out.
   */
  public CompletableFuture<Long> acquireBudget(AcquireReadBudgetRequest request) {
    require(
        request.getBytes() >= 0 && request.getBytes() <= MAX_REQUEST_BYTES,
        ErrorCode.INVALID_ARGUMENT,
        "a read of %d bytes is over the limit of %d",
        request.getBytes(),
        MAX_REQUEST_BYTES);
    if (hasJobLimit()) {
      return jobPool.acquireBudget(request);
    }
    // A full grant also covers later reads, which bounds the request rate however small they are.
    long grantBytes = Math.max(request.getBytes(), computeGrantBytes());
    return defaultBudget
        .getPool()
        .acquireBudget(request.toBuilder().setBytes(grantBytes).build())
        .thenApply(grantedBytes -> hasJobLimit() ? 0 : grantedBytes);
  }

  /** Answers waiting sink tasks. Called on each tick. */
  public void advanceState() {
    if (hasJobLimit() || jobPool.hasActiveSinks()) {
      jobPool.advanceState();
    }
  }

  /** Answers the sink tasks that wait under the job's own limit with no bytes. */
  public void stop() {
    jobPool.stop();
  }

  private boolean hasJobLimit() {
    return log.getSpec().hasHistoricalReadLimit();
  }

  private long computeGrantBytes() {
    long bytesPerSecond =
        hasJobLimit() ? log.getSpec().getHistoricalReadLimit() : defaultBudget.getBytesPerSecond();
    long sinkTaskCount =
        Math.max(
            LogLocator.countSinkTasks(log),
            hasJobLimit() ? 0 : defaultBudget.getActiveSinkTaskCount());
    long grantsPerSecond =
        Math.max(MIN_READS_PER_SECOND, MIN_READS_PER_SINK_TASK_SECOND * sinkTaskCount);
    return Math.clamp(bytesPerSecond / grantsPerSecond, 1, MAX_REQUEST_BYTES);
  }
}
