package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link CombinedColumn}s of one table. */
final class CombinedColumns {
  private static final int COLUMN_OBJECT_BYTES = 100;

  /** Null for the key columns. */
  private final @Nullable CombinedColumn[] columns;

  private final TableDefinition definition;
  private int capacity;

  CombinedColumns(TableDefinition definition) {
    this.definition = definition;
    columns = new @Nullable CombinedColumn[definition.schema.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = definition.createColumn(index);
    }
  }

  void growCapacity(int entryCapacity) {
    for (int index = 0; entryCapacity > capacity && index < columns.length; index++) {
      CombinedColumn column = columns[index];
      if (column != null) {
        column.growCapacity(entryCapacity);
      }
    }
    capacity = entryCapacity;
  }

  /** See {@link CombinedColumn#addValues}. */
  void addValues(RowBatch rows, int[] entries, int fromRow, int toRow) {
    byte[] codes = rows.getOperationCodes();
    // The order of an ordered value is in a later column, which must be merged first.
    for (int index = columns.length - 1; index >= 0; index--) {
      CombinedColumn column = columns[index];
      if (column == null) {
        continue;
      }
      int orderIndex = definition.getOrderIndex(index);
      if (orderIndex < 0 || !(columns[orderIndex] instanceof ValueColumn order)) {
        column.addValues(rows.getColumn(index), codes, entries, fromRow, toRow);
        continue;
      }
      for (int row = fromRow; row < toRow; row++) {
        if (order.holdsValue(entries[row], rows.getColumn(orderIndex), row)) {
          column.addValues(rows.getColumn(index), codes, entries, row, row + 1);
        }
      }
    }
  }

  /** Adds net partial aggregates, whatever the operations of their last rows, which it clears. */
  void addAggregates(ChangeBatch changes, int[] entries, int fromRow, int toRow) {
    Arrays.fill(changes.getRows().getOperationCodes(), fromRow, toRow, Operation.INSERT.getCode());
    addValues(changes.getRows(), entries, fromRow, toRow);
    for (int index = 0; index < columns.length; index++) {
      if (changes.hasWideSums(index) && columns[index] instanceof SumColumn column) {
        for (int row = fromRow; row < toRow; row++) {
          BigDecimal sum = changes.findWideSum(index, row);
          if (sum != null) {
            column.addWide(entries[row], sum);
          }
        }
      }
    }
  }

  /** Writes the values of {@code entries[from, to)} to the reserved rows from {@code firstRow}. */
  void copyValues(int[] entries, int from, int to, ChangeBatch output, int firstRow) {
    for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
      CombinedColumn column = columns[columnIndex];
      for (int index = from; column != null && index < to; index++) {
        column.copyValue(entries[index], output, columnIndex, firstRow + index - from);
      }
    }
  }

  long getAllocatedBytes() {
    long byteCount = 0;
    for (CombinedColumn column : columns) {
      byteCount += column == null ? 0 : COLUMN_OBJECT_BYTES + column.getAllocatedBytes();
    }
    return byteCount;
  }

  /** Returns whether the floats in the keys and the sums of these rows can be combined exactly. */
  boolean canCombineFloats(RowBatch rows, int fromRow, int toRow) {
    for (int index = 0; index < columns.length; index++) {
      ColumnVector values = rows.getColumn(index);
      ColumnType type = values.getDefinition().type();
      boolean isSum = columns[index] instanceof SumColumn;
      if (isSum
          ? !type.isFloat() && !type.isVariableWidth()
          : columns[index] != null || !type.isFloat()) {
        continue;
      }
      for (int row = fromRow; row < toRow; row++) {
        if (!(isSum
            ? FloatValues.isSummable(values, row)
            : FloatValues.isCanonicalKey(values, row))) {
          return false;
        }
      }
    }
    return true;
  }
}
