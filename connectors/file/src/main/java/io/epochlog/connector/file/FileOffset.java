package io.epochlog.connector.file;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * A position between two records of a file.
 *
 * @param byteCount the bytes before it, after conversion to UTF-8
 * @param lineCount the lines before it
 * @param fingerprint a checksum of the first and the last bytes before it
 * @param finished whether it is the end, so that the file is not needed any more
 */
record FileOffset(long byteCount, long lineCount, int fingerprint, boolean finished) {
  static final FileOffset START = new FileOffset(0, 0, 0, false);

  private static final byte FORMAT_VERSION = 1;
  private static final int ENCODED_BYTES = 22;

  static FileOffset decode(ByteString encoded) {
    if (encoded.isEmpty()) {
      return START;
    }
    ByteBuffer bytes = encoded.asReadOnlyByteBuffer();
    byte version = bytes.get();
    if (version != FORMAT_VERSION || encoded.size() != ENCODED_BYTES) {
      throw new IllegalArgumentException(
          "file offset has format version %d and %d bytes; expected version %d and %d bytes"
              .formatted(version, encoded.size(), FORMAT_VERSION, ENCODED_BYTES));
    }
    return new FileOffset(bytes.getLong(), bytes.getLong(), bytes.getInt(), bytes.get() != 0);
  }

  ByteString encode() {
    ByteBuffer bytes = ByteBuffer.allocate(ENCODED_BYTES).put(FORMAT_VERSION);
    bytes.putLong(byteCount).putLong(lineCount).putInt(fingerprint).put((byte) (finished ? 1 : 0));
    return ByteString.copyFrom(bytes.flip());
  }
}
