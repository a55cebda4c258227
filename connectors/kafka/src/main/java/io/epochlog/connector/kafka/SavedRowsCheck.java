package io.epochlog.connector.kafka;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether the rows that a job has saved from one topic meet a requirement that it did not
 * have. The log's rows can outlive the topic's records, so a scan counts only if it is complete.
 *
 * @param splits named by partition
 */
record SavedRowsCheck(KafkaOptions options, Schema schema, List<Split> splits) {
  Set<InputRequirement> findUnprovenRequirements(Set<InputRequirement> gained) throws IOException {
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
        }
      }
    }
    unproven.retainAll(gained);
    return unproven;
  }

  private boolean hasKeyOrder(Set<InputRequirement> gained) throws IOException {
    if (options.isBounded() && TopicAdmin.runQuery(options, admin -> admin.isRetired(options))) {
      return false;
    }
    int partitionCount = TopicAdmin.runQuery(options, TopicAdmin::fetchPartitionCount);
    if (partitionCount == 1) {
      return true;
    }
    if (partitionCount != options.startOffsets().size()
        || options.baseline().recreationLossCount() > 0) {
      return false;
    }
    // Every record was written under this count, or the operator states that no key has moved.
    if (options.baseline().endOffsets().equals(options.startOffsets())
        || !options.checksHistory()) {
      return true;
    }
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
