package io.epochlog.connector.postgres;

import static io.epochlog.core.row.Operation.DELETE;
import static io.epochlog.core.row.Operation.INSERT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.core.row.Operation;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.SqlKeyOrderContract;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("server")
final class PostgresKeyOrderTest extends SqlKeyOrderContract {
  @AutoClose private static PostgresServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.startNew("wal_level = logical");
  }

  @BeforeEach
  void clearDatabase() throws SQLException {
    server.executeSql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
  }

  @Override
  protected ConnectorOptions getConnectionOptions() {
    return ConnectorOptions.create("postgres", Path.of("."))
        .withOption("url", server.getUrl())
        .withOption("user", PostgresServer.USER)
        .withOption("lock_timeout", "25s");
  }

  @Override
  protected Connection openConnection() throws SQLException {
    return server.openConnection();
  }

  @Override
  protected String getCaseInsensitiveType() throws SQLException {
    executeSql("CREATE EXTENSION citext");
    return "citext";
  }

  @Override
  protected String getTableNamesSql() {
    return "SELECT tablename FROM pg_tables";
  }

  @ParameterizedTest
  @MethodSource("io.epochlog.testing.SqlKeyOrderContract#listTablesAndOperations")
  void stopsAtAnAbsentKeyThatAnOpenTransactionHasWritten(
      TableKind kind, Operation first, Operation second) throws Exception {
    Job job = createJob(kind);
    if (first == DELETE) {
      job.commitRow(DELETE, "other", 0, 1);
    }
    job.getDriver(1, 2);
    SinkDriver open = job.getDriver(0, 2).addChange(first, 0, "a", 2).writeRows();
    FutureTask<Boolean> concurrent =
        new FutureTask<>(
            () -> {
              job.commitRow(second, "a", 1, 2);
              return true;
            });
    Thread.ofPlatform().start(concurrent);
    await("a wait for a lock")
        .until(
            () ->
                concurrent.isDone()
                    || !queryColumn("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());

    open.commitRows();

    assertThatThrownBy(concurrent::get).hasMessageContaining("sink accept-order");
    assertThat(readRows()).hasSize(first == INSERT ? 1 : 0);
  }

  @Test
  void showsLogicalDecodingNoInsertForADeleteOfAnAbsentKey() throws Exception {
    Job job = createJob(TableKind.CREATED_BY_SINK);
    job.commitRow(DELETE, "a", 0, 1);
    executeSql("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')");
    try {
      job.commitRow(DELETE, "b", 0, 2);

      assertThat(queryColumn("SELECT data FROM pg_logical_slot_get_changes('changes', NULL, NULL)"))
          .isNotEmpty()
          .noneMatch(change -> change.contains("table public.events"));
      assertStops(() -> job.commitRow(INSERT, "b", 1, 3));
    } finally {
      executeSql("SELECT pg_drop_replication_slot('changes')");
    }
  }

  @Test
  void checksAKeyWhoseUpdateATriggerHasSkipped() throws Exception {
    Job job = createJob(TableKind.CREATED_BY_SINK);
    job.commitRow(INSERT, "other", 0, 1);
    executeSql(
        """
        INSERT INTO events VALUES ('a', 2);
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_unchanged BEFORE UPDATE ON events FOR EACH ROW
          WHEN (OLD.version = NEW.version) EXECUTE FUNCTION skip_row()
        """);

    job.commitRow(INSERT, "a", 0, 2);

    assertStops(() -> job.commitRow(INSERT, "a", 1, 1));
  }

  @Test
  void checksBesideALaterJobWhoseProgressTableIsInAnotherSchema() throws Exception {
    Job first = createJob(TableKind.CREATED_BY_SINK);
    first.commitRow(INSERT, "kept", 0, 2);
    first.commitRow(INSERT, "moved", 0, 2);
    executeSql("CREATE SCHEMA other");
    try {
      Job later = createJob(getConnectionOptions().withOption("progress_table", "other.progress"));
      later.commitRow(INSERT, "kept", 1, 3);
      later.commitRow(INSERT, "moved", 1, 3);

      first.commitRow(INSERT, "kept", 0, 4);
      assertStops(() -> first.commitRow(INSERT, "moved", 1, 1));
    } finally {
      executeSql("DROP SCHEMA other CASCADE");
    }
  }

  @Test
  void stopsALaterJobUntilItMayWriteThePositionsOfTheFirst() throws Exception {
    Job first = createJob(TableKind.CREATED_BY_SINK);
    first.commitRow(INSERT, "a", 0, 2);
    String positionTable = findPositionTable();
    Job later =
        createJob(
            PostgresFixture.createLoader(server, server.getPort())
                .withOption("lock_timeout", "25s"));
    executeSql("GRANT ALL ON events, epochlog_progress TO loader");

    assertThatThrownBy(() -> later.commitRow(INSERT, "a", 1, 3))
        .hasMessageContainingAll("GRANT SELECT, INSERT, UPDATE", positionTable);
    later.closeConnections();
    executeSql("GRANT SELECT, INSERT, UPDATE ON %s TO loader".formatted(positionTable));
    later.commitRow(INSERT, "a", 1, 3);

    assertStops(() -> first.commitRow(INSERT, "a", 1, 1));
  }
}
