package io.epochlog.core.schema;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The type of a column.
 *
 * @param precision total decimal digits; 0 unless {@code kind} is {@code DECIMAL}
 * @param scale decimal digits after the point; 0 unless {@code kind} is {@code DECIMAL}
 */
public record ColumnType(Kind kind, int precision, int scale) {
  public static final int MAX_DECIMAL_PRECISION = 38;

  /** The largest precision whose unscaled values fit one 64-bit long vector. */
  public static final int MAX_SINGLE_LONG_VECTOR_PRECISION = 18;

  public static final ColumnType BOOLEAN = new ColumnType(Kind.BOOLEAN, 0, 0);
  public static final ColumnType INT8 = new ColumnType(Kind.INT8, 0, 0);
  public static final ColumnType INT16 = new ColumnType(Kind.INT16, 0, 0);
  public static final ColumnType INT32 = new ColumnType(Kind.INT32, 0, 0);
  public static final ColumnType INT64 = new ColumnType(Kind.INT64, 0, 0);
  public static final ColumnType FLOAT32 = new ColumnType(Kind.FLOAT32, 0, 0);
  public static final ColumnType FLOAT64 = new ColumnType(Kind.FLOAT64, 0, 0);
  public static final ColumnType STRING = new ColumnType(Kind.STRING, 0, 0);
  public static final ColumnType BYTES = new ColumnType(Kind.BYTES, 0, 0);
  public static final ColumnType UUID = new ColumnType(Kind.UUID, 0, 0);
  public static final ColumnType DATE = new ColumnType(Kind.DATE, 0, 0);
  public static final ColumnType TIMESTAMP = new ColumnType(Kind.TIMESTAMP, 0, 0);
  public static final ColumnType JSON = new ColumnType(Kind.JSON, 0, 0);

  private static final Pattern DECIMAL_PATTERN =
      Pattern.compile("decimal\\s*\\(\\s*(\\d{1,9})\\s*(?:,\\s*(\\d{1,9})\\s*)?\\)");

  /** A type without its parameters. Each comment gives the representation in a row batch. */
  public enum Kind {
    /** One long vector: 0 or 1. */
    BOOLEAN(1),
    /** One long vector, sign-extended. */
    INT8(1),
    /** One long vector, sign-extended. */
    INT16(2),
    /** One long vector, sign-extended. */
    INT32(4),
    /** One long vector. */
    INT64(8),
    /** One long vector: the IEEE 754 bits, zero-extended. */
    FLOAT32(4),
    /** One long vector: the IEEE 754 bits. */
    FLOAT64(8),
    /**
     * The unscaled value in two's complement: one long vector up to 18 digits, otherwise high and
     * low.
     */
    DECIMAL(8),
    /** Variable width, UTF-8. */
    STRING(0),
    /** Variable width. */
    BYTES(0),
    /** Two long vectors: the most and the least significant bits. */
    UUID(8),
    /** One long vector: days since 1970-01-01, within 32 bits. */
    DATE(4),
    /** One long vector: microseconds since 1970-01-01T00:00Z. */
    TIMESTAMP(8),
    /** Variable width, UTF-8 JSON text. */
    JSON(0);

    private final int vectorBytes;

    Kind(int vectorBytes) {
      this.vectorBytes = vectorBytes;
    }

    private String getTypeName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Validates the precision and the scale. */
  public ColumnType {
    if (kind != Kind.DECIMAL && (precision != 0 || scale != 0)) {
      throw new IllegalArgumentException(kind.getTypeName() + " takes no precision or scale");
    }
    if (kind == Kind.DECIMAL
        && (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale < 0 || scale > precision)) {
      throw new IllegalArgumentException(
          "decimal(%d,%d): precision must be 1 to %d, and scale 0 to precision"
              .formatted(precision, scale, MAX_DECIMAL_PRECISION));
    }
  }

  /** Returns the type {@code decimal(precision,scale)}. */
  public static ColumnType createDecimal(int precision, int scale) {
    return new ColumnType(Kind.DECIMAL, precision, scale);
  }

  /**
   * Parses a job file's type name, such as {@code int64} or {@code decimal(12,2)}, in any case.
   *
   * @throws IllegalArgumentException if {@code text} names no type
   */
  public static ColumnType parse(String text) {
    String typeName = text.strip().toLowerCase(Locale.ROOT);
    Matcher decimal = DECIMAL_PATTERN.matcher(typeName);
    if (decimal.matches()) {
      int scale = decimal.group(2) == null ? 0 : Integer.parseInt(decimal.group(2));
      return createDecimal(Integer.parseInt(decimal.group(1)), scale);
    }
    for (Kind kind : Kind.values()) {
      if (kind != Kind.DECIMAL && kind.getTypeName().equals(typeName)) {
        return new ColumnType(kind, 0, 0);
      }
    }
    String typeNames =
        Arrays.stream(Kind.values())
            .map(kind -> kind == Kind.DECIMAL ? "decimal(p,s)" : kind.getTypeName())
            .collect(Collectors.joining(", "));
    throw new IllegalArgumentException(
        "unknown column type \"" + text + "\"; expected one of " + typeNames);
  }

  /** Returns whether values are integers, floats or decimals. */
  public boolean isNumber() {
    return switch (kind) {
      case INT8, INT16, INT32, INT64, FLOAT32, FLOAT64, DECIMAL -> true;
      default -> false;
    };
  }

  /** Returns whether the type is float32 or float64. */
  public boolean isFloat() {
    return kind == Kind.FLOAT32 || kind == Kind.FLOAT64;
  }

  /** Returns whether the type is date or timestamp. */
  public boolean isTemporal() {
    return kind == Kind.DATE || kind == Kind.TIMESTAMP;
  }

  /** Returns whether values are byte sequences: string, bytes or json. */
  public boolean isVariableWidth() {
    return kind.vectorBytes == 0;
  }

  /**
   * Returns the number of 64-bit long vectors per value: 0 for variable width, otherwise 1 or 2.
   */
  public int getLongVectorCount() {
    if (kind == Kind.UUID || precision > MAX_SINGLE_LONG_VECTOR_PRECISION) {
      return 2;
    }
    return isVariableWidth() ? 0 : 1;
  }

  /** Returns the uncompressed size of a value, or 0 for variable width. */
  public int getFixedWidthBytes() {
    return kind.vectorBytes * getLongVectorCount();
  }

  /** Returns the name that {@link #parse} accepts. */
  @Override
  public String toString() {
    return kind == Kind.DECIMAL ? "decimal(" + precision + "," + scale + ")" : kind.getTypeName();
  }
}
