package io.epochlog.connector.postgres.socket;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Removes the parameter {@code TimeZone} from a connection's startup message. The driver always
 * sends the JVM's zone, which overrides those of the server, the database and the role. No
 * statement can undo that, because an ordinary role cannot read the server's own setting
 * afterwards.
 */
final class StartupFilter extends FilterOutputStream {
  /** The length and the protocol version. A request for encryption has nothing else. */
  private static final int HEADER_BYTES = 8;

  private static final short PROTOCOL_MAJOR_VERSION = 3;

  private boolean isStartupPending = true;

  StartupFilter(OutputStream output) {
    super(output);
  }

  /** The driver flushes each message before the login in one call. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (isStartupPending && length > HEADER_BYTES) {
      isStartupPending = false;
      ByteBuffer message = ByteBuffer.wrap(bytes).slice(offset, length);
      if (message.getInt(0) == length
          && message.getShort(Integer.BYTES) == PROTOCOL_MAJOR_VERSION) {
        out.write(removeTimeZone(message));
        return;
      }
    }
    out.write(bytes, offset, length);
  }

  /** Each name and each value ends with a NUL. Latin-1 preserves the bytes of any encoding. */
  private static byte[] removeTimeZone(ByteBuffer message) {
    byte[] parameters =
        StandardCharsets.ISO_8859_1
            .decode(message.position(HEADER_BYTES))
            .toString()
            .replaceFirst("^((?:[^\0]*\0[^\0]*\0)*?)TimeZone\0[^\0]*\0", "$1")
            .getBytes(StandardCharsets.ISO_8859_1);
    int length = HEADER_BYTES + parameters.length;
    return ByteBuffer.allocate(length)
        .putInt(length)
        .putInt(message.getInt(Integer.BYTES))
        .put(parameters)
        .array();
  }
}
