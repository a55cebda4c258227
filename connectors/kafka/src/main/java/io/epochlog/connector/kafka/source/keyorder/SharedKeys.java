package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.client.connector.SharedKeyFinder;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Compares the keys of an added topic with those that were saved under the source's check, for
 * which a sink may have no position, or before an order barrier, across which a key may move.
 */
public final class SharedKeys {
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
    if (TopicScan.countOffsets(TopicScan.createPositions(starts), ends) == 0) {
      return Optional.empty();
    }
    SavedRange saved = new SavedRange(checked, schema, firstOffsets, savedEnds);
    try (SharedKeyFinder keys = new SharedKeyFinder(schema)) {
      if (checked.state().baseline().getLossCount() > 0 || !saved.addKeys(keys, _ -> 0)) {
        return Optional.of(
            "Kafka may have removed saved records, so their keys cannot be compared");
      }
      new RowScanner(added, schema).addKeys(starts, ends, keys, _ -> 1);
      Set<UUID> digests = keys.findKeys((_, _) -> true, 1).keySet();
      if (digests.isEmpty()) {
        return Optional.empty();
      }
      StringBuilder conflict = new StringBuilder("both topics have the key ");
      saved.printKeys(keys, digests, conflict::append);
      return Optional.of(conflict.toString());
    }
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
}
