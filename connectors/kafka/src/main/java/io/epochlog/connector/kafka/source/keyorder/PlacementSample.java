package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/**
 * The rules that place the first records of each partition. A command uses them to choose between
 * the source's and the sink's check. Both are exact, so a wrong choice costs only time or a stop.
 */
public final class PlacementSample {
  /** Another partitioner agrees with a rule on this many keys with a probability below 2^-30. */
  private static final int MIN_KEY_COUNT = 32;

  private static final int MAX_ROW_COUNT = 100_000;
  private static final int RECENT_RECORD_COUNT = 200;

  private final KafkaOptions options;
  private final RowScanner scanner;
  private final PlacementMatcher matcher;
  private final KeyHasher hasher;

  private final Set<Long> keyHashes = new HashSet<>();

  private PlacementRules rules;
  private @Nullable String mismatch;

  /** Creates a sample that starts with {@code rules}. */
  public PlacementSample(KafkaOptions options, Schema schema, PlacementRules rules) {
    this.options = options;
    this.rules = rules;
    scanner = new RowScanner(options, schema);
    matcher = new PlacementMatcher(schema, options);
    hasher = new KeyHasher(schema);
  }

  /** Adds the first records from {@code starts} that the job would read. */
  public void addUnreadRecords(List<Long> starts) throws IOException {
    var _ =
        TopicAdmin.runQuery(
            options,
            admin -> {
              List<Long> latest = admin.fetchOffsets(starts.size(), OffsetSpec.latest());
              List<Long> ends =
                  IntStream.range(0, starts.size())
                      .mapToObj(
                          partition ->
                              Math.min(
                                  latest.get(partition), options.state().getEndOffset(partition)))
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
    return scanner.getLargeColumns();
  }

  private boolean addRecords(List<Long> starts, List<Long> ends) {
    int[] rowCounts = new int[ends.size()];
    return scanner.scanRows(
        starts,
        ends,
        (record, rows, row) ->
            mismatch == null
                && rowCounts[record.getPartition()]++ <= MAX_ROW_COUNT / ends.size()
                && addRow(record, rows, row));
  }

  /** Returns whether a rule is left. */
  private boolean addRow(SourceRecord record, RowBatch rows, int row) {
    rules = matcher.filterRules(rules, record, rows, row);
    if (keyHashes.size() < MIN_KEY_COUNT) {
      keyHashes.add(hasher.computeHash(rows, row));
    }
    if (rules.isEmpty()) {
      mismatch = options.describePosition(record.getPartition(), record.getOffset());
    }
    return mismatch == null;
  }
}
