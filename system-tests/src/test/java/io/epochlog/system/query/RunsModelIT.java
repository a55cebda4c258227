package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import io.epochlog.system.query.RandomQueries.Query;
import io.epochlog.testing.PostgresServer;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Has the sinks of an encrypted job write runs in three outages, with faults and operations in a
 * seeded order. The workers are killed as each ends, and every table must then equal PostgreSQL's
 * own result of its query. {@code -DseedOffset=N} selects another seed.
 */
class RunsModelIT {
  private static final int EVENTS_PER_OUTAGE = 2;
  private static final String REFUSED_CARD = "c17";
  private static final String COUNT_SQL =
      "SELECT card, count(*) AS row_count FROM %s GROUP BY card";

  private enum Event {
    KILL_LEADER,
    KILL_BLOB_NODE,
    DAMAGE_RUNS,
    RESCALE,
    FAIL_OVER,
    UPDATE_JOB
  }

  private record ModelSink(String name, String options, Query query) {}

  /** A sink task with less memory writes a run after fewer rows. */
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(TestCluster.createMinimalLayout(2).addJvmOptions(Role.WORKER, "-Xmx128m"));

  @AutoClose private final PostgresServer primary = PostgresServer.startNew();
  @AutoClose private final PostgresServer standby = primary.startStandby();
  private PostgresServer current = primary;

  private final Random random = new Random(1 + Long.getLong("seedOffset", 0));
  private final RandomEventLog log = new RandomEventLog(random);
  private final List<ModelSink> sinks = new ArrayList<>();

  RunsModelIT() throws IOException {}

  @Test
  void keepsEveryTableEqualToTheResultOfPostgres() throws Exception {
    addSinks();
    cluster.runCommand("job", "submit", writeJob(List.of()));
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    try (EventWriter writer = new EventWriter(cluster)) {
      log.writeEpochs(writer, /* retracts= */ true);
      checkTables();
      assertThat(cluster.sumBlobCounters(BlobNodeCounters::getRunAppendedBytes)).isZero();
      long readBytes = 0;
      for (int index = 0; index < events.size(); index += EVENTS_PER_OUTAGE) {
        runOutage(writer, events.subList(index, index + EVENTS_PER_OUTAGE));
        checkTables();
        readBytes += cluster.sumBlobCounters(BlobNodeCounters::getRunReadBytes);
      }
      assertThat(readBytes).isPositive();
    }
  }

  private void addSinks() throws SQLException {
    RandomQueries queries = new RandomQueries(random);
    addSink("retractions: trust", queries.createGroupedQuery(true, /* subtracts= */ true));
    addSink("retractions: check", queries.createGroupedQuery(false, /* subtracts= */ true));
    addSink("retractions: ignore", queries.createGroupedQuery(true, /* subtracts= */ false));
    addSink("mode: upsert", queries.createFilterQuery(QueryOracle.LATEST_ROWS));
    primary.executeSql(
        "CREATE TABLE view_%d (card text PRIMARY KEY CHECK (card <> '%s'), row_count bigint)"
            .formatted(sinks.size(), REFUSED_CARD));
    addSink(
        "retractions: ignore, dead_letter_table: rejects",
        new Query(
            COUNT_SQL.formatted("log"),
            COUNT_SQL.formatted(QueryOracle.ADDED_ROWS + " WHERE card <> '" + REFUSED_CARD + "'")));
    String features =
        "SELECT card, day, stddev(wide) AS deviation, avg(price / nullif(tiny, 0)) AS mean, %s AS last_status FROM %s GROUP BY 1, 2";
    addSink(
        "retractions: ignore",
        new Query(
            features.formatted("last(status ORDER BY paid_at)", "log"),
            features.formatted(
                "(array_agg(status ORDER BY paid_at DESC NULLS LAST, status DESC) FILTER (WHERE status IS NOT NULL))[1]",
                QueryOracle.ADDED_ROWS)));
  }

  private void addSink(String options, Query query) {
    sinks.add(new ModelSink("view_" + sinks.size(), options, query));
  }

  private void runOutage(EventWriter writer, List<Event> events) throws Exception {
    if (events.contains(Event.FAIL_OVER)) {
      standby.stop();
      log.writeEpochs(writer, /* retracts= */ true);
      waitForSinks();
    }
    current.stopImmediately();
    writeRuns(writer);
    for (Event event : events) {
      runEvent(event);
      log.writeEpochs(writer, /* retracts= */ true);
    }
    cluster.getCluster().getNodes(Role.WORKER).forEach(LocalNode::killProcess);
    current.start();
    if (events.contains(Event.FAIL_OVER)) {
      standby.promoteStandby();
    }
    if (events.contains(Event.UPDATE_JOB)) {
      // The command checks the tables, so it needs the server.
      cluster.runCommand("job", "update", writeJob(List.of("added")));
    }
    for (LocalNode worker : cluster.getCluster().getNodes(Role.WORKER)) {
      worker.startProcess();
    }
    log.writeEpochs(writer, /* retracts= */ true);
  }

  private void writeRuns(EventWriter writer) {
    List<Path> earlierRuns = listRuns();
    for (int count = 0; count < 6; count++) {
      log.writeEpochs(writer, /* retracts= */ true);
    }
    await("a new run of most sinks, on two nodes each")
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofSeconds(1))
        .until(
            () -> {
              log.writeEpochs(writer, /* retracts= */ true);
              return listRuns().stream().filter(run -> !earlierRuns.contains(run)).count()
                  >= 2L * sinks.size();
            });
  }

  private void runEvent(Event event) throws IOException {
    switch (event) {
      case KILL_LEADER -> EventWriter.crashNode(cluster, "coordinator-0");
      case KILL_BLOB_NODE -> EventWriter.crashNode(cluster, "blob-" + random.nextInt(3));
      case DAMAGE_RUNS -> damageRuns();
      case RESCALE -> cluster.runCommand("job", "rescale", JOB_NAME, "--parallelism", "2");
      case FAIL_OVER -> current = standby;
      case UPDATE_JOB -> {}
    }
  }

  private void damageRuns() throws IOException {
    for (Path run : listRuns()) {
      byte[] garbage = new byte[random.nextInt(1, 100)];
      random.nextBytes(garbage);
      if (random.nextBoolean()) {
        Files.write(run, garbage, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      } else {
        Files.deleteIfExists(run);
      }
    }
  }

  private List<Path> listRuns() {
    return cluster.getCluster().getNodes(Role.BLOB).stream()
        .flatMap(node -> Stream.of(node.getDataDirectory().resolve("runs").toFile().listFiles()))
        .map(File::toPath)
        .toList();
  }

  private void waitForSinks() {
    cluster.waitForJob(
        "every sink has caught up",
        job ->
            job.getSinksList().stream()
                .allMatch(sink -> sink.getCommittedRows() == log.getRows().size()));
  }

  private void checkTables() throws SQLException {
    waitForSinks();
    try (QueryOracle oracle = new QueryOracle(current, log.getRows())) {
      for (ModelSink sink : sinks) {
        oracle.assertTable(sink.query(), sink.name());
      }
      String countSql = "SELECT count(*) AS row_count FROM %s";
      current.executeSql("CREATE OR REPLACE VIEW reject_count AS " + countSql.formatted("rejects"));
      oracle.assertTable(
          new Query(
              "the dead letters",
              countSql.formatted(QueryOracle.ADDED_ROWS + " WHERE card = '" + REFUSED_CARD + "'")),
          "reject_count");
    }
  }

  private String writeJob(List<String> addedColumnNames) throws IOException {
    String url =
        "jdbc:postgresql://127.0.0.1:%d,127.0.0.1:%d/postgres"
            .formatted(primary.getPort(), standby.getPort());
    List<String> entries = new ArrayList<>();
    for (ModelSink sink : sinks) {
      entries.add(
          "{name: %1$s, table: %1$s, type: postgres, user: postgres, shard_by: vnode, url: \"%2$s\", %3$s, query: \"%4$s\"}"
              .formatted(
                  sink.name(), url, sink.options(), sink.query().sql().replace("\\", "\\\\")));
    }
    Files.writeString(
        cluster.getDirectory().resolve("job.key"),
        Base64.getEncoder().encodeToString(new byte[32]));
    Path file = Path.of(EventWriter.writeJobFile(cluster, entries, addedColumnNames));
    return Files.writeString(file, "encryption_key_file: job.key\n", StandardOpenOption.APPEND)
        .toString();
  }
}
