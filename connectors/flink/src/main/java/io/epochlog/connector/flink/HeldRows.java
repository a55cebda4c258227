package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Maps held records to rows, and encodes their column values for a checkpoint. A restore can give a
 * record's fields other meanings, as after two fields of a Tuple are swapped, so the values that
 * were stored replace those of the restored record.
 */
public final class HeldRows<T> {
  private final RowMapper<T> mapper;
  private final RowBatch rows;
  private final KeyHasher keyHasher;

  /** Creates an encoder with scratch memory of its own. */
  public HeldRows(Schema schema, RowMapper<T> mapper) {
    this.mapper = mapper;
    rows = new RowBatch(schema);
    keyHasher = new KeyHasher(schema);
  }

  /** The selector's value is no substitute, because it may be shared by several schema keys. */
  long computeKeyHash(T record) {
    mapRecord(record, null);
    return keyHasher.computeHash(rows, 0);
  }

  /** Returns whether {@code record} is still an {@code UPDATE_BEFORE} of the key in values. */
  boolean isUpdateOfSameKey(T record, byte[] values) {
    long keyHash = computeKeyHash(record);
    mapRecord(record, values);
    return mapper.getOperation(record) == Operation.UPDATE_BEFORE
        && keyHasher.computeHash(rows, 0) == keyHash;
  }

  /** Returns the values by the log's columns, which a change of the record type does not move. */
  public byte[] encodeValues(T record) {
    mapRecord(record, null);
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    int columnCount = rows.getSchema().getColumnCount();
    output.writeInt(columnCount);
    for (int index = 0; index < columnCount; index++) {
      ColumnVector column = rows.getColumn(index);
      Kind kind = column.getDefinition().type().kind();
      output.writeBoolean(column.isNull(0));
      if (column.isNull(0)) {
        continue;
      }
      switch (kind) {
        case STRING, JSON, BYTES -> writeBytes(output, column.getBytes(0));
        case DECIMAL ->
            writeBytes(output, column.getDecimal(0).toString().getBytes(StandardCharsets.UTF_8));
        default -> {
          for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
            output.writeLong(column.getLongVector(vectorIndex)[0]);
          }
        }
      }
    }
    return output.toByteArray();
  }

  /** Returns a result of {@link #encodeValues} as one row, which is valid until the next call. */
  public RowBatch decodeValues(byte[] values) {
    rows.clear();
    RowBuilder row = rows.beginRow();
    applyValues(values, rows.getSchema(), row);
    row.endRow(Operation.INSERT, 0);
    return rows;
  }

  /**
   * Sets the columns of {@code row} from a result of {@link #encodeValues}. A column that was added
   * to the schema since then keeps its value.
   */
  static void applyValues(byte[] values, Schema schema, RowBuilder row) {
    ByteArrayDataInput input = ByteStreams.newDataInput(values);
    int columnCount = input.readInt();
    checkState(
        columnCount <= schema.getColumnCount(),
        "the stored row has %s columns, but the job's schema has %s",
        columnCount,
        schema.getColumnCount());
    for (int index = 0; index < columnCount; index++) {
      if (input.readBoolean()) {
        row.setNull(index);
        continue;
      }
      switch (schema.getColumn(index).type().kind()) {
        case BOOLEAN -> row.setBoolean(index, input.readLong() != 0);
        case INT8, INT16, INT32, INT64, DATE, TIMESTAMP -> row.setLong(index, input.readLong());
        case FLOAT32 -> row.setFloat(index, Float.intBitsToFloat((int) input.readLong()));
        case FLOAT64 -> row.setDouble(index, input.readDouble());
        case UUID -> row.setUuid(index, input.readLong(), input.readLong());
        case STRING, JSON, BYTES -> row.setBytes(index, readBytes(input));
        case DECIMAL ->
            row.setDecimal(
                index, new BigDecimal(new String(readBytes(input), StandardCharsets.UTF_8)));
      }
    }
  }

  private void mapRecord(T record, byte @Nullable [] values) {
    rows.clear();
    RowBuilder row = rows.beginRow();
    mapper.setColumns(record, row);
    if (values != null) {
      applyValues(values, rows.getSchema(), row);
    }
    row.endRow(Operation.INSERT, 0);
  }

  private static void writeBytes(ByteArrayDataOutput output, byte[] bytes) {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readBytes(ByteArrayDataInput input) {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }
}
