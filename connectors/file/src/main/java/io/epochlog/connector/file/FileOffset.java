package io.epochlog.connector.file;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * A position between two records of a file, and what a reader must know to resume there.
 *
 * @param finished whether it is the end, so that the file is not needed any more
 * @param fileSizeBytes the file's size when it was read, or {@link #UNKNOWN_SIZE}
 * @param rejected whether the next record was rejected, so that the file is expected to change
 * @param conventions the {@link FileConventions} by which the rows before it were read
 * @param modifiedNanos the modification time at which the file had the input before it, or {@link
 *     #UNVERIFIED}
 * @param changedNanos the inode's change time before that input was read or last verified, or 0
 */
record FileOffset(
    Position position,
    boolean finished,
    long fileSizeBytes,
    boolean rejected,
    int conventions,
    long modifiedNanos,
    long changedNanos) {
  static final long UNKNOWN_SIZE = -1;

  private static final long UNVERIFIED = Long.MIN_VALUE;

  private static final FileOffset START =
      new FileOffset(Position.START, false, UNKNOWN_SIZE, false, 0, 0, 0);
  private static final byte FORMAT_VERSION = 3;

  /** {@link ScanCheckpoints} may follow, and then the change time, which 0.4.0 ignores. */
  static final int ENCODED_BYTES = 48;

  private static final int VERSION_2_BYTES = 32;
  private static final int VERSION_1_BYTES = 22;

  /**
   * The input before an offset.
   *
   * @param byteCount its bytes, after conversion to UTF-8
   * @param fingerprint a checksum of its first and its last bytes
   * @param digest a checksum of all its bytes but those that {@code fingerprint} ends with, or
   *     {@link #UNKNOWN_DIGEST} in a file that an earlier release began to read
   */
  record Position(long byteCount, long lineCount, int fingerprint, long digest) {
    static final long UNKNOWN_DIGEST = -1;
    static final Position START = new Position(0, 0, 0, 0);

    static Position readPosition(ByteBuffer bytes) {
      return new Position(bytes.getLong(), bytes.getLong(), bytes.getInt(), bytes.getLong());
    }

    void writePosition(ByteBuffer bytes) {
      bytes.putLong(byteCount).putLong(lineCount).putInt(fingerprint).putLong(digest);
    }

    boolean hasDigest() {
      return digest != UNKNOWN_DIGEST;
    }
  }

  static FileOffset decode(ByteString encoded) {
    if (encoded.isEmpty()) {
      return START;
    }
    ByteBuffer bytes = encoded.asReadOnlyByteBuffer();
    byte version = bytes.get();
    boolean isVersion1 = version == 1 && encoded.size() == VERSION_1_BYTES;
    boolean isVersion2 = version == 2 && encoded.size() == VERSION_2_BYTES;
    if (!isVersion1
        && !isVersion2
        && (version != FORMAT_VERSION || encoded.size() < ENCODED_BYTES)) {
      throw new IllegalArgumentException(
          "file offset has format version %d and %d bytes; expected version %d and %d bytes"
              .formatted(version, encoded.size(), FORMAT_VERSION, ENCODED_BYTES));
    }
    boolean hasDigest = version == FORMAT_VERSION;
    long digest = hasDigest ? bytes.getLong(VERSION_2_BYTES) : Position.UNKNOWN_DIGEST;
    long modifiedNanos = hasDigest ? bytes.getLong(VERSION_2_BYTES + Long.BYTES) : 0;
    boolean hasChangeTime =
        hasDigest && (encoded.size() - ENCODED_BYTES) % ScanCheckpoints.ENTRY_BYTES == Long.BYTES;
    long changedNanos = hasChangeTime ? bytes.getLong(encoded.size() - Long.BYTES) : 0;
    Position position = new Position(bytes.getLong(), bytes.getLong(), bytes.getInt(), digest);
    boolean finished = bytes.get() != 0;
    return isVersion1
        // Version 1 does not record a rejection, so the file may be awaiting a correction.
        ? new FileOffset(position, finished, UNKNOWN_SIZE, /* rejected= */ !finished, 0, 0, 0)
        : new FileOffset(
            position,
            finished,
            bytes.getLong(),
            bytes.get() != 0,
            bytes.get(),
            modifiedNanos,
            changedNanos);
  }

  ByteString encode(ByteString scans) {
    ByteBuffer bytes =
        ByteBuffer.allocate(ENCODED_BYTES + scans.size() + Long.BYTES).put(FORMAT_VERSION);
    bytes.putLong(position.byteCount).putLong(position.lineCount).putInt(position.fingerprint);
    bytes.put((byte) (finished ? 1 : 0)).putLong(fileSizeBytes).put((byte) (rejected ? 1 : 0));
    bytes.put((byte) conventions).putLong(position.digest).putLong(modifiedNanos);
    scans.copyTo(bytes);
    return ByteString.copyFrom(bytes.putLong(changedNanos).flip());
  }

  /** Returns this offset in a file that has been opened with {@code sizeBytes}. */
  FileOffset withFileSize(long sizeBytes) {
    return new FileOffset(
        position, false, sizeBytes, false, conventions, modifiedNanos, changedNanos);
  }

  /** Version 1 has no size. That of a finished UTF-8 file with rows is its position. */
  FileOffset withInferredSize(Charset encoding) {
    return finished
            && fileSizeBytes == UNKNOWN_SIZE
            && position.byteCount > 0
            && encoding.equals(StandardCharsets.UTF_8)
        ? new FileOffset(
            position, true, position.byteCount, rejected, conventions, modifiedNanos, changedNanos)
        : this;
  }

  FileOffset withRejection() {
    return new FileOffset(
        position, finished, fileSizeBytes, true, conventions, modifiedNanos, changedNanos);
  }

  FileOffset withModifiedNanos(long nanos) {
    return new FileOffset(
        position, finished, fileSizeBytes, rejected, conventions, nanos, changedNanos);
  }

  FileOffset withChangedNanos(long nanos) {
    return new FileOffset(
        position, finished, fileSizeBytes, rejected, conventions, modifiedNanos, nanos);
  }

  /** Returns this offset in a file whose saved input must be read again. */
  FileOffset requireVerification() {
    return withModifiedNanos(UNVERIFIED);
  }

  boolean isUnverified() {
    return modifiedNanos == UNVERIFIED;
  }

  /** Returns whether an edit of {@code file} may have restored its modification time. */
  boolean hasOtherChangeTime(Path file) {
    long presentNanos = FileVersion.readChangedNanos(file);
    return position.byteCount > 0
        && position.hasDigest()
        && changedNanos != 0
        && presentNanos != 0
        && presentNanos != changedNanos;
  }

  /** Returns whether {@code version} of the file must be read again to know its saved input. */
  boolean needsVerification(FileVersion version) {
    return position.byteCount > 0
        && position.hasDigest()
        && version.getModifiedNanos() != modifiedNanos;
  }
}
