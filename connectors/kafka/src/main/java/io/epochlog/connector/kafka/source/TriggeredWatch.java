package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/**
 * The one {@link KeyMoveWatch} at a time that the {@link PlacementCheck}s of a topic share on a
 * worker. Thread-safe.
 */
final class TriggeredWatch {
  /** The offsets before the trigger that a watch reads. Their keys fit into its table. */
  private static final long LOOKBACK_OFFSET_COUNT = 500_000;

  /**
   * The record that has started a watch. It is saved in its partition's offset.
   *
   * @param planId see {@link KafkaOptions#getPlanId}
   * @param endMillis when the watch ends
   */
  record Trigger(long planId, long offset, long timestampMillis, long endMillis) {}

  private final ConnectorOptions selected;
  private final TopicGuard guard;
  private final Schema schema;
  private volatile @Nullable KeyMoveWatch watch;

  /** Creates a holder whose watches use the fetch sizes of {@code selected}. */
  TriggeredWatch(ConnectorOptions selected, TopicGuard guard, Schema schema) {
    this.selected = selected;
    this.guard = guard;
    this.schema = schema;
  }

  @Nullable KeyMoveWatch getActiveWatch() {
    KeyMoveWatch current = watch;
    return current == null || current.isFinished() ? null : current;
  }

  /**
   * Returns the active watch, or else a new one that starts some records before {@code trigger}.
   */
  synchronized KeyMoveWatch startWatch(int partition, Trigger trigger) {
    boolean hasFixedSplits = guard.requirements().contains(InputRequirement.FIXED_SPLIT_PER_KEY);
    KeyMoveWatch current = getActiveWatch();
    if (current == null) {
      current =
          new KeyMoveWatch(
              selected,
              guard.requirements(),
              schema,
              admin ->
                  fetchStartOffsets(guard.options(), admin, partition, trigger, hasFixedSplits),
              trigger.endMillis());
      watch = current;
    }
    return current;
  }

  /**
   * Refuses an update after the watch's stop, if a worker that had no watch has saved one record of
   * a moved key, and the other is saved too. No barrier can separate those.
   */
  static void checkSavedRecords(KafkaOptions options, Schema schema, List<Split> splits)
      throws IOException {
    int partitionCount = options.getPartitionCount();
    List<Long> ends =
        options.getPositions(splits, partitionCount).stream()
            .map(PartitionPosition::offset)
            .toList();
    List<Long> starts = new ArrayList<>(ends);
    for (Split split : splits) {
      Trigger trigger = new PartitionHistory(split.offset()).getTrigger(options);
      if (trigger != null) {
        List<Long> offsets =
            TopicAdmin.runQuery(
                options,
                admin ->
                    fetchStartOffsets(
                        options,
                        admin,
                        Integer.parseInt(split.id()),
                        trigger,
                        /* hasFixedSplits= */ false));
        for (int partition = 0; partition < partitionCount; partition++) {
          starts.set(partition, Math.min(starts.get(partition), offsets.get(partition)));
        }
      }
    }
    KeyLocations.Conflict conflict =
        KeyMoveWatch.findConflict(
                options, schema, starts, ends, new KeylessRejections(partitionCount))
            .orElse(null);
    if (conflict != null) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "%s has a key that is also in another partition, and the job has saved both records with no barrier between them, so a sink may apply them in either order; %s"
              .formatted(
                  options.describePosition(
                      conflict.second().partition(), conflict.second().offset()),
                  options.describeAcceptance("reload the keys that have moved")));
    }
  }

  private static List<Long> fetchStartOffsets(
      KafkaOptions options,
      TopicAdmin admin,
      int triggerPartition,
      Trigger trigger,
      boolean hasFixedSplits) {
    int partitionCount = options.getPartitionCount();
    boolean isDeclared = options.declaredPartitionCount() > 0;
    // A job of format version 2 has not stored where its last stage ended.
    boolean looksBack =
        !isDeclared
            || !options.stage().watchOffsets().isEmpty()
            || (partitionCount == options.startOffsets().size() && !options.hasHistory());
    List<Long> offsets =
        admin.fetchOffsets(
            partitionCount,
            looksBack
                ? OffsetSpec.forTimestamp(Math.max(0, trigger.timestampMillis()))
                : OffsetSpec.latest());
    long lookbackCount = looksBack ? LOOKBACK_OFFSET_COUNT / partitionCount : 0;
    // A sharded sink does not wait at the barrier after the history.
    boolean includesHistory = !isDeclared && hasFixedSplits;
    List<Long> starts = new ArrayList<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      long offset = partition == triggerPartition ? trigger.offset() : offsets.get(partition);
      // Keys may have moved before any sink needed key order.
      long keyOrderOffset = KafkaOptions.getOrZero(options.baseline().keyOrderOffsets(), partition);
      starts.add(
          Math.max(
              Math.max(keyOrderOffset, offset - lookbackCount),
              includesHistory
                  ? options.getStartPosition(partition).offset()
                  : options.getOrderedOffset(partition)));
    }
    return starts;
  }
}
