package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.TopicAdmin;
import io.epochlog.connector.kafka.source.TopicScan;
import io.epochlog.connector.kafka.source.TopicState;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares the keys of an added topic with those that were saved under the source's check, for
 * which a sink may have no position, or before an order barrier, across which a key may move.
 */
public final class SharedKeys {
  /** Bounds the heap, at one hash for each row. */
  static final long MAX_RECORD_COUNT = 4_000_000;

  private SharedKeys() {}

  /** Returns why a record of {@code added} may be older than its key's row from {@code checked}. */
  public static Optional<String> findConflict(
      KafkaOptions checked, KafkaOptions added, Schema schema) throws IOException {
    List<Long> savedStarts = checked.state().startOffsets();
    List<Long> savedEnds = getUncomparedEnds(checked.state());
    List<Long> firstOffsets =
        IntStream.range(0, savedEnds.size())
            .mapToObj(partition -> TopicState.getOrZero(savedStarts, partition))
            .toList();
    if (TopicScan.countOffsets(TopicScan.createPositions(firstOffsets), savedEnds) == 0
        && checked.state().baseline().getLossCount() == 0) {
      return Optional.empty();
    }
    List<Long> starts = added.state().startOffsets();
    List<Long> ends = TopicAdmin.runQuery(added, admin -> admin.fetchHighWatermarks(starts.size()));
    long recordCount = TopicScan.countOffsets(TopicScan.createPositions(starts), ends);
    if (recordCount == 0) {
      return Optional.empty();
    }
    if (recordCount > MAX_RECORD_COUNT) {
      return Optional.of(
          "it has over %d records, too many to compare their keys".formatted(MAX_RECORD_COUNT));
    }
    if (mayLackKeys(checked, firstOffsets)) {
      return Optional.of("Kafka may have removed saved records, so their keys cannot be compared");
    }

    KeyHasher hasher = new KeyHasher(schema);
    long[] sortedHashes = hashKeys(added, schema, starts, ends);
    List<String> sharedKeys = new ArrayList<>();
    new RowScanner(checked, schema)
        .scanAllRows(
            firstOffsets,
            savedEnds,
            (_, rows, row) -> {
              if (Arrays.binarySearch(sortedHashes, hasher.computeHash(rows, row)) >= 0) {
                sharedKeys.add(MisplacedKeys.formatKey(rows, row));
              }
              return sharedKeys.isEmpty();
            });
    return sharedKeys.stream().findFirst().map(key -> "both topics have the key " + key);
  }

  /** Returns the sorted hashes of the keys in the ranges. */
  static long[] hashKeys(KafkaOptions topic, Schema schema, List<Long> starts, List<Long> ends)
      throws IOException {
    KeyHasher hasher = new KeyHasher(schema);
    LongStream.Builder hashes = LongStream.builder();
    new RowScanner(topic, schema)
        .scanAllRows(
            starts,
            ends,
            (_, rows, row) -> {
              hashes.add(hasher.computeHash(rows, row));
              return true;
            });
    return hashes.build().sorted().toArray();
  }

  private static List<Long> getUncomparedEnds(TopicState state) {
    List<Long> updateEnds = state.uncomparedEndOffsets();
    List<Long> historyEnds = state.historyEndOffsets();
    return IntStream.range(0, Math.max(updateEnds.size(), historyEnds.size()))
        .mapToObj(
            partition ->
                Math.max(
                    TopicState.getOrZero(updateEnds, partition),
                    TopicState.getOrZero(historyEnds, partition)))
        .toList();
  }

  /** Compaction removes a key only after its tombstone. */
  static boolean mayLackKeys(KafkaOptions topic, List<Long> firstOffsets) throws IOException {
    return topic.state().baseline().getLossCount() > 0
        || TopicAdmin.runQuery(
            topic,
            admin ->
                !admin.hasTopic(topic.topic())
                    || !admin.skipDeletedOffsets(firstOffsets).equals(firstOffsets)
                    || (topic.tombstones() != KafkaOptions.Tombstones.ERROR
                        && admin.fetchCleanupConfig().compacted()));
  }
}
