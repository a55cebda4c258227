package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.avro.util.Utf8;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Presents one row of a batch as a row of a table, in Iceberg's internal representation. */
final class RowView implements StructLike {
  private interface ValueReader {
    @Nullable Object readValue(RowBatch rows, int row);
  }

  private final List<Types.NestedField> fields;
  private final ValueReader[] readers;
  private final int[] requiredFieldIndexes;
  private final boolean recordsOperations;

  private RowBatch rows;
  private int row;

  /** {@code table} must have passed {@link TableSchemas#prepareTable}. */
  RowView(Table table, Schema schema) {
    rows = new RowBatch(schema);
    fields = table.schema().columns();
    readers = new ValueReader[fields.size()];
    Arrays.fill(readers, (ValueReader) (_, _) -> null);
    setReader(table, TableSchemas.EPOCH, (batch, _) -> batch.getEpoch().value());
    setReader(table, TableSchemas.VNODE, RowBatch::getVnode);
    setReader(table, TableSchemas.SEQUENCE, RowBatch::getSequence);
    setReader(table, TableSchemas.OPERATION, RowView::getOperationName);
    for (int index = 0; index < schema.getColumnCount(); index++) {
      setReader(
          table, schema.getColumn(index), createReader(index, schema.getColumn(index).type()));
    }
    requiredFieldIndexes =
        IntStream.range(0, fields.size()).filter(index -> fields.get(index).isRequired()).toArray();
    recordsOperations = TableSchemas.findField(table, TableSchemas.OPERATION) != null;
  }

  /** Moves to a row, and throws if the table cannot hold it. */
  void selectRow(RowBatch batch, int rowIndex) throws SinkException {
    rows = batch;
    row = rowIndex;
    Operation operation = rows.getOperation(row);
    if (!recordsOperations
        && (operation == Operation.DELETE || operation == Operation.UPDATE_BEFORE)) {
      throw createRejection(
          "is a retraction (%s); add a string column _op to the table to record each operation"
              .formatted(getOperationName(rows, row)));
    }
    for (int index : requiredFieldIndexes) {
      if (readers[index].readValue(rows, row) == null) {
        throw createRejection("has a null in the required column " + fields.get(index).name());
      }
    }
  }

  @Override
  public int size() {
    return readers.length;
  }

  /**
   * The Parquet writer asks for an {@code Object}, and gets values that the next row overwrites. A
   * partition key asks for a specific class and keeps the value, so it gets a copy.
   */
  @Override
  public <T> @Nullable T get(int position, Class<T> javaClass) {
    Object value = readers[position].readValue(rows, row);
    if (javaClass != Object.class && value instanceof Utf8 text) {
      value = text.toString();
    } else if (javaClass != Object.class && value instanceof ByteBuffer bytes) {
      value = ByteBuffers.copy(bytes);
    }
    return javaClass.cast(value);
  }

  @Override
  public <T> void set(int position, T value) {
    throw new UnsupportedOperationException("a row view is read-only");
  }

  private void setReader(Table table, Column column, ValueReader reader) {
    Types.NestedField field = TableSchemas.findField(table, column);
    if (field != null) {
      readers[fields.indexOf(field)] = reader;
    }
  }

  private static ValueReader createReader(int columnIndex, ColumnType type) {
    Utf8 text = new Utf8();
    return (rows, row) -> {
      ColumnVector values = rows.getColumn(columnIndex);
      if (values.isNull(row)) {
        return null;
      }
      return switch (type.kind()) {
        case BOOLEAN -> values.getBoolean(row);
        case INT8, INT16, INT32, DATE -> (int) values.getLong(row);
        case INT64, TIMESTAMP -> values.getLong(row);
        case FLOAT32 -> values.getFloat(row);
        case FLOAT64 -> values.getDouble(row);
        case DECIMAL -> values.getDecimal(row);
        case UUID -> values.getUuid(row);
        case STRING, JSON -> copyText(values, row, text);
        case BYTES ->
            ByteBuffer.wrap(values.getData(), values.getOffsets()[row], values.getLength(row));
      };
    };
  }

  /** Parquet takes the bytes of a {@link Utf8} without decoding them. */
  private static Utf8 copyText(ColumnVector values, int row, Utf8 text) {
    int length = values.getLength(row);
    text.setByteLength(length);
    System.arraycopy(values.getData(), values.getOffsets()[row], text.getBytes(), 0, length);
    return text;
  }

  private static String getOperationName(RowBatch rows, int row) {
    return rows.getOperation(row).name().toLowerCase(Locale.ROOT);
  }

  private SinkException createRejection(String reason) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        "the row at vnode %d, sequence %d %s"
            .formatted(rows.getVnode(row), rows.getSequence(row), reason),
        null);
  }
}
