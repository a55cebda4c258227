package io.epochlog.connector.kafka;

import com.google.common.collect.Comparators;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Plans one <i>stage</i> of unread records: ranges in which no key is in two partitions. The sinks
 * may apply a stage's partitions in any order, provided that they have committed all earlier rows.
 *
 * <p>Kafka does not record at which offsets a topic grew, and each producer adopts the new count at
 * its own time. So the partitions are merged by record timestamp, and the stage ends at the first
 * record whose key it already has in another partition. An instance serves one call.
 */
final class StagePlanner {
  /** Bounds the heap at about 300 MB. More keys take more stages. */
  private static final int MAX_KEY_COUNT = 2_000_000;

  private static final MergeRank NO_END = new MergeRank(Long.MAX_VALUE, Integer.MAX_VALUE, 0);

  /**
   * A record's position in the merge.
   *
   * @param timestampMillis the highest in the partition so far, so that its order is kept
   */
  private record MergeRank(long timestampMillis, int partition, long offset)
      implements Comparable<MergeRank> {
    private static final Comparator<MergeRank> ORDER =
        Comparator.comparingLong(MergeRank::timestampMillis)
            .thenComparingInt(MergeRank::partition)
            .thenComparingLong(MergeRank::offset);

    @Override
    public int compareTo(MergeRank other) {
      return ORDER.compare(this, other);
    }
  }

  private final KafkaOptions options;
  private final RecordKeys keys;
  private final Map<Integer, Long> timestampsByPartition = new HashMap<>();

  /** Each key's first record, and once the stage's end is known, its last record in the stage. */
  private final Map<Long, MergeRank> ranksByKeyHash = new HashMap<>();

  private MergeRank stageEnd = NO_END;
  private @Nullable String ambiguity;

  StagePlanner(KafkaOptions options, Schema schema) {
    this.options = options;
    keys = new RecordKeys(options, schema);
  }

  /**
   * Returns the exclusive end offsets of the stage at {@code starts}, or an empty list if it
   * reaches {@code ends}.
   *
   * @throws InvalidOptionException if timestamps do not show the order of a key's records
   */
  List<Long> planStage(List<PartitionPosition> starts, List<Long> ends) throws IOException {
    TopicScan.scanRecords(options, starts, ends, this::lowerStageEnd);
    if (stageEnd.equals(NO_END)) {
      return List.of();
    }
    timestampsByPartition.clear();
    List<Long> stageEnds = new ArrayList<>(ends);
    TopicScan.scanRecords(
        options,
        starts,
        ends,
        (partition, chunk, index) -> {
          MergeRank rank = rankRecord(partition, chunk.getEntry(index));
          if (rank.compareTo(stageEnd) >= 0) {
            stageEnds.set(partition, rank.offset());
            return false;
          }
          hashKey(partition, chunk, index).ifPresent(hash -> ranksByKeyHash.put(hash, rank));
          return true;
        });
    if (!options.trustsTimestamps()) {
      TopicScan.scanRecords(
          options, TopicScan.createPositions(stageEnds), ends, this::checkLaterRecord);
    }
    if (ambiguity != null) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          ambiguity
              + "; set trust_timestamps: true to order such records by timestamp and then by partition"
              + options.describeVersionAlternative());
    }
    return stageEnds;
  }

  /** The result does not depend on how the scan interleaves the partitions. */
  private boolean lowerStageEnd(int partition, RecordChunk chunk, int index) {
    MergeRank rank = rankRecord(partition, chunk.getEntry(index));
    if (rank.compareTo(stageEnd) >= 0) {
      return false;
    }
    hashKey(partition, chunk, index)
        .ifPresent(
            hash -> {
              MergeRank other = ranksByKeyHash.putIfAbsent(hash, rank);
              if (other != null && other.partition() != partition) {
                ranksByKeyHash.put(hash, Comparators.min(rank, other));
                stageEnd = Comparators.min(stageEnd, Comparators.max(rank, other));
              }
            });
    if (ranksByKeyHash.size() > MAX_KEY_COUNT) {
      MergeRank median =
          ranksByKeyHash.values().stream()
              .sorted()
              .skip(MAX_KEY_COUNT / 2)
              .findFirst()
              .orElseThrow();
      stageEnd = Comparators.min(stageEnd, median);
      ranksByKeyHash.values().removeIf(first -> first.compareTo(stageEnd) >= 0);
    }
    return true;
  }

  /** Checks that a record after the stage is clearly newer than its key's last one in the stage. */
  private boolean checkLaterRecord(int partition, RecordChunk chunk, int index) {
    OptionalLong hash = hashKey(partition, chunk, index);
    MergeRank staged = hash.isPresent() ? ranksByKeyHash.get(hash.getAsLong()) : null;
    if (staged != null && staged.partition() != partition && staged.compareTo(stageEnd) < 0) {
      RecordChunk.Entry later = chunk.getEntry(index);
      int oldCount = options.stage().previousPartitionCount();
      boolean leavesNewPartition =
          oldCount > 0 && staged.partition() >= oldCount && partition < oldCount;
      if (later.timestampMillis() <= staged.timestampMillis() || leavesNewPartition) {
        ambiguity =
            "%s and partition %d, offset %d have the same key, and their timestamps %s"
                .formatted(
                    describeRank(staged),
                    partition,
                    later.offset(),
                    leavesNewPartition
                        ? "put the new partition before the old one, which is expected only if the topic grew more than once"
                        : "do not show their order");
      }
    }
    return ambiguity == null;
  }

  private MergeRank rankRecord(int partition, RecordChunk.Entry entry) {
    long timestampMillis =
        timestampsByPartition.merge(partition, entry.timestampMillis(), Math::max);
    return new MergeRank(timestampMillis, partition, entry.offset());
  }

  /** Returns nothing for a skipped record. A rejected one has no known key, and ends a plan. */
  private OptionalLong hashKey(int partition, RecordChunk chunk, int index) {
    try {
      return keys.hashKey(partition, chunk, index);
    } catch (InputException e) {
      if (options.deadLetters().isEnabled()) {
        return OptionalLong.empty();
      }
      String location = options.describePosition(partition, chunk.getEntry(index).offset());
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS, location + ": " + e.getMessage() + ", also on this machine");
    }
  }

  private String describeRank(MergeRank rank) {
    return options.describePosition(rank.partition(), rank.offset());
  }
}
