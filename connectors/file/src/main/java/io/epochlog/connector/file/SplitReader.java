package io.epochlog.connector.file;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.text.FieldNames;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one file from its offset. It holds the file open only while it is being read. */
final class SplitReader {
  private static final Logger LOG = LoggerFactory.getLogger(SplitReader.class);

  /** Bounds the time of a poll in a file of blank lines. */
  private static final int MAX_BLANK_RECORDS_PER_POLL = 100_000;

  private final Split split;
  private final Path file;
  private final FileOptions options;
  private final Schema schema;
  private FileOffset offset;
  private ByteString encodedOffset;
  private @Nullable LineReader lines;
  private @Nullable Supplier<RecordParser> parserFactory;
  private @Nullable RecordParser parser;
  private @Nullable FileVersion openedVersion;
  private @Nullable FileVersion checkedVersion;
  private @Nullable SplitError error;

  SplitReader(Split split, FileOptions options, Schema schema) {
    this.split = split;
    this.options = options;
    this.schema = schema;
    file = options.baseDirectory().resolve(split.id());
    offset = FileOffset.decode(split.offset());
    encodedOffset = split.offset();
  }

  String getId() {
    return split.id();
  }

  ByteString getOffset() {
    return encodedOffset;
  }

  boolean isFinished() {
    return offset.finished();
  }

  @Nullable SplitError getError() {
    return error;
  }

  /**
   * Returns whether a stopped split is worth another attempt. The file must be unchanged since the
   * previous call, because one that is half rewritten would seem to end early.
   *
   * @param idle whether there is time to retry an unreadable file that has not changed
   */
  boolean checkResumption(boolean idle) {
    FileVersion previousVersion = checkedVersion;
    checkedVersion = FileVersion.readVersion(file);
    if (!Objects.equals(checkedVersion, previousVersion)) {
      return false;
    }
    if (!Objects.equals(checkedVersion, openedVersion)) {
      error = null;
      return true;
    }
    return idle && !requireNonNull(error).inputRejected();
  }

  /** Appends rows until {@code output} reaches a limit, the file ends, or a record is refused. */
  void readRows(RowBatch output, int rowCountLimit, long valueBytesLimit) {
    int initialRowCount = output.getRowCount();
    boolean finished = false;
    error = null;
    try {
      finished = appendRows(output, rowCountLimit, valueBytesLimit);
    } catch (InputException | InvalidValueException e) {
      long lineNumber = lines == null ? offset.lineCount() + 1 : lines.getRecordLineNumber();
      error = new SplitError("%s, line %d: %s".formatted(file, lineNumber, e.getMessage()), true);
    } catch (IOException e) {
      error = new SplitError("cannot read %s: %s".formatted(file, describeFailure(e)), false);
    }
    saveOffset(output.getRowCount() > initialRowCount, finished);
    if (finished || error != null) {
      closeFile();
    } else if (requireNonNull(lines).shrinkBuffer()) {
      // The parser's buffers have grown too, and a worker has one open file for each actor.
      parser = null;
    }
  }

  void closeFile() {
    try {
      if (lines != null) {
        lines.close();
      }
    } catch (IOException e) {
      LOG.debug("closing {} failed", file, e);
    }
    lines = null;
    parserFactory = null;
    parser = null;
  }

  /** Returns whether the file has ended. */
  private boolean appendRows(RowBatch output, int rowCountLimit, long valueBytesLimit)
      throws IOException {
    LineReader input = lines == null ? openFile() : lines;
    RecordParser records = parser == null ? requireNonNull(parserFactory).get() : parser;
    parser = records;
    int blankCount = 0;
    while (output.getRowCount() < rowCountLimit
        && output.getValueBytes() < valueBytesLimit
        && blankCount < MAX_BLANK_RECORDS_PER_POLL) {
      RowBuilder row = output.beginRow();
      switch (records.parseRecord(row)) {
        case ROW -> row.endRow(Operation.INSERT, split.vnodes());
        case BLANK -> blankCount++;
        case END_OF_FILE -> {
          return true;
        }
      }
      input.markConsumed();
    }
    return false;
  }

  private LineReader openFile() throws IOException {
    openedVersion = FileVersion.readVersion(file);
    LineReader input = new LineReader(file, options.encoding());
    lines = input;
    input.seekOffset(offset);
    parserFactory =
        switch (options.getFormat(file)) {
          case JSONL -> () -> new JsonLinesParser(input, schema, options);
          case CSV ->
              CsvHeader.findHeader(file, options, new FieldNames(schema))
                  .<Supplier<RecordParser>>map(
                      header -> () -> new CsvParser(input, schema, options, header))
                  .orElse(() -> _ -> RecordParser.Result.END_OF_FILE);
        };
    return input;
  }

  /** The offset moves only with rows, so a header stays editable until a row under it is saved. */
  private void saveOffset(boolean appendedRows, boolean finished) {
    if (lines != null && (appendedRows || finished)) {
      offset = lines.getOffset(finished);
      encodedOffset = offset.encode();
    }
  }

  private static String describeFailure(IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ -> "no such file; every worker needs it at this path";
      case AccessDeniedException _ -> "permission denied";
      default -> String.valueOf(failure.getMessage());
    };
  }
}
