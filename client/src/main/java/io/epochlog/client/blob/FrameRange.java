package io.epochlog.client.blob;

import io.epochlog.core.block.PartialFrame;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameHeader;
import io.epochlog.core.frame.Frames;
import io.epochlog.rpc.proto.ReadBlobRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of a blob that consist of whole frames, or of some sections of one block frame.
 *
 * @param length the bytes that a read returns
 * @param expectedChecksum if present, the range must be one frame with this checksum
 * @param partialFrame the extents to read of the frame at {@code offset}, or null for whole frames
 */
public record FrameRange(
    long offset, int length, OptionalInt expectedChecksum, @Nullable PartialFrame partialFrame) {
  /** Creates a range of one or more frames whose checksums the caller does not know. */
  public FrameRange(long offset, int length) {
    this(offset, length, OptionalInt.empty(), null);
  }

  /** Creates a range of one frame with a known checksum. */
  public FrameRange(long offset, int length, int expectedChecksum) {
    this(offset, length, OptionalInt.of(expectedChecksum), null);
  }

  /** Creates a range of some sections of the block frame at {@code offset}. */
  public FrameRange(long offset, PartialFrame partialFrame) {
    this(offset, partialFrame.getByteCount(), OptionalInt.empty(), partialFrame);
  }

  /** Returns the offset after the last frame. */
  public long getEndOffset() {
    return offset + (partialFrame == null ? length : partialFrame.getFrameBytes());
  }

  /**
   * Returns what a read would, from {@code span}, which has the blob from {@code spanOffset} on.
   */
  public ByteBuffer extractBytes(ByteBuffer span, long spanOffset) {
    int index = (int) (offset - spanOffset);
    return partialFrame == null ? span.slice(index, length) : partialFrame.copyExtents(span, index);
  }

  void addExtents(ReadBlobRequest.Builder read) {
    if (partialFrame == null) {
      read.addOffsets(offset).addLengths(length);
      return;
    }
    for (int extent = 0; extent < partialFrame.getExtentCount(); extent++) {
      read.addOffsets(offset + partialFrame.getExtentOffset(extent))
          .addLengths(partialFrame.getExtentLength(extent));
    }
  }

  int getExtentCount() {
    return partialFrame == null ? 1 : partialFrame.getExtentCount();
  }

  /**
   * Throws {@link CorruptDataException} unless {@code frames} are intact and have the expected
   * checksum.
   */
  public void verifyFrames(ByteBuffer frames) {
    if (partialFrame != null) {
      partialFrame.verifyExtents(frames);
      return;
    }
    List<FrameHeader> headers = Frames.verifyFrames(frames);
    if (expectedChecksum.isPresent()
        && (headers.size() != 1 || headers.get(0).checksum() != expectedChecksum.getAsInt())) {
      throw new CorruptDataException(
          "checksum mismatch: expected one frame with checksum 0x%08x"
              .formatted(expectedChecksum.getAsInt()));
    }
  }
}
