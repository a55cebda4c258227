package io.epochlog.connector.postgres;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.core.row.Operation.DELETE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.FakeCatalog.FakeJob;
import io.epochlog.testing.SinkDriver;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of a table that was restored, pruned or moved while no sink was connected. */
abstract class PostgresSuccessionContract extends PostgresRejectionContract {
  private static final SinkId FORMER_ID = new SinkId(new UUID(1, 1));
  private static final SinkId NEXT_ID = new SinkId(new UUID(2, 2));
  private static final String RELOAD_SQL =
      "CREATE TABLE kept AS SELECT * FROM events WHERE %s; TRUNCATE events; INSERT INTO events TABLE kept";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsAtATruncatedTableThatLacksItsNewestRows(boolean isProgressRestored) throws Exception {
    commitRowsOneByOne();
    executeSql(RELOAD_SQL.formatted("id <= 2"));

    String error = assertFailure(REJECTED, () -> openDriver(2)).contains("was truncated").actual();
    assertThat(error).contains("no other sink's");
    executeSql("GRANT SELECT ON events TO PUBLIC");
    assertFailure(REJECTED, () -> openDriver(2));

    executeSql(
        isProgressRestored
            ? "TRUNCATE epochlog_progress; INSERT INTO epochlog_progress TABLE saved_progress"
            : error.substring(error.indexOf("UPDATE")));
    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(isProgressRestored ? 2 : 4);
  }

  @ParameterizedTest
  @CsvSource({"append,true", "upsert,true", "increment,false"})
  void stopsARewindAtAnEmptiedTableWhoseProgressHasRows(String mode, boolean isProgressDeleted)
      throws Exception {
    Schema schema = createSchema("id int64", "amount int64");
    Sink sink = createSink(schema, Map.of("mode", mode));
    openDriver(sink, schema, 1).addRow(0, 1, 1).commitRows();
    executeSql("TRUNCATE events");
    SinkDriver second = openDriver(sink, schema, 2);
    second.addRow(0, 2, 1).commitRows();
    StoreIdentity recorded = second.getConnection().identifyStore();
    Callable<Long> rewind =
        () -> {
          SinkDriver driver = createDriver(sink, schema, 3, ALL_VNODES);
          driver.getConnection().setRecordedStore(recorded);
          driver.getConnection().setRewindRequested();
          driver.claimVnodes();
          return driver.getCommittedRowCount();
        };
    assertThat(rewind.call()).isEqualTo(2);

    executeSql("TRUNCATE events");
    String error =
        assertFailure(REJECTED, rewind::call)
            .contains("was truncated", "--trust-target --current-options")
            .actual();
    assertFailure(REJECTED, () -> openDriver(sink, schema, 3));

    executeSql(
        isProgressDeleted
            ? error.substring(error.indexOf("DELETE"), error.indexOf(", and then"))
            : error.substring(error.indexOf("UPDATE")));
    assertThat(rewind.call()).isEqualTo(isProgressDeleted ? 0 : 2);
  }

  @Test
  void rewindsInAnEmptiedTableWhoseProgressTableWasRestored() throws Exception {
    SinkDriver first = openDriver(1);
    first.addRow(0, 1, "a").commitRows();
    StoreIdentity recorded = first.getConnection().identifyStore();
    first.close();
    recreateTables("epochlog_progress");
    executeSql("TRUNCATE events");

    SinkDriver rewound = createDriver(createSink(SCHEMA), SCHEMA, 2, ALL_VNODES);
    rewound.getConnection().setRecordedStore(recorded);
    rewound.getConnection().setRewindRequested();
    rewound.claimVnodes();

    assertThat(rewound.getCommittedRowCount()).isEqualTo(1);
  }

  @Test
  void staysStoppedAtATruncatedTableAfterADumpAndRestore() throws Exception {
    commitRowsOneByOne();
    executeSql(RELOAD_SQL.formatted("id <= 2"));
    String error = assertFailure(REJECTED, () -> openDriver(2)).actual();

    recreateTables("events", "epochlog_progress");
    assertFailure(REJECTED, () -> openDriver(2)).contains("was truncated");

    executeSql(error.substring(error.indexOf("UPDATE")));
    recreateTables("events", "epochlog_progress");
    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void staysStoppedAtATruncatedTableAfterAReplacement(boolean isProgressRestored) throws Exception {
    commitRowsOneByOne();
    executeSql(RELOAD_SQL.formatted("id <= 2"));
    assertFailure(REJECTED, () -> openDriver(2));
    List<PredecessorSink> replaced =
        List.of(
            new PredecessorSink(
                SinkId.parse(queryText("SELECT sink_id FROM saved_progress").getFirst()),
                getConnectionOptions().withOption("table", "events"),
                ReplacementKind.INHERITED));
    Map<String, String> options = Map.of("progress_table", "next_progress");
    SinkDriver stopped = createDriver(SCHEMA, options, NEXT_ID, replaced);
    String error = assertFailure(REJECTED, stopped::claimVnodes).contains("was truncated").actual();

    executeSql(
        isProgressRestored
            ? "DELETE FROM epochlog_progress WHERE end_vnode > 0; INSERT INTO epochlog_progress TABLE saved_progress"
            : error.substring(error.indexOf("UPDATE")));

    try (SinkDriver successor = createDriver(SCHEMA, options, NEXT_ID, replaced)) {
      successor.claimVnodes();
      assertThat(successor.getCommittedRowCount()).isEqualTo(isProgressRestored ? 2 : 4);
    }
  }

  @Test
  void staysStoppedAtATruncatedTableAfterACommitOfAnOpenConnection() throws Exception {
    commitRowsOneByOne();
    SinkDriver connected = openDriver(2);
    executeSql(RELOAD_SQL.formatted("id <= 2"));
    assertFailure(REJECTED, () -> openDriver(1)).contains("was truncated");

    connected.addRow(1, 5, "row").commitRows();

    assertFailure(REJECTED, () -> openDriver(3)).contains("was truncated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesOnceRestoredOrDeletedProgressHasCaughtUp(boolean isRestored) throws Exception {
    commitRowsOneByOne();
    executeSql(RELOAD_SQL.formatted("id <= 2"));
    assertFailure(REJECTED, () -> openDriver(2));
    executeSql(
        """
        DELETE FROM epochlog_progress WHERE sink_id IN (SELECT sink_id FROM saved_progress);
        INSERT INTO epochlog_progress SELECT * FROM saved_progress WHERE %b
        """
            .formatted(isRestored));
    SinkDriver driver = openDriver(2);
    for (long id = driver.getCommittedRowCount() + 1; id <= 4; id++) {
      driver.addRow(0, id, "row").commitRows();
    }

    assertThat(openDriver(3).getCommittedRowCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "|TRUNCATE events",
        "id > 2|",
        "id IN (1, 3)|",
        "true|",
        "|DELETE FROM events WHERE id > 2",
        "|DELETE FROM events WHERE id > 2&VACUUM FULL events",
        "|DELETE FROM events WHERE id > 2; CREATE INDEX by_id ON events (id); CLUSTER events USING by_id",
        "|DELETE FROM events WHERE id > 2; ALTER TABLE events ALTER id TYPE integer"
      })
  void continuesAfterPruningAndMaintenance(String keptCondition, String script) throws Exception {
    commitRowsOneByOne();
    for (String sql :
        (script != null ? script : RELOAD_SQL.formatted(keptCondition)).split("&", -1)) {
      executeSql(sql);
    }

    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(4);
  }

  @Test
  void continuesAfterAnotherSinkHasFilledItsTruncatedTable() throws Exception {
    commitRowsOneByOne();
    try (SinkDriver other = createDriver(SCHEMA, Map.of(), NEXT_ID, List.of())) {
      other.claimVnodes();
      other.addRow(1, 1, "other").commitRows();
      executeSql("TRUNCATE events");
      other.addRow(0, 1, "other").commitRows();
    }

    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(4);
  }

  @Test
  void continuesWithAViewAsItsProgressTable() throws Exception {
    commitRowsOneByOne();
    executeSql(
        "ALTER TABLE epochlog_progress RENAME TO renamed; CREATE VIEW epochlog_progress AS TABLE renamed");

    assertThat(openDriver(2).getCommittedRowCount()).isEqualTo(4);
  }

  @Test
  void keepsTheDeletedVersionsOfATableInARenamedSchema() throws Exception {
    executeSql("CREATE SCHEMA staging");
    PredecessorSink former = deleteOnlyKey("staging.events", ReplacementKind.REPLACED);
    executeSql("ALTER SCHEMA staging RENAME TO extensions");

    commitLateRow(Map.of("table", "extensions.events"), former);

    assertThat(queryText("SELECT id FROM extensions.events")).isEmpty();
  }

  /** The copied entry is an upsert in vnode 4095. */
  @Test
  void asksForTheKeyTableOfAnEmptyShardThatMayHaveKeysOfOtherShards() throws Exception {
    PredecessorSink former = addSecondShard(deleteOnlyKeyBesideAnotherVnode());
    assertFailure(REJECTED, () -> commitLateRow(Map.of(), former)).contains("other shards");

    executeSql(
        "ALTER TABLE %s RENAME TO epochlog_keys_%s_previous"
            .formatted(getFormerKeyTable(), NEXT_ID.toString().replace("-", "")));
    commitLateRow(Map.of(), former);

    assertThat(readIds()).isEmpty();
  }

  /** The key in vnode 4095 may be another shard's, or this shard's under an earlier job. */
  @Test
  void asksForTheAdoptedKeyTableOfAnEmptyShardWithAKeyBeyondItsVnodes() throws Exception {
    PredecessorSink former = addSecondShard(deleteOnlyKeyBesideAnotherVnode());
    executeSql(
        "ALTER TABLE %s ADD adopted_by_0000000000000001 integer".formatted(getFormerKeyTable()));
    assertFailure(REJECTED, () -> commitLateRow(Map.of(), former))
        .contains("--forget-deleted-keys");

    executeSql("DROP TABLE " + getFormerKeyTable());
    commitLateRow(Map.of(), former);

    assertThat(readIds()).containsExactly(1L);
  }

  private static PredecessorSink addSecondShard(PredecessorSink former) {
    String url = former.options().getString("url");
    return new PredecessorSink(
        former.sinkId(),
        former.options().withOption("url", url, "jdbc:postgresql://localhost/other_shard"),
        former.kind(),
        former.tableIds());
  }

  /**
   * With one shard, that key is of an earlier job with more vnodes, and someone removed its row.
   */
  @Test
  void startsAnewInAnEmptiedTableThatHadAKeyBeyondTheVnodesOfItsOnlyShard() throws Exception {
    commitLateRow(Map.of(), deleteOnlyKeyBesideAnotherVnode());

    assertThat(readIds()).hasSize(1);
  }

  private PredecessorSink deleteOnlyKeyBesideAnotherVnode() throws Exception {
    PredecessorSink former = deleteOnlyKey("events", ReplacementKind.REMOVED);
    executeSql(
        "INSERT INTO %1$s SELECT 2, overlay(history PLACING '\\x000fff' FROM 6) FROM %1$s"
            .formatted(getFormerKeyTable()));
    return former;
  }

  @ParameterizedTest
  @CsvSource({"REMOVED,may have replaced", "OTHER_JOB,deleted_keys: keep"})
  void asksForTheDeletesOfAnEmptyTableThatWasRestored(
      ReplacementKind succession, String expectedError) throws Exception {
    PredecessorSink former = deleteOnlyKey("events", succession);
    executeSql(
        "CREATE TABLE restored (LIKE events INCLUDING ALL); DROP TABLE events; ALTER TABLE restored RENAME TO events");

    assertFailure(REJECTED, () -> commitLateRow(Map.of(), former)).contains(expectedError);
  }

  @Test
  void stopsIfTheKeyTableToKeepIsGoneAndTheTableIsEmpty() throws Exception {
    PredecessorSink former = deleteOnlyKey("events", ReplacementKind.OTHER_JOB);
    executeSql("ALTER TABLE %s RENAME TO taken_over".formatted(getFormerKeyTable()));

    assertFailure(REJECTED, () -> commitLateRow(Map.of("deleted_keys", "keep"), former))
        .contains("_previous");
  }

  @Test
  void stopsIfTheClaimMayOmitTheSinkWhoseDeletesItIsToKeep() throws Exception {
    deleteOnlyKey("events", ReplacementKind.OTHER_JOB);
    PredecessorSink unrelated =
        new PredecessorSink(
            new SinkId(new UUID(3, 3)),
            getConnectionOptions().withOption("table", "other"),
            ReplacementKind.OTHER_JOB);

    try (SinkDriver driver =
        createVersionedDriver(
            Map.of("deleted_keys", "keep"), NEXT_ID, Collections.nCopies(16, unrelated))) {
      assertFailure(REJECTED, driver::claimVnodes).contains("_previous");
    }
  }

  @ParameterizedTest
  @CsvSource({"REMOVED", "REPLACED"})
  void asksForItsKeyTableAfterARenameAndARestore(ReplacementKind succession) throws Exception {
    executeSql("CREATE SCHEMA staging");
    PredecessorSink former = deleteOnlyKey("staging.events", succession);
    executeSql(
        """
        CREATE TABLE staging.restored (LIKE staging.events INCLUDING ALL); DROP TABLE staging.events;
        ALTER SCHEMA staging RENAME TO extensions
        """);

    assertFailure(REJECTED, () -> commitLateRow(Map.of("table", "extensions.restored"), former))
        .contains("--key-table extensions." + getFormerKeyTable());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void asksForAChoiceIfAJobWithoutRowsHasTakenItsKeyTable(boolean keepsDeletes) throws Exception {
    PredecessorSink own = deleteOnlyKey("events", ReplacementKind.REMOVED);
    executeSql("INSERT INTO events (id, version) VALUES (2, 1)");
    SinkId idleId = new SinkId(new UUID(3, 3));
    Map<String, String> keeping = Map.of("deleted_keys", "keep");
    PredecessorSink taken =
        new PredecessorSink(FORMER_ID, own.options(), ReplacementKind.OTHER_JOB, own.tableIds());
    try (SinkDriver driver = createVersionedDriver(keeping, idleId, List.of(taken))) {
      driver.claimVnodes();
    }
    PredecessorSink idle =
        new PredecessorSink(idleId, own.options(), ReplacementKind.OTHER_JOB, own.tableIds());
    assertFailure(REJECTED, () -> commitLateRow(Map.of(), idle, own))
        .contains("deleted_keys: keep");
    Map<String, String> forgetting = Map.of("deleted_keys", "forget");
    String takenKeyTable = "epochlog_keys_" + idleId.toString().replace("-", "");
    assertFailure(REJECTED, () -> commitLateRow(forgetting, idle, own)).contains(takenKeyTable);
    if (!keepsDeletes) {
      executeSql("DROP TABLE " + takenKeyTable);
    }
    commitLateRow(keepsDeletes ? keeping : forgetting, idle, own);

    assertThat(readIds()).isEqualTo(keepsDeletes ? List.of(2L) : List.of(1L, 2L));
  }

  @Test
  void keepsTheWritersAndTheKeyTableAcrossADumpAndRestore() throws Exception {
    FakeJob first = submitVersionedJob(new FakeCatalog(), "a");
    commitRow(first, 2, 1);
    deleteKey(first, 1, 3);
    recreateTables("events", "epochlog_progress", first.getKeyTableName());
    ConnectorOptions keeping = createVersionedOptions("events").withOption("deleted_keys", "keep");

    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(keeping), 1, 2);

    assertThat(readIds()).containsExactly(2L);
    assertStops(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(keeping))
        .contains("would replay split a");
  }

  @Test
  void findsTheWriterOfATableThatWasSwappedInBeforeADumpAndRestore() throws Exception {
    FakeJob outdated = submitVersionedJob(catalog, "a");
    commitRow(outdated, 3, 1);
    FakeJob reloading =
        catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(createVersionedOptions("reloaded"));
    commitRow(reloading, 2, 1);
    deleteKey(reloading, 1, 3);
    List.of(outdated, reloading).forEach(FakeJob::dropJob);
    executeSql("DROP TABLE events; ALTER TABLE reloaded RENAME TO events");
    recreateTables("events", "epochlog_progress");
    ConnectorOptions keeping = createVersionedOptions("events").withOption("deleted_keys", "keep");

    assertStops(submitJob(catalog, "b")).contains("would replay split b");
    FakeJob next = catalog.submitJob(VERSIONED_SCHEMA, "c").addSink(keeping);
    assertStops(next).contains(outdated.getKeyTableName(), reloading.getKeyTableName());
    next.chooseKeyTable(reloading.getKeyTableName());
    commitRow(next, 1, 2);

    assertThat(readIds()).containsExactly(2L);
    assertStops(submitJob(catalog, "b")).contains("would replay split b");
  }

  @ParameterizedTest
  @CsvSource({"events,part,false", "part,events,false", "part,events,true"})
  void comparesTheInputsOfAPartitionAndItsParent(String table, String other, boolean isRestored)
      throws Exception {
    String createSql =
        """
        CREATE TABLE events (id bigint, version bigint, name text) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF events DEFAULT;
        """;
    executeSql(createSql);
    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(createOptions(table)), 1, 1);
    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(createOptions(other)), 2, 1);
    if (isRestored) {
      executeSql("DROP TABLE events;" + createSql + "INSERT INTO events VALUES (1), (2)");
      recreateTables("epochlog_progress");
    }

    assertStops(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(createOptions(other)))
        .contains("would replay split a");
  }

  @Test
  void stopsAfterARestoreWithoutItsKeyTable() throws Exception {
    FakeJob job = submitVersionedJob(catalog, "a");
    commitRow(job, 2, 1);
    recreateTables("events", "epochlog_progress");
    executeSql("DROP TABLE " + job.getKeyTableName());

    assertStops(job).contains("is missing", "--forget-deleted-keys");
    job.chooseKeyTable("");
    commitRow(job, 1, 1);
  }

  @Test
  void takesOverAKeyTableThatIsRenamedAndNotYetMovedToItsSchema() throws Exception {
    FakeJob job = submitVersionedJob(catalog, "a");
    commitRow(job, 2, 1);
    deleteKey(job, 1, 3);
    String keyTable = job.getKeyTableName();
    executeSql("CREATE SCHEMA extensions");
    copyRows("events", "extensions.events");
    job.replaceSink(createVersionedOptions("extensions.events"), ReplacementKind.REPLACED);
    assertStops(job).contains("--key-table public." + keyTable);

    executeSql("ALTER TABLE %s RENAME TO %s".formatted(keyTable, job.getKeyTableName()));
    commitRow(job, 1, 2);

    assertThat(queryText("SELECT id FROM extensions.events")).containsExactly("2");
  }

  @Test
  void continuesInAnotherTableWithoutAnyPrivilegeOnTheFormerSchema() throws Exception {
    executeSql("CREATE SCHEMA extensions");
    FakeJob job =
        catalog
            .submitJob(VERSIONED_SCHEMA, "a")
            .addSink(createVersionedOptions("extensions.former"));
    commitRow(job, 2, 1);
    copyRows("extensions.former", "events");
    executeSql(
        "CREATE ROLE schema_outsider LOGIN PASSWORD $p$%s$p$; GRANT ALL ON SCHEMA public TO schema_outsider; GRANT ALL ON events TO schema_outsider"
            .formatted(System.getenv("PATH")));
    job.replaceSink(
        createVersionedOptions("events")
            .withOption("user", "schema_outsider")
            .withOption("password_env", "PATH"),
        ReplacementKind.REPLACED);

    assertStops(job).contains("may be a copy").doesNotContain("permission denied");
    job.chooseKeyTable("");
    commitRow(job, 1, 1);

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @Test
  void stopsAtInputThatOnlyAnUnreadableProgressTableRecords() throws Exception {
    FakeJob replaying = submitBesideUnreadableProgress("events");

    assertStops(replaying).contains("of another cluster", "SELECT on \"public\".\"unreadable\"");
    executeSql("GRANT SELECT ON unreadable TO PUBLIC");
    assertStops(replaying).contains("would replay split b");
  }

  @Test
  void sharesATableBesideTheUnreadableProgressOfAnotherTable() throws Exception {
    commitRow(submitBesideUnreadableProgress("unrelated"), 2, 1);

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  /**
   * Submits a second job whose input another cluster and role has written to {@code otherTable}.
   */
  private FakeJob submitBesideUnreadableProgress(String otherTable) throws Exception {
    String role = "writer_beside_" + otherTable;
    executeSql(
        "CREATE ROLE %1$s LOGIN PASSWORD $p$%2$s$p$; GRANT ALL ON SCHEMA public TO %1$s"
            .formatted(role, System.getenv("PATH")));
    ConnectorOptions own =
        createOptions("events").withOption("user", role).withOption("password_env", "PATH");
    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(own), 1, 1);
    ConnectorOptions other = createOptions(otherTable).withOption("progress_table", "unreadable");
    commitRow(new FakeCatalog().submitJob(VERSIONED_SCHEMA, "b").addSink(other), 2, 1);
    return catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(own);
  }

  /** Like a dump and restore, it gives each table a new OID, and all of its rows one xmin. */
  private void recreateTables(String... tables) throws Exception {
    for (String table : tables) {
      executeSql(
          """
          CREATE TABLE restored (LIKE %1$s INCLUDING ALL); INSERT INTO restored TABLE %1$s;
          DROP TABLE %1$s; ALTER TABLE restored RENAME TO %1$s
          """
              .formatted(table));
    }
  }

  private void commitRowsOneByOne() throws Exception {
    try (SinkDriver driver = openDriver(1)) {
      for (int id = 1; id <= 4; id++) {
        driver.addRow(0, id, "row").commitRows();
        if (id == 2) {
          executeSql("CREATE TABLE saved_progress AS TABLE epochlog_progress");
        }
      }
    }
  }

  private PredecessorSink deleteOnlyKey(String table, ReplacementKind succession) throws Exception {
    try (SinkDriver driver = createVersionedDriver(Map.of("table", table), FORMER_ID, List.of())) {
      driver.claimVnodes();
      driver.addChange(DELETE, 0, 1, 3, "").commitRows();
      StoreIdentity store = driver.getConnection().identifyStore();
      return new PredecessorSink(
          FORMER_ID,
          getConnectionOptions().withOption("table", table).withOption("version_column", "version"),
          succession,
          List.of(store.systemId() + "/" + store.tableId()));
    }
  }

  private void commitLateRow(Map<String, String> options, PredecessorSink... formers)
      throws Exception {
    try (SinkDriver driver = createVersionedDriver(options, NEXT_ID, List.of(formers))) {
      driver.claimVnodes();
      driver.addRow(0, 1, 2, "late").commitRows();
    }
  }

  private SinkDriver createVersionedDriver(
      Map<String, String> options, SinkId sinkId, List<PredecessorSink> formers) {
    Map<String, String> versioned = new HashMap<>(VERSIONED);
    versioned.putAll(options);
    return createDriver(VERSIONED_SCHEMA, versioned, sinkId, formers);
  }

  private static String getFormerKeyTable() {
    return "epochlog_keys_" + FORMER_ID.toString().replace("-", "");
  }
}
