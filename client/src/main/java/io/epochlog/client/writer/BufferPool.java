package io.epochlog.client.writer;

import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The row buffers of one writer. An actor holds one only while it has rows, and the last one
 * returned is the next one taken, so that busy actors work in cached memory. Thread-safe.
 */
final class BufferPool {
  /** Narrow columns take 8 bytes a value in memory, and a buffer grows by half at a time. */
  private static final int MAX_REUSED_BYTES_PER_FLUSH_BYTE = 8;

  private final WriterContext context;
  private final Schema schema;
  private final long limitBytes;
  private final long maxReusedBytes;
  private final Deque<RowBatch> freeBuffers = new ArrayDeque<>();
  private long retainedBytes;
  private boolean closed;

  BufferPool(WriterContext context, Schema schema) {
    BufferOptions options = context.bufferOptions;
    this.context = context;
    this.schema = schema;
    this.limitBytes = options.retainedBytes();
    this.maxReusedBytes =
        (long) MAX_REUSED_BYTES_PER_FLUSH_BYTE * options.blockBytes() * options.maxBlocksPerFlush();
  }

  synchronized RowBatch takeBuffer() {
    RowBatch buffer = freeBuffers.pollFirst();
    if (buffer == null) {
      return new RowBatch(schema);
    }
    context.freeBufferBytes.addAndGet(-buffer.getAllocatedBytes());
    return buffer;
  }

  synchronized void returnBuffer(RowBatch buffer) {
    buffer.clear();
    long allocatedBytes = buffer.getAllocatedBytes();
    if (!closed && allocatedBytes <= maxReusedBytes && context.freeBufferBytes.get() < limitBytes) {
      context.freeBufferBytes.addAndGet(allocatedBytes);
      freeBuffers.addFirst(buffer);
    }
  }

  /** Accounts for buffers that hold rows, and returns whether they are within the limit. */
  synchronized boolean addRetainedBytes(long deltaBytes) {
    if (closed) {
      return false;
    }
    retainedBytes += deltaBytes;
    return context.retainedBufferBytes.addAndGet(deltaBytes) <= limitBytes;
  }

  /** Returns this writer's memory to the other writers. */
  synchronized void closePool() {
    addRetainedBytes(-retainedBytes);
    closed = true;
    while (!freeBuffers.isEmpty()) {
      takeBuffer();
    }
  }
}
