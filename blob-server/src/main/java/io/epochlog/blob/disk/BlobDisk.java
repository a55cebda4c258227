package io.epochlog.blob.disk;

import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The storage of one blob node. Methods block, and are called from several threads. A power loss
 * may undo written bytes until {@link Writer#syncData}, and creations, replacements and deletions
 * until {@link #syncDirectory}. A write that finds no space throws {@link DiskFullException}.
 */
public interface BlobDisk {
  /**
   * A blob that a node finds at its start.
   *
   * @param mayHavePadding whether {@code sizeBytes} may include zeros after the last frame
   */
  record StoredBlob(BlobId id, long sizeBytes, boolean mayHavePadding) {}

  /** Contiguous bytes of a blob. */
  record Extent(long offset, int length) {
    /** Returns the offset after the last byte. */
    public long getEnd() {
      return offset + length;
    }
  }

  /** Appends to one file. Used by one thread at a time, and only closed after a failure. */
  interface Writer extends Closeable {
    /** Appends the remaining bytes of {@code buffers}. */
    void appendBuffers(List<ByteBuffer> buffers) throws IOException;

    /** Makes all appended bytes durable. */
    void syncData() throws IOException;
  }

  /** Returns the id that the disk received when it was formatted. */
  String getDiskId();

  /**
   * Discards unfinished replacements, syncs the directory and lists the blobs. Called once, before
   * any write.
   */
  List<StoredBlob> loadBlobs() throws IOException;

  /** Creates an empty blob. Fails if it exists. */
  Writer createBlob(BlobId id) throws IOException;

  /** Continues a blob whose writer was closed after it had synced {@code length} bytes. */
  Writer reopenBlob(BlobId id, long length) throws IOException;

  /**
   * Copies {@code extents}, in order, to {@code destination}, and advances its position.
   *
   * @throws java.nio.file.NoSuchFileException if the blob does not exist
   * @throws java.io.EOFException if an extent ends after the end of the file
   */
  void readExtents(BlobId id, List<Extent> extents, ByteBuffer destination) throws IOException;

  /** Starts an empty replacement for a blob, which reads do not see. */
  Writer createReplacement(BlobId id) throws IOException;

  /** Atomically turns the closed replacement into the blob, whether or not the blob exists. */
  void commitReplacement(BlobId id) throws IOException;

  /** Deletes the replacement if it exists. */
  void deleteReplacement(BlobId id) throws IOException;

  /** Shortens a blob without a writer to {@code length} bytes. A power loss may undo this. */
  void truncateBlob(BlobId id, long length) throws IOException;

  /** Deletes the blob if it exists. */
  void deleteBlob(BlobId id) throws IOException;

  /**
   * Hints that a checkpoint starts after {@code delay}, so that deletions avoid it. Never blocks.
   */
  default void announceBarrier(Duration delay) {}

  /** Makes earlier creations, replacements and deletions durable. */
  void syncDirectory() throws IOException;

  /** Returns the space that the file system has left for this process. */
  long getFreeBytes() throws IOException;

  /** Returns the stored identity of the coordinator's state. */
  Optional<String> loadMetadataId() throws IOException;

  /** Stores the identity of the coordinator's state durably. */
  void storeMetadataId(String metadataId) throws IOException;

  /** Returns the stored mark, unless there is none or it is damaged. */
  Optional<CheckpointWatermark> loadCheckpointWatermark() throws IOException;

  /** Replaces the stored mark durably. */
  void storeCheckpointWatermark(CheckpointWatermark watermark) throws IOException;
}
