package io.epochlog.client.query;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.RowBatch;

/** Turns batches of log rows into the rows of one sink. Not thread-safe. */
public interface QueryEvaluator {
  /** Takes the output of consecutive input rows. */
  interface OutputConsumer {
    /**
     * Takes the output of input rows {@code [fromRow, toRow)}. Each of those has at most one output
     * row, with its vnode, epoch and sequence. {@code output} may be empty, and is reused.
     */
    void acceptOutput(RowBatch output, int fromRow, int toRow) throws SinkException;

    /**
     * Takes the input row at {@code row}, for which an expression has failed, in the place of its
     * output. Unless this throws, the evaluation continues with the next row.
     */
    default void rejectRow(RowBatch input, int row, String reason) throws SinkException {
      throw SinkException.createQueryRejection(input, row, reason, "");
    }
  }

  /**
   * Passes the output of all {@code rows} to {@code consumer}, in order and in one or more parts.
   *
   * @param rows rows with the columns of {@link SinkQuery#getInputColumns}
   * @throws SinkException of kind {@code REJECTED} if the query has no exact result for a row
   */
  void evaluateRows(RowBatch rows, OutputConsumer consumer) throws SinkException;
}
