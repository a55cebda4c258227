package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.system.TestCluster;
import io.epochlog.system.query.RandomQueries.Query;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs random queries in PostgreSQL and SQLite sinks, through faults and operations in a seeded
 * order. After each, every table must equal PostgreSQL's own result of its query.
 */
class QueryModelIT {

  private enum Event {
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    OUTAGE,
    REWIND,
    UPDATE_JOB
  }

  private record ModelSink(String name, boolean isSqlite, String options, Query query) {}

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  private final List<ModelSink> sinks = new ArrayList<>();
  private final Random random = new Random();
  private final RandomEventLog log = new RandomEventLog(random);

  QueryModelIT() throws IOException {}

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void keepsEveryTableEqualToTheResultOfPostgres(long seed, boolean retracts) throws Exception {
    random.setSeed(seed + Long.getLong("seedOffset", 0));
    addSinks(retracts);
    addFeatureSinks(new Random(seed + Long.getLong("seedOffset", 0)), retracts);
    cluster.runCommand("job", "submit", writeJob(false));
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    try (EventWriter writer = new EventWriter(cluster)) {
      log.writeEpochs(writer, retracts);
      checkTables();
      for (Event event : events) {
        runEvent(event, () -> log.writeEpochs(writer, retracts));
        log.writeEpochs(writer, retracts);
        checkTables();
      }
    }
  }

  private void addSinks(boolean retracts) {
    RandomQueries queries = new RandomQueries(random);
    for (boolean isSqlite : List.of(false, false, true)) {
      for (boolean includesKey : List.of(false, true)) {
        addSink(
            isSqlite,
            retracts && includesKey ? "retractions: trust" : "retractions: check",
            () -> queries.createGroupedQuery(includesKey, retracts));
      }
      addSink(
          isSqlite,
          "retractions: ignore",
          () -> queries.createGroupedQuery(random.nextBoolean(), false));
      if (retracts) {
        addSink(isSqlite, "mode: upsert", () -> queries.createFilterQuery(QueryOracle.LATEST_ROWS));
      } else {
        addSink(isSqlite, "mode: append", () -> queries.createFilterQuery(QueryOracle.ADDED_ROWS));
      }
    }
  }

  private void addFeatureSinks(Random featureRandom, boolean retracts) {
    for (int index = 0; index < 8; index++) {
      boolean isSqlite = index % 2 == 0;
      boolean subtracts = retracts && index < 4;
      sinks.add(
          new ModelSink(
              "features_" + index,
              isSqlite,
              "retractions: %s, combine: %s"
                  .formatted(subtracts ? "check" : "ignore", featureRandom.nextInt(3) > 0),
              new RandomFeatures(featureRandom, isSqlite).createQuery(index % 4 < 2, subtracts)));
    }
  }

  private void addSink(boolean isSqlite, String option, Supplier<Query> generator) {
    // Only with GROUP BY can SQLite store the NaN of the column ratio.
    Query query =
        Stream.generate(generator)
            .filter(
                found ->
                    !isSqlite
                        || found.sql().contains("GROUP BY")
                        || !found.sql().matches("SELECT (\\*|.*ratio).* FROM log.*"))
            .findFirst()
            .orElseThrow();
    sinks.add(
        new ModelSink(
            "view_" + sinks.size(),
            isSqlite,
            option
                + (isSqlite ? "" : ", shard_by: vnode")
                + ", combine: "
                + (random.nextInt(4) > 0),
            query));
  }

  private void runEvent(Event event, Runnable writeRows) throws Exception {
    Path backup = event == Event.REWIND ? postgres.createBackup() : Path.of("");
    writeRows.run();
    switch (event) {
      case KILL_WORKER -> EventWriter.crashNode(cluster, "worker-" + random.nextInt(3));
      case KILL_LEADER ->
          EventWriter.crashNode(cluster, cluster.getAdmin().getStatus().getLeader());
      case RESCALE ->
          cluster.runCommand(
              "job", "rescale", JOB_NAME, "--parallelism", Integer.toString(random.nextInt(1, 7)));
      case OUTAGE -> {
        postgres.stopImmediately();
        writeRows.run();
        EventWriter.crashNode(cluster, "worker-" + random.nextInt(3));
        writeRows.run();
        postgres.start();
      }
      case REWIND -> {
        checkTables();
        postgres.restoreBackup(backup);
        sinks.stream()
            .filter(sink -> !sink.isSqlite)
            .forEach(sink -> cluster.runCommand("sink", "rewind", JOB_NAME, sink.name));
      }
      case UPDATE_JOB ->
          assertThat(cluster.runCommand("job", "update", writeJob(true)))
              .contains("commit_interval");
    }
  }

  private void checkTables() throws SQLException {
    JobStatus job =
        cluster.waitForJob(
            "every sink has caught up or stopped",
            status ->
                status.getSinksList().stream()
                    .allMatch(
                        sink ->
                            sink.getCommittedRows() == log.getRows().size()
                                || sink.getLastError().contains("rejected")));
    assertThat(job.getSinksList())
        .allMatch(sink -> sink.getCommittedRows() == log.getRows().size());
    long resultRowCount = 0;
    try (QueryOracle oracle = new QueryOracle(postgres, log.getRows())) {
      for (ModelSink sink : sinks) {
        resultRowCount +=
            sink.isSqlite
                ? oracle.assertRows(
                    sink.query, readSqliteRows(sink, oracle.joinColumnNames(sink.query)))
                : oracle.assertTable(sink.query, sink.name);
      }
    }
    assertThat(resultRowCount).isGreaterThan(RandomEventLog.ROWS_PER_EPOCH);
  }

  private List<List<@Nullable Object>> readSqliteRows(ModelSink sink, String columnNames)
      throws SQLException {
    List<List<@Nullable Object>> stored = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(getUrl(sink));
        ResultSet result =
            connection
                .createStatement()
                .executeQuery("SELECT " + columnNames + " FROM " + sink.name)) {
      while (result.next()) {
        stored.add(new ArrayList<>());
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          stored.getLast().add(result.getObject(index));
        }
      }
    }
    return stored;
  }

  private String getUrl(ModelSink sink) {
    return sink.isSqlite
        ? "jdbc:sqlite:" + cluster.getDirectory().resolve(sink.name + ".db")
        : postgres.getUrl();
  }

  private String writeJob(boolean isUpdated) throws IOException {
    List<String> entries = new ArrayList<>();
    for (ModelSink sink : sinks) {
      entries.add(
          "{name: %1$s, table: %1$s, type: %2$s, url: \"%3$s\", %4$s, commit_interval: %5$s, query: \"%6$s\"}"
              .formatted(
                  sink.name,
                  sink.isSqlite ? "sqlite" : "postgres, user: postgres",
                  getUrl(sink),
                  sink.options,
                  isUpdated ? "50ms" : "0s",
                  sink.query
                      .sql()
                      .replace("\\", "\\\\")
                      .replace("FROM log", isUpdated ? "from  log" : "FROM log")));
    }
    return EventWriter.writeJobFile(cluster, entries, isUpdated ? List.of("added") : List.of());
  }
}
