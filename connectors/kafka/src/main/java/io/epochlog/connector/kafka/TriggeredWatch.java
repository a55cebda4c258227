package io.epochlog.connector.kafka;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.jspecify.annotations.Nullable;

/**
 * The one {@link KeyMoveWatch} at a time that the {@link PlacementCheck}s of a topic share on a
 * worker. Thread-safe.
 */
final class TriggeredWatch {
  /** The offsets before the trigger that a watch reads. Their keys fit into its table. */
  private static final long LOOKBACK_OFFSET_COUNT = 500_000;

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

  /** Returns the active watch, or else a new one that starts some records before {@code entry}. */
  synchronized KeyMoveWatch startWatch(int partition, RecordChunk.Entry entry) {
    KeyMoveWatch current = getActiveWatch();
    if (current == null) {
      current =
          new KeyMoveWatch(
              selected,
              guard.requirements(),
              schema,
              admin -> fetchStartOffsets(admin, partition, entry));
      watch = current;
    }
    return current;
  }

  private List<Long> fetchStartOffsets(
      TopicAdmin admin, int triggerPartition, RecordChunk.Entry entry) {
    KafkaOptions options = guard.options();
    int partitionCount = options.getPartitionCount();
    List<Long> offsets =
        admin.fetchOffsets(
            partitionCount, OffsetSpec.forTimestamp(Math.max(0, entry.timestampMillis())));
    boolean isDeclared = options.declaredPartitionCount() > 0;
    // A job of format version 2 has not stored where its last stage ended.
    long lookbackCount =
        isDeclared && options.stage().watchOffsets().isEmpty()
            ? 0
            : LOOKBACK_OFFSET_COUNT / partitionCount;
    // A sharded sink does not wait at the barrier after the history.
    boolean includesHistory =
        !isDeclared && guard.requirements().contains(InputRequirement.FIXED_SPLIT_PER_KEY);
    return IntStream.range(0, partitionCount)
        .mapToObj(
            partition ->
                Math.max(
                    (partition == triggerPartition ? entry.offset() : offsets.get(partition))
                        - lookbackCount,
                    includesHistory
                        ? options.getStartPosition(partition).offset()
                        : options.getOrderedOffset(partition)))
        .toList();
  }
}
