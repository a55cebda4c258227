package io.epochlog.testing;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.RecordingSink;
import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.JobEncryption;
import io.epochlog.testing.FakeCatalog.FakeJob;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.AbstractStringAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of a table that records its writers. Each {@link FakeCatalog} is one cluster. */
public abstract class SqlOwnershipContract extends SqlSuccessionContract {
  /** The cluster of most jobs. */
  protected final FakeCatalog catalog = new FakeCatalog();

  @Test
  void stopsAtTheInputOfAnotherClusterAndSharesTheTableOtherwise() throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a"), 1, 1);
    commitRow(submitJob(catalog, "b"), 2, 1);
    FakeJob replaying = submitJob(catalog, "c", "a");

    assertStops(replaying)
        .contains("would replay split a", "sink adopt job1 warehouse --allow-replay");
    replaying.allowReplay();
    commitRow(replaying, 1, 1);

    assertThat(readIds()).containsExactly(1L, 1L, 2L);
  }

  @Test
  void recordsNoKeyMaterialOfAnEncryptedJob() throws Exception {
    FakeJob job = submitJob(catalog, "a");
    job.setEncryption(
        JobEncryption.newBuilder()
            .setKeyFile("/keys")
            .setWrappedKey(ByteString.copyFromUtf8("wrapped"))
            .build());
    commitRow(job, 1, 1);

    assertThat(((RecordingSink) job.createSink()).readWriters(List.of()).foreignJobs())
        .map(recorded -> recorded.getSpec().getEncryption())
        .containsExactly(JobEncryption.getDefaultInstance());
  }

  @Test
  void checksAddedInputAfterAnAllowedReplay() throws Exception {
    FakeJob first = submitJob(new FakeCatalog(), "a", "b");
    commitRow(first, 1, 1);
    FakeJob second = submitJob(catalog, "a");
    second.allowReplay();
    commitRow(second, 2, 1);

    first.addSplit("c");
    commitRow(first, 3, 1);
    second.addSplit("c");

    assertStops(second).contains("would replay split c");
  }

  @Test
  void checksInputThatIsAddedBeforeAPermitIsApplied() throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a", "c"), 1, 1);
    FakeJob second = submitJob(catalog, "a");
    second.allowReplay();
    second.addSplit("c");

    assertStops(second).contains("would replay split c");
    second.allowReplay();
    commitRow(second, 2, 1);

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @Test
  void checksInputThatAnUnrecordedSinkGainsAfterTheUpgrade() throws Exception {
    catalog.setRecording(false);
    FakeJob upgraded = submitJob(catalog, "a");
    commitRow(upgraded, 1, 1);
    catalog.setRecording(true);
    upgraded.recordExemptInput();
    FakeJob other = submitJob(new FakeCatalog(), "b");
    other.allowReplay();
    commitRow(other, 2, 1);

    upgraded.addSplit("b");

    assertStops(upgraded).contains("would replay split b");
  }

  @Test
  void admitsOneOfConcurrentClustersWithTheSameInput() throws Exception {
    List<Callable<String>> loads = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      FakeJob job = submitJob(new FakeCatalog(), "a");
      loads.add(() -> commitRowOrStop(job));
    }

    List<String> outcomes = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<String> outcome : executor.invokeAll(loads)) {
        outcomes.add(outcome.get());
      }
    }

    assertThat(readIds()).as("ids after %s", outcomes).containsExactly(1L);
    assertThat(outcomes).containsOnlyOnce("committed");
    assertThat(outcomes)
        .filteredOn(outcome -> !outcome.equals("committed"))
        .allSatisfy(
            outcome -> assertThat(outcome).startsWith("REJECTED").endsWith("--allow-replay"));
  }

  /** Claims again until the sink commits or stops, and describes the outcome. */
  private String commitRowOrStop(FakeJob job) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try (SinkDriver driver = job.createDriver(0)) {
        driver.claimVnodes();
        // A takeover can end the session after its commit, and before the reply.
        if (driver.getCommittedRowCount() == 0) {
          driver.addRow(0, 1, 1, "").commitRows();
        }
        return "committed";
      } catch (SinkException e) {
        if (e.getKind() == REJECTED || attempt == 20) {
          return e.getKind() + ": " + e.getMessage();
        }
      }
    }
  }

  @Test
  void namesALostReplacementThatHasFencedTheSink() throws Exception {
    FakeJob job = submitJob(catalog, "a");
    commitRow(job, 1, 1);
    job.replaceSink(createOptions("events"), ReplacementKind.INHERITED);
    commitRow(job, 2, 1);

    job.loseReplacement();

    assertStops(job).contains("have lost", "from a backup").doesNotContain("had no row");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM events", "DROP TABLE events"})
  void fencesAnotherClusterWhoseRowsAreGone(String sql) throws Exception {
    FakeJob first = submitJob(new FakeCatalog(), "a");
    try (SinkDriver connected = first.createDriver(0)) {
      connected.claimVnodes();
      connected.addRow(0, 1, 1, "").commitRows();
      executeSql(sql);

      commitRow(submitJob(catalog, "a"), 1, 1);

      assertThatExceptionOfType(SinkException.class)
          .isThrownBy(connected.addRow(0, 2, 1, "")::commitRows);
    }
    assertStops(first).contains("has taken over", "--allow-replay");
    first.allowReplay();
    commitRow(first, 3, 1);
    assertThat(readIds()).containsExactly(1L, 3L);
  }

  @Test
  void acceptsAPrefilledTableAndTheInputOfAJobWithoutCommits() throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a"), 1, 1);
    executeSql("CREATE TABLE prefilled AS SELECT id, version, name FROM events");
    FakeJob failed = catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(createOptions("prefilled"));
    claimTable(failed);
    failed.dropJob();

    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(createOptions("prefilled")), 2, 1);

    assertThat(queryText("SELECT id FROM prefilled ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void stopsAtATableWithoutLogPositionsWhoseProgressTableWasDropped() throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a"), 1, 1);
    executeSql("ALTER TABLE events DROP COLUMN _vnode");
    executeSql("DROP TABLE epochlog_progress");

    assertStops(submitJob(catalog, "a")).contains("the marker of a sink");
  }

  @Test
  void followsARenamedTableIntoAnotherProgressTable() throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a"), 1, 1);
    executeSql("ALTER TABLE events RENAME TO renamed");
    ConnectorOptions options =
        createOptions("renamed").withOption("progress_table", createSuccessorProgressName());

    assertStops(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(options))
        .contains("would replay split a");
    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(options), 2, 1);
  }

  @ParameterizedTest
  @CsvSource({"copied,no record of their sink", "events,is not the table of that name"})
  void stopsAtACopyWithLogPositions(String table, String expectedError) throws Exception {
    commitRow(submitJob(new FakeCatalog(), "a"), 1, 1);
    executeSql("CREATE TABLE copied AS SELECT * FROM events");
    executeSql("DROP TABLE events");
    executeSql("CREATE TABLE events AS SELECT * FROM copied");
    FakeJob job = catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(createOptions(table));

    assertStops(job).contains(expectedError, "--allow-replay");
    job.allowReplay();
    commitRow(job, 2, 1);
  }

  @Test
  void stopsAtRowsBesideTheProgressOfAnUnrecordedSink() throws Exception {
    executeSql("CREATE TABLE events (id bigint, version bigint, name text)");
    openDriver(VERSIONED_SCHEMA, Map.of()).addRow(0, 1, 1, "").commitRows();

    assertStops(submitJob(catalog, "a")).contains("unrecorded sinks");
  }

  @Test
  void stopsAtCommitsOfAnUnrecordedSinkToARecordedTable() throws Exception {
    FakeJob first = submitJob(catalog, "a");
    commitRow(first, 1, 1);
    openDriver(VERSIONED_SCHEMA, Map.of()).addRow(0, 2, 1, "").commitRows();
    first.addSplit("d");
    claimTable(first);
    FakeJob second = submitJob(catalog, "b");

    assertStops(second).contains("unrecorded sinks", "--allow-replay");
    second.allowReplay();
    commitRow(second, 3, 1);
    commitRow(submitJob(catalog, "c"), 4, 1);

    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void ignoresCommitsOfAnUnrecordedSinkThatPrecedeTheFirstRow() throws Exception {
    openDriver(VERSIONED_SCHEMA, Map.of()).addRow(0, 1, 1, "").commitRows();

    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(createOptions("later")), 1, 1);
    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "b").addSink(createOptions("later")), 2, 1);

    assertThat(queryText("SELECT id FROM later ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void recordsTheSinksOfAnEarlierReleaseWithoutAStop() throws Exception {
    FakeJob dropped = submitJob(catalog, "a");
    commitRow(dropped, 1, 1);
    dropped.dropJob();
    FakeJob upgraded = submitJob(catalog, "b");
    commitRow(upgraded, 2, 1);
    executeSql("DELETE FROM epochlog_progress WHERE start_vnode < 0");

    commitRow(upgraded, 3, 1);
    commitRow(submitJob(catalog, "c"), 4, 1);

    assertStops(submitJob(catalog, "a")).contains("would replay split a");
    assertStops(submitJob(new FakeCatalog(), "b")).contains("would replay split b");
    assertStops(submitJob(new FakeCatalog(), "a")).contains("whose records are missing");
  }

  @Test
  void stopsAtTheRowsOfARemovedSinkOfItsOwnJob() throws Exception {
    FakeJob job = submitJob(catalog, "a");
    commitRow(job, 1, 1);
    job.removeSink();

    assertStops(job.addSink(createOptions("events"))).contains("has written the rows below 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void asksForTheKeyTableWhenASinkReturnsToItsRefilledFirstTable(boolean wasKeyTableTakenAlong)
      throws Exception {
    FakeJob job = submitVersionedJob(catalog, "a");
    commitRow(job, 1, 1);
    commitRow(job, 2, 1);
    String firstKeyTable = job.getKeyTableName();
    copyRows("events", "second");
    job.replaceSink(createVersionedOptions("second"), ReplacementKind.REPLACED);
    assertStops(job).contains("may be a copy", firstKeyTable);
    job.chooseKeyTable(wasKeyTableTakenAlong ? firstKeyTable : "");
    deleteKey(job, 1, 3);
    String secondKeyTable = job.getKeyTableName();

    copyRows("second", "events");
    job.replaceSink(createVersionedOptions("events"), ReplacementKind.REPLACED);

    assertStops(job).contains("may be a copy", secondKeyTable);
    job.chooseKeyTable("events");
    assertStops(job).contains("is no key table");
    job.chooseKeyTable(secondKeyTable);
    commitRow(job, 1, 2);
    assertThat(readIds()).containsExactly(2L);
  }

  @Test
  void takesOverTheKeyTableOfAnotherClusterAndFencesIt() throws Exception {
    FakeJob first = submitVersionedJob(new FakeCatalog(), "a");
    commitRow(first, 2, 1);
    deleteKey(first, 1, 3);
    FakeJob second = submitVersionedJob(catalog, "b");
    assertStops(second).contains("deleted_keys: keep");

    second.updateSink(createVersionedOptions("events").withOption("deleted_keys", "keep"));
    commitRow(second, 1, 2);

    assertThat(readIds()).containsExactly(2L);
    assertStops(first).contains("has taken over");
  }

  @Test
  void fencesAnotherClusterWithVersionsAndNoCommit() throws Exception {
    FakeJob first = submitVersionedJob(new FakeCatalog(), "a");
    claimTable(first);
    FakeJob second = submitVersionedJob(catalog, "b");
    deleteKey(second, 1, 3);

    assertStops(first).contains("has taken over");
    first.allowReplay();
    assertStops(first).contains("--key-table", second.getKeyTableName());
    first.chooseKeyTable(second.getKeyTableName());
    commitRow(first, 1, 2);

    assertThat(readIds()).isEmpty();
    assertStops(second).contains("has taken over");
  }

  @Test
  void sharesATableWithAnotherClusterThatForgetsDeletedKeys() throws Exception {
    FakeJob first = submitVersionedJob(new FakeCatalog(), "a");
    claimTable(first);
    FakeJob second =
        catalog
            .submitJob(VERSIONED_SCHEMA, "b")
            .addSink(createVersionedOptions("events").withOption("deleted_keys", "forget"));
    commitRow(second, 1, 1);
    commitRow(first, 2, 1);
    first.replaceSink(createVersionedOptions("events"), ReplacementKind.INHERITED);
    commitRow(first, 3, 1);
    commitRow(second, 4, 1);

    assertThat(readIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", _epoch bigint, _vnode integer, _seq bigint"})
  void acceptsTheInputOfADroppedStagingTableInAPrefilledTable(String positionColumns)
      throws Exception {
    commitRow(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(createOptions("staging")), 1, 1);
    executeSql("DROP TABLE staging");
    executeSql("CREATE TABLE events (id bigint, version bigint, name text" + positionColumns + ")");
    executeSql("INSERT INTO events (id) VALUES (2)");

    commitRow(submitJob(catalog, "a"), 1, 1);

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @Test
  void keepsTheKeyTableOfATableThatWasSwappedIn() throws Exception {
    FakeJob reloading =
        catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(createVersionedOptions("reloaded"));
    commitRow(reloading, 3, 1);
    deleteKey(reloading, 2, 3);
    FakeJob outdated = submitVersionedJob(catalog, "b");
    deleteKey(outdated, 1, 3);
    List.of(reloading, outdated).forEach(FakeJob::dropJob);
    executeSql("ALTER TABLE events RENAME TO retired");
    executeSql("ALTER TABLE reloaded RENAME TO events");

    FakeJob next =
        catalog
            .submitJob(VERSIONED_SCHEMA, "b")
            .addSink(createVersionedOptions("events").withOption("deleted_keys", "keep"));
    commitRow(next, 1, 2);
    commitRow(next, 2, 2);

    assertThat(readIds()).containsExactly(1L, 3L);
  }

  @Test
  void comparesTheShardsOfJobsInDifferentClusters() throws Exception {
    ConnectorOptions unsharded = createOptions("events").withOption("mode", "upsert");
    String key = unsharded.getList("url").isEmpty() ? "path" : "url";
    String store = unsharded.getString(key);
    if (store.contains("postgresql:")) {
      // A new sink registers in each shard.
      String database = store.substring(store.lastIndexOf('/') + 1) + "_unused";
      executeSql("DROP DATABASE IF EXISTS " + database);
      executeSql("CREATE DATABASE " + database);
    }
    ConnectorOptions options = unsharded.withOption(key, store, store + "_unused");
    commitRow(new FakeCatalog().submitJob(VERSIONED_SCHEMA, "a", "b").addSink(options), 1, 1);

    assertStops(catalog.submitJob(VERSIONED_SCHEMA, "c").addSink(options))
        .contains("other shards", "2 splits at its submission");
    try (SinkDriver swapped =
        catalog
            .submitJob(VERSIONED_SCHEMA, "c", "d")
            .addSink(unsharded.withOption(key, store + "_unused", store))
            .createDriver(1)) {
      assertFailure(REJECTED, swapped::claimVnodes).contains("that job's order");
    }
    FakeJob equal = catalog.submitJob(VERSIONED_SCHEMA, "c", "d").addSink(options);
    assertStops(equal).contains("the index of its split").endsWith("--rows-moved");
    equal.declareRowsMoved();
    commitRow(equal, 2, 1);
  }

  @Test
  void namesADeadLetterTableThatLacksColumns() throws Exception {
    executeSql(
        "CREATE TABLE rejects (_epoch bigint, _vnode integer, _seq bigint, _op text, reason text)");
    ConnectorOptions options = createOptions("events").withOption("dead_letter_table", "rejects");

    assertStops(catalog.submitJob(VERSIONED_SCHEMA, "a").addSink(options))
        .contains("dead_letter_table \"rejects\" lacks the columns [sink_id, row_json]");
  }

  /** The system property {@code ownership.seeds} sets the number of seeds. */
  @ParameterizedTest
  @MethodSource("listOwnershipSeeds")
  void matchesTheModelOfASharedTable(int seed) throws Exception {
    new OwnershipModel(this, seed).runSteps();
  }

  static IntStream listOwnershipSeeds() {
    return IntStream.range(0, Integer.getInteger("ownership.seeds", 6));
  }

  /** Returns the options of an appending sink. */
  protected ConnectorOptions createOptions(String table) {
    return getConnectionOptions().withOption("table", table);
  }

  /** Returns the options of a sink with versions. */
  protected ConnectorOptions createVersionedOptions(String table) {
    return createOptions(table)
        .withOption("mode", "upsert")
        .withOption("version_column", "version");
  }

  /** Submits a job that appends to the table {@code events}. */
  protected FakeJob submitJob(FakeCatalog cluster, String... splitIds) {
    return cluster.submitJob(VERSIONED_SCHEMA, splitIds).addSink(createOptions("events"));
  }

  /** Submits a job that keeps the highest version of each key in the table {@code events}. */
  protected FakeJob submitVersionedJob(FakeCatalog cluster, String splitId) {
    return cluster.submitJob(VERSIONED_SCHEMA, splitId).addSink(createVersionedOptions("events"));
  }

  /** Commits one row through a new reader. */
  protected static void commitRow(FakeJob job, int id, int version) throws SinkException {
    commitChange(job, Operation.INSERT, id, version);
  }

  /** Commits one delete through a new reader. */
  protected static void deleteKey(FakeJob job, int id, int version) throws SinkException {
    commitChange(job, Operation.DELETE, id, version);
  }

  /** Asserts that a claim stops the sink, and continues with the message. */
  protected static AbstractStringAssert<?> assertStops(FakeJob job) {
    return assertFailure(REJECTED, () -> claimTable(job));
  }

  /** Replaces the rows of {@code target}, which is created if it is missing. */
  protected void copyRows(String source, String target) throws SQLException {
    executeSql(
        "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, version bigint, name text)"
            .formatted(target));
    executeSql("DELETE FROM " + target);
    executeSql(
        "INSERT INTO %s (id, version, name) SELECT id, version, name FROM %s"
            .formatted(target, source));
  }

  /** Claims all vnodes through a new reader, and commits nothing. */
  protected static void claimTable(FakeJob job) throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
    }
  }

  private static void commitChange(FakeJob job, Operation operation, int id, int version)
      throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
      driver.addChange(operation, 0, id, version, "").commitRows();
    }
  }
}
