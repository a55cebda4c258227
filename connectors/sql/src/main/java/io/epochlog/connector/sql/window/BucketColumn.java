package io.epochlog.connector.sql.window;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.GroupReading;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.Statistic;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.ShortestDecimals;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A column of a windowed query outside its key. Element 0 of a bucket is its start, and the others
 * are the values of such columns.
 *
 * @param inputIndex its index in the query's output
 * @param index its element of a bucket; beyond the last for a statistic, which has no state
 * @param operandIndex for a sum, the element that counts its values; for an ordered value, that of
 *     its order; otherwise 0
 * @param statistic its indexes are those of a bucket's elements
 */
public record BucketColumn(
    Column column,
    MergeFunction function,
    boolean isSelected,
    int inputIndex,
    int index,
    int operandIndex,
    Optional<Statistic> statistic) {
  /** Returns whether a bucket holds a number. Booleans, dates and timestamps are integers. */
  public boolean isNumeric() {
    ColumnType type = column.type();
    return function.isAdditive() || !(type.isVariableWidth() || type.equals(ColumnType.UUID));
  }

  /** Returns the element for one row: null, a String, a BigDecimal, or a non-finite Double. */
  @Nullable Object readValue(RowBatch rows, int row) {
    ColumnVector values = rows.getColumn(inputIndex);
    if (values.isNull(row)) {
      return null;
    }
    return switch (column.type().kind()) {
      case BOOLEAN, INT8, INT16, INT32, INT64, DATE, TIMESTAMP ->
          BigDecimal.valueOf(values.getLong(row));
      case FLOAT32 ->
          Float.isFinite(values.getFloat(row))
              ? ShortestDecimals.convertFloat(values.getFloat(row))
              : Double.valueOf(values.getFloat(row));
      case FLOAT64 ->
          Double.isFinite(values.getDouble(row))
              ? ShortestDecimals.convertDouble(values.getDouble(row))
              : Double.valueOf(values.getDouble(row));
      case DECIMAL -> values.getDecimal(row);
      case STRING, JSON -> parseValue(values.getString(row));
      case BYTES -> Base64.getEncoder().encodeToString(values.getBytes(row));
      case UUID -> values.getUuid(row).toString();
    };
  }

  /** Converts the text of an element. Throws {@link NumberFormatException} for a wrong one. */
  Object parseValue(String text) {
    return isNumeric() ? GroupValues.parseNumber(text) : text;
  }

  /** Returns this column's element of the union of two buckets. */
  @Nullable Object mergeValues(@Nullable Object[] left, @Nullable Object[] right) {
    Object first = left[index];
    Object second = right[index];
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return switch (function) {
      case COUNT, SUM -> addNumbers((Number) first, (Number) second);
      case MIN -> compareValues(first, second) <= 0 ? first : second;
      case MAX -> compareValues(first, second) >= 0 ? first : second;
      default ->
          compareValues(requireNonNull(left[operandIndex]), requireNonNull(right[operandIndex]))
                  >= 0
              ? first
              : second;
    };
  }

  /** Returns the result for a window's merged bucket, as {@link GroupReading} reports it. */
  @Nullable Object computeResult(@Nullable Object[] total) {
    if (statistic.isPresent()) {
      return statistic.get().computeValue(element -> Objects.toString(total[element], null));
    }
    Object value = total[index];
    if (function == MergeFunction.COUNT) {
      return value == null ? BigDecimal.ZERO : value;
    }
    if (function == MergeFunction.SUM) {
      return total[operandIndex] instanceof BigDecimal count && count.signum() != 0 ? value : null;
    }
    if (!(value instanceof BigDecimal number)) {
      return value;
    }
    return switch (column.type().kind()) {
      case BOOLEAN -> number.signum() != 0;
      case DATE -> LocalDate.ofEpochDay(number.longValue()).toString();
      case TIMESTAMP -> Instant.EPOCH.plus(number.longValue(), ChronoUnit.MICROS).toString();
      default -> number;
    };
  }

  private static Object addNumbers(Number left, Number right) {
    if (left instanceof BigDecimal first) {
      return right instanceof BigDecimal second ? first.add(second) : right;
    }
    return right instanceof Double second ? Double.valueOf(left.doubleValue() + second) : left;
  }

  private static int compareValues(Object left, Object right) {
    if (left instanceof String text) {
      return Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
    }
    if (left instanceof BigDecimal first && right instanceof BigDecimal second) {
      return first.compareTo(second);
    }
    // A finite number may round to infinity, so it counts as zero.
    return Double.compare(
        left instanceof Double first ? first : 0, right instanceof Double second ? second : 0);
  }
}
