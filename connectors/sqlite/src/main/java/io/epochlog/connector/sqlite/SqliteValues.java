package io.epochlog.connector.sqlite;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.core.row.ColumnVector;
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
  private final boolean isSummed;

  private enum Affinity {
    NUMERIC,
    TEXT,
    BLOB,
    REAL
  }

  SqliteValues(ColumnMapping column, boolean isSummed) {
    this.isSummed = isSummed;
    this.column = column;
    this.affinity = getAffinity(column.target().typeName().toUpperCase(Locale.ROOT));
  }

  static boolean fitsReal(BigDecimal value) {
    return value.stripTrailingZeros().precision() <= REAL_DIGIT_COUNT;
  }

  boolean hasTextAffinity() {
    return affinity == Affinity.TEXT;
  }

  /** Returns a Long, Double, String or byte[], or null. */
  @Nullable Object convertValue(RowBuffer rows, int row) throws SQLException {
    ColumnVector values = rows.getColumn(column.bufferIndex());
    if (values.isNull(row)) {
      return null;
    }
    return switch (column.source().type().kind()) {
      case BOOLEAN, INT8, INT16, INT32, INT64 -> convertInteger(values.getLong(row));
      // The shortest decimal form keeps 0.1 from reading as 0.10000000149.
      case FLOAT32 -> convertDouble(Double.parseDouble(Float.toString(values.getFloat(row))));
      case FLOAT64 -> convertDouble(values.getDouble(row));
      case DECIMAL -> convertDecimal(values.getDecimal(row));
      case STRING, JSON -> convertText(values.getString(row));
      case BYTES -> values.getBytes(row);
      case UUID -> values.getUuid(row).toString();
      case DATE -> values.getDate(row).toString();
      case TIMESTAMP -> timestamps.formatTimestamp(values.getLong(row));
    };
  }

  private Object convertInteger(long value) throws SQLException {
    if (affinity == Affinity.REAL
        && (value > MAX_EXACT_REAL_INTEGER || value < -MAX_EXACT_REAL_INTEGER)) {
      throw column.createConversionError(value);
    }
    return value;
  }

  private Object convertDouble(double value) throws SQLException {
    if (isSummed && !Double.isFinite(value)) {
      // Opposite infinities would add up to NaN, and so reset the sum to null.
      throw column.createConversionError(value);
    }
    if (hasTextAffinity()) {
      return Double.toString(value);
    }
    if (Double.isNaN(value)) {
      // SQLite would store null.
      throw column.createConversionError(value);
    }
    return value;
  }

  private Object convertDecimal(BigDecimal value) throws SQLException {
    if (!convertsNumericText()) {
      return value.toPlainString();
    }
    if (value.stripTrailingZeros().scale() <= 0 && value.toBigInteger().bitLength() < Long.SIZE) {
      return convertInteger(value.longValue());
    }
    if (!fitsReal(value)) {
      throw column.createConversionError(value);
    }
    return value.doubleValue();
  }

  private String convertText(String value) throws SQLException {
    if (convertsNumericText()
        && NUMBER_PATTERN.matcher(value).matches()
        && !CANONICAL_INTEGER_PATTERN.matcher(value).matches()) {
      throw column.createConversionError("text that SQLite would convert to a number");
    }
    return value;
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
