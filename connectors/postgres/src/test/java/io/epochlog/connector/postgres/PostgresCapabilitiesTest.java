package io.epochlog.connector.postgres;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.testing.FailoverContract;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SqlSinkFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;

@Tag("server")
final class PostgresCapabilitiesTest implements SqlSinkFixture, FailoverContract {
  @AutoClose private PostgresServer server = PostgresServer.startNew();
  @AutoClose private @Nullable PostgresServer stoppedServer;

  PostgresCapabilitiesTest() throws IOException {}

  @Override
  public ConnectorOptions getConnectionOptions() {
    return ConnectorOptions.create("postgres", Path.of("."))
        .withOption("url", server.getUrl())
        .withOption("user", PostgresServer.USER);
  }

  @Override
  public Connection openConnection() throws SQLException {
    return server.openConnection();
  }

  @Override
  public AutoCloseable startLaggingReplica() throws IOException {
    PostgresServer standby = server.startStandby();
    stoppedServer = standby;
    standby.stop();
    return () -> {
      server.stopImmediately();
      stoppedServer = server;
      server = standby;
      standby.start();
      standby.promoteStandby();
    };
  }
}
