package io.epochlog.blob;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Orders disk reads by class, and bounds their queues and memory. Tail reads have their own disk
 * slots. The other classes share a limit on the bytes being read, because those bytes are what an
 * arriving append waits behind, at the disk and on the loop.
 */
final class ReadScheduler {
  /** A waiting background class runs after this many reads of higher classes. */
  private static final int MAX_BYPASS_COUNT = 4;

  private static final List<ReadClass> BACKGROUND_CLASSES =
      List.of(ReadClass.REPAIR, ReadClass.HISTORICAL, ReadClass.SCRUB);

  private record QueuedRead(
      int byteCount,
      long queuedAtNanos,
      Supplier<CompletableFuture<ByteBuf>> diskRead,
      CompletableFuture<ByteBuf> result) {}

  /** Slower appends reduce the bytes of historical reads in proportion. */
  private static final double MAX_UNAFFECTED_APPEND_NANOS = 10e6;

  private final EventLoop loop;
  private final LongSupplier appendNanos;
  private final BlobServerOptions.Reads options;

  private final Map<ReadClass, ClassQueue> queues = new EnumMap<>(ReadClass.class);
  private boolean expiryScheduled;

  /** {@code appendNanos} returns how long the disk now takes for a write with its fsync. */
  ReadScheduler(EventLoop loop, BlobServerOptions.Reads options, LongSupplier appendNanos) {
    this.appendNanos = appendNanos;
    this.loop = loop;
    this.options = options;
  }

  /**
   * Calls {@code diskRead} when its turn comes, or fails with {@code OVERLOADED} without calling
   * it. The bytes count against the class's memory until the returned buffer is released.
   */
  CompletableFuture<ByteBuf> scheduleRead(
      ReadClass readClass, int byteCount, Supplier<CompletableFuture<ByteBuf>> diskRead) {
    ClassQueue queue = getQueue(readClass);
    if (queue.reads.size() >= options.maxQueueLength()) {
      return CompletableFuture.failedFuture(
          new RpcException(
              ErrorCode.OVERLOADED, queue.reads.size() + " " + readClass + " reads are waiting"));
    }
    QueuedRead read =
        new QueuedRead(byteCount, loop.getNanoTime(), diskRead, new CompletableFuture<>());
    queue.reads.add(read);
    startReads();
    scheduleExpiry();
    return read.result();
  }

  private ClassQueue getQueue(ReadClass readClass) {
    return queues.computeIfAbsent(readClass, ClassQueue::new);
  }

  private void startReads() {
    ClassQueue tail = getQueue(ReadClass.TAIL);
    while (tail.activeCount < options.tailConcurrency() && tail.isReady()) {
      tail.startRead();
    }
    ClassQueue next;
    while ((next = selectBackgroundQueue()) != null && hasBackgroundRoom(next)) {
      for (ReadClass readClass : BACKGROUND_CLASSES) {
        ClassQueue queue = getQueue(readClass);
        queue.bypassCount += queue.isReady() ? 1 : 0;
      }
      next.startRead();
    }
  }

  private @Nullable ClassQueue selectBackgroundQueue() {
    ClassQueue selected = null;
    for (ReadClass readClass : BACKGROUND_CLASSES) {
      ClassQueue queue = getQueue(readClass);
      if (queue.isReady() && (selected == null || queue.bypassCount >= MAX_BYPASS_COUNT)) {
        selected = queue;
      }
    }
    return selected;
  }

  private boolean hasBackgroundRoom(ClassQueue next) {
    double slowdown =
        next.readClass == ReadClass.HISTORICAL
            ? Math.max(1, appendNanos.getAsLong() / MAX_UNAFFECTED_APPEND_NANOS)
            : 1;
    int activeCount = 0;
    long activeBytes = 0;
    for (ReadClass readClass : BACKGROUND_CLASSES) {
      activeCount += getQueue(readClass).activeCount;
      activeBytes += getQueue(readClass).activeBytes;
    }
    return activeCount == 0
        || (activeCount < options.backgroundConcurrency()
            && activeBytes + next.getNextByteCount() <= options.maxBackgroundBytes() / slowdown);
  }

  private void scheduleExpiry() {
    if (!expiryScheduled && queues.values().stream().anyMatch(queue -> !queue.reads.isEmpty())) {
      expiryScheduled = true;
      loop.schedule(options.maxQueueWait().dividedBy(4), this::expireReads);
    }
  }

  private void expireReads() {
    expiryScheduled = false;
    for (ReadClass readClass : ReadClass.values()) {
      getQueue(readClass).expireReads();
    }
    startReads();
    scheduleExpiry();
  }

  private final class ClassQueue {
    private final ReadClass readClass;
    private final Queue<QueuedRead> reads = new ArrayDeque<>();
    private long heldBytes;
    private long activeBytes;
    private int activeCount;
    private int bypassCount;

    ClassQueue(ReadClass readClass) {
      this.readClass = readClass;
    }

    boolean isReady() {
      QueuedRead next = reads.peek();
      return next != null
          && (heldBytes == 0 || heldBytes + next.byteCount() <= options.maxReplyBytes());
    }

    int getNextByteCount() {
      return reads.element().byteCount();
    }

    long getOldestWaitNanos() {
      return reads.isEmpty() ? 0 : loop.getNanoTime() - reads.element().queuedAtNanos();
    }

    void expireReads() {
      while (getOldestWaitNanos() > options.maxQueueWait().toNanos()) {
        String message =
            "%s read waited longer than %d ms"
                .formatted(readClass, options.maxQueueWait().toMillis());
        reads
            .remove()
            .result()
            .completeExceptionally(new RpcException(ErrorCode.OVERLOADED, message));
      }
    }

    void startRead() {
      QueuedRead read = reads.remove();
      bypassCount = 0;
      heldBytes += read.byteCount();
      activeCount++;
      activeBytes += read.byteCount();
      read.diskRead()
          .get()
          .whenComplete(
              (bytes, failure) -> {
                activeCount--;
                activeBytes -= read.byteCount();
                if (failure == null) {
                  startReads();
                  read.result().complete(new ObservedBuffer(bytes, () -> postRelease(read)));
                } else {
                  releaseMemory(read);
                  read.result().completeExceptionally(failure);
                }
              });
    }

    private void postRelease(QueuedRead read) {
      loop.execute(() -> releaseMemory(read));
    }

    private void releaseMemory(QueuedRead read) {
      heldBytes -= read.byteCount();
      startReads();
    }
  }

  /** Reports when its last reference is released. */
  private static final class ObservedBuffer extends CompositeByteBuf {
    private final Runnable releaseListener;

    ObservedBuffer(ByteBuf content, Runnable releaseListener) {
      super(content.alloc(), content.isDirect(), 2, content);
      this.releaseListener = releaseListener;
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      releaseListener.run();
    }
  }
}
