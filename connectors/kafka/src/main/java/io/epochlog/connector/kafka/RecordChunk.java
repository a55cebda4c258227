package io.epochlog.connector.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Consecutive records of one partition, copied so that they do not retain a whole fetch response.
 *
 * @param data each record's value, or its key if it is a tombstone
 * @param boundaries record i is {@code data[boundaries[i], boundaries[i + 1])}
 * @param end follows the records, and any aborted records and transaction markers after them
 */
record RecordChunk(
    byte[] data,
    int[] boundaries,
    long[] offsets,
    int[] leaderEpochs,
    boolean[] tombstones,
    PartitionPosition end) {
  private static final int OVERHEAD_BYTES = 160;
  private static final int OVERHEAD_BYTES_PER_RECORD = 17;
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  static RecordChunk copyRecords(
      List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, PartitionPosition end) {
    int count = records.size();
    int[] boundaries = new int[count + 1];
    for (int index = 0; index < count; index++) {
      boundaries[index + 1] =
          Math.addExact(boundaries[index], getContent(records.get(index)).remaining());
    }
    RecordChunk chunk =
        new RecordChunk(
            new byte[boundaries[count]],
            boundaries,
            new long[count],
            new int[count],
            new boolean[count],
            end);
    for (int index = 0; index < count; index++) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(index);
      ByteBuffer content = getContent(record);
      content.get(content.position(), chunk.data, boundaries[index], content.remaining());
      chunk.offsets[index] = record.offset();
      chunk.leaderEpochs[index] = record.leaderEpoch().orElse(PartitionPosition.NO_EPOCH);
      chunk.tombstones[index] = record.value() == null;
    }
    return chunk;
  }

  int getRecordCount() {
    return offsets.length;
  }

  long getMemoryBytes() {
    return OVERHEAD_BYTES + data.length + (long) OVERHEAD_BYTES_PER_RECORD * offsets.length;
  }

  /** Returns the position that follows the first {@code recordCount} records, one or more. */
  PartitionPosition getPositionAfter(int recordCount) {
    return new PartitionPosition(offsets[recordCount - 1] + 1, leaderEpochs[recordCount - 1]);
  }

  private static ByteBuffer getContent(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
    return record.value() != null
        ? record.value()
        : Objects.requireNonNullElse(record.key(), EMPTY);
  }
}
