package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.NumberParser;
import io.epochlog.connector.text.TimeOptions;
import io.epochlog.connector.text.ValueParser;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Sets columns from typed values, by one set of rules for all formats. A value whose type does not
 * suit its column throws {@link InputException}. Not thread-safe.
 */
final class ColumnWriter {
  /** These bound the cost of rescaling. The widest column takes 16 bytes. */
  private static final int MAX_DECIMAL_BYTES = 512;

  private static final int MAX_DECIMAL_SCALE = 20_000;

  /** Debezium's stand-ins for PostgreSQL's infinite timestamps are beyond this, in every unit. */
  static final long MAX_FINITE_COUNT = 9_223_372_036_000_000_000L;

  /** PostgreSQL's first and last dates. Debezium encodes infinite dates as days outside them. */
  static final long MIN_FINITE_EPOCH_DAY = -2_440_588;

  static final long MAX_FINITE_EPOCH_DAY = 2_145_042_905;

  private final Schema schema;
  private final Kind[] kinds;
  private final TimeOptions times;
  private final boolean hasEnvelope;
  private final ValueParser values;
  private final UnavailableValues unavailableValues;

  ColumnWriter(Schema schema, RecordFormat format) {
    this.schema = schema;
    kinds = schema.columns().stream().map(column -> column.type().kind()).toArray(Kind[]::new);
    times = format.getMapping().times();
    hasEnvelope = format.hasEnvelope();
    values = new ValueParser(schema, times, format.getConventions(), NumberParser.JSON);
    unavailableValues = format.getDebezium().unavailableValues();
  }

  /** Returns the decimal whose unscaled value is {@code data[start, end)} in two's complement. */
  static BigDecimal decodeDecimal(byte[] data, int start, int end, int scale) {
    if (start == end
        || end - start > MAX_DECIMAL_BYTES
        || Math.abs((long) scale) > MAX_DECIMAL_SCALE) {
      throw InputException.createMismatch(
          "a decimal of 1 to %d bytes and a scale of at most %d"
              .formatted(MAX_DECIMAL_BYTES, MAX_DECIMAL_SCALE));
    }
    return new BigDecimal(new BigInteger(data, start, end - start), scale);
  }

  static InputException createTypeError(String actual) {
    return new InputException("got " + actual + ", which needs a column of another type");
  }

  Schema getSchema() {
    return schema;
  }

  Kind getKind(int column) {
    return kinds[column];
  }

  InputException addField(InputException error, int column) {
    return error.addField(schema.getColumn(column));
  }

  void setBoolean(RowBuilder row, int column, boolean value) {
    if (kinds[column] != Kind.BOOLEAN) {
      throw createTypeError("a boolean");
    }
    row.setBoolean(column, value);
  }

  void setInteger(RowBuilder row, int column, long value, LogicalType type) {
    Kind kind = kinds[column];
    if (isInteger(kind)) {
      if (hasEnvelope && type.category() != LogicalType.Category.NONE) {
        checkFinite(value, type.category() == LogicalType.Category.DATE);
      }
      row.setLong(column, value);
    } else if (type.category() != LogicalType.Category.NONE) {
      setTemporal(row, column, value, type);
    } else if (kind == Kind.TIMESTAMP) {
      values.setNumericTimestamp(row, column, value);
    } else if (kind == Kind.DECIMAL) {
      row.setDecimal(column, BigDecimal.valueOf(value));
    } else if (kind == Kind.FLOAT32) {
      row.setFloat(column, (float) value);
    } else if (kind == Kind.FLOAT64) {
      row.setDouble(column, (double) value);
    } else {
      throw createTypeError("an integer");
    }
  }

  void setFloating(RowBuilder row, int column, double value) {
    float narrow = (float) value;
    if (kinds[column] == Kind.FLOAT64) {
      row.setDouble(column, value);
    } else if (kinds[column] != Kind.FLOAT32) {
      throw createTypeError("a floating-point number");
    } else if (narrow != value && (narrow == 0 || Float.isInfinite(narrow))) {
      throw InputException.createMismatch("a number within range");
    } else {
      row.setFloat(column, narrow);
    }
  }

  void setDecimal(RowBuilder row, int column, BigDecimal value) {
    Kind kind = kinds[column];
    if (kind == Kind.DECIMAL) {
      row.setDecimal(column, value);
    } else if (isInteger(kind)
        || kind == Kind.FLOAT32
        || kind == Kind.FLOAT64
        || kind == Kind.JSON) {
      byte[] text = value.toString().getBytes(UTF_8);
      values.parseValue(row, column, text, 0, text.length);
    } else {
      throw createTypeError("a decimal");
    }
  }

  /** Sets a column from a string. A json column needs a string that holds JSON text. */
  void setText(RowBuilder row, int column, byte[] utf8, int start, int end) {
    switch (kinds[column]) {
      case STRING, UUID, DATE, TIMESTAMP, DECIMAL -> {}
      case JSON -> unavailableValues.checkValue(utf8, start, end);
      default -> throw createTypeError("a string");
    }
    values.parseValue(row, column, utf8, start, end);
  }

  /** Sets a column of any type from a key or a header. A bytes column takes it as it is. */
  void setUntypedText(RowBuilder row, int column, byte[] data, int start, int end) {
    if (kinds[column] == Kind.BYTES) {
      row.setBytes(column, data, start, end - start);
    } else {
      parseText(row, column, data, start, end);
    }
  }

  /** Sets a column of any type from its spelling in a text file. */
  void parseText(RowBuilder row, int column, byte[] utf8, int start, int end) {
    values.parseValue(row, column, utf8, start, end);
  }

  void setBinary(RowBuilder row, int column, byte[] data, int start, int end, LogicalType type) {
    if (type.category() == LogicalType.Category.DECIMAL) {
      setDecimal(row, column, decodeDecimal(data, start, end, type.scale()));
    } else if (kinds[column] == Kind.BYTES) {
      row.setBytes(column, data, start, end - start);
    } else if (kinds[column] == Kind.UUID && end - start == 2 * Long.BYTES) {
      ByteBuffer bits = ByteBuffer.wrap(data);
      row.setUuid(column, bits.getLong(start), bits.getLong(start + Long.BYTES));
    } else {
      throw createTypeError((end - start) + " bytes");
    }
  }

  static boolean isInteger(Kind kind) {
    return kind == Kind.INT64 || kind == Kind.INT32 || kind == Kind.INT16 || kind == Kind.INT8;
  }

  /** Throws if {@code count} is Debezium's encoding of an infinite date or timestamp. */
  static void checkFinite(long count, boolean isDate) {
    if (isDate && (count < MIN_FINITE_EPOCH_DAY || count > MAX_FINITE_EPOCH_DAY)) {
      throw InputException.createMismatch("a finite date");
    }
    if (count > MAX_FINITE_COUNT || count < -MAX_FINITE_COUNT) {
      throw InputException.createMismatch("a finite time");
    }
  }

  private void setTemporal(RowBuilder row, int column, long count, LogicalType type) {
    Kind expectedKind =
        switch (type.category()) {
          case DATE -> Kind.DATE;
          case TIME -> Kind.STRING;
          default -> Kind.TIMESTAMP;
        };
    if (kinds[column] != expectedKind) {
      throw createTypeError(type.describeType());
    }
    checkFinite(count, expectedKind == Kind.DATE);
    switch (type.category()) {
      case DATE -> row.setLong(column, count);
      case TIME -> row.setString(column, formatTime(times.convertToMicros(count, type.unit())));
      case LOCAL_TIMESTAMP ->
          row.setLong(column, times.convertLocalMicros(times.convertToMicros(count, type.unit())));
      default -> row.setLong(column, times.convertToMicros(count, type.unit()));
    }
  }

  private static String formatTime(long micros) {
    long microsPerDay = TimeUnit.DAYS.toMicros(1);
    if (micros < 0 || micros > microsPerDay) {
      throw InputException.createMismatch("a time of day");
    }
    return micros == microsPerDay
        ? "24:00:00"
        : DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(micros * 1000));
  }
}
