package io.epochlog.client.blob;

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
}
