package io.epochlog.connector.flink.source;

import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * One subtask's side of the {@link EndAgreement}. {@link #handleEvent} is thread-safe, and the
 * other methods are for the fetch thread.
 */
final class SubtaskEnd {
  private static final long NONE = -1;

  private final Consumer<EndEvent> sender;
  private final Semaphore answers = new Semaphore(0);
  private volatile long decidedEpoch = Long.MAX_VALUE;
  private long proposedEpoch = NONE;
  private long lastRowEpoch;
  private long barrierEpoch;
  private boolean hasRefusedRows;

  SubtaskEnd(Consumer<EndEvent> sender) {
    this.sender = sender;
  }

  void handleEvent(EndEvent event) {
    if (event instanceof EndEvent.Decision decision) {
      decidedEpoch = decision.epoch();
    }
    answers.release();
  }

  /** Proposes {@code finalEpoch}, whose barrier has passed, unless later rows have too. */
  void proposeEnd(long finalEpoch) {
    if (finalEpoch != proposedEpoch && lastRowEpoch <= finalEpoch) {
      proposedEpoch = finalEpoch;
      sender.accept(new EndEvent.Proposal(finalEpoch));
    }
  }

  /** Returns whether rows of {@code epoch} precede the end. It may wait for the enumerator. */
  boolean admitRows(long epoch) {
    if (proposedEpoch != NONE) {
      proposedEpoch = NONE;
      if (decidedEpoch == Long.MAX_VALUE) {
        sender.accept(new EndEvent.Withdrawal());
        try {
          answers.acquire();
        } catch (InterruptedException closing) {
          Thread.currentThread().interrupt();
          hasRefusedRows = true;
        }
      }
    }
    lastRowEpoch = epoch;
    hasRefusedRows |= epoch > decidedEpoch;
    return !hasRefusedRows;
  }

  /** Returns whether the barrier of {@code epoch} may be committed. */
  boolean admitBarrier(long epoch) {
    barrierEpoch = epoch;
    return !hasRefusedRows;
  }

  boolean hasEnded() {
    return hasRefusedRows || barrierEpoch >= decidedEpoch;
  }
}
