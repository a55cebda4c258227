package io.epochlog.connector.kafka.source.gap;

import io.epochlog.connector.format.RecordDecoder;
import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicBaseline;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;

/**
 * With {@code tombstones: delete}, a record key names a row, and so an upsert may pass a gap. This
 * verifies that for each record that follows such a gap, as every record does that has replaced a
 * removed one. Not thread-safe.
 */
public final class RecordKeyCheck {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);

  private final TopicBaseline baseline;
  private final RecordDecoder decoder;
  private final KeyHasher hasher;
  private final RowBatch deletion;

  /** Creates the check for rows of {@code schema}. */
  public RecordKeyCheck(Schema schema, KafkaOptions options) {
    baseline = options.state().baseline();
    decoder = new RecordDecoder(schema, options.format());
    hasher = new KeyHasher(schema);
    deletion = new RowBatch(schema);
  }

  /** Returns whether a record before {@code position} was removed after the submission. */
  public boolean followsNewGap(int partition, PartitionPosition position) {
    return position.missingCount() > 0
        && position.missingCount() > baseline.getMissingCountBefore(partition, position.offset());
  }

  /**
   * Returns whether a tombstone with the key of {@code record} would delete {@code row}.
   *
   * @throws DecoderUnavailableException if the key's schema is not available now
   */
  public boolean namesRow(SourceRecord record, RowBatch rows, int row) {
    deletion.clear();
    try {
      decoder.appendDeletion(record, deletion, VNODES);
    } catch (InputException _) {
      return false;
    }
    return hasher.computeHash(deletion, 0) == hasher.computeHash(rows, row);
  }
}
