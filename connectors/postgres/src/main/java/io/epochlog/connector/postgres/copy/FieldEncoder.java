package io.epochlog.connector.postgres.copy;

import com.google.common.math.LongMath;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.ColumnNames;
import io.epochlog.connector.sql.ExactNumbers;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.ShortestDecimals;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts a log column to the binary format of its target column. The server would round or
 * truncate some values silently; those are refused here. Pairs of equal types allocate nothing,
 * except for decimals of more than 18 digits, and jsonb.
 */
public final class FieldEncoder {
  /** PostgreSQL counts from 2000-01-01. */
  private static final long EPOCH_DAYS = 10_957;

  private static final long EPOCH_MICROS = TimeUnit.DAYS.toMicros(EPOCH_DAYS);
  private static final int MICROSECOND_DIGITS = 6;

  private static final Pattern XML_ENCODING_PATTERN =
      Pattern.compile("(?i)<\\?xml\\s[^>]*?encoding\\s*=\\s*[\"'](?!utf-?8[\"'])");

  private final ColumnMapping column;
  private final ColumnType sourceType;
  private final PostgresType targetType;
  private final WireFormat format;
  private final boolean isInteger;

  /** Whether the target's value is the low bytes of the source's long vector. */
  private final boolean keepsBits;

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
    ARRAY_LITERAL,
    BYTES,
    UUID,
    DATE,
    TIMESTAMP
  }

  public FieldEncoder(ColumnMapping column, PostgresType targetType) throws SinkException {
    this.column = column;
    this.sourceType = column.source().type();
    this.targetType = targetType;
    isInteger =
        switch (sourceType.kind()) {
          case BOOLEAN, INT8, INT16, INT32, INT64 -> true;
          default -> false;
        };
    format = selectFormat();
    keepsBits =
        switch (format) {
          case BOOLEAN, INT16, INT32, INT64 -> isInteger;
          case FLOAT32 -> sourceType.kind() == Kind.FLOAT32;
          case FLOAT64 -> sourceType.kind() == Kind.FLOAT64;
          default -> false;
        };
    timestampUnitMicros =
        format == WireFormat.TIMESTAMP && targetType.modifier() >= 0
            ? LongMath.pow(10, MICROSECOND_DIGITS - targetType.modifier())
            : 1;
  }

  /** Returns the size of each value that {@link #convertValues} or a uuid column supplies, or 0. */
  int getFixedWidth() {
    return switch (format) {
      case BOOLEAN -> Byte.BYTES;
      case INT16 -> Short.BYTES;
      case INT32, FLOAT32, DATE -> Integer.BYTES;
      case INT64, FLOAT64, TIMESTAMP -> Long.BYTES;
      case UUID -> sourceType.getFixedWidthBytes();
      case NUMERIC, TEXT, JSONB, XML, ARRAY_LITERAL, BYTES -> 0;
    };
  }

  boolean isJsonb() {
    return format == WireFormat.JSONB;
  }

  /** Sets the chunk's values to the bits of a format of up to 8 bytes. */
  void convertValues(RowBuffer buffer, CopyChunk chunk) throws SQLException {
    ColumnVector values = buffer.getColumn(column.bufferIndex());
    if (keepsBits && !buffer.hasWideSums(column.bufferIndex())) {
      long[] vector = values.getLongVector(0);
      long magnitudeBits = 0;
      for (int index = 0; index < chunk.rowCount; index++) {
        long value = vector[chunk.rows[index]];
        magnitudeBits |= value ^ (value >> (Long.SIZE - 1));
        chunk.values[index] = value;
      }
      if (isInteger) {
        checkRange(magnitudeBits);
      }
      return;
    }
    for (int index = 0; index < chunk.rowCount; index++) {
      int row = chunk.rows[index];
      chunk.values[index] =
          values.isNull(row)
              ? 0
              : switch (format) {
                case FLOAT32 -> Float.floatToRawIntBits(getFloat(values, row));
                case FLOAT64 -> Double.doubleToRawLongBits(getDouble(values, row));
                case DATE -> getDate(values, row);
                case TIMESTAMP -> getTimestamp(values, row);
                default -> getInteger(values, row, buffer.findWideSum(column.bufferIndex(), row));
              };
    }
  }

  /** Returns whether the chunk's fields are the bytes of its values, and then also checks those. */
  boolean canCopyBytes(ColumnVector values, CopyChunk chunk) throws SQLException {
    if (!sourceType.isVariableWidth()
        || format == WireFormat.UUID
        || format == WireFormat.NUMERIC
        || format == WireFormat.ARRAY_LITERAL) {
      return false;
    }
    for (int index = 0; index < chunk.rowCount; index++) {
      int row = chunk.rows[index];
      if (values.getLength(row) > targetType.getMaxLength()) {
        return false;
      }
      if (format == WireFormat.JSONB && !values.isNull(row)) {
        checkJson(values, row);
      } else if (format == WireFormat.XML) {
        checkXml(values, row);
      }
    }
    return true;
  }

  /** Appends a field that has no fixed width, and whose bytes cannot be copied. */
  void convertField(RowBuffer buffer, int row, CopyBuffer output) throws SQLException {
    ColumnVector values = buffer.getColumn(column.bufferIndex());
    BigDecimal wideSum = buffer.findWideSum(column.bufferIndex(), row);
    if (values.isNull(row)) {
      output.putNull();
    } else if (wideSum != null) {
      encodeDecimal(wideSum, output);
    } else {
      switch (format) {
        case NUMERIC -> encodeNumeric(values, row, output);
        case UUID -> encodeUuid(values, row, output);
        case ARRAY_LITERAL -> encodeArray(values, row, output);
        default -> encodeText(values, row, output);
      }
    }
  }

  private WireFormat selectFormat() throws SinkException {
    Kind kind = sourceType.kind();
    boolean isNumber = isInteger || sourceType.isNumber() || column.isSummed();
    boolean isText = kind == Kind.STRING || kind == Kind.JSON;
    if (targetType.isArray()) {
      return requireSource(isText, kind == Kind.JSON ? WireFormat.ARRAY_LITERAL : WireFormat.TEXT);
    }
    if (targetType.isText() || targetType.needsTextInput(column)) {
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

  private long getInteger(ColumnVector values, int row, @Nullable BigDecimal wideSum)
      throws SQLException {
    long value;
    try {
      if (wideSum != null) {
        value = wideSum.longValueExact();
      } else {
        value = isInteger ? values.getLong(row) : getExactDecimal(values, row).longValueExact();
      }
    } catch (ArithmeticException e) {
      throw createConversionError();
    }
    checkRange(value);
    return value;
  }

  private void checkRange(long value) throws SQLException {
    int unusedBits = Long.SIZE - Byte.SIZE * getFixedWidth();
    if ((value << unusedBits) >> unusedBits != value) {
      throw createConversionError();
    }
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
    return sourceType.isFloat() ? new BigDecimal(getDouble(values, row)) : shortest;
  }

  private BigDecimal getDecimal(ColumnVector values, int row) throws SQLException {
    try {
      return switch (sourceType.kind()) {
        case DECIMAL -> values.getDecimal(row);
        case STRING -> new BigDecimal(values.getString(row));
        // Other values keep the form of the keys that are already stored.
        case FLOAT32 ->
            column.isSummed()
                ? ShortestDecimals.convertFloat(values.getFloat(row))
                : new BigDecimal(Float.toString(values.getFloat(row)));
        case FLOAT64 ->
            column.isSummed()
                ? ShortestDecimals.convertDouble(values.getDouble(row))
                : BigDecimal.valueOf(values.getDouble(row));
        default -> BigDecimal.valueOf(values.getLong(row));
      };
    } catch (NumberFormatException e) {
      throw createConversionError();
    }
  }

  private void encodeNumeric(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    boolean isUnscaledLong =
        isInteger || (sourceType.kind() == Kind.DECIMAL && sourceType.getLongVectorCount() == 1);
    if (isUnscaledLong && sourceType.scale() <= targetType.getScale()) {
      output.putNumeric(values.getLong(row), sourceType.scale());
      return;
    }
    boolean isFloat = sourceType.kind() == Kind.FLOAT32 || sourceType.kind() == Kind.FLOAT64;
    if (isFloat && column.keepsNonFinite() && !Double.isFinite(getDouble(values, row))) {
      output.putNonFiniteNumeric(getDouble(values, row));
      return;
    }
    if (sourceType.isVariableWidth() && !ShortestDecimals.isFiniteText(values, row)) {
      output.putNonFiniteNumeric(Double.parseDouble(values.getString(row)));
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
    Object value = values.getObject(row);
    String text = value instanceof BigDecimal decimal ? decimal.toPlainString() : "" + value;
    int characterCount = text.codePointCount(0, text.length());
    if (characterCount > targetType.getMaxLength()) {
      throw column.createConversionError("text that is longer than its limit");
    }
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    output.beginField(bytes.length).put(bytes);
  }

  private void encodeArray(ColumnVector values, int row, CopyBuffer output) throws SQLException {
    String json = values.getString(row);
    if (ArrayLiterals.isJsonNull(json)) {
      output.putNull();
      return;
    }
    PostgresType element = targetType.members().getFirst();
    if (element.isJsonb()) {
      checkJson(values, row);
    }
    byte[] bytes =
        new ArrayLiterals(column, element).convertArray(json).getBytes(StandardCharsets.UTF_8);
    output.beginField(bytes.length).put(bytes);
  }

  private void checkJson(ColumnVector values, int row) throws SQLException {
    int offset = values.getOffsets()[row];
    int length = values.getLength(row);
    if (!JsonKeys.hasUniqueKeys(values.getData(), offset, length)) {
      throw column.createConversionError(
          "invalid JSON, or an object with duplicate keys, which only the type json keeps");
    }
  }

  /** The server decodes the bytes, which are UTF-8, in the encoding that the document declares. */
  private void checkXml(ColumnVector values, int row) throws SQLException {
    String text = values.getString(row);
    if (text.length() != values.getLength(row) && XML_ENCODING_PATTERN.matcher(text).lookingAt()) {
      throw column.createConversionError(
          "non-ASCII text that declares another encoding than UTF-8");
    }
  }

  private void encodeUuid(ColumnVector values, int row, CopyBuffer output) throws SQLException {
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
