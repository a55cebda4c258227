package io.epochlog.connector.kafka.sink;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The entry of a transaction in the progress topic that follows its rows.
 *
 * @param positionsByPartition the ends of the sink's records, including those of this transaction
 * @param writtenPartitions those in which this transaction has records
 * @param targetEndOffsets by partition, an offset between these records and the connection's next
 */
record PositionsRecord(
    String transactionalId,
    Map<Integer, TargetPosition> positionsByPartition,
    Set<Integer> writtenPartitions,
    Map<Integer, Long> targetEndOffsets) {
  static PositionsRecord decodeValue(byte[] value) {
    ByteArrayDataInput input = ByteStreams.newDataInput(value);
    PositionsRecord record =
        new PositionsRecord(input.readUTF(), new HashMap<>(), new HashSet<>(), new HashMap<>());
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      int partition = input.readInt();
      record.positionsByPartition.put(
          partition, new TargetPosition(input.readInt(), input.readLong()));
      if (input.readBoolean()) {
        record.writtenPartitions.add(partition);
      }
    }
    for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
      record.targetEndOffsets.put(input.readInt(), input.readLong());
    }
    return record;
  }

  byte[] encodeValue() {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeUTF(transactionalId);
    output.writeInt(positionsByPartition.size());
    positionsByPartition.forEach(
        (partition, position) -> {
          output.writeInt(partition);
          output.writeInt(position.leaderEpoch());
          output.writeLong(position.offset());
          output.writeBoolean(writtenPartitions.contains(partition));
        });
    output.writeInt(targetEndOffsets.size());
    targetEndOffsets.forEach(
        (partition, offset) -> {
          output.writeInt(partition);
          output.writeLong(offset);
        });
    return output.toByteArray();
  }

  /** Returns the offset after the sink's last record in {@code partition}, or 0. */
  long getEndOffset(int partition) {
    TargetPosition position = positionsByPartition.get(partition);
    return position == null ? 0 : position.offset();
  }
}
