package io.epochlog.connector.sqlite;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.testing.SqlQueryContract;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

final class SqliteGroupingTest extends SqlQueryContract {
  @TempDir Path directory;

  @Override
  protected ConnectorOptions getConnectionOptions() {
    return ConnectorOptions.create("sqlite", directory).withOption("path", "groups.db");
  }

  @Override
  protected Connection openConnection() throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("groups.db"));
  }

  @Override
  protected List<String> createRestrictedKeyTypes() {
    return List.of("int");
  }

  @Override
  protected ConnectorOptions createDatabaseInOtherEncoding() throws SQLException {
    try (Connection connection = openConnection()) {
      Statements.executeSql(connection, "PRAGMA encoding = 'UTF-16le'");
      Statements.executeSql(connection, "CREATE TABLE other (id)");
    }
    return getConnectionOptions();
  }
}
