package io.epochlog.connector.sqlite;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.testing.SqlSinkFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;

final class SqliteCapabilitiesTest implements SqlSinkFixture {
  private final String url;

  SqliteCapabilitiesTest(@TempDir Path directory) throws IOException {
    url = "jdbc:sqlite:" + Files.createFile(directory.resolve("test.db"));
  }

  @Override
  public ConnectorOptions getConnectionOptions() {
    return ConnectorOptions.create("sqlite", Path.of(".")).withOption("url", url);
  }

  @Override
  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(url);
  }
}
