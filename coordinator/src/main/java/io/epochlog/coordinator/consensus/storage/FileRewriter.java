package io.epochlog.coordinator.consensus.storage;

import com.google.common.io.ByteStreams;
import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Makes a file of an earlier process durable. An fsync cannot do that: after a failed writeback,
 * Linux keeps the new bytes in clean pages, so reads return them and the next fsync writes nothing.
 */
public final class FileRewriter {
  private final Path temporaryFile;

  /** {@code temporaryFile} is on the same file system, and Ratis ignores it. */
  public FileRewriter(Path temporaryFile) {
    this.temporaryFile = temporaryFile;
  }

  /**
   * Replaces {@code file} with a synced copy. The caller verifies the content afterwards, because a
   * page may be evicted before it is copied, and syncs the directory.
   */
  public void rewriteFile(Path file) throws IOException {
    try {
      copyToTemporaryFile(file);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      // A partial copy would keep a full disk full.
      Files.deleteIfExists(temporaryFile);
      throw new IOException(
          "cannot rewrite %s, which needs %d free bytes: %s"
              .formatted(file, Files.size(file), failure),
          failure);
    }
  }

  private void copyToTemporaryFile(Path file) throws IOException {
    // Files.copy and transferTo may share the blocks on disk instead of writing the cached bytes.
    try (InputStream input = Files.newInputStream(file);
        OutputStream output = Files.newOutputStream(temporaryFile)) {
      ByteStreams.copy(input, output);
    }
    DurableFiles.syncFile(temporaryFile);
  }
}
