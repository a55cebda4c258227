package io.epochlog.connector.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.core.row.ColumnVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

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

  private static void writeWords(byte[] data, int start, int end, long state) {
    int position = start;
    for (int wordCount = 0; position < end; wordCount++) {
      long word = VOCABULARY[(int) (RowSpan.deriveBits(state, wordCount) >>> -VOCABULARY_BITS)];
      LONG_VIEW.set(data, position, word);
      position += Long.BYTES - Long.numberOfLeadingZeros(word) / Byte.SIZE;
    }
  }

  static void fillStatuses(RowSpan span, int column) {
    long[] bits = span.drawBits(column);
    fillStrings(span, column, index -> STATUSES.get(STATUS_RANKS.sampleValue(bits[index])));
  }

  static void fillLabels(RowSpan span, int column) {
    long[] bits = span.drawBits(column);
    fillStrings(span, column, index -> "category-" + LABEL_RANKS.sampleValue(bits[index]));
  }

  static void fillJsonDocuments(RowSpan span, int column) {
    byte[] note = new byte[40 + Long.BYTES];
    long[] bits = span.drawBits(column);
    fillStrings(
        span,
        column,
        index -> {
          long state = bits[index];
          int noteBytes = (int) RowSpan.reduceToRange(state, 40);
          writeWords(note, 0, noteBytes, state);
          return "{\"session\":\""
              + Long.toHexString(RowSpan.deriveBits(state, -1))
              + "\",\"customer\":"
              + span.scratch().keys()[index]
              + ",\"device\":{\"model\":\"model-"
              + LABEL_RANKS.sampleValue(RowSpan.deriveBits(state, -2))
              + "\",\"trusted\":"
              + ((state & 7) != 0)
              + "},\"basket\":{\"item_count\":"
              + (1 + ((state >>> 3) & 7))
              + ",\"total_cents\":"
              + ((state >>> 6) & 0xFFFF)
              + "},\"previous_status\":\""
              + STATUSES.get(STATUS_RANKS.sampleValue(RowSpan.deriveBits(state, -3)))
              + "\",\"note\":\""
              + new String(note, 0, noteBytes, UTF_8)
              + "\"}";
        });
  }

  /** Fills a column with the text that {@code values} returns for each index of the span. */
  static void fillStrings(RowSpan span, int column, IntFunction<String> values) {
    ColumnVector vector = span.batch().getColumn(column);
    int[] offsets = vector.getOffsets();
    for (int index = 0; index < span.rowCount(); index++) {
      int row = span.firstRow() + index;
      byte[] bytes = values.apply(index).getBytes(UTF_8);
      System.arraycopy(bytes, 0, vector.reserveData(row, bytes.length), offsets[row], bytes.length);
      offsets[row + 1] = offsets[row] + bytes.length;
    }
  }
}
