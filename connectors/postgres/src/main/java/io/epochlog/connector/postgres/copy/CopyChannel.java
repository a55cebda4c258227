package io.epochlog.connector.postgres.copy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Starts a connection's COPY statements, and keeps them small while the server may send messages
 * during them. No setting suppresses {@code RAISE INFO}, and the driver reads nothing until a COPY
 * ends, so client and server would both block in a write. A COPY that fits in the socket buffers
 * cannot block, nor can one of a single row, which the server reads before it runs any trigger.
 */
public final class CopyChannel {
  private static final int SMALL_COPY_BYTES = 32 << 10;

  private final Connection connection;
  private final AtomicBoolean hasReceivedMessages;
  private final CopyBuffer buffer = new CopyBuffer(128 << 10);
  private final CopyChunk chunk = new CopyChunk();
  private boolean hasCompletedCopy;

  /**
   * Creates the channel of a new connection, whose first COPY is small.
   *
   * @param hasReceivedMessages shared by the sink's connections, so that it outlasts a blocked one
   */
  public CopyChannel(Connection connection, AtomicBoolean hasReceivedMessages) {
    this.connection = connection;
    this.hasReceivedMessages = hasReceivedMessages;
  }

  /** Returns the maximum size of the next COPY, unless that has only one row. */
  int getMaxCopyBytes() {
    return hasCompletedCopy && !hasReceivedMessages.get() ? Integer.MAX_VALUE : SMALL_COPY_BYTES;
  }

  /** Returns the buffer that all COPY statements of the connection share. */
  public CopyBuffer getBuffer() {
    return buffer;
  }

  public CopyChunk getChunk() {
    return chunk;
  }

  CopyIn startCopy(String sql) throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
  }

  /** Returns the row count, and discards the messages, which the driver would keep. */
  long endCopy(CopyIn copy) throws SQLException {
    long rowCount = copy.endCopy();
    hasCompletedCopy = true;
    if (connection.getWarnings() != null) {
      hasReceivedMessages.set(true);
      connection.clearWarnings();
    }
    return rowCount;
  }
}
