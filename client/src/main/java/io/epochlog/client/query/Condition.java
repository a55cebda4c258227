package io.epochlog.client.query;

import io.epochlog.core.row.RowBatch;

/** A predicate in three-valued logic, whose values are ordered so that AND is their minimum. */
interface Condition {
  byte FALSE = 0;
  byte UNKNOWN = 1;
  byte TRUE = 2;

  /** Writes the truth values of {@code rowCount} rows to the start of {@code results}. */
  void testRows(RowBatch rows, int fromRow, int rowCount, byte[] results);

  /** Replaces the first {@code rowCount} of {@code results} with their AND with {@code others}. */
  static void intersectRows(byte[] results, byte[] others, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      results[index] = (byte) Math.min(results[index], others[index]);
    }
  }
}
