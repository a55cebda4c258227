package io.epochlog.core.frame;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Writes and verifies frames in heap or direct buffers of either byte order. Offsets are absolute
 * buffer indexes, and no method changes a buffer's position or limit.
 *
 * <p>The header is little-endian: magic (2 bytes), format version (1), type (1), payload length
 * (4), CRC32C (4). Invalid input throws {@link CorruptDataException}.
 */
public final class Frames {
  public static final int HEADER_BYTES = 12;
  public static final int MAX_PAYLOAD_BYTES = 32 << 20;
  public static final int FORMAT_VERSION = 1;

  private static final int MAGIC = 0x4CE5;
  private static final int LENGTH_OFFSET = 4;
  private static final int CHECKSUM_OFFSET = 8;
  private static final FrameType[] TYPES = FrameType.values();
  private static final VarHandle INT_VIEW =
      MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Frames() {}

  /** Returns a new heap buffer with one frame around the remaining bytes of {@code payload}. */
  public static ByteBuffer createFrame(FrameType type, ByteBuffer payload) {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + payload.remaining());
    frame.put(HEADER_BYTES, payload, payload.position(), payload.remaining());
    writeHeader(frame, 0, type, payload.remaining());
    return frame;
  }

  /** Writes the header for a payload that is already at {@code offset + HEADER_BYTES}. */
  public static FrameHeader writeHeader(
      ByteBuffer buffer, int offset, FrameType type, int payloadBytes) {
    if (payloadBytes < 0 || payloadBytes > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payloadBytes is %d; expected 0 to %d".formatted(payloadBytes, MAX_PAYLOAD_BYTES));
    }
    INT_VIEW.set(buffer, offset, MAGIC | (FORMAT_VERSION << 16) | (type.getCode() << 24));
    INT_VIEW.set(buffer, offset + LENGTH_OFFSET, payloadBytes);
    int checksum = computeChecksum(buffer, offset, payloadBytes);
    INT_VIEW.set(buffer, offset + CHECKSUM_OFFSET, checksum);
    return new FrameHeader(type, payloadBytes, checksum);
  }

  /** Parses a header without verifying the checksum. The payload need not be in the buffer. */
  public static FrameHeader readHeader(ByteBuffer buffer, int offset) {
    checkAvailable(buffer, offset, HEADER_BYTES);
    int prefix = (int) INT_VIEW.get(buffer, offset);
    if ((prefix & 0xFFFF) != MAGIC) {
      throw createError(
          offset, "magic is 0x%04x; expected 0x%04x".formatted(prefix & 0xFFFF, MAGIC));
    }
    int version = (prefix >>> 16) & 0xFF;
    if (version != FORMAT_VERSION) {
      throw createError(
          offset, "format version is " + version + "; this release reads " + FORMAT_VERSION);
    }
    int payloadBytes = (int) INT_VIEW.get(buffer, offset + LENGTH_OFFSET);
    if (payloadBytes < 0 || payloadBytes > MAX_PAYLOAD_BYTES) {
      throw createError(
          offset, "payload length is " + payloadBytes + "; expected 0 to " + MAX_PAYLOAD_BYTES);
    }
    for (FrameType type : TYPES) {
      if (type.getCode() == prefix >>> 24) {
        int checksum = (int) INT_VIEW.get(buffer, offset + CHECKSUM_OFFSET);
        return new FrameHeader(type, payloadBytes, checksum);
      }
    }
    throw createError(offset, "unknown frame type " + (prefix >>> 24));
  }

  /** Verifies that a whole frame with a matching checksum starts at {@code offset}. */
  public static FrameHeader verifyFrame(ByteBuffer buffer, int offset) {
    FrameHeader header = readHeader(buffer, offset);
    checkAvailable(buffer, offset, header.getFrameBytes());
    int checksum = computeChecksum(buffer, offset, header.payloadBytes());
    if (checksum != header.checksum()) {
      throw createError(
          offset,
          "checksum mismatch: stored 0x%08x, computed 0x%08x"
              .formatted(header.checksum(), checksum));
    }
    return header;
  }

  /**
   * Verifies that the remaining bytes are exactly a sequence of frames, and returns the headers.
   */
  public static List<FrameHeader> verifyFrames(ByteBuffer buffer) {
    List<FrameHeader> headers = new ArrayList<>();
    int offset = buffer.position();
    while (offset < buffer.limit()) {
      FrameHeader header = verifyFrame(buffer, offset);
      headers.add(header);
      offset += header.getFrameBytes();
    }
    return headers;
  }

  /** Verifies the frame at {@code offset} and its type, and returns a view of its payload. */
  public static ByteBuffer readPayload(ByteBuffer buffer, int offset, FrameType expectedType) {
    FrameHeader header = verifyFrame(buffer, offset);
    if (header.type() != expectedType) {
      throw createError(offset, "type is " + header.type() + "; expected " + expectedType);
    }
    return buffer.slice(offset + HEADER_BYTES, header.payloadBytes());
  }

  private static int computeChecksum(ByteBuffer buffer, int offset, int payloadBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(offset, CHECKSUM_OFFSET));
    checksum.update(buffer.slice(offset + HEADER_BYTES, payloadBytes));
    return (int) checksum.getValue();
  }

  private static void checkAvailable(ByteBuffer buffer, int offset, int requiredBytes) {
    int availableBytes = buffer.limit() - offset;
    if (availableBytes < requiredBytes) {
      throw createError(offset, "truncated: " + availableBytes + " of " + requiredBytes + " bytes");
    }
  }

  private static CorruptDataException createError(int offset, String reason) {
    return new CorruptDataException("frame at offset " + offset + ": " + reason);
  }
}
