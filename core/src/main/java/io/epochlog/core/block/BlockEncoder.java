package io.epochlog.core.block;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.frame.FrameHeader;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows of any schema into block frames. Unless it is encrypted, the output depends only on
 * the arguments and the feature level. Not thread-safe: it reuses scratch memory.
 */
public final class BlockEncoder {
  /** A larger {@code targetBlockBytes} counts as this value. */
  public static final int MAX_TARGET_BLOCK_BYTES = 8 << 20;

  private final IntFunction<ByteBuffer> allocator;
  private final ByteWriter output = new ByteWriter();
  private final VnodeSorter sorter = new VnodeSorter();
  private final ColumnEncoder columnEncoder;
  private int[] blockRows = new int[0];
  private FeatureLevel featureLevel = FeatureLevel.LATEST;
  private @Nullable BlockKey key;
  private @Nullable SectionCipher cipher;

  /** Creates an encoder whose frames are heap buffers. */
  public BlockEncoder() {
    this(ByteBuffer::allocate);
  }

  /** Creates an encoder that gets each frame's buffer from {@code allocator}, given its size. */
  public BlockEncoder(IntFunction<ByteBuffer> allocator) {
    this(allocator, EnumSet.allOf(Encoding.class));
  }

  /**
   * Creates an encoder that uses only {@code PLAIN} and {@code encodings}, to measure their gain.
   */
  public BlockEncoder(IntFunction<ByteBuffer> allocator, Set<Encoding> encodings) {
    this.allocator = allocator;
    columnEncoder = new ColumnEncoder(output, encodings.stream().mapToInt(Encoding::getMask).sum());
  }

  /** Restricts later blocks to the formats of {@code level}. */
  public void setFeatureLevel(FeatureLevel level) {
    featureLevel = level;
  }

  /** Sets the key that encrypts later blocks, or null for none. */
  public void setKey(@Nullable BlockKey newKey) {
    key = newKey;
  }

  /**
   * Encodes {@code rows}, sorted stably by vnode, without modifying them. Blocks are returned in
   * vnode order and end at vnode boundaries, except that a large vnode spans adjacent blocks.
   *
   * @param vnodes a range that contains every row's vnode
   * @param nextSequences each vnode's next sequence relative to the segment, at index {@code vnode
   *     - vnodes.start()}; advanced by this call
   * @param targetBlockBytes uncompressed value bytes per block; a block exceeds it by at most a
   *     quarter, unless it is a single row
   */
  public List<EncodedBlock> encodeBlocks(
      RowBatch rows, BlockTag tag, VnodeRange vnodes, long[] nextSequences, int targetBlockBytes) {
    List<EncodedBlock> blocks = new ArrayList<>();
    if (rows.isEmpty()) {
      return blocks;
    }
    int[] order = sorter.sortRows(rows, vnodes);
    int targetBytes = Math.min(targetBlockBytes, MAX_TARGET_BLOCK_BYTES);
    long remainingBytes = rows.getValueBytes();
    int maxRowCount = BlockLimits.getMaxRowCount(rows.getSchema().getColumnCount());
    int start = 0;
    while (start < rows.getRowCount()) {
      int end = rows.getRowCount();
      if (remainingBytes > targetBytes + targetBytes / 4 || end - start > maxRowCount) {
        end = findBlockEnd(rows, order, start, Math.min(end, start + maxRowCount), targetBytes);
        for (int index = start; index < end; index++) {
          remainingBytes -= rows.getValueBytes(order[index]);
        }
      }
      if (blockRows.length < end - start) {
        blockRows = new int[Math.min(order.length, maxRowCount)];
      }
      System.arraycopy(order, start, blockRows, 0, end - start);
      blocks.add(encodeBlock(rows, createHeader(rows, end - start, tag, vnodes, nextSequences)));
      start = end;
    }
    return blocks;
  }

  private static int findBlockEnd(
      RowBatch rows, int[] order, int start, int limit, int targetBytes) {
    long blockBytes = rows.getValueBytes(order[start]);
    if (blockBytes > targetBytes) {
      checkRowSize(rows, order[start]);
    }
    int end = start + 1;
    for (; end < limit; end++) {
      blockBytes += rows.getValueBytes(order[end]);
      if (blockBytes > targetBytes) {
        break;
      }
    }
    if (end == rows.getRowCount()) {
      return end;
    }
    int[] vnodes = rows.getVnodes();
    for (int boundary = end; boundary > start + (end - start) / 2; boundary--) {
      if (vnodes[order[boundary - 1]] != vnodes[order[boundary]]) {
        return boundary;
      }
    }
    return end;
  }

  /** Rows written in bulk bypass the row builder's check, and a decoder would reject them. */
  private static void checkRowSize(RowBatch rows, int row) {
    long byteCount = rows.getVariableWidthBytes(row, row + 1);
    if (byteCount > RowBatch.MAX_ROW_BYTES) {
      throw new IllegalArgumentException(
          "row %d has %d bytes of variable-width values; the limit is %d"
              .formatted(row, byteCount, RowBatch.MAX_ROW_BYTES));
    }
  }

  private BlockHeader createHeader(
      RowBatch rows, int rowCount, BlockTag tag, VnodeRange range, long[] nextSequences) {
    int[] rowVnodes = rows.getVnodes();
    int vnodeSpan = rowVnodes[blockRows[rowCount - 1]] - rowVnodes[blockRows[0]] + 1;
    int[] vnodes = new int[Math.min(rowCount, vnodeSpan)];
    int[] rowCounts = new int[vnodes.length];
    long[] firstSequences = new long[vnodes.length];
    int runCount = 0;
    int index = 0;
    while (index < rowCount) {
      int runStart = index;
      int vnode = rowVnodes[blockRows[index]];
      while (index < rowCount && rowVnodes[blockRows[index]] == vnode) {
        index++;
      }
      vnodes[runCount] = vnode;
      rowCounts[runCount] = index - runStart;
      firstSequences[runCount++] = nextSequences[vnode - range.start()];
      nextSequences[vnode - range.start()] += index - runStart;
    }
    return new BlockHeader(
        tag,
        rows.getSchema().getColumnCount(),
        rowCount,
        Arrays.copyOf(vnodes, runCount),
        Arrays.copyOf(rowCounts, runCount),
        Arrays.copyOf(firstSequences, runCount));
  }

  private BlockLayout createLayout(int[] columnOffsets) {
    if (key != null) {
      return BlockLayout.divideColumns(columnOffsets, getCipher().createBlockId());
    }
    return featureLevel.isAtLeast(FeatureLevel.V0_4)
        ? BlockLayout.divideColumns(columnOffsets, new byte[0])
        : BlockLayout.createUndivided(output.getPosition());
  }

  private SectionCipher getCipher() {
    if (cipher == null) {
      cipher = new SectionCipher();
    }
    return cipher;
  }

  private EncodedBlock encodeBlock(RowBatch rows, BlockHeader header) {
    try {
      HeaderCodec.writeHeader(header, output);
      int[] columnOffsets =
          columnEncoder.encodeColumns(
              rows,
              new RowSelection(
                  blockRows,
                  header.rowCount(),
                  header.vnodeRowCounts(),
                  sorter.wasAlreadySorted()));
      BlockLayout layout = createLayout(columnOffsets);
      int payloadBytes = layout.getPayloadBytes();
      ByteBuffer frame = allocator.apply(Frames.HEADER_BYTES + payloadBytes);
      int offset = frame.position();
      frame.limit(offset + Frames.HEADER_BYTES + payloadBytes);
      ByteBuffer payload = frame.slice(offset + Frames.HEADER_BYTES, payloadBytes);
      if (key == null) {
        layout.writePayload(output.reserveBytes(0), payload);
      } else {
        getCipher().writePayload(key, layout, output.reserveBytes(0), payload);
      }
      FrameHeader frameHeader = Frames.writeHeader(frame, offset, FrameType.BLOCK, payloadBytes);
      return new EncodedBlock(
          frame,
          frameHeader.checksum(),
          header,
          ByteBuffer.wrap(layout.isDivided() ? layout.getEncoded() : new byte[0]));
    } finally {
      output.clear();
    }
  }
}
