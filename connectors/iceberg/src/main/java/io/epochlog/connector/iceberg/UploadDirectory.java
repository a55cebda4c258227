package io.epochlog.connector.iceberg;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The private directory in which {@code S3FileIO} buffers this process's uploads. The process locks
 * a file in it, so that another one can recognize and delete the directory after a crash.
 */
final class UploadDirectory {
  static final String PROPERTY = "s3.staging-dir";
  static final UploadDirectory INSTANCE =
      new UploadDirectory(Path.of(System.getProperty("java.io.tmpdir")));

  private static final Logger LOG = LoggerFactory.getLogger(UploadDirectory.class);
  private static final String NAME_PREFIX = "epochlog-uploads-";
  private static final String LOCK_FILE_NAME = "lock";

  private final Path parent;
  private final Path path;
  private @Nullable FileChannel lockChannel;

  UploadDirectory(Path parent) {
    this.parent = parent;
    path = parent.resolve(NAME_PREFIX + UUID.randomUUID());
  }

  Path getPath() {
    return path;
  }

  /**
   * Must precede each upload. A cleaner of temporary files may have deleted the directory, and
   * {@code S3FileIO} would create it with the default mode.
   */
  synchronized void createIfMissing() {
    if (lockChannel != null && Files.exists(path)) {
      return;
    }
    try {
      if (lockChannel != null) {
        lockChannel.close();
        lockChannel = null;
      }
      Files.createDirectories(parent);
      if (Files.exists(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      Files.createDirectory(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      lockChannel = createLockFile();
      deleteAbandonedDirectories();
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot create the upload directory " + path, failure);
    }
  }

  /** The file gets its name once it is locked, so the directory never looks abandoned. */
  private FileChannel createLockFile() throws IOException {
    Path unlocked = path.resolve(LOCK_FILE_NAME + ".new");
    FileChannel channel =
        FileChannel.open(unlocked, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    try {
      channel.tryLock();
      Files.move(unlocked, path.resolve(LOCK_FILE_NAME));
      return channel;
    } catch (IOException failure) {
      channel.close();
      throw failure;
    }
  }

  private void deleteAbandonedDirectories() throws IOException {
    try (DirectoryStream<Path> directories = Files.newDirectoryStream(parent, NAME_PREFIX + "*")) {
      for (Path directory : directories) {
        if (!directory.equals(path)) {
          deleteIfAbandoned(directory);
        }
      }
    }
  }

  private void deleteIfAbandoned(Path directory) {
    try {
      if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
        return;
      }
      try (FileChannel channel =
          FileChannel.open(directory.resolve(LOCK_FILE_NAME), StandardOpenOption.WRITE)) {
        if (channel.tryLock() != null) {
          MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
    } catch (IOException | OverlappingFileLockException failure) {
      LOG.debug("keeping the upload directory {}: {}", directory, failure.toString());
    }
  }
}
