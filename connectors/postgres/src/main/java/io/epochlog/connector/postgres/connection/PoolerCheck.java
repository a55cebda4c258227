package io.epochlog.connector.postgres.connection;

import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a pooler that shares server sessions between clients, before the sink has changed one.
 * The sink's settings, temporary tables, prepared statements and advisory locks need a session of
 * its own.
 */
public final class PoolerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(PoolerCheck.class);
  private static final int ROUND_COUNT = 3;

  /** A session pool that is full leaves the second client waiting. */
  private static final int TIMEOUT_SECONDS = 1;

  public static final String REFUSAL =
      "the URL reaches the server through transaction pooling, and the sink needs a session of its own;"
          + " connect directly, or set pool_mode = session for its database or user";

  /**
   * The server's session of a connection.
   *
   * @param isPooled whether the session may be older than the connection
   */
  public record Backend(int pid, boolean isPooled) {}

  private PoolerCheck() {}

  public static Backend verifySession(PrimaryServer server, Properties credentials)
      throws SQLException {
    Connection connection = server.connection();
    PGConnection driver = connection.unwrap(PGConnection.class);
    int prepareThreshold = driver.getPrepareThreshold();
    driver.setPrepareThreshold(0);
    int pid = readPid(connection);
    // A pooler sends a process id of its own at the login.
    boolean isPooled = pid != driver.getBackendPID();
    if (isPooled) {
      // This has no meaning to the server, and makes a pooler that pins sessions do so.
      Statements.executeSql(connection, "SET epochlog.pinned = on");
      pid = readPid(connection);
      if (isSessionShared(server, pid, credentials) || readPid(connection) != pid) {
        throw createRefusal();
      }
      // Only DISCARD ALL as the pooler's reset query removes these after the previous client.
      Statements.executeSql(
          connection, "DEALLOCATE ALL; DISCARD TEMP; SELECT pg_advisory_unlock_all()");
    }
    driver.setPrepareThreshold(prepareThreshold);
    return new Backend(pid, isPooled);
  }

  public static SQLException createRefusal() {
    return new SQLFeatureNotSupportedException(REFUSAL, "0A000");
  }

  /** A pool hands out either the session that was used last, or another one each time. */
  private static boolean isSessionShared(PrimaryServer server, int pid, Properties credentials) {
    Properties properties = PostgresConnections.buildProbeProperties(credentials, TIMEOUT_SECONDS);
    try (Connection other = PostgresConnections.openConnection(server.url(), properties)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        if (readPid(server.connection()) != pid || readPid(other) == pid) {
          return true;
        }
      }
    } catch (SQLException failure) {
      LOG.debug("the pool has no second session, so each transaction checks its own", failure);
    }
    return false;
  }

  private static int readPid(Connection connection) throws SQLException {
    return Statements.queryRows(connection, "SELECT pg_backend_pid()", row -> row.getInt(1))
        .getFirst();
  }
}
