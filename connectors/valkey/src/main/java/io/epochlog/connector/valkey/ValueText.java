package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.ShortestDecimals;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.DoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text of values in keys and fields. */
final class ValueText {
  /** In ISO 8601, the year and the fraction of a second vary in width. */
  private static final Pattern TIME_PATTERN = Pattern.compile("([+-]?\\d{1,18})(-[^Z]*)");

  private ValueText() {}

  static byte @Nullable [] formatValue(ColumnVector column, int row) {
    if (column.isNull(row)) {
      return null;
    }
    return column.getDefinition().type().isVariableWidth()
        ? column.getBytes(row)
        : formatScalar(column, row).getBytes(UTF_8);
  }

  /** The result is empty if either text is not of {@code type}. */
  static OptionalInt compareValues(ColumnType type, byte[] left, byte[] right) {
    if (type.isNumber()) {
      return NumberText.compareNumbers(left, right);
    }
    if (!type.isTemporal()) {
      return OptionalInt.of(Arrays.compareUnsigned(left, right));
    }
    Matcher leftParts = TIME_PATTERN.matcher(new String(left, ISO_8859_1));
    Matcher rightParts = TIME_PATTERN.matcher(new String(right, ISO_8859_1));
    if (!leftParts.lookingAt() || !rightParts.lookingAt()) {
      return OptionalInt.empty();
    }
    int yearOrder =
        Long.compare(Long.parseLong(leftParts.group(1)), Long.parseLong(rightParts.group(1)));
    return OptionalInt.of(
        yearOrder == 0 ? leftParts.group(2).compareTo(rightParts.group(2)) : yearOrder);
  }

  /**
   * Returns a number that has the order of the values of {@code type}, unless {@code value} is none
   * or is not finite.
   */
  static Optional<BigDecimal> parseVersion(ColumnType type, byte[] value) {
    String text = new String(value, UTF_8);
    try {
      if (type.equals(ColumnType.TIMESTAMP)) {
        Instant time = Instant.parse(text);
        return Optional.of(
            BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9)));
      }
      return Optional.of(
          type.equals(ColumnType.DATE)
              ? BigDecimal.valueOf(LocalDate.parse(text).toEpochDay())
              : new BigDecimal(text));
    } catch (NumberFormatException | DateTimeParseException e) {
      return Optional.empty();
    }
  }

  /** Returns the key columns of {@code schema} as a JSON object. */
  static String formatJsonKey(Schema schema, List<byte @Nullable []> values) {
    JsonObject object = new JsonObject();
    for (int index = 0; index < values.size(); index++) {
      Column column = schema.getColumn(schema.getKeyIndexes()[index]);
      byte[] value = values.get(index);
      object.add(column.name(), value == null ? null : convertToJson(column.type(), value));
    }
    return object.toString();
  }

  private static JsonPrimitive convertToJson(ColumnType type, byte[] value) {
    String text =
        type.equals(ColumnType.BYTES)
            ? Base64.getEncoder().encodeToString(value)
            : new String(value, UTF_8);
    if (type.isNumber() && parseVersion(type, value).isPresent()) {
      return new JsonPrimitive(new BigDecimal(text));
    }
    return type.equals(ColumnType.BOOLEAN)
        ? new JsonPrimitive(Boolean.valueOf(text))
        : new JsonPrimitive(text);
  }

  private static String formatScalar(ColumnVector column, int row) {
    return switch (column.getDefinition().type().kind()) {
      case INT8, INT16, INT32, INT64 -> Long.toString(column.getLong(row));
      case FLOAT32 ->
          formatFloat(column.getFloat(row), value -> ShortestDecimals.convertFloat((float) value));
      case FLOAT64 -> formatFloat(column.getDouble(row), ShortestDecimals::convertDouble);
      case DECIMAL -> column.getDecimal(row).toPlainString();
      default -> String.valueOf(column.getObject(row));
    };
  }

  static String formatFloat(double value, DoubleFunction<BigDecimal> convertValue) {
    if (!Double.isFinite(value)) {
      return Double.toString(value);
    }
    return Double.compare(value, -0.0) == 0
        ? "-0"
        : convertValue.apply(value).stripTrailingZeros().toPlainString();
  }
}
