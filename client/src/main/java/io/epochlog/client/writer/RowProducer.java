package io.epochlog.client.writer;

import io.epochlog.core.row.RowBatch;

/** Appends rows straight into an actor's buffer. */
@FunctionalInterface
public interface RowProducer {
  /**
   * Appends any number of rows, and leaves the rows that {@code buffer} already has unchanged.
   *
   * @param maxBytes the producer stops at about this many value bytes, after at least one row
   */
  void produceRows(RowBatch buffer, long maxBytes);
}
