package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.connector.kafka.source.keyorder.OvertakenKeys;
import io.epochlog.connector.kafka.source.keyorder.OvertakenKeys.TopicUpdate;
import io.epochlog.connector.kafka.source.keyorder.PlacementSample;
import io.epochlog.connector.kafka.source.keyorder.SharedKeys;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PlacementRules;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicBaseline;
import io.epochlog.connector.kafka.source.topic.TopicChangeException;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks, for a command, that a job's topics can meet what its sinks require. */
record InputCheck(List<KafkaOptions> topics, Schema schema, Set<InputRequirement> requirements) {
  private static final Logger NOTICES = LoggerFactory.getLogger(SourceFactory.NOTICE_LOGGER);

  /** Throws {@link InvalidOptionException} if they cannot. */
  void checkTopics() throws IOException {
    InputCheck present = omitRetiredTopics();
    present.checkMetadata();
    for (KafkaOptions topic : present.topics) {
      checkFirstRecords(topic);
    }
  }

  /** Like {@link #checkTopics}, for an update from the options {@code previous}, by topic. */
  void checkUpdate(Map<String, KafkaOptions> previous) throws IOException {
    for (KafkaOptions topic : topics) {
      int previousCount = previous.getOrDefault(topic.topic(), topic).getPartitionCount();
      if (topic.getPartitionCount() > previousCount
          && topic.state().formerEndOffsets().isEmpty()
          && requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY)) {
        throw new InvalidOptionException(
            KafkaOptions.PARTITIONS,
            "keys would move between splits, which a sharded or plug-in sink cannot follow; "
                + TopicGuard.REPLACEMENT_ADVICE);
      }
    }
    omitRetiredTopics().checkMetadata();
    checkBarrier(previous);
    for (KafkaOptions topic : topics) {
      if (!previous.containsKey(topic.topic())) {
        for (KafkaOptions existing : topics) {
          if (previous.containsKey(existing.topic())) {
            checkAddedTopic(topic, existing);
          }
        }
      }
    }
  }

  boolean comparesKeysAtBarrier() {
    return topics.size() > 1
        && new TopicGuard(topics.getFirst(), requirements, schema).needsKeyOrder();
  }

  /**
   * The barrier of a partition increase covers all topics, but the increase orders only its own.
   * Records that followed a topic's end at that time are compared when an update raises the end.
   */
  private void checkBarrier(Map<String, KafkaOptions> previous) throws IOException {
    List<TopicUpdate> updates =
        topics.stream()
            .filter(topic -> previous.containsKey(topic.topic()))
            .map(topic -> new TopicUpdate(previous.getOrDefault(topic.topic(), topic), topic))
            .toList();
    int partitionCount = topics.stream().mapToInt(KafkaOptions::getPartitionCount).sum();
    if (updates.size() < 2 || !comparesKeysAtBarrier()) {
      return;
    }

    // Each override has a value that covers no later update. The sum of the deferred offsets rises
    // only until the next barrier, which raises the partition count.
    String raisedEnd =
        previous.values().stream().mapToInt(KafkaOptions::getPartitionCount).sum()
            + "/"
            + updates.stream().mapToLong(TopicUpdate::sumDeferredEnds).sum();
    if (updates.stream().anyMatch(TopicUpdate::readsDeferredRecords)
        && !topics.getFirst().acceptedRaisedEnd().equals(raisedEnd)) {
      checkOvertakenKeys(
          new OvertakenKeys(updates, schema, OvertakenKeys.Barrier.PREVIOUS),
          TopicState.END_OFFSETS,
          KafkaOptions.ACCEPT_RAISED_END + ": " + raisedEnd);
    }
    if (updates.stream().anyMatch(TopicUpdate::gainsPartitions)
        && updates.stream().anyMatch(TopicUpdate::recordsSavedOffsets)
        && topics.getFirst().acceptedOrderPartitionCount() != partitionCount) {
      checkOvertakenKeys(
          new OvertakenKeys(updates, schema, OvertakenKeys.Barrier.ADDED),
          KafkaOptions.PARTITIONS,
          KafkaOptions.ACCEPT_ORDER + ": " + partitionCount);
    }
  }

  private static void checkOvertakenKeys(OvertakenKeys keys, String optionKey, String override)
      throws IOException {
    Optional<String> conflict =
        keys.findConflict(key -> NOTICES.info("This key is in two topics or partitions: {}", key));
    if (conflict.isPresent()) {
      throw new InvalidOptionException(
          optionKey,
          "an unread record may be older than its key's saved row from another topic or partition: %s; set %s in the source, and reload any keys that producers have moved there once the job has caught up"
              .formatted(conflict.orElseThrow(), override));
    }
  }

  /**
   * Refuses records that the sinks cannot compare with rows from before their check or an order
   * barrier.
   */
  private void checkAddedTopic(KafkaOptions added, KafkaOptions existing) throws IOException {
    if (!requirements.contains(InputRequirement.KEY_ORDER)
        || added.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SINK
        || added.format().hasKeyColumnFrom(schema, "$topic")) {
      return;
    }

    Optional<String> conflict = SharedKeys.findConflict(existing, added, schema);
    if (conflict.isPresent()) {
      throw new InvalidOptionException(
          "topic",
          "topic %1$s may have older records of keys that the job has saved from topic %2$s: %3$s; set start_offsets for %1$s to its end, or set key_order_check: {%1$s: sink} in the source, and reload any keys that are in both topics once the job has caught up"
              .formatted(added.topic(), existing.topic(), conflict.orElseThrow()));
    }
  }

  /**
   * A deleted topic with an end has no record to check. If the job has not reached that end, its
   * readers stop.
   */
  private InputCheck omitRetiredTopics() throws IOException {
    if (topics.size() == 1 || topics.stream().noneMatch(topic -> topic.state().isBounded())) {
      return this;
    }
    List<KafkaOptions> remaining =
        TopicAdmin.runQuery(
            topics.getFirst(),
            admin -> topics.stream().filter(topic -> !admin.isRetired(topic)).toList());
    return remaining.isEmpty() ? this : new InputCheck(remaining, schema, requirements);
  }

  private void checkMetadata() throws IOException {
    topics.getFirst().deadLetters().checkTopic(topics);
    try {
      for (KafkaOptions topic : topics) {
        checkTopic(new TopicGuard(topic, requirements, schema));
      }
    } catch (TopicChangeException e) {
      throw new InvalidOptionException("topic", String.valueOf(e.getMessage()));
    }
  }

  private void checkTopic(TopicGuard guard) throws IOException {
    KafkaOptions topic = guard.options();
    guard.checkTopicCount();
    if (requirements.contains(InputRequirement.COMPLETE_HISTORY)) {
      guard.checkCleanupConfig(TopicAdmin.runQuery(topic, TopicAdmin::fetchCleanupConfig));
      TopicBaseline baseline = topic.state().baseline();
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

  /** Refuses a job that the placement check would stop among its first records. */
  private void checkFirstRecords(KafkaOptions topic) throws IOException {
    TopicGuard guard = new TopicGuard(topic, requirements, schema);
    if (guard.enforcesPlacement() && topic.canMoveKeys(schema) && topic.hasSubmittedPartitions()) {
      PlacementSample sample = new PlacementSample(topic, schema, PlacementRules.ALL);
      sample.addUnreadRecords(topic.state().startOffsets());
      Optional<String> mismatch = sample.findMismatch();
      if (mismatch.isPresent()) {
        throw new InvalidOptionException(
            "topic",
            guard.describeMisplacement(mismatch.orElseThrow())
                + "; or, if the topic has gained partitions, start after that");
      }
    }
  }
}
