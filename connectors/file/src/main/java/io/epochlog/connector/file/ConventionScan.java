package io.epochlog.connector.file;

import com.google.protobuf.ByteString;
import io.epochlog.connector.file.FileOffset.Position;
import io.epochlog.connector.text.Convention;
import io.epochlog.connector.text.Conventions;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.RowBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole file for the values that show one convention or its opposite, so that no ambiguous
 * value is saved by a convention that a later line contradicts.
 */
final class ConventionScan implements Conventions {
  /** The position, two line numbers and two flags. */
  static final int STATE_BYTES = 46;

  /** These bound the time of a poll. */
  private static final int MAX_RECORDS_PER_STEP = 2000;

  private static final int MAX_BYTES_PER_STEP = 1 << 20;

  private final Convention subject;
  private final Map<Convention, Long> firstLineNumbers = new EnumMap<>(Convention.class);

  /** The usual readings of the ambiguous values. With both, no default applies. */
  private final Set<Convention> candidates = EnumSet.noneOf(Convention.class);

  /** The first record that was not read whole. It may hide a convention, as may the rest. */
  private @Nullable String firstFailure;

  private long lineNumber;
  private Position position = Position.START;

  ConventionScan(Convention subject) {
    this.subject = subject;
  }

  /** Scans some records, and returns whether the scan is complete. No row joins {@code scratch}. */
  boolean runStep(OpenFile input, RowBatch scratch) throws IOException {
    try {
      return scanRecords(input, scratch);
    } finally {
      position = input.getLines().getPosition();
    }
  }

  Convention getSubject() {
    return subject;
  }

  /** Returns nothing after a failure, which a later scan then meets again. */
  Optional<ByteString> encodeState() {
    ByteBuffer bytes = ByteBuffer.allocate(STATE_BYTES);
    position.writePosition(bytes);
    for (Convention convention : List.of(subject, subject.getOpposite())) {
      bytes.putLong(firstLineNumbers.getOrDefault(convention, 0L));
      bytes.put((byte) (candidates.contains(convention) ? 1 : 0));
    }
    return firstFailure == null ? Optional.of(ByteString.copyFrom(bytes.flip())) : Optional.empty();
  }

  /** Continues from a result of {@link #encodeState} for the same subject. */
  void restoreState(ByteString state) {
    ByteBuffer bytes = state.asReadOnlyByteBuffer();
    position = Position.readPosition(bytes);
    for (Convention convention : List.of(subject, subject.getOpposite())) {
      long firstLineNumber = bytes.getLong();
      if (firstLineNumber > 0) {
        firstLineNumbers.put(convention, firstLineNumber);
      }
      if (bytes.get() != 0) {
        candidates.add(convention);
      }
    }
  }

  /** Returns where the scan continues. */
  Position getPosition() {
    return position;
  }

  private boolean scanRecords(OpenFile input, RowBatch scratch) throws IOException {
    LineReader lines = input.getLines();
    long byteLimit = lines.getConsumedByteCount() + MAX_BYTES_PER_STEP;
    for (int count = 0;
        count < MAX_RECORDS_PER_STEP && lines.getConsumedByteCount() < byteLimit;
        count++) {
      lineNumber = lines.getRecordLineNumber();
      try {
        RecordParser parser = input.getParser();
        lineNumber = lines.getRecordLineNumber();
        parser.scanRecord(scratch.beginRow());
      } catch (InputException | InvalidValueException e) {
        if (firstFailure == null) {
          firstFailure = "line %d cannot be read: %s".formatted(lineNumber, e.getMessage());
        }
        input.discardParser();
      }
      lines.markConsumed();
      if (lines.getRecordLineNumber() == lineNumber || firstLineNumbers.size() > 1) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns {@code flags} of {@link FileConventions} with the result of the complete scan.
   *
   * @throws InputException if the file shows or suggests both conventions, or may hide one
   */
  int addResult(int flags) {
    Convention opposite = subject.getOpposite();
    if (firstLineNumbers.size() > 1) {
      throw new InputException(
          "a value is ambiguous, because line %d is written with %s and line %d with %s; %s, and correct the values that differ"
              .formatted(
                  firstLineNumbers.get(subject),
                  subject.getDescription(),
                  firstLineNumbers.get(opposite),
                  opposite.getDescription(),
                  subject.getOptionAdvice()));
    }
    if (firstLineNumbers.isEmpty() && candidates.containsAll(Set.of(subject, opposite))) {
      throw subject.createAmbiguityError();
    }
    if (firstLineNumbers.isEmpty() && firstFailure != null) {
      throw new InputException(
          "a value is ambiguous, and no readable line decides it; %s, or correct the file, in which %s"
              .formatted(subject.getOptionAdvice(), firstFailure));
    }
    FileConventions result = new FileConventions(flags | FileConventions.getScanFlag(subject));
    firstLineNumbers.keySet().forEach(result::recordConvention);
    return result.getFlags();
  }

  @Override
  public boolean isRecorded(Convention convention) {
    return convention.isDateOrder() != subject.isDateOrder()
        || firstLineNumbers.containsKey(convention);
  }

  @Override
  public void recordConvention(Convention convention) {
    if (!isRecorded(convention)) {
      firstLineNumbers.put(convention, lineNumber);
    }
  }

  @Override
  public Optional<Convention> resolveAmbiguity(Convention candidate) {
    candidates.add(candidate);
    return Optional.of(candidate);
  }
}
