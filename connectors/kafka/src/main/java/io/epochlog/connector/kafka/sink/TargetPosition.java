package io.epochlog.connector.kafka.sink;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * An end offset in a partition of the target.
 *
 * @param leaderEpoch that of the leader which had the records below {@code offset}, or -1 if the
 *     brokers report none
 */
record TargetPosition(int leaderEpoch, long offset) {
  private static final int ENTRY_BYTES = 2 * Integer.BYTES + Long.BYTES;

  static byte[] encodePositions(Map<Integer, TargetPosition> positionsByPartition) {
    ByteBuffer buffer = ByteBuffer.allocate(ENTRY_BYTES * positionsByPartition.size());
    positionsByPartition.forEach(
        (partition, position) ->
            buffer.putInt(partition).putInt(position.leaderEpoch).putLong(position.offset));
    return buffer.array();
  }

  static Map<Integer, TargetPosition> decodePositions(byte[] value) {
    Map<Integer, TargetPosition> positionsByPartition = new HashMap<>();
    ByteBuffer buffer = ByteBuffer.wrap(value);
    while (buffer.hasRemaining()) {
      positionsByPartition.put(
          buffer.getInt(), new TargetPosition(buffer.getInt(), buffer.getLong()));
    }
    return positionsByPartition;
  }
}
