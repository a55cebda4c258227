package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.MemoryReservation;

/**
 * The one reservation that covers a fetch response and the chunks decoded from it. Decoding needs
 * no second request, so whatever a job holds is freed by polling its readers. Thread-safe.
 */
final class FetchMemory {
  /** A record is held as it is decompressed, in its chunk, and by the JSON parser. */
  static final int COPIES_PER_RECORD = 3;

  private final MemoryReservation reservation;
  private final long decodeBytes;
  private long queuedBytes;
  private boolean responseReleased;

  /** Requests {@code responseBytes} for the response and {@code decodeBytes} for its chunks. */
  FetchMemory(MemoryAccount account, int responseBytes, long decodeBytes) {
    this.decodeBytes = decodeBytes;
    reservation = account.reserveBytes(responseBytes + decodeBytes);
  }

  boolean isGranted() {
    return reservation.isGranted();
  }

  int getRecordLimitBytes() {
    return (int) Math.min(BatchDecoder.MAX_RECORD_BYTES, decodeBytes / COPIES_PER_RECORD);
  }

  /** Returns whether a chunk fits beside a decompressor that holds {@code blockBytes}. */
  synchronized boolean canAddChunk(int blockBytes) {
    return queuedBytes + getRecordLimitBytes() + blockBytes <= decodeBytes;
  }

  synchronized void addChunk(RecordChunk chunk) {
    queuedBytes += chunk.getMemoryBytes();
  }

  synchronized void releaseChunk(RecordChunk chunk) {
    queuedBytes -= chunk.getMemoryBytes();
    if (responseReleased) {
      releaseResponse();
    }
  }

  /** Returns all memory but that of the queued chunks. */
  synchronized void releaseResponse() {
    responseReleased = true;
    if (queuedBytes == 0) {
      reservation.close();
    } else {
      reservation.setByteCount(queuedBytes);
    }
  }
}
