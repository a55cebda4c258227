package io.epochlog.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.FakeCatalog.FakeJob;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the writers of a table across pg_dump, roles and shards. Each job has its own cluster. */
final class PostgresOwnershipTest extends PostgresFixture {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("id", ColumnType.parse("int64")),
              new Column("version", ColumnType.parse("int64"))),
          List.of("id"));
  private static final String EXCHANGE_SQL =
      "ALTER TABLE events RENAME TO swapped; ALTER TABLE other RENAME TO events; ALTER TABLE swapped RENAME TO other";

  private static PostgresServer server;
  private static ConnectorOptions superuser;
  private static ConnectorOptions loader;

  @BeforeAll
  static void startServer() throws Exception {
    server = PostgresServer.startNew("fsync = off");
    superuser = createOptions(server.getPort());
    loader = createLoader(server, server.getPort());
    server.executeSql(
        "CREATE ROLE grantee LOGIN PASSWORD $p$%s$p$".formatted(System.getenv("PATH")));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void resetSchemas() throws Exception {
    server.executeSql(
        "DROP SCHEMA IF EXISTS public, hidden CASCADE; CREATE SCHEMA public; CREATE SCHEMA hidden; GRANT ALL ON SCHEMA public TO PUBLIC");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsTheWritersOfTablesThatExchangedNamesBeforeADumpAndRestore(boolean hasMarkers)
      throws Exception {
    FakeJob first = submitJob(superuser, "a");
    commitRow(first, 1);
    commitRow(submitJob(superuser.withOption("table", "other"), "b"), 2);
    server.executeSql(EXCHANGE_SQL);
    restoreDatabase(hasMarkers);

    assertStops(submitJob(superuser, "b"), "would replay split b", "recorded for table");
    commitRow(first, 3);
    assertStops(submitJob(superuser, "b"), "would replay split b");
    assertStops(submitJob(superuser.withOption("table", "other"), "a"), "would replay split a");
    FakeJob disjoint = submitJob(superuser, "c");
    commitRow(disjoint, 4);
    disjoint.addSplit("b");
    assertStops(disjoint, "would replay split b");
    assertIds("2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheDeletedKeysOfTablesThatExchangedNames(boolean hasMarkers) throws Exception {
    ConnectorOptions versioned =
        superuser.withOption("mode", "upsert").withOption("version_column", "version");
    commitRow(submitJob(versioned, "a"), 1);
    FakeJob deleting = submitJob(versioned.withOption("table", "other"), "b");
    commitRow(deleting, 2);
    commitChange(deleting, Operation.DELETE, 3, 9);
    server.executeSql(EXCHANGE_SQL);
    restoreDatabase(hasMarkers);

    FakeJob next = submitJob(versioned.withOption("deleted_keys", "keep"), "c");
    if (!hasMarkers) {
      assertStops(next, deleting.getKeyTableName());
      next.chooseKeyTable(deleting.getKeyTableName());
    }
    commitRow(next, 3);

    assertIds("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesOneInputInTwoRestoredTables(boolean hasMarkers) throws Exception {
    List<FakeJob> jobs =
        List.of(submitJob(superuser, "a"), submitJob(superuser.withOption("table", "other"), "a"));
    for (FakeJob job : jobs) {
      commitRow(job, 1);
    }
    restoreDatabase(hasMarkers);

    for (FakeJob job : jobs) {
      commitRow(job, 2);
      job.addSplit("b");
      commitRow(job, 3);
    }
    assertIds("1", "2", "3");
  }

  @Test
  void acceptsTheInputOfAnotherRestoredTable() throws Exception {
    commitRow(submitJob(superuser, "a"), 1);
    commitRow(submitJob(superuser.withOption("table", "other"), "b"), 2);
    restoreDatabase(/* hasMarkers= */ true);

    commitRow(submitJob(superuser, "b"), 2);

    assertIds("1", "2");
  }

  @Test
  void keepsTheCommentsOfTheUser() throws Exception {
    commitRow(submitJob(superuser, "a"), 1);
    server.executeSql(
        "COMMENT ON TABLE events IS 'it''s'; COMMENT ON TABLE epochlog_progress IS 'it''s \\'");

    commitRow(submitJob(superuser, "b"), 2);

    assertThat(readComment("events")).startsWith("it's\nepochlog table ").hasLineCount(2);
    assertThat(readComment("epochlog_progress"))
        .startsWith("it's \\\nepochlog writer ")
        .hasLineCount(3);
  }

  @Test
  void writesATableWhoseCommentIsLocked() throws Exception {
    server.executeSql("CREATE TABLE events (id bigint, version bigint)");
    try (Connection vacuum = server.openConnection();
        Statement statement = vacuum.createStatement()) {
      statement.execute("BEGIN; LOCK events IN SHARE UPDATE EXCLUSIVE MODE");

      commitRow(submitJob(superuser, "a"), 1);
    }
    assertIds("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsAtAWriterInASchemaThatTheRoleMayNotUse(boolean isRecording) throws Exception {
    commitRow(submitJob(loader, "a"), 1);
    FakeCatalog other = new FakeCatalog();
    other.setRecording(isRecording);
    commitRow(
        other
            .submitJob(SCHEMA, "b")
            .addSink(superuser.withOption("progress_table", "hidden.progress")),
        2);
    FakeJob next = submitJob(loader, "c");

    assertStops(next, "SELECT on \"hidden\".\"progress\"");
    server.executeSql(
        "GRANT USAGE ON SCHEMA hidden TO loader; GRANT SELECT ON hidden.progress TO loader");
    if (!isRecording) {
      assertStops(next, "unrecorded sinks");
      next.allowReplay();
    }
    commitRow(next, 3);

    assertIds("1", "2", "3");
  }

  @Test
  void stopsAtAWriterThatDoesNotOwnItsProgressTable() throws Exception {
    commitAsGrantee("events");

    assertStops(submitJob(loader, "b"), "a sink of role grantee");
  }

  @Test
  void ignoresAnUnpublishedWriterOfAnotherTable() throws Exception {
    commitAsGrantee("other");

    commitRow(submitJob(loader, "b"), 2);

    assertIds("1", "2");
  }

  @Test
  void stopsAtAnUnpublishedWriterWhosePrivilegeWasRevoked() throws Exception {
    commitAsGrantee("events");
    server.executeSql("REVOKE ALL ON events FROM grantee");

    ExpectedFailure.assertFailsWith(
        "to raise a throwable", () -> assertStops(submitJob(loader, "b"), "hidden"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "of the user"})
  void stopsAtAMarkedTableWhoseProgressTableWasDropped(String comment) throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint, version bigint); COMMENT ON TABLE events IS '%s'"
            .formatted(comment));
    commitRow(submitJob(superuser, "a"), 1);
    server.executeSql("DROP TABLE epochlog_progress");

    assertStops(submitJob(superuser, "a"), "the marker of a sink");
    server.executeSql("TRUNCATE events");
    commitRow(submitJob(superuser, "a"), 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE epochlog_progress RENAME TO former",
        "CREATE TABLE former AS TABLE epochlog_progress; GRANT SELECT ON former TO loader; DROP TABLE epochlog_progress"
      })
  void findsTheWritersInARenamedProgressTable(String renameSql) throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint, version bigint); GRANT ALL ON events TO loader");
    commitRow(submitJob(loader, "a"), 1);
    server.executeSql(renameSql);

    assertStops(submitJob(loader, "a"), "would replay split a");
    commitRow(submitJob(loader, "b"), 2);
    assertStops(submitJob(loader, "a"), "would replay split a");
    assertIds("1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      false | other   | SELECT
      true  | other   | SELECT
      false | renamed | ALTER TABLE other RENAME TO renamed
      true  | renamed | ALTER TABLE other RENAME TO renamed
      false | archive | CREATE TABLE archive (LIKE other) PARTITION BY RANGE (id); ALTER TABLE archive ATTACH PARTITION other DEFAULT
      true  | archive | CREATE TABLE archive (LIKE other) PARTITION BY RANGE (id); ALTER TABLE archive ATTACH PARTITION other DEFAULT
      """)
  void findsTheWritersOfADetachedPartition(boolean isRestored, String table, String laterSql)
      throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint, version bigint) PARTITION BY LIST (id); CREATE TABLE initial PARTITION OF events DEFAULT");
    FakeJob first = submitJob(superuser, "a");
    try (SinkDriver driver = first.createDriver(0)) {
      driver.claimVnodes();
      driver.addChange(Operation.INSERT, 0, 1L, 1L).commitRows();
      server.executeSql("CREATE TABLE other PARTITION OF events FOR VALUES IN (2)");
      driver.addChange(Operation.INSERT, 0, 2L, 1L).commitRows();
    }
    server.executeSql("ALTER TABLE events DETACH PARTITION other; " + laterSql);
    if (isRestored) {
      restoreDatabase(/* hasMarkers= */ true);
    }
    ConnectorOptions detached = superuser.withOption("table", table);

    assertStops(submitJob(detached, "a"), "would replay split a");
    first.addSplit("c");
    commitRow(first, 3);
    commitRow(submitJob(detached, "b"), 4);
    assertStops(submitJob(detached, "a"), "would replay split a");
    server.executeSql("TRUNCATE " + table);
    commitRow(submitJob(detached, "a"), 5);
    commitRow(first, 6);
    assertIds("1", "3", "6");
  }

  @Test
  void stopsAtATableOfAnotherOwnerWhoseProgressTableWasDropped() throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint, version bigint); GRANT ALL ON events TO loader");
    commitRow(submitJob(loader, "a"), 1);
    server.executeSql("DROP TABLE epochlog_progress");

    ExpectedFailure.assertFailsWith(
        "to raise a throwable", () -> assertStops(submitJob(loader, "a"), "no record"));
  }

  @Test
  void acceptsTheInputOfADroppedPartitionInAnotherTable() throws Exception {
    server.executeSql(
        "CREATE TABLE events (id bigint, version bigint) PARTITION BY RANGE (id); CREATE TABLE other PARTITION OF events DEFAULT");
    commitRow(submitJob(superuser, "a"), 1);
    server.executeSql(
        "DROP TABLE other; CREATE TABLE other (LIKE events); INSERT INTO other VALUES (9, 9)");

    commitRow(submitJob(superuser.withOption("table", "other"), "a"), 1);

    assertThat(queryColumn(server, "SELECT id FROM other ORDER BY id")).containsExactly("1", "9");
  }

  @Test
  void waitsForEveryShardOnlyBeforeItsFirstRow() throws Exception {
    PostgresServer second = closeAfterTest(PostgresServer.startNew("fsync = off"));
    FakeJob job = submitJob(superuser.withOption("url", server.getUrl(), second.getUrl()), "a");
    second.stop();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatExceptionOfType(SinkException.class)
          .isThrownBy(() -> commitRow(job, 1))
          .withMessageContaining("writers of shard 1")
          .matches(failure -> failure.getKind() == SinkException.Kind.RETRYABLE);
    }
    second.start();
    commitRow(job, 1);
    assertStops(
        submitJob(superuser.withOption("url", second.getUrl(), server.getUrl()), "a"),
        "would replay split a");

    second.stop();
    job.addSplit("b");
    commitRow(job, 2);

    assertIds("1", "2");
  }

  /** Writes split b with a progress table that an administrator has created. */
  private static void commitAsGrantee(String table) throws Exception {
    commitRow(submitJob(loader, "a"), 1);
    server.executeSql(
        """
        CREATE TABLE other (LIKE events); CREATE TABLE hidden.progress (LIKE epochlog_progress INCLUDING ALL);
        GRANT USAGE ON SCHEMA hidden TO grantee; GRANT SELECT ON epochlog_progress TO grantee;
        GRANT ALL ON hidden.progress, %s TO grantee
        """
            .formatted(table));
    commitRow(
        submitJob(
            loader
                .withOption("user", "grantee")
                .withOption("table", table)
                .withOption("progress_table", "hidden.progress"),
            "b"),
        2);
  }

  private static void restoreDatabase(boolean hasMarkers) throws Exception {
    if (!hasMarkers) {
      server.executeSql("COMMENT ON TABLE events IS NULL; COMMENT ON TABLE other IS 'of the user'");
    }
    server.restoreTables(server.dumpTables());
  }

  private static String readComment(String table) throws Exception {
    return queryColumn(server, "SELECT obj_description('%s'::regclass)".formatted(table))
        .getFirst();
  }

  private static FakeJob submitJob(ConnectorOptions options, String splitId) {
    return new FakeCatalog().submitJob(SCHEMA, splitId).addSink(options);
  }

  private static void commitRow(FakeJob job, long id) throws SinkException {
    commitChange(job, Operation.INSERT, id, 1);
  }

  private static void commitChange(FakeJob job, Operation operation, long id, long version)
      throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
      driver.addChange(operation, 0, id, version).commitRows();
    }
  }

  private static void assertStops(FakeJob job, String... expectedTexts) {
    assertThatExceptionOfType(SinkException.class)
        .isThrownBy(() -> commitRow(job, 0))
        .withMessageContainingAll(expectedTexts)
        .matches(failure -> failure.getKind() == SinkException.Kind.REJECTED);
  }

  private static void assertIds(String... expectedIds) throws Exception {
    assertThat(queryColumn(server, "SELECT id FROM events ORDER BY id"))
        .containsExactly(expectedIds);
  }
}
