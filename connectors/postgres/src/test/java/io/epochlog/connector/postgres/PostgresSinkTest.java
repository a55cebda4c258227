package io.epochlog.connector.postgres;

import static io.epochlog.client.connector.SinkException.Kind.FENCED;
import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.client.connector.SinkException.Kind.RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.postgres.connection.ConnectionMonitor;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("server")
final class PostgresSinkTest extends PostgresSuccessionContract {
  private static PostgresServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = PostgresServer.startNew("synchronous_commit = off", "deadlock_timeout = 100ms");
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void resetDatabase() throws SQLException {
    // A backend that is still dropping its staging table could deadlock on that table's types.
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(5))
        .until(() -> queryText("SELECT 1 FROM pg_class WHERE relpersistence = 't'").isEmpty());
    executeSql("DROP SCHEMA IF EXISTS public, extensions CASCADE; CREATE SCHEMA public");
  }

  @Override
  PostgresServer getServer() {
    return server;
  }

  @Override
  protected ConnectorOptions getConnectionOptions() {
    return ConnectorOptions.create("postgres", Path.of("."))
        .withOption("url", server.getUrl())
        .withOption("user", PostgresServer.USER);
  }

  @Override
  protected Connection openConnection() throws SQLException {
    return server.openConnection();
  }

  @Override
  protected AutoCloseable createBackup() throws IOException {
    Path backup = server.createBackup();
    return () -> server.restoreBackup(backup);
  }

  @Test
  void keepsCommitAcrossServerCrashDespiteAsynchronousDefault() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    server.stopImmediately();
    try {
      assertFailure(RETRYABLE, driver.addRow(0, 2, "b")::commitRows);
      assertFailure(RETRYABLE, () -> openDriver(1)).contains("refused");
    } finally {
      server.start();
    }
    assertThat(openDriver(1).getCommittedSequence(0)).isEqualTo(1);
  }

  @Test
  void convertsToCompatibleColumnTypes() throws Exception {
    executeSql(
        """
        CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN code AS varchar(2);
        CREATE TABLE events (a integer, b numeric(8,1), c code, d timestamp(3), e json, f mood,
          g uuid, h float8, i text, j numeric)
        """);
    Schema schema =
        createSchema(
            "a int64",
            "b decimal(9,2)",
            "c string",
            "d timestamp",
            "e json",
            "f string",
            "g string",
            "h decimal(9,2)",
            "i int32",
            "j float64");
    UUID token = new UUID(1, 2);
    Instant time = Instant.parse("2026-03-01T10:00:00.123Z");
    BigDecimal price = new BigDecimal("1.10");
    openDriver(schema, Map.of())
        .addRow(0, 7, price, "éé", time, "[1]", "calm", token.toString(), price, 5, -1.5e-7)
        .commitRows();
    assertThat(queryText("SELECT * FROM events"))
        .containsExactly(
            "7|1.1|éé|2026-03-01 10:00:00.123|[1]|calm|" + token + "|1.1|5|-0.00000015");
  }

  static Stream<Arguments> listUnconvertibleValues() {
    return Stream.of(
        Arguments.of("int64", "integer", 1L << 31),
        Arguments.of("int64", "float8", (1L << 53) + 1),
        Arguments.of("int64", "float8", 1_152_921_504_606_847_000L),
        Arguments.of("int64", "real", 123_456_790),
        Arguments.of("string", "xml", "<?xml version='1.0' encoding='ISO-8859-1'?><a>é</a>"),
        Arguments.of("int32", "numeric(3)", 1000),
        Arguments.of("decimal(9,2)", "numeric(9,1)", new BigDecimal("1.25")),
        Arguments.of("decimal(9,2)", "bigint", new BigDecimal("1.25")),
        Arguments.of("float64", "real", 0.123456789012),
        Arguments.of("string", "varchar(2)", "ab "),
        Arguments.of("string", "text", "a\0b"),
        Arguments.of("string", "uuid", "1-2-3-4-5"),
        Arguments.of("string", "jsonb", "{"),
        Arguments.of("timestamp", "timestamptz(0)", Instant.ofEpochMilli(1)));
  }

  @ParameterizedTest
  @MethodSource("listUnconvertibleValues")
  void rejectsValueThatDoesNotFit(String logType, String sqlType, Object value) throws Exception {
    executeSql("CREATE TABLE events (id bigint, amount " + sqlType + ")");
    SinkDriver driver = openDriver(createSchema("id int64", "amount " + logType), Map.of());
    driver.addRow(0, 1, null).addRow(0, 2, value).addRow(0, 3, null);
    assertFailure(REJECTED, driver::commitRows).contains("sequence 1", "amount");
  }

  @Test
  void storesLargeFloatAsItsExactInteger() throws Exception {
    executeSql("CREATE TABLE events (id bigint)");
    openDriver(createSchema("id float64"), Map.of()).addRow(0, 0x1p60).commitRows();
    assertThat(queryText("SELECT id FROM events")).containsExactly("" + (1L << 60));
  }

  @Test
  void rejectsUnsuitableTables() throws Exception {
    executeSql("CREATE TABLE events (id date, name text)");
    assertFailure(REJECTED, () -> openDriver(1)).contains("\"id\" has type date", "int64");
    executeSql("ALTER TABLE events SET UNLOGGED");
    assertFailure(REJECTED, () -> openDriver(1)).contains("SET LOGGED");
  }

  @Test
  void rejectsUnloggedPartition() throws Exception {
    executeSql("CREATE TABLE events (id bigint, name text) PARTITION BY RANGE (id)");
    executeSql("CREATE UNLOGGED TABLE events_rest PARTITION OF events DEFAULT");
    assertFailure(REJECTED, () -> openDriver(1)).contains("ALTER TABLE events_rest SET LOGGED");
  }

  @Test
  void noticesColumnTypeChangedBetweenCommits() throws Exception {
    SinkDriver driver = openDriver(1);
    executeSql("ALTER TABLE events ALTER id TYPE float8");
    assertFailure(RETRYABLE, driver.addRow(0, 1, "a")::commitRows).contains("changed");
    openDriver(1).addRow(0, 1, "a").commitRows();
    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void keepsProgressInTheSchemaOfTheTable() throws Exception {
    executeSql("CREATE SCHEMA \"Sales.2026\"");
    openDriver(SCHEMA, Map.of("table", "\"Sales.2026\".events")).addRow(0, 1, "a").commitRows();
    assertThat(queryText("SELECT sum(sequence_sum) FROM \"Sales.2026\".epochlog_progress"))
        .containsExactly("1");
  }

  @Test
  void writesEachShardToItsDatabase() throws Exception {
    executeSql("CREATE DATABASE other");
    ConnectorOptions options =
        getConnectionOptions()
            .withOption("url", server.getUrl("other"), server.getUrl())
            .withOption("table", "events");
    Sink sink = new PostgresSinkFactory().createSink(options, SCHEMA);
    SinkClaim claim =
        new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 1, new VnodeRange(2, 4));
    try (SinkDriver driver = new SinkDriver(sink, SCHEMA, claim)) {
      driver.claimVnodes();
      driver.addRow(2, 1, "a").commitRows();
    }
    assertThat(sink.getShardCount()).isEqualTo(2);
    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void explainsLockHeldByAnotherSession() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, Map.of("lock_timeout", "100ms"));
    try (Connection holder = openConnection()) {
      Statements.executeSql(holder, "BEGIN; LOCK TABLE events");
      assertFailure(RETRYABLE, driver.addRow(0, 1, "a")::commitRows).contains("lock_timeout");
    }
  }

  /** The driver reads nothing while it writes a COPY, so notices would fill both socket buffers. */
  @ParameterizedTest
  @CsvSource({"NOTICE,40,1048576", "INFO,40,1048576", "INFO,4000,10000"})
  void copiesThroughTriggerThatRaisesMessages(String level, int rowCount, int rowBytes)
      throws Exception {
    SinkDriver driver = openDriver(1);
    createRowTrigger("RAISE " + level + " '%', NEW");
    addRows(driver, rowCount, rowBytes).commitRows();
    assertThat(readIds()).hasSize(rowCount);
  }

  @Test
  void reconnectsOnceIfMessagesBeginDuringLargeCopy() throws Exception {
    Sink sink = createSink(SCHEMA);
    SinkDriver first = openDriver(sink, SCHEMA, 1);
    createRowTrigger("IF NEW.id > 2 THEN RAISE INFO '%', NEW; END IF");
    assertFailure(RETRYABLE, addRows(first, 100, 1 << 20)::commitRows);
    addRows(openDriver(sink, SCHEMA, 1), 100, 1 << 20).commitRows();
    assertThat(readIds()).hasSize(100);
  }

  /** The claims have one generation and different first vnodes, so that none evicts another. */
  @Test
  void mergesProgressAfterTheOpenTransactionsOfItsVnodes() throws Exception {
    Sink sink = createSink(SCHEMA, Map.of("lock_timeout", "30s"));
    List<SinkDriver> writers = new ArrayList<>();
    for (int vnode : new int[] {2, 1}) {
      writers.add(createDriver(sink, SCHEMA, 1, new VnodeRange(vnode, vnode + 1)));
      writers.getLast().claimVnodes();
      writers.getLast().addRow(vnode, vnode, "a").writeRows();
    }
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<List<VnodeProgress>> claim =
          executor.submit(createDriver(sink, SCHEMA, 1, ALL_VNODES)::claimVnodes);
      await().until(() -> !queryText("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      for (SinkDriver writer : writers) {
        writer.commitRows();
      }
      assertThat(claim.get())
          .extracting(VnodeProgress::nextSequence)
          .containsExactly(0L, 1L, 1L, 0L);
    }
    assertFailure(FENCED, writers.getFirst().addRow(2, 3, "late")::commitRows);
  }

  @Test
  void incrementsExistingKeyWithoutInsertTriggerOrDefault() throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, hits bigint, number integer)");
    SinkDriver driver =
        openDriver(createSchema("id int64", "hits int64"), Map.of("mode", "increment"));
    driver.addRow(0, 1, 1).commitRows();
    executeSql(
        "CREATE SEQUENCE numbers; ALTER TABLE events ALTER number SET DEFAULT nextval('numbers')");
    driver.addRow(0, 1, 1).addRow(0, 2, 1).commitRows();
    executeSql("ALTER TABLE events ALTER number DROP DEFAULT");
    createRowTrigger("NEW.hits = 100");
    driver.addRow(0, 1, 1).commitRows();
    assertThat(queryText("SELECT * FROM events ORDER BY id")).containsExactly("1|3|null", "2|1|1");
  }

  /** A sleeping trigger stops the server from reading, so that a large COPY blocks in a write. */
  @ParameterizedTest
  @CsvSource({"1,false", "40,false", "40,true"})
  void endsCallToUnresponsiveServer(int rowCount, boolean aborts) throws Exception {
    SinkDriver driver = openDriver(SCHEMA, Map.of("timeout", aborts ? "10m" : "1s"));
    createRowTrigger("PERFORM pg_sleep(600)");
    addRows(driver, rowCount, 1 << 20);
    if (aborts) {
      CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS)
          .execute(driver.getConnection()::abort);
    }
    assertFailure(RETRYABLE, driver::commitRows).contains(aborts ? "aborted" : "timeout");
    openDriver(1);
    executeSql("SET lock_timeout = '20s'; DROP TRIGGER on_row ON events");
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void endsCallOnBrokenConnectionOnceServerIsReachable(boolean endsBackend) throws Exception {
    try (BlackHoleProxy proxy = new BlackHoleProxy(server.getPort())) {
      SinkDriver driver = openDriver(SCHEMA, Map.of("url", proxy.getUrl(), "timeout", "2m"));
      proxy.abandonConnections();
      if (endsBackend) {
        executeSql(
            "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'epochlog/%'");
      }
      driver.addRow(0, 1, "lost");
      CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(proxy::resumeForwarding);

      assertFailure(RETRYABLE, driver::commitRows).contains("the connection is broken");
    }
  }

  @Test
  void endsClaimOnBrokenConnectionOnceServerIsReachable() throws Exception {
    try (BlackHoleProxy proxy = new BlackHoleProxy(server.getPort())) {
      // Without this, the driver's own 5 s wait for the answer to its TLS request comes first.
      String url = proxy.getUrl() + "?sslmode=disable";
      Sink sink = createSink(SCHEMA, Map.of("url", url, "timeout", "2m"));
      SinkDriver driver = createDriver(sink, SCHEMA, 1, new VnodeRange(0, 1));
      proxy.abandonConnections();
      CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS).execute(proxy::resumeForwarding);

      assertFailure(RETRYABLE, driver::claimVnodes).contains("the connection is broken");
    }
  }

  @Test
  void letsSlowStatementFinish() throws Exception {
    SinkDriver driver = openDriver(1);
    createRowTrigger("PERFORM pg_sleep(5)");

    driver.addRow(0, 1, "slow").commitRows();

    assertThat(openDriver(2).getCommittedRowCount()).isOne();
  }

  @Test
  void takesTurnsAfterIncrementsDeadlock() throws Exception {
    Schema schema = createSchema("id int64", "hits int64");
    Sink sink = createSink(schema, Map.of("mode", "increment"));
    CyclicBarrier bothHoldOneKey = new CyclicBarrier(2);
    List<Callable<Integer>> readers = new ArrayList<>();
    for (int vnode : new int[] {0, 1}) {
      VnodeRange vnodes = new VnodeRange(vnode, vnode + 1);
      SinkDriver first = createDriver(sink, schema, 1, vnodes);
      SinkDriver second = createDriver(sink, schema, 1, vnodes);
      readers.add(
          () -> {
            first.claimVnodes();
            first.addRow(vnode, vnode, 1).writeRows();
            bothHoldOneKey.await();
            try {
              first.addRow(vnode, 1 - vnode, 1).commitRows();
              return 0;
            } catch (SinkException e) {
              assertThat(e).hasMessageContaining("deadlock");
              second.claimVnodes();
              second.addRow(vnode, vnode, 1).addRow(vnode, 1 - vnode, 1).writeRows();
              assertThat(queryText("SELECT mode FROM pg_locks WHERE locktype = 'advisory'"))
                  .containsExactly("ExclusiveLock", "ExclusiveLock");
              second.commitRows();
              return 1;
            }
          });
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      List<Future<Integer>> deadlockCounts = executor.invokeAll(readers);
      assertThat(deadlockCounts.get(0).get() + deadlockCounts.get(1).get()).isEqualTo(1);
    }
    assertThat(queryText("SELECT hits FROM events")).containsExactly("2", "2");
  }

  /** The host 127.1 reaches the test's server, and is not spelled like a loopback address. */
  @Test
  void requiresVerifiedTlsOfRemoteHostByDefault() throws Exception {
    String url = server.getUrl().replace("127.0.0.1", "127.1");
    assertFailure(RETRYABLE, () -> openDriver(SCHEMA, Map.of("url", url)))
        .contains("does not support SSL", "sslmode=verify-full", "sslmode=disable");
    openDriver(SCHEMA, Map.of("url", url + "?sslmode=disable")).addRow(0, 1, "a").commitRows();
  }

  @Test
  void sharesOneMonitorBetweenTheSinksOfAShard() {
    PostgresOptions options =
        PostgresOptions.parse(getConnectionOptions().withOption("table", "events"), SCHEMA);
    assertThat(ConnectionMonitor.getMonitor(server.getUrl(), options))
        .isSameAs(ConnectionMonitor.getMonitor(server.getUrl(), options));
  }

  @Test
  void readsPasswordFromTheEnvironment() throws Exception {
    String password = System.getenv("PATH");
    executeSql(
        "CREATE ROLE loader LOGIN PASSWORD $p$%s$p$; GRANT ALL ON SCHEMA public TO loader"
            .formatted(password));
    openDriver(SCHEMA, Map.of("user", "loader", "password_env", "PATH"))
        .addRow(0, 1, "a")
        .commitRows();
    assertFailure(REJECTED, () -> openDriver(SCHEMA, Map.of("password_env", "EPOCHLOG_UNSET")))
        .contains("password_env")
        .doesNotContain("EPOCHLOG_UNSET");
  }

  @ParameterizedTest
  @CsvSource({
    "url,jdbc:postgresql://localhost/db?user=a&password=s3cret",
    "url,jdbc:postgresql://localhost:5432/s3cret?x@localhost/db",
    "url,postgres://a:s3cret@localhost/db",
    "url,jdbc:postgresql://localhost/db?user=a&pwd=s3cret",
    "url,jdbc:postgresql://localhost/db?passwd=s3cret",
    "url,jdbc:postgresql://a:s3cret%40localhost:5432/db",
    "password,s3cret",
    "password_env,s3cret!"
  })
  void refusesSecretInOptionsWithoutRepeatingIt(String key, String value) {
    assertThatThrownBy(() -> createSink(SCHEMA, Map.of(key, value)))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageNotContaining("s3cret");
  }

  @Test
  void sumsAndChecksRowsThatLaterOnesSupersede() throws Exception {
    Schema schema = createSchema("id int64", "amount int64", "name string");
    openDriver(schema, Map.of("mode", "increment", "dead_letter_table", "rejects"))
        .addRow(0, 1, 1, "a")
        .addRow(0, 1, 10, "invalid\0")
        .addRow(0, 1, 100, "b")
        .addRow(0, 1, 1000, null)
        .addRow(0, 2, 1, "c")
        .addRow(0, 2, 10, "d")
        .addRow(0, 2, 100, "invalid\0")
        .commitRows();
    assertThat(queryText("SELECT id, amount, name FROM events ORDER BY id"))
        .containsExactly("1|1101|b", "2|11|d");
    assertThat(queryText("SELECT _seq FROM rejects ORDER BY _seq")).containsExactly("1", "6");
  }

  private void createRowTrigger(String statement) throws SQLException {
    createTrigger("BEFORE INSERT", statement);
  }

  private static SinkDriver addRows(SinkDriver driver, int rowCount, int rowBytes) {
    for (int id = 0; id < rowCount; id++) {
      driver.addRow(0, id, "x".repeat(rowBytes));
    }
    return driver;
  }
}
