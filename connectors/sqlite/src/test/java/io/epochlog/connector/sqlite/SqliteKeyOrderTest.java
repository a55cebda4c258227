package io.epochlog.connector.sqlite;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.testing.SqlKeyOrderContract;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;

final class SqliteKeyOrderTest extends SqlKeyOrderContract {
  @TempDir Path directory;

  @Override
  protected ConnectorOptions getConnectionOptions() {
    return ConnectorOptions.create("sqlite", directory).withOption("url", "jdbc:sqlite:events.db");
  }

  @Override
  protected Connection openConnection() throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("events.db"));
  }

  @Override
  protected String getCaseInsensitiveType() {
    return "TEXT COLLATE NOCASE";
  }

  @Override
  protected String getTableNamesSql() {
    return "SELECT name FROM sqlite_schema WHERE type = 'table'";
  }
}
