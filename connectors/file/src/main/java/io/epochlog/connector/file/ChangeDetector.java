package io.epochlog.connector.file;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a file is complete, and whether it is still the one that was submitted. */
final class ChangeDetector {
  /** How long a file must be unchanged before its end counts as the end of the input. */
  private static final Duration END_DELAY = Duration.ofSeconds(2);

  /** The same for a last record without a line break, which is how a buffered writer pauses. */
  private static final Duration PARTIAL_RECORD_DELAY = Duration.ofSeconds(10);

  /** Bounds the time that a poll spends to number the line in an error. */
  private static final long MAX_COUNTED_BYTES = 8 << 20;

  private static final String ADVICE =
      "files must be complete at submission: once this one is, run epochlog job update with the job file";

  private final Path file;
  private final FileOptions options;
  private final Charset encoding;
  private final long submittedSizeBytes;
  private @Nullable FileVersion openedVersion;
  private long firstOpenedNanos;
  private long openedChangeNanos;
  private @Nullable FileVersion checkedVersion;

  /** The last version that is known to hold the rows that were read. */
  private @Nullable FileVersion finishedVersion;

  private Duration awaitedAge = Duration.ZERO;

  /** Creates a detector. {@code submittedSizeBytes} is null if the job does not record it. */
  ChangeDetector(Path file, FileOptions options, @Nullable Long submittedSizeBytes) {
    this.file = file;
    this.options = options;
    this.encoding = options.encoding();
    this.submittedSizeBytes =
        Objects.requireNonNullElse(submittedSizeBytes, FileOffset.UNKNOWN_SIZE);
  }

  /** Records the version that is about to be opened, and returns its size. */
  long recordOpen() {
    openedChangeNanos = FileVersion.readChangedNanos(file);
    FileVersion version = FileVersion.readVersion(file);
    if (!Objects.equals(version, openedVersion)) {
      openedVersion = version;
      firstOpenedNanos = System.nanoTime();
    }
    return version == null ? FileOffset.UNKNOWN_SIZE : version.sizeBytes();
  }

  boolean hasChangedSinceOpen() {
    return !Objects.equals(FileVersion.readVersion(file), openedVersion);
  }

  /** Like {@link #hasChangedSinceOpen}, but also true for a correction that restores the time. */
  boolean mayHaveChangedSinceOpen() {
    return hasChangedSinceOpen() || FileVersion.readChangedNanos(file) != openedChangeNanos;
  }

  /** Returns whether the file is unchanged since the previous call, and so not half rewritten. */
  boolean checkStable() {
    FileVersion previousVersion = checkedVersion;
    checkedVersion = FileVersion.readVersion(file);
    return Objects.equals(checkedVersion, previousVersion);
  }

  /** Returns whether the open file is old enough. If it is not, await {@link #isWaitOver}. */
  boolean checkComplete(boolean mayEndInRecord) {
    awaitedAge = mayEndInRecord ? PARTIAL_RECORD_DELAY : END_DELAY;
    return hasAwaitedAge();
  }

  boolean isWaitOver() {
    return hasAwaitedAge() || hasChangedSinceOpen();
  }

  boolean hasGrown(FileOffset offset) {
    FileVersion version = FileVersion.readVersion(file);
    return version != null
        && offset.fileSizeBytes() != FileOffset.UNKNOWN_SIZE
        && version.sizeBytes() > offset.fileSizeBytes();
  }

  /** Returns whether a file that was read to its end may differ now. A deleted one does not. */
  boolean hasChangedAfterEnd(FileOffset offset) {
    FileVersion version = FileVersion.readVersion(file);
    if (version == null) {
      return false;
    }
    if (offset.fileSizeBytes() == FileOffset.UNKNOWN_SIZE) {
      // Only reading from the offset shows whether it is still the end, and records the size.
      return Files.isReadable(file);
    }
    if (version.sizeBytes() != offset.fileSizeBytes()) {
      return true;
    }
    if (offset.needsVerification(version)) {
      return Files.isReadable(file);
    }
    // In another encoding the checksum costs a pass over the file, too much for each recovery.
    boolean needsChecksum =
        finishedVersion == null
            ? encoding.equals(StandardCharsets.UTF_8)
            : !version.equals(finishedVersion);
    if (needsChecksum && FileIdentity.findEncoding(file, options, offset.position()).isEmpty()) {
      return Files.isReadable(file);
    }
    finishedVersion = version;
    return false;
  }

  /** Throws if {@code sizeBytes} shows a change other than the correction of a rejected record. */
  void checkSize(FileOffset offset, long sizeBytes) throws FileChangedException {
    long expectedBytes =
        offset.fileSizeBytes() == FileOffset.UNKNOWN_SIZE
            ? submittedSizeBytes
            : offset.fileSizeBytes();
    if (offset.rejected()
        || expectedBytes == FileOffset.UNKNOWN_SIZE
        || sizeBytes == expectedBytes
        || sizeBytes == submittedSizeBytes) {
      return;
    }
    throw sizeBytes > expectedBytes
        ? createGrowthError(offset, expectedBytes)
        : new FileChangedException(
            offset.position().lineCount() + 1,
            "the file has changed: it is shorter than its %d bytes, so its last row may be partial; %s"
                .formatted(expectedBytes, ADVICE));
  }

  /** Returns the error that names the line in which the file ended at {@code formerSizeBytes}. */
  FileChangedException createGrowthError(FileOffset offset, long formerSizeBytes) {
    long savedLineCount = offset.position().lineCount();
    long lineNumber = offset.finished() ? savedLineCount : countLines(formerSizeBytes);
    return new FileChangedException(
        lineNumber > 0 ? lineNumber : savedLineCount + 1,
        "the file has changed: it grew beyond %d bytes, so the %srow %s may be partial; %s"
            .formatted(
                formerSizeBytes,
                offset.finished() ? "saved " : "",
                lineNumber > 0 ? "in this line" : "at that byte",
                ADVICE));
  }

  /** Returns the number of lines in the first {@code byteCount} bytes, or 0 if it is unknown. */
  private long countLines(long byteCount) {
    if (byteCount > MAX_COUNTED_BYTES) {
      return 0;
    }
    try (Stream<String> lines =
        MoreFiles.asByteSource(file).slice(0, byteCount).asCharSource(encoding).lines()) {
      return lines.count();
    } catch (IOException | UncheckedIOException e) {
      return 0;
    }
  }

  /** The time since the first open serves if the file server's clock is ahead. */
  private boolean hasAwaitedAge() {
    return openedVersion == null
        || System.nanoTime() - firstOpenedNanos >= awaitedAge.toNanos()
        || openedVersion.modifiedAt().toInstant().isBefore(Instant.now().minus(awaitedAge));
  }
}
