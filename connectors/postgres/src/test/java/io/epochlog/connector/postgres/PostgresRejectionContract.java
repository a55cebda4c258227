package io.epochlog.connector.postgres;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of which refusals of PostgreSQL make a dead letter, and which stop the sink. */
abstract class PostgresRejectionContract extends PostgresLockContract {
  private static final Schema COUNTER_SCHEMA = createSchema("id int64", "hits int64");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RAISE EXCEPTION 'blocked' USING ERRCODE = 'FR001'",
        "RAISE insufficient_privilege",
        "ASSERT false",
        "SELECT 1 INTO STRICT NEW.id WHERE false"
      })
  void deadLettersRowThatATriggerRefuses(String statement) throws Exception {
    openDriver(1).close();
    createTrigger("BEFORE INSERT", "IF NEW.id = 2 THEN " + statement + "; END IF");
    openDriver(SCHEMA, createDeadLetterOptions("append"))
        .addRow(0, 1, "a")
        .addRow(0, 2, "b")
        .addRow(0, 3, "c")
        .commitRows();
    assertThat(readIds()).containsExactly(1L, 3L);
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("1");
  }

  @Test
  void deadLettersNoRowForATriggerThatIsBroken() throws Exception {
    openDriver(1).close();
    createTrigger("BEFORE INSERT", "PERFORM FROM missing_table");
    assertFailure(
            REJECTED,
            () ->
                openDriver(SCHEMA, createDeadLetterOptions("append"))
                    .addRow(0, 1, "a")
                    .commitRows())
        .contains("undefined table");
  }

  @Test
  void deadLettersCharacterThatTheEncodingLacks() throws Exception {
    executeSql("CREATE DATABASE latin TEMPLATE template0 ENCODING 'LATIN1'");
    String url = getServer().getUrl("latin");
    openDriver(SCHEMA, Map.of("url", url, "dead_letter_table", "rejects"))
        .addRow(0, 1, "5 €")
        .addRow(0, 2, "é")
        .commitRows();
    try (Connection connection = DriverManager.getConnection(url, PostgresServer.USER, "")) {
      assertThat(
              Statements.queryRows(
                  connection,
                  "SELECT name FROM events UNION ALL SELECT row_json FROM rejects",
                  row -> row.getString(1)))
          .containsExactly("é", "{\"id\":1,\"name\":\"5 \\u20ac\"}");
    }
  }

  @Test
  void namesRowThatAPolicyRefuses() throws Exception {
    executeSql(
        """
        CREATE ROLE checked; GRANT ALL ON SCHEMA public TO checked;
        CREATE TABLE events (id bigint PRIMARY KEY, name text); GRANT ALL ON events TO checked;
        ALTER TABLE events ENABLE ROW LEVEL SECURITY; CREATE POLICY positive ON events USING (true) WITH CHECK (id > 0)
        """);
    Map<String, String> options =
        Map.of(
            "url",
            getServer().getUrl() + "?options=-c%20role=checked",
            "mode",
            "upsert",
            "dead_letter_table",
            "rejects");
    assertFailure(
            REJECTED,
            () -> openDriver(SCHEMA, options).addRow(0, 1, "a").addRow(0, -1, "b").commitRows())
        .contains("sequence 1", "a policy that admits the row");
  }

  @ParameterizedTest
  @ValueSource(strings = {"increment", "upsert"})
  void stopsAtAKeyThatAChildTableRepeats(String mode) throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY, hits bigint); CREATE TABLE archive () INHERITS (events);
        INSERT INTO events VALUES (1, 0); INSERT INTO archive VALUES (1, 0)
        """);
    assertFailure(
            REJECTED,
            () ->
                openDriver(COUNTER_SCHEMA, createDeadLetterOptions(mode))
                    .addRow(0, 2, 1)
                    .addRow(0, 1, 1)
                    .commitRows())
        .contains("sequence 1", "a child table has its key too", "NO INHERIT");

    executeSql("ALTER TABLE archive NO INHERIT events");
    openDriver(COUNTER_SCHEMA, createDeadLetterOptions(mode))
        .addRow(0, 2, 1)
        .addRow(0, 1, 1)
        .commitRows();
    assertThat(queryText("SELECT hits FROM events")).containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"increment", "upsert"})
  void namesTheRemedyForAnIdentityKey(String mode) throws Exception {
    executeSql(
        "CREATE TABLE events (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, hits bigint)");
    String message =
        assertFailure(REJECTED, () -> openDriver(COUNTER_SCHEMA, Map.of("mode", mode)))
            .contains("GENERATED ALWAYS AS IDENTITY")
            .actual();

    executeSql(message.substring(message.indexOf("ALTER TABLE")));

    openDriver(COUNTER_SCHEMA, Map.of("mode", mode)).addRow(0, 7, 1).commitRows();
    assertThat(queryText("SELECT * FROM events")).containsExactly("7|1");
  }

  @Test
  void deadLettersNoRowThatAPolicyRefusesInsideATrigger() throws Exception {
    executeSql(
        """
        CREATE ROLE audited; GRANT ALL ON SCHEMA public TO audited;
        CREATE TABLE events (id bigint, name text); CREATE TABLE audit (id bigint);
        GRANT ALL ON events, audit TO audited; ALTER TABLE audit ENABLE ROW LEVEL SECURITY
        """);
    createTrigger("AFTER INSERT", "INSERT INTO audit VALUES (NEW.id)");
    Map<String, String> options =
        Map.of(
            "url",
            getServer().getUrl() + "?options=-c%20role=audited",
            "dead_letter_table",
            "rejects");
    assertFailure(REJECTED, () -> openDriver(SCHEMA, options).addRow(0, 1, "a").commitRows())
        .contains("a policy that admits the row");
  }

  @Test
  void sendsNoUpdatePastAnInsertTrigger() throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY, name text, maximum integer DEFAULT 1, CHECK (id <= maximum));
        INSERT INTO events VALUES (1, 'old', 9), (2, 'old', 9)
        """);
    createTrigger("BEFORE INSERT", "NEW.name = 'masked'");
    ThrowingCallable attempt =
        () ->
            openDriver(SCHEMA, createDeadLetterOptions("upsert"))
                .addRow(0, 1, "a")
                .addRow(0, 3, "c")
                .addRow(0, 2, "b")
                .commitRows();
    assertFailure(REJECTED, attempt).contains("sequence 2", "fire on UPDATE too");

    executeSql(
        "CREATE TRIGGER on_update BEFORE UPDATE ON events FOR EACH ROW EXECUTE FUNCTION on_row()");

    assertThatCode(attempt).doesNotThrowAnyException();
    assertThat(queryText("SELECT name FROM events")).containsExactly("masked", "masked");
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BEFORE INSERT OR UPDATE OF maximum | NEW.name = upper(NEW.name)",
        "BEFORE INSERT OR UPDATE | IF TG_OP = 'INSERT' THEN NEW.name = upper(NEW.name); END IF"
      })
  void sendsNoUpdatePastATriggerThatMayTreatItDifferently(String events, String body)
      throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY, name text, maximum integer DEFAULT 1, CHECK (id <= maximum));
        INSERT INTO events VALUES (1, 'old', 9), (2, 'old', 9)
        """);
    createTrigger(events, body);

    assertFailure(
            REJECTED,
            () ->
                openDriver(SCHEMA, createDeadLetterOptions("upsert"))
                    .addRow(0, 1, "a")
                    .addRow(0, 2, "b")
                    .commitRows())
        .contains("sequence 1", "fire on UPDATE too");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOT NULL", "CHECK (name IS NOT NULL)"})
  void deadLettersAnUpdateThatAnInsertTriggerMakesInvalid(String constraint) throws Exception {
    executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY, name text %s, note text); INSERT INTO events VALUES (1, 'old'), (2, 'old')"
            .formatted(constraint));
    createTrigger("BEFORE INSERT", "NEW.name = nullif(trim(NEW.name), '')");
    openDriver(SCHEMA, createDeadLetterOptions("upsert"))
        .addRow(0, 1, " ")
        .addRow(0, 2, " b ")
        .commitRows();

    assertThat(queryText("SELECT name FROM events ORDER BY id")).containsExactly("old", "b");
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("0");
  }

  /** The trigger changes a value that a constraint compares with a column outside the schema. */
  @Test
  void deadLettersAnUpdateThatAnInsertTriggerMakesInvalidBesideAnotherColumn() throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY, name text, maximum integer DEFAULT 3, CHECK (length(name) <= maximum));
        INSERT INTO events VALUES (1, 'old')
        """);
    createTrigger("BEFORE INSERT", "NEW.name = repeat(NEW.name, 2)");

    ExpectedFailure.assertFailsWith(
        "passes the constraints only as an update",
        openDriver(SCHEMA, createDeadLetterOptions("upsert")).addRow(0, 1, "new")::commitRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "append|serial|2147483647",
        "upsert|serial|2147483647",
        "append|serial|1",
        "upsert|integer GENERATED ALWAYS AS IDENTITY|1",
        "append|integer DEFAULT nextval('numbers')|2147483647"
      })
  void stopsAtAFaultOfASequence(String mode, String type, long lastValue) throws Exception {
    executeSql(
        """
        CREATE SEQUENCE numbers;
        CREATE TABLE events (id bigint UNIQUE, name text, number %s PRIMARY KEY);
        INSERT INTO events (id) SELECT -generate_series(1, 20)
        """
            .formatted(type));
    String setSql =
        "SELECT setval(coalesce(pg_get_serial_sequence('events', 'number'), 'numbers'), %d)";
    executeSql(setSql.formatted(lastValue));
    ThrowingCallable attempt =
        () ->
            openDriver(SCHEMA, createDeadLetterOptions(mode))
                .addRow(0, 1, "a")
                .addRow(0, 1, "b")
                .commitRows();
    assertFailure(REJECTED, attempt).contains("comes from a sequence");

    executeSql(setSql.formatted(20));

    assertThatCode(attempt).doesNotThrowAnyException();
    assertThat(readIds()).hasSize(21);
    assertThat(queryText("SELECT _seq FROM rejects")).hasSize(mode.equals("append") ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"NEW.number = nextval('audit_id_seq')", "INSERT INTO audit DEFAULT VALUES"})
  void stopsAtASequenceThatATriggerUses(String statement) throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint, name text, number integer UNIQUE);
        CREATE TABLE audit (id serial PRIMARY KEY);
        INSERT INTO audit SELECT generate_series(1, 20);
        INSERT INTO events (number) TABLE audit
        """);
    createTrigger("BEFORE INSERT", statement);
    SinkDriver driver = openDriver(SCHEMA, createDeadLetterOptions("append")).addRow(0, 1, "a");

    assertFailure(REJECTED, driver::commitRows).contains("comes from a sequence");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO audit VALUES (NEW.id)", "NEW.number = nextval('audit_id_seq')"})
  void deadLettersADuplicateThatNoSequenceHasMade(String statement) throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint, name text, number integer);
        CREATE UNIQUE INDEX ON events (lower(name));
        CREATE TABLE audit (id bigserial PRIMARY KEY)
        """);
    createTrigger("BEFORE INSERT", statement);

    openDriver(SCHEMA, createDeadLetterOptions("append"))
        .addRow(0, 1, "a")
        .addRow(0, 1, "A")
        .addRow(0, 2, "b")
        .commitRows();

    assertThat(readIds()).containsExactly(1L, 2L);
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("1");
  }

  /** The server derives a constraint with another name for each referenced partition. */
  @Test
  void matchesAListedForeignKeyThatReferencesAPartitionedTable() throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY, name text) PARTITION BY RANGE (id);
        CREATE TABLE first PARTITION OF events DEFAULT;
        CREATE TABLE children (parent bigint CONSTRAINT has_parent REFERENCES events);
        INSERT INTO events VALUES (1); INSERT INTO children VALUES (1)
        """);

    openDriver(SCHEMA, createForeignKeyOptions("upsert", "has_parent"))
        .addChange(Operation.DELETE, 0, 1, "")
        .commitRows();

    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("0");
  }

  /** Each transaction has the change that the other waits for, and is rolled back as a whole. */
  @Test
  void commitsTheRowsThatTheSinkOfAChildTableWaitsFor() throws Exception {
    executeSql(
        """
        CREATE TABLE events (id bigint PRIMARY KEY, name text);
        CREATE TABLE children (parent bigint REFERENCES events, _vnode integer);
        INSERT INTO events VALUES (1); INSERT INTO children VALUES (1)
        """);
    SinkDriver driver = openDriver(SCHEMA, createDeadLetterOptions("upsert"));
    driver.addRow(0, 2, "new").addChange(Operation.DELETE, 0, 1, "");
    assertFailure(REJECTED, driver::commitRows).contains("has stopped at this constraint too");

    List<Long> ids = readIds();
    ExpectedFailure.assertFailsWith(
        "the new parent", () -> assertThat(ids).as("the new parent").contains(2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert"})
  void stopsAtARowWhosePartitionIsMissing(String mode) throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name text) PARTITION BY RANGE (id)");
    ThrowingCallable attempt =
        () -> openDriver(SCHEMA, createDeadLetterOptions(mode)).addRow(0, 1, "a").commitRows();
    assertFailure(REJECTED, attempt).contains("Create its partition");

    executeSql("CREATE TABLE first PARTITION OF events FOR VALUES FROM (0) TO (10)");

    assertThatCode(attempt).doesNotThrowAnyException();
    assertThat(readIds()).containsExactly(1L);
  }

  /** The view shows the stored letter only to a statement without a timeout. */
  @Test
  void readsDeadLettersWithoutTheStatementTimeout() throws Exception {
    executeSql(
        "CREATE TABLE events (id bigint CHECK (id > 0), name text, timeout text DEFAULT current_setting('statement_timeout'))");
    openDriver(SCHEMA, createDeadLetterOptions("append")).close();
    executeSql(
        """
        INSERT INTO rejects SELECT sink_id, 1, 0, 0, 'insert', '', '' FROM epochlog_progress;
        ALTER TABLE rejects RENAME TO letters;
        CREATE VIEW rejects AS SELECT * FROM letters WHERE current_setting('statement_timeout') = '0'
        """);
    Map<String, String> options =
        Map.of(
            "url",
            getServer().getUrl() + "?options=-c%20statement_timeout=1min",
            "dead_letter_table",
            "rejects");

    openDriver(SCHEMA, options).addRow(0, -1, "a").addRow(0, 1, "b").commitRows();

    assertThat(queryText("SELECT _seq FROM letters")).containsExactly("0");
    assertThat(queryText("SELECT timeout FROM events")).containsExactly("1min");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesFromAPredecessorWithAnotherSearchPath(boolean showsSchema) throws Exception {
    executeSql("CREATE SCHEMA extensions");
    openDriver(SCHEMA, Map.of("table", "unrelated")).close();
    SinkId formerId = new SinkId(new UUID(1, 1));
    String url = getServer().getUrl() + "?currentSchema=extensions";
    try (SinkDriver former = createDriver(SCHEMA, Map.of("url", url), formerId, List.of())) {
      former.claimVnodes();
      former.addRow(0, 1, "a").commitRows();
    }
    PredecessorSink replaced =
        new PredecessorSink(
            formerId,
            // Only a setting of the role or the database would show the schema.
            getConnectionOptions()
                .withOption("table", "events")
                .withOption("url", showsSchema ? url : getServer().getUrl())
                .withOption("user", "former"),
            ReplacementKind.INHERITED);

    try (SinkDriver successor =
        createDriver(
            SCHEMA,
            Map.of("table", "extensions.events"),
            new SinkId(new UUID(2, 2)),
            List.of(replaced))) {
      successor.claimVnodes();
      assertThat(successor.getCommittedSequence(0)).isOne();
    }
  }

  @Test
  void keepsLatestValuesOfEqualKeys() throws Exception {
    executeSql("CREATE EXTENSION citext");
    assertKeepsLatestValuesOfEqualKeys("citext");
  }

  @ParameterizedTest
  @CsvSource({
    "increment,float32,123456790,11",
    "upsert,float32,123456790,10",
    "upsert,float64,1234567890123456800,10"
  })
  void stopsAtAFloatKeyThatTheFirstReleaseStoredInAnIntegerColumn(
      String mode, String type, String storedKey, String expectedHits) throws Exception {
    executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY, hits bigint); INSERT INTO events VALUES (%s, 1)"
            .formatted(storedKey));
    Object key =
        type.equals("float32") ? (Object) Float.valueOf(storedKey) : Double.valueOf(storedKey);
    ThrowingCallable attempt =
        () ->
            openDriver(createSchema("id " + type, "hits int64"), createDeadLetterOptions(mode))
                .addRow(0, key, 10)
                .commitRows();

    String message = assertFailure(REJECTED, attempt).contains("release 0.1.0").actual();
    executeSql(message.substring(message.indexOf("UPDATE")));
    assertThatCode(attempt).doesNotThrowAnyException();
    assertThat(queryText("SELECT hits FROM events")).containsExactly(expectedHits);
  }
}
