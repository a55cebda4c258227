package io.epochlog.client.reader;

import io.epochlog.client.reader.ReservationPool.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * The heap with which one connection decodes: its lane's share, or a reservation for blocks that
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

  private final ReadMemory memory;
  private final String sinkId;
  private final Runnable onGranted;
  private @Nullable Reservation reservation;

  DecodeMemory(Lane lane, Runnable onGranted) {
    this.memory = lane.context.getMemory();
    this.sinkId = lane.sinkId;
    this.onGranted = onGranted;
  }

  boolean isWaiting() {
    return reservation != null && !reservation.isGranted();
  }

  Limit getLimit() {
    return reservation == null
        ? new Limit(memory.getDecodeLimitBytes(), false)
        : new Limit(reservation.getByteCount(), true);
  }

  /** {@code requiredBytes} is a lower bound, so doubling it keeps the number of attempts small. */
  void reserveBytes(long requiredBytes) {
    releaseReservation();
    reservation = memory.reserveDecodeMemory(sinkId, 2 * requiredBytes, onGranted);
  }

  void releaseReservation() {
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }
}
