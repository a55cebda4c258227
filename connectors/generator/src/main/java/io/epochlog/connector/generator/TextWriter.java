package io.epochlog.connector.generator;

import io.epochlog.core.row.ColumnVector;

/** Writes the ASCII values of consecutive rows into a column, without creating strings. */
final class TextWriter {
  /** Writes the value at one index of a span. */
  @FunctionalInterface
  interface ValueWriter {
    void writeValue(TextWriter text, int index);
  }

  private static final int MAX_VALUE_BYTES = 512;

  private byte[] data = new byte[0];
  private int position;

  private TextWriter() {}

  /** Fills a column with values of at most 500 bytes. */
  static void fillColumn(RowSpan span, int column, ValueWriter values) {
    ColumnVector vector = span.batch().getColumn(column);
    int[] offsets = vector.getOffsets();
    TextWriter text = new TextWriter();
    text.position = offsets[span.firstRow()];
    for (int index = 0; index < span.rowCount(); index++) {
      text.data = vector.reserveData(span.firstRow() + index, MAX_VALUE_BYTES);
      values.writeValue(text, index);
      offsets[span.firstRow() + index + 1] = text.position;
    }
  }

  @SuppressWarnings("deprecation") // This overload is exact for ASCII, and does not allocate.
  TextWriter writeText(String ascii) {
    ascii.getBytes(0, ascii.length(), data, position);
    position += ascii.length();
    return this;
  }

  /** Writes a non-negative number. */
  TextWriter writeDecimal(int number) {
    for (int remainder = number; remainder >= 10; remainder /= 10) {
      position++;
    }
    int digitIndex = position++;
    int remainder = number;
    do {
      data[digitIndex--] = (byte) ('0' + remainder % 10);
      remainder /= 10;
    } while (remainder > 0);
    return this;
  }

  /** Writes an unsigned number without leading zeros. */
  TextWriter writeHexadecimal(long number) {
    for (int shift = (63 - Long.numberOfLeadingZeros(number | 1)) & ~3; shift >= 0; shift -= 4) {
      data[position++] = (byte) "0123456789abcdef".charAt((int) (number >>> shift) & 15);
    }
    return this;
  }

  /** Writes {@code byteCount} bytes of the words that {@code state} selects. */
  TextWriter writeWords(int byteCount, long state) {
    TextFillers.writeWords(data, position, position + byteCount, state);
    position += byteCount;
    return this;
  }
}
