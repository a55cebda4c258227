package io.epochlog.system.query;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/**
 * Runs windowed and expiring sinks of every store on real processes, through faults and operations
 * in a seeded order. After each, {@code sink get} must give PostgreSQL's result on the raw rows.
 */
class WindowModelIT {
  private enum Event {
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    OUTAGE,
    FAILOVER,
    REWIND,
    UPDATE_JOB
  }

  /**
   * Without {@code windows}, the sink's groups are seconds, which expire after the first update.
   */
  private record ModelSink(String name, List<WindowStore> shards, @Nullable WindowOracle windows) {}

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  private final List<ModelSink> sinks = new ArrayList<>();
  private final Random random = new Random(1 + Long.getLong("seedOffset", 0));
  private final RandomEventLog log =
      new RandomEventLog(random, () -> WindowOracle.createRow(random, Instant.now()));

  @AutoClose private ValkeyServer valkey;
  @AutoClose private ValkeyServer redis;
  private boolean isUpdated;

  WindowModelIT() throws IOException {}

  @Test
  void keepsEveryWindowEqualToTheResultOfPostgres() throws Exception {
    boolean retracts = Boolean.getBoolean("retracts");
    addSinks(retracts);
    cluster.runCommand("job", "submit", writeJob());
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);

    try (EventWriter writer = new EventWriter(cluster)) {
      Runnable writeRows = () -> writer.writeEpoch(log.addEpoch(retracts));
      for (Event event : events) {
        runEvent(event, writeRows);
        writeRows.run();
        checkWindows(event.name(), 1);
      }
      writeRows.run();
      checkWindows("all events", Integer.MAX_VALUE);
      checkExpiry(writer);
    }
    cluster.waitForJob(
        "every sink has counted old and future rows",
        job ->
            job.getSinksList().stream()
                .allMatch(
                    sink ->
                        sink.getExpiredRows().getCount() > 0
                            && sink.getFutureRows().getCount() > 0));
    assertThat(cluster.runCommand("status", JOB_NAME)).contains("expired rows", "future rows");
    assertThat(cluster.runCommand("sink", "get", JOB_NAME, sinks.getFirst().name, "unknown"))
        .containsPattern("window +1m +5m")
        .containsPattern("a0 +0 +0");
  }

  private void addSinks(boolean retracts) throws IOException, SQLException {
    Path directory = cluster.getDirectory();
    valkey = new ValkeyServer("valkey", directory.resolve("valkey"));
    redis = new ValkeyServer("redis", directory.resolve("redis"));
    postgres.executeSql("CREATE DATABASE second");
    for (List<WindowStore> shards :
        List.<List<WindowStore>>of(
            List.of(
                new WindowStore.Postgres(postgres, "postgres"),
                new WindowStore.Postgres(postgres, "second")),
            List.of(
                new WindowStore.Sqlite(directory.resolve("first.db")),
                new WindowStore.Sqlite(directory.resolve("second.db"))),
            List.of(new WindowStore.Valkey(valkey), new WindowStore.Valkey(redis)))) {
      String type = "in_" + shards.getFirst().getType();
      sinks.add(new ModelSink(type + "_cards", shards, new WindowOracle("card", retracts)));
      // Groups without the log's key are sharded by their hash, which SQLite does not support.
      int shardCount = shards.getFirst() instanceof WindowStore.Sqlite ? 1 : 2;
      sinks.add(
          new ModelSink(
              type + "_statuses",
              shards.subList(0, shardCount),
              new WindowOracle("status", retracts)));
      sinks.add(new ModelSink(type + "_seconds", shards.subList(0, 1), null));
    }
  }

  private void runEvent(Event event, Runnable writeRows) throws Exception {
    writeRows.run();
    switch (event) {
      case KILL_WORKER -> EventWriter.crashNode(cluster, "worker-" + random.nextInt(3));
      case KILL_LEADER ->
          EventWriter.crashNode(cluster, cluster.getAdmin().getStatus().getLeader());
      case RESCALE ->
          cluster.runCommand(
              "job", "rescale", JOB_NAME, "--parallelism", Integer.toString(random.nextInt(4, 7)));
      case OUTAGE -> {
        postgres.stopImmediately();
        valkey.stopImmediately();
        writeRows.run();
        EventWriter.crashNode(cluster, "worker-" + random.nextInt(3));
        writeRows.run();
        postgres.start();
        valkey.startAgain();
      }
      case FAILOVER -> {
        // The server loses its last commits, with their compactions and horizons.
        try (AutoCloseable _ = valkey.createRestorePoint()) {
          writeRows.run();
          waitForSinks();
        }
      }
      case REWIND -> {
        waitForSinks();
        Path backup = postgres.createBackup();
        writeRows.run();
        waitForSinks();
        postgres.restoreBackup(backup);
        sinks.stream()
            .filter(sink -> sink.shards.getFirst() instanceof WindowStore.Postgres)
            .forEach(sink -> cluster.runCommand("sink", "rewind", JOB_NAME, sink.name));
      }
      case UPDATE_JOB -> {
        isUpdated = true;
        assertThat(cluster.runCommand("job", "update", writeJob())).contains("expire.after");
      }
    }
  }

  private void waitForSinks() {
    cluster.waitForJob(
        "every sink has caught up",
        job -> {
          assertThat(job.getSinksList())
              .noneMatch(sink -> sink.getLastError().matches(".*(rejected|sink failed).*"));
          return job.getSinksList().stream()
              .allMatch(sink -> sink.getCommittedRows() == log.getRows().size());
        });
  }

  private void checkWindows(String step, int maxKeyCount) throws SQLException {
    waitForSinks();
    try (QueryOracle oracle = new QueryOracle(postgres, log.getRows())) {
      for (ModelSink sink : sinks) {
        if (sink.windows == null) {
          continue;
        }
        // The horizon does not reach this time's windows during the check.
        Instant time = Instant.now().plusSeconds(60);
        Table<String, String, Map<String, @Nullable String>> expected =
            sink.windows.computeWindows(oracle, time);
        List<String> keys = new ArrayList<>(expected.rowKeySet());
        Collections.shuffle(keys, random);
        for (String key : Iterables.limit(keys, maxKeyCount)) {
          String json =
              cluster.runCommand(
                  "sink", "get", JOB_NAME, sink.name, key, "--at", time.toString(), "--json");
          sink.windows.assertWindows(
              "group %s of %s after %s".formatted(key, sink.name, step),
              expected.row(key),
              WindowStore.convertWindows(WindowStore.parseJson(json).get("windows")),
              /* isExact= */ true);
        }
      }
    }
  }

  /** The groups of 10 minutes before and after the test's time remain, and that of null. */
  private void checkExpiry(EventWriter writer) {
    Instant oldTime = Instant.now().minus(Duration.ofMinutes(11));
    Predicate<Instant> isRecent = oldTime::isBefore;
    List<Optional<Instant>> seconds =
        log.getRows().stream()
            .map(row -> row.values().get(EventColumn.SCHEMA.findColumnIndex("paid_at")))
            .map(text -> Optional.ofNullable(text).map(Instant::parse))
            .map(time -> time.map(found -> found.truncatedTo(ChronoUnit.SECONDS)))
            .toList();
    long maxGroupCount =
        seconds.stream().filter(time -> time.map(isRecent::test).orElse(true)).distinct().count();
    assertThat(maxGroupCount).isLessThan(seconds.stream().distinct().count());
    Instant newest =
        seconds.stream()
            .flatMap(Optional::stream)
            .filter(Instant.now()::isAfter)
            .max(Instant::compareTo)
            .orElseThrow();
    for (ModelSink sink : sinks) {
      if (sink.windows == null) {
        await()
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> {
                  // A horizon rises only with the barriers of committed epochs.
                  writer.writeEpoch(List.of());
                  return sink.shards.getFirst().countGroups(sink.name) <= maxGroupCount;
                });
        JsonNode group =
            WindowStore.parseJson(
                cluster.runCommand(
                    "sink", "get", JOB_NAME, sink.name, newest.toString(), "--json"));
        assertThat(group.get("values").get("row_count").asLong())
            .isEqualTo(
                IntStream.range(0, seconds.size())
                    .filter(
                        row ->
                            log.getRows().get(row).isLive()
                                && seconds.get(row).equals(Optional.of(newest)))
                    .count());
      }
    }
  }

  private String writeJob() throws IOException {
    List<String> entries = new ArrayList<>();
    for (ModelSink sink : sinks) {
      WindowStore store = sink.shards.getFirst();
      String query =
          sink.windows == null
              ? "SELECT date_trunc('second', paid_at) AS second, count(*) AS row_count FROM log GROUP BY 1"
              : sink.windows.buildQuery();
      String expiry = isUpdated ? ", expire: {column: second, after: 10m}" : "";
      entries.add(
          "{name: %s, type: %s, url: %s, %s, query: \"%s\"%s}"
              .formatted(
                  sink.name,
                  store.getType(),
                  sink.shards.stream().map(shard -> "'" + shard.getUrl() + "'").toList(),
                  Joiner.on(", ")
                      .withKeyValueSeparator(": ")
                      .join(
                          Maps.transformValues(
                              store.getOptions(sink.name), text -> "'" + text + "'")),
                  query,
                  sink.windows == null ? expiry : ", windows: " + WindowOracle.WINDOWS));
    }
    return EventWriter.writeJobFile(cluster, entries, isUpdated ? List.of("added") : List.of());
  }
}
