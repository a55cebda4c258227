package io.epochlog.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.connection.PrimaryConnector;
import io.epochlog.connector.postgres.connection.PrimaryConnector.HostState;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.jdbc.JdbcClientPool;
import org.apache.iceberg.jdbc.UncheckedSQLException;
import org.apache.iceberg.util.PropertyUtil;

/**
 * The connections of a catalog in PostgreSQL. Iceberg's own keep the server's {@code
 * synchronous_commit}, so a crash could undo a snapshot whose rows the log has already reclaimed.
 */
final class DurablePostgresPool extends JdbcClientPool {
  private static final String UNLOGGED_SQL =
      "SELECT 1 FROM pg_class WHERE oid = to_regclass('iceberg_tables') AND relpersistence <> 'p'";

  /**
   * A reload changes {@code reset_val}, and not a value that the session has set. So a reload to
   * "off" has no effect, and one to a stricter setting applies from the next action.
   */
  private static final String SYNCHRONOUS_COMMIT_SQL =
      """
      SELECT set_config(name, CASE reset_val WHEN 'off' THEN 'on' ELSE reset_val END, false)
      FROM pg_settings WHERE name = 'synchronous_commit'
      """;

  private final PrimaryConnector connector;
  private final AtomicReference<HostState> hostState;

  DurablePostgresPool(Map<String, String> properties, AtomicReference<HostState> hostState) {
    super(properties.get(CatalogProperties.URI), properties);
    this.hostState = hostState;
    Properties driverProperties = new Properties();
    driverProperties.putAll(
        PropertyUtil.propertiesWithPrefix(properties, JdbcCatalog.PROPERTY_PREFIX));
    connector =
        new PrimaryConnector(
            requireNonNull(properties.get(CatalogProperties.URI)), driverProperties);
  }

  /** The driver would take the first host that answers, which may be a former primary. */
  @Override
  protected Connection newClient() {
    try {
      Connection connection = connector.openConnection();
      PostgresConnections.enableConnectionCheck(connection, Duration.ofMillis(100));
      return connection;
    } catch (SQLException e) {
      throw new UncheckedSQLException(e, "cannot connect to the catalog");
    }
  }

  @Override
  public <R> R run(Action<R, Connection, SQLException> action, boolean retry)
      throws SQLException, InterruptedException {
    return super.run(
        connection -> {
          connector.verifyPrimary(connection);
          hostState.set(connector.getHostState(connection));
          if (!Statements.queryRows(connection, UNLOGGED_SQL, _ -> true).isEmpty()) {
            throw new UnsafeCatalogException(
                "the catalog is unlogged, so a crash would empty it; run ALTER TABLE iceberg_tables SET LOGGED");
          }
          Statements.queryRows(connection, SYNCHRONOUS_COMMIT_SQL, _ -> true);
          return action.run(connection);
        },
        retry);
  }
}
