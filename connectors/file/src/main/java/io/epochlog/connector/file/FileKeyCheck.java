package io.epochlog.connector.file;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/**
 * Reads files, and finds a key that is in two of them. The keys' 128-bit digests are partitioned
 * into temporary files, so that the heap holds one partition at a time.
 */
final class FileKeyCheck {
  private static final int PARTITION_COUNT = 512;
  private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;
  private static final int POLL_ROW_COUNT = 4096;
  private static final long POLL_BYTES = 1 << 20;

  private final Source source;
  private final Schema schema;
  private final List<String> files;
  private final Set<String> acceptedFiles;
  private final List<OutputStream> partitions = new ArrayList<>();

  private final SortedMap<Integer, String> errorsByFileIndex = new ConcurrentSkipListMap<>();

  private FileKeyCheck(
      Source source, Schema schema, List<String> files, Set<String> acceptedFiles) {
    this.source = source;
    this.schema = schema;
    this.files = files;
    this.acceptedFiles = acceptedFiles;
  }

  /**
   * Names two of {@code files}, which are splits of {@code source}, that have a common key, or one
   * that has an error.
   *
   * @param acceptedFiles those that may have common keys among themselves
   */
  static Optional<String> findSharedKey(
      Source source, Schema schema, List<String> files, Set<String> acceptedFiles)
      throws IOException {
    if (files.size() < 2) {
      return Optional.empty();
    }
    Path directory = Files.createTempDirectory("epochlog-keys-");
    try {
      FileKeyCheck check = new FileKeyCheck(source, schema, files, acceptedFiles);
      List<Path> paths =
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> directory.resolve(Integer.toString(index)))
              .toList();
      check.writePartitions(paths);
      for (Path path : paths) {
        Optional<String> conflict = check.findConflict(path);
        if (conflict.isPresent()) {
          return conflict;
        }
      }
      // A job resumes a corrected file without any command.
      return check.errorsByFileIndex.values().stream()
          .findFirst()
          .map(
              error ->
                  "the keys of all files must be compared first, but one cannot be read to its end: "
                      + error);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void writePartitions(List<Path> paths) throws IOException {
    try (Closer closer = Closer.create()) {
      for (Path path : paths) {
        partitions.add(closer.register(new BufferedOutputStream(Files.newOutputStream(path))));
      }
      IntStream.range(0, files.size()).parallel().forEach(this::writeDigests);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void writeDigests(int fileIndex) {
    KeyHasher hasher = new KeyHasher(schema);
    RowBatch rows = new RowBatch(schema);
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES);
    Split split = new Split(files.get(fileIndex), new VnodeRange(0, 1), ByteString.EMPTY);
    try (SourceReader reader = source.createReader(List.of(split))) {
      while (reader.getUnfinishedSplitCount() > 0 && reader.getErrors().isEmpty()) {
        rows.clear();
        reader.pollRows(rows, POLL_ROW_COUNT, POLL_BYTES);
        for (int row = 0; row < rows.getRowCount(); row++) {
          long hash = hasher.computeHash(rows, row);
          entry
              .clear()
              .putLong(hash)
              .putLong(hasher.computeSecondHash(rows, row))
              .putInt(fileIndex);
          partitions.get(Math.floorMod(hash, PARTITION_COUNT)).write(entry.array());
        }
      }
      reader.getErrors().forEach(error -> errorsByFileIndex.put(fileIndex, error.message()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<String> findConflict(Path path) throws IOException {
    Map<UUID, Integer> fileIndexesByDigest = new HashMap<>();
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      for (long count = Files.size(path) / ENTRY_BYTES; count > 0; count--) {
        UUID digest = new UUID(input.readLong(), input.readLong());
        int fileIndex = input.readInt();
        Integer otherIndex = fileIndexesByDigest.putIfAbsent(digest, fileIndex);
        if (otherIndex != null
            && otherIndex != fileIndex
            && !acceptedFiles.containsAll(List.of(files.get(otherIndex), files.get(fileIndex)))) {
          return Optional.of(
              "files %s and %s have rows of the same key; put all rows of a key in one file"
                  .formatted(
                      files.get(Math.min(otherIndex, fileIndex)),
                      files.get(Math.max(otherIndex, fileIndex))));
        }
      }
    }
    return Optional.empty();
  }
}
