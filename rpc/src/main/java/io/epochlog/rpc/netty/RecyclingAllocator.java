package io.epochlog.rpc.netty;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.AdaptiveByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reuses the memory of large direct buffers of fixed capacity, and leaves all other buffers to
 * Netty's adaptive allocator. That allocator maps and zeroes new memory for every buffer over 1
 * MiB, which costs more than receiving it; see journal/measurements/rows-per-core.md. Thread-safe.
 */
final class RecyclingAllocator extends AbstractByteBufAllocator {
  private static final int MIN_RECYCLED_BYTES = 32 << 10;

  /** There are 2^3 size classes in each power of two, so rounding up adds at most an eighth. */
  private static final int SIZE_CLASS_BITS = 3;

  /** A request may take an idle region of up to this multiple of its size. */
  private static final double MAX_REGION_RATIO = 1.5;

  private static final ByteBufAllocator REGION_ALLOCATOR =
      new UnpooledByteBufAllocator(/* preferDirect= */ true, /* disableLeakDetector= */ true);

  /** Shared, because it cannot be closed, and only its finalizer would free its chunks. */
  private static final ByteBufAllocator DELEGATE =
      new AdaptiveByteBufAllocator(/* preferDirect= */ true);

  private volatile long maxRetainedBytes;

  /** Non-empty stacks by capacity. The region that is most likely in a CPU cache is on top. */
  private final NavigableMap<Integer, Deque<ByteBuf>> idleRegions = new TreeMap<>();

  private long regionBytes;

  /** Idle regions are freed while all regions together exceed {@code maxRetainedBytes}. */
  RecyclingAllocator(long maxRetainedBytes) {
    super(/* preferDirect= */ true);
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /** Returns the size of the idle and the used regions. */
  synchronized long getRegionBytes() {
    return regionBytes;
  }

  /** Frees the idle regions, and from now on each region that returns. */
  void stopRecycling() {
    limitRetainedBytes(0);
  }

  /** Replaces the constructor's {@code maxRetainedBytes}. */
  synchronized void limitRetainedBytes(long byteCount) {
    maxRetainedBytes = byteCount;
    freeIdleRegions(byteCount);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return DELEGATE.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    if (initialCapacity < MIN_RECYCLED_BYTES || initialCapacity != maxCapacity) {
      return DELEGATE.directBuffer(initialCapacity, maxCapacity);
    }
    ByteBuf region = takeIdleRegion(initialCapacity);
    if (region == null) {
      region = allocateRegion(initialCapacity);
    }
    return toLeakAwareBuffer(new RecycledBuffer(region, initialCapacity).clear());
  }

  private synchronized @Nullable ByteBuf takeIdleRegion(int byteCount) {
    Map.Entry<Integer, Deque<ByteBuf>> entry = idleRegions.ceilingEntry(byteCount);
    return entry == null || entry.getKey() > MAX_REGION_RATIO * byteCount
        ? null
        : popRegion(entry.getValue());
  }

  private ByteBuf allocateRegion(int byteCount) {
    int step = Integer.highestOneBit(byteCount) >>> SIZE_CLASS_BITS;
    int capacity = Math.addExact(byteCount, step - 1) & -step;
    freeIdleRegions(maxRetainedBytes - capacity);
    ByteBuf region = REGION_ALLOCATOR.directBuffer(capacity, capacity);
    synchronized (this) {
      regionBytes += capacity;
    }
    return region;
  }

  private synchronized void returnRegion(ByteBuf region) {
    idleRegions.computeIfAbsent(region.capacity(), capacity -> new ArrayDeque<>()).push(region);
    freeIdleRegions(maxRetainedBytes);
  }

  /** Frees regions of the size class with the most idle bytes, down to {@code limitBytes}. */
  private synchronized void freeIdleRegions(long limitBytes) {
    while (regionBytes > limitBytes && !idleRegions.isEmpty()) {
      Deque<ByteBuf> largestStack = idleRegions.firstEntry().getValue();
      for (Deque<ByteBuf> stack : idleRegions.values()) {
        largestStack = countBytes(stack) > countBytes(largestStack) ? stack : largestStack;
      }
      ByteBuf region = popRegion(largestStack);
      regionBytes -= region.capacity();
      region.release();
    }
  }

  private static long countBytes(Deque<ByteBuf> stack) {
    return (long) stack.size() * stack.element().capacity();
  }

  private ByteBuf popRegion(Deque<ByteBuf> stack) {
    ByteBuf region = stack.pop();
    if (stack.isEmpty()) {
      idleRegions.remove(region.capacity());
    }
    return region;
  }

  /** A prefix of a region, which is returned when the last reference is released. */
  private final class RecycledBuffer extends UnpooledDirectByteBuf {
    private final ByteBuf region;

    RecycledBuffer(ByteBuf region, int byteCount) {
      super(RecyclingAllocator.this, region.nioBuffer(0, byteCount), byteCount);
      this.region = region;
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      returnRegion(region);
    }
  }
}
