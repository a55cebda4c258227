package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Transactions of payments and a few invalid records in two topics, and what a job must make of
 * them.
 */
final class PaymentStream implements AutoCloseable {
  private static final int INITIAL_PARTITION_COUNT = 6;
  private static final int FINAL_PARTITION_COUNT = 9;
  private static final int CARD_COUNT = 2000;
  private static final int ROWS_PER_TRANSACTION = 500;

  private final PaymentFormat format;
  private final KafkaTopic growingTopic;
  private final KafkaTopic secondTopic;
  private final KafkaTopic deadLetterTopic;

  /** By card, the count and the sum of the committed payments. */
  private final Map<String, List<Long>> expectedTotals = new HashMap<>();

  private final List<String> expectedLetters = new ArrayList<>();
  private final CompletableFuture<Long> rowCount;
  private volatile int partitionCount = INITIAL_PARTITION_COUNT;
  private volatile boolean producing = true;

  /** Creates the topics and starts to write. */
  PaymentStream(KafkaCluster kafka, PaymentFormat format) throws Exception {
    this.format = format;
    growingTopic = new KafkaTopic(kafka, INITIAL_PARTITION_COUNT);
    secondTopic = new KafkaTopic(kafka, 1);
    deadLetterTopic = new KafkaTopic(kafka, 1);
    rowCount =
        CompletableFuture.supplyAsync(
            this::producePayments, task -> Thread.ofPlatform().daemon().start(task));
  }

  String getJobName() {
    return format.name();
  }

  String formatJob(PostgresServer postgres) {
    return """
        name: %1$s
        parallelism: 3
        backlog_cap: 1GiB
        schema:
          key: [card_id]
          columns:
            - {name: card_id, type: string}
            - {name: payments, type: int64}
            - {name: amount, type: int64}
        source: {type: kafka, bootstrap_servers: "%2$s", topics: [%3$s, %4$s], timeout: 4s,
          dead_letter_topic: %5$s, consumer_group: %1$s, properties: {client.id: counts}%6$s}
        sinks:
          - {name: warehouse, type: postgres, url: "%7$s", user: postgres, table: %1$s, mode: increment}
        """
        .formatted(
            format.name(),
            growingTopic.getServers(),
            growingTopic.getName(),
            secondTopic.getName(),
            deadLetterTopic.getName(),
            format.sourceOptions(),
            postgres.getUrl());
  }

  void addPartitions() throws Exception {
    growingTopic.addPartitions(FINAL_PARTITION_COUNT);
    partitionCount = FINAL_PARTITION_COUNT;
  }

  /** Returns the number of committed payments. */
  long stopProducer() {
    producing = false;
    return rowCount.join();
  }

  void assertResults(TestCluster cluster, PostgresServer postgres) throws SQLException {
    long expectedCount = stopProducer();
    await("job " + getJobName())
        .atMost(Duration.ofMinutes(5))
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              JobStatus job = cluster.getAdmin().getJobStatus(getJobName());
              assertThat(job.getSinks(0).getCommittedRows()).isEqualTo(expectedCount);
              assertThat(job.getSavedRows()).isEqualTo(expectedCount);
              assertThat(job.getLastError()).isEmpty();
              assertThat(job.getSplitsList())
                  .hasSize(FINAL_PARTITION_COUNT + 1)
                  .allMatch(
                      split ->
                          split.hasLag()
                              && split.getLag().getRecordCount() == 0
                              && split.getWorker().startsWith("worker-"));
              assertThat(secondTopic.fetchGroupOffsets(getJobName()))
                  .isEqualTo(Map.of(0, job.getSplitsList().getLast().getOffset()));
              assertThat(deadLetterTopic.readRecords())
                  .map(ConsumerRecord::value)
                  .containsExactlyInAnyOrderElementsOf(expectedLetters);
            });
    assertThat(readTotals(postgres)).isEqualTo(expectedTotals);
  }

  @Override
  public void close() {
    producing = false;
    List.of(growingTopic, secondTopic, deadLetterTopic).forEach(KafkaTopic::close);
  }

  /** Aborts every fourth transaction. */
  private long producePayments() {
    SplittableRandom random = new SplittableRandom(1);
    long committedCount = 0;
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            growingTopic.getServers(),
            "transactional.id",
            getJobName(),
            "compression.type",
            "lz4");
    try (KafkaProducer<String, byte[]> producer =
        new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      for (int transaction = 0; producing; transaction++) {
        boolean committed = transaction % 4 != 3;
        producer.beginTransaction();
        for (int index = 0; index < ROWS_PER_TRANSACTION; index++) {
          int cardNumber = (int) (Math.pow(random.nextDouble(), 3) * CARD_COUNT);
          String card = "card-" + cardNumber;
          long amount = random.nextLong(1, 100_000);
          producer.send(createRecord(cardNumber, format.encoder().encodePayment(card, amount)));
          if (committed) {
            List<Long> totals = expectedTotals.getOrDefault(card, List.of(0L, 0L));
            expectedTotals.put(card, List.of(totals.get(0) + 1, totals.get(1) + amount));
            committedCount++;
          }
        }
        String letter = "invalid " + transaction;
        producer.send(createRecord(transaction, letter.getBytes(StandardCharsets.UTF_8)));
        producer.flush();
        if (committed) {
          producer.commitTransaction();
          expectedLetters.add(letter);
        } else {
          producer.abortTransaction();
        }
        Polling.sleepFor(Duration.ofMillis(20));
      }
    }
    return committedCount;
  }

  private Map<String, List<Long>> readTotals(PostgresServer postgres) throws SQLException {
    Map<String, List<Long>> totals = new HashMap<>();
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery("SELECT card_id, payments, amount FROM " + getJobName())) {
      while (row.next()) {
        totals.put(row.getString(1), List.of(row.getLong(2), row.getLong(3)));
      }
    }
    return totals;
  }

  private ProducerRecord<String, byte[]> createRecord(int cardNumber, byte[] value) {
    String card = "card-" + cardNumber;
    return cardNumber % 5 == 4
        ? new ProducerRecord<>(secondTopic.getName(), 0, card, value)
        : new ProducerRecord<>(growingTopic.getName(), cardNumber % partitionCount, card, value);
  }
}
