package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.keyorder.HistoryEnd;
import io.epochlog.connector.kafka.source.keyorder.PlacementSample;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides at a submission how a topic's key order is checked, even if only a later sink needs it.
 */
final class KeyOrderResolver {
  private KeyOrderResolver() {}

  /** Returns {@code resolved} with {@code key_order_check}, and any barrier after the history. */
  static ConnectorOptions resolveOptions(ConnectorOptions resolved, Schema schema)
      throws IOException {
    KafkaOptions options = KafkaOptions.parse(resolved);
    KafkaOptions.KeyOrderCheck check = selectCheck(options, schema);
    ConnectorOptions selected = check.storeChoice(resolved);
    boolean mayNeedOrder = resolved.getBoolean("partitioned_by_key", false) || options.hasDeletes();
    if (check == KafkaOptions.KeyOrderCheck.SOURCE
        || !mayNeedOrder
        || options.topicCount() > 1
        || !options.canMoveKeys(schema)) {
      return selected;
    }
    List<Long> ends =
        TopicAdmin.runQuery(
            options,
            admin ->
                HistoryEnd.findOffsets(
                    options, schema, () -> admin.fetchHighWatermarks(options.getPartitionCount())));
    return ends.equals(options.state().startOffsets())
        ? selected
        : requestHistoryBarrier(
            selected.withOption(TopicState.HISTORY_END_OFFSETS, TopicState.formatNumbers(ends)),
            List.of());
  }

  /**
   * Requests the barrier if a job at {@code splits} can stop exactly there, and reads beyond it.
   */
  static ConnectorOptions requestHistoryBarrier(ConnectorOptions resolved, List<Split> splits) {
    TopicState state = TopicState.parse(resolved);
    List<Long> ends = state.historyEndOffsets();
    List<PartitionPosition> positions = state.getPositions(splits, ends.size());
    boolean isReachable =
        IntStream.range(0, ends.size())
            .allMatch(
                partition ->
                    positions.get(partition).offset() <= ends.get(partition)
                        && ends.get(partition) <= state.getEndOffset(partition));
    return isReachable && !ends.isEmpty() && !ends.equals(state.endOffsets())
        ? resolved.withOption(SourceFactory.ORDER_BARRIER_KEY, TopicState.formatNumbers(ends))
        : resolved;
  }

  private static KafkaOptions.KeyOrderCheck selectCheck(KafkaOptions options, Schema schema)
      throws IOException {
    if (options.keyOrderCheck() != KafkaOptions.KeyOrderCheck.AUTO) {
      return options.keyOrderCheck();
    }
    if (schema.key().isEmpty() || options.topicCount() > 1) {
      return KafkaOptions.KeyOrderCheck.SINK;
    }
    if (!options.canMoveKeys(schema)) {
      return KafkaOptions.KeyOrderCheck.SOURCE;
    }
    PlacementSample sample = new PlacementSample(options, schema, PlacementRules.ALL);
    sample.addRecentRecords();
    sample.addUnreadRecords(options.state().startOffsets());
    return sample.isConclusive()
        ? KafkaOptions.KeyOrderCheck.SOURCE
        : KafkaOptions.KeyOrderCheck.SINK;
  }
}
