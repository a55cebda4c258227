package io.epochlog.coordinator.state;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.epochlog.coordinator.proto.CommandBatch;

/** Compresses large log entries, whose commit time is mostly their transfer to the followers. */
public final class EntryCompression {
  private static final int MIN_COMPRESSED_BYTES = 64 << 10;
  private static final int LEVEL = 1;

  private EntryCompression() {}

  /** Returns the entry for a serialized {@link CommandBatch}. */
  public static byte[] compressBatch(byte[] batch) {
    return batch.length < MIN_COMPRESSED_BYTES
        ? batch
        : CommandBatch.newBuilder()
            .setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION)
            .setCompressedBatch(UnsafeByteOperations.unsafeWrap(Zstd.compress(batch, LEVEL)))
            .build()
            .toByteArray();
  }

  /** Returns the commands of an entry, whether it is compressed or not. */
  public static CommandBatch parseEntry(byte[] entry) throws InvalidProtocolBufferException {
    CommandBatch batch = CommandBatch.parseFrom(entry);
    return batch.getCompressedBatch().isEmpty()
        ? batch
        : CommandBatch.parseFrom(Zstd.decompress(batch.getCompressedBatch().toByteArray()));
  }
}
