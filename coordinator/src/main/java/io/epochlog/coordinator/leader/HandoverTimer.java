package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Times one planned change of leader. A change just after a checkpoint overlaps the election and
 * the adoption of the writers with the interval, so that it delays no barrier.
 */
final class HandoverTimer {
  /** A handover normally ends within this time; see journal/measurements/failover-under-load.md. */
  private static final long SUFFICIENT_GAP_NANOS = Duration.ofMillis(800).toNanos();

  private static final Duration MAX_WAIT = Duration.ofMillis(1200);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);

  private final Term term;
  private final CommandQueue backgroundCommands;
  private final LongSupplier nanosUntilBarrier;
  private final long deadlineNanos;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long previousGapNanos = Long.MAX_VALUE;
  private boolean foundGap;

  /** {@code nanosUntilBarrier} returns 0 while a checkpoint is open. */
  HandoverTimer(Term term, CommandQueue backgroundCommands, LongSupplier nanosUntilBarrier) {
    this.term = term;
    this.backgroundCommands = backgroundCommands;
    this.nanosUntilBarrier = nanosUntilBarrier;
    this.deadlineNanos = term.getLoop().getNanoTime() + MAX_WAIT.toNanos();
  }

  /**
   * Completes once the next barrier is distant or a checkpoint has just completed, and the deferred
   * commands, such as that checkpoint's completion time, are in the log.
   */
  CompletableFuture<Void> waitForGap() {
    checkGap();
    return result;
  }

  private void checkGap() {
    long gapNanos = nanosUntilBarrier.getAsLong();
    foundGap |= gapNanos >= SUFFICIENT_GAP_NANOS || gapNanos > previousGapNanos;
    previousGapNanos = gapNanos;
    if (foundGap) {
      backgroundCommands.flushCommands();
    }
    if ((foundGap && !backgroundCommands.hasWaitingCommands())
        || term.isStopped()
        || term.getLoop().getNanoTime() - deadlineNanos >= 0) {
      result.complete(null);
    } else {
      term.getLoop().schedule(CHECK_INTERVAL, this::checkGap);
    }
  }
}
