package io.epochlog.connector.sqlite;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.ExactNumbers;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.ShortestDecimals;
import io.epochlog.core.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the values of one column, and refuses those that its type affinity would alter. */
final class SqliteValues {
  private static final int REAL_DIGIT_COUNT = 15;
  private static final long MAX_EXACT_REAL_INTEGER = 1L << 53;

  /** SQLite's conversion of text to a number ignores whatever follows a NUL character. */
  private static final Pattern NUMBER_PATTERN =
      Pattern.compile("\\s*+[+-]?(\\d++\\.?+\\d*+|\\.\\d++)([eE][+-]?\\d++)?\\s*+(?s:\\x00.*+)?");

  private static final Pattern CANONICAL_INTEGER_PATTERN = Pattern.compile("0|-?[1-9]\\d{0,14}");

  private final TimestampFormatter timestamps = new TimestampFormatter();
  private final ColumnMapping column;
  private final Affinity affinity;
  private final boolean isFloat;
  private final boolean isSummed;

  private enum Affinity {
    NUMERIC,
    TEXT,
    BLOB,
    REAL
  }

  SqliteValues(ColumnMapping column, boolean isSummed) {
    this.isSummed = isSummed;
    Kind kind = column.source().type().kind();
    this.isFloat = kind == Kind.FLOAT32 || kind == Kind.FLOAT64;
    this.column = column;
    this.affinity = getAffinity(column.target().typeName().toUpperCase(Locale.ROOT));
  }

  boolean keepsNonFinite() {
    return (isFloat || isSummedText()) && column.keepsNonFinite();
  }

  boolean storesText() {
    return affinity == Affinity.TEXT;
  }

  RejectedRowException createError(String description) {
    return column.createConversionError(description);
  }

  /** Returns the number that a REAL of this column stands for, as {@link #convertSum} stores it. */
  BigDecimal readReal(double value) {
    boolean isLong = value == Math.rint(value) && Math.abs(value) <= 0x1p63;
    return isLong
        ? new BigDecimal(value)
        : ShortestDecimals.convertDouble(value).stripTrailingZeros();
  }

  /** Returns {@code sum} as a Long, Double or String that the column keeps exactly. */
  Object convertSum(BigDecimal sum) throws RejectedRowException {
    if (isFloat && Double.isInfinite(sum.doubleValue())) {
      throw createError("a sum beyond the range of float64");
    }
    if (affinity == Affinity.TEXT) {
      return sum.toPlainString();
    }
    if (isFloat && readReal(sum.doubleValue()).compareTo(sum) == 0) {
      return sum.doubleValue();
    }
    boolean needsText = !ExactNumbers.fitsLong(sum) && !fitsReal(sum);
    return affinity == Affinity.BLOB && needsText
        ? sum.toPlainString()
        : convertNumber(sum, "the sum");
  }

  /** Returns a Long, Double, String or byte[], or null. */
  @Nullable Object convertValue(RowBuffer rows, int row) throws SQLException {
    ColumnVector values = rows.getColumn(column.bufferIndex());
    if (values.isNull(row)) {
      return null;
    }
    BigDecimal wideSum = rows.findWideSum(column.bufferIndex(), row);
    if (wideSum != null) {
      // It only reaches ExactAddFunction.
      return wideSum.toPlainString();
    }
    if (isSummed && isFloat) {
      boolean isFloat32 = column.source().type().kind() == Kind.FLOAT32;
      double value = isFloat32 ? values.getFloat(row) : values.getDouble(row);
      if (Double.isFinite(value)
          && Math.abs(value) > (isFloat32 ? 0x1p24 : 0x1p53)
          && Math.abs(value) <= (isFloat32 ? Float.MAX_VALUE : 0x1p63)) {
        // A sum adds the shortest decimal form, whereas readReal would return the exact integer.
        return isFloat32 ? Float.toString((float) value) : Double.toString(value);
      }
    }
    return switch (column.source().type().kind()) {
      case BOOLEAN, INT8, INT16, INT32, INT64 -> convertInteger(values.getLong(row));
      case FLOAT32 -> convertFloat(values.getFloat(row));
      case FLOAT64 -> convertDouble(values.getDouble(row));
      case DECIMAL -> convertDecimal(values.getDecimal(row));
      case STRING, JSON -> isSummed ? values.getString(row) : convertText(values.getString(row));
      case BYTES -> values.getBytes(row);
      case UUID -> values.getUuid(row).toString();
      case DATE -> values.getDate(row).toString();
      case TIMESTAMP -> timestamps.formatTimestamp(values.getLong(row));
    };
  }

  /** Returns whether {@link #convertLegacyFloat} differs from {@link #convertValue}. */
  boolean hasLegacyFloat(RowBuffer rows, int row) {
    float value = rows.getColumn(column.bufferIndex()).getFloat(row);
    return value == Math.rint(value) && Double.parseDouble(Float.toString(value)) != value;
  }

  /** Returns a float32 in its shortest decimal form, as release 0.1.0 stored even a large one. */
  @Nullable Object convertLegacyFloat(RowBuffer rows, int row) throws SQLException {
    ColumnVector values = rows.getColumn(column.bufferIndex());
    return values.isNull(row)
        ? null
        : convertDouble(Double.parseDouble(Float.toString(values.getFloat(row))));
  }

  private Object convertInteger(long value) throws SQLException {
    return affinity == Affinity.REAL
            && (value > MAX_EXACT_REAL_INTEGER || value < -MAX_EXACT_REAL_INTEGER)
        ? convertNumber(BigDecimal.valueOf(value), "the integer")
        : value;
  }

  private Object convertDouble(double value) throws SQLException {
    if (affinity == Affinity.TEXT || (keepsNonFinite() && Double.isNaN(value))) {
      return Double.toString(value);
    }
    if (Double.isNaN(value)) {
      throw createError("a float that is not a number, for which SQLite stores null");
    }
    return value;
  }

  /** The shortest decimal form keeps 0.1 from reading as 0.10000000149, but alters an integer. */
  private Object convertFloat(float value) throws SQLException {
    return convertDouble(
        value == Math.rint(value) ? value : Double.parseDouble(Float.toString(value)));
  }

  private Object convertDecimal(BigDecimal value) throws SQLException {
    return convertsNumericText() ? convertNumber(value, "the decimal") : value.toPlainString();
  }

  private Object convertNumber(BigDecimal value, String description) throws RejectedRowException {
    if (affinity != Affinity.REAL && ExactNumbers.fitsLong(value)) {
      return value.longValue();
    }
    if (!fitsReal(value)) {
      throw createError(description + " without rounding; a TEXT column keeps every digit");
    }
    return value.doubleValue();
  }

  private static boolean fitsReal(BigDecimal value) {
    return ExactNumbers.fitsDouble(value)
        && (ExactNumbers.fitsLong(value)
            || value.stripTrailingZeros().precision() <= REAL_DIGIT_COUNT);
  }

  private String convertText(String value) throws SQLException {
    if (convertsNumericText()
        && NUMBER_PATTERN.matcher(value).matches()
        && (affinity == Affinity.REAL || !CANONICAL_INTEGER_PATTERN.matcher(value).matches())) {
      throw createError("text that SQLite would convert to a number");
    }
    return value;
  }

  private boolean isSummedText() {
    return isSummed && column.source().type().isVariableWidth();
  }

  private boolean convertsNumericText() {
    return affinity == Affinity.NUMERIC || affinity == Affinity.REAL;
  }

  /** Applies the rules of sqlite.org/datatype3.html. INTEGER stores values as NUMERIC does. */
  private static Affinity getAffinity(String typeName) {
    if (typeName.contains("INT")) {
      return Affinity.NUMERIC;
    }
    if (Stream.of("CHAR", "CLOB", "TEXT").anyMatch(typeName::contains)) {
      return Affinity.TEXT;
    }
    if (typeName.isEmpty() || typeName.contains("BLOB")) {
      return Affinity.BLOB;
    }
    return Stream.of("REAL", "FLOA", "DOUB").anyMatch(typeName::contains)
        ? Affinity.REAL
        : Affinity.NUMERIC;
  }
}
