package io.epochlog.connector.file;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.SharedKeyFinder;
import io.epochlog.client.connector.SharedKeyFinder.GroupPair;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/** Reads files, and finds a key that is in two of them. */
final class FileKeyCheck {
  private static final int POLL_ROW_COUNT = 4096;
  private static final long POLL_BYTES = 1 << 20;

  private final Source source;
  private final Schema schema;
  private final List<String> files;
  private final SharedKeyFinder keys;

  private final SortedMap<Integer, String> errorsByFileIndex = new ConcurrentSkipListMap<>();

  private FileKeyCheck(Source source, Schema schema, List<String> files, SharedKeyFinder keys) {
    this.source = source;
    this.schema = schema;
    this.files = files;
    this.keys = keys;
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
    try (SharedKeyFinder keys = new SharedKeyFinder(schema)) {
      FileKeyCheck check = new FileKeyCheck(source, schema, files, keys);
      IntStream.range(0, files.size()).parallel().forEach(check::addKeys);
      Collection<GroupPair> conflicts =
          keys.findKeys(
                  (lower, higher) ->
                      !acceptedFiles.containsAll(List.of(files.get(lower), files.get(higher))),
                  1)
              .values();
      if (!conflicts.isEmpty()) {
        GroupPair pair = conflicts.iterator().next();
        return Optional.of(
            "files %s and %s have rows of the same key; put all rows of a key in one file"
                .formatted(files.get(pair.lowerIndex()), files.get(pair.higherIndex())));
      }
      // A job resumes a corrected file without any command.
      return check.errorsByFileIndex.values().stream()
          .findFirst()
          .map(
              error ->
                  "the keys of all files must be compared first, but one cannot be read to its end: "
                      + error);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void addKeys(int fileIndex) {
    RowBatch rows = new RowBatch(schema);
    Split split = new Split(files.get(fileIndex), new VnodeRange(0, 1), ByteString.EMPTY);
    try (SourceReader reader = source.createReader(List.of(split))) {
      while (reader.getUnfinishedSplitCount() > 0 && reader.getErrors().isEmpty()) {
        rows.clear();
        reader.pollRows(rows, POLL_ROW_COUNT, POLL_BYTES);
        for (int row = 0; row < rows.getRowCount(); row++) {
          keys.addKey(rows, row, fileIndex);
        }
      }
      reader.getErrors().forEach(error -> errorsByFileIndex.put(fileIndex, error.message()));
    }
  }
}
