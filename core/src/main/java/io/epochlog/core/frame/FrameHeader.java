package io.epochlog.core.frame;

/**
 * The parsed header of a frame.
 *
 * @param checksum CRC32C of the header's first 8 bytes and the payload
 */
public record FrameHeader(FrameType type, int payloadBytes, int checksum) {
  /** Returns the size of the header and the payload, which is the distance to the next frame. */
  public int getFrameBytes() {
    return Frames.HEADER_BYTES + payloadBytes;
  }
}
