package io.epochlog.worker.sink.backlog;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.QueryEvaluator;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.row.RowBatch;
import io.epochlog.worker.combine.KeyedRows;
import io.epochlog.worker.combine.TableDefinition;
import io.epochlog.worker.combine.TableSize;

/**
 * Adds the rows of one {@link DecodeStep} to the open tables. It runs once, off the reader loop.
 */
final class CombineStep {
  private final DecodeStep blocks;
  private final QueryEvaluator evaluator;
  private final TableDefinition definition;
  private final CombinedBacklog backlog;
  private final long freeBytes;
  private final long startNanos;
  private TableSize growth = TableSize.ZERO;
  private long decodedBytes;
  private boolean fitsInMemory = true;
  private boolean isValid = true;

  CombineStep(
      DecodeStep blocks,
      QueryEvaluator evaluator,
      TableDefinition definition,
      CombinedBacklog backlog,
      long freeBytes,
      long startNanos) {
    this.blocks = blocks;
    this.evaluator = evaluator;
    this.definition = definition;
    this.backlog = backlog;
    this.freeBytes = freeBytes;
    this.startNanos = startNanos;
  }

  void combineRows() {
    KeyedRows keyedRows = new KeyedRows(definition);
    try {
      blocks.decodeRows(
          rows ->
              evaluator.evaluateRows(
                  rows,
                  (output, fromRow, toRow) ->
                      addRows(new KeyedRows.LogRows(rows, fromRow, toRow), output, keyedRows)));
    } catch (SinkTaskFailure | SinkException invalidRows) {
      // The delivery of the same rows one by one reports it, after committing those before it.
      isValid = false;
    }
  }

  DecodeStep getBlocks() {
    return blocks;
  }

  /**
   * Returns false if the rows did not fit in memory, a block is invalid, or the query rejects a
   * row.
   */
  boolean isComplete() {
    return fitsInMemory && isValid;
  }

  boolean fitsInMemory() {
    return fitsInMemory;
  }

  TableSize getGrowth() {
    return growth;
  }

  long getDecodedBytes() {
    return decodedBytes;
  }

  private void addRows(KeyedRows.LogRows input, RowBatch rows, KeyedRows keyedRows) {
    decodedBytes += rows.estimateMemoryBytes();
    fitsInMemory &= growth.allocatedBytes() + rows.estimateMemoryBytes() <= freeBytes;
    if (fitsInMemory) {
      growth =
          growth.addSize(
              keyedRows.addRows(
                  input,
                  rows,
                  row ->
                      backlog
                          .getBacklog(input.rows().getVnode(row))
                          .openTable(definition, input.rows(), row, startNanos)));
    }
  }
}
