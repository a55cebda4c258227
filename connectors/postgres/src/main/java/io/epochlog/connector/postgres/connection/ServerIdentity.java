package io.epochlog.connector.postgres.connection;

import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a server that is no standby shows of itself.
 *
 * @param systemId the {@code system_identifier}, which physical replicas share; empty if the server
 *     does not reveal it or its timeline
 * @param timeline rises with each promotion and point-in-time recovery, and so is constant for a
 *     connection
 * @param startTime of the server's process, which tells two servers from two addresses of one
 * @param isWritable whether the role's transactions may write
 */
public record ServerIdentity(String systemId, long timeline, String startTime, boolean isWritable) {
  private static final Logger LOG = LoggerFactory.getLogger(ServerIdentity.class);

  private static final String STATE_SQL =
      """
      SELECT pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time())::text,
        current_setting('transaction_read_only') = 'off'
      """;

  /** The timeline in pg_control_checkpoint() is the old one until a promotion's checkpoint ends. */
  private static final String TIMELINE_SQL =
      "SELECT system_identifier::text, left(pg_walfile_name(pg_current_wal_lsn()), 8) FROM pg_control_system()";

  /** A function that is missing, revoked or not supported, as on servers with other storage. */
  private static final Pattern UNAVAILABLE_FUNCTION_STATES = Pattern.compile("(42|0A|55|XX)...");

  /** The server has answered, and is a standby. */
  static final class StandbyException extends SQLException {
    private static final long serialVersionUID = 1L;

    StandbyException() {
      super("the server is a standby, and accepts no rows until it is promoted", "25006");
    }
  }

  /** Reads the identity in auto-commit mode, or throws {@link StandbyException}. */
  public static ServerIdentity readIdentity(Connection connection) throws SQLException {
    ServerIdentity state =
        Statements.queryRows(
                connection,
                STATE_SQL,
                row -> {
                  if (row.getBoolean(1)) {
                    throw new StandbyException();
                  }
                  return new ServerIdentity("", 0, row.getString(2), row.getBoolean(3));
                })
            .getFirst();
    try {
      return Statements.queryRows(
              connection,
              TIMELINE_SQL,
              row ->
                  new ServerIdentity(
                      row.getString(1),
                      Long.parseLong(row.getString(2), 16),
                      state.startTime,
                      state.isWritable))
          .getFirst();
    } catch (SQLException failure) {
      if (!UNAVAILABLE_FUNCTION_STATES.matcher(String.valueOf(failure.getSQLState())).matches()) {
        throw failure;
      }
      LOG.debug(
          "the server does not reveal its timeline, so a failover needs sink rewind", failure);
      return state;
    }
  }

  /** Returns whether this server is on a later timeline of the system of {@code other}. */
  boolean supersedes(ServerIdentity other) {
    return systemId.equals(other.systemId) && timeline > other.timeline;
  }

  /** Returns whether two servers accept writes, and either may have replaced the other. */
  boolean conflictsWith(ServerIdentity other) {
    return isWritable
        && other.isWritable
        && !startTime.equals(other.startTime)
        && (systemId.isEmpty()
            || other.systemId.isEmpty()
            || (systemId.equals(other.systemId) && timeline == other.timeline));
  }
}
