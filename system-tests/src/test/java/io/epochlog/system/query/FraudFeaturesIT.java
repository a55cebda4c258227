package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.system.TestCluster;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;

/** Runs the quick start's Kafka job through a warehouse outage in which nodes are killed. */
class FraudFeaturesIT {
  private static final int PARTITION_COUNT = 4;
  private static final int SECONDS_PER_HOUR = 3600;

  private record Features(
      long paymentCount, long declineCount, long total, long largest, String lastCountry) {
    Features addFeatures(Features later) {
      return new Features(
          paymentCount + later.paymentCount,
          declineCount + later.declineCount,
          total + later.total,
          Math.max(largest, later.largest),
          later.lastCountry);
    }
  }

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  private final Random random = new Random(Long.getLong("seedOffset", 0));
  private final Map<String, Features> featuresByCard = new HashMap<>();
  private final Map<String, Features> featuresByCardAndHour = new HashMap<>();
  private long eventCount;

  FraudFeaturesIT() throws IOException {}

  @Test
  void keepsValkeyCurrentDuringTheOutageAndBothStoresExact() throws Exception {
    Path directory = cluster.getDirectory();
    try (KafkaCluster kafka =
            KafkaCluster.startNew(
                directory, KafkaCluster.Options.createForTests(List.of(), Map.of()));
        KafkaTopic topic = new KafkaTopic(kafka, PARTITION_COUNT);
        ValkeyServer valkey =
            new ValkeyServer("valkey", directory.resolve("valkey"), "--appendonly", "yes")) {
      cluster.submitJob(
          Files.readString(Path.of("../docs/quick-start.md"))
              .replaceFirst(
                  "(?s).*\nname: features(\n.*?\n)END\n.*", "name: " + TestCluster.JOB_NAME + "$1")
              .replace("localhost:9092", topic.getServers())
              .replace("topic: cards", "topic: " + topic.getName())
              .replace("jdbc:postgresql://localhost:5432/shop", postgres.getUrl())
              .replaceFirst("user: loader\n.*", "user: " + PostgresServer.USER)
              .replace("redis://localhost:6379", valkey.getUrl())
              .transform(
                  job -> assertThat(job).doesNotContainPattern(":(9092|5432|6379)\\b").actual()));
      sendEvents(topic);
      checkWarehouse();

      postgres.stopImmediately();
      for (String nodeId :
          List.of("worker-0", cluster.getAdmin().getStatus().getLeader(), "blob-1", "worker-1")) {
        sendEvents(topic);
        cluster.getCluster().getNode(nodeId).killProcess();
        sendEvents(topic);
        checkOnlineStore(valkey);
        cluster.getCluster().getNode(nodeId).startProcess();
      }
      assertThat(cluster.getJob().getBacklogRows()).isPositive();
      postgres.start();
      sendEvents(topic);

      checkWarehouse();
      checkOnlineStore(valkey);
    }
  }

  private void sendEvents(KafkaTopic topic) throws Exception {
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int index = 0; index < 2000; index++) {
      int cardNumber = (int) (Math.pow(random.nextDouble(), 4) * 500);
      String card = "c-" + cardNumber;
      long second = 1_775_000_000 + eventCount++;
      long amount = random.nextInt(100_000);
      boolean isDeclined = random.nextInt(10) == 0;
      Features event =
          new Features(1, isDeclined ? 1 : 0, amount, amount, "C" + random.nextInt(60));
      featuresByCard.merge(card, event, Features::addFeatures);
      featuresByCardAndHour.merge(
          card + " " + (second - second % SECONDS_PER_HOUR), event, Features::addFeatures);
      String value =
          """
          {"card_id": "%s", "merchant_id": %d, "amount": %d, "status": "%s", "country": "%s", "paid_at": "%s"}"""
              .formatted(
                  card,
                  random.nextInt(1000),
                  amount,
                  isDeclined ? "declined" : "approved",
                  event.lastCountry,
                  Instant.ofEpochSecond(second));
      records.add(new ProducerRecord<>(topic.getName(), cardNumber % PARTITION_COUNT, card, value));
    }
    topic.sendRecords(records);
  }

  private void waitForSink(String name) {
    cluster.waitForJob(
        name + " has committed all events",
        job ->
            job.getSinksList().stream()
                .anyMatch(
                    sink -> sink.getName().equals(name) && sink.getCommittedRows() == eventCount));
  }

  private void checkOnlineStore(ValkeyServer valkey) {
    waitForSink("online");
    try (Jedis client = valkey.openClient()) {
      assertThat(client.keys("card:*")).hasSameSizeAs(featuresByCard.keySet());
      featuresByCard.forEach(
          (card, expected) ->
              assertThat(client.hgetAll("card:" + card))
                  .isEqualTo(
                      Map.of(
                          "payment_count",
                          Long.toString(expected.paymentCount),
                          "total",
                          Long.toString(expected.total))));
    }
  }

  private void checkWarehouse() throws SQLException {
    waitForSink("hourly");
    Map<String, Features> stored = new HashMap<>();
    try (Connection connection = postgres.openConnection();
        ResultSet row =
            connection
                .createStatement()
                .executeQuery(
                    "SELECT card_id || ' ' || extract(epoch FROM paid_hour)::bigint, payment_count, decline_count, total, largest, last_country FROM card_hours")) {
      while (row.next()) {
        Features features =
            new Features(
                row.getLong(2), row.getLong(3), row.getLong(4), row.getLong(5), row.getString(6));
        assertThat(stored.put(row.getString(1), features)).isNull();
      }
    }
    assertThat(stored).isEqualTo(featuresByCardAndHour);
  }
}
