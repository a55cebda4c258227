package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.RecordingSink;
import io.epochlog.connector.sql.Statements;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.PgBouncer;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the sink's session under reloads, roles and poolers. */
@Tag("server")
final class PostgresSessionTest extends PostgresFixture {
  private PostgresServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = closeAfterTest(PostgresServer.startNew("fsync = off"));
  }

  @Test
  void commitsSynchronouslyAfterEachReload() throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint, setting text DEFAULT current_setting('synchronous_commit'))");
    SinkDriver driver = openDriver(createOptions(server.getPort()), 1);
    for (String setting : List.of("off", "remote_apply")) {
      server.executeSql("ALTER SYSTEM SET synchronous_commit = " + setting);
      server.executeSql("SELECT pg_reload_conf()");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> queryColumn(server, "SHOW synchronous_commit").contains(setting));
      driver.addRow(0, 1).commitRows();
    }
    assertThat(queryColumn(server, "SELECT setting FROM events"))
        .containsExactly("on", "remote_apply");
  }

  /** With many rows, the socket still has unsent bytes at the abort. */
  @ParameterizedTest
  @CsvSource({"false,1", "true,1", "false,1000000"})
  void endsASlowStatementAtAnAbort(boolean isPooled, int rowCount, @TempDir Path directory)
      throws Exception {
    createSlowTable(rowCount / 100);
    int port =
        isPooled
            ? closeAfterTest(new PgBouncer(directory, server, "pool_mode = session")).getPort()
            : server.getPort();
    SinkDriver driver = openDriver(createOptions(port).withOption("buffer_size", "64MiB"), 1);
    IntStream.range(0, rowCount).forEach(id -> driver.addRow(0, id));
    String sleepingSql = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> commit = executor.submit(() -> assertThatThrownBy(driver::commitRows));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !queryColumn(server, sleepingSql).isEmpty());

      driver.getConnection().abort();
      commit.get();
    }

    server.executeSql("BEGIN; SET LOCAL lock_timeout = '30s'; LOCK events; COMMIT");
  }

  /** The timeout closes the socket only after the pooler's buffers have filled. */
  @Test
  void endsASlowStatementWhoseUnsentRowsAreInAPooler(@TempDir Path directory) throws Exception {
    createSlowTable(10_000);
    PgBouncer pooler = closeAfterTest(new PgBouncer(directory, server, "pool_mode = session"));
    SinkDriver driver =
        openDriver(
            createOptions(pooler.getPort())
                .withOption("buffer_size", "64MiB")
                .withOption("timeout", "10s"),
            1);
    IntStream.range(0, 1_000_000).forEach(id -> driver.addRow(0, id));
    assertThatThrownBy(driver::commitRows).isInstanceOf(SinkException.class);

    ExpectedFailure.assertFailsWith(
        "lock timeout",
        () -> server.executeSql("BEGIN; SET LOCAL lock_timeout = '3s'; LOCK events; COMMIT"));
  }

  /** The first COPY of a connection is small, so only a later row can leave bytes unsent. */
  private void createSlowTable(int slowId) throws SQLException {
    server.executeSql(
        """
        CREATE TABLE events (id bigint);
        CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_sleep(3600); RETURN NEW; END';
        CREATE TRIGGER delay_row BEFORE INSERT ON events FOR EACH ROW
          WHEN (NEW.id = %d) EXECUTE FUNCTION delay_row()
        """
            .formatted(slowId));
  }

  @Test
  void endsAFrozenTransactionAtAPause() throws Exception {
    ConnectorOptions options = createOptions(server.getPort());
    openDriver(options, 1).addRow(0, 1).writeRows();

    createSink(options).prepareForRestore(0);

    ExpectedFailure.assertFailsWith(
        "lock timeout",
        () -> server.executeSql("BEGIN; SET LOCAL lock_timeout = '1s'; LOCK events; COMMIT"));
  }

  @Test
  void endsFrozenSessionOfALoginWithADefaultRole() throws Exception {
    ConnectorOptions options = createLoader(server, server.getPort());
    server.executeSql(
        "CREATE ROLE table_owner ROLE loader; ALTER ROLE loader SET role = 'table_owner'");
    openDriver(options, 1).addRow(0, 1).writeRows();

    openDriver(options, 2).addRow(0, 2).commitRows();

    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("2");
  }

  @Test
  void endsFrozenSessionOfAnotherUserIfItMay() throws Exception {
    openDriver(createLoader(server, server.getPort()), 1).addRow(0, 1).writeRows();

    openDriver(createOptions(server.getPort()), 2).addRow(0, 2).commitRows();

    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("2");
  }

  @Test
  void endsFrozenSessionOfAUserThatItMayNotSignal() throws Exception {
    ConnectorOptions loader = createLoader(server, server.getPort());
    FakeCatalog.FakeJob job = new FakeCatalog().submitJob(SCHEMA, "a").addSink(loader);
    closeAfterTest(job.createDriver(0)).claimVnodes();
    job.updateSink(createOptions(server.getPort()));
    SinkDriver frozen = closeAfterTest(job.createDriver(0));
    frozen.claimVnodes();
    frozen.addRow(0, 1).writeRows();
    job.updateSink(loader);

    SinkDriver successor = closeAfterTest(job.createDriver(0));
    successor.claimVnodes();
    successor.addRow(0, 2).commitRows();

    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("2");
  }

  @Test
  void stopsAfterARewindAtDeadLettersThatItMayNotRead() throws Exception {
    ConnectorOptions options =
        createLoader(server, server.getPort()).withOption("dead_letter_table", "rejects");
    openDriver(options, 1).close();
    server.executeSql(
        "ALTER TABLE events ADD CHECK (id > 0); REVOKE SELECT ON rejects FROM loader");
    openDriver(options, 1).addRow(0, -1).commitRows();
    server.executeSql("DELETE FROM epochlog_progress");

    assertThatThrownBy(() -> openRewoundDriver(options).addRow(0, -1).commitRows())
        .hasMessageContaining("GRANT SELECT (sink_id, _vnode, _seq)");
    server.executeSql("GRANT SELECT (sink_id, _vnode, _seq) ON rejects TO loader");
    openRewoundDriver(options).addRow(0, -1).commitRows();
    assertThat(queryColumn(server, "SELECT count(*) FROM rejects")).containsExactly("1");
  }

  @Test
  void reportsRowsThatTheRoleMayNotReadAsPossiblyLogged() throws Exception {
    Sink sink =
        createSink(createLoader(server, server.getPort()).withOption("progress_table", "own"));
    server.executeSql("CREATE TABLE events (id bigint, _vnode integer)");
    SinkDriver other = openDriver(createOptions(server.getPort()), 1);
    assertThat(((RecordingSink) sink).readWriters(List.of()).unrecordedRows()).isEmpty();

    other.addRow(0, 1).commitRows();

    assertThat(((RecordingSink) sink).readWriters(List.of()).unrecordedRows()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void endsFrozenSessionThroughAnOlderSessionOfAPool(int generation, @TempDir Path directory)
      throws Exception {
    PgBouncer pooler =
        closeAfterTest(
            new PgBouncer(directory, server, "pool_mode = session", "default_pool_size = 2"));
    ConnectorOptions options = createOptions(pooler.getPort());
    try (Connection other = pooler.openConnection()) {
      Statements.executeSql(other, "SELECT 1");
      openDriver(options, 1).addRow(0, 1).writeRows();
    }

    openDriver(options, generation).addRow(0, 2).commitRows();

    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("2");
  }

  @ParameterizedTest
  @CsvSource({"transaction,0", "transaction,1", "statement,0"})
  void refusesSharedSessionBeforeItChangesASetting(
      String mode, int roundRobin, @TempDir Path directory) throws Exception {
    PgBouncer pooler =
        closeAfterTest(
            new PgBouncer(
                directory, server, "pool_mode = " + mode, "server_round_robin = " + roundRobin));

    assertThatThrownBy(() -> openDriver(createOptions(pooler.getPort()), 1))
        .hasMessageContainingAll("transaction pooling", "pool_mode = session");

    assertThat(readPooledSession(pooler)).isEqualTo("0 0");
  }

  @Test
  void countsNoReleasedSessionOfAPoolAsAnotherClient(@TempDir Path directory) throws Exception {
    PgBouncer pooler = closeAfterTest(new PgBouncer(directory, server, "pool_mode = session"));
    SinkConnection sink = openDriver(createOptions(pooler.getPort()), 1).getConnection();
    int initialCount = sink.readConnectionQuota().orElseThrow().connectionCount();
    List<Connection> others = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      others.add(closeAfterTest(pooler.openConnection()));
      Statements.executeSql(others.getLast(), "SELECT 1");
    }
    assertThat(sink.readConnectionQuota().orElseThrow().connectionCount()).isLessThan(initialCount);

    for (Connection other : others) {
      other.close();
    }

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> sink.readConnectionQuota().orElseThrow().connectionCount() >= initialCount);
  }

  @Test
  void limitsTheQuotaToTheSizeOfASessionPool(@TempDir Path directory) throws Exception {
    PgBouncer pooler =
        closeAfterTest(
            new PgBouncer(directory, server, "pool_mode = session", "default_pool_size = 5"));
    ConnectorOptions options = createOptions(pooler.getPort());
    SinkConnection sink = openPooledDriver(options, 0).getConnection();
    List<SinkDriver> others = new ArrayList<>();
    for (int vnode = 1; vnode < 5; vnode++) {
      others.add(openPooledDriver(options, vnode));
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> sink.readConnectionQuota().orElseThrow().connectionCount() == 3);

    others.forEach(SinkDriver::close);
    assertThat(sink.readConnectionQuota().orElseThrow().connectionCount()).isLessThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RESET ALL", ""})
  void reconnectsThroughAPoolerThatDiscardsNoSessionState(
      String resetQuery, @TempDir Path directory) throws Exception {
    PgBouncer pooler =
        closeAfterTest(
            new PgBouncer(
                directory,
                server,
                "pool_mode = session",
                "default_pool_size = 2",
                "server_reset_query = " + resetQuery));
    ConnectorOptions options = createOptions(pooler.getPort()).withOption("mode", "upsert");

    for (int vnode = 0; vnode < 3; vnode++) {
      try (SinkDriver driver = openPooledDriver(options, vnode)) {
        driver.addRow(vnode, vnode).commitRows();
      }
    }

    assertThat(queryColumn(server, "SELECT count(*) FROM events")).containsExactly("3");
  }

  @Test
  void startsAKeyedSinkThroughAPoolOfOneSession(@TempDir Path directory) throws Exception {
    PgBouncer pooler =
        closeAfterTest(
            new PgBouncer(directory, server, "pool_mode = session", "default_pool_size = 1"));
    ConnectorOptions options = createOptions(pooler.getPort()).withOption("mode", "upsert");
    SinkDriver driver =
        closeAfterTest(new FakeCatalog().submitJob(SCHEMA, "a").addSink(options).createDriver(0));

    driver.claimVnodes();
    driver.addRow(0, 1).commitRows();

    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("1");
  }

  @Test
  void startsAShardedSinkThroughPoolsOfOneSession(
      @TempDir Path directory, @TempDir Path secondDirectory) throws Exception {
    PostgresServer second = closeAfterTest(PostgresServer.startNew("fsync = off"));
    String[] settings = {"pool_mode = session", "default_pool_size = 1"};
    String[] urls =
        Stream.of(
                closeAfterTest(new PgBouncer(directory, server, settings)),
                closeAfterTest(new PgBouncer(secondDirectory, second, settings)))
            .map(pooler -> "jdbc:postgresql://127.0.0.1:" + pooler.getPort() + "/postgres")
            .toArray(String[]::new);
    ConnectorOptions options = createOptions().withOption("url", urls).withOption("mode", "upsert");
    FakeCatalog.FakeJob job = new FakeCatalog().submitJob(SCHEMA, "a").addSink(options);
    closeAfterTest(job.createDriver(1)).claimVnodes();

    ExpectedFailure.assertFailsWith(
        "writers of shard 1", closeAfterTest(job.createDriver(0))::claimVnodes);
  }

  @Test
  void startsASecondSinkThroughAPoolOfOneSession(@TempDir Path directory) throws Exception {
    PgBouncer pooler =
        closeAfterTest(
            new PgBouncer(directory, server, "pool_mode = session", "default_pool_size = 1"));
    ConnectorOptions options = createOptions(pooler.getPort());
    openDriver(options, 1);
    FakeCatalog.FakeJob other =
        new FakeCatalog()
            .submitJob(SCHEMA, "a")
            .addSink(options.withOption("table", "other").withOption("timeout", "1s"));

    // The first claim only times out.
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .untilAsserted(
            () ->
                ExpectedFailure.assertFailsWith(
                    "no free server session", closeAfterTest(other.createDriver(0))::claimVnodes));
  }

  @Test
  void stopsLoggingInWhileTheSessionPoolIsFull(@TempDir Path directory) throws Exception {
    PgBouncer pooler =
        closeAfterTest(
            new PgBouncer(
                directory,
                server,
                "pool_mode = session",
                "default_pool_size = 1",
                "max_client_conn = 8"));
    ConnectorOptions options = createOptions(pooler.getPort());
    try (Connection other = pooler.openConnection()) {
      Statements.executeSql(other, "SELECT 1");
      for (int attempt = 0; attempt < 12; attempt++) {
        assertThatThrownBy(() -> openDriver(options.withOption("timeout", "1s"), 1))
            .hasMessageNotContaining("max_client_conn");
      }
      assertThatThrownBy(() -> openDriver(options, 1))
          .hasMessageContainingAll("no free server session", "max_connections");
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SinkException.class)
        .untilAsserted(() -> openDriver(options, 1).addRow(0, 1).commitRows());

    assertThat(queryColumn(server, "SELECT id FROM events")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "CREATE TABLE events (id date); GRANT ALL ON events TO loader|cannot hold the schema's type",
        "CREATE TABLE events (id bigint)|permission denied for table events",
        "REVOKE CREATE ON SCHEMA public FROM PUBLIC|permission denied for schema public",
        "CREATE UNLOGGED TABLE events (id bigint)|is unlogged",
        "CREATE TABLE events (id bigint); ALTER TABLE events ENABLE ROW LEVEL SECURITY|BYPASSRLS",
        "CREATE VIEW events AS SELECT 1::bigint AS id|INSTEAD OF INSERT"
      })
  void refusesInADryRunWhatTheClaimRefuses(String setupSql, String expectedCause) throws Exception {
    ConnectorOptions options = createLoader(server, server.getPort());
    server.executeSql(setupSql);

    SinkException refusal =
        assertThatExceptionOfType(SinkException.class)
            .isThrownBy(() -> createSink(options).checkTarget(0))
            .withMessageContaining(expectedCause)
            .actual();

    assertThat(refusal.getKind()).isEqualTo(SinkException.Kind.REJECTED);
    assertThatThrownBy(() -> openDriver(options, 1)).hasMessage(refusal.getMessage());
  }

  /** An attempt fails at once while a probe of an earlier one is still in the pooler's queue. */
  private SinkDriver openPooledDriver(ConnectorOptions options, int vnode) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsMatching(
            failure -> String.valueOf(failure.getMessage()).contains("no free server session"))
        .until(() -> openVnodeDriver(options, SCHEMA, vnode), _ -> true);
  }

  private static String readPooledSession(PgBouncer pooler) throws SQLException {
    try (Connection connection = pooler.openConnection()) {
      String sql =
          "SELECT current_setting('lock_timeout') || ' ' || count(*) FROM pg_prepared_statements";
      return Statements.queryRows(connection, sql, row -> row.getString(1)).getFirst();
    }
  }
}
