package io.epochlog.connector.kafka.source;

import io.epochlog.connector.kafka.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.format.FieldHistory;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.Arrays;

/** Hashes the schema's key of records. Not thread-safe. */
public final class RecordKeys {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);

  private final RecordHandler handler;
  private final KeyHasher hasher;
  private final RowBatch row;

  public RecordKeys(KafkaOptions options, Schema schema) {
    handler = new RecordHandler(schema, options);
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
        long[] hashes = new long[row.getRowCount()];
        Arrays.setAll(hashes, rowIndex -> hasher.computeHash(row, rowIndex));
        return hashes;
      } catch (DecoderUnavailableException e) {
        e.waitForRetry();
      }
    }
  }
}
