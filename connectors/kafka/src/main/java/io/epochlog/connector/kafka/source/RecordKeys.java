package io.epochlog.connector.kafka.source;

import io.epochlog.connector.kafka.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.format.FieldHistory;
import io.epochlog.connector.kafka.format.RecordFormat;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;
import java.util.BitSet;

/** Hashes the schema's key of records. Not thread-safe. */
public final class RecordKeys {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);

  private final RecordHandler handler;
  private final KeyHasher hasher;
  private final RowBatch row;
  private final boolean hasDeadLetters;
  private final BitSet largeColumns = new BitSet();

  public RecordKeys(KafkaOptions options, Schema schema) {
    handler = new RecordHandler(schema, options);
    hasDeadLetters = options.deadLetters().isEnabled();
    hasher = new KeyHasher(schema);
    row = new RowBatch(schema);
  }

  /**
   * Returns the hash of each row: none for a skipped record, and two for a change of the key.
   *
   * @throws InputException if the record is rejected
   */
  public long[] hashKeys(int partition, RecordChunk chunk, int index) {
    row.clear();
    while (true) {
      try {
        // A scan starts at any offset, so no record is checked against earlier ones.
        FieldHistory history = new FieldHistory();
        handler.setFieldHistory(partition, history);
        handler.appendRow(partition, chunk, index, row, VNODES);
        largeColumns.or(history.getLargeColumns());
        long[] hashes = new long[row.getRowCount()];
        Arrays.setAll(hashes, rowIndex -> hasher.computeHash(row, rowIndex));
        return hashes;
      } catch (DecoderUnavailableException e) {
        e.waitForRetry();
      }
    }
  }

  /**
   * Adds the keys of a record to {@code keys}, in which partitions count from {@code firstIndex}.
   * Returns false if the record is rejected and stops its partition.
   *
   * @param ordersAllKeys if false, only a key that has a delete must stay in one partition
   */
  boolean addKeys(
      KeyLocations keys,
      int firstIndex,
      boolean ordersAllKeys,
      int partition,
      RecordChunk chunk,
      int index) {
    try {
      long[] hashes = hashKeys(partition, chunk, index);
      for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
        keys.addRecord(
            hashes[rowIndex],
            firstIndex + partition,
            chunk.getEntry(index).offset(),
            ordersAllKeys || isDelete(rowIndex));
      }
      return true;
    } catch (InputException e) {
      return becomesDeadLetter(e);
    }
  }

  /** Returns the indexes of the columns in which a hashed change event had a large value. */
  BitSet getLargeColumns() {
    return largeColumns;
  }

  /** Returns whether the job passes a record that has {@code rejection}. */
  boolean becomesDeadLetter(InputException rejection) {
    return hasDeadLetters && !RecordFormat.needsOption(rejection);
  }

  /** Returns whether row {@code rowIndex} of the last record is a delete. */
  boolean isDelete(int rowIndex) {
    return row.getOperation(rowIndex) == Operation.DELETE;
  }
}
