package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka 4.4.0 writes no transaction marker to a partition without a leader (KAFKA-20734). */
@Tag("server")
@Tag("slow")
class OmittedMarkerTest {
  @Test
  void writesALetterOnceAfterAnAbortWithoutALeader(@TempDir Path directory) throws Exception {
    KafkaCluster.Options clusterOptions =
        KafkaCluster.Options.createForTests(List.of(), Map.of("offsets.topic.num.partitions", "1"));
    try (KafkaCluster cluster = KafkaCluster.startNew(directory, clusterOptions);
        KafkaTopic topic = new KafkaTopic(cluster, 1);
        KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      ConnectorOptions options =
          new SourceSetup(topic).setOption("dead_letter_topic", letters.getName()).resolveOptions();
      String transactionalId =
          KafkaOptions.parse(options).deadLetters().id() + "-" + topic.getName();
      topic.sendValues(0, List.of("invalid", SourceJob.formatRow(1, 1)));
      try (SourceJob job = new SourceJob(options, InputRequirement.EVERY_RECORD)) {
        // These two create the internal topics, while broker 0 is the only one.
        job.resumeJob().pollRows(1);
        topic.commitGroupOffset("unused", 0, 0);
        try (var _ = cluster.addProxiedBroker()) {
          letters.movePartition(0, 1);
          abortLetterWithoutLeader(cluster, letters, transactionalId);

          ExpectedFailure.assertFailsWith(
              "wait for an open transaction",
              () -> assertThatCode(job::runMonitor).doesNotThrowAnyException());
          abortHangingTransaction(letters);
          job.runMonitor();

          assertThat(letters.readRecords())
              .extracting(ConsumerRecord::value)
              .containsExactly("invalid");
        }
      }
    }
  }

  /** Does what {@code kafka-transactions.sh abort} does. */
  private static void abortHangingTransaction(KafkaTopic letters) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", letters.getServers()))) {
      TopicPartition partition = new TopicPartition(letters.getName(), 0);
      var state = admin.describeProducers(List.of(partition)).partitionResult(partition).get();
      var producer =
          state.activeProducers().stream()
              .filter(candidate -> candidate.currentTransactionStartOffset().isPresent())
              .findFirst()
              .orElseThrow();
      admin
          .abortTransaction(
              new AbortTransactionSpec(
                  partition,
                  producer.producerId(),
                  (short) producer.producerEpoch(),
                  producer.coordinatorEpoch().orElse(0)))
          .all()
          .get();
    }
  }

  /** Acts as a publisher that is interrupted, and as its successor, which aborts the letter. */
  private static void abortLetterWithoutLeader(
      KafkaCluster cluster, KafkaTopic letters, String transactionalId) throws Exception {
    KafkaProducer<String, String> interrupted = startProducer(letters, transactionalId);
    interrupted.beginTransaction();
    interrupted.send(letters.createRecord(0, null, "invalid")).get();
    interrupted.close(Duration.ZERO);
    cluster.getBrokerProcess(1).destroyForcibly();
    waitForLeaderCount(letters, 0);

    startProducer(letters, transactionalId).close();
    cluster.startBroker(1);
    waitForLeaderCount(letters, 1);
  }

  private static KafkaProducer<String, String> startProducer(
      KafkaTopic topic, String transactionalId) {
    KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", topic.getServers(), "transactional.id", transactionalId),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  private static void waitForLeaderCount(KafkaTopic topic, int expectedCount) {
    KafkaOptions options = KafkaOptions.parse(new SourceSetup(topic).getOptions());
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(
            () ->
                TopicAdmin.runQuery(options, TopicAdmin::fetchLeaderAddresses).size()
                    == expectedCount);
  }
}
