package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.Operation;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.system.IcebergTable;
import io.epochlog.system.TestCluster;
import io.epochlog.system.query.QueryOracle.LogRow;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Uses queries together with the other options and commands. */
class QueryOperationsIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  QueryOperationsIT() throws IOException {}

  @Test
  void advancesEverySinkTypeOverFilteredEpochs() throws Exception {
    String query = "SELECT amount AS cents, amount / 1000.0 AS share FROM log WHERE amount > 100";
    Path warehouse = cluster.getDirectory().resolve("lake");
    String sqliteUrl = "jdbc:sqlite:" + cluster.getDirectory().resolve("local.db");
    submitJob(
        formatSink("large", query),
        formatSink("counts", "SELECT card, count(*) FROM log WHERE amount > 100 GROUP BY 1"),
        "{name: local, type: sqlite, url: '%s', table: large, query: '%s'}"
            .formatted(sqliteUrl, query),
        "{name: digest, type: digest, url: '%s', user: postgres, query: '%s'}"
            .formatted(postgres.getUrl(), query),
        "{name: lake, type: iceberg, uri: '%s', warehouse: '%s', table: lake.events, properties: {jdbc.user: postgres}, commit_interval: 100ms, query: '%s'}"
            .formatted(postgres.getUrl(), warehouse, query));
    try (EventWriter writer = new EventWriter(cluster)) {
      for (long amount : new long[] {1, 2, 500, 3}) {
        writer.writeEpoch(List.of(createRow(Operation.INSERT, "a", amount)));
        waitForDelivery();
        EventWriter.crashNode(cluster, "worker-0");
      }
      writer.writeEpoch(List.of(createRow(Operation.INSERT, "a", 600L)));
    }
    waitForDelivery();

    assertThat(cluster.getJob().getSinksList()).allMatch(sink -> sink.getCommittedRows() == 5);
    assertThat(queryRows("cents, share", "large")).containsExactly("(500,0.500)", "(600,0.600)");
    assertThat(queryRows("card, count", "counts")).containsExactly("(a,2)");
    try (JdbcCatalog catalog = IcebergTable.openCatalog(postgres.getUrl(), "postgres", warehouse)) {
      assertThat(IcebergGenerics.read(catalog.loadTable(IcebergTable.NAME)).build())
          .extracting(row -> row.getField("cents") + " " + row.getField("share"))
          .containsExactlyInAnyOrder("500 0.500", "600 0.600");
    }
  }

  @Test
  void stopsAtAFailedExpressionAndContinuesAsAdvised() throws Exception {
    String means = "SELECT card, avg(100 / amount) AS mean FROM log GROUP BY 1";
    String latest = "SELECT card, 100 / coalesce(amount, 0) AS share FROM log";
    String upsertSink = formatSink("latest", latest, "mode: upsert, dead_letter_table: letters");
    submitJob(formatSink("stored", means), formatSink("skipped", means), upsertSink);
    try (EventWriter writer = new EventWriter(cluster)) {
      writer.writeEpoch(
          List.of(createRow(Operation.INSERT, "a", 5L), createRow(Operation.INSERT, "b", 1L)));
      writer.writeEpoch(
          List.of(
              createRow(Operation.INSERT, "a", 0L),
              createRow(Operation.INSERT, "a", 10L),
              createRow(Operation.INSERT, "c", 0L)));
      assertThat(waitForStop("stored", 2))
          .contains(
              "division by zero in column mean", "set dead_letter_table or failed_rows: skip");

      cluster.runCommand(
          "job",
          "update",
          writeJob(
              formatSink("stored", means, "dead_letter_table: rejects, retractions: ignore"),
              formatSink("skipped", means, "failed_rows: skip, retractions: ignore"),
              upsertSink));
      // The expression fails for the null of a delete too, which needs only its key.
      writer.writeEpoch(List.of(createRow(Operation.DELETE, "b", null)));
    }
    waitForDelivery();
    cluster.waitForJob(
        "each sink has counted its failed rows",
        job -> job.getSinksList().stream().allMatch(sink -> sink.getDeadLetters().getCount() >= 2));
    EventWriter.crashNode(cluster, "worker-0");
    waitForDelivery();

    for (String table : List.of("stored", "skipped")) {
      assertThat(queryRows("card, mean::int", table)).containsExactly("(a,15)", "(b,100)");
    }
    assertThat(queryRows("card, share", "latest")).containsExactly("(a,10)");
    for (String table : List.of("rejects", "letters")) {
      assertThat(queryRows("row_json::json ->> 'card', row_json::json ->> 'amount'", table))
          .containsExactly("(a,0)", "(c,0)");
    }
  }

  @Test
  void stopsAtInexactRetractionsAndContinuesAsAdvised() throws Exception {
    String sums = "SELECT card, count(*), sum(amount) FROM log GROUP BY 1";
    String peaks = "SELECT card, max(amount) FROM log GROUP BY 1";
    postgres.executeSql("CREATE TABLE sums (card text PRIMARY KEY, count bigint, sum bigint)");
    submitJob(formatSink("sums", sums), formatSink("peaks", peaks));
    try (EventWriter writer = new EventWriter(cluster)) {
      writer.writeEpoch(
          List.of(createRow(Operation.INSERT, "a", 5L), createRow(Operation.INSERT, "a", null)));
      writer.writeEpoch(List.of(createRow(Operation.DELETE, "a", 5L)));
      writer.writeEpoch(List.of(createRow(Operation.DELETE, "a", null)));
    }

    assertThat(waitForStop("peaks", 2)).contains("max cannot subtract", "retractions: ignore");
    assertThat(waitForStop("sums", 3)).contains("has only a key", "retractions: trust");
    assertThat(queryRows("card, count, sum", "sums")).containsExactly("(a,1,)");

    cluster.runCommand(
        "job",
        "update",
        writeJob(
            formatSink("sums", sums, "retractions: trust"),
            formatSink("peaks", peaks, "retractions: ignore")));
    waitForDelivery();
    assertThat(queryRows("card, count, sum", "sums")).containsExactly("(a,0,0)");
    assertThat(queryRows("card, max", "peaks")).containsExactly("(a,5)");
  }

  @Test
  void keepsASumOfZeroAfterAReplacementThatSelectsNoCount() throws Exception {
    String query = "SELECT card, count(amount), sum(amount) FROM log GROUP BY 1";
    String replacement = formatSink("sums", query.replace("count(amount), ", ""));
    submitJob(formatSink("sums", query));
    try (EventWriter writer = new EventWriter(cluster)) {
      writer.writeEpoch(List.of(createRow(Operation.INSERT, "a", 0L)));
      waitForOutcome("sums", 1);
      String file = writeFile(replacement);
      cluster.runCommand("sink", "add", JOB_NAME, file, "--replace", "sums", "--discard-retained");
      writer.writeEpoch(
          List.of(createRow(Operation.INSERT, "a", null), createRow(Operation.INSERT, "b", null)));
    }

    String stop = waitForSink("sums", sink -> sink.getState().equals("stopped")).getLastError();
    postgres.executeSql(stop.substring(stop.indexOf("ALTER TABLE")));

    Awaitility.await()
        .atMost(TIMEOUT)
        .until(() -> queryRows("card, _row_count", "sums").equals(List.of("(a,2)", "(b,1)")));
    assertThat(queryRows("card, sum", "sums")).containsExactly("(a,0)", "(b,)");
  }

  @Test
  void deletesKeyThatFailsTheFilterAtTheVersionOfItsRow() throws Exception {
    submitJob(
        formatSink(
            "latest",
            "SELECT amount AS version, card AS id FROM log WHERE amount <> 5",
            "mode: upsert",
            "version_column: version"));
    try (EventWriter writer = new EventWriter(cluster)) {
      for (long[] amounts : new long[][] {{1, 9, 1}, {5, 5, 5}, {3, 3, 7}}) {
        writer.writeEpoch(
            IntStream.range(0, amounts.length)
                .mapToObj(key -> createRow(Operation.INSERT, "c" + key, amounts[key]))
                .toList());
        waitForDelivery();
      }
      assertThat(queryRows("id, version", "latest")).containsExactly("(c1,9)", "(c2,7)");
      writer.writeEpoch(List.of(createRow(Operation.DELETE, "c1", null)));
    }
    waitForDelivery();

    assertThat(queryRows("id, version", "latest")).containsExactly("(c2,7)");
  }

  @Test
  void storesTheRowThatOverflowsAnExistingColumnAsDeadLetter() throws Exception {
    postgres.executeSql("CREATE TABLE sums (card text PRIMARY KEY, total integer)");
    String query = "SELECT card, sum(amount) AS total FROM log GROUP BY 1";
    assertRefusal(
        "missing",
        "job",
        "submit",
        "--dry-run",
        writeJob(formatSink("sums", query.replace("total", "missing"))));
    submitJob(formatSink("sums", query, "dead_letter_table: rejected"));
    try (EventWriter writer = new EventWriter(cluster)) {
      writer.writeEpoch(
          Stream.of(5L, (long) Integer.MAX_VALUE, 7L)
              .map(amount -> createRow(Operation.INSERT, "a", amount))
              .toList());
    }
    waitForDelivery();

    assertThat(queryRows("card, total", "sums")).containsExactly("(a,12)");
    assertThat(queryRows("rejected", "rejected")).singleElement().asString().contains("2147483647");
  }

  @Test
  void changesQueryOnlyByReplacementAndAddsColumnsOnlyToStar() throws Exception {
    String narrow = formatSink("narrow", "SELECT card FROM log WHERE amount > 1");
    String wide = formatSink("wide", "SELECT *, amount AS cents FROM log");
    String changed = narrow.replace("> 1", "> 5");
    submitJob(narrow, wide);
    try (EventWriter writer = new EventWriter(cluster)) {
      writer.writeEpoch(List.of(createRow(Operation.INSERT, "a", 2L)));
      assertRefusal("sink add --replace narrow", "job", "update", writeJob(changed, wide));
      assertRefusal("sink add --replace narrow", "sink", "update", JOB_NAME, writeFile(changed));
      assertRefusal("cents", "job", "add-column", JOB_NAME, "cents", "int64");
      String widened = EventWriter.writeJobFile(cluster, List.of(narrow, wide), List.of("note"));
      assertThat(cluster.runCommand("job", "update", widened))
          .contains("note")
          .doesNotContain("query");
      cluster.runCommand("sink", "update", JOB_NAME, writeFile(wide));
      waitForDelivery();
      cluster.runCommand(
          "sink", "add", JOB_NAME, writeFile(changed), "--replace", "narrow", "--discard-retained");
      writer.writeEpoch(
          List.of(createRow(Operation.INSERT, "b", 2L), createRow(Operation.INSERT, "c", 6L)));
    }
    waitForDelivery();

    assertThat(queryRows("card", "narrow")).containsExactly("a", "c");
    assertThat(queryRows("card, cents, note", "wide"))
        .containsExactly("(a,2,)", "(b,2,)", "(c,6,)");
  }

  @Test
  void backfillsEarlierOffsetsAndStopsAtTombstone() throws Exception {
    try (KafkaCluster kafka =
            KafkaCluster.startNew(
                cluster.getDirectory(), KafkaCluster.Options.createForTests(List.of(), Map.of()));
        KafkaTopic topic = new KafkaTopic(kafka, 2)) {
      String job =
          """
          name: %%s
          parallelism: 2
          checkpoint_interval: 100ms
          backlog_cap: 64MiB
          schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
          source: {type: kafka, bootstrap_servers: "%s", topic: %s, partitioned_by_key: true,
            key_order_check: sink, tombstones: delete, %%s}
          sinks: [%%s]
          """
              .formatted(topic.getServers(), topic.getName());
      String features =
          formatSink("features", "SELECT id, sum(v), min(v), last(v) FROM log GROUP BY 1");
      topic.sendRecords(List.of(createRecord(topic, 0, 0, 1), createRecord(topic, 1, 1, 2)));
      cluster.submitJob(
          job.formatted(
              JOB_NAME, "", formatSink("counts", "SELECT v, count(*) FROM log GROUP BY 1")));
      cluster.waitForJob("the history is saved", status -> status.getSavedRows() == 2);
      cluster.runCommand("job", "pause", JOB_NAME);
      cluster.runCommand("sink", "add", JOB_NAME, writeFile(features), "--from", "latest");
      cluster.runCommand("job", "resume", JOB_NAME);
      topic.sendRecords(List.of(createRecord(topic, 0, 0, 10)));
      cluster.waitForJob("the new row is saved", status -> status.getSavedRows() == 3);
      waitForDelivery();

      String history = features.replace(", last(v)", "");
      assertRefusal(
          "needs end_offsets: [1, 1]",
          "job",
          "submit",
          writeFile(job.formatted("backfill", "end_offsets: [2, 1]", history)));
      assertRefusal(
          "older values",
          "job",
          "submit",
          writeFile(job.formatted("backfill", "end_offsets: [1, 1]", features)));
      cluster.runCommand(
          "job", "submit", writeFile(job.formatted("backfill", "end_offsets: [1, 1]", history)));
      cluster.runCommand("job", "wait", "backfill");
      assertThat(queryRows("id, sum, min, last", "features"))
          .containsExactly("(0,11,1,10)", "(1,2,2,)");

      // The backfill's row of key 1 is in the other partition, and is no row of this sink.
      topic.sendRecords(List.of(createRecord(topic, 0, 1, 20), createRecord(topic, 0, 2, 30)));
      assertThat(waitForOutcome("features", 3).getLastError()).isEmpty();
      topic.sendRecords(List.of(createRecord(topic, 1, 0, 40)));
      assertThat(waitForOutcome("features", 4).getLastError()).contains("two splits");
      topic.sendRecords(List.of(new ProducerRecord<>(topic.getName(), 0, "0", null)));
      assertThat(waitForStop("counts", 6)).contains("tombstone");
    }
  }

  private static ProducerRecord<String, String> createRecord(
      KafkaTopic topic, int partition, int id, int value) {
    return new ProducerRecord<>(
        topic.getName(),
        partition,
        Integer.toString(id),
        "{\"id\": %d, \"v\": %d}".formatted(id, value));
  }

  private static LogRow createRow(Operation operation, String card, @Nullable Long amount) {
    List<@Nullable String> values =
        new ArrayList<>(Collections.nCopies(EventColumn.ALL.size(), null));
    values.set(0, card);
    values.set(EventColumn.SCHEMA.findColumnIndex("amount"), Objects.toString(amount, null));
    return new LogRow(operation, true, values);
  }

  private String formatSink(String name, String query, String... options) {
    return "{name: %1$s, type: postgres, url: '%2$s', user: postgres, table: %1$s, query: \"%3$s\", %4$s}"
        .formatted(name, postgres.getUrl(), query, String.join(", ", options));
  }

  private void submitJob(String... sinks) throws IOException {
    cluster.runCommand("job", "submit", "--dry-run", writeJob(sinks));
    cluster.runCommand("job", "submit", writeJob(sinks));
  }

  private String writeJob(String... sinks) throws IOException {
    return EventWriter.writeJobFile(cluster, List.of(sinks), List.of());
  }

  private String writeFile(String text) throws IOException {
    return Files.writeString(cluster.getDirectory().resolve("other.yaml"), text).toString();
  }

  private void assertRefusal(String expectedMessage, String... arguments) {
    TestCluster.CommandResult result = cluster.tryCommand(arguments);
    assertThat(result.exitCode()).as("%s", result).isNotZero();
    assertThat(result.toString()).contains(expectedMessage);
  }

  private void waitForDelivery() {
    Awaitility.await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.getJob().getSinksList())
                    .allMatch(sink -> sink.getBacklogRows() == 0));
  }

  /** Waits until the sink has stopped after {@code rowCount} log rows, and returns its error. */
  private String waitForStop(String sinkName, long rowCount) {
    return waitForSink(
            sinkName,
            sink -> sink.getState().equals("stopped") && sink.getCommittedRows() == rowCount)
        .getLastError();
  }

  private SinkStatus waitForOutcome(String sinkName, long rowCount) {
    return waitForSink(
        sinkName, sink -> sink.getState().equals("stopped") || sink.getCommittedRows() == rowCount);
  }

  private SinkStatus waitForSink(String name, Predicate<SinkStatus> condition) {
    return Awaitility.await()
        .atMost(TIMEOUT)
        .until(
            () ->
                cluster.getJob().getSinksList().stream()
                    .filter(sink -> sink.getName().equals(name))
                    .findFirst()
                    .orElseThrow(),
            condition);
  }

  private List<String> queryRows(String columns, String table) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = postgres.openConnection();
        ResultSet result =
            connection
                .createStatement()
                .executeQuery("SELECT (%s)::text FROM %s ORDER BY 1".formatted(columns, table))) {
      while (result.next()) {
        rows.add(result.getString(1));
      }
    }
    return rows;
  }
}
