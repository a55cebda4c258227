package io.epochlog.connector.sqlite;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.client.connector.SinkException.Kind.RETRYABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.SqlSinkContract;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SqliteSinkTest extends SqlSinkContract {
  @TempDir Path directory;

  @Override
  protected ConnectorOptions getConnectionOptions() {
    return ConnectorOptions.create("sqlite", directory)
        .withOption("url", "jdbc:sqlite:events.db")
        .withOption("lock_timeout", "1s");
  }

  @Override
  protected Connection openConnection() throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("events.db"));
  }

  @Override
  protected AutoCloseable createBackup() throws IOException {
    Path backup = Files.copy(directory.resolve("events.db"), directory.resolve("backup.db"));
    return () ->
        Files.move(backup, directory.resolve("events.db"), StandardCopyOption.REPLACE_EXISTING);
  }

  @Override
  protected boolean canEvictLockHolder() {
    return false;
  }

  @Test
  void abortEndsWaitForLock() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, Map.of("lock_timeout", "10m"));
    try (Connection holder = openConnection()) {
      Statements.executeSql(holder, "BEGIN IMMEDIATE");
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS)
          .execute(driver.getConnection()::abort);
      assertFailure(RETRYABLE, driver.addRow(0, 1, "a")::commitRows);
    }
  }

  /** SQLite reports this conflict without calling the busy handler. */
  @Test
  void waitsForWriterBeforeChangingTheJournalMode() throws Exception {
    Sink sink = createSink(SCHEMA, Map.of("lock_timeout", "1m"));
    SinkDriver driver = createDriver(sink, SCHEMA, 1, ALL_VNODES);
    try (Connection holder = openConnection();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Statements.executeSql(holder, "CREATE TABLE other (id integer)");
      Statements.executeSql(holder, "BEGIN IMMEDIATE");
      Future<?> claim = executor.submit(driver::claimVnodes);
      assertThat(claim)
          .failsWithin(Duration.ofMillis(500))
          .withThrowableOfType(TimeoutException.class);
      Statements.executeSql(holder, "COMMIT");
      claim.get();
    }
    assertThat(queryText("PRAGMA journal_mode")).containsExactly("wal");
  }

  @Test
  void failsCommitToDeletedFile() throws Exception {
    SinkDriver driver = openDriver(1).addRow(0, 1, "a").writeRows();
    Files.delete(directory.resolve("events.db"));
    assertFailure(RETRYABLE, driver::commitRows).contains("no longer accessible");
  }

  @Test
  void refusesValuesThatTheAffinityWouldAlter() throws Exception {
    executeSql("CREATE TABLE events (id real, code integer, price numeric, ratio real)");
    Schema schema = createSchema("id int64", "code string", "price decimal(20,2)", "ratio float64");
    openDriver(schema, Map.of("dead_letter_table", "rejects"))
        .addRow(0, 1, "7", new BigDecimal("12.25"), 0.5)
        .addRow(0, (1L << 53) + 1, null, null, null)
        .addRow(0, 3, "007", null, null)
        .addRow(0, 4, null, new BigDecimal("123456789012345678.91"), null)
        .addRow(0, 5, null, null, Double.NaN)
        .commitRows();
    assertThat(queryText("SELECT * FROM events")).containsExactly("1.0|7|12.25|0.5");
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void commitsNothingAfterTriggerRollsBackTheTransaction() throws Exception {
    executeSql("CREATE TABLE events (id bigint UNIQUE ON CONFLICT ROLLBACK, name text)");
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    driver.addRow(0, 1, "a").writeRows().addRow(0, 1, "b").addRow(0, 2, "c");
    assertFailure(REJECTED, driver::commitRows).contains("UNIQUE");
    assertThat(readIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jdbc:sqlite::memory:", "jdbc:sqlite:", "jdbc:sqlite:a?synchronous=0"})
  void refusesUrlThatIsNotDurable(String url) {
    assertThatThrownBy(() -> createSink(SCHEMA, Map.of("url", url)))
        .isInstanceOf(InvalidOptionException.class);
  }

  @Test
  void keepsOrderAndFindsRejectedRowInLargeCommit() throws Exception {
    executeSql("CREATE TABLE events (id bigint CHECK (id <> 300), name text)");
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    IntStream.range(0, 1000).forEach(id -> driver.addRow(0, id, "a"));
    driver.commitRows();
    assertThat(queryText("SELECT id FROM events ORDER BY rowid"))
        .isEqualTo(
            IntStream.range(0, 1000).filter(id -> id != 300).mapToObj(String::valueOf).toList());
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("300");
  }

  @Test
  void continuesWaitingCommitWhenLockIsReleased() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, Map.of("lock_timeout", "10m")).addRow(0, 1, "a");
    FutureTask<?> commit =
        new FutureTask<>(
            () -> {
              driver.commitRows();
              return true;
            });
    try (Connection holder = openConnection()) {
      Statements.executeSql(holder, "BEGIN EXCLUSIVE");
      Thread committer = Thread.ofPlatform().start(commit);
      await().until(() -> committer.getState() == Thread.State.TIMED_WAITING);
    }
    commit.get();
    assertThat(readIds()).containsExactly(1L);
  }

  @Test
  void enforcesForeignKeys() throws Exception {
    executeSql("CREATE TABLE parents AS SELECT 1 AS id");
    executeSql("CREATE UNIQUE INDEX parent_ids ON parents (id)");
    executeSql("CREATE TABLE events (id integer REFERENCES parents (id), name text)");
    SinkDriver driver = openDriver(1).addRow(0, 1, "a").addRow(0, 2, "orphan");
    assertFailure(REJECTED, driver::commitRows).contains("sequence 1", "FOREIGN KEY");
  }

  @Test
  void keepsNumericTextInAnyColumnOfStrictTable() throws Exception {
    executeSql("CREATE TABLE events (id integer, name any) STRICT");
    openDriver(1).addRow(0, 1, "007").commitRows();
    assertThat(queryText("SELECT name FROM events")).containsExactly("007");
  }

  @Test
  void storesTextInNumericColumnUnchangedOrRejectsIt() throws Exception {
    executeSql("CREATE TABLE events (id integer, name numeric)");
    List<String> names =
        List.of("12\0", "12\0x", "a\0b", "0x10", "1_000", "1e", " 1", "1.", "+1", "-0", "Inf", "١");
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    names.forEach(name -> driver.addRow(0, names.indexOf(name), name));
    driver.commitRows();
    assertThat(readRows(SCHEMA))
        .isNotEmpty()
        .allSatisfy(
            row ->
                assertThat(row)
                    .isEqualTo(
                        List.of(row.getFirst(), names.get(((Long) row.getFirst()).intValue()))));
  }

  @Test
  void rejectsInfiniteIncrement() throws Exception {
    SinkDriver driver =
        openDriver(createSchema("id int64", "total float64"), Map.of("mode", "increment"));
    driver.addRow(0, 1, Double.POSITIVE_INFINITY).addRow(0, 1, Double.NEGATIVE_INFINITY);
    assertFailure(REJECTED, driver::commitRows).contains("sequence 0", "Infinity");
  }

  @Test
  void noticesColumnAddedBetweenCommits() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    executeSql("ALTER TABLE events ADD COLUMN _op text");
    assertFailure(RETRYABLE, driver.addRow(0, 2, "b")::commitRows).contains("changed");
  }
}
