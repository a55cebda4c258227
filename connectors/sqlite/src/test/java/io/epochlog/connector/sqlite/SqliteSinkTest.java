package io.epochlog.connector.sqlite;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.client.connector.SinkException.Kind.RETRYABLE;
import static io.epochlog.core.row.Operation.DELETE;
import static io.epochlog.core.row.Operation.INSERT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.SqlValidRowContract;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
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
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class SqliteSinkTest extends SqlValidRowContract {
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
  void leavesNoWriteAheadLogForABackupThatIsCopiedOverTheFile() throws Exception {
    Sink sink = createSink(SCHEMA);
    SinkDriver frozen = openDriver(sink, SCHEMA, 1).addRow(0, 1, "a").writeRows();
    assertFailure(RETRYABLE, () -> sink.prepareForRestore(0)).contains("open transaction");
    frozen.commitRows();

    sink.prepareForRestore(0);

    assertThat(directory.resolve("events.db-wal")).isEmptyFile();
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
  void checksAccessWithoutCreatingTheFile() throws Exception {
    assertFailure(RETRYABLE, () -> createSink(SCHEMA).checkAccess(0));
    openDriver(1);
    createSink(SCHEMA).checkAccess(0);
  }

  @Test
  void failsCommitToDeletedFile() throws Exception {
    SinkDriver driver = openDriver(1).addRow(0, 1, "a").writeRows();
    Files.delete(directory.resolve("events.db"));
    assertFailure(RETRYABLE, driver::commitRows).contains("no longer accessible");
  }

  @Test
  void confirmsNoProgressOfAReplacedFile() throws Exception {
    SinkDriver driver = openDriver(1);
    AutoCloseable backup = createBackup();
    driver.addRow(0, 1, "a").commitRows();
    backup.close();
    assertFailure(RETRYABLE, driver.getConnection()::identifyStore).contains("was replaced");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VACUUM",
        "DELETE FROM events; VACUUM; ANALYZE",
        "ALTER TABLE events ADD extra; ALTER TABLE events RENAME extra TO other; ALTER TABLE events DROP other",
        "ALTER TABLE events RENAME TO other; ALTER TABLE other RENAME TO Events"
      })
  void keepsTableIdsThroughMaintenance(String script) throws Exception {
    SinkDriver driver = openDriver(1);
    StoreIdentity expected = driver.getConnection().identifyStore();
    driver.addRow(0, 1, "a").commitRows();

    executeScript(Splitter.on(';').splitToList(script));

    driver.addRow(0, 2, "b").commitRows();
    assertThat(expected.tableId()).isNotEmpty();
    assertThat(identifyStore()).isEqualTo(expected);
  }

  @Test
  void keepsTableIdsThroughRestoreOfTheWholeDatabase() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    StoreIdentity expected = driver.getConnection().identifyStore();
    List<String> script = new ArrayList<>(dumpTable("events", /* includesTriggers= */ true));
    script.addAll(dumpTable("epochlog_progress", /* includesTriggers= */ true));
    driver.addRow(0, 2, "b").commitRows();

    executeScript(script);

    assertThat(identifyStore()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"events,false", "events,true", "epochlog_progress,false", "epochlog_progress,true"})
  void changesOnlyTheIdOfARestoredTable(String table, boolean includesTriggers) throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    StoreIdentity before = driver.getConnection().identifyStore();
    List<String> script = dumpTable(table, includesTriggers);
    driver.addRow(0, 2, "b").commitRows();

    executeScript(script);

    assertFailure(RETRYABLE, driver.addRow(0, 3, "c")::commitRows).contains("was replaced");
    StoreIdentity after = identifyStore();
    assertThat(after.tableId().equals(before.tableId())).isNotEqualTo(table.equals("events"));
    assertThat(after.progressId().equals(before.progressId())).isEqualTo(table.equals("events"));
    assertThat(identifyStore()).isEqualTo(after);
  }

  @Test
  void keepsTableIdsWhenAnotherSinkTaskStartsAtALaterSequence() throws Exception {
    SinkDriver first = createDriver(createSink(SCHEMA), SCHEMA, 1, new VnodeRange(0, 1));
    first.claimVnodes();
    StoreIdentity expected = first.getConnection().identifyStore();

    createDriver(createSink(SCHEMA), SCHEMA, 1, new VnodeRange(1, 2))
        .getConnection()
        .claimVnodes(List.of(new VnodeProgress(1, new Epoch(0), 40)));

    assertThat(first.getConnection().identifyStore()).isEqualTo(expected);
  }

  private StoreIdentity identifyStore() throws SinkException {
    return openDriver(2).getConnection().identifyStore();
  }

  /** Returns the statements that replace {@code table} with its present state. */
  private List<String> dumpTable(String table, boolean includesTriggers) throws SQLException {
    executeSql("CREATE TABLE dump_%1$s AS SELECT * FROM %1$s".formatted(table));
    List<String> script = new ArrayList<>(List.of("DROP TABLE " + table));
    script.addAll(
        queryText(
            "SELECT sql FROM sqlite_schema WHERE tbl_name = '%s' AND (type = 'table' OR type = 'trigger' AND %b)"
                .formatted(table, includesTriggers)));
    script.add("INSERT INTO %1$s SELECT * FROM dump_%1$s".formatted(table));
    return script;
  }

  private void executeScript(List<String> statements) throws SQLException {
    for (String sql : statements) {
      executeSql(sql);
    }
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
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").writeRows().addRow(0, 1, "b").addRow(0, 2, "c");
    assertFailure(REJECTED, driver::commitRows).contains("UNIQUE", "sequence 1");
    assertThat(readIds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"append", "upsert"})
  void repeatsTransactionThatATriggerRollsBackWithDeadLetters(String mode) throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name text)");
    executeSql(
        "CREATE TRIGGER on_row BEFORE INSERT ON events WHEN NEW.id < 0 BEGIN SELECT RAISE(ROLLBACK, 'blocked'); END");
    Sink sink = createSink(SCHEMA, createDeadLetterOptions(mode));
    ThrowingCallable attempt =
        () ->
            openDriver(sink, SCHEMA, 1)
                .addRow(0, 1, "a")
                .writeRows()
                .addRow(0, -1, "b")
                .addRow(0, 2, "c")
                .addRow(0, -2, "d")
                .commitRows();
    for (int badRowCount = 0; badRowCount < 2; badRowCount++) {
      assertFailure(RETRYABLE, attempt).contains("rolled back");
      assertThat(readIds()).isEmpty();
    }
    assertThatCode(attempt).doesNotThrowAnyException();
    assertThat(readIds()).containsExactly(1L, 2L);
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("1", "3");
  }

  @ParameterizedTest
  @CsvSource({"BEFORE,true", "'',true", "AFTER,false"})
  void sendsNoUpdatePastAnInsertTrigger(String timing, boolean stops) throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name text, maximum integer NOT NULL)");
    executeSql("INSERT INTO events VALUES (1, 'old', 9)");
    executeSql("CREATE TRIGGER on_row " + timing + " INSERT ON events BEGIN SELECT 1; END");
    SinkDriver driver = openDriver(SCHEMA, createDeadLetterOptions("upsert")).addRow(0, 1, "new");
    if (stops) {
      assertFailure(REJECTED, driver::commitRows).contains("BEFORE INSERT trigger");
    } else {
      driver.commitRows();
    }
    assertThat(queryText("SELECT name FROM events")).containsExactly(stops ? "old" : "new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", note text", ", number INTEGER PRIMARY KEY"})
  void deadLettersAnUpdateThatFailsInsideAnInsertTrigger(String otherColumn) throws Exception {
    executeSql("CREATE TABLE events (id bigint UNIQUE, name text" + otherColumn + ")");
    executeSql("CREATE TABLE audit (name text CHECK (name <> 'bad'))");
    executeSql("INSERT INTO events (id, name) VALUES (1, 'old')");
    executeSql(
        "CREATE TRIGGER on_row BEFORE INSERT ON events BEGIN INSERT INTO audit VALUES (NEW.name); END");
    openDriver(SCHEMA, createDeadLetterOptions("upsert")).addRow(0, 1, "bad").commitRows();

    assertThat(queryText("SELECT name FROM events")).containsExactly("old");
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("0");
  }

  @Test
  void keepsLatestValuesOfEqualKeys() throws Exception {
    assertKeepsLatestValuesOfEqualKeys("text COLLATE NOCASE");
  }

  @ParameterizedTest
  @CsvSource({"upsert,10", "increment,11"})
  void findsFloatKeyInTheFormOfTheFirstRelease(String mode, String expectedAmount)
      throws Exception {
    executeSql("CREATE TABLE events (id real PRIMARY KEY, amount bigint)");
    executeSql("INSERT INTO events VALUES (123456790, 1)");
    SinkDriver driver =
        openDriver(createSchema("id float32", "amount int64"), createDeadLetterOptions(mode));
    driver.addRow(0, Float.parseFloat("123456792"), 10).addRow(0, 0x1p40f, 20).commitRows();
    assertThat(queryText("SELECT CAST(id AS integer), amount FROM events ORDER BY id"))
        .containsExactly("123456790|" + expectedAmount, (1L << 40) + "|20");

    executeSql("INSERT INTO events VALUES (123456792, 1)");
    assertFailure(REJECTED, driver.addRow(0, Float.parseFloat("123456792"), 10)::commitRows)
        .contains("two rows");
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

  @ParameterizedTest
  @CsvSource({
    "COLLATE NOCASE,'',User@x.com,user@x.com",
    "COLLATE RTRIM,'','a ',a",
    "'',COLLATE nocase,A,a",
    "PRIMARY KEY,COLLATE NOCASE,A,a"
  })
  void ordersKeysThatTheIndexTreatsAsEqual(
      String columnClause, String indexClause, String first, String second) throws Exception {
    executeSql("CREATE TABLE events (id text " + columnClause + ", version integer)");
    executeSql("CREATE UNIQUE INDEX ids ON events (id " + indexClause + ")");
    executeSql("CREATE UNIQUE INDEX exact_ids ON events (id COLLATE BINARY)");
    assertOrdersEqualKeys("string", first, second);
  }

  @Test
  void reportsLockConflictsBecauseATransactionLocksTheFile() throws Exception {
    assertThat(openDriver(1).getConnection().hasLockConflicts()).isTrue();
  }

  @Test
  void requiresEveryRowForLatestValuesOfInexactKeys() throws Exception {
    executeSql("CREATE TABLE events (id text COLLATE NOCASE PRIMARY KEY, hits integer, name text)");
    Schema schema = createSchema("id string", "hits int64", "name string");
    SinkDriver driver = openDriver(schema, Map.of("mode", "increment"));
    assertThat(driver.getConnection().requiresEveryRow()).isTrue();
  }

  @Test
  void deletesOnlyTheKeyThatAnExactIndexMatches() throws Exception {
    executeSql("CREATE TABLE events (id text COLLATE NOCASE, PRIMARY KEY (id COLLATE BINARY))");
    SinkDriver driver = openDriver(createSchema("id string"), UPSERT);
    driver.addRow(0, "a").addRow(1, "A").addChange(DELETE, 0, "a").commitRows();
    assertThat(queryText("SELECT * FROM events")).containsExactly("A");
  }

  @Test
  void noticesUniqueIndexAddedBetweenCommits() throws Exception {
    SinkDriver driver = openDriver(createSchema("id string"), UPSERT);
    executeSql("CREATE UNIQUE INDEX ids ON events (id COLLATE NOCASE)");
    assertFailure(RETRYABLE, driver.addRow(0, "a")::commitRows).contains("changed");
  }

  @ParameterizedTest
  @CsvSource({
    "append,UNIQUE ON CONFLICT IGNORE,1",
    "append,UNIQUE ON CONFLICT REPLACE,1",
    "upsert,unique on conflict /* x */ replace,1",
    "increment,UNIQUE ON CONFLICT IGNORE,1",
    "append,NOT NULL ON CONFLICT REPLACE DEFAULT 0,2"
  })
  void rejectsRowThatAConflictClauseWouldDiscard(String mode, String constraint, int sequence)
      throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, hits integer " + constraint + ")");
    SinkDriver driver = openDriver(createSchema("id int64", "hits int64"), Map.of("mode", mode));
    driver.addRow(0, 1, 5).addRow(0, 2, 5).addRow(0, 3, null);
    assertFailure(REJECTED, driver::commitRows).contains("sequence " + sequence, "events.hits");
  }

  @ParameterizedTest
  @CsvSource({"append,INSERT", "upsert,UPDATE", "upsert,DELETE", "increment,UPDATE"})
  void rejectsRowThatATriggerSkips(String mode, String event) throws Exception {
    Schema schema = createSchema("id int64", "hits int64");
    openDriver(schema, Map.of("mode", mode)).addRow(0, 1, 5).commitRows();
    executeSql(
        "CREATE TRIGGER skips BEFORE " + event + " ON events BEGIN SELECT RAISE(IGNORE); END");
    SinkDriver driver = openDriver(schema, Map.of("mode", mode));
    driver.addChange(event.equals("DELETE") ? DELETE : INSERT, 0, 1, 6);
    assertFailure(REJECTED, driver::commitRows).contains("sequence 1", "trigger");
  }

  @Test
  void keepsConflictClauseOfTriggerBody() throws Exception {
    executeSql("CREATE TABLE events (id integer, name text)");
    executeSql("CREATE TABLE names (name text UNIQUE)");
    executeSql(
        "CREATE TRIGGER copies AFTER INSERT ON events BEGIN INSERT OR IGNORE INTO names VALUES (NEW.name); END");
    SinkDriver driver = openDriver(1);
    IntStream.range(0, 300).forEach(id -> driver.addRow(0, id, "a"));
    driver.commitRows();
    assertThat(readIds()).hasSize(300);
  }

  @Test
  void rejectsNullThatWouldBecomeARowId() throws Exception {
    executeSql("CREATE TABLE events (id bigint, number integer PRIMARY KEY)");
    SinkDriver driver = openDriver(createSchema("id int64", "number int64"), Map.of());
    assertFailure(REJECTED, driver.addRow(0, 1, null)::commitRows).contains("number", "rowid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"RAISE(ABORT, 'invalid card ' || NEW.id)", "json_extract('{}', NEW.name)"})
  void keepsValuesOutOfTriggerErrors(String expression) throws Exception {
    executeSql("CREATE TABLE events (id integer, name text)");
    executeSql("CREATE TRIGGER fails BEFORE INSERT ON events BEGIN SELECT " + expression + "; END");
    assertFailureWithoutMarker(openDriver(1).addRow(0, MARKER, "" + MARKER)::commitRows)
        .contains("sequence 0", "trigger");
  }

  @Test
  void keepsValuesOutOfErrorOfDeadLetterTable() throws Exception {
    executeSql("CREATE TABLE events (id integer, name text NOT NULL)");
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    executeSql(
        "CREATE TRIGGER fails BEFORE INSERT ON rejects BEGIN SELECT RAISE(ABORT, NEW.row_json); END");
    assertFailureWithoutMarker(driver.addRow(0, MARKER, null)::commitRows).contains("trigger");
  }

  @Test
  void deadLettersNothingBecauseOfInvalidTrigger() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    executeSql("CREATE TRIGGER fails AFTER INSERT ON events BEGIN DELETE FROM missing; END");
    assertFailure(RETRYABLE, driver.addRow(0, 1, "a")::commitRows);
    assertFailure(REJECTED, () -> openDriver(1)).contains("no such table");
  }

  static Stream<Arguments> listInexactSums() {
    return Stream.of(
        Arguments.of("int64", 1L << 53, 1L),
        Arguments.of("decimal(20,0)", BigDecimal.valueOf(1L << 53), BigDecimal.ONE),
        Arguments.of("float64", 0x1p53, 1.0),
        Arguments.of("float64", 1.0, 1e-20),
        Arguments.of("float64", 1e308, 1e308));
  }

  @ParameterizedTest
  @MethodSource("listInexactSums")
  void rejectsSumThatRealColumnWouldRound(String type, Object first, Object second)
      throws Exception {
    executeSql("CREATE TABLE events (id integer PRIMARY KEY, total real)");
    SinkDriver driver =
        openDriver(createSchema("id int64", "total " + type), Map.of("mode", "increment"));
    assertFailure(REJECTED, driver.addRow(0, 1, first).addRow(0, 1, second)::commitRows)
        .contains("sequence 1", "total")
        .doesNotContain("900719925");
  }

  @Test
  void sumsFloatsExactlyInCreatedTable() throws Exception {
    SinkDriver driver =
        openDriver(createSchema("id int64", "total float64"), Map.of("mode", "increment"));
    driver.addRow(0, 1, 0.1).addRow(0, 1, 0.2).addRow(0, 2, 0x1p53).addRow(0, 2, 1.0);
    driver.addRow(0, 3, 1.0).addRow(0, 3, 1e-20);
    driver.addRow(0, 4, 1.0).addRow(0, 4, 1e-20).addChange(DELETE, 0, 4, 1e-20).commitRows();
    assertThat(queryText("SELECT total, typeof(total) FROM events ORDER BY id"))
        .containsExactly(
            "0.3|real", "9007199254740993|integer", "1.00000000000000000001|text", "1.0|real");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NAME", "_EPOCH"})
  void refusesColumnNameThatDiffersOnlyInCase(String name) {
    assertThatThrownBy(() -> createSink(createSchema("name string", name + " int32")))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContainingAll(name, "column_names");
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert", "increment"})
  void limitsColumnCount(String mode) throws Exception {
    assertColumnLimit(mode, 1997);
  }

  @Test
  void identifiesTableIndependentlyOfSpelling() throws Exception {
    Path link = Files.createSymbolicLink(directory.resolve("link"), directory);
    ConnectorOptions linked =
        ConnectorOptions.create("sqlite", link).withOption("path", "events.db");
    SqliteSinkFactory factory = new SqliteSinkFactory();
    assertThat(
            factory.identifyTargets(getConnectionOptions().withOption("table", "events"), SCHEMA))
        .isEqualTo(factory.identifyTargets(linked.withOption("table", "main.Events"), SCHEMA))
        .isNotEqualTo(factory.identifyTargets(linked.withOption("table", "other"), SCHEMA));
  }

  @Test
  void noticesColumnAddedBetweenCommits() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    executeSql("ALTER TABLE events ADD COLUMN _op text");
    assertFailure(RETRYABLE, driver.addRow(0, 2, "b")::commitRows).contains("changed");
  }
}
