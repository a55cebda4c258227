package io.epochlog.client.reader;

import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.ReadPriority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Starts the reads of one priority in order as the coordinator grants budget. It asks only for
 * reads that have their memory and can start at once, so no grant is held while the lane waits for
 * its sink. Little more than one grant is in flight, which keeps the queues of blob nodes short
 * enough to drain ahead of a barrier.
 */
final class ReadBudget {
  private static final long INITIAL_LATENCY_NANOS = Duration.ofMillis(100).toNanos();

  private record WaitingRead(
      long byteCount, long epoch, Function<ReadPriority, CompletableFuture<?>> start) {}

  private final ReaderContext context;
  private final LaneClient client;
  private final ReadPriority priority;
  private final Runnable onGrant;
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
  private final Backoff backoff;
  private long grantedBytes;
  private long inFlightBytes;
  private long latencyNanos = INITIAL_LATENCY_NANOS;
  private boolean requesting;

  ReadBudget(ReaderContext context, LaneClient client, ReadPriority priority, Runnable onGrant) {
    this.priority = priority;
    this.context = context;
    this.client = client;
    this.onGrant = onGrant;
    this.backoff = context.createBackoff();
  }

  /** Queues a read. {@code start} sends it, and returns a future that completes when it ends. */
  void enqueueRead(long byteCount, long epoch, Function<ReadPriority, CompletableFuture<?>> start) {
    waitingReads.add(new WaitingRead(byteCount, epoch, start));
    scheduleRequest();
  }

  private void scheduleRequest() {
    if (!requesting) {
      requesting = true;
      // Deferred, so that one request covers all reads that the current task enqueues.
      context.getLoop().execute(this::requestBudget);
    }
  }

  void cancelReads() {
    waitingReads.clear();
  }

  private void requestBudget() {
    if (waitingReads.isEmpty()
        || inFlightBytes > client.getMaxReadBytes(waitingReads.element().epoch()) / 2) {
      requesting = false;
      return;
    }
    client
        .acquireReadBudget(
            priority,
            computeRequestBytes(),
            waitingReads.element().epoch(),
            Duration.ofNanos(latencyNanos + latencyNanos / 4))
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
                    backoff.scheduleRetry(context.getLoop(), this::requestBudget);
                  }
                }));
  }

  /** Covers the first waiting read, and the following ones that fit in one request. */
  private long computeRequestBytes() {
    long requestBytes = -grantedBytes;
    for (WaitingRead read : waitingReads) {
      if (requestBytes > 0
          && requestBytes + read.byteCount() > client.getMaxReadBytes(read.epoch())) {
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
      WaitingRead read = waitingReads.remove();
      grantedBytes -= read.byteCount();
      startRead(read);
    }
  }

  private void startRead(WaitingRead read) {
    long startNanos = context.getLoop().getNanoTime();
    inFlightBytes += read.byteCount();
    read.start()
        .apply(priority)
        .whenComplete(
            context.guardCallback(
                (result, failure) -> {
                  inFlightBytes -= read.byteCount();
                  // Follows peaks, because a read that is slower than expected delays a checkpoint.
                  long sampleNanos = context.getLoop().getNanoTime() - startNanos;
                  latencyNanos = Math.max(sampleNanos, (3 * latencyNanos + sampleNanos) / 4);
                  scheduleRequest();
                }));
  }
}
