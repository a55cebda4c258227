package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Mixes an operator's commands with partition increases and rejected records in a seeded order,
 * follows the advice of every stop and refusal, and compares each keyed table with a model.
 */
class KafkaOperationsModelIT {
  private static final int KEY_COUNT = 200;
  private static final String JOB = "model";
  private static final String VERSIONED = ", version_column: v";
  private static final String BY_POSITION = "unordered_rows: by_position";

  private enum Operation {
    ADD_PARTITIONS,
    SEND_REJECTED_RECORD,
    PAUSE_SINK,
    ADD_SINK,
    REPLACE_SINK,
    REWIND_SINK
  }

  /** A sink's table, with the version of each key that it must hold. */
  private record Table(String name, String options, Map<Long, Long> expectedVersions) {}

  @AutoClose private static KafkaCluster kafka;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final long startMillis = System.currentTimeMillis() - 600_000;
  private final Map<String, Table> tablesBySinkName = new LinkedHashMap<>();
  private final Map<Long, Long> versions = new HashMap<>();
  private final Map<String, String> sourceOptions = new LinkedHashMap<>();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  @AutoClose private final KafkaTopic topic = new KafkaTopic(kafka, 2);
  private Random random = new Random(0);
  private boolean hasTombstones;
  private boolean savesRowsBeforeIncrease;
  private int partitionCount = 2;
  private int sinkCount;
  private long rowCount;
  private long firstPartitionEnd;
  private @Nullable String pausedSinkName;

  KafkaOperationsModelIT() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    kafka =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  /** The first sink is versioned, so the job starts with key order only if it has tombstones. */
  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "2, true, false",
    "4, true, false",
    "1, false, true",
    "2, true, true",
    "4, true, true"
  })
  void everyTableEqualsTheModel(long seed, boolean deletesKeys, boolean catchesUp)
      throws Exception {
    savesRowsBeforeIncrease = catchesUp;
    random = new Random(seed);
    hasTombstones = deletesKeys;
    sourceOptions.put("tombstones", deletesKeys ? "delete" : "error");
    tablesBySinkName.put("first", new Table("first_" + seed, VERSIONED, new HashMap<>()));
    cluster.runCommand("job", "submit", writeJob());
    List<Operation> operations = new ArrayList<>(List.of(Operation.values()));
    operations.addAll(
        List.of(Operation.ADD_PARTITIONS, Operation.ADD_PARTITIONS, Operation.ADD_SINK));
    Collections.shuffle(operations, random);
    operations.add(Operation.REWIND_SINK);

    for (Operation operation : operations) {
      sendRows();
      switch (operation) {
        case ADD_PARTITIONS -> addPartitions();
        case SEND_REJECTED_RECORD -> sendRejectedRecord();
        case PAUSE_SINK -> pauseSink();
        case ADD_SINK -> addSink("added_" + seed + "_" + ++sinkCount);
        case REPLACE_SINK -> replaceSink();
        case REWIND_SINK -> rewindSink();
      }
    }
    sendRows();
    checkTables();
  }

  /** Versions and timestamps rise together. */
  private void sendRows() throws Exception {
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int index = 0; index < KEY_COUNT; index++) {
      long id = random.nextInt(KEY_COUNT);
      records.add(createChange(id, hasTombstones && random.nextInt(4) == 0));
    }
    topic.sendRecords(records);
  }

  /** Returns the record of a change, and applies it to the model. */
  private ProducerRecord<String, String> createChange(long id, boolean isDelete) {
    long version = ++rowCount;
    int partition = (int) (id % partitionCount);
    firstPartitionEnd += partition == 0 ? 1 : 0;
    versions.compute(id, (_, _) -> isDelete ? null : version);
    for (Table table : tablesBySinkName.values()) {
      table.expectedVersions().compute(id, (_, _) -> isDelete ? null : version);
    }
    return new ProducerRecord<>(
        topic.getName(),
        partition,
        startMillis + version,
        Long.toString(id),
        isDelete ? null : "{\"id\": %d, \"v\": %d}".formatted(id, version));
  }

  private void addPartitions() throws Exception {
    if (savesRowsBeforeIncrease) {
      waitUntilSaved();
    }
    partitionCount += 1 + random.nextInt(2);
    topic.addPartitions(partitionCount);
  }

  private void sendRejectedRecord() throws Exception {
    topic.sendValues(0, List.of("invalid"));
    cluster.runCommand("job", "skip", JOB, topic.getName() + ":0:" + firstPartitionEnd++);
  }

  private void pauseSink() {
    pausedSinkName =
        List.copyOf(tablesBySinkName.keySet()).get(random.nextInt(tablesBySinkName.size()));
    cluster.runCommand("sink", "pause", JOB, pausedSinkName);
  }

  private void addSink(String name) throws Exception {
    waitUntilSaved();
    Table table = new Table(name, "", new HashMap<>(versions));
    String file = writeSink(name, table);
    String errors = cluster.tryCommand("sink", "add", JOB, file, "--from", "retained").errors();
    if (errors.contains("set partitions: " + partitionCount)) {
      updatePartitions();
      errors = cluster.tryCommand("sink", "add", JOB, file, "--from", "retained").errors();
    }
    if (!errors.isEmpty()) {
      assertThat(errors).contains("pass --from latest");
      cluster.runCommand("sink", "add", JOB, file, "--from", "latest");
      table.expectedVersions().clear();
    }
    tablesBySinkName.put(name, table);
  }

  private void replaceSink() throws Exception {
    checkTables();
    String replaced = List.copyOf(tablesBySinkName.keySet()).getLast();
    Table table = tablesBySinkName.remove(replaced);
    cluster.runCommand(
        "sink", "add", JOB, writeSink(replaced + "_next", table), "--replace", replaced);
    tablesBySinkName.put(replaced + "_next", table);
  }

  /** Restores the newest table without a key table to before an increase. */
  private void rewindSink() throws Exception {
    checkTables();
    String name = List.copyOf(tablesBySinkName.keySet()).getLast();
    Table table = tablesBySinkName.get(name);
    if (!table.options().isEmpty()) {
      return;
    }
    String sinkId = getSink(name).getSinkId();
    postgres.executeSql(
        "DROP TABLE IF EXISTS saved_rows, saved_progress; CREATE TABLE saved_rows AS TABLE %s; CREATE TABLE saved_progress AS SELECT * FROM epochlog_progress WHERE sink_id = '%s'"
            .formatted(table.name(), sinkId));
    sendRows();
    addPartitions();
    sendRows();
    checkTables();
    cluster.runCommand("sink", "pause", JOB, name);
    postgres.executeSql(
        """
        DELETE FROM %1$s;
        INSERT INTO %1$s TABLE saved_rows;
        DELETE FROM epochlog_progress WHERE sink_id = '%2$s';
        INSERT INTO epochlog_progress TABLE saved_progress
        """
            .formatted(table.name(), sinkId));
    cluster.runCommand("sink", "rewind", JOB, name);
    cluster.runCommand("sink", "resume", JOB, name);
  }

  private void updatePartitions() throws IOException {
    sourceOptions.put("partitions", Integer.toString(partitionCount));
    cluster.runCommand("job", "update", writeJob());
  }

  private void waitUntilSaved() throws IOException {
    boolean isDeclared = Integer.toString(partitionCount).equals(sourceOptions.get("partitions"));
    JobStatus job =
        await("all rows, or a stop at the increase")
            .atMost(Duration.ofMinutes(2))
            .until(
                () -> cluster.getAdmin().getJobStatus(JOB),
                status ->
                    status.getSavedRows() >= rowCount
                        || (!isDeclared && status.getLastError().contains("has grown")));
    if (job.getSavedRows() < rowCount) {
      updatePartitions();
      waitUntilSaved();
    } else {
      assertThat(job.getSavedRows()).isEqualTo(rowCount);
    }
  }

  private void checkTables() throws Exception {
    waitUntilSaved();
    if (pausedSinkName != null) {
      cluster.runCommand("sink", "resume", JOB, pausedSinkName);
      pausedSinkName = null;
    }
    Set<Long> movedIds = new TreeSet<>();
    for (Map.Entry<String, Table> entry : tablesBySinkName.entrySet()) {
      String name = entry.getKey();
      String errors = cluster.tryCommand("sink", "wait", JOB, name, "--timeout", "2m").errors();
      if (!savesRowsBeforeIncrease && errors.contains("sink accept-order")) {
        movedIds.addAll(parseIds(cluster.runCommand("sink", "accept-order", JOB, name)));
      } else if (!errors.isEmpty()) {
        // A key has returned to a former vnode, where its tombstone takes an outdated version.
        assertThat(errors).contains(BY_POSITION);
        Table table = entry.getValue();
        entry.setValue(
            new Table(table.name(), VERSIONED + ", " + BY_POSITION, table.expectedVersions()));
        cluster.runCommand("sink", "update", JOB, writeSink(name, entry.getValue()));
        await("sink " + name)
            .atMost(Duration.ofMinutes(2))
            .until(() -> getSink(name).getBacklogRows() == 0);
      }
    }
    if (!movedIds.isEmpty()) {
      topic.sendRecords(
          movedIds.stream().map(id -> createChange(id, !versions.containsKey(id))).toList());
      checkTables();
      return;
    }
    for (Map.Entry<String, Table> entry : tablesBySinkName.entrySet()) {
      assertThat(queryVersions(postgres, entry.getValue().name()))
          .as(entry.getKey())
          .isEqualTo(entry.getValue().expectedVersions());
    }
  }

  private SinkStatus getSink(String name) {
    return cluster.getAdmin().getJobStatus(JOB).getSinksList().stream()
        .filter(sink -> sink.getName().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** Parses the output of {@code sink accept-order} or {@code sink moved-keys}. */
  static List<Long> parseIds(String output) {
    return Pattern.compile("\"id\": ?\"?(\\d+)")
        .matcher(output)
        .results()
        .map(match -> Long.parseLong(match.group(1)))
        .toList();
  }

  static Map<Long, Long> queryVersions(PostgresServer server, String tableName)
      throws SQLException {
    Map<Long, Long> stored = new HashMap<>();
    try (Connection connection = server.openConnection();
        ResultSet row =
            connection.createStatement().executeQuery("SELECT id, v FROM " + tableName)) {
      while (row.next()) {
        stored.put(row.getLong(1), row.getLong(2));
      }
    }
    return stored;
  }

  private String formatSink(String name, Table table) {
    return "{name: %s, type: postgres, url: \"%s\", user: postgres, table: %s, mode: upsert%s}"
        .formatted(name, postgres.getUrl(), table.name(), table.options());
  }

  private String writeSink(String name, Table table) throws IOException {
    return Files.writeString(cluster.getDirectory().resolve("sink.yaml"), formatSink(name, table))
        .toString();
  }

  private String writeJob() throws IOException {
    String text =
        """
        name: %s
        parallelism: 3
        checkpoint_interval: 100ms
        backlog_cap: 64MiB
        retention: 1h
        schema: {key: [id], columns: [{name: id, type: int64}, {name: v, type: int64}]}
        source: {type: kafka, bootstrap_servers: "%s", topic: %s, partitioned_by_key: true, %s}
        sinks: [%s]
        """
            .formatted(
                JOB,
                topic.getServers(),
                topic.getName(),
                Joiner.on(", ").withKeyValueSeparator(": ").join(sourceOptions),
                tablesBySinkName.entrySet().stream()
                    .map(entry -> formatSink(entry.getKey(), entry.getValue()))
                    .collect(Collectors.joining(", ")));
    return Files.writeString(cluster.getDirectory().resolve("job.yaml"), text).toString();
  }
}
