package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser.RawValueDecoder;
import io.epochlog.connector.text.JsonText;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.Base64;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads the JSON encodings that Kafka Connect and Debezium give to decimals, times and JSON. */
final class ConnectValues {
  private static final int MAX_STRUCTURE_BYTES = 4096;

  private final Schema schema;
  private final DebeziumOptions options;
  private final ColumnWriter writer;

  ConnectValues(Schema schema, RecordFormat format) {
    this.schema = schema;
    options = format.getDebezium();
    writer = new ColumnWriter(schema, format);
  }

  /** Returns the decoder of a field of {@code type}, or null if the rules of plain JSON apply. */
  @Nullable RawValueDecoder findDecoder(int column, LogicalType type) {
    return switch (type.category()) {
      case NONE -> null;
      case JSON -> writer.getKind(column) == Kind.JSON ? this::decodeJsonText : null;
      case VARIABLE_DECIMAL -> this::decodeVariableDecimal;
      case DECIMAL ->
          (row, _, json, start, end) -> {
            if (json[start] == '"') {
              setBase64Decimal(row, column, JsonText.unquoteString(json, start, end), type.scale());
            }
            return json[start] == '"';
          };
      case DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP ->
          (row, _, json, start, end) -> {
            Long count = parseCount(json, start, end);
            if (count != null) {
              writer.setInteger(row, column, count, type);
            }
            return count != null;
          };
    };
  }

  /** Like {@link #findDecoder}, where only the column's type and the options are known. */
  @Nullable RawValueDecoder findSchemalessDecoder(int column) {
    Integer scale = options.scalesByColumn().get(schema.getColumn(column).name());
    if (scale != null) {
      return findDecoder(column, LogicalType.createDecimal(scale));
    }
    return switch (writer.getKind(column)) {
      case DATE -> findDecoder(column, LogicalType.DATE);
      case JSON -> findDecoder(column, LogicalType.JSON);
      case DECIMAL -> this::decodeUndeclaredDecimal;
      case BYTES -> findHexDecoder();
      case TIMESTAMP -> ConnectValues::rejectInfiniteTimestamp;
      default -> null;
    };
  }

  /** Like {@link #findDecoder}, for a field whose Kafka Connect type is {@code string}. */
  @Nullable RawValueDecoder findStringDecoder(int column, LogicalType type) {
    return writer.getKind(column) == Kind.BYTES ? findHexDecoder() : findDecoder(column, type);
  }

  /** The output of {@code binary.handling.mode=hex} is also valid base64. */
  private @Nullable RawValueDecoder findHexDecoder() {
    Boolean hasHexBytes = options.hasHexBytes();
    if (hasHexBytes != null) {
      return hasHexBytes ? ConnectValues::decodeHexBytes : null;
    }
    return (_, _, json, start, end) -> {
      if (json[start] == '"' && end - start > 2 && isLowercaseHex(json, start + 1, end - 1)) {
        throw new InputException(
            "the value is both hexadecimal and base64; set %s to true if the connector has binary.handling.mode=hex, and otherwise to false"
                .formatted(DebeziumOptions.HEX_BYTES));
      }
      return false;
    };
  }

  private static @Nullable Long parseCount(byte[] json, int start, int end) {
    return end - start > 20 ? null : Longs.tryParse(new String(json, start, end - start, UTF_8));
  }

  private static boolean rejectInfiniteTimestamp(
      RowBuilder row, int column, byte[] json, int start, int end) {
    Long count = parseCount(json, start, end);
    if (count != null) {
      ColumnWriter.checkFinite(count, /* isDate= */ false);
    }
    return false;
  }

  private static boolean isLowercaseHex(byte[] text, int start, int end) {
    int index = start;
    while (index < end && "0123456789abcdef".indexOf(text[index]) >= 0) {
      index++;
    }
    return index == end;
  }

  private static boolean decodeHexBytes(
      RowBuilder row, int column, byte[] json, int start, int end) {
    if (json[start] != '"') {
      return false;
    }
    byte[] value;
    try {
      value = HexFormat.of().parseHex(new String(json, start + 1, end - start - 2, UTF_8));
    } catch (IllegalArgumentException e) {
      throw InputException.createMismatch("pairs of hexadecimal digits");
    }
    row.setBytes(column, value, 0, value.length);
    return true;
  }

  private boolean decodeJsonText(RowBuilder row, int column, byte[] json, int start, int end) {
    if (json[start] != '"') {
      return false;
    }
    byte[] text = JsonText.unquoteString(json, start, end);
    writer.setText(row, column, text, 0, text.length);
    return true;
  }

  /** A string such as "1234" is both a number and base64, whereas base64 has no point. */
  private boolean decodeUndeclaredDecimal(
      RowBuilder row, int column, byte[] json, int start, int end) {
    if (json[start] == '"'
        && !options.hasDecimalStrings()
        && IntStream.range(start, end).noneMatch(index -> json[index] == '.')) {
      throw new InputException(
          "without a schema the encoding is ambiguous; set debezium.decimal_scale: {%s: SCALE} to the source column's scale, or debezium.decimal_strings: true if the connector has decimal.handling.mode=string"
              .formatted(schema.getColumn(column).name()));
    }
    return decodeVariableDecimal(row, column, json, start, end);
  }

  private boolean decodeVariableDecimal(
      RowBuilder row, int column, byte[] json, int start, int end) {
    if (json[start] != '{' || end - start > MAX_STRUCTURE_BYTES) {
      return false;
    }
    JsonNode parts;
    try {
      parts = JsonMapper.shared().readTree(json, start, end - start);
    } catch (JacksonException e) {
      return false;
    }
    if (parts.size() != 2 || !parts.path("scale").isInt() || !parts.path("value").isString()) {
      return false;
    }
    setBase64Decimal(
        row, column, parts.path("value").asString().getBytes(UTF_8), parts.path("scale").asInt());
    return true;
  }

  private void setBase64Decimal(RowBuilder row, int column, byte[] base64, int scale) {
    byte[] unscaled;
    try {
      unscaled = Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw InputException.createMismatch("a decimal in base64");
    }
    writer.setDecimal(row, column, ColumnWriter.decodeDecimal(unscaled, 0, unscaled.length, scale));
  }
}
