package io.epochlog.connector.postgres;

import com.google.common.math.LongMath;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.ColumnNames;
import io.epochlog.connector.sql.ExactNumbers;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Encodes a log column in the binary format of its target column. The server would round or
 * truncate some values silently; those are refused here. Pairs of equal types allocate nothing,
 * except for decimals of more than 18 digits, and jsonb.
 */
final class FieldEncoder {
  /** PostgreSQL counts from 2000-01-01. */
  private static final long EPOCH_DAYS = 10_957;

  private static final long EPOCH_MICROS = TimeUnit.DAYS.toMicros(EPOCH_DAYS);
  private static final int MICROSECOND_DIGITS = 6;
  private static final byte JSONB_VERSION = 1;
  private static final Pattern XML_ENCODING_PATTERN =
      Pattern.compile("(?i)<\\?xml\\s[^>]*?encoding\\s*=\\s*[\"'](?!utf-?8[\"'])");

  private final ColumnMapping column;
  private final ColumnType sourceType;
  private final PostgresType targetType;
  private final WireFormat format;
  private final boolean isInteger;
  private final long timestampUnitMicros;

  private enum WireFormat {
    BOOLEAN,
    INT16,
    INT32,
    INT64,
    FLOAT32,
    FLOAT64,
    NUMERIC,
    TEXT,
    JSONB,
    XML,
    BYTES,
    UUID,
    DATE,
    TIMESTAMP
  }

  FieldEncoder(ColumnMapping column, PostgresType targetType) throws SinkException {
    this.column = column;
    this.sourceType = column.source().type();
    this.targetType = targetType;
    isInteger =
        switch (sourceType.kind()) {
          case BOOLEAN, INT8, INT16, INT32, INT64 -> true;
          default -> false;
        };
    format = selectFormat();
    timestampUnitMicros =
        format == WireFormat.TIMESTAMP && targetType.modifier() >= 0
            ? LongMath.pow(10, MICROSECOND_DIGITS - targetType.modifier())
            : 1;
  }

  void encodeField(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    if (values.isNull(row)) {
      output.putNull();
      return;
    }
    switch (format) {
      case BOOLEAN -> output.beginField(1).put((byte) values.getLong(row));
      case INT16 -> output.beginField(2).putShort((short) getInteger(values, row, Short.SIZE));
      case INT32 -> output.beginField(4).putInt((int) getInteger(values, row, Integer.SIZE));
      case INT64 -> output.beginField(8).putLong(getInteger(values, row, Long.SIZE));
      case FLOAT32 -> output.beginField(4).putFloat(getFloat(values, row));
      case FLOAT64 -> output.beginField(8).putDouble(getDouble(values, row));
      case NUMERIC -> encodeNumeric(values, row, output);
      case TEXT, BYTES -> encodeText(values, row, output);
      case JSONB -> encodeJsonb(values, row, output);
      case XML -> encodeXml(values, row, output);
      case UUID -> encodeUuid(values, row, output);
      case DATE -> output.beginField(4).putInt(getDate(values, row));
      case TIMESTAMP -> output.beginField(8).putLong(getTimestamp(values, row));
    }
  }

  /** Encodes a sum, for which the target is numeric or an integer. */
  void encodeWideSum(BigDecimal sum, CopyBuffer output) throws SQLException {
    try {
      switch (format) {
        case INT16 -> output.beginField(2).putShort(sum.shortValueExact());
        case INT32 -> output.beginField(4).putInt(sum.intValueExact());
        case INT64 -> output.beginField(8).putLong(sum.longValueExact());
        default -> encodeDecimal(sum, output);
      }
    } catch (ArithmeticException e) {
      throw createConversionError();
    }
  }

  private WireFormat selectFormat() throws SinkException {
    Kind kind = sourceType.kind();
    boolean isNumber =
        isInteger || kind == Kind.DECIMAL || kind == Kind.FLOAT32 || kind == Kind.FLOAT64;
    boolean isText = kind == Kind.STRING || kind == Kind.JSON;
    if (targetType.isText()) {
      return requireSource(kind != Kind.BYTES, WireFormat.TEXT);
    }
    return switch (targetType.receiveFunction()) {
      case "boolrecv" -> requireSource(kind == Kind.BOOLEAN, WireFormat.BOOLEAN);
      case "int2recv" -> requireSource(isNumber, WireFormat.INT16);
      case "int4recv" -> requireSource(isNumber, WireFormat.INT32);
      case "int8recv" -> requireSource(isNumber, WireFormat.INT64);
      case "float4recv" -> requireSource(isNumber, WireFormat.FLOAT32);
      case "float8recv" -> requireSource(isNumber, WireFormat.FLOAT64);
      case "numeric_recv" -> requireSource(isNumber, WireFormat.NUMERIC);
      case "enum_recv", "json_recv" -> requireSource(isText, WireFormat.TEXT);
      case "xml_recv" -> requireSource(isText, WireFormat.XML);
      case "jsonb_recv" -> requireSource(isText, WireFormat.JSONB);
      case "bytearecv" -> requireSource(sourceType.isVariableWidth(), WireFormat.BYTES);
      case "uuid_recv" -> requireSource(kind == Kind.UUID || kind == Kind.STRING, WireFormat.UUID);
      case "date_recv" -> requireSource(kind == Kind.DATE, WireFormat.DATE);
      case "timestamp_recv", "timestamptz_recv" ->
          requireSource(kind == Kind.TIMESTAMP, WireFormat.TIMESTAMP);
      default -> throw createTypeError();
    };
  }

  private WireFormat requireSource(boolean isCompatible, WireFormat wireFormat)
      throws SinkException {
    if (!isCompatible) {
      throw createTypeError();
    }
    return wireFormat;
  }

  private SinkException createTypeError() {
    return new SinkException(
        SinkException.Kind.REJECTED,
        "column %s has type %s, which cannot hold the schema's type %s; change its type, or %s"
            .formatted(
                column.getSqlName(),
                column.target().typeName(),
                sourceType,
                ColumnNames.describeRenaming(column.source())),
        null);
  }

  private long getInteger(ColumnVector values, int row, int bitCount) throws SQLException {
    long value;
    try {
      value = isInteger ? values.getLong(row) : getExactDecimal(values, row).longValueExact();
    } catch (ArithmeticException e) {
      throw createConversionError();
    }
    int unusedBits = Long.SIZE - bitCount;
    if ((value << unusedBits) >> unusedBits != value) {
      throw createConversionError();
    }
    return value;
  }

  private float getFloat(ColumnVector values, int row) throws SQLException {
    if (sourceType.kind() == Kind.FLOAT32) {
      return values.getFloat(row);
    }
    double value = getDouble(values, row);
    float narrowed = (float) value;
    if (Double.compare(narrowed, value) != 0
        && (value == Math.rint(value) || Double.parseDouble(Float.toString(narrowed)) != value)) {
      throw createConversionError();
    }
    return narrowed;
  }

  private double getDouble(ColumnVector values, int row) throws SQLException {
    if (sourceType.kind() == Kind.FLOAT64) {
      return values.getDouble(row);
    }
    if (sourceType.kind() == Kind.FLOAT32) {
      return values.getFloat(row);
    }
    BigDecimal value = getDecimal(values, row);
    if (!ExactNumbers.fitsDouble(value)) {
      throw createConversionError();
    }
    return value.doubleValue();
  }

  /** The shortest decimal form of a large float is another integer than the float. */
  private BigDecimal getExactDecimal(ColumnVector values, int row) throws SQLException {
    BigDecimal shortest = getDecimal(values, row);
    return sourceType.kind() == Kind.DECIMAL ? shortest : new BigDecimal(getDouble(values, row));
  }

  private BigDecimal getDecimal(ColumnVector values, int row) throws SQLException {
    try {
      return switch (sourceType.kind()) {
        case DECIMAL -> values.getDecimal(row);
        case FLOAT32 -> new BigDecimal(Float.toString(values.getFloat(row)));
        case FLOAT64 -> BigDecimal.valueOf(values.getDouble(row));
        default -> BigDecimal.valueOf(values.getLong(row));
      };
    } catch (NumberFormatException e) {
      throw createConversionError();
    }
  }

  private void encodeNumeric(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    boolean isUnscaledLong =
        isInteger || (sourceType.kind() == Kind.DECIMAL && sourceType.getLaneCount() == 1);
    if (isUnscaledLong && sourceType.scale() <= targetType.getScale()) {
      output.putNumeric(values.getLong(row), sourceType.scale());
      return;
    }
    encodeDecimal(getDecimal(values, row), output);
  }

  private void encodeDecimal(BigDecimal value, CopyBuffer output) throws SQLException {
    if (value.scale() > targetType.getScale()
        && value.signum() != 0
        && value.stripTrailingZeros().scale() > targetType.getScale()) {
      throw createConversionError();
    }
    output.putNumeric(value);
  }

  private void encodeText(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    if (sourceType.isVariableWidth() && values.getLength(row) <= targetType.getMaxLength()) {
      int length = values.getLength(row);
      output.beginField(length).put(values.getData(), values.getOffsets()[row], length);
      return;
    }
    Object value = values.getObject(row);
    String text = value instanceof BigDecimal decimal ? decimal.toPlainString() : "" + value;
    int characterCount = text.codePointCount(0, text.length());
    if (characterCount > targetType.getMaxLength()) {
      throw column.createConversionError("text that is longer than its limit");
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.beginField(bytes.length).put(bytes);
  }

  private void encodeJsonb(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    int offset = values.getOffsets()[row];
    int length = values.getLength(row);
    if (!JsonKeys.hasUniqueKeys(values.getData(), offset, length)) {
      throw column.createConversionError(
          "invalid JSON, or an object with duplicate keys, which only the type json keeps");
    }
    output.beginField(1 + length).put(JSONB_VERSION).put(values.getData(), offset, length);
  }

  /** The server decodes the bytes, which are UTF-8, in the encoding that the document declares. */
  private void encodeXml(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    String text = values.getString(row);
    if (text.length() != values.getLength(row) && XML_ENCODING_PATTERN.matcher(text).lookingAt()) {
      throw column.createConversionError(
          "non-ASCII text that declares another encoding than UTF-8");
    }
    encodeText(values, row, output);
  }

  private void encodeUuid(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    if (sourceType.kind() == Kind.UUID) {
      output.beginField(16).putLong(values.getLane(0)[row]).putLong(values.getLane(1)[row]);
      return;
    }
    try {
      UUID uuid = UUID.fromString(values.getString(row));
      if (!uuid.toString().equalsIgnoreCase(values.getString(row))) {
        throw column.createConversionError("text that is not a UUID");
      }
      output
          .beginField(16)
          .putLong(uuid.getMostSignificantBits())
          .putLong(uuid.getLeastSignificantBits());
    } catch (IllegalArgumentException e) {
      throw column.createConversionError("text that is not a UUID");
    }
  }

  /** The server checks the range, but the least value would mean -infinity. */
  private int getDate(ColumnVector values, int row) throws SQLException {
    long days = values.getLong(row) - EPOCH_DAYS;
    if (days <= Integer.MIN_VALUE) {
      throw createConversionError();
    }
    return (int) days;
  }

  private long getTimestamp(ColumnVector values, int row) throws SQLException {
    long micros = values.getLong(row);
    if (micros <= Long.MIN_VALUE + EPOCH_MICROS
        || (timestampUnitMicros != 1 && micros % timestampUnitMicros != 0)) {
      throw createConversionError();
    }
    return micros - EPOCH_MICROS;
  }

  private SQLException createConversionError() {
    return column.createConversionError(
        "the " + sourceType + " value, which is out of range or would be rounded");
  }
}
