package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.common.Polling;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Per-card counts from a transactional topic, where a doubled or lost row changes a total. */
class KafkaToPostgresIT {
  private static final int INITIAL_PARTITION_COUNT = 6;
  private static final int FINAL_PARTITION_COUNT = 9;
  private static final int CARD_COUNT = 2000;
  private static final int ROWS_PER_TRANSACTION = 500;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  private KafkaCluster kafka;

  /** By card, the count and the sum of the committed payments. */
  private final Map<String, List<Long>> expectedTotals = new HashMap<>();

  private volatile int partitionCount = INITIAL_PARTITION_COUNT;
  private volatile boolean producing = true;

  KafkaToPostgresIT() throws IOException {}

  @Test
  void countsAreExactThroughKillsARescaleAndAnOutage() throws Exception {
    kafka =
        KafkaCluster.startNew(
            cluster.getDirectory(), KafkaCluster.Options.createForTests(List.of(), Map.of()));
    try (KafkaTopic topic = new KafkaTopic(kafka, INITIAL_PARTITION_COUNT)) {
      submitJob(topic);
      KafkaProducer<String, String> producer = topic.createProducer();
      CompletableFuture<Long> produced =
          CompletableFuture.supplyAsync(() -> producePayments(topic, producer));
      try {
        injectFaults(topic);
      } finally {
        producing = false;
      }
      long rowCount = produced.join();

      kafka.killBrokers();
      cluster.waitForJob("the broker's error", job -> job.getLastError().contains("no answer"));
      cluster.assertCheckpointsWithinBound(
          "while the broker is down", System.currentTimeMillis() - 2000);
      kafka.startBrokers();
      JobStatus job =
          cluster.waitForJob(
              rowCount + " rows and no error",
              status ->
                  status.getSinks(0).getCommittedRows() >= rowCount
                      && status.getLastError().isEmpty());

      assertThat(job.getSinks(0).getCommittedRows()).isEqualTo(rowCount);
      assertThat(cluster.waitForCheckpoints(2).getSavedRows()).isEqualTo(rowCount);
      assertThat(readTotals()).isEqualTo(expectedTotals);
    } finally {
      kafka.close();
    }
  }

  private void injectFaults(KafkaTopic topic) throws Exception {
    cluster.waitForJob("rows in the sink", job -> job.getSinks(0).getCommittedRows() > 0);
    cluster.killAndRestartNode("worker-1");
    postgres.stopImmediately();
    topic.addPartitions(FINAL_PARTITION_COUNT);
    partitionCount = FINAL_PARTITION_COUNT;
    cluster.runCommand("job", "rescale", TestCluster.JOB_NAME, "--parallelism", "5");
    cluster.killAndRestartNode(cluster.getAdmin().getStatus().getLeader());
    assertThat(cluster.getJob().getBacklogRows()).isPositive();
    postgres.start();
    cluster.killAndRestartNode("worker-0");
  }

  /** Aborts every fourth transaction, and returns the number of committed rows. */
  private long producePayments(KafkaTopic topic, KafkaProducer<String, String> producer) {
    SplittableRandom random = new SplittableRandom(1);
    long rowCount = 0;
    for (int transaction = 0; producing; transaction++) {
      boolean committed = transaction % 4 != 3;
      producer.beginTransaction();
      for (int index = 0; index < ROWS_PER_TRANSACTION; index++) {
        int cardNumber = (int) (Math.pow(random.nextDouble(), 3) * CARD_COUNT);
        String card = "card-" + cardNumber;
        long amount = random.nextLong(1, 100_000);
        String value =
            "{\"card_id\": \"%s\", \"payments\": 1, \"amount\": %d}".formatted(card, amount);
        producer.send(topic.createRecord(cardNumber % partitionCount, card, value));
        if (committed) {
          List<Long> totals = expectedTotals.getOrDefault(card, List.of(0L, 0L));
          expectedTotals.put(card, List.of(totals.get(0) + 1, totals.get(1) + amount));
          rowCount++;
        }
      }
      producer.flush();
      if (committed) {
        producer.commitTransaction();
      } else {
        producer.abortTransaction();
      }
      Polling.sleepFor(Duration.ofMillis(20));
    }
    return rowCount;
  }

  private void submitJob(KafkaTopic topic) throws IOException {
    Path jobFile =
        Files.writeString(
            cluster.getDirectory().resolve("job.yaml"),
            """
            name: events
            parallelism: 3
            backlog_cap: 1GiB
            schema:
              key: [card_id]
              columns:
                - {name: card_id, type: string}
                - {name: payments, type: int64}
                - {name: amount, type: int64}
            source:
              type: kafka
              bootstrap_servers: "%s"
              topic: %s
              timeout: 4s
              properties: {client.id: counts}
            sinks:
              - {name: warehouse, type: postgres, url: "%s", user: postgres, table: totals, mode: increment}
            """
                .formatted(topic.getServers(), topic.getName(), postgres.getUrl()));
    cluster.runCommand("job", "submit", jobFile.toString());
  }

  private Map<String, List<Long>> readTotals() throws SQLException {
    Map<String, List<Long>> totals = new HashMap<>();
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT card_id, payments, amount FROM totals")) {
      while (row.next()) {
        totals.put(row.getString(1), List.of(row.getLong(2), row.getLong(3)));
      }
    }
    return totals;
  }
}
