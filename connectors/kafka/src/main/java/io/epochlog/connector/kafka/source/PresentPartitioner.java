package io.epochlog.connector.kafka.source;

import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.IsolationLevel;

/**
 * The standard partitioner that has placed a topic's last records, if there is exactly one.
 *
 * @param hashMask its bit as in {@link PartitionerModel#findMatchingHashes}, or 0
 */
record PresentPartitioner(int hashMask, int partitionCount) {
  private static final int SAMPLE_OFFSET_COUNT = 2000;

  /** Counted outside partition 0, where every hash places each key under the count 1. */
  private static final int MIN_KEY_COUNT = 16;

  /** Reads the records that precede {@code ends}, which are the same for each stage. */
  static PresentPartitioner sampleTopic(KafkaOptions options, List<Long> ends) throws IOException {
    int offsetCount = Math.max(MIN_KEY_COUNT, SAMPLE_OFFSET_COUNT / ends.size());
    List<Long> starts =
        IntStream.range(0, ends.size())
            .mapToObj(partition -> ends.get(partition) - offsetCount)
            .toList();
    PartitionerModel model = new PartitionerModel(ends.size());
    Set<Long> keyHashes = new HashSet<>();
    TopicScan.scanRecords(
        options,
        IsolationLevel.READ_UNCOMMITTED,
        TopicScan.createPositions(
            TopicAdmin.runQuery(options, admin -> admin.skipDeletedOffsets(starts))),
        ends,
        (partition, chunk, index) -> {
          if (chunk.getEntry(index).keyLength() > 0) {
            model.addRecord(partition, chunk.copyKey(index));
            if (partition > 0) {
              keyHashes.add(RecordKeySample.hashRecordKey(chunk, index));
            }
          }
          return true;
        });
    int mask = model.getFittingHashes();
    return new PresentPartitioner(
        Integer.bitCount(mask) == 1 && keyHashes.size() >= MIN_KEY_COUNT ? mask : 0, ends.size());
  }

  boolean isKnown() {
    return hashMask != 0;
  }

  /** Returns whether this partitioner puts the record's key into another partition now. */
  boolean isFormerPartition(int partition, RecordChunk chunk, int index) {
    return isKnown()
        && chunk.getEntry(index).keyLength() > 0
        && PartitionerModel.findMatchingHashes(
                hashMask, chunk.copyKey(index), partition, partitionCount)
            == 0;
  }
}
