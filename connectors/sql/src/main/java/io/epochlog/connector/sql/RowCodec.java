package io.epochlog.connector.sql;

import com.google.protobuf.ByteString;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** Serializes single rows and keys. The bytes never outlast a transaction. */
public final class RowCodec {
  private static final int NULL_LENGTH = -1;

  private RowCodec() {}

  /** Returns bytes that are equal for two rows exactly if their vnodes and keys are. */
  public static ByteString encodeKey(RowBatch rows, int[] keyIndexes, int row) {
    int byteCount = Integer.BYTES;
    for (int index : keyIndexes) {
      byteCount += Integer.BYTES + getValueLength(rows.getColumn(index), row);
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount).putInt(rows.getVnode(row));
    for (int index : keyIndexes) {
      ColumnVector column = rows.getColumn(index);
      // As in KeyHasher, the two zeros are one key, and so are all NaNs.
      switch (column.getDefinition().type().kind()) {
        case FLOAT32 -> output.putInt(Float.floatToIntBits(column.getFloat(row) + 0.0f));
        case FLOAT64 -> output.putLong(Double.doubleToLongBits(column.getDouble(row) + 0.0));
        default -> putValue(column, row, output);
      }
    }
    return ByteString.copyFrom(output.array());
  }

  /** Returns the row with its operation and log position. */
  public static byte[] encodeRow(RowBuffer buffer, int row) {
    return encodeRow(buffer, row, new BitSet());
  }

  /** Returns the row with null in each of {@code omittedColumns}. */
  public static byte[] encodeRow(RowBuffer buffer, int row, BitSet omittedColumns) {
    RowBatch rows = buffer.getRows();
    int columnCount = rows.getSchema().getColumnCount();
    int byteCount = Long.BYTES + Integer.BYTES + Long.BYTES + Byte.BYTES;
    for (int index = 0; index < columnCount; index++) {
      byteCount +=
          Integer.BYTES
              + (omittedColumns.get(index) ? 0 : getValueLength(rows.getColumn(index), row));
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount);
    output.putLong(buffer.getEpoch(row)).putInt(rows.getVnode(row)).putLong(rows.getSequence(row));
    output.put(rows.getOperationCodes()[row]);
    for (int index = 0; index < columnCount; index++) {
      if (omittedColumns.get(index)) {
        output.putInt(NULL_LENGTH);
      } else {
        putValue(rows.getColumn(index), row, output);
      }
    }
    return output.array();
  }

  /** Replaces the contents of {@code output} with a row that {@link #encodeRow} has returned. */
  public static void decodeRow(byte[] encoded, RowBatch output) {
    ByteBuffer input = ByteBuffer.wrap(encoded);
    output.clear();
    output.reserveRows(1);
    output.setEpoch(new Epoch(input.getLong()));
    output.getVnodes()[0] = input.getInt();
    output.getSequences()[0] = input.getLong();
    output.getOperationCodes()[0] = input.get();
    for (int index = 0; index < output.getSchema().getColumnCount(); index++) {
      ColumnVector column = output.getColumn(index);
      int length = input.getInt();
      if (length == NULL_LENGTH) {
        column.setNull(0);
      } else if (column.getLongVectorCount() == 0) {
        input.get(column.reserveData(0, length), 0, length);
        column.getOffsets()[1] = length;
      } else {
        for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
          column.getLongVector(vectorIndex)[0] = input.getLong();
        }
      }
    }
    output.commitRows(1);
  }

  private static int getValueLength(ColumnVector column, int row) {
    return column.getLongVectorCount() == 0
        ? column.getLength(row)
        : column.getLongVectorCount() * Long.BYTES;
  }

  private static void putValue(ColumnVector column, int row, ByteBuffer output) {
    if (column.isNull(row)) {
      output.putInt(NULL_LENGTH);
      return;
    }
    output.putInt(getValueLength(column, row));
    if (column.getLongVectorCount() == 0) {
      output.put(column.getData(), column.getOffsets()[row], column.getLength(row));
    }
    for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
      output.putLong(column.getLongVector(vectorIndex)[row]);
    }
  }
}
