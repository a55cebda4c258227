package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import io.epochlog.system.query.RandomQueries.Query;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Runs queries with {@code shard_by: group_key} on two shards of an encrypted job, through faults
 * and operations in a seeded order. After each, the shards together must equal PostgreSQL's own
 * result, so a group in two shards is an error. {@code -DseedOffset=N} selects another seed.
 */
class ShardsModelIT {
  private static final String COUNT_SQL =
      "SELECT tiny, count(*) AS row_count, sum(10 / tiny) AS total FROM %s GROUP BY tiny";

  private enum Event {
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    SHARD_OUTAGE,
    FAIL_OVER,
    REWIND,
    UPDATE_JOB,
    REPLACE_SINK
  }

  private record ModelSink(String name, String options, Query query) {}

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(TestCluster.createMinimalLayout(2).addJvmOptions(Role.WORKER, "-Xmx128m"));

  @AutoClose private final PostgresServer primary = PostgresServer.startNew();
  @AutoClose private final PostgresServer standby = primary.startStandby();
  @AutoClose private final PostgresServer secondShard = PostgresServer.startNew();
  private PostgresServer firstShard = primary;
  private final Random random = new Random(1 + Long.getLong("seedOffset", 0));
  private final RandomEventLog log = new RandomEventLog(random);
  private final List<ModelSink> sinks = new ArrayList<>();

  ShardsModelIT() throws IOException {}

  @Test
  void keepsEveryGroupEqualToTheResultOfPostgres() throws Exception {
    addSinks();
    cluster.runCommand("job", "submit", writeJob(List.of()));
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    try (EventWriter writer = new EventWriter(cluster)) {
      Runnable writeRows = () -> log.writeEpochs(writer, /* retracts= */ true);
      writeRows.run();
      checkTables("the start");
      for (Event event : events) {
        runEvent(event, writeRows);
        writeRows.run();
        checkTables(event.name());
      }
    }
  }

  private void addSinks() throws SQLException {
    RandomQueries queries = new RandomQueries(random);
    addSink("retractions: check", queries.createGroupedQuery(false, /* subtracts= */ true));
    addSink("retractions: ignore", queries.createGroupedQuery(false, /* subtracts= */ false));
    addSink(
        "retractions: ignore",
        new RandomFeatures(random, /* storesFloats= */ false)
            .createQuery(false, /* subtracts= */ false));
    // Negative zero and NaN cannot be combined, so their buckets get single rows.
    String sql = "SELECT card, ratio, count(*)%s AS row_count FROM %s GROUP BY card, ratio";
    Query byFloat =
        new Query(
            sql.formatted("", "log"),
            sql.formatted(" FILTER (WHERE is_live)", QueryOracle.ADDED_ROWS));
    addSink("retractions: trust", byFloat);
    addSink("combine: false", byFloat);
    for (PostgresServer shard : List.of(primary, secondShard)) {
      shard.executeSql(
          "CREATE TABLE view_%d (tiny smallint UNIQUE NULLS NOT DISTINCT CHECK (tiny <> 2), row_count bigint, total numeric)"
              .formatted(sinks.size()));
    }
    addSink(
        "retractions: ignore, dead_letter_table: rejects",
        new Query(
            COUNT_SQL.formatted("log"),
            COUNT_SQL.formatted(
                QueryOracle.ADDED_ROWS + " WHERE tiny IS NULL OR tiny NOT IN (0, 2)")));
  }

  private void addSink(String options, Query query) {
    sinks.add(new ModelSink("view_" + sinks.size(), options, query));
  }

  private void runEvent(Event event, Runnable writeRows) throws Exception {
    switch (event) {
      case KILL_WORKER -> crashNode("worker-" + random.nextInt(2), writeRows);
      case KILL_LEADER -> crashNode("coordinator-0", writeRows);
      case RESCALE -> {
        writeRows.run();
        cluster.runCommand("job", "rescale", JOB_NAME, "--parallelism", "6");
      }
      case SHARD_OUTAGE -> runShardOutage(writeRows);
      case FAIL_OVER -> {
        standby.stop();
        writeRows.run();
        waitForSinks("the commits that the standby lacks");
        primary.stopImmediately();
        writeRows.run();
        standby.start();
        standby.promoteStandby();
        firstShard = standby;
      }
      case REWIND -> {
        Path backup = secondShard.createBackup();
        writeRows.run();
        waitForSinks("the commits that the backup lacks");
        secondShard.restoreBackup(backup);
        sinks.forEach(sink -> cluster.runCommand("sink", "rewind", JOB_NAME, sink.name()));
      }
      case UPDATE_JOB -> {
        writeRows.run();
        cluster.runCommand("job", "update", writeJob(List.of("added")));
      }
      case REPLACE_SINK -> {
        Path file =
            Files.writeString(
                cluster.getDirectory().resolve("sink.yaml"), formatSink(sinks.getLast()));
        cluster.runCommand(
            "sink", "add", JOB_NAME, file.toString(), "--replace", sinks.getLast().name());
      }
    }
  }

  private void crashNode(String nodeId, Runnable writeRows) throws IOException {
    writeRows.run();
    EventWriter.crashNode(cluster, nodeId);
  }

  /** The other shard stays current, also after its sink tasks have restarted. */
  private void runShardOutage(Runnable writeRows) throws Exception {
    long truncatedRowCount = log.getRows().size();
    secondShard.stopImmediately();
    crashNode("worker-" + random.nextInt(2), writeRows);
    writeRows.run();
    cluster.waitForJob(
        "the first shard is current",
        job ->
            job.getSinksList().stream()
                .allMatch(
                    sink ->
                        readRows(
                                firstShard,
                                "SELECT min(sequence_sum / (end_vnode - start_vnode)) FROM epochlog_progress WHERE end_vnode > start_vnode AND sink_id = '%s'"
                                    .formatted(sink.getSinkId()))
                            .equals(List.of(List.of(Integer.toString(log.getRows().size()))))));
    cluster.waitForJob(
        "the status shows which shard is behind",
        _ ->
            cluster
                .getAdmin()
                .getStatus(JOB_NAME, /* hasTiming= */ true)
                .getJobs(0)
                .getSinksList()
                .stream()
                .allMatch(
                    sink ->
                        sink.getShards(0).getBacklogRows() == 0
                            && sink.getShards(1).getBacklogRows()
                                == log.getRows().size() - truncatedRowCount));
    assertThat(cluster.getJob().getSinksList())
        .allMatch(sink -> sink.getCommittedRows() == truncatedRowCount);
    secondShard.start();
  }

  private void waitForSinks(String moment) {
    cluster.waitForJob(
        "every sink has caught up after " + moment,
        job ->
            job.getSinksList().stream()
                .allMatch(sink -> sink.getCommittedRows() == log.getRows().size()));
  }

  private void checkTables(String moment) throws SQLException {
    waitForSinks(moment);
    try (QueryOracle oracle = new QueryOracle(firstShard, log.getRows())) {
      for (ModelSink sink : sinks) {
        oracle.assertRows(
            sink.query(),
            readShards(
                "SELECT %s FROM %s".formatted(oracle.joinColumnNames(sink.query()), sink.name())));
      }
      // Each row that the table refuses, or that divides by zero, has one letter, with its position
      // in the log.
      List<List<@Nullable Object>> letters = readShards("SELECT _vnode, _seq FROM rejects");
      assertThat(letters).doesNotHaveDuplicates();
      oracle.assertRows(
          new Query(
              "the dead letters",
              "SELECT count(*) AS row_count FROM %s WHERE tiny IN (0, 2)"
                  .formatted(QueryOracle.ADDED_ROWS)),
          List.of(List.of(letters.size())));
    }
  }

  private List<List<@Nullable Object>> readShards(String sql) {
    List<List<@Nullable Object>> rows = readRows(firstShard, sql);
    rows.addAll(readRows(secondShard, sql));
    return rows;
  }

  private static List<List<@Nullable Object>> readRows(PostgresServer shard, String sql) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (Connection connection = shard.openConnection();
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          rows.getLast().add(result.getString(index));
        }
      }
    } catch (SQLException failure) {
      throw new AssertionError(sql, failure);
    }
    return rows;
  }

  private String writeJob(List<String> addedColumnNames) throws IOException {
    Files.writeString(
        cluster.getDirectory().resolve("job.key"),
        Base64.getEncoder().encodeToString(new byte[32]));
    Path file =
        Path.of(
            EventWriter.writeJobFile(
                cluster, sinks.stream().map(this::formatSink).toList(), addedColumnNames));
    return Files.writeString(file, "encryption_key_file: job.key\n", StandardOpenOption.APPEND)
        .toString();
  }

  private String formatSink(ModelSink sink) {
    return "{name: %1$s, table: %1$s, type: postgres, user: postgres, shard_by: group_key, url: [\"jdbc:postgresql://127.0.0.1:%2$d,127.0.0.1:%3$d/postgres\", \"%4$s\"], %5$s, query: \"%6$s\"}"
        .formatted(
            sink.name(),
            primary.getPort(),
            standby.getPort(),
            secondShard.getUrl(),
            sink.options(),
            sink.query().sql().replace("\\", "\\\\"));
  }
}
