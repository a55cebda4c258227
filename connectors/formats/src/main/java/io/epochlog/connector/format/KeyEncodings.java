package io.epochlog.connector.format;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType.Kind;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.UUID;

/**
 * The ways in which producers write a column's value into a record key. Source offsets store the
 * indexes of these encodings, so their order never changes.
 */
final class KeyEncodings {
  static final int COUNT_PER_COLUMN = 4;

  /** The key columns whose encodings fit a mask. */
  static final int MAX_COLUMN_COUNT = Long.SIZE / COUNT_PER_COLUMN;

  private static final int UUID_LENGTH = 36;
  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private KeyEncodings() {}

  static List<byte[]> encodeValue(ColumnVector column, int row) {
    return switch (column.getDefinition().type().kind()) {
      case INT8, INT16, INT32, INT64 -> {
        long value = column.getLong(row);
        yield List.of(encodeText(value), Longs.toByteArray(value), Ints.toByteArray((int) value));
      }
      case STRING -> {
        String json =
            new String(JsonStringEncoder.getInstance().quoteAsString(column.getString(row)));
        yield List.of(column.getBytes(row), encodeText(json), encodeText(escapeNonAscii(json)));
      }
      case BYTES, JSON ->
          List.of(column.getBytes(row), Base64.getEncoder().encode(column.getBytes(row)));
      case UUID -> {
        UUID value = column.getUuid(row);
        yield List.of(
            encodeText(value),
            encodeText(value.toString().toUpperCase(Locale.ROOT)),
            Bytes.concat(
                Longs.toByteArray(value.getMostSignificantBits()),
                Longs.toByteArray(value.getLeastSignificantBits())));
      }
      case DATE -> List.of(encodeText(column.getDate(row)), encodeText(column.getLong(row)));
      case TIMESTAMP -> {
        Instant value = column.getTimestamp(row);
        yield List.of(
            encodeText(value),
            encodeText(column.getLong(row)),
            encodeText(value.toEpochMilli()),
            encodeText(value.getEpochSecond()));
      }
      case BOOLEAN -> List.of(encodeText(column.getBoolean(row)));
      case DECIMAL ->
          List.of(
              encodeText(column.getDecimal(row).toPlainString()),
              Base64.getEncoder().encode(column.getDecimal(row).unscaledValue().toByteArray()));
      case FLOAT32, FLOAT64 -> List.of();
    };
  }

  /**
   * Returns the mask of some encodings that equal {@code data[start, end)}. It knows only decimal
   * integers, strings and UUIDs, which most keys are.
   */
  static long matchPlainText(ColumnVector column, int row, byte[] data, int start, int end) {
    Kind kind = column.getDefinition().type().kind();
    if (kind == Kind.UUID) {
      return isUuidText(
              column.getLongVector(0)[row], column.getLongVector(1)[row], data, start, end)
          ? 1
          : 0;
    }
    if (kind == Kind.STRING) {
      int offset = column.getOffsets()[row];
      if (!Arrays.equals(
          data, start, end, column.getData(), offset, offset + column.getLength(row))) {
        return 0;
      }
      for (int index = start; index < end; index++) {
        if (data[index] < ' ' || data[index] == '"' || data[index] == '\\') {
          return 1;
        }
      }
      return 0b111;
    }
    if (!ColumnWriter.isInteger(kind) || column.getLong(row) < 0) {
      return 0;
    }
    long remaining = column.getLong(row);
    for (int index = end - 1; index >= start && data[index] == '0' + remaining % 10; index--) {
      remaining /= 10;
      if (remaining == 0) {
        return index == start ? 1 : 0;
      }
    }
    return 0;
  }

  private static String escapeNonAscii(String text) {
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < 0x80) {
        escaped.append(character);
      } else {
        escaped.append("\\u").append(HexFormat.of().toHexDigits(character));
      }
    }
    return escaped.toString();
  }

  private static byte[] encodeText(Object value) {
    return value.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns whether the bytes are what {@link java.util.UUID#toString} gives for those bits. */
  private static boolean isUuidText(long highBits, long lowBits, byte[] data, int start, int end) {
    return end - start == UUID_LENGTH
        && data[start + 8] == '-'
        && data[start + 13] == '-'
        && data[start + 18] == '-'
        && data[start + 23] == '-'
        && isHexText(highBits >>> 32, data, start, 8)
        && isHexText(highBits >>> 16, data, start + 9, 4)
        && isHexText(highBits, data, start + 14, 4)
        && isHexText(lowBits >>> 48, data, start + 19, 4)
        && isHexText(lowBits, data, start + 24, 12);
  }

  private static boolean isHexText(long bits, byte[] data, int start, int digitCount) {
    int difference = 0;
    for (int index = 0; index < digitCount; index++) {
      int digit = (int) (bits >>> (4 * (digitCount - 1 - index))) & 0xf;
      difference |= data[start + index] ^ HEX_DIGITS[digit];
    }
    return difference == 0;
  }
}
