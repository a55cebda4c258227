package io.epochlog.client.blob;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.FrameHeader;
import io.epochlog.core.frame.Frames;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;

/**
 * Bytes of a blob that consist of whole frames.
 *
 * @param expectedChecksum if present, the range must be one frame with this checksum
 */
public record FrameRange(long offset, int length, OptionalInt expectedChecksum) {
  /** Creates a range of one or more frames whose checksums the caller does not know. */
  public FrameRange(long offset, int length) {
    this(offset, length, OptionalInt.empty());
  }

  /** Creates a range of one frame with a known checksum. */
  public FrameRange(long offset, int length, int expectedChecksum) {
    this(offset, length, OptionalInt.of(expectedChecksum));
  }

  /**
   * Throws {@link CorruptDataException} unless {@code frames} are intact and have the expected
   * checksum.
   */
  public void verifyFrames(ByteBuffer frames) {
    List<FrameHeader> headers = Frames.verifyFrames(frames);
    if (expectedChecksum.isPresent()
        && (headers.size() != 1 || headers.get(0).checksum() != expectedChecksum.getAsInt())) {
      throw new CorruptDataException(
          "checksum mismatch: expected one frame with checksum 0x%08x"
              .formatted(expectedChecksum.getAsInt()));
    }
  }
}
