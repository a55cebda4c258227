package io.epochlog.connector.file;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.file.FileConventions.ScanRequiredException;
import io.epochlog.connector.file.FileOffset.Position;
import io.epochlog.connector.file.RecordParser.Result;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one file from its offset. It holds the file open only while it is being read. */
final class SplitReader {
  /** Why a call of {@link #readRows} returned. */
  enum Outcome {
    /** It reached a limit of the poll. Only then may the file stay open. */
    MORE_AVAILABLE,
    /** It met an error, or the end of a file that may still be growing. */
    STOPPED,
    FINISHED
  }

  private static final Logger LOG = LoggerFactory.getLogger(SplitReader.class);

  /** Bounds the time of a poll in a file of blank lines. */
  private static final int MAX_BLANK_RECORDS_PER_POLL = 100_000;

  /** Bounds the time of a poll that verifies the saved input. */
  private static final long MAX_VERIFIED_BYTES_PER_POLL = 8 << 20;

  private final Split split;
  private final Path file;
  private final FileOptions options;
  private final Schema schema;
  private final ReaderMemory memory;
  private final ChangeDetector changes;
  private final ScanCheckpoints checkpoints;
  private FileOffset offset;
  private ByteString encodedOffset;

  /** The conventions of the appended rows, and of scans since the last error. */
  private int conventionFlags;

  private FileConventions conventions = new FileConventions(0);

  /** While a scan runs, {@link #input} belongs to it. */
  private @Nullable ConventionScan scan;

  /** Whether {@link #input} reads the saved input of a modified file again, to compare it. */
  private boolean isVerifying;

  /** Whether {@link #error} ends when the file's writer closes it. */
  private boolean awaitsClose;

  private boolean wasOpened;
  private long scanCauseLineNumber;
  private @Nullable OpenFile input;
  private @Nullable SplitError error;

  SplitReader(Split split, FileOptions options, Schema schema, ReaderMemory memory) {
    this.split = split;
    this.options = options;
    this.schema = schema;
    this.memory = memory;
    file = options.baseDirectory().resolve(split.id());
    changes = new ChangeDetector(file, options, options.fileSizes().get(split.id()));
    offset = FileOffset.decode(split.offset()).withInferredSize(options.encoding());
    encodedOffset = split.offset();
    checkpoints = new ScanCheckpoints(split.offset(), options, schema);
    conventionFlags = offset.conventions();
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

  boolean hasChangedAfterEnd() {
    return changes.hasChangedAfterEnd(offset);
  }

  @Nullable SplitError getError() {
    return error;
  }

  /**
   * Returns whether a stopped split is worth another attempt.
   *
   * @param idle whether there is time to retry an unreadable file that has not changed
   */
  boolean checkResumption(boolean idle) {
    if (error == null) {
      return changes.isWaitOver();
    }
    if (!changes.checkStable()) {
      return false;
    }
    if (offset.isUnverified() ? changes.mayHaveChangedSinceOpen() : changes.hasChangedSinceOpen()) {
      error = null;
      return true;
    }
    return awaitsClose ? !WriterProbe.isOpenForWriting(file) : idle && !error.inputRejected();
  }

  /** Appends rows until {@code output} reaches a limit, the file ends, or a record is refused. */
  Outcome readRows(RowBatch output, int rowCountLimit, long valueBytesLimit) {
    error = null;
    awaitsClose = false;
    if (offset.finished() && !hasChangedAfterEnd()) {
      closeFile();
      return Outcome.FINISHED;
    }
    Outcome outcome = Outcome.MORE_AVAILABLE;
    try {
      if (scan == null || continueScan(scan, output)) {
        OpenFile records = prepareInput();
        if (records != null) {
          outcome = readRecords(records, output, rowCountLimit, valueBytesLimit);
        } else if (offset.finished() && !isVerifying) {
          outcome = Outcome.FINISHED;
        }
      }
    } catch (ReaderMemory.ExhaustedException e) {
      closeFile();
    } catch (FileChangedException e) {
      if (verifyInFormerEncodings()) {
        outcome = Outcome.FINISHED;
      } else {
        error = createRejection(e.getLineNumber(), e);
      }
    } catch (InputException e) {
      error = createRejection(offset.position().lineCount() + 1, e);
    } catch (IOException e) {
      error = describeFailure(e);
    }
    if (error != null) {
      outcome = Outcome.STOPPED;
      scan = null;
      conventionFlags = offset.conventions();
      checkpoints.clearScans();
      if (encodedOffset.size() > FileOffset.ENCODED_BYTES) {
        setOffset(offset);
      }
    }
    if (outcome != Outcome.MORE_AVAILABLE) {
      closeFile();
    } else if (input != null) {
      input.shrinkBuffers();
    }
    return outcome;
  }

  /** Returns whether a scan or a verification precedes the next row. */
  boolean isPreparing() {
    return scan != null || isVerifying;
  }

  void closeFile() {
    try {
      if (input != null) {
        input.close();
      }
    } catch (IOException e) {
      LOG.debug("closing {} failed", file, e);
    }
    input = null;
    isVerifying = false;
  }

  /** Returns whether a finished file only seemed changed, and then records its present time. */
  private boolean verifyInFormerEncodings() {
    FileVersion version = FileVersion.readVersion(file);
    boolean isIntact =
        offset.finished()
            && !options.formerEncodings().isEmpty()
            && version != null
            && version.sizeBytes() == offset.fileSizeBytes()
            && FileIdentity.hasSavedInput(file, options, offset.position());
    if (isIntact) {
      setOffset(offset.withModifiedNanos(requireNonNull(version).getModifiedNanos()));
    }
    return isIntact;
  }

  /** Returns whether the scan has ended with one convention. */
  private boolean continueScan(ConventionScan current, RowBatch scratch) throws IOException {
    if (input == null) {
      input = new OpenFile(file, options, schema, current, memory);
      input.getLines().seekPosition(current.getPosition());
    }
    boolean isComplete = current.runStep(input, scratch);
    checkpoints.recordScan(current, offset);
    setOffset(offset);
    if (!isComplete) {
      return false;
    }
    closeFile();
    scan = null;
    try {
      conventionFlags = current.addResult(conventionFlags);
      return true;
    } catch (InputException e) {
      rejectRecord(scanCauseLineNumber, e);
      return false;
    }
  }

  /**
   * Returns the file at the offset, or null while its saved input is being verified, and if that
   * has shown that it is still finished.
   */
  private @Nullable OpenFile prepareInput() throws IOException {
    if (input == null) {
      openAtOffset();
    }
    if (isVerifying) {
      LineReader lines = requireNonNull(input).getLines();
      FileVersion version = requireNonNull(lines.getVersion());
      if (lines.verifyPrefix(offset.position(), MAX_VERIFIED_BYTES_PER_POLL)) {
        checkpoints.clearScans();
        setOffset(offset.withModifiedNanos(version.getModifiedNanos()));
        closeFile();
        // A finished file need not fit the job's present options.
        if (!offset.finished() || version.sizeBytes() != offset.fileSizeBytes()) {
          openAtOffset();
        }
      } else {
        checkpoints.recordVerification(offset, version, lines.getPosition());
        setOffset(offset);
      }
    }
    return isVerifying ? null : input;
  }

  /** Opens the file at the offset or, if it has been modified, starts its verification. */
  private void openAtOffset() throws IOException {
    long sizeBytes = changes.recordOpen();
    // The change time counts only here and at the end, so a repeated chmod costs at most two
    // passes.
    if (!wasOpened && offset.hasOtherChangeTime(file)) {
      setOffset(offset.requireVerification());
    }
    wasOpened = true;
    long changedNanos = FileVersion.readChangedNanos(file);
    conventions = new FileConventions(conventionFlags);
    input = new OpenFile(file, options, schema, conventions, memory);
    LineReader lines = input.getLines();
    lines.seekPosition(offset.position());
    changes.checkSize(offset, sizeBytes);
    lines.endSavedLine();
    FileVersion version = lines.getVersion();
    if (version != null && offset.needsVerification(version)) {
      closeFile();
      input = new OpenFile(file, options, schema, conventions, memory);
      FileVersion verified = input.getLines().getVersion();
      if (verified == null) {
        throw new NoSuchFileException(file.toString());
      }
      Position start = checkpoints.getVerifiedPosition(offset, verified);
      input.getLines().seekPosition(start);
      if (start.byteCount() == 0) {
        setOffset(offset.requireVerification().withChangedNanos(changedNanos));
      }
      isVerifying = true;
      return;
    }
    boolean startsInput = offset.position().byteCount() == 0 || offset.changedNanos() == 0;
    setOffset(
        offset
            .withFileSize(sizeBytes)
            .withChangedNanos(startsInput ? changedNanos : offset.changedNanos())
            .withModifiedNanos(version == null ? 0 : version.getModifiedNanos()));
  }

  private Outcome readRecords(
      OpenFile records, RowBatch output, int rowCountLimit, long valueBytesLimit)
      throws IOException {
    LineReader lines = records.getLines();
    try {
      return appendRows(records, output, rowCountLimit, valueBytesLimit);
    } catch (ScanRequiredException e) {
      scan = checkpoints.resumeScan(e.getConvention(), offset);
      scanCauseLineNumber = lines.getRecordLineNumber();
      closeFile();
      return Outcome.MORE_AVAILABLE;
    } catch (InputException | InvalidValueException e) {
      if (!lines.lacksLineBreak() || changes.checkComplete(/* mayEndInRecord= */ true)) {
        rejectRecord(lines.getRecordLineNumber(), e);
      }
      return Outcome.STOPPED;
    }
  }

  private Outcome appendRows(
      OpenFile records, RowBatch output, int rowCountLimit, long valueBytesLimit)
      throws IOException {
    LineReader lines = records.getLines();
    RecordParser parser = records.getParser();
    int initialRowCount = output.getRowCount();
    int blankCount = 0;
    boolean finished = false;
    int savedFlags = offset.conventions();
    try {
      while (output.getRowCount() < rowCountLimit
          && output.getValueBytes() < valueBytesLimit
          && blankCount < MAX_BLANK_RECORDS_PER_POLL) {
        RowBuilder row = output.beginRow();
        Result result = parser.parseRecord(row);
        if (lines.lacksLineBreak() && parser.acceptsPartialRecord() && !checkLastRecord(lines)) {
          return Outcome.STOPPED;
        }
        switch (result) {
          case ROW -> {
            if (lines.lacksLineBreak()) {
              lines.checkFinalByte();
            }
            row.endRow(Operation.INSERT, split.vnodes());
            split.shiftVnodes(output, output.getRowCount() - 1);
          }
          case BLANK -> blankCount++;
          case END_OF_FILE -> {
            finished = changes.checkComplete(/* mayEndInRecord= */ false);
            return finished ? Outcome.FINISHED : Outcome.STOPPED;
          }
        }
        lines.markConsumed();
        savedFlags = conventions.getFlags();
        conventionFlags = savedFlags;
      }
      return Outcome.MORE_AVAILABLE;
    } finally {
      if (output.getRowCount() > initialRowCount || finished) {
        checkpoints.clearScans();
      }
      // The offset moves only with rows, so a header stays editable until a row under it is saved.
      boolean hasRows = output.getRowCount() > initialRowCount || offset.position().lineCount() > 0;
      Position position = hasRows ? lines.getPosition() : Position.START;
      setOffset(
          new FileOffset(
              position,
              finished,
              offset.fileSizeBytes(),
              false,
              savedFlags,
              offset.modifiedNanos(),
              offset.changedNanos()));
      if (finished && offset.hasOtherChangeTime(file)) {
        setOffset(offset.requireVerification());
      }
    }
  }

  /** Returns whether the current record, which lacks a line break, counts as complete. */
  private boolean checkLastRecord(LineReader lines) {
    if (!changes.checkComplete(/* mayEndInRecord= */ true)) {
      return false;
    }
    awaitsClose = WriterProbe.isOpenForWriting(file);
    if (awaitsClose) {
      error =
          createRejection(
              lines.getRecordLineNumber(),
              new InputException(
                  "the record may be partial, because it has no line break and a program has the file open for writing; let that program close it"));
    }
    // The writer may have finished between the last read and the probe.
    return !awaitsClose && !changes.hasChangedSinceOpen();
  }

  private void rejectRecord(long lineNumber, RuntimeException cause) {
    error = createRejection(lineNumber, cause);
    setOffset(offset.withRejection());
  }

  private SplitError createRejection(long lineNumber, Exception cause) {
    String message = "%s, line %d: %s".formatted(file, lineNumber, cause.getMessage());
    if (!offset.position().hasDigest() && message.contains("the value is ambiguous")) {
      message +=
          "; an earlier release saved the lines before it by its defaults, date_order: dmy for dates with dots and quoted_nulls: false";
    }
    return new SplitError(message, true);
  }

  private void setOffset(FileOffset newOffset) {
    offset = newOffset;
    encodedOffset = checkpoints.encodeOffset(newOffset);
  }

  private SplitError describeFailure(IOException failure) {
    if (input != null && !offset.rejected() && changes.hasGrown(offset)) {
      FileChangedException growth = changes.createGrowthError(offset, offset.fileSizeBytes());
      return createRejection(growth.getLineNumber(), growth);
    }
    String reason =
        switch (failure) {
          case NoSuchFileException _ -> "no such file; every worker needs it at this path";
          case AccessDeniedException _ -> "permission denied";
          default -> String.valueOf(failure.getMessage());
        };
    return new SplitError("cannot read %s: %s".formatted(file, reason), false);
  }
}
