package io.epochlog.connector.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Writes files and reads them through a file source. */
final class FileFixture {
  private final Path directory;
  private final Schema schema;
  private ConnectorOptions options;

  /** Rows as their values joined by vertical bars, and the reader's state after them. */
  record Outcome(List<String> rows, List<SplitError> errors, Map<String, ByteString> offsets) {
    String getErrorMessage() {
      assertThat(errors).hasSize(1);
      return errors.getFirst().message();
    }
  }

  /** Each column is a definition such as {@code "id int64"}. The first is the key. */
  FileFixture(Path directory, String... definitions) {
    this.directory = directory;
    List<Column> columns =
        Arrays.stream(definitions)
            .map(definition -> definition.split(" ", 2))
            .map(parts -> new Column(parts[0], ColumnType.parse(parts[1])))
            .toList();
    schema = new Schema(columns, List.of(columns.getFirst().name()));
    options = ConnectorOptions.create("file", directory).withOption("path", "*");
  }

  FileFixture setOption(String key, String... values) {
    options = options.withOption(key, values);
    return this;
  }

  /** Writes a file that is old enough to count as complete. */
  FileFixture writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    Files.writeString(directory.resolve(name), text);
    Files.setLastModifiedTime(
        directory.resolve(name), FileTime.from(Instant.now().minusSeconds(60)));
    return this;
  }

  /** Gives a file {@code text} and a new change time, and restores its modification time. */
  void rewriteFile(String name, String text) throws IOException {
    Path file = directory.resolve(name);
    FileTime modifiedAt = Files.getLastModifiedTime(file);
    Object changedAt = Files.getAttribute(file, "unix:ctime");
    // The file system's clock advances in ticks.
    while (Files.getAttribute(file, "unix:ctime").equals(changedAt)) {
      Files.setLastModifiedTime(Files.writeString(file, text), modifiedAt);
    }
  }

  /** Resolves the options as the submission of a job does. */
  FileFixture resolveOptions() throws IOException {
    options = ConnectorRegistry.load().getSourceFactory("file").resolveOptions(options);
    return this;
  }

  Schema getSchema() {
    return schema;
  }

  ConnectorOptions getOptions() {
    return options;
  }

  /** Returns the number of rows that one poll appends. */
  int pollOnce(SourceReader reader) {
    RowBatch batch = new RowBatch(schema);
    reader.pollRows(batch, 1000, 1 << 20);
    return batch.getRowCount();
  }

  Source createSource() {
    Source source =
        ConnectorRegistry.load().getSourceFactory("file").createSource(options, schema, 16);
    options.rejectUnknownKeys(List.of());
    return source;
  }

  SourceReader createReader(Map<String, ByteString> offsets) throws IOException {
    Source source = createSource();
    return source.createReader(
        source.discoverSplits().stream()
            .map(
                id ->
                    new Split(id, new VnodeRange(4, 8), offsets.getOrDefault(id, ByteString.EMPTY)))
            .toList());
  }

  /** Polls until {@code maxRowCount} rows are read, or each split has ended or stopped. */
  Outcome pollRows(SourceReader reader, int maxRowCount) {
    RowBatch batch = new RowBatch(schema);
    do {
      reader.pollRows(batch, maxRowCount - batch.getRowCount(), 1 << 20);
    } while (batch.getRowCount() < maxRowCount
        && reader.getUnfinishedSplitCount() > reader.getErrors().size());
    List<String> rows = new ArrayList<>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      List<String> values = new ArrayList<>();
      for (int column = 0; column < schema.getColumnCount(); column++) {
        Object value = batch.getColumn(column).getObject(row);
        values.add(value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : "" + value);
      }
      rows.add(String.join("|", values));
      assertThat(batch.getVnode(row)).isBetween(4, 7);
    }
    return new Outcome(rows, reader.getErrors(), reader.getOffsets());
  }

  Outcome readRows(Map<String, ByteString> offsets, int maxRowCount) throws IOException {
    try (SourceReader reader = createReader(offsets)) {
      return pollRows(reader, maxRowCount);
    }
  }

  Outcome readAll() throws IOException {
    return readRows(Map.of(), Integer.MAX_VALUE);
  }

  /** Reads everything without an error, through a new reader after each {@code stepRowCount}. */
  List<String> readWithRestarts(int stepRowCount) throws IOException {
    List<String> rows = new ArrayList<>();
    Outcome outcome = new Outcome(List.of(), List.of(), Map.of());
    do {
      outcome = readRows(outcome.offsets(), stepRowCount);
      assertThat(outcome.errors()).isEmpty();
      rows.addAll(outcome.rows());
    } while (!outcome.rows().isEmpty());
    return rows;
  }
}
