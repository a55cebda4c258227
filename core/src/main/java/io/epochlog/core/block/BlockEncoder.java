package io.epochlog.core.block;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;

/** Encodes rows of any schema into block frames. Not thread-safe: it reuses scratch memory. */
@SuppressWarnings("DoNotCallSuggester") // The implementation follows in the next commit.
public final class BlockEncoder {
  /** Creates an encoder whose frames are heap buffers. */
  public BlockEncoder() {
    this(ByteBuffer::allocate);
  }

  /** Creates an encoder that gets each frame's buffer from {@code allocator}, given its size. */
  public BlockEncoder(IntFunction<ByteBuffer> allocator) {}

  /** Encodes {@code rows}, sorted stably by vnode. */
  public List<EncodedBlock> encodeBlocks(
      RowBatch rows, BlockTag tag, VnodeRange vnodes, long[] nextSequences, int targetBlockBytes) {
    throw new UnsupportedOperationException();
  }
}
