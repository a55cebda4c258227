package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.client.connector.MemoryAccount;
import io.epochlog.client.connector.MemoryReservation;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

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
  private byte @Nullable [] responseArray;
  private boolean isArrayReusable;

  /** Requests {@code responseBytes} for the response and {@code decodeBytes} for its chunks. */
  FetchMemory(MemoryAccount account, int responseBytes, long decodeBytes) {
    this.decodeBytes = decodeBytes;
    reservation = account.reserveBytes(responseBytes + decodeBytes);
  }

  boolean isGranted() {
    return reservation.isGranted();
  }

  synchronized ByteBuffer allocateResponse(int sizeBytes) {
    responseArray = ArrayPool.SHARED.borrowArray(sizeBytes);
    return ByteBuffer.wrap(responseArray).slice(0, sizeBytes);
  }

  /** States that nothing reads the response after {@link #releaseResponse}. */
  synchronized void allowArrayReuse() {
    isArrayReusable = true;
  }

  int getRecordLimitBytes() {
    return (int) Math.min(BatchDecoder.MAX_RECORD_BYTES, decodeBytes / COPIES_PER_RECORD);
  }

  synchronized boolean canAddChunk() {
    return queuedBytes + getRecordLimitBytes() <= decodeBytes;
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
    if (responseArray != null && isArrayReusable) {
      ArrayPool.SHARED.returnArray(responseArray);
    } else if (responseArray != null) {
      ArrayPool.SHARED.abandonArray(responseArray);
    }
    responseArray = null;
    if (queuedBytes == 0) {
      reservation.close();
    } else {
      reservation.setByteCount(queuedBytes);
    }
  }
}
