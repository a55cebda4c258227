package io.epochlog.connector.format;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.epochlog.connector.text.UuidText;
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
      return UuidText.isCanonical(
              column.getLongVector(0)[row], column.getLongVector(1)[row], data, start, end - start)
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
}
