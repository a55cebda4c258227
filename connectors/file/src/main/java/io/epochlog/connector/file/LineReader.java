package io.epochlog.connector.file;

import com.google.common.base.Utf8;
import com.google.common.io.CharSource;
import io.epochlog.connector.file.FileOffset.Position;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file as UTF-8 lines that end in LF, CRLF or CR. The lines since {@link #markConsumed}
 * form the current record, and {@link #getPosition} is the position before them.
 */
final class LineReader implements Closeable {
  private static final int READ_BYTES = 128 << 10;
  private static final int FINGERPRINT_BYTES = 1024;
  private static final int MAX_RETAINED_BYTES = 2 * (FINGERPRINT_BYTES + READ_BYTES);

  /** The size of record that {@link ReaderMemory#BASE_BYTES} covers. */
  private static final int SMALL_RECORD_BYTES = 8 << 10;

  /** It is odd, so a change of one block's checksum always changes the digest. */
  private static final long DIGEST_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private static final byte END_OF_FILE_MARK = 0x1a;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final Path file;
  private final Charset encoding;
  private final ReaderMemory memory;
  private final @Nullable FileVersion version;
  private final InputStream input;

  /** The first bytes of the file, up to {@link #FINGERPRINT_BYTES}. */
  private byte[] head = new byte[0];

  /** Also holds up to {@link #FINGERPRINT_BYTES} before {@link #mark}. */
  private byte[] buffer = new byte[FINGERPRINT_BYTES + READ_BYTES];

  private long bufferOffset;
  private int mark;
  private int lineStart;
  private int lineEnd;
  private int position;
  private int limit;
  private long markedLineCount;
  private long lineCount;
  private boolean endOfInput;
  private boolean lacksLineBreak;
  private int reservedRecordBytes = SMALL_RECORD_BYTES;

  /**
   * Covers the first {@link #digestedByteCount} bytes, in whole blocks of {@link
   * #FINGERPRINT_BYTES}. Unlike a single CRC of the JDK, it can continue from a stored value.
   */
  private long digest;

  private long digestedByteCount;

  LineReader(Path file, Charset encoding, ReaderMemory memory) throws IOException {
    this.memory = memory;
    this.file = file;
    this.encoding = encoding;
    version = FileVersion.readVersion(file);
    input = encoding.equals(StandardCharsets.UTF_8) ? Files.newInputStream(file) : openTranscoded();
  }

  /** Moves a new reader to {@code target}, and checks that the input before it is unchanged. */
  void seekPosition(Position target) throws IOException {
    lineCount = target.lineCount();
    String change;
    try {
      if (!skipBytes(target.byteCount())) {
        change = "truncated";
      } else if (getPosition().fingerprint() != target.fingerprint()) {
        change = "changed";
      } else {
        digest = target.byteCount() == 0 ? 0 : target.digest();
        return;
      }
    } catch (CharacterCodingException e) {
      throw new FileChangedException(lineCount + 1, describeEncodingError());
    }
    throw createChangeError(change, target);
  }

  /**
   * Moves a reader that has read no line toward {@code target}, by about {@code maxByteCount}.
   *
   * @return whether it has arrived
   * @throws FileChangedException if any byte before {@code target} has changed
   */
  boolean verifyPrefix(Position target, long maxByteCount) throws IOException {
    long startByteCount = getConsumedByteCount();
    while (getConsumedByteCount() < target.byteCount()) {
      if (getConsumedByteCount() - startByteCount >= maxByteCount) {
        return false;
      }
      try {
        if (!hasByte(0)) {
          throw createChangeError("truncated", target);
        }
      } catch (InputException _) {
        throw createChangeError("changed", target);
      }
      position = (int) Math.min(limit, target.byteCount() - bufferOffset);
      markConsumed();
    }
    Position actual = getPosition();
    if (actual.fingerprint() != target.fingerprint() || actual.digest() != target.digest()) {
      throw createChangeError("changed", target);
    }
    return true;
  }

  /** Returns the version of the file that all reads come from, or null if it is unknown. */
  @Nullable FileVersion getVersion() {
    return version;
  }

  /** Moves a new reader past {@code byteCount} bytes, and returns whether the file has them. */
  boolean skipBytes(long byteCount) throws IOException {
    head = input.readNBytes((int) Math.min(byteCount, FINGERPRINT_BYTES));
    bufferOffset = Math.max(0, byteCount - FINGERPRINT_BYTES);
    int overlapBytes = (int) Math.max(0, head.length - bufferOffset);
    System.arraycopy(head, head.length - overlapBytes, buffer, 0, overlapBytes);
    int tailBytes = (int) (byteCount - bufferOffset);
    try {
      input.skipNBytes(bufferOffset - head.length);
      limit = overlapBytes + input.readNBytes(buffer, overlapBytes, tailBytes - overlapBytes);
    } catch (EOFException e) {
      return false;
    }
    position = limit;
    markConsumed();
    digest = Position.UNKNOWN_DIGEST;
    digestedByteCount = byteCount - byteCount % FINGERPRINT_BYTES;
    return limit == tailBytes;
  }

  /** After a seek, consumes the line break that a saved last line has gained since. */
  void endSavedLine() throws IOException {
    if (position == 0 || isLineBreak(buffer[position - 1]) || !hasByte(0)) {
      return;
    }
    if (!isLineBreak(buffer[position])) {
      throw new FileChangedException(
          lineCount,
          "the row in this line was saved while it was partial; correct it in the sinks, and delete the rest of the line after the file's first %d bytes"
              .formatted(getConsumedByteCount()));
    }
    readLine();
    lineCount--;
    markConsumed();
  }

  /** Moves to the next line, or returns false at the end of the file. */
  boolean readLine() throws IOException {
    int length = 0;
    while (true) {
      int end = findLineBreak(position + length);
      length = end - position;
      if (end - mark > JsonObjectParser.MAX_TEXT_BYTES) {
        throw new InputException(
            "the record exceeds the limit of %d MiB; check for an unclosed quote or missing line breaks"
                .formatted(JsonObjectParser.MAX_TEXT_BYTES >> 20));
      }
      if (end - mark > reservedRecordBytes) {
        reservedRecordBytes = Math.min(2 * (end - mark), JsonObjectParser.MAX_TEXT_BYTES);
        memory.reserveRecord(reservedRecordBytes);
      }
      // A CR needs the next byte, which may be its LF.
      if (endOfInput || (end < limit && (buffer[end] == '\n' || end + 1 < limit))) {
        return takeLine(end);
      }
      fillBuffer();
    }
  }

  /**
   * Returns whether the next line is missing or has only empty fields. It invalidates the current
   * line's indexes.
   */
  boolean isAtEndOfTable(char delimiter) throws IOException {
    for (int distance = 0; distance < SMALL_RECORD_BYTES && hasByte(distance); distance++) {
      byte value = buffer[position + distance];
      if (value != ' ' && value != '"' && value != delimiter) {
        return isLineBreak(value);
      }
    }
    return true;
  }

  /** Returns up to {@code count} following lines. It invalidates the current line's indexes. */
  List<String> peekLines(int count) throws IOException {
    var _ = hasByte(SMALL_RECORD_BYTES);
    int length = Math.min(limit - position, SMALL_RECORD_BYTES);
    return new String(buffer, position, length, StandardCharsets.UTF_8)
        .lines()
        .limit(count)
        .toList();
  }

  /** Returns whether the file ends in the latest line, without a line break. */
  boolean lacksLineBreak() {
    return lacksLineBreak;
  }

  /** Throws if the current line ends in a byte that marks or pads the end of a file. */
  void checkFinalByte() {
    if (lineEnd > lineStart
        && (buffer[lineEnd - 1] == END_OF_FILE_MARK || buffer[lineEnd - 1] == 0)) {
      throw new InputException(
          "the file ends in Ctrl-Z or NUL bytes, which would join the last value; remove them, or add a line break if they belong to it");
    }
  }

  /** Returns the number of lines in the current record. */
  long getRecordLineCount() {
    return lineCount - markedLineCount;
  }

  long getConsumedByteCount() {
    return bufferOffset + mark;
  }

  /** Throws if the file begins with the mark of UTF-8, and is read in another encoding. */
  void validateByteOrderMark() throws IOException {
    if (encoding.equals(StandardCharsets.UTF_8)) {
      return;
    }
    try (InputStream bytes = Files.newInputStream(file)) {
      if (Arrays.equals(bytes.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
        throw new InputException(
            "the file begins with the byte order mark of UTF-8, but encoding is %s; convert the file, or set encoding to UTF-8 once the other files are finished"
                .formatted(encoding));
      }
    }
  }

  /** Throws unless the current line is valid UTF-8. */
  void validateLine() {
    if (!Utf8.isWellFormed(buffer, lineStart, lineEnd - lineStart)) {
      throw new InputException(describeEncodingError());
    }
  }

  byte[] getBuffer() {
    return buffer;
  }

  int getLineStart() {
    return lineStart;
  }

  /** Returns the index of the current line's terminator. */
  int getLineEnd() {
    return lineEnd;
  }

  /** Returns the index after the current line's terminator. */
  int getTerminatorEnd() {
    return position;
  }

  /** Returns the number, from 1, of the current record's first line. */
  long getRecordLineNumber() {
    return markedLineCount + 1;
  }

  /** Ends the current record. */
  void markConsumed() {
    mark = position;
    markedLineCount = lineCount;
  }

  /**
   * Frees the buffer that large records have grown, and returns whether there was such a record. It
   * must follow {@link #markConsumed}, and invalidates the current line's indexes.
   */
  boolean shrinkBuffer() {
    if (reservedRecordBytes == SMALL_RECORD_BYTES) {
      return false;
    }
    reservedRecordBytes = SMALL_RECORD_BYTES;
    if (buffer.length > FINGERPRINT_BYTES + READ_BYTES) {
      discardConsumedBytes();
      buffer = Arrays.copyOf(buffer, Math.max(limit, FINGERPRINT_BYTES + READ_BYTES));
    }
    return true;
  }

  Position getPosition() {
    long byteCount = getConsumedByteCount();
    int length = (int) Math.min(byteCount, FINGERPRINT_BYTES);
    CRC32C checksum = new CRC32C();
    checksum.update(head, 0, length);
    checksum.update(buffer, mark - length, length);
    updateDigest();
    return new Position(byteCount, markedLineCount, (int) checksum.getValue(), digest);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private static FileChangedException createChangeError(String change, Position target) {
    return new FileChangedException(
        target.lineCount() + 1,
        "the file was %s after its first %d lines were saved; restore those lines"
            .formatted(change, target.lineCount()));
  }

  private void updateDigest() {
    CRC32C checksum = new CRC32C();
    while (digest != Position.UNKNOWN_DIGEST
        && digestedByteCount + FINGERPRINT_BYTES <= getConsumedByteCount()) {
      checksum.reset();
      checksum.update(buffer, (int) (digestedByteCount - bufferOffset), FINGERPRINT_BYTES);
      digest = (digest * DIGEST_MULTIPLIER + checksum.getValue()) & Long.MAX_VALUE;
      digestedByteCount += FINGERPRINT_BYTES;
    }
  }

  private static boolean isLineBreak(byte value) {
    return value == '\n' || value == '\r';
  }

  /** Reads until the byte {@code distance} after the position is buffered, or the file ends. */
  private boolean hasByte(int distance) throws IOException {
    while (position + distance >= limit && !endOfInput) {
      fillBuffer();
    }
    return position + distance < limit;
  }

  private int findLineBreak(int start) {
    int index = start;
    // Skips eight bytes at a time while none is below 0x0e, and so none is LF or CR.
    for (; index + Long.BYTES <= limit; index += Long.BYTES) {
      long word = (long) LONG_VIEW.get(buffer, index);
      if (((word - 0x0e0e0e0e0e0e0e0eL) & ~word & 0x8080808080808080L) != 0) {
        break;
      }
    }
    for (; index < limit; index++) {
      if (isLineBreak(buffer[index])) {
        return index;
      }
    }
    return limit;
  }

  private boolean takeLine(int end) {
    if (position == limit) {
      return false;
    }
    int markLength = BYTE_ORDER_MARK.length;
    boolean hasByteOrderMark =
        end - position >= markLength
            && buffer[position] == BYTE_ORDER_MARK[0]
            && mark == position
            && Arrays.equals(
                buffer, position, position + markLength, BYTE_ORDER_MARK, 0, markLength);
    lineStart = hasByteOrderMark ? position + markLength : position;
    lineEnd = end;
    lacksLineBreak = end == limit;
    boolean isCrLf = end + 1 < limit && buffer[end] == '\r' && buffer[end + 1] == '\n';
    position = Math.min(limit, end + (isCrLf ? 2 : 1));
    lineCount++;
    return true;
  }

  private void discardConsumedBytes() {
    updateDigest();
    int discardedBytes = Math.max(0, mark - FINGERPRINT_BYTES);
    if (discardedBytes > 0) {
      System.arraycopy(buffer, discardedBytes, buffer, 0, limit - discardedBytes);
      bufferOffset += discardedBytes;
      mark -= discardedBytes;
      position -= discardedBytes;
      limit -= discardedBytes;
    }
  }

  private void fillBuffer() throws IOException {
    discardConsumedBytes();
    if (limit == buffer.length) {
      buffer =
          Arrays.copyOf(buffer, Math.min(2 * limit, JsonObjectParser.MAX_TEXT_BYTES + READ_BYTES));
    }
    int byteCount;
    try {
      byteCount = readBytes(Math.min(READ_BYTES, buffer.length - limit));
    } catch (CharacterCodingException e) {
      throw new InputException(describeEncodingError());
    }
    // The check follows the read, so that no record joins the bytes of two versions.
    FileVersion currentVersion = FileVersion.readVersion(file);
    if (currentVersion != null && !currentVersion.equals(version)) {
      throw new IOException("it is being modified");
    }
    endOfInput = byteCount < 0;
    limit += Math.max(0, byteCount);
    if (head.length < FINGERPRINT_BYTES) {
      head = Arrays.copyOf(buffer, Math.min(limit, FINGERPRINT_BYTES));
    }
  }

  /** The JDK's file stream keeps the last array that it filled, so it never gets a large one. */
  private int readBytes(int maxByteCount) throws IOException {
    if (buffer.length <= MAX_RETAINED_BYTES) {
      return input.read(buffer, limit, maxByteCount);
    }
    byte[] chunk = new byte[maxByteCount];
    int byteCount = input.read(chunk);
    System.arraycopy(chunk, 0, buffer, limit, Math.max(0, byteCount));
    return byteCount;
  }

  private InputStream openTranscoded() throws IOException {
    CharSource characters =
        new CharSource() {
          @Override
          public Reader openStream() throws IOException {
            return Files.newBufferedReader(file, encoding);
          }
        };
    return characters.asByteSource(StandardCharsets.UTF_8).openStream();
  }

  private String describeEncodingError() {
    return "the text is not valid %s; convert the file, or set encoding, such as to UTF-16 or windows-1252"
        .formatted(encoding);
  }
}
