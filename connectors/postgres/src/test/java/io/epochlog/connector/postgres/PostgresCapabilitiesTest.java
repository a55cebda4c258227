package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.sql.Statements;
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
import org.junit.jupiter.api.Test;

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

  /** An index with the former name would make the restore of an earlier dump fail. */
  @Test
  void renamesThePrimaryKeyWithThePositionTable() throws Exception {
    assertCheckFollowsARename();

    try (Connection connection = openConnection()) {
      assertThat(
              Statements.queryRows(
                  connection,
                  "SELECT indexname = tablename || '_pkey' FROM pg_indexes WHERE tablename LIKE 'epochlog_positions%'",
                  row -> row.getBoolean(1)))
          .containsExactly(true, true);
    }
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
