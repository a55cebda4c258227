package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.client.connector.SharedKeyFinder;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Compares the saved records that may follow a partition increase with the unread ones. A producer
 * with stale metadata may have written one of them after another producer wrote its key to a new
 * partition, and both pass every check of single records.
 *
 * @param confirmedOffsets by partition, where those records start
 * @param savedOffsets where they end
 */
public record UnconfirmedKeys(
    KafkaOptions topic, Schema schema, List<Long> confirmedOffsets, List<Long> savedOffsets) {
  /** Bounds the heap. */
  private static final int MAX_PRINTED_KEY_COUNT = 1_000_000;

  /** Returns why the order of a key is unknown, and passes each such key to {@code keyPrinter}. */
  public Optional<String> findConflict(Consumer<String> keyPrinter) throws IOException {
    if (confirmedOffsets.equals(savedOffsets)) {
      return Optional.empty();
    }
    SavedRange saved = new SavedRange(topic, schema, confirmedOffsets, savedOffsets);
    // Each partition has an even group of saved records, and an odd one of unread records.
    try (SharedKeyFinder keys = new SharedKeyFinder(schema)) {
      if (!saved.addKeys(keys, partition -> 2 * partition)) {
        return Optional.of(
            "Kafka may have removed saved records, so their keys cannot be compared");
      }
      new RowScanner(topic, schema)
          .addKeys(
              TopicAdmin.runQuery(topic, admin -> admin.skipDeletedOffsets(savedOffsets)),
              TopicAdmin.runQuery(topic, admin -> admin.fetchHighWatermarks(savedOffsets.size())),
              keys,
              partition -> 2 * partition + 1);
      Set<UUID> digests =
          keys.findKeys(
                  (lower, higher) -> lower % 2 != higher % 2 && lower / 2 != higher / 2,
                  MAX_PRINTED_KEY_COUNT)
              .keySet();
      int keyCount = digests.size();
      saved.printKeys(keys, digests, keyPrinter);
      return keyCount == 0
          ? Optional.empty()
          : Optional.of(
              "the number of such keys is %s%d"
                  .formatted(keyCount == MAX_PRINTED_KEY_COUNT ? "at least " : "", keyCount));
    }
  }
}
