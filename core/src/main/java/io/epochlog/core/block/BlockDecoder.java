package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnSelection;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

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
  private @Nullable BlockKey key;
  private @Nullable SectionCipher cipher;

  /** Sets the key of the log, or null if it is not encrypted. */
  public void setKey(@Nullable BlockKey newKey) {
    key = newKey;
  }

  /**
   * Limits the heap that one block's rows and scratch memory take. A larger block throws {@link
   * DecodeLimitException} and leaves the target batch's rows unchanged.
   */
  public void setMemoryLimit(long limitBytes) {
    budget.setLimit(limitBytes);
  }

  /** Verifies the frame at {@code offset} and appends all its rows to {@code rows}. */
  public BlockHeader decodeBlock(ByteBuffer buffer, int offset, RowBatch rows) {
    return decodeBlock(
        buffer, offset, ALL_VNODES, ColumnSelection.selectAll(rows.getSchema()), rows);
  }

  /**
   * Verifies the frame at {@code offset} and appends the rows of {@code vnodes} to {@code rows},
   * with sequences relative to the segment. Columns added after the block was written are null.
   *
   * @param rows a batch with the schema of {@code columns}
   * @return the header of the whole block
   */
  public BlockHeader decodeBlock(
      ByteBuffer buffer, int offset, VnodeRange vnodes, ColumnSelection columns, RowBatch rows) {
    ByteBuffer payload = Frames.readPayload(buffer, offset, FrameType.BLOCK);
    try {
      int maxLayoutBytes = BlockLayout.getMaxEncodedBytes(columns.getLogSchema().getColumnCount());
      input.loadBytes(payload, 0, Math.min(payload.limit(), maxLayoutBytes));
      BlockLayout layout = BlockLayout.readLayout(input, payload.limit());
      return decodeRows(new Payload(payload, layout, columns, true), vnodes, rows);
    } catch (CorruptDataException e) {
      throw new CorruptDataException("block at offset " + offset + ": " + e.getMessage(), e);
    }
  }

  /** Like {@link #decodeBlock}, for the remaining bytes of {@code extents} of {@code frame}. */
  public BlockHeader decodePartialBlock(
      ByteBuffer extents, PartialFrame frame, VnodeRange vnodes, RowBatch rows) {
    ByteBuffer payload = frame.verifyExtents(extents);
    return decodeRows(
        new Payload(payload, frame.getLayout(), frame.getColumns(), false), vnodes, rows);
  }

  /**
   * A verified payload and the columns to decode from it.
   *
   * @param hasAllSections false if {@code bytes} has only the sections that {@code columns} need
   */
  private record Payload(
      ByteBuffer bytes, BlockLayout layout, ColumnSelection columns, boolean hasAllSections) {}

  private BlockHeader decodeRows(Payload payload, VnodeRange vnodes, RowBatch rows) {
    budget.beginBlock();
    budget.chargeBytes(payload.bytes().limit() * (payload.layout().isEncrypted() ? 2L : 1L));
    try {
      loadSection(payload, 0, payload.layout().getPrefixBytes());
      BlockHeader header = HeaderCodec.readHeader(input);
      if (key != null && !payload.layout().isEncrypted() && !key.acceptsPlaintext(header.tag())) {
        throw new CorruptDataException("the block is not encrypted, but its log is");
      }
      ByteReader.checkRange(
          "schema id", header.schemaId(), 1, payload.columns().getLogSchema().getColumnCount());
      int fromIndex = countRowsBelow(header, vnodes.start());
      int toIndex = countRowsBelow(header, vnodes.end());
      if (fromIndex < toIndex) {
        budget.chargeBytes(
            (long) header.rowCount() * (rows.getFixedMemoryBytesPerRow() + SCRATCH_BYTES_PER_ROW));
        int firstRow = rows.reserveRows(header.rowCount());
        columnDecoder.decodeOperations(rows.getOperationCodes(), firstRow, header.rowCount());
        int decodedCount = decodeSections(payload, header, rows, firstRow);
        for (int added = decodedCount; added < rows.getSchema().getColumnCount(); added++) {
          for (int row = firstRow; row < firstRow + header.rowCount(); row++) {
            rows.getColumn(added).setNull(row);
          }
        }
        storePositions(header, rows, firstRow);
        rows.commitRows(toIndex);
        if (fromIndex > 0) {
          rows.removeRows(firstRow, firstRow + fromIndex);
        }
      }
      return header;
    } finally {
      input.clear();
    }
  }

  /**
   * Continues in the loaded first section, and returns the number of columns that it has filled.
   */
  private int decodeSections(Payload payload, BlockHeader header, RowBatch rows, int firstRow) {
    BlockLayout layout = payload.layout();
    ColumnSelection columns = payload.columns();
    ByteReader.checkRange(
        "schema id", header.schemaId(), 1, layout.getFirstColumn(layout.getSectionCount()));
    int decodedCount = 0;
    int offset = layout.getPrefixBytes();
    for (int section = 0; section < layout.getSectionCount(); section++) {
      if (!layout.isNeeded(section, columns)) {
        offset += payload.hasAllSections() ? layout.getSectionBytes(section) : 0;
        continue;
      }
      if (section > 0) {
        loadSection(payload, section, offset);
      }
      offset += layout.getSectionBytes(section);
      int sectionEnd = Math.min(layout.getFirstColumn(section + 1), header.schemaId());
      int selectedEnd = columns.findEndIndex(sectionEnd);
      for (int column = layout.getFirstColumn(section); column < selectedEnd; column++) {
        if (columns.isSelected(column)) {
          columnDecoder.decodeColumn(header, rows.getColumn(decodedCount++), firstRow);
        } else {
          columnDecoder.skipColumn(header, columns.getLogSchema().getColumn(column).type());
        }
      }
      if (selectedEnd == sectionEnd) {
        ByteReader.checkRange("count of trailing bytes", input.getRemainingBytes(), 0, 0);
      }
    }
    return decodedCount;
  }

  private void loadSection(Payload payload, int section, int offset) {
    BlockLayout layout = payload.layout();
    if (!layout.isEncrypted()) {
      input.loadBytes(payload.bytes(), offset, layout.getSectionBytes(section));
      return;
    }
    if (key == null) {
      throw new CorruptDataException("the block is encrypted, but its log has no key");
    }
    if (cipher == null) {
      cipher = new SectionCipher();
    }
    cipher.readSection(key, layout, section, payload.bytes(), offset, input);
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
