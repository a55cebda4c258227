package io.epochlog.core.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.epochlog.core.frame.CorruptDataException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;

/** Blocking file operations whose effect survives a power loss once they have returned. */
public final class DurableFiles {
  static final String TEMPORARY_SUFFIX = ".tmp";

  private static final String VERSION_LINE = "epochlog format 1";

  private DurableFiles() {}

  /** Creates {@code directory} and its missing parents. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = getParent(directory);
      createDirectories(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  /** Makes earlier creations, renames and deletions in {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    syncPath(directory, StandardOpenOption.READ);
  }

  /** Makes the content of {@code file} durable. */
  public static void syncFile(Path file) throws IOException {
    syncPath(file, StandardOpenOption.WRITE);
  }

  /** Creates or replaces {@code file}. After a crash it has its old or its new content. */
  public static void replaceFile(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    Files.write(temporaryFile, content);
    syncFile(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(getParent(file));
  }

  /** Replaces {@code file} with a format version, one line for each value, and a checksum. */
  public static void writeValues(Path file, List<String> values) throws IOException {
    replaceFile(file, formatValues(values).getBytes(UTF_8));
  }

  /**
   * Reads a file that {@link #writeValues} wrote.
   *
   * @throws CorruptDataException if the format version or the checksum does not match
   */
  public static List<String> readValues(Path file) throws IOException {
    String content = new String(Files.readAllBytes(file), UTF_8);
    List<String> lines = content.lines().toList();
    if (lines.size() < 2 || !lines.get(0).equals(VERSION_LINE)) {
      throw new CorruptDataException(file + " does not start with '" + VERSION_LINE + "'");
    }
    List<String> values = lines.subList(1, lines.size() - 1);
    if (!content.equals(formatValues(values))) {
      throw new CorruptDataException(file + " has a checksum mismatch");
    }
    return values;
  }

  private static String formatValues(List<String> values) {
    String body = VERSION_LINE + "\n" + String.join("\n", values) + "\n";
    return body + "crc32c " + Hashing.crc32c().hashString(body, UTF_8) + "\n";
  }

  private static void syncPath(Path path, StandardOpenOption mode) throws IOException {
    try (FileChannel channel = FileChannel.open(path, mode)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
