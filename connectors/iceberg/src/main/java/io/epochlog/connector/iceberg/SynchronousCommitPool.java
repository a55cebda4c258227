package io.epochlog.connector.iceberg;

import io.epochlog.connector.postgres.PostgresConnections;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.jdbc.JdbcClientPool;
import org.apache.iceberg.jdbc.UncheckedSQLException;

/**
 * The connections of a catalog in PostgreSQL. Iceberg's own keep the server's {@code
 * synchronous_commit}, so a crash could undo a snapshot whose rows the log has already reclaimed.
 */
final class SynchronousCommitPool extends JdbcClientPool {
  SynchronousCommitPool(Map<String, String> properties) {
    super(properties.get(CatalogProperties.URI), properties);
  }

  @Override
  protected Connection newClient() {
    Connection connection = super.newClient();
    try (Statement statement = connection.createStatement()) {
      statement.execute("SELECT " + PostgresConnections.SYNCHRONOUS_COMMIT_SQL);
      return connection;
    } catch (SQLException failure) {
      close(connection);
      throw new UncheckedSQLException(failure, "cannot enable synchronous_commit");
    }
  }
}
