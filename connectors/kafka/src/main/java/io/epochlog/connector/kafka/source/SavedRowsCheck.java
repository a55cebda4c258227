package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides whether the rows that a job has saved from one topic meet a requirement that it did not
 * have. The log's rows can outlive the topic's records, so a scan counts only if it is complete.
 *
 * @param splits named by partition
 * @param scanResults whether an earlier scan for the same requirements has shown key order
 */
record SavedRowsCheck(
    KafkaOptions options,
    Schema schema,
    List<Split> splits,
    Map<Set<InputRequirement>, Boolean> scanResults) {
  Set<InputRequirement> findUnprovenRequirements(Set<InputRequirement> gained) throws IOException {
    if (gained.contains(InputRequirement.FIXED_SPLIT_PER_KEY)) {
      checkGrowthIsPassed();
    }
    Set<InputRequirement> unproven = EnumSet.noneOf(InputRequirement.class);
    if (new TopicGuard(options, gained).needsKeyOrder() && !hasKeyOrder(gained)) {
      unproven.add(InputRequirement.KEY_ORDER);
      if (options.hasDeletes()) {
        unproven.add(InputRequirement.LATEST_RECORD_PER_KEY);
      }
    }
    for (Split split : splits) {
      PartitionPosition position = options.getPosition(split);
      long missingCount = position.missingCount();
      if (missingCount > 0) {
        unproven.add(InputRequirement.COMPLETE_HISTORY);
        if (missingCount
            > options
                .baseline()
                .getMissingCountBefore(Integer.parseInt(split.id()), position.offset())) {
          unproven.add(InputRequirement.EVERY_RECORD);
          if (!options.format().hasChangeEvents()) {
            unproven.add(InputRequirement.HIGHEST_VERSION_PER_KEY);
          }
        }
      }
    }
    unproven.retainAll(gained);
    return unproven;
  }

  /** No starting position keeps unread records from a sink, and such a sink waits at no barrier. */
  private void checkGrowthIsPassed() {
    boolean precedesBarrier =
        splits.stream()
            .anyMatch(
                split ->
                    options.getPosition(split).offset()
                        < KafkaOptions.getOrZero(
                            options.barrierOffsets(), Integer.parseInt(split.id())));
    if (options.declaredPartitionCount() > 0 && (options.stage().isOpen() || precedesBarrier)) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "topic %s has unread records whose keys may move, which a sharded or coordinated sink cannot follow; let the job save the records that job update releases, and repeat the command"
              .formatted(options.topic()));
    }
  }

  private boolean hasKeyOrder(Set<InputRequirement> gained) throws IOException {
    if (options.isBounded() && TopicAdmin.runQuery(options, admin -> admin.isRetired(options))) {
      return false;
    }
    int partitionCount = TopicAdmin.runQuery(options, TopicAdmin::fetchPartitionCount);
    // The input check compares several topics, which shows nothing about records that are gone.
    boolean isOnlyTopic = options.topicCount() == 1;
    if (partitionCount == 1 && isOnlyTopic) {
      return true;
    }
    if (partitionCount != options.startOffsets().size()
        || options.baseline().recreationLossCount() > 0) {
      return false;
    }
    // Every record was written under this count, or the operator states that no key has moved.
    if ((isOnlyTopic && options.baseline().endOffsets().equals(options.startOffsets()))
        || !options.checksHistory()) {
      return true;
    }
    // Later records were written under the same count, as are those that the job has yet to read.
    Boolean result = scanResults.get(gained);
    if (result == null) {
      result = scanHistory(gained, partitionCount);
      scanResults.put(Set.copyOf(gained), result);
    }
    return result;
  }

  private boolean scanHistory(Set<InputRequirement> gained, int partitionCount) throws IOException {
    HistoryCheck history = new HistoryCheck(options, schema, gained, List.of());
    try (KeyLocations keys = new KeyLocations(KeyLocations.MAX_MEMORY_KEY_COUNT)) {
      history.addKeys(keys, 0);
      // Under a former count, a key may move between this scan and the command's commit.
      return keys.findConflict().isEmpty()
          && history.isComplete()
          && history.findFormerPartitionCount().isEmpty()
          && TopicAdmin.runQuery(options, TopicAdmin::fetchPartitionCount) == partitionCount;
    }
  }
}
