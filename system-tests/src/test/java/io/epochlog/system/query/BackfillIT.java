package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.system.TestCluster;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Follows the backfill procedure of docs/queries.md for a job with {@code start: latest}. */
class BackfillIT {
  private static final String COUNT_QUERY = "query: 'SELECT id, count(*) FROM log GROUP BY 1'";
  private static final String LATEST = "start: latest";

  @AutoClose private static KafkaCluster kafka;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private final KafkaTopic topic = new KafkaTopic(kafka, 1);
  private int savedRowCount;

  BackfillIT() throws Exception {}

  @BeforeAll
  static void startKafka() throws IOException {
    kafka =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @Test
  void namesTheRangeOfTheTableAsItIsNow() throws Exception {
    startJob();
    String counts = formatSink("counts", "counts", COUNT_QUERY);
    addSink(counts);
    cluster.runCommand("sink", "remove", JOB_NAME, "counts");
    postgres.executeSql("DROP TABLE counts");
    addSink(counts);

    assertThat(submitRefusedJob(LATEST + ", end_offsets: [3]", counts))
        .contains("expected offsets after those at which the job starts");
    assertThat(submitRefusedJob(LATEST, counts))
        .contains("needs end_offsets: [3], and start_offsets: [1] in place of start");
    cluster.runCommand(
        "job", "submit", writeJob("backfill", "start_offsets: [1], end_offsets: [3]", counts));
    cluster.runCommand("job", "wait", "backfill");
    assertThat(queryNumber("SELECT sum(count) FROM counts")).isEqualTo(savedRowCount);

    // While the sink is paused, the cluster still has the id of its former table.
    String moved = formatSink("counts", "moved", COUNT_QUERY);
    postgres.executeSql("CREATE TABLE moved (LIKE counts INCLUDING ALL)");
    cluster.runCommand("sink", "pause", JOB_NAME, "counts");
    cluster.runCommand("sink", "update", JOB_NAME, writeFile(moved));
    assertEndIsUnknown(moved);
    cluster.runCommand("sink", "resume", JOB_NAME, "counts");
    saveRow();
    assertEndIsUnknown(moved);
  }

  @Test
  void namesTheRangeOfARenamedTable() throws Exception {
    startJob();
    addSink(formatSink("counts", "counts", COUNT_QUERY));
    String expectedRange = "needs end_offsets: [2], and start_offsets: [1] in place of start";
    String renamed = formatSink("counts", "renamed", COUNT_QUERY);
    cluster.runCommand("sink", "pause", JOB_NAME, "counts");
    postgres.executeSql("ALTER TABLE counts RENAME TO renamed");
    cluster.runCommand("sink", "update", JOB_NAME, writeFile(renamed));

    assertThat(submitRefusedJob(LATEST, renamed)).contains(expectedRange);
  }

  @Test
  void namesTheRangeOfATableThatHasMovedToAnotherServer() throws Exception {
    startJob();
    String counts = formatSink("counts", "counts", COUNT_QUERY);
    addSink(counts);
    try (PostgresServer destination = PostgresServer.startNew()) {
      String moved = counts.replace(postgres.getUrl(), destination.getUrl());
      cluster.runCommand("sink", "pause", JOB_NAME, "counts");
      destination.restoreTables(postgres.dumpTables("counts", "epochlog_progress*"));
      cluster.runCommand("sink", "update", JOB_NAME, writeFile(moved));
      cluster.runCommand("sink", "resume", JOB_NAME, "counts");
      cluster.runCommand("sink", "rewind", JOB_NAME, "counts");
      saveRow();

      assertThat(submitRefusedJob(LATEST, moved))
          .contains("needs end_offsets: [2], and start_offsets: [1] in place of start");
    }
  }

  @Test
  void refusesOlderRecordsForColumnsThatKeepTheLastValue() throws Exception {
    startJob();
    String range = "start_offsets: [0], end_offsets: [2]";
    String latest =
        formatSink("latest", "latest", "mode: upsert, query: 'SELECT id, note FROM log'");
    String totals = formatSink("totals", "totals", "mode: increment, query: 'SELECT * FROM log'");
    addSink(latest);
    addSink(totals);

    assertThat(submitRefusedJob(LATEST, latest)).doesNotContain("end_offsets");
    assertThat(submitRefusedJob(range, latest)).contains("replace or delete rows by older values");
    assertThat(submitRefusedJob(range, totals)).contains("replace the columns [note]");
    // These records precede the job itself.
    assertThat(submitRefusedJob("end_offsets: [1]", formatSink("first", "first", "mode: upsert")))
        .contains("replace or delete rows by older values");

    cluster.runCommand("job", "submit", writeJob("backfill", range, totals.replace("*", "id, v")));
    cluster.runCommand("job", "wait", "backfill");
    assertThat(queryNumber("SELECT v FROM totals WHERE note = 'row 3'")).isEqualTo(3);
  }

  /** Starts the job at offset 1, and saves that record. */
  private void startJob() throws Exception {
    sendRow();
    cluster.runCommand(
        "job", "submit", writeJob(JOB_NAME, LATEST, formatSink("first", "first", "mode: upsert")));
    saveRow();
  }

  /** Adds a sink at the end of the log, and delivers one row to it. */
  private void addSink(String sink) throws Exception {
    cluster.runCommand("sink", "add", JOB_NAME, writeFile(sink), "--from", "latest");
    saveRow();
  }

  private void saveRow() throws Exception {
    savedRowCount++;
    sendRow();
    cluster.waitForJob(
        "the row is delivered",
        job -> job.getSavedRows() == savedRowCount && job.getBacklogRows() == 0);
  }

  private void sendRow() throws Exception {
    topic.sendValues(
        0, List.of("{\"id\": 1, \"v\": 1, \"note\": \"row %d\"}".formatted(savedRowCount)));
  }

  private void assertEndIsUnknown(String sink) throws IOException {
    assertThat(submitRefusedJob(LATEST, sink))
        .contains("the end of a backfill is unknown")
        .doesNotContain("end_offsets");
  }

  private String submitRefusedJob(String sourceOptions, String sink) throws IOException {
    TestCluster.CommandResult result =
        cluster.tryCommand("job", "submit", writeJob("refused", sourceOptions, sink));
    assertThat(result.exitCode()).as("%s", result).isNotZero();
    return result.errors();
  }

  private String formatSink(String name, String table, String options) {
    return "{name: %s, type: postgres, url: '%s', user: postgres, table: %s, %s}"
        .formatted(name, postgres.getUrl(), table, options);
  }

  private String writeJob(String name, String sourceOptions, String sink) throws IOException {
    return writeFile(
        """
        name: %s
        parallelism: 1
        checkpoint_interval: 100ms
        backlog_cap: 64MiB
        retention: 0s
        schema:
          key: [id]
          columns: [{name: id, type: int64}, {name: v, type: int64}, {name: note, type: string}]
        source: {type: kafka, bootstrap_servers: "%s", topic: %s, partitioned_by_key: true, %s}
        sinks: [%s]
        """
            .formatted(name, topic.getServers(), topic.getName(), sourceOptions, sink));
  }

  private String writeFile(String text) throws IOException {
    return Files.writeString(cluster.getDirectory().resolve("file.yaml"), text).toString();
  }

  private long queryNumber(String query) throws SQLException {
    try (Connection connection = postgres.openConnection();
        ResultSet row = connection.createStatement().executeQuery(query)) {
      assertThat(row.next()).as(query).isTrue();
      return row.getLong(1);
    }
  }
}
