package io.epochlog.connector.kafka.source.keyorder;

import com.google.common.collect.Streams;
import io.epochlog.connector.kafka.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.format.FieldHistory;
import io.epochlog.connector.kafka.format.SourceRecord;
import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.PartitionPosition;
import io.epochlog.connector.kafka.source.RecordConverter;
import io.epochlog.connector.kafka.source.TopicAdmin;
import io.epochlog.connector.kafka.source.TopicScan;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/**
 * The rules that place the first records of each partition. A command uses them to choose between
 * the source's and the sink's check. Both are exact, so a wrong choice costs only time or a stop.
 */
public final class PlacementSample {
  /** Another partitioner agrees with a rule on this many keys with a probability below 2^-30. */
  private static final int MIN_KEY_COUNT = 32;

  private static final int MAX_RECORD_COUNT = 100_000;
  private static final int RECENT_RECORD_COUNT = 200;
  private static final VnodeRange VNODES = new VnodeRange(0, 1);

  private final KafkaOptions options;
  private final RecordConverter converter;
  private final PlacementMatcher matcher;
  private final KeyHasher hasher;
  private final RowBatch rows;
  private final Set<Long> keyHashes = new HashSet<>();
  private final BitSet largeColumns = new BitSet();
  private PlacementRules rules;
  private @Nullable String mismatch;

  /** Creates a sample that starts with {@code rules}. */
  public PlacementSample(KafkaOptions options, Schema schema, PlacementRules rules) {
    this.options = options;
    this.rules = rules;
    options.format().checkJob(schema, Set.of());
    converter = new RecordConverter(schema, options);
    matcher = new PlacementMatcher(schema, options);
    hasher = new KeyHasher(schema);
    rows = new RowBatch(schema);
  }

  /** Adds the first records from {@code starts} that the job would read. */
  public void addUnreadRecords(List<Long> starts) throws IOException {
    var _ =
        TopicAdmin.runQuery(
            options,
            admin -> {
              List<Long> ends =
                  Streams.mapWithIndex(
                          admin.fetchOffsets(starts.size(), OffsetSpec.latest()).stream(),
                          (end, partition) ->
                              Math.min(end, options.state().getEndOffset((int) partition)))
                      .toList();
              return addRecords(admin.skipDeletedOffsets(starts), ends);
            });
  }

  /** Adds the newest records, which show the present producers also if the job starts later. */
  public void addRecentRecords() throws IOException {
    var _ =
        TopicAdmin.runQuery(
            options,
            admin -> {
              List<Long> ends =
                  admin.fetchOffsets(options.getPartitionCount(), OffsetSpec.latest());
              return addRecords(
                  admin.skipDeletedOffsets(
                      ends.stream().map(end -> end - RECENT_RECORD_COUNT).toList()),
                  ends);
            });
  }

  /** Returns the position of the first record that left no rule. */
  public Optional<String> findMismatch() {
    return Optional.ofNullable(mismatch);
  }

  /** Returns whether a rule places all records, and too many keys to do so by chance. */
  public boolean isConclusive() {
    return mismatch == null && keyHashes.size() >= MIN_KEY_COUNT;
  }

  /** Returns the indexes of the columns in which a change event had a large value. */
  public BitSet getLargeColumns() {
    return largeColumns;
  }

  private List<PartitionPosition> addRecords(List<Long> starts, List<Long> ends) {
    int[] recordCounts = new int[ends.size()];
    return TopicScan.sampleRecords(
        options,
        starts,
        ends,
        (partition, chunk, index) ->
            mismatch == null
                && recordCounts[partition]++ <= MAX_RECORD_COUNT / ends.size()
                && addRecord(partition, chunk, index));
  }

  /** Returns whether a rule is left. */
  private boolean addRecord(int partition, RecordChunk chunk, int index) {
    while (true) {
      // A sample starts at any offset, so no record is checked against earlier ones.
      FieldHistory history = new FieldHistory();
      converter.setFieldHistory(partition, history);
      rows.clear();
      try {
        converter.appendRow(partition, chunk, index, rows, VNODES);
        largeColumns.or(history.getLargeColumns());
        addRows(converter.getRecord(partition, chunk, index));
        return mismatch == null;
      } catch (InputException _) {
        return true;
      } catch (DecoderUnavailableException e) {
        e.waitForRetry();
      }
    }
  }

  private void addRows(SourceRecord record) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      rules = matcher.filterRules(rules, record, rows, row);
      if (keyHashes.size() < MIN_KEY_COUNT) {
        keyHashes.add(hasher.computeHash(rows, row));
      }
      if (rules.isEmpty()) {
        mismatch = options.describePosition(record.getPartition(), record.getOffset());
      }
    }
  }
}
