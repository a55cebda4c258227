package io.epochlog.connector.file;

import java.io.InputStream;

/**
 * The current line as a stream, which ends with the line. One JSON parser thus serves a whole file,
 * and still cannot take an object across a line break.
 */
final class LineInputStream extends InputStream {
  private final LineReader lines;
  private int position;
  private int end;
  private long deliveredByteCount;

  LineInputStream(LineReader lines) {
    this.lines = lines;
  }

  /** Continues with the reader's current line, and drops the undelivered rest of the last one. */
  void beginLine() {
    position = lines.getLineStart();
    end = lines.getLineEnd();
  }

  /** Converts an offset in this stream, within the current line, to an index in its buffer. */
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
    System.arraycopy(lines.getBuffer(), position, target, offset, count);
    position += count;
    deliveredByteCount += count;
    return count;
  }
}
