package io.epochlog.connector.file;

import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/**
 * Gives the CSV parser at most one line per read. The parser then never reads past the record that
 * it returns, so the line reader's position is that record's end.
 */
final class LineFeeder extends Reader {
  private final LineReader lines;
  private final boolean replacesLoneCr;
  private final BitSet replacedLines = new BitSet();
  private final CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();

  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private CharBuffer line = CharBuffer.allocate(0);

  /**
   * Creates a feeder.
   *
   * @param replacesLoneCr whether to turn a lone CR into LF; the trimming parser would read on
   */
  LineFeeder(LineReader lines, boolean replacesLoneCr) {
    this.lines = lines;
    this.replacesLoneCr = replacesLoneCr;
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    if (!line.hasRemaining()) {
      if (!lines.readLine()) {
        return -1;
      }
      decodeLine();
    }
    int count = Math.min(length, line.remaining());
    line.get(target, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  /** Makes invalid UTF-8 a replacement character instead of an error. */
  void replaceMalformedInput() {
    decoder.onMalformedInput(CodingErrorAction.REPLACE);
  }

  /** Returns whether line {@code index} of the current record ended in a CR that became an LF. */
  boolean hasReplacedCr(int index) {
    return replacedLines.get(index);
  }

  private void decodeLine() {
    if (bytes.capacity() != lines.getBuffer().length) {
      // The line reader replaces its buffer only with a larger one.
      bytes = ByteBuffer.wrap(lines.getBuffer());
    }
    bytes.limit(lines.getTerminatorEnd()).position(lines.getLineStart());
    if (line.capacity() <= bytes.remaining()) {
      line = CharBuffer.allocate(Math.max(bytes.remaining() + 1, 2 * line.capacity()));
    }
    if (decoder.reset().decode(bytes, line.clear(), true).isError()) {
      lines.validateLine();
    }
    if (lines.getTerminatorEnd() == lines.getLineEnd()) {
      line.put('\n');
    } else if (replacesLoneCr) {
      replacedLines.set(
          (int) lines.getRecordLineCount() - 1, line.get(line.position() - 1) == '\r');
      line.put(line.position() - 1, '\n');
    }
    line.flip();
  }
}
