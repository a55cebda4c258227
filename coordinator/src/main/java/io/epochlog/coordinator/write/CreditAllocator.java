package io.epochlog.coordinator.write;

/**
 * Divides the room below the backlog cap among the writers of one generation.
 *
 * <p>Limits are cumulative, so a lost or repeated grant changes nothing. A lowered limit frees
 * credit for others only once the writer confirms it, so the credit that writers hold never exceeds
 * the room that there was when it was granted.
 */
final class CreditAllocator {
  private final long[] committedBytes;
  private final long[] heldLimits;

  /** The sum, over the writers, of the held limit less the committed bytes. */
  private long outstandingBytes;

  CreditAllocator(int writerCount) {
    committedBytes = new long[writerCount];
    heldLimits = new long[writerCount];
  }

  /** Records the limit that a writer obeys, from its newest poll. */
  void confirmLimit(int writer, long heldLimit) {
    updateWriter(writer, committedBytes[writer], heldLimit);
  }

  /** Returns a writer's new limit, when {@code availableBytes} more may be committed in all. */
  long grantCredit(int writer, long availableBytes) {
    long limit = computeLimit(writer, availableBytes);
    updateWriter(writer, committedBytes[writer], Math.max(heldLimits[writer], limit));
    return limit;
  }

  /** Returns the limit that {@link #grantCredit} would grant. */
  long computeLimit(int writer, long availableBytes) {
    long heldByOthers = outstandingBytes - getOutstandingBytes(writer);
    long credit =
        Math.min(
            Math.ceilDiv(availableBytes, committedBytes.length), availableBytes - heldByOthers);
    return committedBytes[writer] + Math.max(0, credit);
  }

  long getCommittedBytes(int writer) {
    return committedBytes[writer];
  }

  /** Records bytes that have become part of the backlog. */
  void recordCommit(int writer, long bytes) {
    updateWriter(writer, committedBytes[writer] + bytes, heldLimits[writer]);
  }

  private void updateWriter(int writer, long committed, long heldLimit) {
    outstandingBytes -= getOutstandingBytes(writer);
    committedBytes[writer] = committed;
    heldLimits[writer] = heldLimit;
    outstandingBytes += getOutstandingBytes(writer);
  }

  private long getOutstandingBytes(int writer) {
    return Math.max(0, heldLimits[writer] - committedBytes[writer]);
  }
}
