package io.epochlog.client.reader;

import io.epochlog.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Divides the read side's memory. Confined to the reader loop.
 *
 * <p>Three quarters go to the lanes in equal shares, so no lane waits for another. The rest is for
 * frames that exceed a lane's share. It is divided among the sinks, so a stalled sink delays only
 * itself, and each sink can always hold one such frame.
 */
final class ReadMemory {
  private final EventLoop loop;
  private final ReaderOptions options;
  private final Map<String, SinkPool> poolsBySinkId = new HashMap<>();
  private int laneCount;

  ReadMemory(EventLoop loop, ReaderOptions options) {
    this.loop = loop;
    this.options = options;
  }

  void addLane(String sinkId) {
    laneCount++;
    poolsBySinkId.computeIfAbsent(sinkId, id -> new SinkPool()).laneCount++;
  }

  void removeLane(String sinkId) {
    laneCount--;
    if (--getPool(sinkId).laneCount == 0) {
      poolsBySinkId.remove(sinkId);
    }
  }

  /** Returns the bytes of block frames that each lane may hold. */
  long getFrameLimitBytes() {
    return getLaneShareBytes() * 2 / 3;
  }

  /** Returns the bytes of epoch plans that each lane may hold. */
  long getPlanLimitBytes() {
    return getLaneShareBytes() / 3;
  }

  /**
   * Queues a request for a frame above {@link #getFrameLimitBytes}. The lane must hold no other
   * frame while it waits, which rules out a deadlock.
   */
  Reservation reserveLargeFrame(String sinkId, long frameBytes, Runnable onGranted) {
    Reservation reservation = new Reservation(getPool(sinkId), frameBytes, onGranted);
    reservation.pool.waiting.add(reservation);
    reservation.pool.grantReservations();
    return reservation;
  }

  private long getLaneShareBytes() {
    long shareBytes = options.memoryBytes() / 4 * 3 / Math.max(1, laneCount);
    return Math.min(shareBytes, options.maxLaneMemoryBytes());
  }

  private SinkPool getPool(String sinkId) {
    return Objects.requireNonNull(poolsBySinkId.get(sinkId));
  }

  /** A waiting or granted request for a large frame. */
  static final class Reservation {
    private final SinkPool pool;
    private final long frameBytes;
    private final Runnable onGranted;

    private Reservation(SinkPool pool, long frameBytes, Runnable onGranted) {
      this.pool = pool;
      this.frameBytes = frameBytes;
      this.onGranted = onGranted;
    }

    /** Withdraws the request or returns its memory. Must be called exactly once. */
    void release() {
      if (!pool.waiting.remove(this)) {
        pool.heldBytes -= frameBytes;
      }
      pool.grantReservations();
    }
  }

  private final class SinkPool {
    private final ArrayDeque<Reservation> waiting = new ArrayDeque<>();
    private int laneCount;
    private long heldBytes;

    void grantReservations() {
      long limitBytes = options.memoryBytes() / 4 / Math.max(1, poolsBySinkId.size());
      while (!waiting.isEmpty()
          && (heldBytes == 0 || heldBytes + waiting.element().frameBytes <= limitBytes)) {
        Reservation reservation = waiting.remove();
        heldBytes += reservation.frameBytes;
        loop.execute(reservation.onGranted);
      }
    }
  }
}
