package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A column is added while both sinks have a backlog, and every node then crashes. */
@Tag("wall-clock")
class AddColumnIT {
  private static final int OLD_ROW_COUNT = 20_000;
  private static final int ROW_COUNT = 40_000;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  AddColumnIT() throws IOException {}

  @Test
  void oldRowsGetNullAndNewRowsTheirValues() throws Exception {
    submitJob();
    cluster.waitForJob(
        "rows in both sinks",
        job -> job.getSinksList().stream().allMatch(sink -> sink.getCommittedRows() > 0));
    postgres.stopImmediately();
    cluster.runCommand("sink", "pause", "events", "local");
    cluster.waitForJob(
        "the unknown field", job -> job.getInputRejected() && job.getSavedRows() == OLD_ROW_COUNT);
    assertThat(cluster.getJob().getSinksList()).allMatch(sink -> sink.getBacklogRows() > 0);
    assertThat(cluster.tryCommand("job", "add-column", "events", "_epoch", "int64").errors())
        .contains("cannot add the column _epoch");
    assertThat(cluster.tryCommand("job", "add-column", "events", "ID", "string").errors())
        .contains("already has a column");

    long changeMillis = System.currentTimeMillis();
    cluster.runCommand("job", "add-column", "events", "tip", "decimal(9,2)");
    cluster.waitForJob("rows with the new column", job -> job.getSavedRows() > OLD_ROW_COUNT);
    cluster.assertCheckpointsWithinBound("while the column is added", changeMillis);
    assertThat(cluster.getJob().getSavedRows()).isLessThan(ROW_COUNT);
    cluster.getCluster().killNodes();
    writeInput(true);
    cluster.getCluster().startNodes();
    cluster.waitForJob("all rows", job -> job.getSavedRows() == ROW_COUNT);

    List<JsonNode> backlog =
        cluster
            .runCommand("log", "rows", "events")
            .lines()
            .map(JsonMapper.shared()::readTree)
            .toList();
    assertThat(backlog)
        .hasSize(countUndeliveredRows())
        .anyMatch(row -> row.get("tip").isNull())
        .allMatch(
            row ->
                row.get("id").asInt() < OLD_ROW_COUNT
                    ? row.get("tip").isNull()
                    : row.get("tip").asDouble() == row.get("id").asInt() + 0.25);

    for (String sinkName : List.of("warehouse", "local")) {
      cluster.runCommand("sink", "set", "events", sinkName, "--rows-per-second", "none");
    }
    postgres.start();
    cluster.runCommand("sink", "resume", "events", "local");
    cluster.runCommand("job", "wait", "events", "--timeout", "3m");
    assertExactTable(
        new SinkDatabase(List.of(postgres.getUrl()), PostgresServer.USER, null), backlog);
    assertExactTable(
        SinkDatabase.createSqlite(cluster.getDirectory().resolve("local.db")), backlog);
  }

  /**
   * Returns the rows that some sink lacks. They exceed the job's backlog, which is that of its
   * slowest sink, if the sinks have committed different vnodes.
   */
  private int countUndeliveredRows() {
    JobStatus job = cluster.getAdmin().getDetailedJobStatus(TestCluster.JOB_NAME);
    List<List<Long>> sequencesBySink =
        job.getSinksList().stream()
            .map(sink -> sink.getTruncation().getNextSequencesList())
            .toList();
    assertThat(job.getBacklogRows())
        .isEqualTo(
            ROW_COUNT
                - sequencesBySink.stream()
                    .mapToLong(sequences -> sequences.stream().mapToLong(Long::longValue).sum())
                    .min()
                    .orElseThrow());
    return ROW_COUNT
        - IntStream.range(0, job.getSpec().getVnodeCount())
            .map(
                vnode ->
                    sequencesBySink.stream()
                        .mapToInt(sequences -> sequences.get(vnode).intValue())
                        .min()
                        .orElseThrow())
            .sum();
  }

  /**
   * An invalid last row keeps the input from ending, however slowly the test runs. Its correction
   * keeps the file's size, so the job must resume without a {@code job update}.
   */
  private void writeInput(boolean isLastRowValid) throws IOException {
    Files.write(
        cluster.getDirectory().resolve("input.jsonl"),
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                id ->
                    id < OLD_ROW_COUNT
                        ? "{\"id\": %d}".formatted(id)
                        : "{\"id\": %d, \"tip\": %d.25}".formatted(id, id))
            .map(line -> isLastRowValid ? line : line.replace((ROW_COUNT - 1) + ".25", "true    "))
            .toList());
  }

  /** The sinks' rate keeps most rows undelivered until the test has stopped both. */
  private void submitJob() throws IOException {
    writeInput(false);
    cluster.submitJob(
        """
        name: events
        parallelism: 4
        vnodes: 64
        backlog_cap: 1GiB
        schema: {key: [id], columns: [{name: id, type: int64}]}
        source: {type: file, path: input.jsonl, rows_per_second: 3000}
        sinks:
          - {name: warehouse, type: postgres, url: "%s", user: postgres, table: events,
             rows_per_second: 200}
          - {name: local, type: sqlite, path: local.db, table: events, rows_per_second: 200}
        """
            .formatted(postgres.getUrl()));
  }

  /** Also checks that the printed rows had the positions that the sink stores. */
  private static void assertExactTable(SinkDatabase database, List<JsonNode> printedRows)
      throws SQLException {
    List<List<Long>> positions = new ArrayList<>();
    try (Connection connection = database.openConnection(database.urls().getFirst());
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT id, tip, _epoch, _vnode, _seq FROM events ORDER BY id")) {
      for (int id = 0; rows.next(); id++) {
        assertThat(rows.getInt(1)).isEqualTo(id);
        assertThat(rows.getString(2)).isEqualTo(id < OLD_ROW_COUNT ? null : id + ".25");
        positions.add(List.of(rows.getLong(3), rows.getLong(4), rows.getLong(5)));
      }
    }
    assertThat(positions).hasSize(ROW_COUNT);
    assertThat(printedRows)
        .allMatch(
            row ->
                positions
                    .get(row.get("id").asInt())
                    .equals(
                        Stream.of("_epoch", "_vnode", "_seq")
                            .map(name -> row.get(name).asLong())
                            .toList()));
  }
}
