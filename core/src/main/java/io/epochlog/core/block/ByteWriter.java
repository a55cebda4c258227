package io.epochlog.core.block;

import java.util.Arrays;

/** A growable output array. */
final class ByteWriter {
  private static final int SLACK_BYTES = 16;

  private byte[] data = new byte[0];
  private int position;

  /** Returns the array, with room for {@code byteCount} bytes and 16 more after the position. */
  byte[] reserveBytes(int byteCount) {
    int requiredBytes = position + byteCount + SLACK_BYTES;
    if (requiredBytes > data.length) {
      data = Arrays.copyOf(data, requiredBytes + Math.min(requiredBytes, 1 << 18));
    }
    return data;
  }

  int getPosition() {
    return position;
  }

  void setPosition(int position) {
    this.position = position;
  }

  /** Empties the output, and releases an unusually large array. */
  void clear() {
    position = 0;
    if (data.length > BlockLimits.MAX_RETAINED_SCRATCH_BYTES) {
      data = new byte[0];
    }
  }

  void writeWord(long word) {
    Words.writeWord(reserveBytes(Long.BYTES), position, word);
    position += Long.BYTES;
  }

  /** Writes an unsigned LEB128 integer. */
  void writeVarint(long value) {
    byte[] target = reserveBytes(0);
    long remainder = value;
    while ((remainder >>> 7) != 0) {
      target[position++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    target[position++] = (byte) remainder;
  }

  /** Writes a zigzag-encoded LEB128 integer. */
  void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }
}
