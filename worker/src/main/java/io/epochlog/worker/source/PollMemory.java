package io.epochlog.worker.source;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.memory.MemoryPool;
import io.epochlog.client.memory.MemoryPool.Reservation;
import io.epochlog.client.writer.SegmentWriter;
import io.epochlog.core.row.RowBatch;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the heap for one writer's polls from the pool that all jobs share. Guarded by the lock
 * of its {@link ActorScheduler}.
 */
final class PollMemory {
  /** The source's copy of a row, the buffer with its spare capacity, and the encoder's scratch. */
  private static final int HEAP_BYTES_PER_VALUE_BYTE = 4;

  /**
   * After a failure many jobs start at once. For this long, or until it has seen a row, a writer
   * expects the largest one.
   */
  private static final long START_NANOS = Duration.ofSeconds(2).toNanos();

  private final MemoryPool.Account account;
  private final SegmentWriter writer;
  private final Runnable onGranted;
  private final Reservation excessFrames;
  private long excessFrameBytes;
  private @Nullable Reservation next;
  private boolean hasSeenRows;

  /** {@code onGranted} runs on any thread, and must take no lock. */
  PollMemory(MemoryPool.Account account, SegmentWriter writer, Runnable onGranted) {
    this.account = account;
    this.writer = writer;
    this.onGranted = onGranted;
    this.excessFrames = account.createEmptyReservation();
  }

  boolean isWaiting() {
    return next != null && !next.isGranted();
  }

  /** Requests the memory of the next poll, and returns whether it has been granted. */
  boolean tryReserve(long elapsedNanos) {
    if (next == null) {
      long byteCount =
          hasSeenRows || elapsedNanos >= START_NANOS
              ? computeUsualBytes()
              : (long) HEAP_BYTES_PER_VALUE_BYTE * RowBatch.MAX_ROW_BYTES;
      next = account.reserveBytes(byteCount, onGranted);
    }
    return next.isGranted();
  }

  /** Returns the heap of a poll that is as large as the largest recent one. */
  long computeUsualBytes() {
    return HEAP_BYTES_PER_VALUE_BYTE * writer.getPeakFlushBytes();
  }

  /** Hands the granted reservation to a poll, which closes it. */
  Reservation takeReservation() {
    Reservation reservation = requireNonNull(next);
    next = null;
    return reservation;
  }

  void recordPoll(int rowCount) {
    hasSeenRows |= rowCount > 0;
    chargeExcessFrames();
  }

  /**
   * A writer may exceed its share of the frames by one flush. Charging that to the pool keeps many
   * jobs with large rows from doing so at once.
   */
  void chargeExcessFrames() {
    long byteCount = writer.getExcessFrameBytes();
    if (byteCount != excessFrameBytes) {
      excessFrameBytes = byteCount;
      excessFrames.setByteCount(byteCount);
    }
  }

  /** Returns a grant that no poll can use now. */
  void releaseUnusedGrant() {
    if (next != null && next.isGranted()) {
      takeReservation().close();
    }
  }

  void close() {
    excessFrames.close();
    if (next != null) {
      takeReservation().close();
    }
  }
}
