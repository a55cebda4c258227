package io.epochlog.client.writer;

import io.epochlog.core.row.RowBatch;
import java.time.Duration;

/**
 * Decides whether a writer's actors may take rows: credit from the coordinator, and memory for
 * frames that are not yet durable. Thread-safe.
 *
 * <p>An actor reserves credit before it takes rows, so that actors do not spend it twice.
 */
final class WriteBudget {
  /** A barrier waits behind the pending frames, so their limit falls when appends take longer. */
  private static final long TARGET_APPEND_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * The greatest target, which applies only while the limit is at most a quarter of its maximum.
   */
  private static final long MAX_TARGET_NANOS = Duration.ofMillis(500).toNanos();

  private final WriterContext context;
  private final BufferOptions options;
  private long creditLimitBytes;

  /** Encoded frames, buffered rows at their uncompressed size, and reservations. */
  private long usedCreditBytes;

  private long pendingBytes;
  private long pendingLimitBytes;
  private boolean segmentFull;

  /** The shortest append so far, which includes the round trip. */
  private long minLatencyNanos = MAX_TARGET_NANOS;

  /** A decaying maximum. */
  private long peakFlushBytes;

  /** The worst case while row sizes are unknown. It halves with each flush. */
  private long assumedFlushBytes = RowBatch.MAX_ROW_BYTES;

  WriteBudget(WriterContext context) {
    this.context = context;
    this.options = context.bufferOptions;
    this.pendingLimitBytes = Math.min(2 * options.minPendingBytes(), options.maxPendingBytes());
  }

  synchronized boolean hasCredit() {
    return usedCreditBytes < creditLimitBytes;
  }

  synchronized boolean hasCapacity() {
    return hasCredit() && getFreePendingBytes() > 0 && !segmentFull;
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
    assumedFlushBytes /= 2;
  }

  synchronized void recordDurableBytes(long frameBytes, long latencyNanos, long diskNanos) {
    // A limit that grew while it was unused would admit a long queue at the next burst.
    boolean limitInUse = pendingBytes >= pendingLimitBytes / 2;
    pendingBytes -= frameBytes;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    long targetNanos = computeTargetNanos(diskNanos);
    if (latencyNanos > targetNanos) {
      pendingLimitBytes -= latencyNanos > 2 * targetNanos ? frameBytes : frameBytes / 2;
    } else if (limitInUse) {
      pendingLimitBytes += frameBytes / 2;
    }
    pendingLimitBytes =
        Math.max(options.minPendingBytes(), Math.min(pendingLimitBytes, options.maxPendingBytes()));
  }

  synchronized void setCreditLimit(long limitBytes) {
    creditLimitBytes = limitBytes;
  }

  synchronized void setSegmentFull(boolean full) {
    segmentFull = full;
  }

  synchronized long getHeldCreditBytes() {
    return Math.max(creditLimitBytes, usedCreditBytes);
  }

  /** Returns how many actors may append at one time, if each produces the largest recent flush. */
  synchronized int getConcurrencyLimit() {
    long flushBytes = Math.max(getPeakFlushBytes(), assumedFlushBytes);
    return (int) Math.max(1, getFreePendingBytes() / flushBytes);
  }

  synchronized long getPeakFlushBytes() {
    return Math.max(options.blockBytes(), peakFlushBytes);
  }

  synchronized long getExcessFrameBytes() {
    return Math.max(0, pendingBytes - getShare(options.maxPendingBytes()));
  }

  /**
   * Latency beyond the round trip and two fsyncs is queueing, which a lower limit removes. A slow
   * disk or a distant node needs its bytes in flight to keep up with the source.
   */
  private long computeTargetNanos(long diskNanos) {
    return pendingLimitBytes > options.maxPendingBytes() / 4
        ? TARGET_APPEND_NANOS
        : Math.min(MAX_TARGET_NANOS, TARGET_APPEND_NANOS + minLatencyNanos + 2 * diskNanos);
  }

  /** There is room for two of the largest flushes, so that one is encoded while one is sent. */
  private long getFreePendingBytes() {
    long limitBytes = Math.max(pendingLimitBytes, 2 * peakFlushBytes);
    return Math.min(limitBytes, getShare(options.maxPendingBytes())) - pendingBytes;
  }

  private long getShare(long totalBytes) {
    return Math.max(1, totalBytes / Math.max(1, context.writerCount.get()));
  }
}
