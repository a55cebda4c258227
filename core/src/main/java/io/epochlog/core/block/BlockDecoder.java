package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Verifies and decodes block frames. Not thread-safe: it reuses scratch memory.
 *
 * <p>Invalid input throws {@link CorruptDataException} and leaves the target batch's rows
 * unchanged. Offsets are absolute buffer indexes, and a buffer's position and limit do not change.
 */
public final class BlockDecoder {
  /** A column takes about four scratch long vectors. */
  private static final int SCRATCH_BYTES_PER_ROW = 4 * Long.BYTES;

  private static final VnodeRange ALL_VNODES = new VnodeRange(0, VnodeRange.MAX_VNODE_COUNT);

  private final ByteReader input = new ByteReader();
  private final DecodeBudget budget = new DecodeBudget();
  private final ColumnDecoder columnDecoder = new ColumnDecoder(input, budget);

  /**
   * Limits the heap that one block's rows and scratch memory take. A larger block throws {@link
   * DecodeLimitException} and leaves the target batch's rows unchanged.
   */
  public void setMemoryLimit(long limitBytes) {
    budget.setLimit(limitBytes);
  }

  /** Verifies the frame at {@code offset} and appends all its rows to {@code rows}. */
  public BlockHeader decodeBlock(ByteBuffer buffer, int offset, RowBatch rows) {
    return decodeBlock(buffer, offset, ALL_VNODES, rows);
  }

  /**
   * Verifies the frame at {@code offset} and appends the rows of {@code vnodes} to {@code rows},
   * with sequences relative to the segment. Columns added after the block was written are null.
   *
   * @return the header of the whole block
   */
  public BlockHeader decodeBlock(ByteBuffer buffer, int offset, VnodeRange vnodes, RowBatch rows) {
    ByteBuffer payload = Frames.readPayload(buffer, offset, FrameType.BLOCK);
    budget.beginBlock();
    budget.chargeBytes(payload.limit());
    input.loadBytes(payload, payload.limit());
    try {
      BlockHeader header = HeaderCodec.readHeader(input);
      ByteReader.checkRange("schema id", header.schemaId(), 1, rows.getSchema().getColumnCount());
      int fromIndex = countRowsBelow(header, vnodes.start());
      int toIndex = countRowsBelow(header, vnodes.end());
      if (fromIndex < toIndex) {
        budget.chargeBytes(
            (long) header.rowCount() * (rows.getFixedMemoryBytesPerRow() + SCRATCH_BYTES_PER_ROW));
        int firstRow = rows.reserveRows(header.rowCount());
        columnDecoder.decodeColumns(header, rows, firstRow);
        ByteReader.checkRange("count of trailing bytes", input.getRemainingBytes(), 0, 0);
        storePositions(header, rows, firstRow);
        rows.commitRows(toIndex);
        if (fromIndex > 0) {
          rows.removeRows(firstRow, firstRow + fromIndex);
        }
      }
      return header;
    } catch (CorruptDataException e) {
      throw new CorruptDataException("block at offset " + offset + ": " + e.getMessage(), e);
    } finally {
      input.clear();
    }
  }

  private static int countRowsBelow(BlockHeader header, int vnode) {
    int rowCount = 0;
    for (int run = 0; run < header.vnodes().length && header.vnodes()[run] < vnode; run++) {
      rowCount += header.vnodeRowCounts()[run];
    }
    return rowCount;
  }

  private static void storePositions(BlockHeader header, RowBatch rows, int firstRow) {
    long[] sequences = rows.getSequences();
    int runStart = firstRow;
    for (int run = 0; run < header.vnodes().length; run++) {
      int runEnd = runStart + header.vnodeRowCounts()[run];
      Arrays.fill(rows.getVnodes(), runStart, runEnd, header.vnodes()[run]);
      long sequenceShift = header.firstSequences()[run] - runStart;
      for (int row = runStart; row < runEnd; row++) {
        sequences[row] = sequenceShift + row;
      }
      runStart = runEnd;
    }
  }
}
