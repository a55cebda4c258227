package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;

/**
 * Searches a topic's records from the job's start for a key that is in two partitions. It uses the
 * schema's key, and so works with any partitioner. An instance serves one search.
 */
final class HistoryCheck {
  private static final int MAX_REJECTED_KEY_COUNT = 1_000_000;

  private final Set<Long> rejectedKeyHashes = ConcurrentHashMap.newKeySet();
  private final KafkaOptions options;
  private final Schema schema;
  private final List<Long> starts = new ArrayList<>();
  private final List<Long> ends = new ArrayList<>();
  private final List<PartitionerModel> models = new ArrayList<>();

  /**
   * If false, versions order the rows, and only a key that has a delete must stay in one partition.
   */
  private final boolean ordersAllKeys;

  private boolean isComplete = true;

  /** Creates a check of the records below {@code limits}, or of all if that list is empty. */
  HistoryCheck(
      KafkaOptions options, Schema schema, Set<InputRequirement> requirements, List<Long> limits)
      throws IOException {
    ordersAllKeys = requirements.contains(InputRequirement.KEY_ORDER);
    this.options = options;
    this.schema = schema;
    var _ = TopicAdmin.runQuery(options, admin -> fetchRanges(admin, limits));
  }

  private int fetchRanges(TopicAdmin admin, List<Long> limits) throws IOException {
    int partitionCount = limits.isEmpty() ? admin.fetchPartitionCount() : limits.size();
    List<Long> firstOffsets = admin.fetchOffsets(partitionCount, OffsetSpec.earliest());
    List<Long> watermarks = admin.fetchHighWatermarks(partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      long start = options.getStartPosition(partition).offset();
      long end = Math.min(watermarks.get(partition), options.getEndOffset(partition));
      isComplete &= firstOffsets.get(partition) <= start;
      starts.add(Math.max(firstOffsets.get(partition), start));
      ends.add(limits.isEmpty() ? end : Math.min(end, limits.get(partition)));
    }
    return partitionCount;
  }

  int getPartitionCount() {
    return ends.size();
  }

  /** Returns, after the search, whether it has seen every record that the ranges ever had. */
  boolean isComplete() {
    return isComplete && options.checksHistory();
  }

  /**
   * Adds the records to {@code keys}, in which this topic's partitions count from {@code
   * firstIndex}. It includes those of open transactions, which may commit at any time.
   */
  void addKeys(KeyLocations keys, int firstIndex) throws IOException {
    if (options.checksHistory()) {
      isComplete &=
          TopicScan.scanInParallel(
                  options,
                  IsolationLevel.READ_UNCOMMITTED,
                  TopicScan.createPositions(starts),
                  ends,
                  () -> createVisitor(keys, firstIndex))
              .stream()
              .allMatch(position -> position.missingCount() == 0);
      if (!rejectedKeyHashes.isEmpty() && !keys.hasConflict()) {
        addRejectedKeys(keys, firstIndex);
      }
    } else {
      TopicScan.sampleRecords(options, starts, ends, createVisitor(keys, firstIndex));
    }
  }

  /** Returns, after the search, the lower count for which a standard partitioner placed records. */
  OptionalInt findFormerPartitionCount() {
    PartitionerModel merged = new PartitionerModel(ends.size());
    models.forEach(merged::addModel);
    return merged.findFormerCount();
  }

  /** A rejected record has no schema's key, so its record key stands for that of a correction. */
  private void addRejectedKeys(KeyLocations keys, int firstIndex) throws IOException {
    TopicScan.RecordVisitor visitor =
        (partition, chunk, index) -> {
          RecordChunk.Entry entry = chunk.getEntry(index);
          if (entry.keyLength() > 0) {
            long hash = RecordKeySample.hashRecordKey(chunk, index);
            if (rejectedKeyHashes.contains(hash)) {
              keys.addRecord(
                  hash,
                  firstIndex + partition,
                  entry.offset(),
                  ordersAllKeys || entry.valueLength() < 0);
            }
          }
          return !keys.hasConflict();
        };
    var _ =
        TopicScan.scanInParallel(
            options,
            IsolationLevel.READ_UNCOMMITTED,
            TopicScan.createPositions(starts),
            ends,
            () -> visitor);
  }

  private TopicScan.RecordVisitor createVisitor(KeyLocations keys, int firstIndex) {
    RecordKeys hasher = new RecordKeys(options, schema);
    PartitionerModel model = new PartitionerModel(ends.size());
    models.add(model);
    return (partition, chunk, index) -> {
      RecordChunk.Entry entry = chunk.getEntry(index);
      model.addRecord(partition, chunk.copyKey(index));
      // An update that may make a rejected record valid checks again, but a correction does not.
      if (!hasher.addKeys(keys, firstIndex, ordersAllKeys, partition, chunk, index)
          && entry.keyLength() > 0
          && rejectedKeyHashes.size() < MAX_REJECTED_KEY_COUNT) {
        rejectedKeyHashes.add(RecordKeySample.hashRecordKey(chunk, index));
      }
      return !keys.hasConflict();
    };
  }
}
