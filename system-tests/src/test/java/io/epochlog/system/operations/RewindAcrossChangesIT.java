package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.sql.Statements;
import io.epochlog.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A database is restored to a state from before a change of its sink or of the schema. */
class RewindAcrossChangesIT {
  private static final String JOB =
      """
      name: events
      parallelism: 2
      vnodes: 16
      checkpoint_interval: 100ms
      retention: 1h
      backlog_cap: 1GiB
      schema: {key: [id], columns: [{name: id, type: int64}, {name: hits, type: int64}]}
      source: {type: file, path: input.jsonl, rows_per_second: 200}
      sinks: [{name: warehouse, type: sqlite, path: warehouse.db, table: january, mode: upsert}]
      """;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @BeforeEach
  void submitJob() throws Exception {
    Files.write(
        getPath("input.jsonl"),
        IntStream.range(0, 100_000)
            .mapToObj(index -> "{\"id\": %d, \"hits\": %d}".formatted(index % 50, index))
            .toList());
    for (String table : List.of("january", "february")) {
      getDatabase()
          .executeSql(
              "CREATE TABLE %s (id integer PRIMARY KEY, hits integer, tier text DEFAULT 'gold')"
                  .formatted(table));
    }
    cluster.submitJob(JOB);
    waitForNewCommits();
    getDatabase().executeSql("VACUUM INTO '" + getPath("backup.db") + "'");
    waitForNewCommits();
  }

  @Test
  void deliversEachLostRowUnderTheOptionsAndColumnsOfItsFirstCommit() throws Exception {
    changeSink("update", "table: february, mode: upsert");
    waitForNewCommits();
    changeSink("update", "table: february, mode: increment");
    waitForNewCommits();
    cluster.runCommand("job", "add-column", "events", "tier", "string");
    waitForNewCommits();
    pauseAndDrain();
    List<String> expectedJanuary = readRows("january");
    List<String> expectedFebruary = readRows("february");

    cluster.runCommand("sink", "pause", "events", "warehouse");
    Files.copy(getPath("backup.db"), getPath("warehouse.db"), StandardCopyOption.REPLACE_EXISTING);
    assertThat(readRows("february")).isEmpty();
    // The backup has no marker of february, which therefore counts as replaced.
    cluster.runCommand("sink", "rewind", "events", "warehouse", "--trust-target");
    cluster.runCommand("sink", "resume", "events", "warehouse");
    cluster.runCommand("sink", "wait", "events", "warehouse");

    assertThat(readRows("january"))
        .isEqualTo(expectedJanuary)
        .allMatch(row -> row.contains("gold"));
    assertThat(readRows("february")).isEqualTo(expectedFebruary).isNotEmpty();
  }

  @Test
  void laterSinkOfATableWaitsForTheReplayOfTheSinkThatHasLeftIt() throws Exception {
    changeSink("update", "table: february, mode: upsert");
    waitForNewCommits();
    pauseAndDrain();
    Path laterSink =
        Files.writeString(
            getPath("later.yaml"),
            "{name: later, type: sqlite, path: warehouse.db, table: january, mode: upsert}");
    cluster.runCommand("sink", "add", "events", laterSink.toString(), "--allow-replay");
    cluster.runCommand("job", "resume", "events");
    waitForNewCommits();
    pauseAndDrain();
    cluster.runCommand("sink", "wait", "events", "later");
    List<String> expectedJanuary = readRows("january");

    cluster.runCommand("sink", "pause", "events", "warehouse");
    cluster.runCommand("sink", "pause", "events", "later");
    Files.copy(getPath("backup.db"), getPath("warehouse.db"), StandardCopyOption.REPLACE_EXISTING);
    cluster.runCommand("sink", "resume", "events", "later");
    cluster.runCommand("sink", "rewind", "events", "later", "--trust-target");
    cluster.waitForJob(
        "a wait or a delivery of the later sink",
        job ->
            job.getSinksList().stream()
                .filter(sink -> sink.getName().equals("later"))
                .anyMatch(
                    sink ->
                        sink.getBacklogRows() == 0
                            || sink.getLastError().contains("sink rewind events warehouse")));
    cluster.runCommand("sink", "rewind", "events", "warehouse", "--trust-target");
    cluster.runCommand("sink", "resume", "events", "warehouse");
    cluster.runCommand("sink", "wait", "events", "warehouse");
    cluster.runCommand("sink", "wait", "events", "later");

    assertThat(readRows("january")).isEqualTo(expectedJanuary);
  }

  @Test
  void successorStopsOnlyIfTheTableWasReplacedWhileItsPredecessorWasPaused() throws Exception {
    pauseAndDrain();
    changeSink("add", "table: january, mode: upsert, progress_table: other", "--replace=warehouse");
    cluster.runCommand("job", "resume", "events");
    waitForNewCommits();
    pauseAndDrain();

    cluster.runCommand("sink", "pause", "events", "warehouse");
    getDatabase().executeSql("DROP TABLE january");
    getDatabase().executeSql("CREATE TABLE january (id integer PRIMARY KEY, hits integer)");
    changeSink("add", "table: january, mode: upsert, progress_table: other", "--replace=warehouse");

    cluster.waitForJob(
        "a stopped successor",
        job -> job.getSinks(0).getLastError().contains("was replaced and its progress"));
  }

  private void changeSink(String command, String options, String... flags) throws IOException {
    Path file =
        Files.writeString(
            getPath("sink.yaml"),
            "{name: warehouse, type: sqlite, path: warehouse.db, " + options + "}");
    cluster.runCommand(
        ObjectArrays.concat(
            new String[] {"sink", command, "events", file.toString()}, flags, String.class));
  }

  /** Waits until every key has had a further row. */
  private void waitForNewCommits() {
    long rowCount = cluster.getJob().getSavedRows() + 50;
    cluster.waitForJob(
        "new commits",
        job -> job.getSinksList().stream().anyMatch(sink -> sink.getCommittedRows() > rowCount));
  }

  private void pauseAndDrain() {
    cluster.runCommand("job", "pause", "events");
    cluster.runCommand("sink", "wait", "events", "warehouse");
  }

  private List<String> readRows(String table) throws SQLException {
    SinkDatabase database = getDatabase();
    try (Connection connection = database.openConnection(database.urls().getFirst())) {
      return Statements.queryRows(
          connection,
          "SELECT concat_ws(' ', id, hits, tier) FROM %s ORDER BY id".formatted(table),
          row -> row.getString(1));
    }
  }

  private SinkDatabase getDatabase() {
    return SinkDatabase.createSqlite(getPath("warehouse.db"));
  }

  private Path getPath(String name) {
    return cluster.getDirectory().resolve(name);
  }
}
