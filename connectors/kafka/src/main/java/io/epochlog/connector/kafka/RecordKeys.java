package io.epochlog.connector.kafka;

import io.epochlog.connector.kafka.format.DecoderUnavailableException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.OptionalLong;

/** Hashes the schema's key of records. Not thread-safe. */
final class RecordKeys {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);

  private final RecordHandler handler;
  private final KeyHasher hasher;
  private final RowBatch row;

  RecordKeys(KafkaOptions options, Schema schema) {
    handler = new RecordHandler(schema, options);
    hasher = new KeyHasher(schema);
    row = new RowBatch(schema);
  }

  /**
   * Returns nothing for a skipped record.
   *
   * @throws InputException if the record is rejected
   */
  OptionalLong hashKey(int partition, RecordChunk chunk, int index) {
    row.clear();
    while (true) {
      try {
        handler.appendRow(partition, chunk, index, row, VNODES);
        return row.isEmpty() ? OptionalLong.empty() : OptionalLong.of(hasher.computeHash(row, 0));
      } catch (DecoderUnavailableException e) {
        e.waitForRetry();
      }
    }
  }
}
