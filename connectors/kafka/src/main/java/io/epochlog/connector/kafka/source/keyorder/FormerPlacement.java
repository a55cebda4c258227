package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.format.SourceRecord;
import io.epochlog.connector.kafka.source.topic.Partitioner;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Recognizes a record whose key has since moved, by the default partitioner of Kafka Connect. Kafka
 * does not record the offsets of a partition increase.
 *
 * @param firstCount the topic's partitions at the job's submission
 * @param presentCount its partitions now
 */
public record FormerPlacement(int firstCount, int presentCount) {
  /** Returns whether only a former partition count places the key in the record's partition. */
  public boolean precedesMove(SourceRecord record) {
    if (record.getKeyLength() < 0) {
      return false;
    }
    int start = record.getKeyStart();
    byte[] key = Arrays.copyOfRange(record.getData(), start, start + record.getKeyLength());
    int partition = record.getPartition();
    return Partitioner.MURMUR2.selectPartition(key, presentCount) != partition
        && IntStream.range(Math.max(firstCount, partition + 1), presentCount)
            .anyMatch(count -> Partitioner.MURMUR2.selectPartition(key, count) == partition);
  }
}
