package io.epochlog.connector.postgres;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.core.row.Operation.DELETE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.core.id.SinkId;
import io.epochlog.testing.SinkDriver;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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
    List<FormerSink> replaced =
        List.of(
            new FormerSink(
                SinkId.parse(queryText("SELECT sink_id FROM saved_progress").getFirst()),
                getConnectionOptions().withOption("table", "events"),
                Succession.INHERITED));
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
    FormerSink former = deleteOnlyKey("staging.events", Succession.REPLACED);
    executeSql("ALTER SCHEMA staging RENAME TO extensions");

    commitLateRow(Map.of("table", "extensions.events"), former);

    assertThat(queryText("SELECT id FROM extensions.events")).isEmpty();
  }

  /** The copied entry is an upsert in vnode 4095. */
  @Test
  void ignoresTheKeysOfOtherShardsInTheKeyTableOfAnEmptyTable() throws Exception {
    commitLateRow(Map.of(), addSecondShard(deleteOnlyKeyBesideAnotherVnode()));

    assertThat(readIds()).isEmpty();
  }

  /** The key in vnode 4095 may be another shard's, or this shard's under an earlier job. */
  @Test
  void asksForTheAdoptedKeyTableOfAnEmptyShardWithAKeyBeyondItsVnodes() throws Exception {
    FormerSink former = addSecondShard(deleteOnlyKeyBesideAnotherVnode());
    executeSql(
        "ALTER TABLE %s ADD adopted_by_0000000000000001 integer".formatted(getFormerKeyTable()));
    assertFailure(REJECTED, () -> commitLateRow(Map.of(), former)).contains("drop it");

    executeSql("DROP TABLE " + getFormerKeyTable());
    commitLateRow(Map.of(), former);

    assertThat(readIds()).containsExactly(1L);
  }

  private static FormerSink addSecondShard(FormerSink former) {
    String url = former.options().getString("url");
    return new FormerSink(
        former.sinkId(),
        former.options().withOption("url", url, "jdbc:postgresql://localhost/other_shard"),
        former.succession(),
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

  private FormerSink deleteOnlyKeyBesideAnotherVnode() throws Exception {
    FormerSink former = deleteOnlyKey("events", Succession.REMOVED);
    executeSql(
        "INSERT INTO %1$s SELECT 2, overlay(history PLACING '\\x000fff' FROM 6) FROM %1$s"
            .formatted(getFormerKeyTable()));
    return former;
  }

  @ParameterizedTest
  @CsvSource({"REMOVED,was replaced", "OTHER_JOB,deleted every key"})
  void asksForTheDeletesOfAnEmptyTableThatWasRestored(Succession succession, String expectedError)
      throws Exception {
    FormerSink former = deleteOnlyKey("events", succession);
    executeSql(
        "CREATE TABLE restored (LIKE events INCLUDING ALL); DROP TABLE events; ALTER TABLE restored RENAME TO events");

    assertFailure(REJECTED, () -> commitLateRow(Map.of(), former)).contains(expectedError);
  }

  @Test
  void stopsIfTheKeyTableToKeepIsGoneAndTheTableIsEmpty() throws Exception {
    FormerSink former = deleteOnlyKey("events", Succession.OTHER_JOB);
    executeSql("ALTER TABLE %s RENAME TO taken_over".formatted(getFormerKeyTable()));

    assertFailure(REJECTED, () -> commitLateRow(Map.of("deleted_keys", "keep"), former))
        .contains("_previous");
  }

  @Test
  void stopsIfTheClaimMayOmitTheSinkWhoseDeletesItIsToKeep() throws Exception {
    deleteOnlyKey("events", Succession.OTHER_JOB);
    FormerSink unrelated =
        new FormerSink(
            new SinkId(new UUID(3, 3)),
            getConnectionOptions().withOption("table", "other"),
            Succession.OTHER_JOB);

    try (SinkDriver driver =
        createVersionedDriver(
            Map.of("deleted_keys", "keep"), NEXT_ID, Collections.nCopies(16, unrelated))) {
      assertFailure(REJECTED, driver::claimVnodes).contains("_previous");
    }
  }

  @ParameterizedTest
  @CsvSource({"REMOVED", "REPLACED"})
  void asksForItsKeyTableAfterARenameAndARestore(Succession succession) throws Exception {
    executeSql("CREATE SCHEMA staging");
    FormerSink former = deleteOnlyKey("staging.events", succession);
    executeSql(
        """
        CREATE TABLE staging.restored (LIKE staging.events INCLUDING ALL); DROP TABLE staging.events;
        ALTER SCHEMA staging RENAME TO extensions
        """);

    assertFailure(REJECTED, () -> commitLateRow(Map.of("table", "extensions.restored"), former))
        .contains("Rename that key table");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void asksForAChoiceIfAJobWithoutRowsHasTakenItsKeyTable(boolean keepsDeletes) throws Exception {
    FormerSink own = deleteOnlyKey("events", Succession.REMOVED);
    executeSql("INSERT INTO events (id, version) VALUES (2, 1)");
    SinkId idleId = new SinkId(new UUID(3, 3));
    Map<String, String> keeping = Map.of("deleted_keys", "keep");
    FormerSink taken =
        new FormerSink(FORMER_ID, own.options(), Succession.OTHER_JOB, own.tableIds());
    try (SinkDriver driver = createVersionedDriver(keeping, idleId, List.of(taken))) {
      driver.claimVnodes();
    }
    FormerSink idle = new FormerSink(idleId, own.options(), Succession.OTHER_JOB, own.tableIds());
    assertFailure(REJECTED, () -> commitLateRow(Map.of(), idle, own))
        .contains("deleted_keys: keep");
    Map<String, String> forgetting = Map.of("deleted_keys", "forget");
    String error =
        assertFailure(REJECTED, () -> commitLateRow(forgetting, idle, own))
            .contains("deleted_keys: keep")
            .actual();
    if (!keepsDeletes) {
      executeSql(error.substring(error.indexOf("DROP TABLE")));
    }

    commitLateRow(keepsDeletes ? keeping : forgetting, idle, own);

    assertThat(readIds()).isEqualTo(keepsDeletes ? List.of(2L) : List.of(1L, 2L));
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

  private FormerSink deleteOnlyKey(String table, Succession succession) throws Exception {
    try (SinkDriver driver = createVersionedDriver(Map.of("table", table), FORMER_ID, List.of())) {
      driver.claimVnodes();
      driver.addChange(DELETE, 0, 1, 3, "").commitRows();
      StoreIdentity store = driver.getConnection().identifyStore();
      return new FormerSink(
          FORMER_ID,
          getConnectionOptions().withOption("table", table).withOption("version_column", "version"),
          succession,
          List.of(store.systemId() + "/" + store.tableId()));
    }
  }

  private void commitLateRow(Map<String, String> options, FormerSink... formers) throws Exception {
    try (SinkDriver driver = createVersionedDriver(options, NEXT_ID, List.of(formers))) {
      driver.claimVnodes();
      driver.addRow(0, 1, 2, "late").commitRows();
    }
  }

  private SinkDriver createVersionedDriver(
      Map<String, String> options, SinkId sinkId, List<FormerSink> formers) {
    Map<String, String> versioned = new HashMap<>(VERSIONED);
    versioned.putAll(options);
    return createDriver(VERSIONED_SCHEMA, versioned, sinkId, formers);
  }

  private static String getFormerKeyTable() {
    return "epochlog_keys_" + FORMER_ID.toString().replace("-", "");
  }
}
