package io.epochlog.core.storage;

import io.epochlog.core.id.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A node's directory, locked against other processes and stamped with its owner's identity. */
public final class DataDirectory implements AutoCloseable {
  private static final String LOCK_FILE = "lock";
  private static final String IDENTITY_FILE = "identity";

  /**
   * Closing any descriptor of a file releases the process's POSIX lock, so none is opened twice.
   */
  private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;
  private final String diskId;

  private DataDirectory(Path path, FileChannel lockChannel, String diskId) {
    this.path = path;
    this.lockChannel = lockChannel;
    this.diskId = diskId;
  }

  /**
   * Locks {@code directory}, and formats it if it is missing or empty.
   *
   * @throws IOException with a message for the user, if the directory is in use, belongs to another
   *     cluster or node, or holds files without a readable identity
   */
  public static DataDirectory open(Path directory, String clusterId, NodeId nodeId)
      throws IOException {
    DurableFiles.createDirectories(directory);
    Path path = directory.toRealPath();
    if (!OPEN_PATHS.add(path)) {
      throw createInUseError(path);
    }
    FileChannel lockChannel = null;
    try {
      lockChannel =
          FileChannel.open(
              path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (lockChannel.tryLock() == null) {
        throw createInUseError(path);
      }
      return new DataDirectory(path, lockChannel, loadDiskId(path, clusterId, nodeId));
    } catch (IOException | RuntimeException failure) {
      if (lockChannel != null) {
        lockChannel.close();
      }
      OPEN_PATHS.remove(path);
      throw failure;
    }
  }

  /** Returns the absolute path of the directory. */
  public Path getPath() {
    return path;
  }

  /** Returns the random id that the directory received when it was formatted. */
  public String getDiskId() {
    return diskId;
  }

  /** Releases the lock. */
  @Override
  public void close() {
    if (!lockChannel.isOpen()) {
      return;
    }
    try {
      lockChannel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      OPEN_PATHS.remove(path);
    }
  }

  private static String loadDiskId(Path path, String clusterId, NodeId nodeId) throws IOException {
    RedundantFile identityFile = new RedundantFile(path.resolve(IDENTITY_FILE));
    List<String> identity = identityFile.readValues().orElse(null);
    if (identity == null) {
      checkEmpty(path);
      restrictToOwner(path);
      identity = List.of(clusterId, nodeId.value(), UUID.randomUUID().toString());
      identityFile.writeValues(identity);
    }
    checkOwner(path, "cluster", identity.get(0), clusterId);
    checkOwner(path, "node", identity.get(1), nodeId.value());
    return identity.get(2);
  }

  /** Rows are stored unencrypted. An operator who owns the directory has chosen its mode. */
  private static void restrictToOwner(Path path) throws IOException {
    if (Files.getOwner(path).equals(Files.getOwner(path.resolve(LOCK_FILE)))) {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }
  }

  private static void checkEmpty(Path path) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      if (entries.map(entry -> entry.getFileName().toString()).anyMatch(DataDirectory::isData)) {
        throw new IOException(
            "data directory " + path + " is not empty and has no identity file; use an empty one");
      }
    }
  }

  private static boolean isData(String fileName) {
    return !fileName.equals(LOCK_FILE)
        && !fileName.equals("lost+found")
        && !fileName.endsWith(DurableFiles.TEMPORARY_SUFFIX);
  }

  private static void checkOwner(Path path, String kind, String storedId, String expectedId)
      throws IOException {
    if (!storedId.equals(expectedId)) {
      throw new IOException(
          "data directory %s belongs to %s %s, not to %s; use this node's own or an empty directory"
              .formatted(path, kind, storedId, expectedId));
    }
  }

  private static IOException createInUseError(Path path) {
    return new IOException(
        "data directory " + path + " is in use by another node; stop it or use another directory");
  }
}
