package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.client.connector.SharedKeyFinder;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Offsets of one topic whose records the job has read, and which a command reads again. */
record SavedRange(KafkaOptions topic, Schema schema, List<Long> starts, List<Long> ends) {
  /** Adds each key to its partition's group. Returns false if Kafka may have removed a key. */
  boolean addKeys(SharedKeyFinder keys, IntUnaryOperator groupSelector) throws IOException {
    if (!TopicAdmin.runQuery(
        topic,
        admin -> admin.hasTopic(topic.topic()) && isRetained(admin.skipDeletedOffsets(starts)))) {
      return false;
    }
    RowScanner scanner = new RowScanner(topic, schema);
    scanner.addKeys(starts, ends, keys, groupSelector);
    // Compaction removes a key only after its tombstone.
    return !scanner.hasPassedGap() || topic.tombstones() == KafkaOptions.Tombstones.ERROR;
  }

  private boolean isRetained(List<Long> retainedStarts) {
    return IntStream.range(0, starts.size())
        .allMatch(
            partition ->
                retainedStarts.get(partition).equals(starts.get(partition))
                    || starts.get(partition).equals(ends.get(partition)));
  }

  /** Prints those keys of {@code digests} that the range has, and removes them from that set. */
  void printKeys(SharedKeyFinder keys, Set<UUID> digests, Consumer<String> keyPrinter)
      throws IOException {
    if (digests.isEmpty()) {
      return;
    }
    new RowScanner(topic, schema)
        .scanAllRows(
            starts,
            ends,
            (_, rows, row) -> {
              if (digests.remove(keys.computeDigest(rows, row))) {
                keyPrinter.accept(MisplacedKeys.formatKey(rows, row));
              }
              return !digests.isEmpty();
            });
  }
}
