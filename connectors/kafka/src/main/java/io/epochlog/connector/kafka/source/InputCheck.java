package io.epochlog.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.kafka.source.gap.TopicBaseline;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks, for a command, that a job's topics can meet what its sinks require. */
record InputCheck(List<KafkaOptions> topics, Schema schema, Set<InputRequirement> requirements) {
  /** The options, up to their first dot, that cannot make a rejected record valid. */
  private static final Set<String> KEYS_WITHOUT_DECODING =
      Set.of(
          "accept_loss",
          "baseline",
          "bootstrap_servers",
          "buffer_size",
          "consumer_group",
          "consumers",
          "dead_letter_topic",
          "delete_retention",
          "end",
          "end_offsets",
          "order_barrier_offsets",
          "partitions",
          "properties",
          "properties_env",
          "properties_file",
          "rows_per_second",
          "stage",
          "timeout");

  /** A check that reads the topics. */
  private interface Check {
    void runCheck() throws IOException;
  }

  /** Throws {@link InvalidOptionException} if they cannot. */
  void checkTopics() throws IOException {
    omitRetiredTopics().checkTopics(_ -> true, /* comparesTopics= */ true);
  }

  /** Reads only the records that the update may add to those of earlier checks. */
  void checkUpdate(Map<String, KafkaOptions> previous, Set<String> changedKeys) throws IOException {
    boolean changesDecoding = changedKeys.stream().anyMatch(InputCheck::mayChangeDecoding);
    omitRetiredTopics()
        .checkTopics(
            topic -> {
              KafkaOptions stored = previous.get(topic.topic());
              return addsRecords(stored, topic)
                  || (stored != null && stored.stage().isOpen())
                  || (changesDecoding && mayHaveUnreadHistory(topic));
            },
            topics.stream().anyMatch(topic -> addsRecords(previous.get(topic.topic()), topic)));
  }

  void checkAddedColumns() throws IOException {
    if (needsKeyOrder()) {
      topics.forEach(this::checkPlannedColumns);
      translateFailure(() -> omitRetiredTopics().checkHistories(InputCheck::mayHaveUnreadHistory));
    }
  }

  /** A plan omits the dead letters, which a column may make valid. */
  private void checkPlannedColumns(KafkaOptions topic) {
    if (topic.deadLetters().isEnabled()
        && topic.stage().hasOtherColumns(schema)
        && !topic.getPlannedOffsets().isEmpty()) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "the unread records of topic %s were put in order without this column; add it to the job file and run job update, which orders them again"
              .formatted(topic.topic()));
    }
  }

  /**
   * A deleted topic with an end has no record to check. If the job has not reached that end, its
   * readers stop.
   */
  private InputCheck omitRetiredTopics() throws IOException {
    if (topics.size() == 1 || topics.stream().noneMatch(KafkaOptions::isBounded)) {
      return this;
    }
    List<KafkaOptions> remaining =
        TopicAdmin.runQuery(
            topics.getFirst(),
            admin -> topics.stream().filter(topic -> !admin.isRetired(topic)).toList());
    return remaining.isEmpty() ? this : new InputCheck(remaining, schema, requirements);
  }

  static boolean mayChangeDecoding(String key) {
    return !KEYS_WITHOUT_DECODING.contains(Splitter.on('.').splitToList(key).getFirst());
  }

  private static boolean addsRecords(@Nullable KafkaOptions stored, KafkaOptions topic) {
    return stored == null || !stored.topicId().equals(topic.topicId()) || topic.endsAfter(stored);
  }

  /** A rejected record of the history keeps the job from its barrier or its end. */
  private static boolean mayHaveUnreadHistory(KafkaOptions topic) {
    return !topic.barrierOffsets().isEmpty() || topic.isBounded();
  }

  private boolean needsKeyOrder() {
    return new TopicGuard(topics.getFirst(), requirements).needsKeyOrder();
  }

  private void checkTopics(Predicate<KafkaOptions> readsHistory, boolean comparesTopics)
      throws IOException {
    topics.getFirst().deadLetters().checkTopic(topics);
    translateFailure(
        () -> {
          for (KafkaOptions topic : topics) {
            checkMetadata(topic);
          }
          if (needsKeyOrder()) {
            checkHistories(readsHistory);
            if (comparesTopics && topics.size() > 1) {
              checkSharedKeys();
            }
          }
        });
  }

  private static void translateFailure(Check check) throws IOException {
    try {
      check.runCheck();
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
    if (guard.needsKeyOrder()) {
      guard.checkPartitionCount(TopicAdmin.runQuery(topic, TopicAdmin::fetchPartitionCount));
    }
  }

  /**
   * Only the records show that a topic grew before the submission. A job that was stored without a
   * baseline has no barrier after those records, so all of its records are checked.
   */
  private void checkHistories(Predicate<KafkaOptions> filter) throws IOException {
    for (KafkaOptions topic : topics) {
      List<Long> ends = topic.baseline().endOffsets();
      if (topic.declaredPartitionCount() == 0 && ends.size() != 1 && filter.test(topic)) {
        HistoryCheck history = new HistoryCheck(topic, schema, requirements, ends);
        try (KeyLocations keys = new KeyLocations(KeyLocations.MAX_MEMORY_KEY_COUNT)) {
          history.addKeys(keys, 0);
          if (!keys.hasConflict()) {
            checkFormerCount(topic, history);
          }
          checkConflict(
              keys,
              new TreeMap<>(Map.of(0, topic)),
              "if the topic has gained partitions, set %s in the source, after which job update delivers the keys in order"
                  .formatted(
                      topic.formatSetting(KafkaOptions.PARTITIONS, history.getPartitionCount())));
        }
      }
    }
  }

  /** No barrier separates two topics, so this reads each to its present end. */
  private void checkSharedKeys() throws IOException {
    NavigableMap<Integer, KafkaOptions> topicsByFirstIndex = new TreeMap<>();
    int partitionCount = 0;
    try (KeyLocations keys =
        new KeyLocations(
            KeyLocations.MAX_MEMORY_KEY_COUNT,
            index -> requireNonNull(topicsByFirstIndex.floorKey(index)))) {
      for (KafkaOptions topic : topics) {
        HistoryCheck history = new HistoryCheck(topic, schema, requirements, List.of());
        topicsByFirstIndex.put(partitionCount, topic);
        history.addKeys(keys, partitionCount);
        partitionCount += history.getPartitionCount();
      }
      checkConflict(
          keys, topicsByFirstIndex, "topics have no common order, so keep each key in one topic");
    }
  }

  private void checkFormerCount(KafkaOptions topic, HistoryCheck history)
      throws TopicChangeException {
    OptionalInt formerCount = history.findFormerPartitionCount();
    boolean needsFixedSplits = requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY);
    // The old topic's rows have no barrier after them.
    boolean followsOtherTopic = topic.baseline().recreationLossCount() > 0;
    if (formerCount.isPresent()
        && topic.checksHistory()
        && (needsFixedSplits || followsOtherTopic)) {
      throw new TopicChangeException(
          "records of %s are partitioned by key for %d partitions, and the topic has %d, so keys move%s"
              .formatted(
                  topic.topic(),
                  formerCount.orElseThrow(),
                  history.getPartitionCount(),
                  needsFixedSplits
                      ? ", which a sharded or coordinated sink cannot follow; use a sink of one shard, or start after the growth, or set check_history: false if the producers never use the other partitions"
                      : "; set %s in the source"
                          .formatted(
                              topic.formatSetting(
                                  KafkaOptions.PARTITIONS, history.getPartitionCount()))));
    }
  }

  private static void checkConflict(
      KeyLocations keys, NavigableMap<Integer, KafkaOptions> topicsByFirstIndex, String advice)
      throws IOException {
    KeyLocations.Conflict conflict = keys.findConflict().orElse(null);
    if (conflict == null) {
      return;
    }
    var first = requireNonNull(topicsByFirstIndex.floorEntry(conflict.first().partition()));
    var second = requireNonNull(topicsByFirstIndex.floorEntry(conflict.second().partition()));
    KafkaOptions topic = second.getValue();
    throw new TopicChangeException(
        "%s has a key that is also in another partition%s, and a sink needs key order; %s%s"
            .formatted(
                topic.describePosition(
                    conflict.second().partition() - second.getKey(), conflict.second().offset()),
                conflict.first().partition() == conflict.second().partition()
                    ? ""
                    : " ("
                        + first
                            .getValue()
                            .describePosition(
                                conflict.first().partition() - first.getKey(),
                                conflict.first().offset())
                        + ")",
                advice,
                topic.describeVersionAlternative()));
  }
}
