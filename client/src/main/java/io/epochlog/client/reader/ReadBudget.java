package io.epochlog.client.reader;

import io.epochlog.rpc.Backoff;
import java.util.ArrayDeque;

/**
 * Starts historical reads in order as the coordinator grants budget. It asks only for reads that
 * have their memory and can start at once, so no grant is held while the lane waits for its sink.
 */
final class ReadBudget {
  private record WaitingRead(long byteCount, long epoch, Runnable start) {}

  private final ReaderContext context;
  private final LaneClient client;
  private final Runnable onGrant;
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
  private final Backoff backoff;
  private long grantedBytes;
  private boolean requesting;

  ReadBudget(ReaderContext context, LaneClient client, Runnable onGrant) {
    this.context = context;
    this.client = client;
    this.onGrant = onGrant;
    this.backoff = context.createBackoff();
  }

  void enqueueRead(long byteCount, long epoch, Runnable start) {
    waitingReads.add(new WaitingRead(byteCount, epoch, start));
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
    if (waitingReads.isEmpty()) {
      requesting = false;
      return;
    }
    client
        .acquireReadBudget(computeRequestBytes(), waitingReads.element().epoch())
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
      read.start().run();
    }
  }
}
