package io.epochlog.connector.kafka;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The next offset to read in a partition.
 *
 * @param leaderEpoch that of the preceding record or a later one, by which a broker detects a
 *     truncated log
 */
record PartitionPosition(long offset, int leaderEpoch) {
  static final int NO_EPOCH = -1;

  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 1 + Long.BYTES + Integer.BYTES;

  static PartitionPosition decode(ByteString encoded) {
    if (encoded.size() != ENCODED_BYTES || encoded.byteAt(0) != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "a Kafka offset has format version %d and %d bytes; expected version %d and %d bytes"
              .formatted(encoded.byteAt(0), encoded.size(), FORMAT_VERSION, ENCODED_BYTES));
    }
    ByteBuffer fields = encoded.substring(1).asReadOnlyByteBuffer();
    return new PartitionPosition(fields.getLong(), fields.getInt());
  }

  static PartitionPosition fromKafka(OffsetAndMetadata next) {
    return new PartitionPosition(next.offset(), next.leaderEpoch().orElse(NO_EPOCH));
  }

  ByteString encode() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(ENCODED_BYTES)
            .put(FORMAT_VERSION)
            .putLong(offset)
            .putInt(leaderEpoch)
            .flip());
  }

  OffsetAndMetadata toKafka() {
    return new OffsetAndMetadata(
        offset, leaderEpoch == NO_EPOCH ? Optional.empty() : Optional.of(leaderEpoch), "");
  }
}
