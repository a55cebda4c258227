package io.epochlog.system;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A producer with its own partitioner moves keys during faults and operations in a seeded order.
 * Each sink must stop exactly if the model has an unordered move, and then end at the model.
 */
class KeyOrderModelIT {
  private static final int KEY_COUNT = 200;

  /** A created table, one without position columns and without combining, and a SQLite table. */
  private static final List<String> SINK_NAMES = List.of("created", "plain", "local");

  private enum Event {
    NONE,
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    OUTAGE,
    REWIND,
    GROW_TOPIC
  }

  @AutoClose private static KafkaCluster kafka;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private KafkaTopic topic;
  private final int[] partitionsByKey = new int[KEY_COUNT];
  private final Map<Integer, Long> versions = new HashMap<>();
  private final Map<Integer, Integer> lastPartitionsSinceBarrier = new HashMap<>();
  private final Set<Integer> keysSinceAcceptance = new HashSet<>();
  private final Set<String> movedKeys = new HashSet<>();
  private Random random = new Random(0);
  private int initialPartitionCount;
  private int partitionCount;
  private long rowCount;
  private boolean expectsStop;

  KeyOrderModelIT() throws IOException {}

  @BeforeAll
  static void startKafka() throws IOException {
    kafka =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 2", "2, 4, 8", "3, 4, 6"})
  void stopsExactlyAtUnorderedMoves(long seed, int initialCount, int grownCount) throws Exception {
    random = new Random(seed + Long.getLong("seedOffset", 0));
    initialPartitionCount = initialCount;
    topic = new KafkaTopic(kafka, initialCount);
    assignPartitions(initialCount);
    postgres.executeSql("CREATE TABLE plain (id bigint PRIMARY KEY, v bigint)");
    cluster.runCommand("job", "submit", writeJob());
    sendRows(/* movesKey= */ false);
    checkSinks();
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);

    for (Event event : events) {
      runEvent(event, random.nextBoolean(), grownCount);
      checkSinks();
    }
    sendRows(/* movesKey= */ false);
    sendRows(/* movesKey= */ true);
    assertThat(expectsStop).isTrue();
    checkSinks();
  }

  private void runEvent(Event event, boolean movesKey, int grownCount) throws Exception {
    switch (event) {
      case NONE -> sendRows(movesKey);
      case KILL_WORKER, KILL_LEADER -> {
        String nodeId =
            event == Event.KILL_WORKER
                ? "worker-" + random.nextInt(3)
                : cluster.getAdmin().getStatus().getLeader();
        sendRows(movesKey);
        cluster.killAndRestartNode(nodeId);
      }
      case RESCALE -> {
        sendRows(movesKey);
        String parallelism = Integer.toString(1 + random.nextInt(8));
        cluster.runCommand("job", "rescale", JOB_NAME, "--parallelism", parallelism);
      }
      case OUTAGE -> {
        postgres.stopImmediately();
        sendRows(/* movesKey= */ false);
        sendRows(movesKey);
        postgres.start();
      }
      case REWIND -> {
        Path backup = postgres.createBackup();
        sendRows(movesKey);
        rewindSinks(backup);
      }
      case GROW_TOPIC -> {
        Path backup = postgres.createBackup();
        cluster.runCommand("sink", "pause", JOB_NAME, "created");
        sendRows(/* movesKey= */ false);
        topic.addPartitions(grownCount);
        assignPartitions(grownCount);
        cluster.runCommand("job", "update", writeJob());
        sendRows(/* movesKey= */ false);
        sendRows(movesKey);
        cluster.runCommand("sink", "resume", JOB_NAME, "created");
        rewindSinks(backup);
      }
    }
    sendRows(/* movesKey= */ false);
  }

  private void rewindSinks(Path backup) throws Exception {
    checkSinks();
    postgres.restoreBackup(backup);
    cluster.runCommand("sink", "rewind", JOB_NAME, "created");
    cluster.runCommand("sink", "rewind", JOB_NAME, "plain");
  }

  private void assignPartitions(int count) {
    partitionCount = count;
    lastPartitionsSinceBarrier.clear();
    for (int key = 0; key < KEY_COUNT; key++) {
      partitionsByKey[key] = key % count;
    }
  }

  /** Returns once the rows are saved, so that the order of epochs is the producer's. */
  private void sendRows(boolean movesKey) throws Exception {
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    List<Integer> movableKeys =
        keysSinceAcceptance.stream().filter(lastPartitionsSinceBarrier::containsKey).toList();
    if (movesKey && !movableKeys.isEmpty()) {
      int key = movableKeys.get(random.nextInt(movableKeys.size()));
      // After a growth, this prefers the partition that shares the key's vnode range.
      int distance = partitionCount > initialPartitionCount ? initialPartitionCount : 1;
      partitionsByKey[key] = (partitionsByKey[key] + distance) % partitionCount;
      records.add(createRecord(key));
    }
    random
        .ints(KEY_COUNT, 0, KEY_COUNT)
        .boxed()
        .toList()
        .forEach(key -> records.add(createRecord(key)));
    topic.sendRecords(records);
    cluster.waitForJob("all rows are saved", job -> job.getSavedRows() == rowCount);
  }

  private ProducerRecord<String, String> createRecord(int key) {
    long version = ++rowCount;
    boolean isDelete = random.nextInt(4) == 0;
    Integer previousPartition = lastPartitionsSinceBarrier.put(key, partitionsByKey[key]);
    if (previousPartition != null && previousPartition != partitionsByKey[key]) {
      movedKeys.add("{\"id\":" + key + "}");
      expectsStop |= keysSinceAcceptance.contains(key);
    }
    keysSinceAcceptance.add(key);
    versions.compute(key, (_, _) -> isDelete ? null : version);
    String value = isDelete ? null : "{\"id\": %d, \"v\": %d}".formatted(key, version);
    return new ProducerRecord<>(
        topic.getName(), partitionsByKey[key], Integer.toString(key), value);
  }

  private void checkSinks() throws SQLException {
    JobStatus job =
        cluster.waitForJob(
            "every sink has caught up or stopped",
            status ->
                status.getSinksList().stream()
                    .allMatch(sink -> sink.getBacklogRows() == 0 || isStopped(sink)));
    for (SinkStatus sink : job.getSinksList()) {
      assertThat(sink.getKeyOrderCheck()).isEqualTo("sink");
      assertThat(isStopped(sink)).as("%s", sink).isEqualTo(expectsStop);
      if (expectsStop) {
        assertThat(sink.getLastError())
            .contains("epochlog sink accept-order " + JOB_NAME + " " + sink.getName());
      }
      String command = expectsStop ? "accept-order" : "moved-keys";
      assertThat(cluster.runCommand("sink", command, JOB_NAME, sink.getName()).lines())
          .containsExactlyInAnyOrderElementsOf(movedKeys);
    }
    for (String name : SINK_NAMES) {
      assertThat(queryVersions(name)).as(name).isEqualTo(versions);
    }
    if (expectsStop) {
      keysSinceAcceptance.clear();
      expectsStop = false;
    }
  }

  private static boolean isStopped(SinkStatus sink) {
    return sink.getState().equals("stopped");
  }

  private Map<Integer, Long> queryVersions(String table) throws SQLException {
    Map<Integer, Long> stored = new HashMap<>();
    try (Connection connection =
            table.equals("local")
                ? DriverManager.getConnection(getSqliteUrl())
                : postgres.openConnection();
        ResultSet row = connection.createStatement().executeQuery("SELECT id, v FROM " + table)) {
      while (row.next()) {
        stored.put(row.getInt(1), row.getLong(2));
      }
    }
    return stored;
  }

  private String getSqliteUrl() {
    return "jdbc:sqlite:" + cluster.getDirectory().resolve("local.db");
  }

  private String writeJob() throws IOException {
    String text =
        """
        name: %1$s
        parallelism: 3
        checkpoint_interval: 100ms
        backlog_cap: 64MiB
        retention: 1h
        schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
        source: {type: kafka, bootstrap_servers: "%2$s", topic: %3$s, partitions: %4$d,
          partitioned_by_key: true, tombstones: delete, key_order_check: sink}
        sinks:
          - {name: created, type: postgres, url: "%5$s", user: postgres, table: created, mode: upsert}
          - {name: plain, type: postgres, url: "%5$s", user: postgres, table: plain, mode: upsert,
            combine: false}
          - {name: local, type: sqlite, url: "%6$s", table: local, mode: upsert}
        """
            .formatted(
                JOB_NAME,
                topic.getServers(),
                topic.getName(),
                partitionCount,
                postgres.getUrl(),
                getSqliteUrl());
    return Files.writeString(cluster.getDirectory().resolve("job.yaml"), text).toString();
  }
}
