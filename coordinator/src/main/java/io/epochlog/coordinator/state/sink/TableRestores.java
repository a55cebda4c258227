package io.epochlog.coordinator.state.sink;

import io.epochlog.coordinator.proto.FormerOptionsRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells, for each shard, whether a sink's former table has been restored together with the
 * progress. A restore from a dump gives both new ids, and keeps a table that the dump lacks.
 */
final class TableRestores {
  /** After two restores, a new id of the table may be from the first one. */
  private static final int AMBIGUOUS_RESTORE_COUNT = 2;

  private final List<String> tableIds;
  private final List<Integer> restoreCounts;

  TableRestores(FormerOptionsRecord stored) {
    tableIds = new ArrayList<>(stored.getShardTableIdsList());
    restoreCounts = new ArrayList<>(stored.getRestoreCountsList());
    // A table whose id is unknown counts as restored once.
    tableIds.stream()
        .skip(restoreCounts.size())
        .map(id -> id.isEmpty() ? 1 : 0)
        .toList()
        .forEach(restoreCounts::add);
  }

  void writeTo(FormerOptionsRecord.Builder record) {
    record.addAllShardTableIds(tableIds).addAllRestoreCounts(restoreCounts);
  }

  /** Follows a claim that has found another progress table than its predecessor. */
  void recordRestore(int shardIndex) {
    restoreCounts.set(
        shardIndex, Math.min(restoreCounts.get(shardIndex) + 1, AMBIGUOUS_RESTORE_COUNT));
  }

  /** Records that the table has {@code tableId}, and matches the progress. */
  void recordMatch(int shardIndex, String tableId) {
    tableIds.set(shardIndex, tableId);
    restoreCounts.set(shardIndex, 0);
  }

  /** Returns whether the table that now has {@code tableId} is known to have missed a restore. */
  boolean hasMissedRestore(int shardIndex, String tableId) {
    return restoreCounts.get(shardIndex) > 0 && tableIds.get(shardIndex).equals(tableId);
  }

  /** Returns whether it may have rows that the progress lacks. */
  boolean mayHaveMissedRestore(int shardIndex, String tableId) {
    return hasMissedRestore(shardIndex, tableId)
        || restoreCounts.get(shardIndex) == AMBIGUOUS_RESTORE_COUNT;
  }
}
