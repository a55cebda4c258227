package io.epochlog.connector.postgres;

import static io.epochlog.client.connector.SinkException.Kind.RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of how a sink's sessions affect each other and the database's other users. */
abstract class PostgresLockContract extends PostgresTableContract {
  private static final Schema HITS_SCHEMA = createSchema("id int64", "hits int64");
  private static final String PARTITIONED_TABLE_SQL =
      """
      CREATE TABLE events (id bigint PRIMARY KEY, hits bigint) PARTITION BY RANGE (id);
      CREATE TABLE archived PARTITION OF events FOR VALUES FROM (MINVALUE) TO (0);
      CREATE TABLE recent PARTITION OF events FOR VALUES FROM (0) TO (MAXVALUE)
      """;

  @Test
  void endsOnlyOlderSessionsOfItsOwnVnodes() throws Exception {
    SinkDriver moved = openSinkTask(createSink(SCHEMA), 1, 0, 2).addRow(1, 1, "a").writeRows();
    SinkDriver unmoved = openSinkTask(createSink(SCHEMA), 1, 2, 4).addRow(2, 2, "b").writeRows();

    openSinkTask(createSink(SCHEMA), 2, 1, 2).addRow(1, 3, "c").commitRows();

    unmoved.commitRows();
    assertFailure(RETRYABLE, moved::commitRows);
    assertThat(readIds()).containsExactly(2L, 3L);
  }

  @Test
  void serializesAllSinkTasksAfterATriggerHasDeadlockedOne() throws Exception {
    openDriver(1).close();
    executeSql("CREATE TABLE totals AS SELECT generate_series(0, 1) AS id, 0 AS row_count");
    createTrigger("AFTER INSERT", "UPDATE totals SET row_count = row_count + 1 WHERE id = NEW.id");
    CyclicBarrier bothHoldOneTotal = new CyclicBarrier(2);
    List<Callable<Boolean>> sinkTasks = new ArrayList<>();
    for (int vnode : new int[] {0, 1}) {
      Sink sink = createSink(SCHEMA);
      SinkDriver driver = openSinkTask(sink, 2, vnode, vnode + 1);
      sinkTasks.add(
          () -> {
            driver.addRow(vnode, vnode, "a").writeRows();
            bothHoldOneTotal.await();
            try {
              driver.addRow(vnode, 1 - vnode, "b").commitRows();
            } catch (SinkException e) {
              assertThat(e).hasMessageContaining("deadlock");
              openSinkTask(sink, 2, vnode, vnode + 1)
                  .addRow(vnode, 0, "a")
                  .addRow(vnode, 1, "b")
                  .commitRows();
            }
            return true;
          });
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      for (Future<Boolean> sinkTask : executor.invokeAll(sinkTasks)) {
        sinkTask.get();
      }
    }

    SinkDriver uninvolved = openSinkTask(createSink(SCHEMA), 2, 2, 3).addRow(2, 0, "c").writeRows();

    assertThat(queryText("SELECT mode FROM pg_locks WHERE locktype = 'advisory'"))
        .containsOnly("ExclusiveLock");
    uninvolved.commitRows();
    assertThat(queryText("SELECT row_count FROM totals ORDER BY id")).containsExactly("3", "2");
    assertThat(openSinkTask(createSink(SCHEMA), 2, 3, 4).getConnection().hasLockConflicts())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsLockConflictsAfterATimeoutOnlyAtARowLock(boolean isRowLock) throws Exception {
    Sink sink = createSink(SCHEMA, Map.of("mode", "upsert", "lock_timeout", "1500ms"));
    SinkDriver driver = openDriver(sink, SCHEMA, 1);
    driver.addRow(0, 1, "a").commitRows();
    try (Connection other = openConnection()) {
      Statements.executeSql(
          other, "BEGIN; " + (isRowLock ? "SELECT FROM events FOR UPDATE" : "LOCK events"));
      assertFailure(RETRYABLE, driver.addRow(0, 1, "b")::commitRows).contains("lock_timeout");
    }

    assertThat(openDriver(sink, SCHEMA, 2).getConnection().hasLockConflicts()).isEqualTo(isRowLock);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert", "increment"})
  void shortensStatementsToFitTheStatementTimeout(String mode) throws Exception {
    String url = getServer().getUrl() + "?options=-c%20statement_timeout=500";
    Schema schema = createSchema("id int64", "hits int64");
    openDriver(schema, Map.of("mode", mode)).close();
    createTrigger("BEFORE INSERT", "PERFORM pg_sleep(0.01)");
    SinkDriver driver = openDriver(schema, Map.of("url", url, "mode", mode));
    IntStream.range(0, 60).forEach(id -> driver.addRow(0, id, 1));

    driver.commitRows();

    assertThat(queryText("SELECT count(*), sum(hits) FROM events")).containsExactly("60|60");
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert", "increment"})
  void shortensStatementsAfterANetworkTimeout(String mode) throws Exception {
    Schema schema = createSchema("id int64", "hits int64");
    openDriver(schema, Map.of("mode", mode)).close();
    createTrigger("BEFORE INSERT", "PERFORM pg_sleep(0.1)");
    Sink sink = createSink(schema, Map.of("timeout", "3s", "mode", mode));
    SinkDriver first = openDriver(sink, schema, 1);
    IntStream.range(0, 32).forEach(id -> first.addRow(0, id, 1));
    assertFailure(RETRYABLE, first::commitRows);

    SinkDriver second = openDriver(sink, schema, 1);
    IntStream.range(0, 32).forEach(id -> second.addRow(0, id, 1));
    second.commitRows();

    assertThat(queryText("SELECT count(*), sum(hits) FROM events")).containsExactly("32|32");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(150)
  void commitsARowThatOutlastsTheNetworkTimeoutAtARetry(boolean isDeferred) throws Exception {
    openDriver(1).close();
    createTrigger("BEFORE INSERT", "PERFORM pg_sleep(10)");
    if (isDeferred) {
      executeSql(
          queryText(
                  "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE tgrelid = 'events'::regclass")
              .getFirst()
              .replaceFirst(
                  "CREATE TRIGGER (\\S+) BEFORE INSERT ON (\\S+)",
                  "DROP TRIGGER $1 ON $2; CREATE CONSTRAINT TRIGGER $1 AFTER INSERT ON $2 INITIALLY DEFERRED"));
    }
    Sink sink = createSink(SCHEMA, Map.of("timeout", "3s"));
    SinkDriver first = openDriver(sink, SCHEMA, 1);
    assertFailure(RETRYABLE, () -> first.addRow(0, 1, "a").commitRows());

    // As in a sink task, an attempt is repeated if the server has not answered its probe.
    long committedRowCount =
        await()
            .atMost(Duration.ofSeconds(100))
            .ignoreExceptionsMatching(
                failure -> failure instanceof SinkException e && e.getKind() == RETRYABLE)
            .until(
                () -> {
                  SinkDriver retry = openDriver(sink, SCHEMA, 2);
                  retry.addRow(0, 2, "a").commitRows();
                  return retry.getCommittedRowCount();
                },
                _ -> true);

    assertThat(readIds()).contains(2L).hasSize((int) committedRowCount);
  }

  @Test
  void addsColumnWithoutQueueingBehindALongTransactionAgain() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    executeSql(
        """
        CREATE SEQUENCE attempts;
        CREATE FUNCTION count_attempt() RETURNS event_trigger LANGUAGE plpgsql
          AS $$BEGIN PERFORM nextval('attempts'); END$$;
        CREATE EVENT TRIGGER on_alter ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
          EXECUTE FUNCTION count_attempt()
        """);
    Schema wider = createSchema("id int64", "name string", "score int32");
    Sink sink = createSink(wider, Map.of("lock_timeout", "10m", "timeout", "10s"));
    try (Connection report = openConnection()) {
      Statements.executeSql(report, "BEGIN; SELECT FROM events");
      for (int attempt = 0; attempt < 3; attempt++) {
        assertFailure(RETRYABLE, () -> openDriver(sink, wider, 2)).contains("ALTER TABLE", "pid");
      }
      assertThat(queryText("SELECT last_value FROM attempts")).containsExactly("1");
      Statements.executeSql(report, "COMMIT");
    }

    openDriver(sink, wider, 2).addRow(0, 2, "b", 5).commitRows();
    assertThat(queryText("SELECT score FROM events WHERE id = 2")).containsExactly("5");
  }

  @ParameterizedTest
  @CsvSource({
    "append,false,1|1 2|1",
    "upsert,false,1|5",
    "upsert,true,1|5",
    "increment,false,1|6 2|0"
  })
  void claimsAndWritesWhileAnotherPartitionIsLocked(
      String mode, boolean hasTrigger, String expectedRows) throws Exception {
    executeSql(PARTITIONED_TABLE_SQL);
    if (hasTrigger) {
      createTrigger("BEFORE INSERT OR UPDATE", "NULL");
    }
    Map<String, String> options = Map.of("mode", mode, "lock_timeout", "200ms");
    openDriver(HITS_SCHEMA, options).addRow(0, 1, 1).commitRows();
    try (Connection maintenance = openConnection()) {
      Statements.executeSql(maintenance, "BEGIN; LOCK TABLE archived");

      SinkDriver driver = openDriver(HITS_SCHEMA, options);
      driver.addRow(0, 2, 1).commitRows();
      if (!mode.equals("append")) {
        driver.addRow(0, 1, 5).addChange(Operation.DELETE, 0, 2, 1).commitRows();
      }
    }

    assertThat(String.join(" ", queryText("SELECT * FROM events ORDER BY id")))
        .isEqualTo(expectedRows);
  }

  @Test
  void repeatsATransactionDuringWhichAPartitionGainedATrigger() throws Exception {
    executeSql(PARTITIONED_TABLE_SQL);
    SinkDriver driver =
        openDriver(HITS_SCHEMA, Map.of("mode", "upsert")).addRow(0, 1, 1).writeRows();
    executeSql(
        """
        SET lock_timeout = '5s';
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RETURN NULL; END$$;
        CREATE TRIGGER on_insert BEFORE INSERT ON archived FOR EACH ROW EXECUTE FUNCTION skip_row()
        """);

    assertFailure(RETRYABLE, driver.addRow(0, -1, 1)::commitRows).contains("has gained a trigger");
    assertThat(readIds()).isEmpty();
  }

  @Test
  void writesWhileAnUnwrittenBaseTableAndTheDeadLetterTableAreIndexed() throws Exception {
    executeSql(
        """
        CREATE TABLE stored (id bigint, name text); CREATE TABLE archived (LIKE stored);
        CREATE VIEW events AS TABLE stored UNION ALL TABLE archived
        """);
    createTrigger("INSTEAD OF INSERT", "INSERT INTO stored VALUES (NEW.*)");
    SinkDriver driver =
        openDriver(SCHEMA, Map.of("dead_letter_table", "rejects", "lock_timeout", "200ms"));
    try (Connection maintenance = openConnection()) {
      Statements.executeSql(
          maintenance, "BEGIN; CREATE INDEX ON archived (id); CREATE INDEX ON rejects (_seq)");

      driver.addRow(0, 1, "a").commitRows();
    }

    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void commitsNoDeadLetterToATableThatBecameUnlogged() throws Exception {
    executeSql("CREATE TABLE events (id bigint CHECK (id > 0), name text)");
    SinkDriver driver = openDriver(SCHEMA, createDeadLetterOptions("append"));
    executeSql("ALTER TABLE rejects SET UNLOGGED");

    assertFailure(RETRYABLE, driver.addRow(0, -1, "a")::commitRows).contains("rejects is unlogged");
  }

  @Test
  void checksAccessByLoggingIn() throws Exception {
    createSink(SCHEMA).checkAccess(0);
    assertFailure(RETRYABLE, () -> createSink(SCHEMA, Map.of("user", "unknown")).checkAccess(0));
  }

  private SinkDriver openSinkTask(Sink sink, long generation, int startVnode, int endVnode)
      throws SinkException {
    SinkDriver driver =
        createDriver(sink, SCHEMA, generation, new VnodeRange(startVnode, endVnode));
    driver.claimVnodes();
    return driver;
  }
}
