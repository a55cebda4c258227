package io.epochlog.connector.generator;

import io.epochlog.core.row.ColumnVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/** Fillers of variable-width columns. */
final class TextFillers {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int VOCABULARY_BITS = 10;
  private static final List<String> STATUSES =
      List.of("approved", "declined", "pending", "reversed", "expired", "under_review");
  private static final BucketSampler STATUS_RANKS = BucketSampler.createZipf(STATUSES.size(), 2, 1);
  private static final BucketSampler LABEL_RANKS = BucketSampler.createZipf(200, 1, 1);

  /** Words of 2 to 7 letters and a space, each padded with zeros to 8 bytes. */
  private static final long[] VOCABULARY = new long[1 << VOCABULARY_BITS];

  static {
    Arrays.setAll(VOCABULARY, TextFillers::createWord);
  }

  private TextFillers() {}

  private static long createWord(int wordIndex) {
    long word = ' ';
    for (int letter = 0; letter < 2 + wordIndex % 6; letter++) {
      word = (word << 8) | ('a' + RowSpan.reduceToRange(RowSpan.deriveBits(wordIndex, letter), 26));
    }
    return word;
  }

  /**
   * Sets the offsets of equally long values, and returns the data with 8 spare bytes after them.
   */
  static byte[] reserveFixedLength(RowSpan span, ColumnVector vector, int length) {
    int byteCount = Math.toIntExact((long) span.rowCount() * length + Long.BYTES);
    byte[] data = vector.reserveData(span.firstRow(), byteCount);
    int[] offsets = vector.getOffsets();
    int firstOffset = offsets[span.firstRow()];
    for (int index = 1; index <= span.rowCount(); index++) {
      offsets[span.firstRow() + index] = firstOffset + index * length;
    }
    return data;
  }

  /** Fills a column with the ASCII digits of {@code numbers} below 10^8, and overwrites those. */
  static void storeEightDigits(RowSpan span, int column, long[] numbers) {
    // Each step divides all parts of a word at once, by a multiplication and a shift.
    for (int index = 0; index < span.rowCount(); index++) {
      long highQuad = (numbers[index] * 109_951_163) >>> 40;
      numbers[index] = highQuad | ((numbers[index] - highQuad * 10_000) << 32);
    }
    for (int index = 0; index < span.rowCount(); index++) {
      long highPairs = ((numbers[index] * 10_486) >>> 20) & 0x0000007F0000007FL;
      numbers[index] = highPairs | ((numbers[index] - highPairs * 100) << 16);
    }
    for (int index = 0; index < span.rowCount(); index++) {
      long tens = ((numbers[index] * 103) >>> 10) & 0x000F000F000F000FL;
      numbers[index] = tens | ((numbers[index] - tens * 10) << 8) | 0x3030303030303030L;
    }
    ColumnVector vector = span.batch().getColumn(column);
    byte[] data = reserveFixedLength(span, vector, Long.BYTES);
    int offset = vector.getOffsets()[span.firstRow()];
    for (int index = 0; index < span.rowCount(); index++) {
      LONG_VIEW.set(data, offset + index * Long.BYTES, numbers[index]);
    }
  }

  static ColumnFiller createRandomBytes(int length) {
    return (span, column) -> {
      ColumnVector vector = span.batch().getColumn(column);
      byte[] data = reserveFixedLength(span, vector, length);
      long[] bits = span.drawBits(column);
      for (int index = 0; index < span.rowCount(); index++) {
        long state = bits[index];
        int start = vector.getOffsets()[span.firstRow() + index];
        for (int written = 0; written < length; written += Long.BYTES) {
          LONG_VIEW.set(data, start + written, RowSpan.deriveBits(state, written));
        }
      }
    };
  }

  static ColumnFiller createWords(int length) {
    return (span, column) -> {
      ColumnVector vector = span.batch().getColumn(column);
      byte[] data = reserveFixedLength(span, vector, length);
      long[] bits = span.drawBits(column);
      for (int index = 0; index < span.rowCount(); index++) {
        int start = vector.getOffsets()[span.firstRow() + index];
        writeWords(data, start, start + length, bits[index]);
      }
    };
  }

  static void writeWords(byte[] data, int start, int end, long state) {
    int position = start;
    for (int wordCount = 0; position < end; wordCount++) {
      long word = VOCABULARY[(int) (RowSpan.deriveBits(state, wordCount) >>> -VOCABULARY_BITS)];
      LONG_VIEW.set(data, position, word);
      position += Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
    }
  }

  static void fillStatuses(RowSpan span, int column) {
    long[] ranks = span.drawSamples(STATUS_RANKS, column);
    TextWriter.fillColumn(
        span, column, (text, index) -> text.writeText(STATUSES.get((int) ranks[index])));
  }

  static void fillLabels(RowSpan span, int column) {
    fillNumbers(span, column, "category-", span.drawSamples(LABEL_RANKS, column));
  }

  /** Fills a column with {@code prefix} and the decimal digits of each of {@code numbers}. */
  static void fillNumbers(RowSpan span, int column, String prefix, long[] numbers) {
    TextWriter.fillColumn(
        span, column, (text, index) -> text.writeText(prefix).writeDecimal((int) numbers[index]));
  }

  static void fillJsonDocuments(RowSpan span, int column) {
    long[] bits = span.drawBits(column);
    long[] keys = span.scratch().keys();
    TextWriter.fillColumn(
        span, column, (text, index) -> writeJsonDocument(text, (int) keys[index], bits[index]));
  }

  private static void writeJsonDocument(TextWriter text, int key, long state) {
    text.writeText("{\"session\":\"")
        .writeHexadecimal(RowSpan.deriveBits(state, -1))
        .writeText("\",\"customer\":")
        .writeDecimal(key)
        .writeText(",\"device\":{\"model\":\"model-")
        .writeDecimal(LABEL_RANKS.sampleValue(RowSpan.deriveBits(state, -2)))
        .writeText("\",\"trusted\":")
        .writeText(Boolean.toString((state & 7) != 0))
        .writeText("},\"basket\":{\"item_count\":")
        .writeDecimal(1 + ((int) (state >>> 3) & 7))
        .writeText(",\"total_cents\":")
        .writeDecimal((int) (state >>> 6) & 0xFFFF)
        .writeText("},\"previous_status\":\"")
        .writeText(STATUSES.get(STATUS_RANKS.sampleValue(RowSpan.deriveBits(state, -3))))
        .writeText("\",\"note\":\"")
        .writeWords((int) RowSpan.reduceToRange(state, 40), state)
        .writeText("\"}");
  }
}
