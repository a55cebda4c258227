package io.epochlog.client.memory;

import io.epochlog.client.connector.MemoryDemand;
import io.epochlog.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides which sink tasks of a worker may have a sink connection, and how much each may buffer.
 * Confined to one loop.
 *
 * <p>A connection opens with a lease of its sink's minimum. Leases of connections that write grow
 * to equal shares of three quarters of the memory, so that a new sink task finds room at once.
 * Memory returns only when a connection closes, so a lease that is too large, or that keeps another
 * sink task waiting, is asked to yield between two transactions.
 */
public final class ConnectionMemory {
  /** The heap of a connected sink task besides its shares: parsed indexes, progress and scratch. */
  private static final long SINK_TASK_OVERHEAD_BYTES = 256 << 10;

  /** How long a sink task holds a lease, and another waits for one, before they are exchanged. */
  private static final long TIME_SLICE_NANOS = Duration.ofSeconds(2).toNanos();

  private final EventLoop loop;
  private final long limitBytes;
  private final List<Lease> waiting = new ArrayList<>();
  private final List<Lease> granted = new ArrayList<>();
  private long usedBytes;
  private long lastShortageNanos;

  /** Creates a pool without leases. */
  public ConnectionMemory(EventLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
    this.lastShortageNanos = loop.getNanoTime() - TIME_SLICE_NANOS;
  }

  /** Returns the part of {@code limitBytes} that plans, growing leases and any one sink may use. */
  public static long computeTargetBytes(long limitBytes) {
    return limitBytes / 4 * 3;
  }

  /** Returns the smallest lease for {@code demand}. */
  public static long computeMinLeaseBytes(MemoryDemand demand) {
    return demand.minBytes() + SINK_TASK_OVERHEAD_BYTES;
  }

  /** Returns the largest {@link MemoryDemand#minBytes} that can be granted. */
  public long getMaxDemandBytes() {
    return computeTargetBytes(limitBytes) - SINK_TASK_OVERHEAD_BYTES;
  }

  public long getFreeBytes() {
    return limitBytes - usedBytes;
  }

  /** Queues a request. {@code onGranted} runs in a later task, unless the lease is closed first. */
  public Lease requestLease(String sinkId, MemoryDemand demand, Runnable onGranted) {
    Lease lease = new Lease(sinkId, demand, onGranted);
    waiting.add(lease);
    grantLeases();
    return lease;
  }

  private void grantLeases() {
    for (Iterator<Lease> queue = waiting.iterator(); queue.hasNext(); ) {
      Lease next = queue.next();
      next.eligible = isEligible(next);
      if (!next.eligible) {
        continue;
      }
      if (usedBytes + next.getByteCount() > limitBytes) {
        return;
      }
      queue.remove();
      granted.add(next);
      usedBytes += next.getByteCount();
      next.changeNanos = loop.getNanoTime();
      loop.execute(next::notifyOwner);
    }
  }

  private boolean isEligible(Lease lease) {
    long sinkBytes = sumBytes(granted, other -> other.sinkId.equals(lease.sinkId));
    return sinkBytes + lease.getByteCount() <= computeTargetBytes(limitBytes)
        && !lease.isBlockedByLeaks();
  }

  private boolean hasLeak(String sinkId) {
    return granted.stream().anyMatch(lease -> lease.leaked && lease.sinkId.equals(sinkId));
  }

  /** Returns the equal part of the spare memory for each lease that can grow. */
  private long computeExtraShareBytes() {
    long spareBytes = computeTargetBytes(limitBytes) - usedBytes;
    int leaseCount = 0;
    for (Lease lease : granted) {
      if (!lease.leaked && lease.getMaxExtraBytes() > 0) {
        spareBytes += lease.extraBytes;
        leaseCount++;
      }
    }
    return Math.max(0, spareBytes) / Math.max(1, leaseCount);
  }

  private static long sumBytes(List<Lease> leases, Predicate<Lease> filter) {
    long byteCount = 0;
    for (Lease lease : leases) {
      byteCount += filter.test(lease) ? lease.getByteCount() : 0;
    }
    return byteCount;
  }

  /** The memory of one connection. */
  public final class Lease implements AutoCloseable {
    private final String sinkId;
    private final MemoryDemand demand;
    private final Runnable onGranted;

    /** The time of the request, and then of the grant. */
    private long changeNanos = loop.getNanoTime();

    private long extraBytes;
    private boolean eligible = true;
    private boolean yielding;
    private boolean leaked;
    private boolean closed;

    private Lease(String sinkId, MemoryDemand demand, Runnable onGranted) {
      this.sinkId = sinkId;
      this.demand = demand;
      this.onGranted = onGranted;
    }

    /** Returns the heap that the connection may hold. It never falls. */
    public long getLimitBytes() {
      return demand.minBytes() + extraBytes;
    }

    /**
     * Returns whether hung calls hold too much for this request. For a sink that has such calls,
     * that is half of the memory with their minimums, or three quarters in all. Leases that grew
     * before their first hang can take half by themselves.
     */
    public boolean isBlockedByLeaks() {
      long leakedBytes = getByteCount();
      long leakedMinBytes = getByteCount();
      for (Lease other : granted) {
        leakedBytes += other.leaked ? other.getByteCount() : 0;
        leakedMinBytes += other.leaked ? computeMinLeaseBytes(other.demand) : 0;
      }
      return hasLeak(sinkId)
          ? leakedMinBytes > limitBytes / 2 || leakedBytes > computeTargetBytes(limitBytes)
          : leakedBytes > limitBytes;
    }

    /** Raises the limit of a connection that has rows to write, as far as there is room. */
    public void raiseLimit() {
      if (extraBytes == getMaxExtraBytes()) {
        return;
      }
      long shareBytes = Math.min(getMaxExtraBytes(), computeExtraShareBytes());
      if (shareBytes > extraBytes && !hasLeak(sinkId)) {
        // Earlier leases may exceed their shares until they yield.
        long roomBytes = Math.max(0, limitBytes / 8 * 7 - usedBytes);
        addExtraBytes(Math.min(shareBytes - extraBytes, roomBytes));
        if (2 * getLimitBytes() < demand.minBytes() + shareBytes) {
          lastShortageNanos = loop.getNanoTime();
        }
      }
    }

    /**
     * Returns whether other sink tasks need this memory. If so, the caller closes the connection.
     */
    public boolean tryYield() {
      long nowNanos = loop.getNanoTime();
      boolean hasShortage = !waiting.isEmpty() || nowNanos - lastShortageNanos < TIME_SLICE_NANOS;
      if (hasShortage && !yielding && nowNanos - changeNanos >= TIME_SLICE_NANOS) {
        yielding =
            2 * extraBytes > 3 * computeExtraShareBytes()
                || sumBytes(waiting, other -> isDelayedByThis(other, nowNanos))
                    > sumBytes(granted, other -> other.yielding && !other.leaked);
      }
      return yielding;
    }

    /** Records that a hung call holds this lease, and {@code rowBytes} of rows besides. */
    public void markLeaked(long rowBytes) {
      leaked = true;
      addExtraBytes(rowBytes);
      grantLeases();
    }

    /** Withdraws the request or returns its memory. */
    @Override
    public void close() {
      closed = true;
      waiting.remove(this);
      usedBytes -= granted.remove(this) ? getByteCount() : 0;
      grantLeases();
    }

    private boolean isDelayedByThis(Lease other, long nowNanos) {
      return nowNanos - other.changeNanos >= TIME_SLICE_NANOS
          && (other.sinkId.equals(sinkId) || other.eligible);
    }

    private long getByteCount() {
      return computeMinLeaseBytes(demand) + extraBytes;
    }

    private long getMaxExtraBytes() {
      return demand.maxBytes() - demand.minBytes();
    }

    private void addExtraBytes(long byteCount) {
      extraBytes += byteCount;
      usedBytes += byteCount;
    }

    private void notifyOwner() {
      if (!closed) {
        onGranted.run();
      }
    }
  }
}
