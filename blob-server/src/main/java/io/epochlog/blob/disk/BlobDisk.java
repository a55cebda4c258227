package io.epochlog.blob.disk;

import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;

/**
 * The storage of one blob node. Methods block, and are called from several threads. A power loss
 * may undo written bytes until {@link Writer#syncData}, and creations, replacements and deletions
 * until {@link #syncDirectory}. A write that finds no space throws {@link DiskFullException}.
 */
public interface BlobDisk extends BlobFiles {
  /** Returns the id that the disk received when it was formatted. */
  String getDiskId();

  /** Returns the files of runs, which share the space of the blobs and have ids of their own. */
  BlobFiles getRunFiles() throws IOException;

  /** Starts an empty replacement for a blob, which reads do not see. */
  Writer createReplacement(BlobId id) throws IOException;

  /** Atomically turns the closed replacement into the blob, whether or not the blob exists. */
  void commitReplacement(BlobId id) throws IOException;

  /** Deletes the replacement if it exists. */
  void deleteReplacement(BlobId id) throws IOException;

  /** Shortens a blob without a writer to {@code length} bytes. A power loss may undo this. */
  void truncateBlob(BlobId id, long length) throws IOException;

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
