package io.epochlog.system.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.system.TestCluster;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Runs examples/fraud.yaml, and reads its features with examples/read-features.sh. */
class FraudExampleIT {
  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(1));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  FraudExampleIT() throws IOException {}

  @Test
  void servesCardAndMerchantFeatures() throws Exception {
    Path directory = cluster.getDirectory();
    try (KafkaCluster kafka =
            KafkaCluster.startNew(
                directory, KafkaCluster.Options.createForTests(List.of(), Map.of()));
        KafkaTopic topic = new KafkaTopic(kafka, 2);
        ValkeyServer valkey = new ValkeyServer("valkey", directory.resolve("valkey"))) {
      cluster.submitJob(
          Files.readString(Path.of("../examples/fraud.yaml"))
              .replace("name: fraud", "name: " + TestCluster.JOB_NAME)
              .replace("localhost:9092", topic.getServers())
              .replace("topic: payments", "topic: " + topic.getName())
              .replace("jdbc:postgresql://localhost:5432/fraud", postgres.getUrl())
              .replace("redis://localhost:6379", valkey.getUrl())
              .transform(
                  job -> assertThat(job).doesNotContainPattern(":(9092|5432|6379)\\b").actual()));
      topic.sendValues(
          0,
          List.of(
              formatPayment("c:1", 1000, "approved", "FR", Duration.ofMinutes(30)),
              formatPayment("c:1", 3000, "declined", "BR", Duration.ofMinutes(20)),
              formatPayment("c:1", 8000, "approved", "DE", Duration.ofDays(3)),
              formatPayment("c:1", 9999, "approved", "US", Duration.ofDays(200))));
      topic.sendValues(
          1, List.of(formatPayment("c:2", 500, "declined", "IT", Duration.ofHours(5))));
      cluster.waitForJob(
          "every sink has all payments, and has dropped the oldest",
          job ->
              job.getSinksList().stream()
                  .allMatch(
                      sink ->
                          sink.getCommittedRows() == 5 && sink.getExpiredRows().getCount() == 1));

      JsonNode features = runReader(valkey, "c:1", "7");

      assertThat(features.at("/card/5m/values/payment_count").asString()).isEqualTo("0");
      assertThat(features.at("/card/1h/values/mean").asInt()).isEqualTo(2000);
      assertThat(features.at("/card/1h/values/last_country").asString()).isEqualTo("BR");
      assertThat(features.at("/card/30d/values/deviation").asDouble()).isEqualTo(Math.sqrt(13e6));
      assertThat(features.at("/merchant/24h/decline_count").asInt()).isEqualTo(2);
      assertThat(features.at("/merchant/7d/largest").asInt()).isEqualTo(8000);
    }
  }

  private static String formatPayment(
      String cardId, long amount, String status, String country, Duration age) {
    return """
        {"card_id": "%s", "merchant_id": 7, "amount": %d, "status": "%s", "country": "%s", "paid_at": "%s"}"""
        .formatted(
            cardId,
            amount,
            status,
            country,
            Instant.now().minus(age).truncatedTo(ChronoUnit.MILLIS));
  }

  private JsonNode runReader(ValkeyServer valkey, String cardId, String merchantId)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("../examples/read-features.sh", cardId, merchantId)
            .redirectErrorStream(true);
    Map<String, String> environment = builder.environment();
    environment.put("VALKEY_URL", valkey.getUrl());
    environment.put("POSTGRES_URL", "postgresql://postgres@127.0.0.1:" + postgres.getPort());
    environment.put(
        "PATH",
        System.getProperty("user.home") + "/.cache/epochlog/valkey/bin:" + System.getenv("PATH"));
    Process reader = builder.start();
    String output = new String(reader.getInputStream().readAllBytes(), UTF_8);
    assertThat(reader.waitFor()).as(output).isZero();
    return WindowStore.parseJson(output);
  }
}
