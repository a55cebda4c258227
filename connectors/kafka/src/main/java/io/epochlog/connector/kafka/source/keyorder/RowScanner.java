package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.client.connector.SharedKeyFinder;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.format.FieldHistory;
import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.RecordConverter;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Converts the records of offset ranges to rows, for a command. Not thread-safe. */
final class RowScanner {
  private static final VnodeRange VNODES = new VnodeRange(0, 1);

  /** Receives each row, and returns whether to go on in its partition. */
  interface RowVisitor {
    boolean visitRow(SourceRecord record, RowBatch rows, int row);
  }

  private final KafkaOptions options;
  private final RecordConverter converter;
  private final RowBatch rows;
  private final BitSet largeColumns = new BitSet();
  private boolean hasOmittedRecord;
  private boolean hasPassedGap;

  RowScanner(KafkaOptions options, Schema schema) {
    this.options = options;
    options.format().checkJob(schema, Set.of());
    converter = new RecordConverter(schema, options);
    rows = new RowBatch(schema);
  }

  /** Returns whether {@code visitor} has accepted the rows of every record in the ranges. */
  boolean scanRows(List<Long> starts, List<Long> ends, RowVisitor visitor) {
    hasOmittedRecord = false;
    List<PartitionPosition> reached =
        TopicScan.sampleRecords(
            options,
            starts,
            ends,
            (partition, chunk, index) -> visitRecord(partition, chunk, index, visitor));
    return !hasOmittedRecord
        && IntStream.range(0, ends.size())
            .allMatch(partition -> reached.get(partition).offset() >= ends.get(partition));
  }

  /** Like {@link #scanRows}, without a limit of bytes or time. */
  void scanAllRows(List<Long> starts, List<Long> ends, RowVisitor visitor) throws IOException {
    hasPassedGap |=
        TopicScan.scanRecords(
                options,
                TopicScan.createPositions(starts),
                ends,
                (partition, chunk, index) -> visitRecord(partition, chunk, index, visitor))
            .stream()
            .anyMatch(position -> position.missingCount() > 0);
  }

  /** Adds the key of each row in the ranges to the group of its partition. */
  void addKeys(
      List<Long> starts, List<Long> ends, SharedKeyFinder keys, IntUnaryOperator groupSelector)
      throws IOException {
    scanAllRows(
        starts,
        ends,
        (record, batch, row) -> {
          keys.addKey(batch, row, groupSelector.applyAsInt(record.getPartition()));
          return true;
        });
  }

  /** Returns whether {@link #scanAllRows} has passed offsets that compaction has removed. */
  boolean hasPassedGap() {
    return hasPassedGap;
  }

  /** Returns the indexes of the columns in which a change event had a large value. */
  BitSet getLargeColumns() {
    return largeColumns;
  }

  private boolean visitRecord(int partition, RecordChunk chunk, int index, RowVisitor visitor) {
    while (true) {
      // A scan starts at any offset, so no record is checked against earlier ones.
      FieldHistory history = new FieldHistory();
      converter.setFieldHistory(partition, history);
      rows.clear();
      try {
        converter.appendRow(partition, chunk, index, rows, VNODES);
        largeColumns.or(history.getLargeColumns());
        SourceRecord record = converter.getRecord(partition, chunk, index);
        boolean isAccepted =
            IntStream.range(0, rows.getRowCount())
                .allMatch(row -> visitor.visitRow(record, rows, row));
        hasOmittedRecord |= !isAccepted;
        return isAccepted;
      } catch (InputException _) {
        hasOmittedRecord = true;
        return true;
      } catch (DecoderUnavailableException e) {
        hasOmittedRecord |= e.getMessage() != null;
        e.waitForRetry();
      }
    }
  }
}
