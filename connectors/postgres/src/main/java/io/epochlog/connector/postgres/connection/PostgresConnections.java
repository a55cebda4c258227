package io.epochlog.connector.postgres.connection;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ConnectionQuota;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.connector.postgres.socket.AbortableSocketFactory;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.postgresql.Driver;
import org.postgresql.PGConnection;
import org.postgresql.PGProperty;

/** Opens connections to PostgreSQL. */
public final class PostgresConnections {
  /**
   * An expression that makes the session's commits durable, and keeps any stricter setting. It
   * always sets the value, because a session without its own follows a reload of the server's
   * configuration.
   */
  public static final String SYNCHRONOUS_COMMIT_SQL =
      buildSynchronousCommitSql(/* isLocal= */ false);

  static final int CHECK_TIMEOUT_SECONDS = 3;
  private static final int CONNECT_TIMEOUT_SECONDS = 5;

  /** The rest is for other clients that arrive, and for probes and sink tasks that move. */
  private static final double QUOTA_FRACTION = 0.6;

  /**
   * Selects the server's, the database's, the role's and the pool's limit, less the sessions of
   * other clients, with the tightest first. Copies of a server share its system id, but not its
   * start time.
   */
  private static final String FREE_CONNECTIONS_SQL =
      """
      WITH other AS (SELECT datid, usesysid FROM pg_stat_activity
        WHERE datid IS NOT NULL AND usesysid IS NOT NULL AND application_name !~ '^epochlog[/-]'
          AND (? AND state = 'idle' AND query ~* '^(discard all|reset all|$)'
            AND usename = session_user AND datname = current_database()) IS NOT TRUE)
      SELECT extract(epoch FROM pg_postmaster_start_time()) || scope, free_count FROM (
        SELECT '', current_setting('max_connections')::integer
          - current_setting('superuser_reserved_connections')::integer
          - coalesce(current_setting('reserved_connections', true)::integer, 0) - (SELECT count(*) FROM other)
        UNION ALL SELECT '/database/' || oid, datconnlimit - (SELECT count(*) FROM other WHERE datid = oid)
          FROM pg_database WHERE datname = current_database() AND datconnlimit >= 0
        UNION ALL SELECT '/role/' || oid, rolconnlimit - (SELECT count(*) FROM other WHERE usesysid = oid)
          FROM pg_roles WHERE rolname = session_user AND rolconnlimit >= 0
        UNION ALL SELECT '/pool/' || datid || '/' || usesysid,
            size - (SELECT count(*) FROM other WHERE datid = own.datid AND usesysid = own.usesysid)
          FROM pg_stat_activity own, CAST(? AS integer) size WHERE pid = pg_backend_pid() AND size >= 0
        ) limits (scope, free_count) ORDER BY free_count
      """;

  private PostgresConnections() {}

  /** A session that a pooler has reset for the next client of this role counts as free. */
  public static ConnectionQuota readQuota(
      PrimaryServer server, Properties credentials, boolean isPooled) throws SQLException {
    int poolSize = isPooled ? PoolSize.findSize(server, credentials).orElse(-1) : -1;
    List<ConnectionQuota> quotas =
        Statements.queryRows(
            server.connection(),
            FREE_CONNECTIONS_SQL,
            row ->
                new ConnectionQuota(
                    row.getString(1), Math.max(1, (int) (QUOTA_FRACTION * row.getInt(2)))),
            isPooled,
            poolSize);
    ConnectionQuota tightest = quotas.getFirst();
    return new ConnectionQuota(
        tightest.serverId(), tightest.connectionCount(), quotas.subList(1, quotas.size()));
  }

  /** Returns whether the database stores text in the bytes that the driver sends. */
  public static boolean storesUtf8(Connection connection) throws SQLException {
    String encoding = connection.unwrap(PGConnection.class).getParameterStatus("server_encoding");
    return "UTF8".equals(encoding) || "SQL_ASCII".equals(encoding);
  }

  public static String buildSynchronousCommitSql(boolean isLocal) {
    return "set_config('synchronous_commit', coalesce(nullif(current_setting('synchronous_commit'), 'off'), 'on'), %b)"
        .formatted(isLocal);
  }

  /** Returns the properties of a sink task's connection. */
  public static Properties buildSinkProperties(Properties credentials, Duration timeout) {
    Properties properties = new Properties();
    properties.putAll(credentials);
    PGProperty.SOCKET_FACTORY.set(properties, AbortableSocketFactory.class.getName());
    PGProperty.CONNECT_TIMEOUT.set(properties, CONNECT_TIMEOUT_SECONDS);
    PGProperty.SOCKET_TIMEOUT.set(properties, (int) Math.ceilDiv(timeout.toMillis(), 1000));
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    PGProperty.PREPARE_THRESHOLD.set(properties, 1);
    // The detail of a server error repeats the whole row.
    PGProperty.LOG_SERVER_ERROR_DETAIL.set(properties, false);
    return properties;
  }

  /** Returns the properties of a brief connection that leaves nothing in its session. */
  static Properties buildProbeProperties(Properties credentials, int timeoutSeconds) {
    Properties properties = new Properties();
    properties.putAll(credentials);
    PGProperty.APPLICATION_NAME.set(properties, "epochlog-probe");
    PGProperty.CONNECT_TIMEOUT.set(properties, timeoutSeconds);
    PGProperty.SOCKET_TIMEOUT.set(properties, timeoutSeconds);
    PGProperty.PREPARE_THRESHOLD.set(properties, 0);
    return properties;
  }

  /**
   * Returns the rows of a query that runs as the login role. A default role of that login neither
   * sees the details of its sessions, nor may it end them.
   */
  static <T> List<T> queryAsLogin(
      Connection connection, String sql, Statements.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    // The two statements are one implicit transaction.
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT set_config('role', 'none', true); " + sql)) {
      Statements.bindParameters(statement, parameters);
      statement.execute();
      statement.getMoreResults();
      return Statements.mapRows(statement.getResultSet(), mapper);
    }
  }

  /**
   * Connects to the newest primary of {@code url} with short timeouts, for a check that writes
   * nothing.
   */
  public static Connection openCheckConnection(String url, PostgresOptions options)
      throws SQLException, SinkException {
    Properties properties = options.loadCredentials();
    long startNanos = System.nanoTime();
    String hostUrl =
        ShardHosts.getHosts(url, options)
            .selectPrimary(
                StoreIdentity.UNKNOWN,
                options.loadCredentials(),
                () ->
                    System.nanoTime() - startNanos
                        > TimeUnit.SECONDS.toNanos(2 * CHECK_TIMEOUT_SECONDS));
    PGProperty.CONNECT_TIMEOUT.set(properties, CHECK_TIMEOUT_SECONDS);
    PGProperty.SOCKET_TIMEOUT.set(properties, CHECK_TIMEOUT_SECONDS);
    // A pooler may pass on the statements that another client has prepared.
    PGProperty.PREPARE_THRESHOLD.set(properties, 0);
    return PrimaryServer.connectToHost(hostUrl, properties).connection();
  }

  /**
   * Connects with {@link TlsDefault} and without the JVM's time zone, and waits for a server
   * session.
   */
  public static Connection openConnection(String url, Properties properties) throws SQLException {
    return PoolerQueue.openSession(url, properties);
  }

  /** Logs in without running a statement, which a pooler accepts even if it has no free session. */
  static Connection authenticateUser(String url, Properties properties) throws SQLException {
    if (Driver.parseURL(url, null) == null) {
      throw new SQLException("expected a URL of the form jdbc:postgresql://HOST:PORT/DATABASE");
    }
    TlsDefault tls = new TlsDefault(url, properties);
    Properties effective = new Properties();
    effective.putAll(properties);
    effective.putAll(tls.getProperties());
    // The driver otherwise sets application_name with a statement.
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(effective, "9.0");
    String effectiveUrl = SessionDefaults.installStartupFilter(url, effective);
    try {
      return requireNonNull(new Driver().connect(effectiveUrl, effective));
    } catch (SQLException failure) {
      throw tls.explainFailure(failure);
    }
  }

  /**
   * Makes a server of version 14 or later end a running statement within {@code interval} after its
   * client has disconnected. Otherwise an aborted statement keeps its locks, and may still commit.
   * With log_lock_waits, each check logs a waiting session again.
   */
  public static void enableConnectionCheck(Connection connection, Duration interval)
      throws SQLException {
    try {
      Statements.queryRows(
          connection,
          "SELECT set_config(name, ?, false) FROM pg_settings WHERE name = 'client_connection_check_interval'",
          _ -> true,
          Long.toString(interval.toMillis()));
    } catch (SQLException e) {
      // A server on Windows refuses the setting.
      if (connection.isClosed()) {
        throw e;
      }
    }
  }
}
