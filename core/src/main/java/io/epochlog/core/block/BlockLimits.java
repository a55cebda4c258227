package io.epochlog.core.block;

import io.epochlog.core.row.RowBatch;

/** Limits that the encoder respects and the decoder enforces. They bound a decoder's memory. */
final class BlockLimits {
  /** The limit on the total size of a block's variable-width values. */
  static final int MAX_VARIABLE_WIDTH_BYTES = RowBatch.MAX_ROW_BYTES;

  /** A codec drops a larger scratch array after the block that needed it. */
  static final int MAX_RETAINED_SCRATCH_BYTES = 4 << 20;

  private static final int MAX_ROW_COUNT = 65_535;
  private static final int MAX_VALUE_COUNT = 1 << 20;

  private BlockLimits() {}

  static int getMaxRowCount(int columnCount) {
    return Math.min(MAX_ROW_COUNT, MAX_VALUE_COUNT / columnCount);
  }
}
