package io.epochlog.client.query;

import io.epochlog.core.row.RowBatch;

/** Computes a value for each of consecutive rows. */
interface ValueExpression {
  /** Returns the values of {@code rowCount} rows, which are valid until the next call. */
  Values evaluateValues(RowBatch rows, int fromRow, int rowCount);
}
