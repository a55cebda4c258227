package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;
import java.nio.ByteBuffer;

/**
 * Bounds-checked input. Its array extends 8 bytes past the input, so that loads are whole words.
 */
final class ByteReader {
  private byte[] data = new byte[0];
  private int position;
  private int limit;

  /**
   * Replaces the input with a copy of {@code byteCount} bytes at {@code offset} of {@code source}.
   */
  void loadBytes(ByteBuffer source, int offset, int byteCount) {
    source.get(offset, resetInput(byteCount), 0, byteCount);
  }

  /**
   * Returns an array whose first {@code byteCount} bytes, which the caller fills, are the input.
   */
  byte[] resetInput(int byteCount) {
    if (data.length < byteCount + Long.BYTES) {
      data = new byte[byteCount + Long.BYTES + Math.min(byteCount, 1 << 16)];
    }
    position = 0;
    limit = byteCount;
    return data;
  }

  /** Releases an unusually large array. */
  void clear() {
    if (data.length > BlockLimits.MAX_RETAINED_SCRATCH_BYTES) {
      data = new byte[0];
    }
  }

  byte[] getData() {
    return data;
  }

  int getRemainingBytes() {
    return limit - position;
  }

  /** Advances by {@code byteCount} bytes and returns their offset in {@link #getData}. */
  int consumeBytes(int byteCount) {
    if (byteCount > getRemainingBytes()) {
      throw new CorruptDataException(
          "payload offset %d: %d bytes expected, %d remain"
              .formatted(position, byteCount, getRemainingBytes()));
    }
    position += byteCount;
    return position - byteCount;
  }

  long readWord() {
    return Words.readWord(data, consumeBytes(Long.BYTES));
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = data[consumeBytes(1)];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new CorruptDataException("payload offset " + position + ": varint exceeds 10 bytes");
  }

  long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a varint that must be within {@code [min, max]}. */
  int readCount(String name, int min, int max) {
    return checkRange(name, readVarint(), min, max);
  }

  /** Returns a decoded value, which must be within {@code [min, max]}. */
  static int checkRange(String name, long value, int min, int max) {
    if (value < min || value > max) {
      throw new CorruptDataException(name + " is " + value + "; expected " + min + " to " + max);
    }
    return (int) value;
  }
}
