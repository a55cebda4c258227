package io.epochlog.core.block;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;

/** Verifies and decodes block frames. Not thread-safe: it reuses scratch memory. */
@SuppressWarnings("DoNotCallSuggester") // The implementation follows in the next commit.
public final class BlockDecoder {
  /** Verifies the frame at {@code offset} and returns its header. */
  public BlockHeader readHeader(ByteBuffer buffer, int offset) {
    throw new UnsupportedOperationException();
  }

  /** Verifies the frame at {@code offset} and appends all its rows to {@code rows}. */
  public BlockHeader decodeBlock(ByteBuffer buffer, int offset, RowBatch rows) {
    return decodeBlock(buffer, offset, new VnodeRange(0, VnodeRange.MAX_VNODE_COUNT), rows);
  }

  /** Verifies the frame at {@code offset} and appends the rows of {@code vnodes}. */
  public BlockHeader decodeBlock(ByteBuffer buffer, int offset, VnodeRange vnodes, RowBatch rows) {
    throw new UnsupportedOperationException();
  }
}
