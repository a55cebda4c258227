package io.epochlog.cli.verify;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Checks that the rows of one vnode have consecutive sequences, in the order of their insertion. A
 * table scan is only roughly in that order, so rows that arrive early wait for their predecessors.
 */
final class VnodeOrder {
  private final Consumer<String> problemHandler;
  private final Map<Long, EarlyRow> earlyRows = new HashMap<>();
  private long nextSequence;
  private long lastEpoch;
  private long lastPosition = Long.MIN_VALUE;

  private record EarlyRow(long epoch, long position) {}

  VnodeOrder(long nextSequence, long lastEpoch, Consumer<String> problemHandler) {
    this.nextSequence = nextSequence;
    this.lastEpoch = lastEpoch;
    this.problemHandler = problemHandler;
  }

  long getNextSequence() {
    return nextSequence;
  }

  long getLastEpoch() {
    return lastEpoch;
  }

  /** Adds a row. {@code position} increases with each insertion into the table. */
  void addRow(long sequence, long epoch, long position) {
    if (sequence == nextSequence) {
      acceptNextRow(epoch, position);
      while (!earlyRows.isEmpty() && earlyRows.containsKey(nextSequence)) {
        EarlyRow row = earlyRows.remove(nextSequence);
        acceptNextRow(row.epoch(), row.position());
      }
    } else if (sequence < nextSequence
        || earlyRows.put(sequence, new EarlyRow(epoch, position)) != null) {
      problemHandler.accept("sequence " + sequence + " occurs twice");
    }
  }

  /** Reports a gap, if any row still waits for a predecessor. */
  void finishScan() {
    if (!earlyRows.isEmpty()) {
      problemHandler.accept("sequence " + nextSequence + " is missing");
    }
  }

  private void acceptNextRow(long epoch, long position) {
    if (position <= lastPosition) {
      problemHandler.accept("sequence " + nextSequence + " was inserted before its predecessor");
    }
    if (epoch < lastEpoch) {
      problemHandler.accept(
          "sequence %d has epoch %d, after epoch %d".formatted(nextSequence, epoch, lastEpoch));
    }
    lastPosition = position;
    lastEpoch = epoch;
    nextSequence++;
  }
}
