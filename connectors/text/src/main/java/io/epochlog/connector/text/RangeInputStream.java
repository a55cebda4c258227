package io.epochlog.connector.text;

import java.io.InputStream;

/**
 * A stream that ends with its current range of bytes. One JSON parser thus serves many records, and
 * still cannot take an object from one record into the next.
 */
final class RangeInputStream extends InputStream {
  private byte[] buffer = new byte[0];
  private int position;
  private int end;
  private long deliveredByteCount;

  /** Continues with a new range, and drops the undelivered rest of the last one. */
  void beginRange(byte[] newBuffer, int start, int newEnd) {
    buffer = newBuffer;
    position = start;
    end = newEnd;
  }

  byte[] getBuffer() {
    return buffer;
  }

  /** Converts an offset in this stream, within the current range, to an index in its buffer. */
  int getBufferIndex(long streamOffset) {
    return position - (int) (deliveredByteCount - streamOffset);
  }

  @Override
  public int read() {
    byte[] single = new byte[1];
    return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    if (position == end) {
      return -1;
    }
    int count = Math.min(length, end - position);
    System.arraycopy(buffer, position, target, offset, count);
    position += count;
    deliveredByteCount += count;
    return count;
  }
}
