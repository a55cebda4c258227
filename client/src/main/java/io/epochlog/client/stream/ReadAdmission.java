package io.epochlog.client.stream;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.ReadPriority;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each read of a stream is sent. One of the newest epochs goes at once. Any other
 * passes the worker's {@link ReadThrottle}, and a historical one first its job's {@link
 * ReadBudget}. Confined to the reader loop.
 */
final class ReadAdmission {
  /**
   * A read that has its memory.
   *
   * @param byteCounter returns the bytes that it would fetch now, which fall as other sink tasks
   *     fetch its frames
   * @param epoch the first epoch of its frames
   * @param sender sends it, and returns a future that completes when it ends
   */
  record Read(
      ToLongFunction<ReadPriority> byteCounter,
      long epoch,
      Function<ReadPriority, CompletableFuture<?>> sender) {}

  private final SinkTaskClient log;
  private final GuardedLoop loop;
  private final ReadBudget budget;
  private final Backoff backoff;
  private @Nullable CompletableFuture<?> tailPoll;
  private long lastGrantNanos;
  private boolean closed;

  /** {@code isOpenEpoch} tells whether the consumer has begun an epoch and waits for its rest. */
  ReadAdmission(SinkTaskClient log, LongPredicate isOpenEpoch) {
    this.log = log;
    loop = log.getContext().loop();
    backoff = log.getContext().createBackoff();
    budget =
        new ReadBudget(
            log, isOpenEpoch, this::recordGrant, read -> sendInTurn(read, ReadPriority.HISTORICAL));
    recordGrant();
  }

  void admitRead(Read read) {
    if (closed) {
      return;
    }
    if (log.isHistorical(read.epoch())) {
      budget.enqueueRead(read);
    } else if (!log.isLastPollRecent()) {
      admitAfterTailPoll(read);
    } else if (log.isCurrent(read.epoch())) {
      CompletableFuture<?> unused = read.sender().apply(ReadPriority.TAIL);
    } else {
      sendInTurn(read, ReadPriority.TAIL);
    }
  }

  void admitHistoricalRead(Read read) {
    if (!closed) {
      budget.enqueueRead(read);
    }
  }

  long getLastGrantNanos() {
    return lastGrantNanos;
  }

  void close() {
    closed = true;
    budget.cancelReads();
    log.getContext().throttle().cancelReads(this);
  }

  private void sendInTurn(Read read, ReadPriority priority) {
    log.getContext()
        .throttle()
        .enqueueRead(
            this,
            () -> read.byteCounter().applyAsLong(priority),
            () -> read.sender().apply(priority));
  }

  private void recordGrant() {
    lastGrantNanos = loop.getNanoTime();
  }

  private void admitAfterTailPoll(Read read) {
    if (tailPoll == null || tailPoll.isDone()) {
      tailPoll = log.pollLog(read.epoch() - 1).thenRun(backoff::resetDelay);
    }
    loop.handleOutcome(
        tailPoll,
        ignored -> admitRead(read),
        ignored -> backoff.scheduleRetry(loop, () -> admitRead(read)));
  }
}
