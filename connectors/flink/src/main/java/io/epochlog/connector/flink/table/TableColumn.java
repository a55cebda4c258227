package io.epochlog.connector.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.io.Serializable;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.LogicalTypeFamily;
import org.apache.flink.table.types.logical.LogicalTypeRoot;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.table.types.logical.utils.LogicalTypeChecks;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Converts between a field of a Flink table and the log's column of the same name.
 *
 * @param precision of the field, if it is a decimal or a timestamp
 */
record TableColumn(
    String name,
    int fieldIndex,
    int columnIndex,
    ColumnType.Kind kind,
    int precision,
    int scale,
    boolean isNullable)
    implements Serializable {
  private static final int TIMESTAMP_PRECISION = 6;
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern UUID_PATTERN =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Whether values go to the log or come from it. */
  enum Direction {
    WRITE,
    READ
  }

  /** Returns one element for each field, and refuses a type that could lose a part of a value. */
  static List<TableColumn> matchColumns(RowType table, Schema schema, Direction direction) {
    List<TableColumn> columns = new ArrayList<>();
    for (RowType.RowField field : table.getFields()) {
      int columnIndex = schema.findColumnIndex(field.getName());
      if (columnIndex < 0) {
        throw new ValidationException(
            "the table has the column %s, but the log's columns are %s"
                .formatted(field.getName(), schema.columns()));
      }
      ColumnType type = schema.getColumn(columnIndex).type();
      LogicalType actual = field.getType();
      if (!isCompatible(actual, type, direction)) {
        throw new ValidationException(
            "column %s is %s in the table and %s in the log; declare it as %s"
                .formatted(field.getName(), actual, type, getFlinkType(type)));
      }
      int precision =
          type.kind() == ColumnType.Kind.TIMESTAMP
              ? LogicalTypeChecks.getPrecision(actual)
              : type.precision();
      columns.add(
          new TableColumn(
              field.getName(),
              columns.size(),
              columnIndex,
              type.kind(),
              precision,
              type.scale(),
              actual.isNullable()));
    }
    return columns;
  }

  void writeValue(RowData record, RowBuilder row) {
    if (record.isNullAt(fieldIndex)) {
      return;
    }
    switch (kind) {
      case BOOLEAN -> row.setBoolean(columnIndex, record.getBoolean(fieldIndex));
      case INT8 -> row.setLong(columnIndex, record.getByte(fieldIndex));
      case INT16 -> row.setLong(columnIndex, record.getShort(fieldIndex));
      case INT32, DATE -> row.setLong(columnIndex, record.getInt(fieldIndex));
      case INT64 -> row.setLong(columnIndex, record.getLong(fieldIndex));
      case FLOAT32 -> row.setFloat(columnIndex, record.getFloat(fieldIndex));
      case FLOAT64 -> row.setDouble(columnIndex, record.getDouble(fieldIndex));
      case DECIMAL -> row.setDecimal(columnIndex, getDecimal(record));
      case STRING -> row.setString(columnIndex, getText(record));
      case JSON -> row.setString(columnIndex, getJson(record));
      case BYTES -> row.setBytes(columnIndex, record.getBinary(fieldIndex));
      case UUID -> row.setUuid(columnIndex, getUuid(record));
      case TIMESTAMP -> row.setTimestamp(columnIndex, getInstant(record));
    }
  }

  /**
   * Returns equal objects exactly for equal key values. Their hash codes select the vnode, so they
   * never change. They are among those that the sink's key selector check can prove.
   */
  Object getKeyValue(RowData record) {
    return switch (kind) {
      case BOOLEAN -> record.getBoolean(fieldIndex);
      case INT8 -> record.getByte(fieldIndex);
      case INT16 -> record.getShort(fieldIndex);
      case INT32 -> record.getInt(fieldIndex);
      case INT64 -> record.getLong(fieldIndex);
      case FLOAT32 -> record.getFloat(fieldIndex) + 0.0f;
      case FLOAT64 -> record.getDouble(fieldIndex) + 0.0;
      case DECIMAL -> getDecimal(record);
      case STRING, JSON -> getText(record);
      case BYTES -> new BytesKey(ByteBuffer.wrap(record.getBinary(fieldIndex)));
      case UUID -> getUuid(record);
      case DATE -> LocalDate.ofEpochDay(record.getInt(fieldIndex));
      case TIMESTAMP -> getInstant(record);
    };
  }

  /** Returns the value in Flink's internal representation. */
  @Nullable Object readValue(RowBatch rows, int row) {
    ColumnVector values = rows.getColumn(columnIndex);
    if (values.isNull(row)) {
      return null;
    }
    return switch (kind) {
      case BOOLEAN -> values.getBoolean(row);
      case INT8 -> (byte) values.getLong(row);
      case INT16 -> (short) values.getLong(row);
      case INT32, DATE -> (int) values.getLong(row);
      case INT64 -> values.getLong(row);
      case FLOAT32 -> values.getFloat(row);
      case FLOAT64 -> values.getDouble(row);
      case DECIMAL -> DecimalData.fromBigDecimal(values.getDecimal(row), precision, scale);
      case STRING, JSON -> StringData.fromBytes(values.getBytes(row));
      case BYTES -> values.getBytes(row);
      case UUID -> StringData.fromString(values.getUuid(row).toString());
      case TIMESTAMP -> TimestampData.fromInstant(values.getTimestamp(row));
    };
  }

  private String getText(RowData record) {
    return record.getString(fieldIndex).toString();
  }

  private BigDecimal getDecimal(RowData record) {
    return record.getDecimal(fieldIndex, precision, scale).toBigDecimal();
  }

  /**
   * Flink drops the digits after the millisecond when it serializes a value of such a precision, so
   * a key would differ across a shuffle.
   */
  private Instant getInstant(RowData record) {
    TimestampData value = record.getTimestamp(fieldIndex, precision);
    return TimestampData.isCompact(precision)
        ? Instant.ofEpochMilli(value.getMillisecond())
        : value.toInstant();
  }

  private UUID getUuid(RowData record) {
    String text = getText(record);
    checkArgument(UUID_PATTERN.matcher(text).matches(), "a value of column %s is not a UUID", name);
    return UUID.fromString(text);
  }

  private String getJson(RowData record) {
    String text = getText(record);
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), text)) {
      checkArgument(
          parser.nextToken() != null && parser.skipChildren().nextToken() == null,
          "a value of column %s is not one JSON value",
          name);
    } catch (JacksonException unused) {
      // The parser's message quotes the value, so it must not become the cause.
      throw new IllegalArgumentException("a value of column %s is not valid JSON".formatted(name));
    }
    return text;
  }

  private static boolean isCompatible(LogicalType actual, ColumnType type, Direction direction) {
    return switch (type.kind()) {
      case STRING, JSON, UUID -> actual.is(LogicalTypeFamily.CHARACTER_STRING);
      case BYTES -> actual.is(LogicalTypeFamily.BINARY_STRING);
      case TIMESTAMP ->
          actual.isAnyOf(
                  LogicalTypeRoot.TIMESTAMP_WITH_LOCAL_TIME_ZONE,
                  LogicalTypeRoot.TIMESTAMP_WITHOUT_TIME_ZONE)
              && (direction == Direction.WRITE
                  ? LogicalTypeChecks.getPrecision(actual) <= TIMESTAMP_PRECISION
                  : LogicalTypeChecks.getPrecision(actual) >= TIMESTAMP_PRECISION);
      default -> actual.copy(true).equals(getFlinkType(type).getLogicalType());
    };
  }

  private static DataType getFlinkType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> DataTypes.BOOLEAN();
      case INT8 -> DataTypes.TINYINT();
      case INT16 -> DataTypes.SMALLINT();
      case INT32 -> DataTypes.INT();
      case INT64 -> DataTypes.BIGINT();
      case FLOAT32 -> DataTypes.FLOAT();
      case FLOAT64 -> DataTypes.DOUBLE();
      case DECIMAL -> DataTypes.DECIMAL(type.precision(), type.scale());
      case STRING, JSON, UUID -> DataTypes.STRING();
      case BYTES -> DataTypes.BYTES();
      case DATE -> DataTypes.DATE();
      case TIMESTAMP -> DataTypes.TIMESTAMP_LTZ(TIMESTAMP_PRECISION);
    };
  }

  private record BytesKey(ByteBuffer bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof BytesKey key && bytes.equals(key.bytes);
    }

    @Override
    public int hashCode() {
      return StandardCharsets.UTF_8.decode(bytes.duplicate()).toString().hashCode();
    }
  }
}
