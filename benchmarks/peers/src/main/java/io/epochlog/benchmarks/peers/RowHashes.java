package io.epochlog.benchmarks.peers;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType.Kind;
import org.apache.fluss.row.InternalRow;

/** Computes the same hash of a row's first columns through the accessors of each system. */
final class RowHashes {
  private RowHashes() {}

  static long hashRow(Kind[] kinds, InternalRow row) {
    long hash = 0;
    for (int field = 0; field < kinds.length; field++) {
      long value =
          switch (kinds[field]) {
            case INT8 -> row.getByte(field);
            case INT16 -> row.getShort(field);
            case INT32 -> row.getInt(field);
            case FLOAT32 -> Float.floatToRawIntBits(row.getFloat(field));
            case STRING -> (long) FlussRow.LONGS.get(row.getBinary(field, 8), 0);
            case UUID -> {
              byte[] bytes = row.getBinary(field, 16);
              yield (long) FlussRow.LONGS.get(bytes, 0) * 31 + (long) FlussRow.LONGS.get(bytes, 8);
            }
            default -> row.getLong(field);
          };
      hash = mixValue(hash, value);
    }
    return hash;
  }

  static long hashRow(Kind[] kinds, RowBatch rows, int row) {
    long hash = 0;
    for (int index = 0; index < kinds.length; index++) {
      ColumnVector column = rows.getColumn(index);
      long value =
          switch (kinds[index]) {
            case FLOAT32 -> Float.floatToRawIntBits(column.getFloat(row));
            case STRING -> (long) FlussRow.LONGS.get(column.getData(), column.getOffsets()[row]);
            case UUID -> column.getLongVector(0)[row] * 31 + column.getLongVector(1)[row];
            default -> column.getLong(row);
          };
      hash = mixValue(hash, value);
    }
    return hash;
  }

  private static long mixValue(long hash, long value) {
    return Long.rotateLeft(hash ^ value, 23) * 0x9E3779B97F4A7C15L;
  }
}
