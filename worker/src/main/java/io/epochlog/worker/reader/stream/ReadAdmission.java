package io.epochlog.worker.reader.stream;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.ReadPriority;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each read of a stream is sent, and with which priority. Confined to the reader loop.
 */
final class ReadAdmission {
  /**
   * A read that has its memory.
   *
   * @param epoch the first epoch of its frames
   * @param sender sends it, and returns a future that completes when it ends
   */
  record Read(long byteCount, long epoch, Function<ReadPriority, CompletableFuture<?>> sender) {}

  private final LaneClient log;
  private final GuardedLoop loop;
  private final ReadBudget historicalBudget;
  private final ReadBudget tailBudget;
  private final Backoff backoff;
  private @Nullable CompletableFuture<?> tailPoll;
  private long lastGrantNanos;
  private boolean closed;

  /** {@code isOpenEpoch} tells whether the consumer has begun an epoch and waits for its rest. */
  ReadAdmission(LaneClient log, LongPredicate isOpenEpoch) {
    this.log = log;
    loop = log.getContext().loop();
    backoff = log.getContext().createBackoff();
    historicalBudget = new ReadBudget(log, ReadPriority.HISTORICAL, isOpenEpoch, this::recordGrant);
    tailBudget = new ReadBudget(log, ReadPriority.TAIL, isOpenEpoch, this::recordGrant);
    recordGrant();
  }

  void admitRead(Read read) {
    if (closed) {
      return;
    }
    if (log.isHistorical(read.epoch())) {
      historicalBudget.enqueueRead(read);
    } else if (!log.isLastPollRecent()) {
      admitAfterTailPoll(read);
    } else if (log.isCurrent(read.epoch())) {
      CompletableFuture<?> _ = read.sender().apply(ReadPriority.TAIL);
    } else {
      tailBudget.enqueueRead(read);
    }
  }

  long getLastGrantNanos() {
    return lastGrantNanos;
  }

  void close() {
    closed = true;
    historicalBudget.cancelReads();
    tailBudget.cancelReads();
  }

  private void recordGrant() {
    lastGrantNanos = loop.getNanoTime();
  }

  private void admitAfterTailPoll(Read read) {
    if (tailPoll == null || tailPoll.isDone()) {
      tailPoll = log.pollLog(read.epoch() - 1).thenRun(backoff::resetDelay);
    }
    loop.handleOutcome(
        tailPoll, _ -> admitRead(read), _ -> backoff.scheduleRetry(loop, () -> admitRead(read)));
  }
}
