package io.epochlog.testing;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.core.row.Operation.DELETE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.FakeCatalog.FakeJob;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Adds the tests that a valid row reaches the table or stops the sink, and is never a dead letter.
 */
public abstract class SqlValidRowContract extends SqlOwnershipContract {
  private static final String PARENT_TABLE_SQL =
      "CREATE TABLE parents (id bigint PRIMARY KEY, name text)";
  private static final String CHILD_TABLE_SQL =
      "CREATE TABLE events (id bigint PRIMARY KEY REFERENCES parents (id), name text)";

  /** Returns the options of a sink that stores violations of {@code foreignKey} as dead letters. */
  protected static Map<String, String> createForeignKeyOptions(String mode, String foreignKey) {
    return Map.of(
        "mode", mode, "dead_letter_table", "rejects", "dead_letter_foreign_keys", foreignKey);
  }

  /** Returns the options of a sink whose dead letters go to {@code rejects}. */
  protected static Map<String, String> createDeadLetterOptions(String mode) {
    return Map.of("mode", mode, "dead_letter_table", "rejects");
  }

  /** Checks increments into a table whose key type {@code keyType} ignores letter case. */
  protected void assertKeepsLatestValuesOfEqualKeys(String keyType) throws Exception {
    executeSql(
        "CREATE TABLE events (id "
            + keyType
            + " PRIMARY KEY, hits bigint, city text NOT NULL, note text)");
    Schema schema = createSchema("id string", "hits int64", "city string", "note string");
    Map<String, String> options = Map.of("mode", "increment");
    SinkDriver ahead = createDriver(createSink(schema, options), schema, 1, new VnodeRange(0, 1));
    SinkDriver behind = createDriver(createSink(schema, options), schema, 1, new VnodeRange(1, 2));
    ahead.claimVnodes();
    behind.claimVnodes();
    ahead.addRow(0, "a", 1, "first", "first").commitRows();
    ahead.startNextEpoch();
    ahead.addRow(0, "a", 10, "third", null).commitRows();

    behind.startNextEpoch();
    behind.addRow(1, "A", 100, "second", "second").addRow(1, "B", 1, "other", null).commitRows();

    assertThat(queryText("SELECT hits, city, note FROM events ORDER BY hits"))
        .containsExactly("1|other|null", "111|third|second");

    executeSql("DELETE FROM events");
    SinkDriver late = createDriver(createSink(schema, options), schema, 1, new VnodeRange(2, 3));
    late.claimVnodes();
    late.addRow(2, "a", 1, "first", null).commitRows();
    assertThat(queryText("SELECT city FROM events"))
        .as("a key that only the key table has")
        .containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheReplayOfASinkThatHasLeftTheTable(boolean keepsFirstCommit) throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob former = catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(upsert);
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, version bigint, name text)");
    if (keepsFirstCommit) {
      commitRow(former, 1, 1);
    }
    // The store lacks the last of the rows that the log has recorded.
    former.leaveTable(createOptions("archive"), keepsFirstCommit ? 2 : 1);
    FakeJob later = catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert);

    assertFailure(SinkException.Kind.RETRYABLE, () -> commitRow(later, 1, 3))
        .contains("epochlog sink rewind job0 warehouse");
    former.startReplay();
    commitRow(former, 1, 2);
    commitRow(later, 1, 3);

    assertThat(queryText("SELECT version FROM events")).containsExactly("3");
  }

  @Test
  void passesTheCopiedProgressOfASinkThatHasLeftATableAtAnotherAddress() throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob former = catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(upsert);
    commitRow(former, 1, 1);
    former.updateSink(upsert.withOption("url", upsert.getString("url") + "_production"));
    former.leaveTable(createOptions("archive"), 2);

    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert), 1, 3);

    assertThat(queryText("SELECT version FROM events")).containsExactly("3");
  }

  @Test
  void stopsAReplayThatALaterSinkHasTakenForThatOfAnotherDatabase() throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob former = catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(upsert);
    commitRow(former, 1, 1);
    former.leaveTable(createOptions("archive"), 2);
    former.changeUrl(upsert.getString("url") + "_production");
    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert), 1, 3);
    former.changeUrl(upsert.getString("url"));
    former.startReplay();

    assertFailure(REJECTED, () -> commitRow(former, 1, 2)).contains("of job job1");
    assertThat(queryText("SELECT version FROM events")).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAReplayAfterTheRowsOfAnotherClustersSink(boolean isReplayRunning) throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob former = new FakeCatalog().submitJob(VERSIONED_SCHEMA, "a").addSink(upsert);
    commitRow(former, 1, 1);
    former.leaveTable(createOptions("archive"), 3);
    executeSql("CREATE TABLE archive (id bigint, version bigint, name text)");
    claimTable(former);
    former.startReplay();
    FakeJob later = catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert);
    if (!isReplayRunning) {
      commitRow(later, 1, 3);
    }
    try (SinkDriver replay = former.createDriver(0)) {
      replay.claimVnodes();
      if (isReplayRunning) {
        replay.addRow(0, 1, 1, "a").commitRows();
        commitRow(later, 1, 3);
      }

      assertFailure(REJECTED, replay.addRow(0, 1, 2, "a")::commitRows)
          .contains("--current-options", "sink adopt job0 warehouse --allow-replay");
    }
    assertThat(queryText("SELECT version FROM events")).containsExactly("3");

    former.allowReplay();
    commitRow(former, 2, 2);
    commitRow(later, 3, 3);
    commitRow(former, 4, 2);
    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  /** The store has lost the later sink's record, and possibly that of the earlier one. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,false"})
  void ordersTheReplaysOfTwoClustersThatHaveBothLeftTheTable(
      boolean keepsFirstRecord, boolean isOrderRight) throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob first = new FakeCatalog().submitJob(VERSIONED_SCHEMA, "a").addSink(upsert);
    FakeJob second = catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert);
    if (keepsFirstRecord) {
      commitRow(first, 1, 1);
    }
    executeSql("CREATE TABLE archive (id bigint, version bigint, name text)");
    first.leaveTable(createOptions("archive"), 2);
    claimTable(first);
    first.startReplay();
    if (keepsFirstRecord) {
      claimTable(first);
    }
    second.leaveTable(createOptions("other"), 2);
    second.startReplay();

    if (isOrderRight) {
      commitRow(first, 1, 2);
    }
    if (keepsFirstRecord) {
      // The store is as if the first sink had returned to the table after the second.
      assertFailure(REJECTED, () -> commitRow(second, 1, 3)).contains("--allow-replay");
      second.allowReplay();
    }
    commitRow(second, 1, 3);
    if (!isOrderRight) {
      executeSql("CREATE TABLE other (id bigint, version bigint, name text)");
      second.endReplay(createOptions("other"));
      claimTable(second);
      assertFailure(REJECTED, () -> commitRow(first, 1, 2)).contains("--allow-replay");
      first.allowReplay();
      commitRow(first, 2, 2);
    }

    assertThat(queryText("SELECT version FROM events WHERE id = 1")).containsExactly("3");
  }

  /**
   * The sink {@code returning} has had the table before and after the sink {@code other}, and the
   * backup has only its first period. It may have the other sink's claim, without a commit.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAReplayAfterThatOfASinkThatHasReturnedToTheTable(boolean keepsOtherRecord)
      throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob returning = new FakeCatalog().submitJob(VERSIONED_SCHEMA, "a").addSink(upsert);
    FakeJob other = catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert);
    commitRow(returning, 1, 1);
    if (keepsOtherRecord) {
      claimTable(other);
    }
    executeSql("CREATE TABLE archive (id bigint, version bigint, name text)");
    returning.leaveTable(createOptions("archive"), 2);
    claimTable(returning);
    returning.startReplay();
    commitRow(returning, 1, 3);
    other.leaveTable(createOptions("other"), 1);
    other.startReplay();

    assertFailure(REJECTED, () -> commitRow(other, 1, 2)).contains("--current-options");

    assertThat(queryText("SELECT version FROM events")).containsExactly("3");
  }

  /** The sink {@code returned} has had the table before the other, and has it again now. */
  @Test
  void stopsTheReplayOfAnEarlierPeriodInThePresentTable() throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob returned = catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert);
    commitRow(new FakeCatalog().submitJob(VERSIONED_SCHEMA, "a").addSink(upsert), 1, 3);
    // After a rewind, the first claim has the present options.
    claimTable(returned);
    returned.leaveTable(createOptions("other"), 1);
    returned.startReplay();

    ExpectedFailure.assertFailsWith(
        "Expecting code to raise a throwable",
        () -> assertFailure(REJECTED, () -> commitRow(returned, 1, 2)));
  }

  @Test
  void replaysBesideOtherClustersSinksThatAreEarlierOrHaveNoCommit() throws Exception {
    ConnectorOptions upsert = createOptions("events").withOption("mode", "upsert");
    FakeJob earlier = new FakeCatalog().submitJob(VERSIONED_SCHEMA, "a").addSink(upsert);
    commitRow(earlier, 1, 1);
    FakeJob former = catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(upsert);
    commitRow(former, 2, 1);
    former.leaveTable(createOptions("archive"), 2);
    earlier.addSplit("c");
    commitRow(earlier, 3, 1);
    claimTable(new FakeCatalog().submitJob(VERSIONED_SCHEMA, "d").addSink(upsert));
    former.startReplay();

    commitRow(former, 4, 1);

    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void appendsBeforeTheReplayOfASinkThatHasLeftTheTable() throws Exception {
    FakeJob former = submitJob(catalog, "a");
    commitRow(former, 1, 1);
    former.leaveTable(createOptions("archive"), 2);

    commitRow(submitJob(catalog, "b"), 2, 1);

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @Test
  void deletesAKeyWhateverTheOtherValuesOfTheDelete() throws Exception {
    executeSql("CREATE TABLE events (amount integer, id bigint PRIMARY KEY)");
    executeSql("INSERT INTO events VALUES (1, 1), (1, 2), (1, 3)");
    BigDecimal tooLarge = BigDecimal.TEN.pow(30).add(BigDecimal.ONE);
    Schema schema =
        new Schema(createSchema("amount decimal(38,0)", "id int64").columns(), List.of("id"));

    openDriver(schema, createDeadLetterOptions("upsert"))
        .addRow(0, tooLarge, 1)
        .addChange(Operation.DELETE, 0, tooLarge, 1)
        .addChange(Operation.DELETE, 0, tooLarge, 2)
        .addRow(0, BigDecimal.ONE, 4)
        .commitRows();

    assertThat(queryText("SELECT id FROM events ORDER BY id")).containsExactly("3", "4");
    assertThat(queryText("SELECT _op FROM rejects WHERE _seq > 0")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"DEFAULT 0,false", "DEFAULT 0,true", "'',false"})
  void checksConstraintsAgainstTheUpdatedRow(String limitDefault, boolean hasVersion)
      throws Exception {
    executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY, version bigint, name text, maximum bigint NOT NULL "
            + limitDefault
            + ", CHECK (version <= maximum))");
    executeSql("INSERT INTO events VALUES (1, 0, 'a', 10), (2, 0, 'a', 10)");
    Map<String, String> options =
        hasVersion
            ? Map.of("mode", "upsert", "dead_letter_table", "rejects", "version_column", "version")
            : createDeadLetterOptions("upsert");

    openDriver(VERSIONED_SCHEMA, options)
        .addRow(0, 1, 5, "b")
        .addRow(0, 2, 11, "b")
        .addRow(0, 3, 5, "b")
        .commitRows();

    assertThat(queryText("SELECT * FROM events ORDER BY id"))
        .containsExactly("1|5|b|10", "2|0|a|10");
    assertThat(queryText("SELECT _seq FROM rejects ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void stopsAtAnAddedColumnThatTakesNoNull() throws Exception {
    Map<String, String> options = createDeadLetterOptions("append");
    openDriver(SCHEMA, options).close();
    executeSql("ALTER TABLE events ADD COLUMN city text NOT NULL DEFAULT ''");
    Schema extended = createSchema("id int64", "name string", "city string");

    assertThatThrownBy(createSink(extended, options)::checkAddedColumn)
        .hasMessageContaining("remove NOT NULL");
    assertFailure(
            REJECTED, () -> openDriver(extended, options).addRow(0, 1, "a", null).commitRows())
        .contains("sequence 0", "remove NOT NULL");
  }

  @Test
  void addsAColumnThatTheJobGainedBeforeTheFirstClaim() throws Exception {
    executeSql("CREATE TABLE events (id bigint)");
    SinkClaim claim =
        new SinkClaim(
            new SinkId(UUID.randomUUID()), new Generation(1), 0, ALL_VNODES, List.of(), 1, false);
    try (SinkDriver driver = new SinkDriver(createSink(SCHEMA), SCHEMA, claim)) {
      driver.claimVnodes();
      driver.addRow(0, 1, "a").commitRows();
    }
    assertThat(queryText("SELECT id, name FROM events")).containsExactly("1|a");
  }

  @Test
  void startsAnAddedCounterThatTakesNoNullAtZero() throws Exception {
    Map<String, String> options = createDeadLetterOptions("increment");
    openDriver(createSchema("id int64", "hits int64"), options).close();
    executeSql("ALTER TABLE events ADD COLUMN declines bigint NOT NULL DEFAULT 0");
    Schema extended = createSchema("id int64", "hits int64", "declines int64");
    createSink(extended, options).checkAddedColumn();

    SinkDriver driver = openDriver(extended, options);
    driver.addRow(0, 1, 1, null).addRow(0, 2, 1, 5).commitRows();
    driver.addRow(0, 2, 1, null).commitRows();

    assertThat(queryText("SELECT id, hits, declines FROM events ORDER BY id"))
        .containsExactly("1|1|0", "2|2|5");
  }

  @ParameterizedTest
  @CsvSource({"upsert,UNIQUE", "upsert,REFERENCES events (id)", "append,REFERENCES events (id)"})
  void stopsAtAViolationAcrossKeys(String mode, String constraint) throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, other bigint " + constraint + ")");
    executeSql("INSERT INTO events VALUES (1, 1)");
    SinkDriver driver =
        openDriver(createSchema("id int64", "other int64"), createDeadLetterOptions(mode));

    assertFailure(REJECTED, driver.addRow(0, 2, constraint.equals("UNIQUE") ? 1 : 3)::commitRows)
        .contains("sequence 0", "relates different keys", "Drop the constraint")
        .doesNotContain("dead_letter_table");
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert"})
  void waitsForAParentSinkThatHasNeverConnected(String mode) throws Exception {
    executeSql(PARENT_TABLE_SQL);
    executeSql(CHILD_TABLE_SQL);
    SinkDriver child = openDriver(SCHEMA, createDeadLetterOptions(mode)).addRow(0, 1, "a");
    assertFailure(REJECTED, child::commitRows)
        .contains("sequence 0", "add events_id_fkey to dead_letter_foreign_keys");

    executeSql("INSERT INTO parents (id) VALUES (1)");
    openDriver(SCHEMA, createDeadLetterOptions(mode)).addRow(0, 1, "a").commitRows();

    assertThat(readIds()).containsExactly(1L);
    assertThat(queryText("SELECT _seq FROM rejects")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert"})
  void deadLettersViolationsOfListedForeignKeysOnly(String mode) throws Exception {
    executeSql("CREATE TABLE parents (id bigint PRIMARY KEY, name text UNIQUE, _vnode integer)");
    executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY REFERENCES parents, name text REFERENCES parents (name))");
    executeSql("INSERT INTO parents (id, name) VALUES (1, 'a'), (2, 'b'), (3, 'c')");
    SinkDriver driver = openDriver(SCHEMA, createForeignKeyOptions(mode, "events_id_fkey"));

    driver.addRow(0, 1, "a").addRow(0, 9, "a").addRow(0, 2, null).commitRows();

    assertFailure(REJECTED, driver.addRow(0, 3, "missing")::commitRows)
        .contains("sequence 3", "add events_name_fkey to");
    assertThat(readIds()).containsExactly(1L, 2L);
    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("1");
  }

  @Test
  void refusesListedForeignKeysWithoutADeadLetterTable() {
    assertThatThrownBy(
            () -> createSink(SCHEMA, Map.of("dead_letter_foreign_keys", "events_id_fkey")))
        .hasMessageContaining("requires dead_letter_table");
  }

  @Test
  void stopsAtADeleteThatTheRowsOfAnotherSinkStillReference() throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name text)");
    executeSql("CREATE TABLE children (parent bigint REFERENCES events (id) ON DELETE RESTRICT)");
    executeSql("INSERT INTO events VALUES (1, 'a')");
    executeSql("INSERT INTO children VALUES (1)");
    SinkDriver driver = openDriver(SCHEMA, createDeadLetterOptions("upsert"));

    assertFailure(REJECTED, driver.addChange(Operation.DELETE, 0, 1, "a")::commitRows)
        .contains("add children_parent_fkey to");

    openDriver(SCHEMA, createForeignKeyOptions("upsert", "children_parent_fkey"))
        .addChange(Operation.DELETE, 0, 1, "a")
        .commitRows();

    assertThat(readIds()).containsExactly(1L);
    assertThat(queryText("SELECT _op FROM rejects")).containsExactly("delete");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtRowsOfUnknownOrderInEitherOrderOfArrival(boolean deletesFirst) throws Exception {
    SinkDriver driver =
        openDriver(
            VERSIONED_SCHEMA,
            Map.of("mode", "upsert", "version_column", "version", "dead_letter_table", "rejects"));
    if (deletesFirst) {
      driver.addChange(DELETE, 0, 1, null, null).addRow(1, 1, 5, "a");
    } else {
      driver.addRow(1, 1, 5, "a").addChange(DELETE, 0, 1, null, null);
    }
    assertFailure(REJECTED, driver::commitRows).contains("unordered_rows: by_position");
  }

  @ParameterizedTest
  @CsvSource({
    "float32,real,1700000100",
    "float32,real,1700000300",
    "float64,bigint,1152921504606847232"
  })
  void letsTheLaterOfTwoEqualFloatVersionsWin(String logType, String sqlType, double version)
      throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, version " + sqlType + ", name text)");
    Object value = logType.equals("float32") ? (Object) (float) version : (Object) version;
    SinkDriver driver =
        openDriver(createSchema("id int64", "version " + logType, "name string"), VERSIONED);
    driver.addRow(0, 1, value, "first").commitRows();
    driver.addRow(0, 1, value, "second").commitRows();
    assertThat(queryText("SELECT name FROM events")).containsExactly("second");
  }

  /** A data-only restore runs the same statements as the deliberate removal of some rows. */
  @Test
  void noticesRowsThatAreRestoredWithoutTheirProgress() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    executeSql("CREATE TABLE backup AS SELECT * FROM events");
    driver.addRow(0, 2, "b").commitRows();
    StoreIdentity store = driver.getConnection().identifyStore();
    driver.close();
    executeSql("DELETE FROM events");
    executeSql("INSERT INTO events SELECT * FROM backup");

    SinkDriver next = openDriver(2);
    boolean isReplaced = !next.getConnection().identifyStore().equals(store);

    ExpectedFailure.assertFailsWith(
        "2 committed rows, 1 in the table",
        () -> {
          if (!isReplaced && next.getCommittedRowCount() != readIds().size()) {
            throw new AssertionError(
                "%d committed rows, %d in the table"
                    .formatted(next.getCommittedRowCount(), readIds().size()));
          }
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "append|id bigint|has no column",
        "upsert|id bigint, name text|unique",
        "append|id bigint, name text, note text NOT NULL|note",
        "upsert|id bigint PRIMARY KEY, name text, note text NOT NULL|note"
      })
  void refusesInADryRunTheTableThatStopsTheSink(String mode, String columns, String expectedCause)
      throws Exception {
    executeSql("CREATE TABLE events (" + columns + ")");
    Map<String, String> options = Map.of("mode", mode);

    assertFailure(REJECTED, () -> createSink(SCHEMA, options).checkTarget(0))
        .containsIgnoringCase(expectedCause);
    assertFailure(REJECTED, () -> openDriver(SCHEMA, options).addRow(0, 1, "a").commitRows())
        .containsIgnoringCase(expectedCause);
  }

  @Test
  void createsNoTableInADryRun() throws Exception {
    executeSql(PARENT_TABLE_SQL);

    createSink(VERSIONED_SCHEMA, VERSIONED).checkTarget(0);
    createSink(SCHEMA, createDeadLetterOptions("upsert")).checkTarget(0);
    createSink(SCHEMA, Map.of("table", "parents")).checkTarget(0);

    for (String table : List.of("events", "rejects", "epochlog_progress")) {
      assertThatThrownBy(() -> queryText("SELECT * FROM " + table)).hasMessageContaining(table);
    }
  }
}
