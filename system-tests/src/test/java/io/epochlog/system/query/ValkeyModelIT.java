package io.epochlog.system.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.query.QueryPlanner;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.system.TestCluster;
import io.epochlog.system.query.RandomQueries.Query;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;

/**
 * Runs random queries in Valkey and Redis sinks, through faults and operations in a seeded order.
 * After each, the hashes of every sink must equal PostgreSQL's result of its query.
 */
class ValkeyModelIT {
  private static final List<String> PRODUCTS = List.of("valkey", "redis");

  private static final String GROUP_KEY_OPTION = "shard_by: group_key";

  private enum Event {
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    OUTAGE,
    POWER_LOSS,
    FAILOVER,
    FLUSH,
    REWIND,
    UPDATE_JOB,
    /** It is always the last. */
    CUT_COMMITS
  }

  private record ModelSink(
      String name, List<Integer> serverIndexes, String option, Query query, Schema schema) {}

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  private final List<ValkeyServer> servers = new ArrayList<>();
  private final List<ScriptCutter> cutters = new ArrayList<>();
  private final List<ModelSink> sinks = new ArrayList<>();
  private final Random random = new Random();
  private final RandomEventLog log = new RandomEventLog(random);
  @TempDir Path directory;

  ValkeyModelIT() throws IOException {}

  @AfterEach
  void stopServers() throws IOException {
    servers.forEach(ValkeyServer::close);
    for (ScriptCutter cutter : cutters) {
      cutter.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, false"})
  void keepsEveryHashEqualToTheResultOfPostgres(long seed, boolean retracts) throws Exception {
    random.setSeed(seed + Long.getLong("seedOffset", 0));
    for (String product : PRODUCTS) {
      servers.add(new ValkeyServer(product, directory.resolve(product)));
    }
    RandomQueries queries = new RandomQueries(random);
    for (List<Integer> indexes : List.of(List.of(0), List.of(1), List.of(0, 1))) {
      boolean isSharded = indexes.size() > 1;
      // The oracle's last keeps the value of a retracted row.
      String policy = retracts ? "retractions: trust" : "retractions: check";
      addSink(indexes, policy, () -> queries.createGroupedQuery(true, retracts));
      addSink(
          indexes,
          isSharded ? policy : "retractions: check",
          () -> queries.createGroupedQuery(isSharded, retracts));
      addSink(indexes, "retractions: ignore", () -> queries.createGroupedQuery(true, false));
      addSink(indexes, "mode: upsert", () -> queries.createFilterQuery(QueryOracle.LATEST_ROWS));
    }
    RandomFeatures features =
        new RandomFeatures(
            new Random(seed + Long.getLong("seedOffset", 0)), /* storesFloats= */ false);
    addSink(List.of(0), "retractions: check", () -> features.createQuery(false, retracts));
    addSink(List.of(1), "retractions: ignore", () -> features.createQuery(false, false));
    addSink(List.of(0, 1), "retractions: check", () -> features.createQuery(true, retracts));
    addSink(List.of(0, 1), "retractions: ignore", () -> features.createQuery(true, false));
    // These have their own generator, so that they do not change the seeds' faults.
    RandomQueries hashedQueries =
        new RandomQueries(new Random(-seed - Long.getLong("seedOffset", 0)));
    for (List<Integer> indexes : List.of(List.of(0), List.of(0, 1))) {
      addSink(indexes, GROUP_KEY_OPTION, () -> hashedQueries.createGroupedQuery(false, retracts));
    }
    addSink(List.of(0, 1), GROUP_KEY_OPTION, () -> features.createQuery(false, retracts));
    cluster.runCommand("job", "submit", writeJob(false));
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events.subList(0, events.size() - 1), random);
    try (EventWriter writer = new EventWriter(cluster)) {
      for (Event event : events) {
        runEvent(event, () -> log.writeEpochs(writer, retracts));
        log.writeEpochs(writer, retracts);
        checkHashes(event);
      }
    }
  }

  private void addSink(List<Integer> serverIndexes, String option, Supplier<Query> queries) {
    Query query;
    Schema schema;
    do {
      query = queries.get();
      schema =
          QueryPlans.getOutputSchema(
              JobSpec.newBuilder().setSchema(Schemas.toMessage(EventColumn.SCHEMA)).build(),
              ConnectorSpec.newBuilder()
                  .setQuery(QueryPlanner.planQuery(query.sql(), EventColumn.SCHEMA, false))
                  .build());
    } while (schema.getColumnCount() == schema.key().size());
    sinks.add(new ModelSink("view_" + sinks.size(), serverIndexes, option, query, schema));
  }

  private void runEvent(Event event, Runnable writeRows) throws Exception {
    int serverIndex = random.nextInt(PRODUCTS.size());
    ValkeyServer server = servers.get(serverIndex);
    AutoCloseable restorePoint = server.createRestorePoint();
    writeRows.run();
    switch (event) {
      case KILL_LEADER -> restartNode(cluster.getAdmin().getStatus().getLeader(), writeRows);
      case KILL_WORKER -> restartNode("worker-" + random.nextInt(3), writeRows);
      case RESCALE ->
          cluster.runCommand(
              "job",
              "rescale",
              TestCluster.JOB_NAME,
              "--parallelism",
              Integer.toString(random.nextInt(4, 8)));
      case OUTAGE -> {
        server.stopImmediately();
        writeRows.run();
        restartNode("worker-" + random.nextInt(3), writeRows);
        server.startAgain();
      }
      case POWER_LOSS -> {
        waitForSinks(event);
        restorePoint.close();
      }
      case FAILOVER -> promoteLaggingReplica(serverIndex, writeRows);
      case FLUSH -> {
        waitForSinks(event);
        try (Jedis client = server.openClient()) {
          client.flushAll();
        }
      }
      case REWIND -> {
        waitForSinks(event);
        runSinkCommand("pause", serverIndex);
        restorePoint.close();
        runSinkCommand("rewind", serverIndex);
        runSinkCommand("resume", serverIndex);
      }
      case UPDATE_JOB ->
          assertThat(cluster.runCommand("job", "update", writeJob(true)))
              .contains("commit_interval");
      case CUT_COMMITS -> cutCommits();
    }
  }

  /**
   * Adds sinks for the whole log. They have so many groups that a commit takes several scripts,
   * between which their connections end.
   */
  private void cutCommits() throws IOException {
    for (int index = 0; index < servers.size(); index++) {
      ScriptCutter cutter = new ScriptCutter(servers.get(index).getPort());
      cutters.add(cutter);
      for (String groups : List.of("tiny, hour, status", "card, status")) {
        String sql = "SELECT " + groups + ", count(*)%s AS row_count FROM %s GROUP BY " + groups;
        Query query =
            new Query(
                sql.formatted("", "log"),
                sql.formatted(" FILTER (WHERE is_live)", QueryOracle.ADDED_ROWS));
        addSink(List.of(index), "retractions: check", () -> query);
        Path file =
            Files.writeString(
                directory.resolve("sink.yaml"),
                formatSink(sinks.getLast(), /* isUpdated= */ false, _ -> cutter.getUrl()));
        cluster.runCommand(
            "sink", "add", TestCluster.JOB_NAME, file.toString(), "--from", "retained");
      }
    }
    waitForSinks(Event.CUT_COMMITS);
    assertThat(cutters).allMatch(cutter -> cutter.getClosedConnectionCount() > 2);
  }

  private void restartNode(String nodeId, Runnable writeRows) throws IOException {
    cluster.getCluster().getNode(nodeId).killProcess();
    writeRows.run();
    cluster.getCluster().getNode(nodeId).startProcess();
  }

  private void runSinkCommand(String command, int serverIndex) {
    sinks.stream()
        .filter(sink -> sink.serverIndexes.equals(List.of(serverIndex)))
        .forEach(sink -> cluster.runCommand("sink", command, TestCluster.JOB_NAME, sink.name));
  }

  private void promoteLaggingReplica(int serverIndex, Runnable writeRows) throws IOException {
    ValkeyServer primary = servers.get(serverIndex);
    servers.add(new ValkeyServer(PRODUCTS.get(serverIndex), directory.resolve("replica")));
    servers.getLast().copyDataFrom(primary);
    writeRows.run();
    waitForSinks(Event.FAILOVER);
    servers.getLast().replacePrimary(primary);
    servers.set(serverIndex, servers.removeLast());
  }

  private void waitForSinks(Event event) {
    cluster.waitForJob(
        "every sink has caught up at " + event,
        job ->
            job.getSinksList().stream()
                .allMatch(sink -> sink.getCommittedRows() == log.getRows().size()));
  }

  private void checkHashes(Event event) throws SQLException {
    waitForSinks(event);
    try (QueryOracle oracle = new QueryOracle(postgres, log.getRows())) {
      long hashCount = 0;
      for (ModelSink sink : sinks) {
        String fieldNames =
            sink.schema.columns().stream()
                .map(Column::name)
                .filter(name -> !sink.schema.key().contains(name) && !isHidden(name))
                .collect(Collectors.joining(", "));
        // A row that has only nulls outside its key has no hash, unless it has a hidden count.
        boolean hasCount =
            sink.schema.columns().stream().anyMatch(column -> column.name().startsWith("_count_"));
        String sql =
            "SELECT * FROM (%s) all_rows WHERE num_nonnulls(%s) > 0 OR %s"
                .formatted(sink.query.oracleSql(), fieldNames, hasCount);
        hashCount += oracle.assertRows(new Query(sink.query.sql(), sql), readRows(sink));
      }
      assertThat(hashCount).isGreaterThan(RandomEventLog.ROWS_PER_EPOCH);
    }
  }

  private List<List<@Nullable Object>> readRows(ModelSink sink) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (int serverIndex : sink.serverIndexes) {
      try (Jedis client = servers.get(serverIndex).openClient()) {
        client
            .keys((sink.name + ":*").getBytes(UTF_8))
            .forEach(key -> rows.add(readRow(client, key, sink.schema)));
      }
    }
    return rows;
  }

  /** No value of the log has a backslash. */
  private static List<@Nullable Object> readRow(Jedis client, byte[] key, Schema schema) {
    String[] keyParts = new String(key, ISO_8859_1).split("(?<!\\\\):", -1);
    Iterator<byte[]> values =
        client
            .hmget(
                key,
                schema.columns().stream()
                    .map(column -> column.name().getBytes(UTF_8))
                    .toArray(byte[][]::new))
            .iterator();
    List<@Nullable Object> row = new ArrayList<>();
    for (Column column : schema.columns()) {
      byte[] value = values.next();
      if (isHidden(column.name())) {
        continue;
      }
      if (schema.key().contains(column.name())) {
        String part = keyParts[schema.key().indexOf(column.name()) + 1];
        value = part.equals("\\N") ? null : part.replace("\\:", ":").getBytes(ISO_8859_1);
      }
      row.add(
          value == null || column.type().equals(ColumnType.BYTES)
              ? value
              : new String(value, UTF_8));
    }
    return row;
  }

  private static boolean isHidden(String columnName) {
    return columnName.startsWith("_");
  }

  private String writeJob(boolean isUpdated) throws IOException {
    List<String> entries =
        sinks.stream()
            .map(sink -> formatSink(sink, isUpdated, index -> servers.get(index).getUrl()))
            .toList();
    return EventWriter.writeJobFile(cluster, entries, isUpdated ? List.of("added") : List.of());
  }

  private static String formatSink(
      ModelSink sink, boolean isUpdated, IntFunction<String> urlByServerIndex) {
    return "{name: %1$s, key_prefix: '%1$s:', type: valkey, url: %2$s, %3$s, commit_interval: %4$s, query: \"%5$s\"}"
        .formatted(
            sink.name,
            sink.serverIndexes.stream()
                .map(index -> "'" + urlByServerIndex.apply(index) + "'")
                .toList(),
            sink.option.equals(GROUP_KEY_OPTION) ? sink.option : sink.option + ", shard_by: vnode",
            isUpdated ? "50ms" : "0s",
            sink.query.sql().replace("\\", "\\\\"));
  }
}
