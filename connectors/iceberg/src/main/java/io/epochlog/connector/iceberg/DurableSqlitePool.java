package io.epochlog.connector.iceberg;

import static java.util.Objects.requireNonNull;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.DatabaseFile;
import io.epochlog.core.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.jdbc.JdbcClientPool;
import org.apache.iceberg.jdbc.UncheckedSQLException;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a catalog in SQLite. With a rollback journal, a transaction commits by
 * unlinking the journal, and only {@code synchronous = EXTRA} syncs the directory after that.
 */
final class DurableSqlitePool extends JdbcClientPool {
  private static final Set<String> UNSAFE_JOURNAL_MODES = Set.of("off", "memory");

  /** The file of the pool's first connection. */
  private volatile @Nullable DatabaseFile openedFile;

  DurableSqlitePool(Map<String, String> properties) {
    super(properties.get(CatalogProperties.URI), properties);
  }

  @Override
  public <R> R run(Action<R, Connection, SQLException> action, boolean retry)
      throws SQLException, InterruptedException {
    R result = super.run(action, retry);
    requireNonNull(openedFile).verifyIdentity();
    return result;
  }

  @Override
  protected Connection newClient() {
    Connection connection = super.newClient();
    boolean isConfigured = false;
    try {
      configureConnection(connection);
      isConfigured = true;
      return connection;
    } catch (SQLException failure) {
      throw new UncheckedSQLException(failure, "cannot set synchronous = EXTRA");
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      if (!isConfigured) {
        close(connection);
      }
    }
  }

  private void configureConnection(Connection connection) throws SQLException, IOException {
    String file =
        queryText(connection, "SELECT file FROM pragma_database_list WHERE name = 'main'");
    if (file.isEmpty()) {
      throw new UnsafeCatalogException(
          "the SQLite catalog is not a file; set uri to jdbc:sqlite:FILE");
    }
    if (openedFile == null) {
      openedFile = new DatabaseFile(Path.of(file));
    }
    Statements.executeSql(connection, "PRAGMA synchronous = EXTRA");
    Statements.executeSql(connection, "PRAGMA fullfsync = ON");
    if (UNSAFE_JOURNAL_MODES.contains(queryText(connection, "PRAGMA journal_mode"))) {
      Statements.executeSql(connection, "PRAGMA journal_mode = DELETE");
    }
    // The last committer may have died between its unlink and its sync.
    DurableFiles.syncDirectory(Path.of(file).resolveSibling(""));
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    return Statements.queryRows(connection, sql, row -> row.getString(1)).getFirst();
  }
}
