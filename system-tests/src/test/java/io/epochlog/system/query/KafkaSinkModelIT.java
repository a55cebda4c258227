package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.core.row.Operation;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs faults and operations in a seeded order. After each, a {@code read_committed} consumer must
 * get every key's changes once and in order.
 */
class KafkaSinkModelIT {
  private static final int PARTITION_COUNT = 3;
  private static final String CLIENT_ID = "epochlog";

  private enum Event {
    KILL_WORKER,
    KILL_LEADER,
    RESCALE,
    OUTAGE,
    REWIND,
    UPDATE_JOB
  }

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @AutoClose
  private final KafkaCluster kafka =
      KafkaCluster.startNew(
          Path.of(System.getProperty("java.io.tmpdir")),
          KafkaCluster.Options.createForTests(List.of(), Map.of()));

  @AutoClose private final KafkaTopic topic = new KafkaTopic(kafka, PARTITION_COUNT);
  private final Random random = new Random();
  private final RandomEventLog log = new RandomEventLog(random);

  KafkaSinkModelIT() throws Exception {}

  @ParameterizedTest
  @CsvSource({"1, upsert", "2, append"})
  void deliversEachChangeOnceAndInOrder(long seed, String mode) throws Exception {
    random.setSeed(seed + Long.getLong("seedOffset", 0));
    cluster.runCommand("job", "submit", writeJob(mode, /* isUpdated= */ false));
    List<Event> events = new ArrayList<>(List.of(Event.values()));
    Collections.shuffle(events, random);
    try (EventWriter writer = new EventWriter(cluster)) {
      Runnable writeRows = () -> log.writeEpochs(writer, /* retracts= */ true);
      for (Event event : events) {
        writeRows.run();
        runEvent(event, mode, writeRows);
        writeRows.run();
        checkRecords(event.name());
      }
    }
  }

  @Test
  void deliversEachChangeOnceAfterFaultsWithinATransaction() throws Exception {
    random.setSeed(3 + Long.getLong("seedOffset", 0));
    cluster.runCommand("job", "submit", writeJob("append", /* isUpdated= */ false));
    try (EventWriter writer = new EventWriter(cluster)) {
      Runnable writeRows = () -> log.writeEpochs(writer, /* retracts= */ true);
      writeRows.run();
      checkRecords("the start");

      holdTransactionsOpen(writeRows);
      for (int index = 0; index < 3; index++) {
        EventWriter.crashNode(cluster, "worker-" + index);
      }
      checkRecords("a crash of the workers");

      holdTransactionsOpen(writeRows);
      AutoCloseable restorePoint = kafka.createRestorePoint();
      writeRows.run();
      checkRecords("a crash of the broker");

      cluster.runCommand("sink", "pause", TestCluster.JOB_NAME, "changes");
      restorePoint.close();
      cluster.runCommand("sink", "rewind", TestCluster.JOB_NAME, "changes");
      cluster.runCommand("sink", "resume", TestCluster.JOB_NAME, "changes");
      writeRows.run();
      checkRecords("a restore of open transactions");

      topic.recreateTopic(PARTITION_COUNT);
      writeRows.run();
      cluster.waitForJob(
          "the sink has stopped",
          job -> job.getSinks(0).getLastError().contains("progress is missing"));
      cluster.runCommand("sink", "rewind", TestCluster.JOB_NAME, "changes", "--trust-target");
      checkRecords("--trust-target");
    }
  }

  /** A broker takes the request that exceeds a quota, and then ignores that connection for long. */
  private void holdTransactionsOpen(Runnable writeRows) throws Exception {
    topic.setProduceQuota(CLIENT_ID, 1);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", topic.getServers()))) {
      ListTransactionsOptions filter =
          new ListTransactionsOptions()
              .filterStates(List.of(TransactionState.ONGOING))
              .filterOnDuration(1000);
      await()
          .atMost(Duration.ofMinutes(2))
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(1200))
          .until(
              () -> {
                writeRows.run();
                return !admin.listTransactions(filter).all().get().isEmpty();
              });
    }
    topic.setProduceQuota(CLIENT_ID, 1e12);
  }

  private void runEvent(Event event, String mode, Runnable writeRows) throws Exception {
    switch (event) {
      case KILL_LEADER ->
          EventWriter.crashNode(cluster, cluster.getAdmin().getStatus().getLeader());
      case KILL_WORKER -> EventWriter.crashNode(cluster, "worker-" + random.nextInt(3));
      case RESCALE ->
          cluster.runCommand(
              "job",
              "rescale",
              TestCluster.JOB_NAME,
              "--parallelism",
              Integer.toString(random.nextInt(4, 8)));
      case OUTAGE -> {
        kafka.killBrokers();
        writeRows.run();
        EventWriter.crashNode(cluster, "worker-" + random.nextInt(3));
        kafka.startBrokers();
      }
      case REWIND -> {
        checkRecords(event.name());
        AutoCloseable restorePoint = kafka.createRestorePoint();
        writeRows.run();
        checkRecords(event.name());
        cluster.runCommand("sink", "pause", TestCluster.JOB_NAME, "changes");
        restorePoint.close();
        cluster.runCommand("sink", "rewind", TestCluster.JOB_NAME, "changes");
        cluster.runCommand("sink", "resume", TestCluster.JOB_NAME, "changes");
      }
      case UPDATE_JOB ->
          assertThat(cluster.runCommand("job", "update", writeJob(mode, /* isUpdated= */ true)))
              .contains("max_connections");
    }
  }

  private void checkRecords(String event) throws Exception {
    cluster.waitForJob(
        "the sink has caught up at " + event,
        job -> job.getSinks(0).getCommittedRows() == log.getRows().size());
    ListMultimap<String, String> expected = ArrayListMultimap.create();
    for (var row : log.getRows()) {
      if (row.operation() != Operation.UPDATE_BEFORE) {
        expected.put(
            String.valueOf(row.values().getFirst()),
            row.operation() == Operation.DELETE
                ? "tombstone"
                : row.values().subList(1, 5).toString());
      }
    }
    ListMultimap<String, String> actual = ArrayListMultimap.create();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (var record : topic.readRecords(partition, new StringDeserializer())) {
        actual.put(
            JsonMapper.shared().readTree(record.key()).path("card").asString(),
            record.value() == null
                ? "tombstone"
                : JsonMapper.shared()
                    .readTree(record.value())
                    .valueStream()
                    .toList()
                    .subList(1, 5)
                    .toString());
      }
    }
    assertThat(actual).as("after %s", event).isEqualTo(expected);
  }

  private String writeJob(String mode, boolean isUpdated) throws IOException {
    String sink =
        "{name: changes, type: kafka, bootstrap_servers: '%s', topic: %s, mode: %s, max_connections: %d}"
            .formatted(topic.getServers(), topic.getName(), mode, isUpdated ? 2 : 8);
    return EventWriter.writeJobFile(
        cluster, List.of(sink), isUpdated ? List.of("added") : List.of());
  }
}
