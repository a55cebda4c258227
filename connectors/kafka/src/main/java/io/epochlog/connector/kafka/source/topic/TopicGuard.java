package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.core.schema.Schema;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Checks what the brokers say about the topic against what the job and its sinks rely on.
 *
 * @param takesKeyFromRecordKey whether a record key names a row, as the source of its key columns
 *     or of its deletion
 */
public record TopicGuard(
    KafkaOptions options,
    Set<InputRequirement> requirements,
    boolean takesKeyFromRecordKey,
    boolean hasTopicInKey) {
  /** For a sharded or plug-in sink that cannot follow a partition increase. */
  public static final String REPLACEMENT_ADVICE =
      "replace it first with a SQL sink of one shard, using sink add --replace";

  /** Creates the guard of a job. */
  public TopicGuard(KafkaOptions options, Set<InputRequirement> requirements, Schema schema) {
    this(
        options,
        requirements,
        options.format().takesKeyFromRecordKey(schema)
            || options.tombstones() == KafkaOptions.Tombstones.DELETE,
        options.format().hasKeyColumnFrom(schema, "$topic"));
  }

  /** Creates the guard of a scan, which requires only that the topic is the job's. */
  public TopicGuard(KafkaOptions options) {
    this(options, Set.of(), /* takesKeyFromRecordKey= */ false, /* hasTopicInKey= */ false);
  }

  /** Throws unless {@code topicId} is the one that the stored offsets refer to. */
  public static void checkTopicId(KafkaOptions options, Uuid topicId) throws TopicChangeException {
    if (!options.state().topicId().isEmpty()
        && !options.state().topicId().equals(topicId.toString())) {
      throw new TopicChangeException(
          "the topic was deleted and created again, or is in another cluster (its id changed from %s to %s); %s"
              .formatted(
                  options.state().topicId(),
                  topicId,
                  options.describeAcceptance(
                      "reload the unread rows of the old topic from their origin; the new one is read from its beginning")));
    }
  }

  /** A sink that orders rows by a version still needs the log's order for a delete without one. */
  public boolean needsKeyOrder() {
    return requirements.contains(InputRequirement.KEY_ORDER)
        || (requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY) && options.hasDeletes());
  }

  /**
   * Returns whether a versioned sink gets the records that follow a partition increase without a
   * stop. They can overtake a tombstone that a later update turns into a delete.
   */
  public boolean passesIncreaseWithVersions() {
    return requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY) && !needsKeyOrder();
  }

  /** Returns whether a sink relies on the source to stop before a key moves. */
  public boolean enforcesPlacement() {
    return requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY)
        || (requirements.contains(InputRequirement.KEY_ORDER)
            && options.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SOURCE);
  }

  /** Returns the error for the record at {@code position}, which has failed the placement check. */
  public String describeMisplacement(String position) {
    String cause =
        position
            + ": no known partitioner places both this record and the others by the schema's key, so a key may be in two partitions, and a sink needs key order; ";
    if (!enforcesPlacement()) {
      return cause + "run epochlog cluster finalize-upgrade, after which the sinks check each key";
    }
    return cause
        + (requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY)
            ? "a sharded or plug-in sink cannot check that itself, so the job can have only SQL sinks of one shard; once it has no other, "
            : "")
        + "set key_order_check: sink in the source";
  }

  /** Returns whether a record that follows a partition increase could break the order of a key. */
  public boolean limitsPartitions() {
    return needsKeyOrder() && !endsBeforeIncrease();
  }

  /**
   * Returns whether records may be saved before every broker has confirmed the partition count. The
   * source or the sinks must then notice a key that the increase has moved among them, which a sink
   * with a version column does not.
   */
  public boolean allowsUnconfirmedRecords() {
    return options.storesUnconfirmedOffset()
        && (enforcesPlacement()
            || (requirements.contains(InputRequirement.KEY_ORDER)
                && !(requirements.contains(InputRequirement.HIGHEST_VERSION_PER_KEY)
                    && options.hasDeletes())));
  }

  /**
   * Returns whether a partition increase must know if the job had read every partition to its end.
   * A sharded sink refuses that increase, so its large jobs are spared the requests.
   */
  public boolean needsEndOffsets() {
    return limitsPartitions()
        && options.getPartitionCount() > 1
        && !requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY);
  }

  /** Returns whether the splits end at an order barrier, after which the job continues. */
  public boolean endsAtBarrier() {
    TopicState state = options.state();
    // Earlier releases requested the barrier for every job.
    boolean isNeeded =
        !state.historyEndOffsets().isEmpty()
            || (needsKeyOrder() && !requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY));
    return isNeeded && !state.barrierOffsets().isEmpty();
  }

  /** Returns the offset at which the split of {@code partition} is finished. */
  public long getEndOffset(int partition) {
    return Math.min(
        options.state().getEndOffset(partition),
        endsAtBarrier()
            ? TopicState.getOrZero(options.state().barrierOffsets(), partition)
            : Long.MAX_VALUE);
  }

  private boolean endsBeforeIncrease() {
    int endCount = options.state().endOffsets().size();
    if (options.end() == KafkaOptions.End.LATEST) {
      return endCount <= options.getPartitionCount();
    }
    return options.state().isBounded()
        && IntStream.range(0, endCount)
            .allMatch(
                partition ->
                    options.state().getEndOffset(partition)
                        <= options.state().baseline().getEndOffset(partition));
  }

  /** The placement check covers one topic, so it does not notice a key that is in two. */
  public void checkTopicCount() throws TopicChangeException {
    if (options.topicCount() > 1 && options.keyOrderCheck() == KafkaOptions.KeyOrderCheck.SOURCE) {
      throw new TopicChangeException("key_order_check: source needs a single topic; remove it");
    }
    if (options.topicCount() > 1 && enforcesPlacement() && !hasTopicInKey) {
      throw new TopicChangeException(
          "a key may be in two of the job's topics, which a sharded or plug-in sink cannot notice; use a SQL sink of one shard, or a key column with the path $topic");
    }
  }

  public void checkPartitionCount(int partitionCount) throws TopicChangeException {
    if (limitsPartitions() && partitionCount > options.getPartitionCount()) {
      throw new TopicChangeException(
          ("topic %s has grown from %d to %d partitions, which moves keys between them, and a sink needs key order;"
                  + " once all producers use the new count, set %s in the source and run job update%s")
              .formatted(
                  options.topic(),
                  options.getPartitionCount(),
                  partitionCount,
                  options.formatSetting(KafkaOptions.PARTITIONS, partitionCount),
                  describeAlternative(partitionCount)));
    }
  }

  private String describeAlternative(int partitionCount) {
    if (requirements.contains(InputRequirement.FIXED_SPLIT_PER_KEY)) {
      return partitionCount % options.getPartitionCount() == 0
          ? ""
          : "; a sharded or plug-in sink needs a multiple of %d partitions, or %s"
              .formatted(options.getPartitionCount(), REPLACEMENT_ADVICE);
    }
    return requirements.contains(InputRequirement.COMPLETE_HISTORY)
        ? ""
        : options.describeVersionAlternative();
  }

  public void checkMetadata(Cluster cluster) throws TopicChangeException {
    Integer partitionCount = cluster.partitionCountForTopic(options.topic());
    if (partitionCount == null) {
      throw new UnknownTopicOrPartitionException();
    }
    checkTopicId(options, cluster.topicId(options.topic()));
    checkTopicCount();
    checkPartitionCount(partitionCount);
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
