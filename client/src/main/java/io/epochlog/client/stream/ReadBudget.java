package io.epochlog.client.stream;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.ReadPriority;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Keeps historical reads within their job's rate limit. It asks the coordinator only for reads that
 * have their memory. It asks again only once the granted reads are sent, because grants that
 * accumulate in the {@link ReadThrottle} would be spent in a burst above the limit.
 */
final class ReadBudget {
  private final SinkTaskClient log;
  private final GuardedLoop loop;
  private final LongPredicate isOpenEpoch;
  private final Runnable onGrant;
  private final Consumer<ReadAdmission.Read> output;
  private final ArrayDeque<ReadAdmission.Read> waitingReads = new ArrayDeque<>();
  private final Backoff backoff;
  private int unsentReadCount;
  private boolean requesting;

  ReadBudget(
      SinkTaskClient log,
      LongPredicate isOpenEpoch,
      Runnable onGrant,
      Consumer<ReadAdmission.Read> output) {
    this.log = log;
    this.isOpenEpoch = isOpenEpoch;
    this.onGrant = onGrant;
    this.output = output;
    loop = log.getContext().loop();
    backoff = log.getContext().createBackoff();
  }

  void enqueueRead(ReadAdmission.Read read) {
    if (!log.needsBudget() && waitingReads.isEmpty()) {
      output.accept(read);
      return;
    }
    if (waitingReads.isEmpty()) {
      log.expireBudget();
    }
    waitingReads.add(read);
    scheduleRequest();
  }

  void cancelReads() {
    waitingReads.clear();
  }

  private void scheduleRequest() {
    if (!requesting) {
      requesting = true;
      // Deferred, so that one request covers all reads that the current task enqueues.
      loop.execute(this::requestBudget);
    }
  }

  private void requestBudget() {
    submitGrantedReads();
    if (waitingReads.isEmpty() || unsentReadCount > 0) {
      requesting = false;
      return;
    }
    long epoch = waitingReads.element().epoch();
    loop.handleOutcome(
        log.acquireReadBudget(
            AcquireReadBudgetRequest.newBuilder()
                .setBytes(computeRequestBytes())
                .setEpoch(epoch)
                .setEpochOpen(isOpenEpoch.test(epoch))),
        this::acceptGrant,
        ignored -> acceptGrant(0));
  }

  /** Covers the first waiting read, and the following ones that fit in one request. */
  private long computeRequestBytes() {
    long requestBytes = -log.getBudgetBytes();
    for (ReadAdmission.Read read : waitingReads) {
      long byteCount = countBytes(read);
      if (requestBytes > 0 && requestBytes + byteCount > log.getMaxReadBytes(read.epoch())) {
        break;
      }
      requestBytes += byteCount;
    }
    return requestBytes;
  }

  private void acceptGrant(long byteCount) {
    if (byteCount == 0) {
      backoff.scheduleRetry(loop, this::requestBudget);
      return;
    }
    backoff.resetDelay();
    log.addBudget(byteCount);
    onGrant.run();
    requestBudget();
  }

  private void submitGrantedReads() {
    while (!waitingReads.isEmpty() && countBytes(waitingReads.element()) <= log.getBudgetBytes()) {
      submitGrantedRead(waitingReads.remove());
    }
  }

  private static long countBytes(ReadAdmission.Read read) {
    return read.byteCounter().applyAsLong(ReadPriority.HISTORICAL);
  }

  private void submitGrantedRead(ReadAdmission.Read read) {
    long chargedBytes = countBytes(read);
    log.spendBudget(chargedBytes);
    unsentReadCount++;
    output.accept(
        new ReadAdmission.Read(
            read.byteCounter(),
            read.epoch(),
            priority -> {
              // Shared frames may have been added or evicted during the wait.
              log.spendBudget(countBytes(read) - chargedBytes);
              unsentReadCount--;
              scheduleRequest();
              return read.sender().apply(priority);
            }));
  }
}
