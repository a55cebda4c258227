package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.functions.ScalarFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A Flink SQL aggregation, a log, a second Flink SQL job, another log and a Kafka topic, under
 * faults.
 */
@Timeout(400)
class PipelineModelIT {
  private static final long SEED = Long.getLong("epochlog.seed", 1);
  private static final int PHASE_ROW_COUNT = 15_000;
  private static final int PHASE_COUNT = 3;
  private static final int PARTITION_COUNT = 3;
  private static final int KEY_MODULUS = 97;
  private static final String SCHEMA =
      "schema: {key: [id], columns: [{name: id, type: int64}, {name: total, type: int64}]}\n";

  /** For each Flink job, by its name. */
  private static final Map<String, Integer> ROWS_UNTIL_FAULT = new ConcurrentHashMap<>();

  /** The index before which the first Flink job's input waits. */
  private static final AtomicLong IDLE_INDEX = new AtomicLong();

  private final Map<String, String> savepointsByName = new HashMap<>();
  private final Random random = new Random(SEED);
  @AutoClose private LogFixture fixture;

  @Test
  void everyResultEqualsTheModel() throws Exception {
    fixture = new LogFixture();
    try (KafkaCluster kafka =
            KafkaCluster.startNew(
                fixture.getDirectory(), KafkaCluster.Options.createForTests(List.of(), Map.of()));
        KafkaTopic topic = new KafkaTopic(kafka, PARTITION_COUNT)) {
      String sums =
          fixture.submitJob(
              "1GiB",
              SCHEMA
                  + "sinks: [{name: local, type: sqlite, path: job-1.db, table: sums, query: 'SELECT id, sum(total) AS total FROM log GROUP BY id'}, {name: reader, type: consumer}]");
      String doubles =
          fixture.submitJob(
              "1GiB",
              SCHEMA
                  + "sinks: [{name: topic, type: kafka, bootstrap_servers: '%s', topic: %s}]"
                      .formatted(topic.getServers(), topic.getName()));
      Map<String, List<String>> expectedValuesByKey = new TreeMap<>();
      Map<Long, Long> expectedSums = new TreeMap<>();
      for (int phase = 0; phase < PHASE_COUNT; phase++) {
        long endIndex = (phase + 1L) * PHASE_ROW_COUNT;
        for (long index = endIndex - PHASE_ROW_COUNT; index < endIndex; index++) {
          long id = index * index % KEY_MODULUS % (1 + index % 20);
          long sum = expectedSums.merge(id, id + 1, Long::sum);
          expectedValuesByKey
              .computeIfAbsent("{\"id\":%d}".formatted(id), key -> new ArrayList<>())
              .add("{\"id\":%d,\"total\":%d}".formatted(id, 2 * sum));
        }
        long backupTotal = phase == 1 ? createBackup(sums) : 0;
        // The phase's last rows follow the kills, however late this thread is.
        IDLE_INDEX.set(endIndex - PHASE_ROW_COUNT / 4);
        // Read before the Flink jobs start, because they can reach that index within 2 s.
        long startRowCount = fixture.getJob(doubles).getSavedRows();
        Map<String, JobClient> jobsByName =
            Map.of(
                "first",
                    startJob(
                        "first",
                        1 + phase,
                        sums,
                        sums,
                        "SELECT id, SUM(inject_fault('first', id + 1)) FROM (SELECT MOD(MOD(f0 * f0, %d), 1 + MOD(f0, CAST(20 AS BIGINT))) AS id, f0 FROM events) GROUP BY id"
                            .formatted(KEY_MODULUS)),
                "second",
                    startJob(
                        "second",
                        1 + (phase + 1) % 3,
                        sums,
                        doubles,
                        "SELECT id, inject_fault('second', 2 * total) FROM sums"));
        injectFaults(phase, doubles, startRowCount, kafka);
        if (phase == 1) {
          rewindAndUpdateJob(sums, backupTotal);
        }
        // An update has two rows.
        long savedRowCount = 2 * endIndex - expectedSums.size();
        boolean isLast = phase == PHASE_COUNT - 1;
        fixture.waitForJob(isLast ? doubles : sums, job -> job.getSavedRows() >= savedRowCount);
        jobsByName.forEach(
            (name, job) -> savepointsByName.put(name, fixture.stopWithSavepoint(job)));
      }
      fixture.waitForJob(sums, job -> job.getBacklogRows() == 0);
      fixture.waitForJob(doubles, job -> job.getBacklogRows() == 0);

      assertThat(fixture.queryValues(sums, "SELECT total FROM sums ORDER BY id"))
          .containsExactlyElementsOf(expectedSums.values());
      List<ConsumerRecord<String, String>> records = new ArrayList<>();
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        records.addAll(topic.readRecords(partition, new StringDeserializer()));
      }
      Map<String, List<String>> valuesByKey =
          records.stream()
              .collect(
                  Collectors.groupingBy(
                      ConsumerRecord::key,
                      Collectors.mapping(ConsumerRecord::value, Collectors.toList())));
      assertThat(valuesByKey.keySet()).isEqualTo(expectedValuesByKey.keySet());
      expectedValuesByKey.forEach(
          (key, expected) -> assertThat(valuesByKey.get(key)).isEqualTo(expected));
    }
  }

  /** Returns the total of all groups in the backup. */
  private long createBackup(String jobName) throws SQLException {
    fixture.waitForJob(jobName, job -> job.getSinks(0).getBacklogRows() == 0);
    fixture.executeSql(jobName, "backup to " + fixture.getDirectory().resolve("backup.db"));
    return queryTotal(jobName);
  }

  /** Removes the grouped sink's commits since the backup, while both Flink jobs run. */
  private void rewindAndUpdateJob(String jobName, long backupTotal) throws Exception {
    await().atMost(Duration.ofMinutes(2)).until(() -> queryTotal(jobName) > backupTotal);
    LocalNode worker = fixture.getNode("worker-0");
    worker.killProcess();
    fixture.executeSql(jobName, "restore from " + fixture.getDirectory().resolve("backup.db"));
    assertThat(queryTotal(jobName)).isEqualTo(backupTotal);
    fixture.rewindSink(jobName, "local");
    worker.startProcess();
    fixture.updateJob(jobName, "table: sums,", "table: sums, retractions: trust,");
  }

  private long queryTotal(String jobName) throws SQLException {
    return fixture.queryValues(jobName, "SELECT sum(total) FROM sums").get(0);
  }

  /** Fails a task of each Flink job, and kills the worker and one more server. */
  private void injectFaults(int phase, String outputJob, long startRowCount, KafkaCluster kafka)
      throws IOException {
    long faultRowCount = startRowCount + random.nextInt(PHASE_ROW_COUNT / 4);
    fixture.waitForJob(outputJob, job -> job.getSavedRows() > faultRowCount);
    List<LocalNode> nodes = new ArrayList<>(List.of(fixture.getNode("worker-0")));
    if (phase == 1) {
      kafka.killBrokers();
    } else {
      nodes.add(fixture.getNode(phase == 0 ? "blob-" + random.nextInt(3) : "coordinator-0"));
    }
    nodes.forEach(LocalNode::killProcess);
    IDLE_INDEX.addAndGet(PHASE_ROW_COUNT / 4);
    for (LocalNode node : nodes) {
      node.startProcess();
    }
    if (phase == 1) {
      kafka.startBrokers();
    }
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> ROWS_UNTIL_FAULT.values().stream().allMatch(count -> count < 0));
  }

  private JobClient startJob(
      String name, int parallelism, String inputJob, String outputJob, String query) {
    Configuration configuration = LogFixture.createFlinkConfiguration();
    configuration.setString("table.exec.sink.require-on-conflict", "false");
    if (savepointsByName.containsKey(name)) {
      configuration.setString("execution.state-recovery.path", savepointsByName.get(name));
    }
    ROWS_UNTIL_FAULT.put(name, PHASE_ROW_COUNT / 4 + random.nextInt(PHASE_ROW_COUNT / 2));
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(parallelism, configuration);
    StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
    tables.createTemporaryView(
        "events",
        IndexSource.addSource(environment, Integer.MAX_VALUE, () -> IDLE_INDEX.get()).rebalance());
    tables.createTemporaryFunction("inject_fault", FaultInjector.class);
    String table =
        "CREATE TABLE %s (id BIGINT PRIMARY KEY NOT ENFORCED, total BIGINT) WITH ('connector' = 'epochlog', 'config' = '%s', 'job' = '%s'%s)";
    tables.executeSql(
        table.formatted(
            "sums",
            fixture.getConsumerConfigFile(),
            inputJob,
            ", 'consumer' = 'reader', 'scan.changelog-mode' = 'retract'"));
    tables.executeSql(table.formatted("results", fixture.getConfigFile(), outputJob, ""));
    return tables.executeSql("INSERT INTO results " + query).getJobClient().orElseThrow();
  }

  /** Returns its value, and fails once in each phase. */
  public static final class FaultInjector extends ScalarFunction {
    private static final long serialVersionUID = 1L;

    /** Flink calls this by its name. */
    public Long eval(String jobName, Long value) {
      checkState(ROWS_UNTIL_FAULT.merge(jobName, -1, Integer::sum) != 0, "injected fault");
      return value;
    }
  }
}
