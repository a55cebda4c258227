package io.epochlog.client.query;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;

/** A column or a time bucket. */
interface ValueExpression {
  /** The values of consecutive rows, of which the first is at {@code firstIndex} of the vector. */
  record Values(ColumnVector vector, int firstIndex) {}

  /** Returns the values of {@code rowCount} rows, which are valid until the next call. */
  Values evaluateValues(RowBatch rows, int fromRow, int rowCount);
}
