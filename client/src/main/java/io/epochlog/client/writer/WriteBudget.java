package io.epochlog.client.writer;

import io.epochlog.core.row.RowBatch;
import java.time.Duration;

/**
 * Decides whether a writer's actors may take rows: credit from the coordinator, and memory for
 * frames that are not yet durable. Thread-safe.
 *
 * <p>An actor reserves credit before it takes rows, so the writer exceeds its credit by at most one
 * row for each actor that is appending at that moment, plus what encoding adds to the buffered rows
 * (block headers; compression usually more than offsets them).
 */
final class WriteBudget {
  /** A barrier waits behind the pending frames, so their limit falls when appends take longer. */
  private static final long TARGET_APPEND_NANOS = Duration.ofMillis(100).toNanos();

  /** The source's copy of a row, the buffer with its spare capacity, and the encoder's scratch. */
  private static final int WORKING_BYTES_PER_VALUE_BYTE = 4;

  private final WriterContext context;
  private final BufferOptions options;
  private long creditLimitBytes;

  /** Encoded frames, buffered rows at their uncompressed size, and reservations. */
  private long usedCreditBytes;

  private long pendingBytes;
  private long pendingLimitBytes;
  private boolean cutFull;

  /** A decaying maximum. It starts at the worst case, because row sizes are not known yet. */
  private long peakFlushBytes = RowBatch.MAX_ROW_BYTES;

  WriteBudget(WriterContext context) {
    this.context = context;
    this.options = context.bufferOptions;
    this.pendingLimitBytes = Math.max(options.minPendingBytes(), options.maxPendingBytes() / 4);
  }

  synchronized boolean hasCredit() {
    return usedCreditBytes < creditLimitBytes;
  }

  synchronized boolean hasCapacity() {
    long limitBytes = Math.min(pendingLimitBytes, getShare(options.maxPendingBytes()));
    return hasCredit() && pendingBytes < limitBytes && !cutFull;
  }

  /** Reserves up to {@code requestedBytes}, and returns 0 if there is no capacity. */
  synchronized long reserveBytes(long requestedBytes) {
    long grantedBytes =
        hasCapacity() ? Math.min(requestedBytes, creditLimitBytes - usedCreditBytes) : 0;
    usedCreditBytes += grantedBytes;
    return grantedBytes;
  }

  synchronized void settleReservation(long reservedBytes, long appendedBytes) {
    usedCreditBytes += appendedBytes - reservedBytes;
  }

  synchronized void recordFlush(long bufferedBytes, long frameBytes) {
    usedCreditBytes += frameBytes - bufferedBytes;
    pendingBytes += frameBytes;
    peakFlushBytes = Math.max(bufferedBytes, peakFlushBytes - peakFlushBytes / 64);
  }

  synchronized void recordDurableBytes(long frameBytes, long latencyNanos) {
    pendingBytes -= frameBytes;
    pendingLimitBytes += latencyNanos > TARGET_APPEND_NANOS ? -frameBytes / 2 : frameBytes / 2;
    pendingLimitBytes =
        Math.max(options.minPendingBytes(), Math.min(pendingLimitBytes, options.maxPendingBytes()));
  }

  synchronized void setCreditLimit(long limitBytes) {
    creditLimitBytes = limitBytes;
  }

  synchronized void setCutFull(boolean full) {
    cutFull = full;
  }

  synchronized long getHeldCreditBytes() {
    return Math.max(creditLimitBytes, usedCreditBytes);
  }

  /** Returns how many actors may append at one time, given the largest recent flush. */
  synchronized int getConcurrencyLimit() {
    long actorBytes = WORKING_BYTES_PER_VALUE_BYTE * Math.max(peakFlushBytes, options.blockBytes());
    return (int) Math.max(1, getShare(options.workingBytes()) / actorBytes);
  }

  private long getShare(long totalBytes) {
    return Math.max(1, totalBytes / Math.max(1, context.writerCount.get()));
  }
}
