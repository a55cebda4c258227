package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.sql.Statements;
import io.epochlog.system.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A SQLite table that is restored without its progress table stops the sink. */
class SqliteRestoreIT {
  private static final List<String> MODES = List.of("append", "upsert", "increment");
  private static final String JOB =
      """
      name: events
      parallelism: 2
      vnodes: 16
      checkpoint_interval: 100ms
      backlog_cap: 1GiB
      schema: {key: [id], columns: [{name: id, type: int64}, {name: hits, type: int64}]}
      source: {type: file, path: input.jsonl, rows_per_second: 200}
      sinks:
        - {name: append, type: sqlite, path: append.db, table: events, mode: append}
        - {name: upsert, type: sqlite, path: upsert.db, table: events, mode: upsert}
        - {name: increment, type: sqlite, path: increment.db, table: events, mode: increment}
      """;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @Test
  void stopsUntilTheProgressIsRestoredToo() throws Exception {
    Files.write(
        cluster.getDirectory().resolve("input.jsonl"),
        IntStream.range(0, 100_000).mapToObj("{\"id\": %d, \"hits\": 1}"::formatted).toList());
    cluster.submitJob(JOB);
    waitForNewCommits();
    for (String mode : MODES) {
      getDatabase(mode).executeSql("VACUUM INTO '" + getBackupFile(mode) + "'");
    }
    waitForNewCommits();

    for (String mode : MODES) {
      restoreTable(mode, "events");
    }
    cluster.waitForJob(
        "three stopped sinks",
        job ->
            job.getSinksList().stream()
                .allMatch(sink -> sink.getLastError().contains("was replaced and its progress")));

    for (String mode : MODES) {
      restoreTable(mode, "epochlog_progress");
      cluster.runCommand("sink", "rewind", "events", mode);
    }
    waitForNewCommits();
    cluster.runCommand("job", "pause", "events");
    cluster.waitForCheckpoints(3);
    long savedRowCount =
        cluster
            .waitForJob(
                "an empty backlog",
                job -> job.getLastCheckpoint().getRowCount() == 0 && job.getBacklogRows() == 0)
            .getSavedRows();
    for (String mode : MODES) {
      try (Connection connection = openConnection(mode)) {
        assertThat(
                Statements.queryRows(
                        connection,
                        "SELECT sum(hits), count(DISTINCT id) FROM events",
                        row -> List.of(row.getLong(1), row.getLong(2)))
                    .getFirst())
            .as(mode)
            .containsOnly(savedRowCount);
      }
    }
  }

  private void waitForNewCommits() {
    long savedRowCount = cluster.waitForJob("the job", _ -> true).getSavedRows();
    cluster.waitForJob(
        "new rows in every sink",
        job ->
            job.getSinksList().stream().allMatch(sink -> sink.getCommittedRows() > savedRowCount));
  }

  /** Has the effect of DROP TABLE and of loading the shell's {@code .dump TABLE} of the backup. */
  private void restoreTable(String mode, String table) throws SQLException {
    try (Connection connection = openConnection(mode)) {
      Statements.executeSql(connection, "ATTACH '" + getBackupFile(mode) + "' AS backup");
      String createSql =
          Statements.queryRows(
                  connection,
                  "SELECT sql FROM backup.sqlite_schema WHERE name = ?",
                  row -> row.getString(1),
                  table)
              .getFirst();
      for (String sql :
          List.of(
              "BEGIN IMMEDIATE",
              "DROP TABLE main." + table,
              createSql,
              "INSERT INTO main.%1$s SELECT * FROM backup.%1$s".formatted(table),
              "COMMIT")) {
        Statements.executeSql(connection, sql);
      }
    }
  }

  private Connection openConnection(String mode) throws SQLException {
    SinkDatabase database = getDatabase(mode);
    return database.openConnection(database.urls().getFirst());
  }

  private SinkDatabase getDatabase(String mode) {
    return SinkDatabase.createSqlite(cluster.getDirectory().resolve(mode + ".db"));
  }

  private Path getBackupFile(String mode) {
    return cluster.getDirectory().resolve(mode + "-backup.db");
  }
}
