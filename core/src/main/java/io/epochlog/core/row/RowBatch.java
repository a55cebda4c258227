package io.epochlog.core.row;

import io.epochlog.core.id.Epoch;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A columnar, growable and reusable batch of rows. Not thread-safe.
 *
 * <p>Rows are added one at a time through {@link #beginRow}, or in bulk: {@link #reserveRows},
 * write every raw array, then {@link #commitRows}. Raw arrays are replaced when the batch grows.
 */
public final class RowBatch {
  /** The limit on the total size of one row's string, bytes and json values. */
  public static final int MAX_ROW_BYTES = 16 << 20;

  private static final int METADATA_BYTES_PER_ROW = Byte.BYTES + Integer.BYTES + Long.BYTES;

  /** How much more heap than its size limit the columns of a write buffer may take. */
  private static final int MAX_MEMORY_PER_BUFFER_BYTE = 2;

  private final Schema schema;
  private final ColumnVector[] columns;
  private final ColumnVector[] variableWidthColumns;
  private final int fixedValueBytesPerRow;
  private final int fixedMemoryBytesPerRow;
  private byte[] operationCodes = new byte[0];
  private int[] vnodes = new int[0];
  private long[] sequences = new long[0];
  private int rowCount;
  private boolean mayHaveNulls;
  private @Nullable Epoch epoch;
  private @Nullable RowBuilder builder;

  /** Creates an empty batch that allocates storage as rows arrive. */
  public RowBatch(Schema schema) {
    this.schema = schema;
    columns =
        schema.columns().stream()
            .map(column -> new ColumnVector(column, () -> mayHaveNulls = true))
            .toArray(ColumnVector[]::new);
    variableWidthColumns =
        Arrays.stream(columns)
            .filter(c -> c.getLongVectorCount() == 0)
            .toArray(ColumnVector[]::new);
    int valueBytes = 0;
    int memoryBytes = METADATA_BYTES_PER_ROW;
    for (ColumnVector column : columns) {
      ColumnType type = column.getDefinition().type();
      valueBytes += type.getFixedWidthBytes();
      memoryBytes +=
          type.isVariableWidth() ? Integer.BYTES : Long.BYTES * type.getLongVectorCount();
    }
    fixedValueBytesPerRow = valueBytes;
    fixedMemoryBytesPerRow = memoryBytes;
  }

  public Schema getSchema() {
    return schema;
  }

  public int getRowCount() {
    return rowCount;
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  /** Returns the values of the column at {@code columnIndex}. */
  public ColumnVector getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  /** Returns the operation of {@code row}. */
  public Operation getOperation(int row) {
    return Operation.fromCode(operationCodes[row]);
  }

  /** Returns the vnode of {@code row}. */
  public int getVnode(int row) {
    return vnodes[row];
  }

  /** Returns the sequence number of {@code row} within its vnode. Defined on the read side only. */
  public long getSequence(int row) {
    return sequences[row];
  }

  /** Returns the raw {@link Operation#getCode} values, indexed by row. */
  public byte[] getOperationCodes() {
    return operationCodes;
  }

  /** Returns the raw vnodes, indexed by row. */
  public int[] getVnodes() {
    return vnodes;
  }

  /** Returns the raw sequence numbers, indexed by row. */
  public long[] getSequences() {
    return sequences;
  }

  /** Returns the epoch of all rows. Defined on the read side only. */
  public Epoch getEpoch() {
    if (epoch == null) {
      throw new IllegalStateException("the batch has no epoch: it was not read from a log");
    }
    return epoch;
  }

  public void setEpoch(Epoch epoch) {
    this.epoch = epoch;
  }

  /** Starts a row at the end of the batch, discarding a row that was begun and not ended. */
  public RowBuilder beginRow() {
    if (builder == null) {
      builder = new RowBuilder(this);
    }
    builder.beginRow(reserveRows(1));
    return builder;
  }

  /**
   * Allocates {@code count} non-null rows with undefined contents after the last row.
   *
   * @return the index of the first reserved row
   */
  public int reserveRows(int count) {
    int requiredRows = Math.addExact(rowCount, count);
    if (requiredRows > vnodes.length) {
      growRows(Math.max(requiredRows, vnodes.length + vnodes.length / 2 + 8));
    }
    if (mayHaveNulls) {
      for (ColumnVector column : columns) {
        column.clearNullFlags(rowCount, requiredRows);
      }
    }
    return rowCount;
  }

  /** Adds the first {@code count} reserved rows to the batch. */
  public void commitRows(int count) {
    Objects.checkFromToIndex(rowCount, rowCount + count, vnodes.length);
    rowCount += count;
  }

  /** Appends all rows of another batch with the same columns. */
  public void appendRows(RowBatch source) {
    appendRows(source, 0, source.rowCount);
  }

  /** Appends rows {@code [fromRow, toRow)} of another batch with the same columns. */
  public void appendRows(RowBatch source, int fromRow, int toRow) {
    Objects.checkFromToIndex(fromRow, toRow, source.rowCount);
    if (!schema.columns().equals(source.schema.columns())) {
      throw new IllegalArgumentException(
          "source has columns " + source.schema.columns() + "; expected " + schema.columns());
    }
    copyRows(source, fromRow, reserveRows(toRow - fromRow), toRow - fromRow);
    rowCount += toRow - fromRow;
  }

  /** Removes rows {@code [fromRow, toRow)} and keeps the order of the others. */
  public void removeRows(int fromRow, int toRow) {
    Objects.checkFromToIndex(fromRow, toRow, rowCount);
    copyRows(this, toRow, fromRow, rowCount - toRow);
    rowCount -= toRow - fromRow;
  }

  /**
   * Removes the rows whose index matches and keeps the order of the others. The predicate is called
   * once per row in ascending order, and may read only the row that it is called for.
   */
  public void removeRowsIf(IntPredicate predicate) {
    int retainedCount = 0;
    int runStart = 0;
    for (int row = 0; row <= rowCount; row++) {
      if (row == rowCount || predicate.test(row)) {
        if (runStart != retainedCount && row > runStart) {
          copyRows(this, runStart, retainedCount, row - runStart);
        }
        retainedCount += row - runStart;
        runStart = row + 1;
      }
    }
    rowCount = retainedCount;
  }

  /** Removes all rows and the epoch, and keeps the storage. */
  public void clear() {
    rowCount = 0;
    epoch = null;
    mayHaveNulls = false;
    for (ColumnVector column : columns) {
      column.clear();
    }
  }

  /** Returns the uncompressed size of all values, each at its type's width. */
  public long getValueBytes() {
    return (long) fixedValueBytesPerRow * rowCount + getVariableWidthBytes(0, rowCount);
  }

  /** Returns the uncompressed size of one row's values of fixed width. */
  public int getFixedValueBytesPerRow() {
    return fixedValueBytesPerRow;
  }

  /** Returns the uncompressed size of one row's values. */
  public long getValueBytes(int row) {
    return fixedValueBytesPerRow + getVariableWidthBytes(row, row + 1);
  }

  /**
   * Returns the size that counts toward the limit of a write buffer: that of the values, unless
   * nulls and narrow values take far more heap. An extra byte keeps every row from being free.
   */
  public long getBufferBytes() {
    return Math.max(getValueBytes(), (long) getMinBufferBytesPerRow() * rowCount) + rowCount;
  }

  /** Returns the least that one row's columns add to {@link #getBufferBytes}. */
  public int getMinBufferBytesPerRow() {
    return (fixedMemoryBytesPerRow - METADATA_BYTES_PER_ROW) / MAX_MEMORY_PER_BUFFER_BYTE;
  }

  /** Returns the heap bytes of one row, without its variable-width values. */
  public int getFixedMemoryBytesPerRow() {
    return fixedMemoryBytesPerRow;
  }

  /** Returns the heap bytes that the rows occupy, without spare capacity. */
  public long estimateMemoryBytes() {
    return (long) fixedMemoryBytesPerRow * rowCount + getVariableWidthBytes(0, rowCount);
  }

  /** Returns the heap bytes that the batch retains, with spare capacity. */
  public long getAllocatedBytes() {
    long allocatedBytes = (long) METADATA_BYTES_PER_ROW * vnodes.length;
    for (ColumnVector column : columns) {
      allocatedBytes += column.getAllocatedBytes();
    }
    return allocatedBytes;
  }

  /** Returns the total size of the variable-width values of rows {@code [fromRow, toRow)}. */
  public long getVariableWidthBytes(int fromRow, int toRow) {
    long byteCount = 0;
    for (ColumnVector column : variableWidthColumns) {
      byteCount += column.getOffsets()[toRow] - column.getOffsets()[fromRow];
    }
    return byteCount;
  }

  private void copyRows(RowBatch source, int sourceRow, int targetRow, int count) {
    System.arraycopy(source.operationCodes, sourceRow, operationCodes, targetRow, count);
    System.arraycopy(source.vnodes, sourceRow, vnodes, targetRow, count);
    System.arraycopy(source.sequences, sourceRow, sequences, targetRow, count);
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      columns[columnIndex].copyRows(source.columns[columnIndex], sourceRow, targetRow, count);
    }
  }

  private void growRows(int rowCapacity) {
    operationCodes = Arrays.copyOf(operationCodes, rowCapacity);
    vnodes = Arrays.copyOf(vnodes, rowCapacity);
    sequences = Arrays.copyOf(sequences, rowCapacity);
    for (ColumnVector column : columns) {
      column.growRows(rowCapacity);
    }
    if (builder != null) {
      builder.refreshLongVectors();
    }
  }
}
