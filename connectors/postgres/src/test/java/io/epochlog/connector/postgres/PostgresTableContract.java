package io.epochlog.connector.postgres;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.client.connector.SinkException.Kind.RETRYABLE;
import static io.epochlog.core.row.Operation.DELETE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.SqlValidRowContract;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of table definitions with which PostgreSQL merges, skips, loses or quotes rows. */
abstract class PostgresTableContract extends SqlValidRowContract {
  @Override
  protected String createSuccessorProgressName() throws SQLException {
    executeSql("CREATE SCHEMA IF NOT EXISTS extensions");
    return "extensions.progress";
  }

  @Test
  void leavesTheKeyTableOfAReplacedSinkInAnotherSchema() throws Exception {
    SinkId formerId = new SinkId(new UUID(1, 1));
    try (SinkDriver former = createDriver(VERSIONED_SCHEMA, VERSIONED, formerId, List.of())) {
      former.claimVnodes();
      former.addRow(0, 1, 9, "old").commitRows();
    }
    executeSql("CREATE SCHEMA extensions");
    PredecessorSink replaced =
        new PredecessorSink(
            formerId,
            getConnectionOptions().withOption("table", "events"),
            ReplacementKind.REPLACED);
    Map<String, String> options =
        Map.of("mode", "upsert", "version_column", "version", "table", "extensions.events");

    try (SinkDriver successor =
        createDriver(VERSIONED_SCHEMA, options, new SinkId(new UUID(2, 2)), List.of(replaced))) {
      successor.claimVnodes();
      successor.addRow(0, 1, 1, "new").commitRows();
    }

    assertThat(queryText("SELECT name FROM extensions.events")).containsExactly("new");
  }

  @Test
  void waitsForTheSessionsOfARemovedSinkThatItMayNotFence() throws Exception {
    SinkId formerId = new SinkId(new UUID(1, 1));
    PredecessorSink removed =
        new PredecessorSink(
            formerId,
            getConnectionOptions().withOption("table", "events"),
            ReplacementKind.OTHER_JOB);
    Map<String, String> options =
        Map.of("user", "follower", "password_env", "PATH", "progress_table", "own");
    Callable<Boolean> claim =
        () -> {
          try (SinkDriver successor =
              createDriver(SCHEMA, options, new SinkId(new UUID(2, 2)), List.of(removed))) {
            return !successor.claimVnodes().isEmpty();
          }
        };
    try (SinkDriver frozen = createDriver(SCHEMA, Map.of(), formerId, List.of())) {
      frozen.claimVnodes();
      executeSql(
          "CREATE ROLE follower LOGIN PASSWORD $p$%s$p$; GRANT ALL ON SCHEMA public TO follower; GRANT ALL ON events TO follower"
              .formatted(System.getenv("PATH")));
      assertFailure(SinkException.Kind.RETRYABLE, claim::call).contains("pg_terminate_backend");
    }

    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(claim);
  }

  @Test
  void replacesItsKeyTableWithThePredecessorsAfterARestore() throws Exception {
    SinkId formerId = new SinkId(new UUID(1, 1));
    List<PredecessorSink> replaced =
        List.of(
            new PredecessorSink(
                formerId,
                getConnectionOptions().withOption("table", "events"),
                ReplacementKind.INHERITED));
    try (SinkDriver former = createDriver(VERSIONED_SCHEMA, VERSIONED, formerId, List.of())) {
      former.claimVnodes();
      former.addRow(0, 1, 1, "old").commitRows();
    }
    String keyTable = "epochlog_keys_" + formerId.toString().replace("-", "");
    executeSql(
        "CREATE TABLE saved_keys AS TABLE %s; CREATE TABLE saved_progress AS TABLE epochlog_progress"
            .formatted(keyTable));

    for (int version : List.of(9, 2)) {
      try (SinkDriver successor =
          createDriver(VERSIONED_SCHEMA, VERSIONED, new SinkId(new UUID(2, 2)), replaced)) {
        successor.claimVnodes();
        successor.addRow(0, 1, version, "new").commitRows();
      }
      assertThat(queryText("SELECT version FROM events"))
          .containsExactly(Integer.toString(version));
      executeSql(
          """
          CREATE TABLE %1$s AS TABLE saved_keys; ALTER TABLE %1$s ADD CONSTRAINT %1$s_pkey PRIMARY KEY (key_1);
          TRUNCATE epochlog_progress; INSERT INTO epochlog_progress TABLE saved_progress; UPDATE events SET version = 1
          """
              .formatted(keyTable));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"extensions.events", "events"})
  void ignoresAFormerSinkWhoseProgressBelongsToAnotherRole(String formerTable) throws Exception {
    String role = "team_" + formerTable.length();
    executeSql(
        """
        CREATE SCHEMA extensions; CREATE TABLE extensions.progress (sink_id text, generation bigint);
        CREATE ROLE %1$s LOGIN PASSWORD $p$%2$s$p$; GRANT ALL ON SCHEMA public TO %1$s
        """
            .formatted(role, System.getenv("PATH")));
    PredecessorSink former =
        new PredecessorSink(
            new SinkId(new UUID(1, 1)),
            getConnectionOptions()
                .withOption("table", formerTable)
                .withOption("progress_table", "extensions.progress"),
            ReplacementKind.OTHER_JOB);

    try (SinkDriver driver =
        createDriver(
            SCHEMA,
            Map.of("user", role, "password_env", "PATH"),
            new SinkId(new UUID(2, 2)),
            List.of(former))) {
      driver.claimVnodes();
      driver.addRow(0, 1, "a").commitRows();
    }

    assertThat(readIds()).containsExactly(1L);
  }

  private static final Schema COUNT_SCHEMA = createSchema("id int64", "hits int64");
  private static final Schema TEXT_KEY_SCHEMA = createSchema("id string", "version int64");
  private static final String KEY_TYPES_SQL =
      """
      CREATE EXTENSION citext;
      CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
      CREATE DOMAIN email AS citext;
      """;

  abstract PostgresServer getServer();

  static Stream<Arguments> listEqualKeys() {
    String token = "00000000-0000-0000-0000-00000000000";
    return Stream.of(
        Arguments.of("citext", "", "string", "User@x.com", "user@x.com"),
        Arguments.of("email", "", "string", "User@x.com", "user@x.com"),
        Arguments.of("varchar(9) COLLATE caseless", "", "string", "É", "é"),
        Arguments.of("text UNIQUE", "COLLATE caseless", "string", "A", "a"),
        Arguments.of("char(3)", "", "string", "a ", "a"),
        Arguments.of("uuid", "", "string", token + "A", token + "a"),
        Arguments.of("jsonb", "", "json", "{\"a\": 1.0}", "{\"a\":1}"),
        Arguments.of("real", "", "float64", 0.1, (double) 0.1f));
  }

  @ParameterizedTest
  @MethodSource("listEqualKeys")
  void ordersKeysThatTheIndexTreatsAsEqual(
      String sqlType, String indexClause, String keyType, Object first, Object second)
      throws Exception {
    executeSql(
        KEY_TYPES_SQL
            + "CREATE TABLE events (id %s, version bigint); CREATE UNIQUE INDEX ON events (id %s)"
                .formatted(sqlType, indexClause));
    assertOrdersEqualKeys(keyType, first, second);
  }

  @Test
  void usesEqualityOfExtensionOutsideTheSearchPath() throws Exception {
    executeSql("CREATE SCHEMA extensions; CREATE EXTENSION citext SCHEMA extensions");
    executeSql("CREATE TABLE events (id extensions.citext PRIMARY KEY, version bigint)");
    assertOrdersEqualKeys("string", "A", "a");
  }

  @Test
  void deletesOnlyTheKeyThatAnExactIndexMatches() throws Exception {
    executeSql(KEY_TYPES_SQL + "CREATE TABLE events (id text COLLATE caseless, version bigint)");
    executeSql("CREATE UNIQUE INDEX ON events (id COLLATE \"C\")");
    SinkDriver driver = openDriver(TEXT_KEY_SCHEMA, UPSERT);
    driver.addRow(0, "a", 1).addRow(1, "A", 2).commitRows();
    driver.addChange(DELETE, 0, "a", 1).commitRows();
    assertThat(queryText("SELECT * FROM events")).containsExactly("A|2");
  }

  @Test
  void sumsKeysThatTheCollationTreatsAsEqual() throws Exception {
    executeSql(
        KEY_TYPES_SQL + "CREATE TABLE events (id text COLLATE caseless UNIQUE, version bigint)");
    SinkDriver driver = openDriver(TEXT_KEY_SCHEMA, Map.of("mode", "increment"));
    driver.addRow(0, "a", 1).addRow(1, "A", 2).commitRows();
    assertThat(queryText("SELECT version FROM events")).containsExactly("3");
  }

  @Test
  void noticesChangeOfKeyEquality() throws Exception {
    SinkDriver driver = openDriver(TEXT_KEY_SCHEMA, VERSIONED);
    executeSql(KEY_TYPES_SQL + "CREATE UNIQUE INDEX ON events (id COLLATE caseless)");
    assertFailure(RETRYABLE, driver.addRow(0, "a", 1)::commitRows).contains("unique indexes");
    assertFailure(REJECTED, () -> openDriver(TEXT_KEY_SCHEMA, VERSIONED))
        .contains("key_1 text COLLATE public.caseless");
    executeSql("ALTER TABLE %s ALTER key_1 TYPE text COLLATE caseless".formatted(findKeyTable()));
    assertOrdersEqualKeys("string", "A", "a");
  }

  @Test
  void refusesShardsForInexactKeyUnlessKeysAreNormalized() throws Exception {
    executeSql("CREATE TABLE events (id char(3) PRIMARY KEY, version bigint)");
    ConnectorOptions options =
        getConnectionOptions()
            .withOption("url", getServer().getUrl(), getServer().getUrl("second"))
            .withOption("table", "events")
            .withOption("mode", "upsert")
            .withOption("version_column", "version");
    PostgresSinkFactory factory = new PostgresSinkFactory();
    assertThat(factory.createSink(options, TEXT_KEY_SCHEMA).requiresKeyOrder()).isTrue();
    assertFailure(
            REJECTED,
            () -> openDriver(factory.createSink(options, TEXT_KEY_SCHEMA), TEXT_KEY_SCHEMA, 1))
        .contains("different shards");
    ConnectorOptions normalized = options.withOption("normalized_keys", "true");
    openDriver(factory.createSink(normalized, TEXT_KEY_SCHEMA), TEXT_KEY_SCHEMA, 1)
        .addRow(0, "abc", 1)
        .commitRows();
    assertThat(queryText("SELECT * FROM events")).containsExactly("abc|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"events_rest", "epochlog_progress", "rejects", "KEY_TABLE"})
  void commitsNothingWhileATableIsUnlogged(String name) throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY, version bigint, name text) PARTITION BY RANGE (id);
        CREATE TABLE events_rest PARTITION OF events DEFAULT
        """);
    Map<String, String> options =
        Map.of("mode", "upsert", "version_column", "version", "dead_letter_table", "rejects");
    SinkDriver driver = openDriver(VERSIONED_SCHEMA, options);
    driver.addRow(0, 1, 1, "a").commitRows();
    String table = name.replace("KEY_TABLE", findKeyTable());
    executeSql("ALTER TABLE " + table + " SET UNLOGGED");
    assertFailure(RETRYABLE, driver.addRow(0, 2, 1, "b")::commitRows).contains(table, "unlogged");
    executeAdvice(assertFailure(REJECTED, () -> openDriver(VERSIONED_SCHEMA, options)).actual());
    openDriver(VERSIONED_SCHEMA, options).addRow(0, 2, 1, "b").commitRows();
    assertThat(readIds()).containsExactly(1L, 2L);
    assertThat(queryText("SELECT relname FROM pg_class WHERE relpersistence = 'u'")).isEmpty();
  }

  @Test
  void commitsNothingToUnloggedPartitionAttachedDuringTheTransaction() throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint, name text) PARTITION BY LIST (id);
        CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
        CREATE UNLOGGED TABLE events_2 (LIKE events)
        """);
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    driver.addRow(0, 1, "b").writeRows();
    executeSql("ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES IN (2)");
    assertFailure(RETRYABLE, driver.addRow(0, 2, "c")::commitRows).contains("events_2 is unlogged");
    executeSql("TRUNCATE events_2");
    executeAdvice(assertFailure(REJECTED, () -> openDriver(1)).contains("SET LOGGED").actual());
    assertThat(openDriver(1).getCommittedRowCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysStoppedAfterCrashHasEmptiedUnloggedTable(boolean claimsBeforeCrash) throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    executeSql("SET synchronous_commit = on; ALTER TABLE events SET UNLOGGED");
    if (claimsBeforeCrash) {
      assertFailure(RETRYABLE, driver.addRow(0, 2, "b")::commitRows).contains("unlogged");
      assertFailure(REJECTED, () -> openDriver(1)).contains("SET LOGGED");
    }
    getServer().stopImmediately();
    getServer().start();
    if (!claimsBeforeCrash) {
      assertFailure(REJECTED, () -> openDriver(1)).contains("lost").doesNotContain("SET LOGGED");
    }
    executeSql("ALTER TABLE events SET LOGGED");
    String message =
        assertFailure(REJECTED, () -> openDriver(1)).contains("lost", "sink rewind").actual();
    executeSql("INSERT INTO events VALUES (1, 'a')");
    executeAdvice(message);
    openDriver(1).addRow(0, 2, "b").commitRows();
    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR SELECT USING (true)", "USING (id <> 1)"})
  void rejectsDeleteThatRowSecurityFilters(String policy) throws Exception {
    Map<String, String> options = createRestrictedTable(policy);
    assertFailure(REJECTED, openDriver(SCHEMA, options).addChange(DELETE, 0, 1, "a")::commitRows)
        .contains("sequence 0", "row security");
    executeSql("CREATE POLICY unrestricted ON events USING (true)");
    SinkDriver driver = openDriver(SCHEMA, options);
    driver.addChange(DELETE, 0, 1, "a").addChange(DELETE, 0, 9, "absent").commitRows();
    assertThat(readIds()).isEmpty();
  }

  @Test
  void appliesChangesThatRowSecurityAllows() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, createRestrictedTable("USING (id <> 1)"));
    driver.addRow(0, 2, "a").addRow(0, 3, "a").addChange(DELETE, 0, 2, "a").commitRows();
    assertThat(readIds()).containsExactly(1L, 3L);
  }

  @Test
  void stopsAtRulesThatWouldBeBypassedOrKeepARow() throws Exception {
    executeSql("CREATE TABLE events (id bigint UNIQUE, name text); CREATE TABLE audit (id bigint)");
    SinkDriver driver = openDriver(1);
    executeSql("CREATE RULE copies AS ON INSERT TO events DO INSERT INTO audit VALUES (NEW.id)");
    assertFailure(RETRYABLE, driver.addRow(0, 1, "a")::commitRows).contains("rule copies");
    executeAdvice(assertFailure(REJECTED, () -> openDriver(1)).actual());
    driver = openDriver(SCHEMA, UPSERT);
    driver.addRow(0, 1, "a").commitRows();
    executeSql("CREATE RULE keeps AS ON DELETE TO events DO INSTEAD NOTHING");
    assertFailure(REJECTED, driver.addChange(DELETE, 0, 1, "a")::commitRows).contains("a rule");
  }

  @ParameterizedTest
  @CsvSource({
    "append,INSERT",
    "upsert,INSERT",
    "upsert,UPDATE",
    "increment,INSERT",
    "increment,UPDATE"
  })
  void rejectsRowThatATriggerSkips(String mode, String event) throws Exception {
    SinkDriver driver = openDriver(COUNT_SCHEMA, Map.of("mode", mode));
    driver.addRow(0, 1, 1).commitRows();
    createTrigger("BEFORE " + event, "IF NEW.hits > 5 THEN RETURN NULL; END IF");
    int id = event.equals("UPDATE") ? 1 : 2;
    assertFailure(REJECTED, driver.addRow(0, 3, 1).addRow(0, id, 7)::commitRows)
        .contains("sequence 2", "trigger");
    driver = openDriver(COUNT_SCHEMA, Map.of("mode", mode, "verify_writes", "false"));
    driver.addRow(0, 3, 1).addRow(0, id, 7).commitRows();
    assertThat(queryText("SELECT id, hits FROM events ORDER BY id")).containsExactly("1|1", "3|1");
  }

  @Test
  void acceptsTriggerThatSkipsOnlyUnchangedRows() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, UPSERT);
    createTrigger("BEFORE UPDATE", "IF NEW.name = OLD.name THEN RETURN NULL; END IF");
    driver.addRow(0, 1, "a").addRow(0, 2, "a").commitRows();
    driver.addRow(0, 1, "a").addRow(0, 2, "b").commitRows();
    assertThat(queryText("SELECT id, name FROM events ORDER BY id")).containsExactly("1|a", "2|b");
  }

  @Test
  void rejectsRowWhoseKeyATriggerChanges() throws Exception {
    SinkDriver driver = openDriver(TEXT_KEY_SCHEMA, UPSERT);
    createTrigger("BEFORE INSERT", "NEW.id = lower(NEW.id)");
    assertFailure(REJECTED, driver.addRow(0, "a", 1).addRow(0, "B", 1)::commitRows)
        .contains("sequence 1", "changed its key");

    SinkDriver colliding = openDriver(TEXT_KEY_SCHEMA, UPSERT).addRow(0, "b", 1).addRow(0, "B", 1);
    assertFailure(REJECTED, colliding::commitRows).contains("sequence 1", "changed its key");
  }

  @Test
  void appendsThroughTriggerThatRoutesToChildTable() throws Exception {
    SinkDriver driver = openDriver(1);
    executeSql("CREATE TABLE child () INHERITS (events)");
    createTrigger("BEFORE INSERT", "INSERT INTO child SELECT NEW.* WHERE NEW.id < 3; RETURN NULL");
    driver.addRow(0, 1, "a").addRow(0, 2, "b").commitRows();
    assertFailure(REJECTED, driver.addRow(0, 0, "c").addRow(0, 3, "d")::commitRows)
        .contains("sequence 3");
    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @Test
  void writesViewOnlyByAppendingToLoggedTable() throws Exception {
    executeSql(
        "CREATE TABLE base (id bigint UNIQUE, name text); CREATE VIEW events AS SELECT * FROM base");
    assertFailure(REJECTED, () -> openDriver(SCHEMA, UPSERT)).contains("is a view");
    createTrigger("INSTEAD OF INSERT", "INSERT INTO base SELECT NEW.*");
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    executeSql("ALTER TABLE base SET UNLOGGED");
    assertFailure(RETRYABLE, driver.addRow(0, 2, "a")::commitRows).contains("base is unlogged");
  }

  @Test
  void stopsIfDeadLetterTableSkipsRow() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    executeSql("CREATE RULE skips AS ON INSERT TO rejects DO INSTEAD NOTHING");
    assertFailure(REJECTED, driver.addRow(0, 1, "\0")::commitRows).contains("dead_letter_table");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RAISE EXCEPTION 'invalid card %', NEW.name",
        "RAISE EXCEPTION '%', NEW.name USING ERRCODE = '53100'",
        "RAISE check_violation USING CONSTRAINT = NEW.name, COLUMN = NEW.name, HINT = NEW.name",
        "PERFORM NEW.name::integer",
        "EXECUTE 'INSERT INTO part_' || NEW.name || ' DEFAULT VALUES'"
      })
  void keepsValuesOutOfTriggerErrors(String statement) throws Exception {
    SinkDriver driver = openDriver(1);
    createTrigger("BEFORE INSERT", statement);
    assertFailureWithoutMarker(driver.addRow(0, 1, "" + MARKER)::commitRows)
        .contains("function on_row()", "SQLSTATE");
  }

  @ParameterizedTest
  @CsvSource({
    "append,int64,integer",
    "append,int64,numeric(5)",
    "append,string,mood",
    "upsert,string,mood",
    "append,string,json",
    "append,string,jsonb",
    "upsert,string,xml",
    "upsert,string,short_text"
  })
  void keepsValuesOutOfTypeErrors(String mode, String logType, String sqlType) throws Exception {
    executeSql(
        """
        CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN short_text text CHECK (length(VALUE) < 3);
        CREATE TABLE events (id bigint UNIQUE, pan %s)
        """
            .formatted(sqlType));
    SinkDriver driver =
        openDriver(createSchema("id int64", "pan " + logType), Map.of("mode", mode));
    driver.addRow(
        0,
        1,
        logType.equals("int64") ? MARKER : "x" + MARKER + "\nCOPY t, line 1, column <" + MARKER);
    assertFailureWithoutMarker(driver::commitRows)
        .contains("sequence 0")
        .containsAnyOf("column \"pan\"", "domain \"short_text\"");
  }

  @Test
  void storesTriggerMessageOnlyInDeadLetter() throws Exception {
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    createTrigger("BEFORE INSERT", "RAISE EXCEPTION 'invalid card %', NEW.name");
    driver.addRow(0, 1, "a").commitRows();
    assertThat(queryText("SELECT reason FROM rejects").getFirst()).contains("invalid card a");
  }

  @Test
  void rejectsDuplicateJsonKeysUntilTheColumnKeepsThem() throws Exception {
    Schema schema = createSchema("id int64", "document json");
    String repeated = "[{\"b\":{\"a\":1,\"\\u0061\":2}}]";
    SinkDriver driver = openDriver(schema, Map.of());
    driver.addRow(0, 1, "{\"a\":{\"a\":1},\"b\":[{\"a\":2}]}").addRow(0, 2, "7").commitRows();
    assertFailure(REJECTED, driver.addRow(0, 3, repeated)::commitRows).contains("duplicate keys");
    executeSql("ALTER TABLE events ALTER document TYPE json");
    openDriver(schema, Map.of()).addRow(0, 3, repeated).commitRows();
    assertThat(queryText("SELECT document FROM events WHERE id = 3")).containsExactly(repeated);
  }

  @ParameterizedTest
  @ValueSource(strings = {"xmin", "ctid", "tableoid", "epochlog_retraction"})
  void refusesReservedColumnNameUnlessItIsMapped(String name) throws Exception {
    openDriver(SCHEMA, UPSERT).addRow(0, 1, "a").commitRows();
    Schema wider = createSchema("id int64", "name string", name + " int32");
    assertThatThrownBy(() -> createSink(wider, UPSERT))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContainingAll(name, "column_names");
    openDriver(wider, Map.of("mode", "upsert", "column_names." + name, "renamed"))
        .addRow(0, 2, "b", 5)
        .commitRows();
    assertThat(queryText("SELECT renamed FROM events ORDER BY id")).containsExactly("null", "5");
  }

  @Test
  void refusesAddedColumnOfAnotherTypeIfTheTableIsReachable() throws Exception {
    executeSql("CREATE TABLE events (id bigint, name text, score date)");
    Schema wider = createSchema("id int64", "name string", "score int32");
    assertThatThrownBy(createSink(wider, Map.of("table", "Events"))::checkAddedColumn)
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContainingAll("\"score\" has type date", "column_names");
    createSink(wider, Map.of("url", getServer().getUrl("missing"))).checkAddedColumn();
  }

  @Test
  void identifiesTableIndependentlyOfSpelling() {
    String prefix = "jdbc:postgresql://";
    Set<String> ids = identifyTargets(prefix + "localhost:5432/postgres", "public.events");
    assertThat(identifyTargets("postgres://127.0.0.1/?sslmode=disable", "Events")).containsAll(ids);
    assertThat(identifyTargets(prefix + "localhost:1,localhost/postgres", "events"))
        .containsAll(ids);
    for (String other : List.of("localhost/other", "localhost:1/", "localhost/?currentSchema=a")) {
      assertThat(identifyTargets(prefix + other, "events")).doesNotContainAnyElementsOf(ids);
    }
  }

  private Set<String> identifyTargets(String url, String table) {
    ConnectorOptions options =
        getConnectionOptions().withOption("url", url).withOption("table", table);
    return new PostgresSinkFactory().identifyTargets(options, createSchema("xmin int32"));
  }

  @ParameterizedTest
  @CsvSource({"append,1597", "upsert,1594", "increment,1594"})
  void limitsColumnCount(String mode, int maxColumnCount) throws Exception {
    assertColumnLimit(mode, maxColumnCount);
  }

  void createTrigger(String event, String statement) throws SQLException {
    executeSql(
        """
        CREATE FUNCTION on_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$;
        CREATE TRIGGER on_row %s ON events FOR EACH ROW EXECUTE FUNCTION on_row()
        """
            .formatted(statement, event));
  }

  /** Returns the options of a sink whose role is subject to {@code policy}. */
  private Map<String, String> createRestrictedTable(String policy) throws SQLException {
    executeSql(
        """
        DO $$BEGIN CREATE ROLE restricted; EXCEPTION WHEN duplicate_object THEN END$$;
        GRANT ALL ON SCHEMA public TO restricted;
        CREATE TABLE events (id bigint PRIMARY KEY, name text); GRANT ALL ON events TO restricted;
        INSERT INTO events VALUES (1, 'a');
        ALTER TABLE events ENABLE ROW LEVEL SECURITY; CREATE POLICY filters ON events %s
        """
            .formatted(policy));
    return Map.of("mode", "upsert", "url", getServer().getUrl() + "?options=-c%20role=restricted");
  }

  private String findKeyTable() throws SQLException {
    return queryText("SELECT tablename FROM pg_tables WHERE tablename LIKE 'epochlog_keys%'")
        .getFirst();
  }

  private void executeAdvice(String message) throws SQLException {
    executeSql(message.replaceFirst(".*run: ", ""));
  }
}
