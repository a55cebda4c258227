package io.epochlog.benchmarks.kafka;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Converts between row batches and row-major records: the vnode in 2 bytes, then each value at its
 * type's width, or after a varint length. Generated rows are inserts without nulls, and a row's
 * sequence follows from its order, so a record has none of these. Both directions work a column at
 * a time and allocate nothing per row. Not thread-safe.
 */
final class RowCodec {
  private static final VarHandle SHORTS = createView(short[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);
  private static final int VARINT_BITS = 7;
  private static final int VARINT_MASK = 0x7F;

  private byte[] records = new byte[0];
  private int[] recordOffsets = new int[1];
  private int[] positions = new int[1];
  private byte[] recordCopy = new byte[0];
  private int addedCount;

  /** Encodes {@code rows}, for {@link #getRecord}. */
  void encodeRows(RowBatch rows) {
    int rowCount = rows.getRowCount();
    computeOffsets(rows);
    for (int row = 0; row < rowCount; row++) {
      SHORTS.set(records, recordOffsets[row], (short) rows.getVnode(row));
      positions[row] = recordOffsets[row] + Short.BYTES;
    }
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      if (column.getLongVectorCount() == 0) {
        writeVariableWidth(column, rowCount);
      }
      for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
        writeLongVector(column.getLongVector(vectorIndex), getLongVectorBytes(column), rowCount);
      }
    }
  }

  /** Returns an encoded row, in an array that the next call may overwrite. */
  byte[] getRecord(int row) {
    int length = recordOffsets[row + 1] - recordOffsets[row];
    if (recordCopy.length != length) {
      recordCopy = new byte[length];
    }
    System.arraycopy(records, recordOffsets[row], recordCopy, 0, length);
    return recordCopy;
  }

  /** Adds a record, for {@link #decodeRecords}. */
  void addRecord(ByteBuffer record) {
    int start = recordOffsets[addedCount];
    int length = record.remaining();
    reserveSpace(addedCount + 1, start + length);
    record.get(records, start, length);
    recordOffsets[++addedCount] = start + length;
  }

  /**
   * Moves the added records to the empty batch {@code output}.
   *
   * @param nextSequences by vnode; advanced by this call
   */
  void decodeRecords(RowBatch output, long[] nextSequences) {
    int rowCount = addedCount;
    addedCount = 0;
    output.reserveRows(rowCount);
    Arrays.fill(output.getOperationCodes(), 0, rowCount, Operation.INSERT.getCode());
    for (int row = 0; row < rowCount; row++) {
      int vnode = (short) SHORTS.get(records, recordOffsets[row]);
      output.getVnodes()[row] = vnode;
      output.getSequences()[row] = nextSequences[vnode]++;
      positions[row] = recordOffsets[row] + Short.BYTES;
    }
    for (int index = 0; index < output.getSchema().getColumnCount(); index++) {
      ColumnVector column = output.getColumn(index);
      if (column.getLongVectorCount() == 0) {
        readVariableWidth(column, rowCount);
      }
      for (int vectorIndex = 0; vectorIndex < column.getLongVectorCount(); vectorIndex++) {
        readLongVector(column, column.getLongVector(vectorIndex), rowCount);
      }
    }
    output.commitRows(rowCount);
  }

  private void computeOffsets(RowBatch rows) {
    int rowCount = rows.getRowCount();
    reserveSpace(rowCount, 0);
    Arrays.fill(positions, 0, rowCount, 0);
    int fixedBytes = Short.BYTES;
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      fixedBytes += column.getDefinition().type().getFixedWidthBytes();
      for (int row = 0; column.getLongVectorCount() == 0 && row < rowCount; row++) {
        int length = column.getLength(row);
        positions[row] +=
            length + (31 - Integer.numberOfLeadingZeros(length | 1)) / VARINT_BITS + 1;
      }
    }
    for (int row = 0; row < rowCount; row++) {
      recordOffsets[row + 1] = recordOffsets[row] + fixedBytes + positions[row];
    }
    reserveSpace(rowCount, recordOffsets[rowCount]);
  }

  private void writeLongVector(long[] values, int width, int rowCount) {
    byte[] target = records;
    int[] cursors = positions;
    for (int row = 0; row < rowCount; row++) {
      switch (width) {
        case Byte.BYTES -> target[cursors[row]] = (byte) values[row];
        case Short.BYTES -> SHORTS.set(target, cursors[row], (short) values[row]);
        case Integer.BYTES -> INTS.set(target, cursors[row], (int) values[row]);
        default -> LONGS.set(target, cursors[row], values[row]);
      }
      cursors[row] += width;
    }
  }

  private void readLongVector(ColumnVector column, long[] values, int rowCount) {
    byte[] source = records;
    int[] cursors = positions;
    int width = getLongVectorBytes(column);
    int unusedBits = Long.SIZE - width * Byte.SIZE;
    boolean zeroExtended = column.getDefinition().type().kind() == ColumnType.Kind.FLOAT32;
    long mask = zeroExtended ? -1L >>> unusedBits : -1L;
    for (int row = 0; row < rowCount; row++) {
      values[row] = ((long) LONGS.get(source, cursors[row]) << unusedBits >> unusedBits) & mask;
      cursors[row] += width;
    }
  }

  private void writeVariableWidth(ColumnVector column, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      int position = positions[row];
      int length = column.getLength(row);
      int remainder = length;
      for (; remainder > VARINT_MASK; remainder >>>= VARINT_BITS) {
        records[position++] = (byte) (remainder | ~VARINT_MASK);
      }
      records[position++] = (byte) remainder;
      System.arraycopy(column.getData(), column.getOffsets()[row], records, position, length);
      positions[row] = position + length;
    }
  }

  private void readVariableWidth(ColumnVector column, int rowCount) {
    int[] offsets = column.getOffsets();
    for (int row = 0; row < rowCount; row++) {
      int position = positions[row];
      int length = 0;
      int shift = 0;
      do {
        length |= (records[position] & VARINT_MASK) << shift;
        shift += VARINT_BITS;
      } while (records[position++] < 0);
      System.arraycopy(records, position, column.reserveData(row, length), offsets[row], length);
      offsets[row + 1] = offsets[row] + length;
      positions[row] = position + length;
    }
  }

  /** Leaves room to read 8 bytes at the last value. */
  private void reserveSpace(int rowCount, int byteCount) {
    if (recordOffsets.length <= rowCount) {
      recordOffsets = Arrays.copyOf(recordOffsets, 2 * rowCount + 1);
      positions = new int[recordOffsets.length];
    }
    if (records.length < byteCount + Long.BYTES) {
      records = Arrays.copyOf(records, byteCount + byteCount / 2 + Long.BYTES);
    }
  }

  private static int getLongVectorBytes(ColumnVector column) {
    return column.getDefinition().type().getFixedWidthBytes() / column.getLongVectorCount();
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}
