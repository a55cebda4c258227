package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether the rows that a job has saved from one topic meet a requirement that it did not
 * have.
 *
 * @param splits named by partition
 */
record SavedRowsCheck(KafkaOptions options, Schema schema, List<Split> splits) {
  Set<InputRequirement> findUnprovenRequirements(Set<InputRequirement> gained) throws IOException {
    Set<InputRequirement> unproven = EnumSet.noneOf(InputRequirement.class);
    TopicGuard guard = new TopicGuard(options, gained, schema);
    if (guard.needsKeyOrder()
        && (options.state().hasSkippedBarrier(splits) || hasChangedPartitions())) {
      unproven.add(InputRequirement.KEY_ORDER);
      if (options.hasDeletes()) {
        unproven.add(InputRequirement.LATEST_RECORD_PER_KEY);
      }
    }
    for (Split split : splits) {
      if (new PartitionHistory(split.offset())
          .getFields()
          .getSnapshotVersions()
          .hasLowerSavedVersion()) {
        unproven.add(InputRequirement.HIGHEST_VERSION_PER_KEY);
      }
      PartitionPosition position = options.state().getPosition(split);
      long missingCount = position.missingCount();
      if (missingCount > 0) {
        unproven.add(InputRequirement.COMPLETE_HISTORY);
        if (missingCount
            > options
                .state()
                .baseline()
                .getMissingCountBefore(Integer.parseInt(split.id()), position.offset())) {
          unproven.add(InputRequirement.EVERY_RECORD);
          if (!options.format().hasChangeEvents()) {
            unproven.add(InputRequirement.HIGHEST_VERSION_PER_KEY);
          }
          if (!options.format().hasChangeEvents() && !guard.takesKeyFromRecordKey()) {
            unproven.add(InputRequirement.LATEST_RECORD_PER_KEY);
          }
        }
      }
    }
    unproven.retainAll(gained);
    // A sharded sink stores only KEY_ORDER, which the job may have had before.
    if (guard.enforcesPlacement() && options.canMoveKeys(schema) && !hasCommonPlacementRule()) {
      unproven.add(InputRequirement.KEY_ORDER);
    }
    return unproven;
  }

  private boolean hasCommonPlacementRule() {
    return !PlacementClaim.intersectRules(options, splits).isEmpty()
        && splits.stream().noneMatch(split -> PlacementClaim.getClaim(options, split).isPartial());
  }

  /** Returns whether the job may have read past a partition increase without an order barrier. */
  private boolean hasChangedPartitions() throws IOException {
    if (options.state().isBounded()
        && TopicAdmin.runQuery(options, admin -> admin.isRetired(options))) {
      return true;
    }
    int partitionCount = TopicAdmin.runQuery(options, TopicAdmin::fetchPartitionCount);
    return partitionCount > 1
        && (partitionCount != options.getPartitionCount() || !options.hasSubmittedPartitions());
  }
}
