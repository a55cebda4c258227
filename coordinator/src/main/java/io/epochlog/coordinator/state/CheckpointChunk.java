package io.epochlog.coordinator.state;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.coordinator.proto.PackedCheckpoints;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive checkpoints of a {@link CheckpointHistory}, at 4 to 20 bytes each.
 *
 * @param firstIndex the number of checkpoints that the history received before these
 * @param bytes a serialized {@link PackedCheckpoints} in its compressed form
 */
record CheckpointChunk(long firstIndex, long lastEpoch, ByteString bytes) {
  private static final int COMPRESSION_LEVEL = 1;

  /** Packs at least one record. */
  static CheckpointChunk packRecords(long firstIndex, List<CheckpointRecord> records) {
    PackedCheckpoints.Builder packed = PackedCheckpoints.newBuilder();
    CheckpointRecord previous = CheckpointRecord.getDefaultInstance();
    for (CheckpointRecord record : records) {
      if (!record.hasCompletedAtMs()) {
        packed.addIncompleteIndexes(packed.getEpochDeltasCount());
      }
      packed
          .addEpochDeltas(record.getEpoch() - previous.getEpoch())
          .addGenerationDeltas(record.getGeneration() - previous.getGeneration())
          .addDueDeltasMs(record.getDueAtMs() - previous.getDueAtMs())
          .addLatenciesMs(
              record.hasCompletedAtMs() ? record.getCompletedAtMs() - record.getDueAtMs() : 0)
          .addRowCounts(record.getRowCount())
          .addStoredBytes(record.getStoredBytes())
          .addDigests(record.getDigest());
      previous = record;
    }
    ByteString compressed =
        ByteString.copyFrom(Zstd.compress(packed.build().toByteArray(), COMPRESSION_LEVEL));
    return new CheckpointChunk(
        firstIndex,
        previous.getEpoch(),
        PackedCheckpoints.newBuilder().setCompressed(compressed).build().toByteString());
  }

  /** Parses a chunk of any feature level, and returns its uncompressed form. */
  static PackedCheckpoints parseChunk(ByteString bytes) {
    try {
      PackedCheckpoints packed = PackedCheckpoints.parseFrom(bytes);
      return packed.getCompressed().isEmpty()
          ? packed
          : PackedCheckpoints.parseFrom(Zstd.decompress(packed.getCompressed().toByteArray()));
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(
          "a checkpoint chunk of " + bytes.size() + " bytes is malformed", malformed);
    }
  }

  static List<CheckpointRecord> unpackRecords(ByteString bytes) {
    PackedCheckpoints packed = parseChunk(bytes);
    List<CheckpointRecord> records = new ArrayList<>(packed.getEpochDeltasCount());
    CheckpointRecord.Builder record = CheckpointRecord.newBuilder();
    for (int index = 0; index < packed.getEpochDeltasCount(); index++) {
      record
          .setEpoch(record.getEpoch() + packed.getEpochDeltas(index))
          .setGeneration(record.getGeneration() + packed.getGenerationDeltas(index))
          .setDueAtMs(record.getDueAtMs() + packed.getDueDeltasMs(index))
          .setRowCount(packed.getRowCounts(index))
          .setStoredBytes(packed.getStoredBytes(index))
          .setDigest(packed.getDigests(index))
          .clearCompletedAtMs();
      if (!packed.getIncompleteIndexesList().contains(index)) {
        record.setCompletedAtMs(record.getDueAtMs() + packed.getLatenciesMs(index));
      }
      records.add(record.build());
    }
    return records;
  }
}
