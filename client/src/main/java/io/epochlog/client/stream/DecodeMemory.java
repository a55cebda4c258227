package io.epochlog.client.stream;

import io.epochlog.client.memory.MemoryPool.Reservation;
import io.epochlog.core.row.RowBatch;
import org.jspecify.annotations.Nullable;

/**
 * The heap with which one stream decodes: its sink task's share, or a reservation for blocks that
 * exceed it. Confined to the reader loop.
 */
final class DecodeMemory {
  /**
   * The limits of one delivery step.
   *
   * @param blockBytes the heap that one block may take
   * @param reserved whether the step must free that heap before it returns
   */
  record Limit(long blockBytes, boolean reserved) {}

  /** The largest block: its payload, its rows and the sink's two copies of them. */
  private static final long MAX_RESERVED_BYTES = 4L * RowBatch.MAX_ROW_BYTES;

  private final ReadMemory memory;
  private final String sinkId;
  private final Runnable onGranted;
  private @Nullable Reservation reservation;
  private long reservedLimitBytes;

  DecodeMemory(ReadMemory memory, String sinkId, Runnable onGranted) {
    this.memory = memory;
    this.sinkId = sinkId;
    this.onGranted = onGranted;
  }

  boolean isWaiting() {
    return reservation != null && !reservation.isGranted();
  }

  /**
   * Returns for how long this sink task has waited without a grant to any sink task of its sink.
   */
  long getWaitNanos() {
    return reservation == null || reservation.isGranted() ? 0 : reservation.getIdleNanos();
  }

  Limit getLimit() {
    return reservation == null
        ? new Limit(memory.getDecodeLimitBytes(), false)
        : new Limit(reservedLimitBytes, true);
  }

  /** {@code requiredBytes} is a lower bound, so doubling it keeps the number of attempts small. */
  void reserveBytes(long requiredBytes) {
    releaseReservation();
    reservedLimitBytes = 2 * requiredBytes;
    reservation =
        memory.reserveDecodeMemory(
            sinkId, Math.min(2 * reservedLimitBytes, MAX_RESERVED_BYTES), onGranted);
  }

  void releaseReservation() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }
}
