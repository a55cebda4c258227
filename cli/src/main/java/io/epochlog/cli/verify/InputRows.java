package io.epochlog.cli.verify;

import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The generated rows of each split of a source. A split is a vnode of the generator source, or a
 * partition of a Kafka topic. Thread-safe.
 *
 * @param generator has one vnode for each split
 * @param partitionCount the topic's partition count, or 0 for the generator source
 */
public record InputRows(RowGenerator generator, int partitionCount) {
  /** Returns the rows of the generator source. */
  public static InputRows ofGenerator(RowGenerator generator) {
    return new InputRows(generator, 0);
  }

  /** Sums a log's row counts by vnode into those of its splits. */
  public long[] sumBySplit(long[] vnodeRowCounts) {
    int splitCount = partitionCount == 0 ? vnodeRowCounts.length : partitionCount;
    long[] sums = new long[splitCount];
    for (int split = 0; split < splitCount; split++) {
      VnodeRange vnodes = new VnodeRange(0, vnodeRowCounts.length).getPart(split, splitCount);
      for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
        sums[split] += vnodeRowCounts[vnode];
      }
    }
    return sums;
  }

  /** Returns a row for each key that {@code split} repeats. Only the key is meaningful. */
  public RowBatch generateKeys(int split) {
    RowBatch rows = new RowBatch(generator.getSchema());
    generator.appendKeys(rows, split);
    adjustTokens(rows, split);
    return rows;
  }

  /** Passes rows {@code [start, end)} of {@code split} to {@code consumer}, in {@code buffer}. */
  public void generateBatches(
      RowBatch buffer, int split, long start, long end, Consumer<RowBatch> consumer) {
    int batchRowCount = DigestChecker.chooseBatchRowCount(generator);
    for (long sequence = start; sequence < end; sequence += batchRowCount) {
      buffer.clear();
      generator.appendRows(buffer, split, sequence, (int) Math.min(batchRowCount, end - sequence));
      adjustTokens(buffer, split);
      consumer.accept(buffer);
    }
  }

  /** Passes the first {@code rowCount} rows of {@code split} to {@code consumer}, in order. */
  void generateBatches(int split, long rowCount, Consumer<RowBatch> consumer) {
    generateBatches(new RowBatch(generator.getSchema()), split, 0, rowCount, consumer);
  }

  /** Returns the card token of a row. */
  public static UUID getToken(RowBatch rows, int row) {
    ColumnVector tokens = rows.getColumn(0);
    return new UUID(tokens.getLongVector(0)[row], tokens.getLongVector(1)[row]);
  }

  /** Returns the token that a card with the generator's {@code token} has in these rows. */
  UUID adjustToken(UUID token, int split) {
    return partitionCount == 0 ? token : PartitionTokens.adjustToken(token, split, partitionCount);
  }

  private void adjustTokens(RowBatch rows, int split) {
    if (partitionCount == 0) {
      return;
    }
    long[] lowBits = rows.getColumn(0).getLongVector(1);
    for (int row = 0; row < rows.getRowCount(); row++) {
      lowBits[row] = adjustToken(getToken(rows, row), split).getLeastSignificantBits();
    }
  }
}
