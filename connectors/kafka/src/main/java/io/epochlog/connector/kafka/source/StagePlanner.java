package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans one <i>stage</i> of unread records: ranges in which no key is in two partitions. The sinks
 * may apply a stage's partitions in any order, provided that they have committed all earlier rows.
 *
 * <p>Kafka does not record at which offsets a topic grew, and each producer adopts the new count at
 * its own time. So a key's records are ordered by their timestamps, and each range ends at the
 * first record whose key has an earlier unread record in another partition. A standard
 * partitioner's hash also suggests an order, and the operator decides if the two disagree. An
 * instance serves one call.
 */
final class StagePlanner {
  /** Bounds the heap at about 300 MB. More keys take more stages. */
  private static final int MAX_KEY_COUNT = 2_000_000;

  /**
   * A record's position in the order of its key.
   *
   * @param isFormer whether the {@link PresentPartitioner} puts the key into another partition
   * @param trustsPartitioner whether that takes precedence over the timestamps
   */
  private record Rank(
      long timestampMillis,
      int partition,
      long offset,
      boolean isFormer,
      boolean trustsPartitioner) {
    boolean precedes(Rank other) {
      if (isFormer != other.isFormer
          && (trustsPartitioner || timestampMillis == other.timestampMillis)) {
        return isFormer;
      }
      return timestampMillis == other.timestampMillis
          ? partition < other.partition
          : timestampMillis < other.timestampMillis;
    }
  }

  /** The earliest unread record of a key, and the earliest one in any other partition. */
  private static final class EarliestRecords {
    private Rank first;
    private @Nullable Rank second;
    private Rank inLowestPartition;
    private @Nullable Rank inFormerPartition;
    private boolean hasDelete;

    EarliestRecords(Rank rank) {
      first = rank;
      inLowestPartition = rank;
    }

    void addRecord(Rank rank) {
      if (rank.isFormer()) {
        inFormerPartition = rank;
      }
      if (rank.partition() < inLowestPartition.partition()) {
        inLowestPartition = rank;
      }
      if (rank.precedes(first)) {
        second = rank.partition() == first.partition() ? second : first;
        first = rank;
      } else if (rank.partition() != first.partition()
          && (second == null || rank.precedes(second))) {
        second = rank;
      }
    }

    @Nullable Rank findEarliestOutside(int partition) {
      return first.partition() == partition ? second : first;
    }
  }

  private final KafkaOptions options;
  private final RecordKeys keys;
  private final PresentPartitioner partitioner;
  private final Map<Long, EarliestRecords> recordsByKeyHash = new HashMap<>();
  private String blockedPair = "";

  StagePlanner(KafkaOptions options, Schema schema, PresentPartitioner partitioner) {
    this.options = options;
    this.partitioner = partitioner;
    keys = new RecordKeys(options, schema);
  }

  /**
   * Returns the exclusive end offsets of the stage at {@code starts}, or an empty list if it
   * reaches {@code ends}.
   *
   * @throws InvalidOptionException if timestamps do not show the order of a key's records
   */
  List<Long> planStage(List<PartitionPosition> starts, List<Long> ends) throws IOException {
    List<Long> limits = collectKeys(starts, ends);
    if (limits.equals(ends) && recordsByKeyHash.values().stream().noneMatch(this::needsOrder)) {
      return List.of();
    }
    if (options.trustsPartitioner() && !partitioner.isKnown()) {
      throw new InvalidOptionException(
          "trust_partitioner",
          "the last records of topic %s have too few record keys, or fit no single standard partitioner; remove this key, which orders them by their timestamps"
              .formatted(options.topic()));
    }
    List<Long> stageEnds = new ArrayList<>(limits);
    boolean[] hasRecord = {false};
    TopicScan.scanRecords(
        options,
        starts,
        limits,
        (partition, chunk, index) -> {
          Rank rank = rankRecord(partition, chunk, index);
          boolean isReleased = canRelease(rank, hashKeys(partition, chunk, index));
          if (!isReleased) {
            stageEnds.set(partition, rank.offset());
          }
          hasRecord[0] |= isReleased;
          return isReleased;
        });
    if (!hasRecord[0] && !blockedPair.isEmpty()) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          blockedPair
              + " contradict the order of the offsets, so no order is right for all keys; submit a job that starts after these records, and reload their keys"
              + options.describeVersionAlternative());
    }
    return stageEnds.equals(ends) ? List.of() : stageEnds;
  }

  /** Returns, after the plan, the columns in which an unread change event has a large value. */
  BitSet getLargeColumns() {
    return keys.getLargeColumns();
  }

  /** Returns the offsets below which every key is in the table, with all its unread records. */
  private List<Long> collectKeys(List<PartitionPosition> starts, List<Long> ends)
      throws IOException {
    List<Long> limits = new ArrayList<>(ends);
    int[] keyCounts = new int[ends.size()];
    TopicScan.scanRecords(
        options,
        starts,
        ends,
        (partition, chunk, index) -> {
          Rank rank = rankRecord(partition, chunk, index);
          if (keyCounts[partition] > MAX_KEY_COUNT / ends.size()) {
            limits.set(partition, rank.offset());
            return false;
          }
          int previousKeyCount = recordsByKeyHash.size();
          addRecord(partition, chunk, index, /* addsKeys= */ true);
          keyCounts[partition] += recordsByKeyHash.size() - previousKeyCount;
          return true;
        });
    TopicScan.scanRecords(
        options,
        TopicScan.createPositions(limits),
        ends,
        (partition, chunk, index) -> {
          addRecord(partition, chunk, index, /* addsKeys= */ false);
          return true;
        });
    return limits;
  }

  private void addRecord(int partition, RecordChunk chunk, int index, boolean addsKeys) {
    Rank rank = rankRecord(partition, chunk, index);
    long[] hashes = hashKeys(partition, chunk, index);
    for (int row = 0; row < hashes.length; row++) {
      EarliestRecords records =
          recordsByKeyHash.computeIfAbsent(
              hashes[row], _ -> addsKeys ? new EarliestRecords(rank) : null);
      if (records != null) {
        records.addRecord(rank);
        records.hasDelete |= keys.isDelete(row);
      }
    }
  }

  private boolean needsOrder(EarliestRecords records) {
    return records.second != null && (records.hasDelete || options.ordersAllKeys());
  }

  /** Returns whether the record precedes all unread ones of its keys in other partitions. */
  private boolean canRelease(Rank rank, long[] hashes) {
    for (long hash : hashes) {
      EarliestRecords records = recordsByKeyHash.get(hash);
      Rank other = records == null ? null : records.findEarliestOutside(rank.partition());
      if (records == null || other == null || !needsOrder(records)) {
        continue;
      }
      if (other.precedes(rank)) {
        blockedPair = describePair(rank, other);
        return false;
      }
      int oldCount = options.stage().previousPartitionCount();
      Rank former = records.inFormerPartition;
      if (options.trustsPartitioner() && rank.isFormer() != other.isFormer()) {
        continue;
      }
      if (other.timestampMillis() == rank.timestampMillis()) {
        checkTrust(
            describePair(rank, other) + " do not show their order",
            rank.isFormer() != other.isFormer());
      } else if (!rank.isFormer() && former != null && former.partition() != rank.partition()) {
        checkTrust(
            describePair(rank, former)
                + " put the key's present partition before its former one, as when the producers' clocks differ, or one producer adopted the count later than another",
            /* differsInPlacement= */ true);
      } else if (rank.partition() >= oldCount && records.inLowestPartition.partition() < oldCount) {
        checkTrust(
            describePair(rank, records.inLowestPartition)
                + " put the new partition before the old one, which is expected only if the topic grew more than once",
            /* differsInPlacement= */ false);
      }
    }
    return true;
  }

  private void checkTrust(String ambiguity, boolean differsInPlacement) {
    if (!options.trustsTimestamps()) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          ambiguity
              + "; set trust_timestamps: true to order such records by timestamp and then by partition"
              + (differsInPlacement
                  ? "; or, if no key has returned to its former partition, set trust_partitioner: true to put that partition's records first"
                  : "")
              + options.describeVersionAlternative());
    }
  }

  private Rank rankRecord(int partition, RecordChunk chunk, int index) {
    RecordChunk.Entry entry = chunk.getEntry(index);
    return new Rank(
        entry.timestampMillis(),
        partition,
        entry.offset(),
        partitioner.isFormerPartition(partition, chunk, index),
        options.trustsPartitioner());
  }

  /** Returns nothing for a skipped record. A rejected one has no known key, and ends a plan. */
  private long[] hashKeys(int partition, RecordChunk chunk, int index) {
    try {
      return keys.hashKeys(partition, chunk, index);
    } catch (InputException e) {
      if (keys.becomesDeadLetter(e)) {
        return new long[0];
      }
      long offset = chunk.getEntry(index).offset();
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "%s: %s, also on this machine; run epochlog job skip JOB %s:%d:%d or, here and on every worker, %s"
              .formatted(
                  options.describePosition(partition, offset),
                  e.getMessage(),
                  options.topic(),
                  partition,
                  offset,
                  RecordCorrection.locateFiles(options, partition, offset).describeChoices()));
    }
  }

  private String describePair(Rank rank, Rank other) {
    return "%s and partition %d, offset %d have the same key, and their timestamps"
        .formatted(
            options.describePosition(rank.partition(), rank.offset()),
            other.partition(),
            other.offset());
  }
}
