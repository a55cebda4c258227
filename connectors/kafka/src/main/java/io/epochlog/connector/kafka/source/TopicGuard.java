package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.gap.CleanupConfig;
import io.epochlog.connector.kafka.source.gap.GapPolicy;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Checks what the brokers say about the topic against what the job and its sinks rely on. */
public record TopicGuard(
    KafkaOptions options, Set<InputRequirement> requirements, IsolationLevel isolationLevel) {
  public TopicGuard(KafkaOptions options, Set<InputRequirement> requirements) {
    this(options, requirements, IsolationLevel.READ_COMMITTED);
  }

  /** Throws unless {@code topicId} is the one that the stored offsets refer to. */
  static void checkTopicId(KafkaOptions options, Uuid topicId) throws TopicChangeException {
    if (!options.topicId().isEmpty() && !options.topicId().equals(topicId.toString())) {
      throw new TopicChangeException(
          "the topic was deleted and created again, or is in another cluster (its id changed from %s to %s); %s"
              .formatted(
                  options.topicId(),
                  topicId,
                  options.describeAcceptance(
                      "reload the unread rows of the old topic from their origin; the new one is read from its beginning")));
    }
  }

  /** A sink that orders rows by a version still needs the log's order for a delete without one. */
  boolean needsKeyOrder() {
    return requirements.contains(InputRequirement.KEY_ORDER)
        || (requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY) && options.hasDeletes());
  }

  /** Returns whether a record that was written after a growth could break the order of a key. */
  public boolean limitsPartitions() {
    return needsKeyOrder() && !endsBeforeGrowth();
  }

  /** Returns whether the splits end at an order barrier, after which the job continues. */
  boolean endsAtBarrier() {
    return needsKeyOrder()
        && !requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY)
        && !options.barrierOffsets().isEmpty();
  }

  /** Returns the offset at which the split of {@code partition} is finished. */
  long getEndOffset(int partition) {
    return Math.min(
        options.getEndOffset(partition),
        endsAtBarrier()
            ? KafkaOptions.getOrZero(options.barrierOffsets(), partition)
            : Long.MAX_VALUE);
  }

  private boolean endsBeforeGrowth() {
    int endCount = options.endOffsets().size();
    if (options.end() == KafkaOptions.End.LATEST) {
      return endCount <= options.getPartitionCount();
    }
    return options.isBounded()
        && IntStream.range(0, endCount)
            .allMatch(
                partition ->
                    options.getEndOffset(partition) <= options.baseline().getEndOffset(partition));
  }

  void checkPartitionCount(int partitionCount) throws TopicChangeException {
    if (limitsPartitions() && partitionCount > options.getPartitionCount()) {
      throw new TopicChangeException(
          ("topic %s has grown from %d to %d partitions, which moves keys between them, and a sink needs key order;"
                  + " once all producers use the new count, set %s in the source and run job update%s")
              .formatted(
                  options.topic(),
                  options.getPartitionCount(),
                  partitionCount,
                  options.formatSetting(KafkaOptions.PARTITIONS, partitionCount),
                  options.describeVersionAlternative()));
    }
  }

  public void checkMetadata(Cluster cluster) throws TopicChangeException {
    Integer partitionCount = cluster.partitionCountForTopic(options.topic());
    if (partitionCount == null) {
      throw new UnknownTopicOrPartitionException();
    }
    checkTopicId(options, cluster.topicId(options.topic()));
    checkPartitionCount(partitionCount);
  }

  /**
   * Returns whether a gap is harmless only if each record key has one value of the schema's key.
   * The keys of change events have their own checks.
   */
  boolean needsFineRecordKeys() {
    return requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY)
        && !options.format().hasChangeEvents();
  }

  public boolean needsCleanupConfig() {
    return requirements.contains(InputRequirement.COMPLETE_HISTORY)
        || GapPolicy.needsTombstones(options, requirements);
  }

  public void checkCleanupConfig(CleanupConfig cleanup) throws TopicChangeException {
    if (cleanup.compacted() && requirements.contains(InputRequirement.COMPLETE_HISTORY)) {
      throw new TopicChangeException(
          "the topic's cleanup.policy includes compact, which removes records that mode increment must add up;"
              + " set cleanup.policy to delete, or use mode upsert");
    }
  }
}
