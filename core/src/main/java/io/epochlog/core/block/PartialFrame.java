package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameHeader;
import io.epochlog.core.frame.FrameType;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.schema.ColumnSelection;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The extents of a block frame that a reader of some columns needs: the frame without the other
 * sections. Two instances are equal if their extents are. Immutable.
 */
public final class PartialFrame {
  private static final int OBJECT_BYTES = 160;

  private final BlockLayout layout;
  private final FrameHeader header;
  private final ColumnSelection columns;

  /** The start and the end of each extent, as offsets in the whole frame. */
  private final int[] bounds;

  private final int byteCount;

  private PartialFrame(BlockLayout layout, FrameHeader header, ColumnSelection columns) {
    this.layout = layout;
    this.header = header;
    this.columns = columns;
    int[] allBounds = new int[layout.getSectionCount() + 1];
    int boundCount = 1;
    int offset = Frames.HEADER_BYTES + layout.getPrefixBytes();
    int neededBytes = offset;
    for (int section = 0; section < layout.getSectionCount(); section++) {
      boolean needed = layout.isNeeded(section, columns);
      if (needed != (boundCount % 2 == 1)) {
        allBounds[boundCount++] = offset;
      }
      offset += layout.getSectionBytes(section);
      neededBytes += needed ? layout.getSectionBytes(section) : 0;
    }
    if (boundCount % 2 == 1) {
      allBounds[boundCount++] = offset;
    }
    bounds = Arrays.copyOf(allBounds, boundCount);
    byteCount = neededBytes;
  }

  /**
   * Plans the read of {@code columns} from what an index says about a frame.
   *
   * @param layout see {@link EncodedBlock#layout}
   * @return empty if the whole frame is needed
   * @throws CorruptDataException if {@code layout} is invalid
   */
  public static Optional<PartialFrame> selectSections(
      ByteBuffer layout, int frameBytes, int checksum, ColumnSelection columns) {
    if (!layout.hasRemaining() || columns.isComplete()) {
      return Optional.empty();
    }
    ByteReader input = new ByteReader();
    input.loadBytes(layout, layout.position(), layout.remaining());
    FrameHeader header =
        new FrameHeader(FrameType.BLOCK, frameBytes - Frames.HEADER_BYTES, checksum);
    PartialFrame frame =
        new PartialFrame(BlockLayout.readLayout(input, header.payloadBytes()), header, columns);
    return frame.byteCount < frameBytes ? Optional.of(frame) : Optional.empty();
  }

  /** Returns the total length of the extents. */
  public int getByteCount() {
    return byteCount;
  }

  public int getExtentCount() {
    return bounds.length / 2;
  }

  /** Returns the offset of an extent in the whole frame. */
  public int getExtentOffset(int extent) {
    return bounds[2 * extent];
  }

  /** Returns the length of an extent in bytes. */
  public int getExtentLength(int extent) {
    return bounds[2 * extent + 1] - bounds[2 * extent];
  }

  /** Returns the size of the whole frame. */
  public int getFrameBytes() {
    return header.getFrameBytes();
  }

  /**
   * Returns a heap buffer with the extents of the whole frame at {@code offset} of {@code buffer}.
   */
  public ByteBuffer copyExtents(ByteBuffer buffer, int offset) {
    ByteBuffer extents = ByteBuffer.allocate(byteCount);
    for (int extent = 0; extent < getExtentCount(); extent++) {
      extents.put(buffer.slice(offset + getExtentOffset(extent), getExtentLength(extent)));
    }
    return extents.flip();
  }

  /** Returns the approximate heap size of this object. */
  public int estimateMemoryBytes() {
    return OBJECT_BYTES + 4 * Integer.BYTES * layout.getSectionCount();
  }

  /**
   * Throws {@link CorruptDataException} unless the remaining bytes of {@code extents} are the
   * intact extents of the indexed frame.
   *
   * @return a view of the bytes after the frame's header
   */
  public ByteBuffer verifyExtents(ByteBuffer extents) {
    ByteReader.checkRange("size of the partial frame", extents.remaining(), byteCount, byteCount);
    FrameHeader storedHeader = Frames.readHeader(extents, extents.position());
    ByteBuffer payload =
        extents.slice(extents.position() + Frames.HEADER_BYTES, byteCount - Frames.HEADER_BYTES);
    ByteBuffer expectedLayout = ByteBuffer.wrap(layout.getEncoded());
    if (!storedHeader.equals(header)
        || !payload.slice(0, expectedLayout.limit()).equals(expectedLayout)) {
      throw new CorruptDataException(
          "the frame's header or layout differs from its index: stored %s, expected %s"
              .formatted(storedHeader, header));
    }
    int offset = layout.getPrefixBytes();
    for (int section = 0; section < layout.getSectionCount(); section++) {
      if (layout.isNeeded(section, columns)) {
        layout.verifySection(payload, section, offset);
        offset += layout.getSectionBytes(section);
      }
    }
    return payload;
  }

  BlockLayout getLayout() {
    return layout;
  }

  ColumnSelection getColumns() {
    return columns;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartialFrame frame && Arrays.equals(bounds, frame.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }
}
