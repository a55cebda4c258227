package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;

/**
 * One column outside the key, for all entries of a {@link ChangeTable}. An entry starts as null.
 */
sealed interface CombinedColumn permits SumColumn, ValueColumn, CombinedColumn.Derived {
  /** Returns true only if rows {@code [fromRow, toRow)} have no null and no retraction. */
  static boolean addsEveryValue(
      ColumnVector values, byte[] operationCodes, int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row++) {
      if (values.isNull(row) || Operation.isRetraction(operationCodes[row])) {
        return false;
      }
    }
    return true;
  }

  void growCapacity(int entryCapacity);

  /**
   * Applies each of rows {@code [fromRow, toRow)} to its element of {@code entries}, unless that is
   * -1.
   */
  void addValues(ColumnVector values, byte[] operationCodes, int[] entries, int fromRow, int toRow);

  /** Writes an entry to a reserved row. */
  void copyValue(int entry, ChangeBatch output, int columnIndex, int row);

  long getAllocatedBytes();

  /** A column that the sink computes, and that is null until then. */
  record Derived() implements CombinedColumn {
    @Override
    public void growCapacity(int entryCapacity) {}

    @Override
    public void addValues(
        ColumnVector values, byte[] operationCodes, int[] entries, int fromRow, int toRow) {}

    @Override
    public void copyValue(int entry, ChangeBatch output, int columnIndex, int row) {
      output.getRows().getColumn(columnIndex).setNull(row);
    }

    @Override
    public long getAllocatedBytes() {
      return 0;
    }
  }
}
