package io.epochlog.blob.disk;

import io.epochlog.core.id.BlobId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** One directory of a {@link BlobDisk}, with append-only files. */
public interface BlobFiles {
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

  /** Deletes the blob if it exists. */
  void deleteBlob(BlobId id) throws IOException;
}
