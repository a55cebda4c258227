package io.epochlog.client.writer;

import io.epochlog.core.block.BlockEncoder;
import io.epochlog.core.block.BlockKey;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.block.EncodedBlock;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.LinkedBlockingDeque;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows into pooled buffers. Scratch memory grows with the threads that encode at one time,
 * and not with the actors. Thread-safe.
 */
final class EncoderPool {
  /** The threads of all jobs may encode at one moment, and most of them never again. */
  private static final int MAX_FREE_ENCODER_COUNT = 32;

  private final ByteBufAllocator allocator;
  private final int blockBytes;
  private final long maxOrdinaryBytes;

  /** A stack, so that the encoder that is most likely in a cache is used next. */
  private final Deque<Encoder> freeEncoders = new LinkedBlockingDeque<>(MAX_FREE_ENCODER_COUNT);

  /** Large rows leave large scratch arrays behind, so only one such encoder is kept. */
  private final Deque<Encoder> freeLargeEncoders = new LinkedBlockingDeque<>(1);

  EncoderPool(ByteBufAllocator allocator, BufferOptions options) {
    this.allocator = allocator;
    this.blockBytes = options.blockBytes();
    this.maxOrdinaryBytes = 2L * options.blockBytes() * options.maxBlocksPerFlush();
  }

  /** Returns frames that the caller releases, and advances {@code nextSequences}. */
  List<BlockFrame> encodeRows(
      RowBatch rows,
      BlockTag tag,
      VnodeRange vnodes,
      long[] nextSequences,
      FeatureLevel level,
      @Nullable BlockKey key) {
    Deque<Encoder> pool =
        rows.getValueBytes() > maxOrdinaryBytes ? freeLargeEncoders : freeEncoders;
    Encoder free = pool.pollFirst();
    Encoder encoder = free != null ? free : new Encoder();
    encoder.codec.setFeatureLevel(level);
    encoder.codec.setKey(key);
    List<BlockFrame> frames = new ArrayList<>();
    for (EncodedBlock block :
        encoder.codec.encodeBlocks(rows, tag, vnodes, nextSequences, blockBytes)) {
      ByteBuf buffer = encoder.buffers.get(frames.size());
      frames.add(new BlockFrame(buffer.setIndex(0, block.frame().remaining()), block));
    }
    encoder.buffers.clear();
    pool.offerFirst(encoder);
    return frames;
  }

  private final class Encoder {
    final List<ByteBuf> buffers = new ArrayList<>();
    final BlockEncoder codec = new BlockEncoder(this::allocateFrame);

    private ByteBuffer allocateFrame(int frameBytes) {
      ByteBuf buffer = allocator.buffer(frameBytes, frameBytes);
      buffers.add(buffer);
      return buffer.nioBuffer(0, frameBytes);
    }
  }
}
