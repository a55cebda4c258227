package io.epochlog.worker.sink.backlog;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.RowBatch;
import io.epochlog.worker.combine.KeyedRows;
import io.epochlog.worker.combine.TableSize;
import io.epochlog.worker.sink.stream.DecodeStep;
import io.epochlog.worker.sink.stream.SinkTaskFailure;

/**
 * Adds the rows of one {@link DecodeStep} to the open tables. It runs once, off the reader loop.
 */
final class CombineStep {
  private final DecodeStep blocks;
  private final CombinerPool.TableKind kind;
  private final CombinedBacklog backlog;
  private final long freeBytes;
  private final long startNanos;
  private TableSize growth = TableSize.ZERO;
  private long decodedBytes;
  private boolean complete = true;

  CombineStep(
      DecodeStep blocks,
      CombinerPool.TableKind kind,
      CombinedBacklog backlog,
      long freeBytes,
      long startNanos) {
    this.blocks = blocks;
    this.kind = kind;
    this.backlog = backlog;
    this.freeBytes = freeBytes;
    this.startNanos = startNanos;
  }

  void combineRows() {
    KeyedRows keyedRows = new KeyedRows(kind.schema());
    try {
      blocks.decodeRows(rows -> addRows(rows, keyedRows));
    } catch (SinkTaskFailure | SinkException invalidBlock) {
      // The delivery of the same rows one by one reports it, after committing those before it.
      complete = false;
    }
  }

  DecodeStep getBlocks() {
    return blocks;
  }

  /** Returns false if the rows did not fit in memory, or a block is invalid. */
  boolean isComplete() {
    return complete;
  }

  TableSize getGrowth() {
    return growth;
  }

  long getDecodedBytes() {
    return decodedBytes;
  }

  private void addRows(RowBatch rows, KeyedRows keyedRows) {
    decodedBytes += rows.estimateMemoryBytes();
    complete &= growth.allocatedBytes() + rows.estimateMemoryBytes() <= freeBytes;
    if (complete) {
      growth =
          growth.addSize(
              keyedRows.addRows(
                  rows,
                  row ->
                      backlog
                          .getBacklog(rows.getVnode(row))
                          .openTable(kind.rule(), rows, row, startNanos)));
    }
  }
}
