package io.epochlog.client.stream;

import com.google.common.primitives.Longs;
import io.epochlog.client.memory.ConnectionMemory;
import io.epochlog.client.memory.MemoryBudget;
import io.epochlog.client.memory.MemoryPool;
import io.epochlog.client.memory.MemoryPool.Reservation;
import io.epochlog.core.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Hands out the read side's part of the {@link MemoryBudget}. Confined to the reader loop.
 *
 * <p>Connected sink tasks get equal shares for frames, plans and decoded rows, so no sink task
 * waits for another. A block that exceeds a share is reserved from a pool in which each sink has an
 * account.
 */
public final class ReadMemory {
  /** More does not make a sink task faster. */
  private static final long MAX_SINK_TASK_BYTES = 64L << 20;

  private static final long MAX_SINK_TASK_FRAME_BYTES = 32L << 20;

  private final EventLoop loop;
  private final MemoryBudget.ReadPart budget;
  private final ConnectionMemory connections;
  private final MemoryPool largeFrames;
  private final MemoryPool largeBlocks;
  private final Map<String, SinkAccounts> accountsBySinkId = new HashMap<>();
  private int sinkTaskCount;
  private long prefetchedBytes;
  private volatile long maxSinkTaskFrameBytes = MAX_SINK_TASK_FRAME_BYTES;

  /** Creates the memory of a worker without sink tasks. */
  public ReadMemory(EventLoop loop, MemoryBudget.ReadPart budget) {
    this.loop = loop;
    this.budget = budget;
    this.connections = new ConnectionMemory(loop, budget.connectionBytes());
    this.largeFrames = new MemoryPool(budget.largeFrameBytes(), loop::getNanoTime);
    this.largeBlocks = new MemoryPool(budget.largeBlockBytes(), loop::getNanoTime);
  }

  public ConnectionMemory getConnections() {
    return connections;
  }

  int getSinkTaskCount() {
    return sinkTaskCount;
  }

  /**
   * Returns the heap that combined rows may borrow, because connections and large blocks leave it
   * idle.
   */
  public long getIdleHeapBytes() {
    return Longs.constrainToRange(
        connections.getFreeBytes() + largeBlocks.getFreeBytes(), 0, 2 * budget.largeBlockBytes());
  }

  /** Counts a sink task that has got the lease for a connection, or that reads without one. */
  public void addSinkTask(String sinkId) {
    sinkTaskCount++;
    accountsBySinkId.computeIfAbsent(sinkId, id -> new SinkAccounts()).leaseCount++;
  }

  /** Gives a sink task's shares to the others. */
  public void releaseShares() {
    sinkTaskCount--;
  }

  /**
   * A sink's accounts stay open while a hung call holds a lease, so that they remember its memory.
   */
  public void removeLease(String sinkId) {
    SinkAccounts accounts = getAccounts(sinkId);
    if (--accounts.leaseCount == 0) {
      accountsBySinkId.remove(sinkId);
      accounts.frames.close();
      accounts.blocks.close();
    }
  }

  /** Returns the bytes of block frames that each sink task may hold. */
  long getFrameLimitBytes() {
    return Math.min(budget.frameBytes() / Math.max(1, sinkTaskCount), maxSinkTaskFrameBytes);
  }

  /** Limits the frames of each sink task, for memory that other budgets share. Thread-safe. */
  public void limitFrameBytes(long byteCount) {
    maxSinkTaskFrameBytes = Math.min(byteCount, MAX_SINK_TASK_FRAME_BYTES);
  }

  /** Accounts for frames within the shares. */
  void addPrefetchedBytes(long deltaBytes) {
    prefetchedBytes += deltaBytes;
  }

  /**
   * Returns false while slow sink tasks still hold the larger shares of a time with fewer sink
   * tasks.
   */
  boolean canPrefetch(long byteCount) {
    return prefetchedBytes + byteCount <= budget.frameBytes();
  }

  /** Returns the bytes of epoch plans that each sink task may hold. */
  long getPlanLimitBytes() {
    return getSinkTaskShareBytes() / 4;
  }

  /**
   * Returns the heap bytes that each sink task may use to decode one block. As much again is for
   * the earlier rows of the batch and for spare capacity.
   */
  public long getDecodeLimitBytes() {
    return getSinkTaskShareBytes() * 3 / 8;
  }

  /**
   * Queues a request for a frame above {@link #getFrameLimitBytes}. The sink task must hold no
   * other frame while it waits, which rules out a deadlock.
   *
   * @param onGranted runs in a later task, even if the reservation has been closed by then
   */
  Reservation reserveLargeFrame(String sinkId, long frameBytes, Runnable onGranted) {
    return reserveBytes(getAccounts(sinkId).frames, frameBytes, onGranted);
  }

  /**
   * Queues a request for heap above {@link #getDecodeLimitBytes}. While it holds that memory the
   * sink task must wait for nothing but its sink, which rules out a deadlock.
   */
  Reservation reserveDecodeMemory(String sinkId, long heapBytes, Runnable onGranted) {
    return reserveBytes(getAccounts(sinkId).blocks, heapBytes, onGranted);
  }

  private Reservation reserveBytes(MemoryPool.Account account, long byteCount, Runnable onGranted) {
    Reservation reservation = account.reserveBytes(byteCount, () -> loop.execute(onGranted));
    if (reservation.isGranted()) {
      loop.execute(onGranted);
    }
    return reservation;
  }

  private long getSinkTaskShareBytes() {
    return Math.min(budget.sinkTaskBytes() / Math.max(1, sinkTaskCount), MAX_SINK_TASK_BYTES);
  }

  private SinkAccounts getAccounts(String sinkId) {
    return Objects.requireNonNull(accountsBySinkId.get(sinkId));
  }

  private final class SinkAccounts {
    private final MemoryPool.Account frames = largeFrames.openAccount();
    private final MemoryPool.Account blocks = largeBlocks.openAccount();
    private int leaseCount;
  }
}
