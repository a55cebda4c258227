package io.epochlog.blob.disk;

import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.blob.disk.BlobFiles.Writer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** A way to move bytes between memory and files. Thread-safe. */
interface FileAccess {
  /** Opens an existing file to append after its first {@code length} bytes. */
  Writer openWriter(Path file, long length) throws IOException;

  /** See {@link BlobDisk#readExtents}. */
  void readExtents(Path file, List<Extent> extents, ByteBuffer destination) throws IOException;
}
