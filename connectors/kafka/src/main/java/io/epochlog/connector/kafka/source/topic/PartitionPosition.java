package io.epochlog.connector.kafka.source.topic;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The next offset to read in a partition, with what {@link GapPolicy} needs to judge a gap there.
 *
 * @param leaderEpoch that of the preceding record or a later one, by which a broker detects a
 *     truncated log
 * @param missingCount the offsets before {@code offset} that were passed because compaction had
 *     removed their records
 * @param horizon null until the reader has caught up, so that the {@link TopicBaseline} applies
 * @param lossCount the value of {@code accept_loss} under which the position was reached
 */
public record PartitionPosition(
    long offset,
    int leaderEpoch,
    long missingCount,
    @Nullable TombstoneHorizon horizon,
    int lossCount) {
  public static final int NO_EPOCH = -1;

  private static final byte SHORT_VERSION = 1;
  private static final byte LONG_VERSION = 2;
  private static final int SHORT_BYTES = 1 + Long.BYTES + Integer.BYTES;
  private static final int LONG_BYTES = SHORT_BYTES + 3 * Long.BYTES + Integer.BYTES;
  private static final TombstoneHorizon NO_HORIZON = new TombstoneHorizon(-1, -1);

  public PartitionPosition(long offset, int leaderEpoch) {
    this(offset, leaderEpoch, 0, null, 0);
  }

  public static PartitionPosition decode(ByteString encoded) {
    ByteBuffer fields = encoded.substring(1).asReadOnlyByteBuffer();
    if (encoded.byteAt(0) == SHORT_VERSION && encoded.size() == SHORT_BYTES) {
      return new PartitionPosition(fields.getLong(), fields.getInt());
    }
    if (encoded.byteAt(0) != LONG_VERSION || encoded.size() != LONG_BYTES) {
      throw new IllegalArgumentException(
          "a Kafka offset has format version %d and %d bytes; expected version %d and %d bytes"
              .formatted(encoded.byteAt(0), encoded.size(), LONG_VERSION, LONG_BYTES));
    }
    long offset = fields.getLong();
    int leaderEpoch = fields.getInt();
    long missingCount = fields.getLong();
    TombstoneHorizon horizon = new TombstoneHorizon(fields.getLong(), fields.getLong());
    return new PartitionPosition(
        offset,
        leaderEpoch,
        missingCount,
        horizon.equals(NO_HORIZON) ? null : horizon,
        fields.getInt());
  }

  public ByteString encode() {
    boolean isShort = missingCount == 0 && horizon == null && lossCount == 0;
    ByteBuffer encoded =
        ByteBuffer.allocate(LONG_BYTES)
            .put(isShort ? SHORT_VERSION : LONG_VERSION)
            .putLong(offset)
            .putInt(leaderEpoch);
    if (!isShort) {
      TombstoneHorizon stored = Objects.requireNonNullElse(horizon, NO_HORIZON);
      encoded
          .putLong(missingCount)
          .putLong(stored.startMillis())
          .putLong(stored.retentionMillis())
          .putInt(lossCount);
    }
    return ByteString.copyFrom(encoded.flip());
  }

  public PartitionPosition withOffset(long newOffset, int newLeaderEpoch, long newMissingCount) {
    return new PartitionPosition(newOffset, newLeaderEpoch, newMissingCount, horizon, lossCount);
  }

  public PartitionPosition withHorizon(TombstoneHorizon newHorizon) {
    return new PartitionPosition(offset, leaderEpoch, missingCount, newHorizon, lossCount);
  }

  /** An accepted loss has a new baseline, which replaces the horizon. */
  public PartitionPosition withLossCount(int newLossCount) {
    return newLossCount == lossCount
        ? this
        : new PartitionPosition(offset, leaderEpoch, missingCount, null, newLossCount);
  }
}
