package io.epochlog.client.writer;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;

/** Checks appended rows, because a source that writes raw arrays bypasses the row builder. */
final class RowValidator {
  private final int[] keyIndexes;

  RowValidator(Schema schema) {
    keyIndexes = schema.getKeyIndexes();
  }

  /**
   * Checks the rows from {@code firstRow} on.
   *
   * @throws InvalidRowException if one of them cannot be stored
   */
  void validateRows(RowBatch rows, int firstRow, VnodeRange vnodes) {
    int[] rowVnodes = rows.getVnodes();
    byte[] operationCodes = rows.getOperationCodes();
    byte validCode = Operation.INSERT.getCode();
    for (int row = firstRow; row < rows.getRowCount(); row++) {
      if (!vnodes.contains(rowVnodes[row])) {
        throw new InvalidRowException(
            "a row has vnode " + rowVnodes[row] + "; expected one of the actor's " + vnodes);
      }
      if (operationCodes[row] != validCode) {
        validCode = rows.getOperation(row).getCode();
      }
    }
    for (int keyIndex : keyIndexes) {
      validateKeyColumn(rows.getColumn(keyIndex), firstRow, rows.getRowCount());
    }
    if (rows.getValueBytes() > RowBatch.MAX_ROW_BYTES) {
      for (int row = firstRow; row < rows.getRowCount(); row++) {
        validateSize(rows, row);
      }
    }
  }

  private static void validateKeyColumn(ColumnVector column, int firstRow, int endRow) {
    for (int row = firstRow; column.mayHaveNulls() && row < endRow; row++) {
      if (column.isNull(row)) {
        throw new InvalidRowException(
            "key column \"" + column.getDefinition().name() + "\" is null; a key needs a value");
      }
    }
  }

  private static void validateSize(RowBatch rows, int row) {
    long rowBytes = 0;
    for (int index = 0; index < rows.getSchema().getColumnCount(); index++) {
      ColumnVector column = rows.getColumn(index);
      rowBytes += column.getLongVectorCount() == 0 ? column.getLength(row) : 0;
    }
    if (rowBytes > RowBatch.MAX_ROW_BYTES) {
      throw new InvalidRowException(
          "a row has %d bytes of string, bytes and json values; the limit is %d"
              .formatted(rowBytes, RowBatch.MAX_ROW_BYTES));
    }
  }
}
