package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/** Checks, for a command, that a job's topics can meet what its sinks require. */
record InputCheck(List<KafkaOptions> topics, Schema schema, Set<InputRequirement> requirements) {
  /** Throws {@link InvalidOptionException} if they cannot. */
  void checkTopics(boolean readsRecords) throws IOException {
    topics.getFirst().deadLetters().checkTopic(topics);
    try {
      for (KafkaOptions topic : topics) {
        checkMetadata(topic);
      }
      if (readsRecords && requirements.contains(InputRequirement.KEY_ORDER)) {
        checkKeys();
      }
    } catch (TopicChangeException e) {
      throw new InvalidOptionException("topic", String.valueOf(e.getMessage()));
    }
  }

  private void checkMetadata(KafkaOptions topic) throws IOException {
    TopicGuard guard = new TopicGuard(topic, requirements);
    if (requirements.contains(InputRequirement.COMPLETE_HISTORY)) {
      guard.checkCleanupConfig(TopicAdmin.runQuery(topic, TopicAdmin::fetchCleanupConfig));
      TopicBaseline baseline = topic.baseline();
      if (baseline.getLossCount() == 0
          && baseline.missingCounts().stream().anyMatch(count -> count != 0)) {
        throw new TopicChangeException(
            "compaction has removed records of topic %s that mode increment must add up; start after them, or use mode upsert"
                .formatted(topic.topic()));
      }
    }
    if (requirements.contains(InputRequirement.KEY_ORDER)) {
      guard.checkPartitionCount(TopicAdmin.runQuery(topic, TopicAdmin::fetchPartitionCount));
    }
  }

  /** Only the records show that a topic grew before the submission, or that topics share keys. */
  private void checkKeys() throws IOException {
    NavigableMap<Integer, KafkaOptions> topicsByFirstIndex = new TreeMap<>();
    int partitionCount = 0;
    try (KeyLocations keys = new KeyLocations(KeyLocations.MAX_MEMORY_KEY_COUNT)) {
      for (KafkaOptions topic : topics) {
        int count = topic.baseline().endOffsets().size();
        if (topic.declaredPartitionCount() == 0 && count * topics.size() > 1) {
          HistoryCheck history =
              HistoryCheck.createCheck(topic, schema, HistoryCheck.MIN_RECORD_COUNT);
          history.addKeys(keys, partitionCount);
          if (!keys.hasConflict()) {
            checkFormerCount(topic, history.findFormerPartitionCount());
          }
          topicsByFirstIndex.put(partitionCount, topic);
          partitionCount += count;
        }
      }
      KeyLocations.Conflict conflict = keys.findConflict().orElse(null);
      if (conflict != null) {
        throw new TopicChangeException(describeConflict(conflict, topicsByFirstIndex));
      }
    }
  }

  private void checkFormerCount(KafkaOptions topic, OptionalInt formerCount)
      throws TopicChangeException {
    if (formerCount.isPresent()
        && topic.checksHistory()
        && requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY)) {
      throw new TopicChangeException(
          ("records of %s are partitioned by key for %d partitions, and the topic has %d, so keys move, which a sharded or coordinated sink cannot follow;"
                  + " use a sink of one shard, or start after the growth, or set check_history: false if the producers never use the other partitions")
              .formatted(
                  topic.topic(), formerCount.orElseThrow(), topic.baseline().endOffsets().size()));
    }
  }

  private static String describeConflict(
      KeyLocations.Conflict conflict, NavigableMap<Integer, KafkaOptions> topicsByFirstIndex) {
    var first = requireNonNull(topicsByFirstIndex.floorEntry(conflict.first().partition()));
    var second = requireNonNull(topicsByFirstIndex.floorEntry(conflict.second().partition()));
    KafkaOptions topic = second.getValue();
    return "%s has a key that is also in another partition (%s), and a sink needs key order; %s%s"
        .formatted(
            topic.describePosition(
                conflict.second().partition() - second.getKey(), conflict.second().offset()),
            first
                .getValue()
                .describePosition(
                    conflict.first().partition() - first.getKey(), conflict.first().offset()),
            first.getKey().equals(second.getKey())
                ? "if the topic has gained partitions, set %s in the source, after which job update delivers the keys in order"
                    .formatted(
                        topic.formatSetting(
                            KafkaOptions.PARTITIONS, topic.baseline().endOffsets().size()))
                : "topics have no common order, so keep each key in one topic",
            topic.describeVersionAlternative());
  }
}
