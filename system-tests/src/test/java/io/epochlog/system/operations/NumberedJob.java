package io.epochlog.system.operations;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.connector.sql.Statements;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Sends the ids from 0 from a file into PostgreSQL tables, and checks each of them. */
final class NumberedJob {
  private final TestCluster cluster;

  /** Submits the job with a sink for each table, and waits until all have committed rows. */
  NumberedJob(TestCluster cluster, int rowCount, String settings, String url, String... tables)
      throws IOException {
    this.cluster = cluster;
    Files.write(
        cluster.getDirectory().resolve("input.jsonl"),
        IntStream.range(0, rowCount).mapToObj("{\"id\": %d}"::formatted).toList());
    String sinks =
        Stream.of(tables)
            .map(
                table ->
                    "{name: %1$s, type: postgres, url: '%2$s', user: postgres, table: %1$s}"
                        .formatted(table, url))
            .collect(joining(", "));
    cluster.submitJob(
        """
        name: events
        parallelism: 4
        vnodes: 16
        checkpoint_interval: 200ms
        backlog_cap: 1GiB
        %s
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: file, path: input.jsonl, rows_per_second: 200}
        sinks: [%s]
        """
            .formatted(settings, sinks));
    waitForCommits();
  }

  /** Waits until every sink has committed a second of further rows. */
  void waitForCommits() {
    long rowCount = cluster.getJob().getSavedRows() + 200;
    cluster.waitForJob(
        "committed rows",
        job -> job.getSinksList().stream().allMatch(sink -> sink.getCommittedRows() >= rowCount));
  }

  void waitForStop(int sinkIndex, String expectedError) {
    cluster.waitForJob(
        "a sink that is stopped with: " + expectedError,
        job ->
            job.getSinks(sinkIndex).getState().equals("stopped")
                && job.getSinks(sinkIndex).getLastError().contains(expectedError));
  }

  /** Stops the source, and returns the number of saved rows once there is no backlog. */
  long pauseAndDrain() {
    return pauseAndDrain(cluster);
  }

  static long pauseAndDrain(TestCluster cluster) {
    cluster.runCommand("job", "pause", "events");
    cluster.waitForCheckpoints(3);
    return cluster
        .waitForJob(
            "an empty backlog",
            job -> job.getLastCheckpoint().getRowCount() == 0 && job.getBacklogRows() == 0)
        .getSavedRows();
  }

  /** Returns the ids in ascending order. */
  static List<Long> readIds(PostgresServer server, String table) throws SQLException {
    try (Connection connection = server.openConnection()) {
      return Statements.queryRows(
          connection, "SELECT id FROM " + table + " ORDER BY id", row -> row.getLong(1));
    }
  }

  static void assertEachIdOnce(PostgresServer server, String table, long rowCount)
      throws SQLException {
    assertThat(readIds(server, table)).isEqualTo(LongStream.range(0, rowCount).boxed().toList());
  }
}
