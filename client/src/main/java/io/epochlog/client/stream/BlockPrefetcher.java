package io.epochlog.client.stream;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Multimaps;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.client.memory.MemoryPool.Reservation;
import io.epochlog.core.runtime.GuardedLoop;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a queue of blocks ahead of their consumer in chunks: consecutive blocks of any epochs,
 * with parallel reads of about 1 MiB. Confined to the reader loop.
 */
final class BlockPrefetcher {
  private static final int CHUNKS_IN_FLIGHT = 4;
  private static final int MAX_BLOCKS_PER_CHUNK = 1024;

  /** A blob node reads the ranges of one request in sequence, so a large request is a slow one. */
  private static final long MAX_READ_BYTES = 1 << 20;

  private static final class Chunk {
    private final List<PlannedBlock> blocks = new ArrayList<>();
    private final List<ByteBuf> buffers = new ArrayList<>();
    private long byteCount;
    private @Nullable Reservation reservation;

    long getLastIndex() {
      return blocks.get(blocks.size() - 1).index;
    }
  }

  private final SinkTaskClient log;
  private final GuardedLoop loop;
  private final ReadMemory memory;
  private final FrameFetcher fetcher;
  private final Runnable onChange;
  private final ArrayDeque<PlannedBlock> unrequestedBlocks = new ArrayDeque<>();
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private int awaitedBlockCount;
  private long unrequestedBytes;
  private long heldBytes;
  private long releasedBytes;

  BlockPrefetcher(SinkTaskClient log, FrameFetcher fetcher, Runnable onChange) {
    this.log = log;
    this.loop = log.getContext().loop();
    this.memory = log.getContext().memory();
    this.fetcher = fetcher;
    this.onChange = onChange;
  }

  /** Queues blocks that follow all queued ones in the stream. */
  void addBlocks(List<PlannedBlock> blocks) {
    for (PlannedBlock block : blocks) {
      checkState(!block.requested, "%s is queued twice", block);
      unrequestedBlocks.add(block);
      unrequestedBytes += block.range.length();
    }
  }

  long getChunkBytes() {
    return Math.max(1, memory.getFrameLimitBytes() / CHUNKS_IN_FLIGHT);
  }

  boolean needsBlocks() {
    return unrequestedBytes < memory.getFrameLimitBytes();
  }

  /** Returns whether fetching has to wait until blocks are released. */
  boolean isFull() {
    return !unrequestedBlocks.isEmpty() || heldBytes > memory.getFrameLimitBytes();
  }

  /** Returns whether a requested frame has not arrived. */
  boolean isFetching() {
    return awaitedBlockCount > 0;
  }

  /**
   * Returns the time without a successful read or a grant. Grants to other sink tasks count while
   * the next frame is queued for memory behind them, or every sink task of a long queue would time
   * out.
   */
  long getIdleNanos() {
    long idleNanos = loop.getNanoTime() - fetcher.getLastProgressNanos();
    Chunk next = chunks.peek();
    return next == null || next.reservation == null
        ? idleNanos
        : Math.min(idleNanos, next.reservation.getIdleNanos());
  }

  /**
   * Returns for how long the next frame has waited without a grant to any sink task of the sink.
   */
  long getMemoryWaitNanos() {
    Reservation next = chunks.isEmpty() ? null : chunks.element().reservation;
    return next == null || next.isGranted() ? 0 : next.getIdleNanos();
  }

  /**
   * Starts the reads that fit in the sink task's memory. Beyond {@code epochBytes}, the window
   * opens only as blocks are released, so a sink that fails every write costs little.
   */
  void requestBlocks(long epochBytes) {
    long limitBytes = memory.getFrameLimitBytes();
    long chunkBytes = getChunkBytes();
    long windowBytes =
        Math.min(
            limitBytes, chunkBytes + releasedBytes + (epochBytes < limitBytes ? epochBytes : 0));
    while (!unrequestedBlocks.isEmpty()) {
      PlannedBlock first = unrequestedBlocks.element();
      long maxBytes = Math.min(chunkBytes, log.getMaxReadBytes(first.plan.epoch));
      long expectedBytes = Math.max(first.range.length(), Math.min(maxBytes, unrequestedBytes));
      if (!chunks.isEmpty()
          && (heldBytes + expectedBytes > windowBytes || !memory.canPrefetch(expectedBytes))) {
        return;
      }
      Chunk chunk = takeChunk(expectedBytes);
      if (chunk.byteCount > limitBytes) {
        chunk.reservation =
            memory.reserveLargeFrame(log.getSinkId(), chunk.byteCount, () -> readChunk(chunk));
      } else {
        memory.addPrefetchedBytes(chunk.byteCount);
        readChunk(chunk);
      }
    }
  }

  /** Frees the chunks that end before block {@code endIndex}. Their frames must have arrived. */
  void releaseBlocks(long endIndex) {
    while (!chunks.isEmpty() && chunks.element().getLastIndex() < endIndex) {
      releaseChunk(chunks.remove());
    }
  }

  /** Frees every frame and empties the queue. No frame may be in use, and none may still arrive. */
  void clearBlocks() {
    while (!chunks.isEmpty()) {
      releaseChunk(chunks.remove());
    }
    unrequestedBlocks.clear();
    unrequestedBytes = 0;
  }

  private Chunk takeChunk(long maxBytes) {
    Chunk chunk = new Chunk();
    while (!unrequestedBlocks.isEmpty()
        && chunk.blocks.size() < MAX_BLOCKS_PER_CHUNK
        && chunk.byteCount + unrequestedBlocks.element().range.length() <= maxBytes) {
      PlannedBlock block = unrequestedBlocks.remove();
      block.requested = true;
      chunk.blocks.add(block);
      chunk.byteCount += block.range.length();
    }
    awaitedBlockCount += chunk.blocks.size();
    unrequestedBytes -= chunk.byteCount;
    heldBytes += chunk.byteCount;
    chunks.add(chunk);
    return chunk;
  }

  private void releaseChunk(Chunk chunk) {
    for (PlannedBlock block : chunk.blocks) {
      block.requested = false;
      block.frame = null;
    }
    chunk.buffers.forEach(ByteBuf::release);
    heldBytes -= chunk.byteCount;
    releasedBytes += chunk.byteCount;
    if (chunk.reservation != null) {
      chunk.reservation.close();
    } else {
      memory.addPrefetchedBytes(-chunk.byteCount);
    }
  }

  private void readChunk(Chunk chunk) {
    if (chunk.reservation != null && !chunk.reservation.isGranted()) {
      return;
    }
    for (List<PlannedBlock> blocksOfBlob :
        Multimaps.asMap(Multimaps.index(chunk.blocks, block -> block.blob.getId())).values()) {
      int start = 0;
      long byteCount = 0;
      for (int index = 0; index < blocksOfBlob.size(); index++) {
        int length = blocksOfBlob.get(index).range.length();
        if (index > start && byteCount + length > MAX_READ_BYTES) {
          readBlocks(chunk, blocksOfBlob.subList(start, index));
          start = index;
          byteCount = 0;
        }
        byteCount += length;
      }
      readBlocks(chunk, blocksOfBlob.subList(start, blocksOfBlob.size()));
    }
  }

  private void readBlocks(Chunk chunk, List<PlannedBlock> blocks) {
    List<FrameRange> ranges = blocks.stream().map(block -> block.range).toList();
    fetcher
        .readFrames(
            blocks.get(blocks.size() - 1).blob,
            ranges,
            index -> blocks.get(index).hasOtherVnodes(),
            blocks.get(0).plan.epoch,
            blocks.get(blocks.size() - 1).plan.epoch)
        .thenAccept(frames -> loop.runGuarded(() -> acceptFrames(chunk, blocks, frames)));
  }

  private void acceptFrames(Chunk chunk, List<PlannedBlock> blocks, ByteBuf frames) {
    chunk.buffers.add(frames);
    for (PlannedBlock block : blocks) {
      checkState(block.requested, "%s was released before it arrived", block);
      block.frame = frames.readSlice(block.range.length()).nioBuffer();
    }
    awaitedBlockCount -= blocks.size();
    onChange.run();
  }
}
