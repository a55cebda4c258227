package io.epochlog.connector.iceberg;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochlog.core.storage.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * Iceberg's access to a local or mounted file system, without Hadoop's. A closed file is durable,
 * because the log is truncated once the catalog refers to it.
 */
public final class LocalFileIo implements FileIO {
  private static final long serialVersionUID = 1L;
  private static final int MAX_DIRECTORY_COUNT = 256;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Set<String> HADOOP_FILE_IO_NAMES =
      Set.of("org.apache.iceberg.hadoop.HadoopFileIO", "org.apache.iceberg.io.ResolvingFileIO");

  /** Directories whose own entry, and that of each ancestor, this instance has synced. */
  @SuppressWarnings("serial") // Guava's caches are serializable, and arrive empty.
  private final Cache<String, Boolean> durableDirectories =
      CacheBuilder.newBuilder().maximumSize(MAX_DIRECTORY_COUNT).build();

  /** Returns false if {@code table} is in a local directory and written through Hadoop. */
  static boolean syncsLocalFiles(Table table) {
    String location = table.location();
    return !HADOOP_FILE_IO_NAMES.contains(
            SnapshotFilterFileIo.unwrapFileIo(table.io()).getClass().getName())
        || !(location.startsWith("file:") || Files.isDirectory(Path.of(location)));
  }

  /**
   * Throws if a reader of the local file {@code location} could not read the files that this
   * process creates beside it, as on a machine without the mount, or under a umask of 077.
   */
  static void checkNewFilesReadable(String location) {
    if (!location.startsWith("file:") && !location.startsWith("/")) {
      return;
    }
    Path file = getPath(location);
    try {
      PosixFileAttributes existing = Files.readAttributes(file, PosixFileAttributes.class);
      Path probe = Files.createFile(file.resolveSibling("probe-" + UUID.randomUUID()));
      PosixFileAttributes created = Files.readAttributes(probe, PosixFileAttributes.class);
      Files.delete(probe);
      checkState(
          hasSameReaders(created, existing),
          "the table's readers could not read the files of this user and umask in %s",
          file.getParent());
    } catch (IOException failure) {
      throw new UncheckedIOException("this process cannot write in " + file.getParent(), failure);
    }
  }

  /** Returns whether all who may read {@code existing} may read {@code created}. */
  static boolean hasSameReaders(PosixFileAttributes created, PosixFileAttributes existing) {
    if (created.permissions().contains(PosixFilePermission.OTHERS_READ)) {
      return true;
    }
    boolean hasSameGroupAccess =
        created.group().equals(existing.group())
            && created.permissions().contains(PosixFilePermission.GROUP_READ);
    return !existing.permissions().contains(PosixFilePermission.OTHERS_READ)
        && (hasSameGroupAccess
            || (created.owner().equals(existing.owner())
                && !existing.permissions().contains(PosixFilePermission.GROUP_READ)));
  }

  @Override
  public InputFile newInputFile(String location) {
    return new LocalInput(
        location, org.apache.iceberg.Files.localInput(getPath(location).toFile()));
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new LocalOutput(this, location, getPath(location));
  }

  @Override
  public void deleteFile(String location) {
    try {
      Files.deleteIfExists(getPath(location));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  /** An existing directory need not be durable: its creator may have died before the sync. */
  private void createDirectories(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    if (durableDirectories.getIfPresent(directory.toString()) == null) {
      FileStore store = Files.getFileStore(directory);
      for (Path parent = directory.toRealPath().getParent();
          parent != null && Files.isReadable(parent) && Files.getFileStore(parent).equals(store);
          parent = parent.getParent()) {
        DurableFiles.syncDirectory(parent);
      }
      durableDirectories.put(directory.toString(), true);
    }
  }

  private static Path getPath(String location) {
    Path path = Path.of(location.replaceFirst("^file:(//(?=/))?", ""));
    if (!path.isAbsolute()) {
      throw new IllegalArgumentException(
          location + " is not an absolute local path; set the catalog property io-impl");
    }
    return path;
  }

  /** Keeps the spelling of {@code location}, which Iceberg stores and compares. */
  private record LocalInput(String location, InputFile file) implements InputFile {
    @Override
    public long getLength() {
      return file.getLength();
    }

    @Override
    public SeekableInputStream newStream() {
      return file.newStream();
    }

    @Override
    public boolean exists() {
      return file.exists();
    }
  }

  private record LocalOutput(LocalFileIo owner, String location, Path path) implements OutputFile {
    @Override
    public PositionOutputStream create() {
      return openStream(StandardOpenOption.CREATE_NEW);
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return openStream(StandardOpenOption.CREATE, StandardOpenOption.TRUNCATE_EXISTING);
    }

    @Override
    public InputFile toInputFile() {
      return owner.newInputFile(location);
    }

    private PositionOutputStream openStream(OpenOption... options) {
      try {
        Path directory = requireNonNull(path.getParent());
        owner.createDirectories(directory);
        return new DurableStream(path, directory, Files.newOutputStream(path, options));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private static final class DurableStream extends PositionOutputStream {
    private final Path path;
    private final Path directory;
    private final OutputStream output;
    private long position;
    private boolean closed;

    DurableStream(Path path, Path directory, OutputStream output) {
      this.path = path;
      this.directory = directory;
      this.output = new BufferedOutputStream(output, BUFFER_BYTES);
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int value) throws IOException {
      output.write(value);
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      output.write(bytes, offset, length);
      position += length;
    }

    @Override
    public void close() throws IOException {
      if (!closed) {
        closed = true;
        output.close();
        DurableFiles.syncFile(path);
        DurableFiles.syncDirectory(directory);
      }
    }
  }
}
