package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * Refuses an update that would release a record after a later one of its key, which the job has
 * saved from another partition while that record was rejected or beyond the end. No stage can order
 * those two. An instance serves one check.
 */
final class SupersededRecordCheck {
  /** Bounds the heap. The first unread records are the ones that the others have overtaken. */
  private static final int MAX_KEY_COUNT = 2_000_000;

  private record UnreadRecord(
      int partition, long offset, long timestampMillis, boolean isDelete, boolean isFormer) {}

  private final KafkaOptions options;
  private final RecordKeys keys;
  private final List<PartitionPosition> positions;
  private final PresentPartitioner partitioner;
  private final Map<Long, UnreadRecord> earliestByKeyHash = new HashMap<>();

  SupersededRecordCheck(
      KafkaOptions options,
      Schema schema,
      List<PartitionPosition> positions,
      PresentPartitioner partitioner) {
    this.partitioner = partitioner;
    this.options = options;
    this.positions = positions;
    keys = new RecordKeys(options, schema);
  }

  /**
   * Checks all unread records below {@code rowEnds}, and the deletes below {@code deleteEnds}.
   *
   * @return whether there is such a record, so that the result depends on the positions
   */
  boolean checkRecords(List<Long> rowEnds, List<Long> deleteEnds) throws IOException {
    List<Long> savedEnds = positions.stream().map(PartitionPosition::offset).toList();
    int[] keyCounts = new int[positions.size()];
    TopicScan.scanRecords(
        options,
        TopicScan.createPositions(
            TopicAdmin.runQuery(options, admin -> admin.skipDeletedOffsets(savedEnds))),
        deleteEnds,
        (partition, chunk, index) -> {
          int previousKeyCount = earliestByKeyHash.size();
          addUnreadRecord(partition, chunk, index, rowEnds.get(partition));
          keyCounts[partition] += earliestByKeyHash.size() - previousKeyCount;
          return keyCounts[partition] < MAX_KEY_COUNT / positions.size();
        });
    if (earliestByKeyHash.isEmpty()) {
      return false;
    }
    long minMillis =
        earliestByKeyHash.values().stream()
            .mapToLong(UnreadRecord::timestampMillis)
            .min()
            .orElseThrow();
    OffsetSpec earliest = OffsetSpec.forTimestamp(Math.max(0, minMillis));
    List<Long> starts = new ArrayList<>();
    for (long offset :
        TopicAdmin.runQuery(options, admin -> admin.fetchOffsets(positions.size(), earliest))) {
      starts.add(Math.max(offset, options.getStartPosition(starts.size()).offset()));
    }
    TopicScan.scanRecords(
        options, TopicScan.createPositions(starts), savedEnds, this::checkSavedRecord);
    return true;
  }

  private void addUnreadRecord(int partition, RecordChunk chunk, int index, long rowEnd) {
    RecordChunk.Entry entry = chunk.getEntry(index);
    long[] hashes = hashKeys(partition, chunk, index);
    for (int row = 0; row < hashes.length; row++) {
      if (keys.isDelete(row) || entry.offset() < rowEnd) {
        earliestByKeyHash.merge(
            hashes[row],
            new UnreadRecord(
                partition,
                entry.offset(),
                entry.timestampMillis(),
                keys.isDelete(row),
                partitioner.isFormerPartition(partition, chunk, index)),
            (known, added) -> added.timestampMillis() < known.timestampMillis() ? added : known);
      }
    }
  }

  private boolean checkSavedRecord(int partition, RecordChunk chunk, int index) {
    RecordChunk.Entry entry = chunk.getEntry(index);
    long[] hashes = hashKeys(partition, chunk, index);
    for (int row = 0; row < hashes.length; row++) {
      UnreadRecord unread = earliestByKeyHash.get(hashes[row]);
      if (unread != null
          && unread.partition() != partition
          && precedesRecord(unread, partition, chunk, index)
          && (options.ordersAllKeys() || unread.isDelete() || keys.isDelete(row))) {
        throw new InvalidOptionException(
            KafkaOptions.PARTITIONS,
            "%s is unread, and the job has saved a later record of its key (partition %d, offset %d), which it would overwrite; first let the job pass it under its present options, with job skip if it is rejected, or else load the topic with a new job. If no sink needs key order, remove partitions and partitioned_by_key.%s Otherwise, %s"
                .formatted(
                    options.describePosition(unread.partition(), unread.offset()),
                    partition,
                    entry.offset(),
                    describeTrust(
                        unread, entry, partitioner.isFormerPartition(partition, chunk, index)),
                    options.describeAcceptance("reload the keys that have moved")));
      }
    }
    return true;
  }

  private boolean precedesRecord(UnreadRecord unread, int partition, RecordChunk chunk, int index) {
    long savedMillis = chunk.getEntry(index).timestampMillis();
    boolean isTie = unread.timestampMillis() == savedMillis;
    if (unread.isFormer() != partitioner.isFormerPartition(partition, chunk, index)
        && (options.trustsPartitioner() || (isTie && options.trustsTimestamps()))) {
      return unread.isFormer();
    }
    return isTie
        ? !options.trustsTimestamps() || unread.partition() < partition
        : unread.timestampMillis() < savedMillis;
  }

  /** Returns the option, if any, under which the saved record counts as the earlier one. */
  private String describeTrust(UnreadRecord unread, RecordChunk.Entry saved, boolean isFormer) {
    if (isFormer && !unread.isFormer()) {
      return " The saved record is in the key's former partition; if it is the earlier one despite its timestamp, set trust_partitioner: true.";
    }
    return unread.timestampMillis() == saved.timestampMillis() && !options.trustsTimestamps()
        ? " Their timestamps are equal; if the lower partition has the earlier record, set trust_timestamps: true."
        : "";
  }

  private long[] hashKeys(int partition, RecordChunk chunk, int index) {
    try {
      return keys.hashKeys(partition, chunk, index);
    } catch (InputException _) {
      return new long[0];
    }
  }
}
