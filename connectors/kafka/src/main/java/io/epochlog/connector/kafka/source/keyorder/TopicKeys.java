package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds a key that is in two topics of a job. Each call reads only the records that the previous
 * one has not. Thread-safe.
 */
public final class TopicKeys {
  /** Bounds the heap, at one hash for each row. */
  private static final long MAX_RECORD_COUNT = 4_000_000;

  /** The sorted key hashes of one scan. */
  private record Scan(String topic, long[] hashes) {}

  private final List<KafkaOptions> topics;
  private final Schema schema;
  private final List<Scan> scans = new ArrayList<>();
  private final Map<String, List<Long>> scannedEndsByTopic = new HashMap<>();
  private long recordCount;
  private Optional<String> conflict = Optional.empty();

  public TopicKeys(List<KafkaOptions> topics, Schema schema) {
    this.topics = topics;
    this.schema = schema;
  }

  /** Says why a key may have records in two topics, from the job's start to their present ends. */
  public synchronized Optional<String> findSharedKey() throws IOException {
    if (topics.size() == 1 || topics.getFirst().format().hasKeyColumnFrom(schema, "$topic")) {
      return Optional.empty();
    }
    for (KafkaOptions topic : topics) {
      if (conflict.isEmpty()) {
        conflict = scanTopic(topic);
      }
    }
    return conflict;
  }

  private Optional<String> scanTopic(KafkaOptions topic) throws IOException {
    String name = topic.topic();
    List<Long> scanned = scannedEndsByTopic.getOrDefault(name, topic.state().startOffsets());
    if (!scannedEndsByTopic.containsKey(name) && mayLackKeys(topic, scanned)) {
      return Optional.of("Kafka may have removed saved records of topic " + name);
    }
    List<Long> ends =
        TopicAdmin.runQuery(topic, admin -> admin.fetchHighWatermarks(admin.fetchPartitionCount()));
    List<Long> starts =
        IntStream.range(0, ends.size())
            .mapToObj(partition -> TopicState.getOrZero(scanned, partition))
            .toList();
    recordCount += TopicScan.countOffsets(TopicScan.createPositions(starts), ends);
    if (recordCount > MAX_RECORD_COUNT) {
      return Optional.of(
          "the topics have over %d records, too many to compare their keys"
              .formatted(MAX_RECORD_COUNT));
    }

    long[] hashes = hashKeys(topic, starts, ends);
    scannedEndsByTopic.put(name, ends);
    scans.add(new Scan(name, hashes));
    return scans.stream()
        .filter(other -> !other.topic().equals(name))
        .filter(
            other ->
                LongStream.of(hashes)
                    .anyMatch(hash -> Arrays.binarySearch(other.hashes(), hash) >= 0))
        .findFirst()
        .map(other -> "topics %s and %s have a common key".formatted(other.topic(), name));
  }

  /** Returns the sorted hashes of the keys in the ranges. */
  private long[] hashKeys(KafkaOptions topic, List<Long> starts, List<Long> ends)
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

  /** Compaction removes a key only after its tombstone. */
  private static boolean mayLackKeys(KafkaOptions topic, List<Long> firstOffsets)
      throws IOException {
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
