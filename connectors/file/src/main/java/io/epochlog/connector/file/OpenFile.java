package io.epochlog.connector.file;

import io.epochlog.connector.text.Conventions;
import io.epochlog.core.schema.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The lines of a file, and a parser that is created again after it has failed or grown. */
final class OpenFile implements Closeable {
  private final Path file;
  private final FileOptions options;
  private final Schema schema;
  private final Conventions conventions;
  private final ReaderMemory memory;
  private final LineReader lines;
  private @Nullable CsvHeader header;
  private @Nullable RecordParser parser;

  OpenFile(
      Path file, FileOptions options, Schema schema, Conventions conventions, ReaderMemory memory)
      throws IOException {
    this.file = file;
    this.options = options;
    this.schema = schema;
    this.conventions = new Conventions.DeclaredConventions(conventions, options.hexBytes());
    this.memory = memory;
    lines = new LineReader(file, options.encoding(), memory);
  }

  LineReader getLines() {
    return lines;
  }

  /** Returns the parser. Creating one moves the lines past a header that lies ahead. */
  RecordParser getParser() throws IOException {
    if (parser == null) {
      if (lines.getConsumedByteCount() == 0) {
        lines.validateByteOrderMark();
      }
      parser =
          switch (options.getFormat(file)) {
            case JSONL -> new JsonLinesParser(lines, schema, options, conventions);
            case CSV -> createCsvParser();
          };
    }
    return parser;
  }

  void discardParser() {
    parser = null;
  }

  /** Frees the buffers that a large record has grown. */
  void shrinkBuffers() {
    if (lines.shrinkBuffer()) {
      parser = null;
    }
    memory.shrinkReservation();
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  private RecordParser createCsvParser() throws IOException {
    if (header == null) {
      header = CsvHeader.findHeader(file, options, schema, memory).orElse(null);
    }
    return header == null
        ? _ -> RecordParser.Result.END_OF_FILE
        : new CsvParser(lines, schema, options, header, conventions);
  }
}
