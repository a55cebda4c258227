package io.epochlog.client.reader;

import io.epochlog.client.reader.ReservationPool.Reservation;
import io.epochlog.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Divides the read side's two budgets: one for frames and plans, and one for decoded rows. Confined
 * to the reader loop.
 *
 * <p>Three quarters of each go to the lanes in equal shares, so no lane waits for another. The rest
 * is for blocks that exceed a lane's share. It is divided among the sinks, so a stalled sink delays
 * only itself, and each sink can always hold one such block.
 */
final class ReadMemory {
  private final EventLoop loop;
  private final ReaderOptions options;
  private final Map<String, SinkPools> poolsBySinkId = new HashMap<>();
  private int laneCount;

  ReadMemory(EventLoop loop, ReaderOptions options) {
    this.loop = loop;
    this.options = options;
  }

  void addLane(String sinkId) {
    laneCount++;
    poolsBySinkId.computeIfAbsent(sinkId, id -> new SinkPools()).laneCount++;
  }

  void removeLane(String sinkId) {
    laneCount--;
    if (--getPools(sinkId).laneCount == 0) {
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
   * Returns the heap bytes that each lane may use to decode one block. The other half of its share
   * is for the earlier rows of the batch and for spare capacity.
   */
  long getDecodeLimitBytes() {
    return getLaneShareBytes() / 2;
  }

  /**
   * Queues a request for a frame above {@link #getFrameLimitBytes}. The lane must hold no other
   * frame while it waits, which rules out a deadlock.
   */
  Reservation reserveLargeFrame(String sinkId, long frameBytes, Runnable onGranted) {
    return getPools(sinkId).frames.reserveBytes(frameBytes, onGranted);
  }

  /**
   * Queues a request for heap above {@link #getDecodeLimitBytes}. While it holds that memory the
   * lane must wait for nothing but its sink, which rules out a deadlock.
   */
  Reservation reserveDecodeMemory(String sinkId, long heapBytes, Runnable onGranted) {
    return getPools(sinkId).decodedRows.reserveBytes(heapBytes, onGranted);
  }

  private long getLaneShareBytes() {
    long shareBytes = options.memoryBytes() / 4 * 3 / Math.max(1, laneCount);
    return Math.min(shareBytes, options.maxLaneMemoryBytes());
  }

  private long getPoolLimitBytes() {
    return options.memoryBytes() / 4 / Math.max(1, poolsBySinkId.size());
  }

  private SinkPools getPools(String sinkId) {
    return Objects.requireNonNull(poolsBySinkId.get(sinkId));
  }

  private final class SinkPools {
    private final ReservationPool frames =
        new ReservationPool(loop, ReadMemory.this::getPoolLimitBytes);
    private final ReservationPool decodedRows =
        new ReservationPool(loop, ReadMemory.this::getPoolLimitBytes);
    private int laneCount;
  }
}
