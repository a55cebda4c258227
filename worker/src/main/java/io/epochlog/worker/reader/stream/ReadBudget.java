package io.epochlog.worker.reader.stream;

import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.ReadPriority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/**
 * Starts the reads of one priority in order as the coordinator grants budget. It asks only for
 * reads that have their memory and can start at once, so no grant is held while the lane waits for
 * its sink. Little more than one grant is in flight, which keeps the queues of blob nodes short
 * enough to drain ahead of a barrier.
 */
final class ReadBudget {
  private static final long INITIAL_LATENCY_NANOS = Duration.ofMillis(100).toNanos();

  private final ReaderContext context;
  private final LaneClient log;
  private final LongPredicate isOpenEpoch;
  private final ReadPriority priority;
  private final Runnable onGrant;
  private final ArrayDeque<ReadAdmission.Read> waitingReads = new ArrayDeque<>();
  private final Backoff backoff;
  private long grantedBytes;
  private long inFlightBytes;
  private long latencyNanos = INITIAL_LATENCY_NANOS;
  private boolean requesting;

  ReadBudget(LaneClient log, ReadPriority priority, LongPredicate isOpenEpoch, Runnable onGrant) {
    this.priority = priority;
    this.context = log.getContext();
    this.log = log;
    this.isOpenEpoch = isOpenEpoch;
    this.onGrant = onGrant;
    this.backoff = context.createBackoff();
  }

  void enqueueRead(ReadAdmission.Read read) {
    waitingReads.add(read);
    scheduleRequest();
  }

  private void scheduleRequest() {
    if (!requesting) {
      requesting = true;
      // Deferred, so that one request covers all reads that the current task enqueues.
      context.loop().execute(this::requestBudget);
    }
  }

  void cancelReads() {
    waitingReads.clear();
  }

  private void requestBudget() {
    if (waitingReads.isEmpty()
        || inFlightBytes > log.getMaxReadBytes(waitingReads.element().epoch()) / 2) {
      requesting = false;
      return;
    }
    long epoch = waitingReads.element().epoch();
    log.acquireReadBudget(
            AcquireReadBudgetRequest.newBuilder()
                .setTail(priority == ReadPriority.TAIL)
                .setBytes(computeRequestBytes())
                .setEpoch(epoch)
                .setEpochOpen(isOpenEpoch.test(epoch))
                .setExpectedLatencyMs(Duration.ofNanos(latencyNanos + latencyNanos / 4).toMillis()))
        .whenComplete(
            context.guardCallback(
                (byteCount, failure) -> {
                  if (failure == null) {
                    backoff.resetDelay();
                  }
                  if (failure == null && byteCount > 0) {
                    startReads(byteCount);
                    requestBudget();
                  } else {
                    backoff.scheduleRetry(context.loop(), this::requestBudget);
                  }
                }));
  }

  /** Covers the first waiting read, and the following ones that fit in one request. */
  private long computeRequestBytes() {
    long requestBytes = -grantedBytes;
    for (ReadAdmission.Read read : waitingReads) {
      if (requestBytes > 0 && requestBytes + read.byteCount() > log.getMaxReadBytes(read.epoch())) {
        break;
      }
      requestBytes += read.byteCount();
    }
    return requestBytes;
  }

  private void startReads(long newlyGrantedBytes) {
    grantedBytes += newlyGrantedBytes;
    onGrant.run();
    while (!waitingReads.isEmpty() && waitingReads.element().byteCount() <= grantedBytes) {
      ReadAdmission.Read read = waitingReads.remove();
      grantedBytes -= read.byteCount();
      startRead(read);
    }
  }

  private void startRead(ReadAdmission.Read read) {
    long startNanos = context.loop().getNanoTime();
    inFlightBytes += read.byteCount();
    read.sender()
        .apply(priority)
        .whenComplete(
            context.guardCallback(
                (result, failure) -> {
                  inFlightBytes -= read.byteCount();
                  // Follows peaks, because a read that is slower than expected delays a checkpoint.
                  long sampleNanos = context.loop().getNanoTime() - startNanos;
                  latencyNanos = Math.max(sampleNanos, (3 * latencyNanos + sampleNanos) / 4);
                  scheduleRequest();
                }));
  }
}
