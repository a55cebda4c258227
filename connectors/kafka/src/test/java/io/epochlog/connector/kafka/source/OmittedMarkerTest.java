package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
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
    try (KafkaCluster cluster = startCluster(directory);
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

  @Test
  void sinkStopsAtTheOmittedMarkerOfItsPredecessor(@TempDir Path directory) throws Exception {
    try (KafkaCluster cluster = startCluster(directory);
        KafkaTopic topic = new KafkaTopic(cluster, 1)) {
      FakeCatalog.FakeJob job =
          new FakeCatalog()
              .submitJob(
                  new Schema(List.of(new Column("id", ColumnType.parse("int64"))), List.of("id")),
                  "split")
              .addSink(
                  ConnectorOptions.create("kafka", directory)
                      .withOption("bootstrap_servers", topic.getServers())
                      .withOption("topic", topic.getName()));
      try (SinkDriver interrupted = job.createDriver(0);
          SinkDriver successor = job.createDriver(0)) {
        // This creates the internal topics, while broker 0 is the only one.
        interrupted.claimVnodes();
        interrupted.addRow(0, 1).commitRows();
        try (var _ = cluster.addProxiedBroker();
            Admin admin = Admin.create(Map.of("bootstrap.servers", topic.getServers()))) {
          topic.movePartition(0, 1);
          interrupted.addRow(0, 2).writeRows();
          await()
              .atMost(Duration.ofMinutes(1))
              .ignoreExceptions()
              .until(() -> findOpenProducer(admin, topic).isPresent());
          List<String> transactionalIds =
              admin.listTransactions().all().get().stream()
                  .map(TransactionListing::transactionalId)
                  .toList();
          runWithoutLeader(
              cluster,
              topic,
              () -> transactionalIds.forEach(id -> startProducer(topic, id).close()));

          assertThatExceptionOfType(SinkException.class)
              .isThrownBy(successor::claimVnodes)
              .withMessageContaining("lack the marker of an ended transaction")
              .matches(error -> error.getKind() == SinkException.Kind.REJECTED);
          abortHangingTransaction(topic);
          assertThat(topic.readRecords())
              .extracting(ConsumerRecord::value)
              .containsExactly("{\"id\":1}");
        }
      }
    }
  }

  private static KafkaCluster startCluster(Path directory) throws Exception {
    return KafkaCluster.startNew(
        directory,
        KafkaCluster.Options.createForTests(
            List.of(), Map.of("offsets.topic.num.partitions", "1")));
  }

  private static Optional<ProducerState> findOpenProducer(Admin admin, KafkaTopic topic)
      throws Exception {
    TopicPartition partition = new TopicPartition(topic.getName(), 0);
    return admin
        .describeProducers(List.of(partition))
        .partitionResult(partition)
        .get()
        .activeProducers()
        .stream()
        .filter(producer -> producer.currentTransactionStartOffset().isPresent())
        .findFirst();
  }

  /** Does what {@code kafka-transactions.sh abort} does. */
  private static void abortHangingTransaction(KafkaTopic letters) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", letters.getServers()))) {
      TopicPartition partition = new TopicPartition(letters.getName(), 0);
      ProducerState producer = findOpenProducer(admin, letters).orElseThrow();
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
    runWithoutLeader(cluster, letters, () -> startProducer(letters, transactionalId).close());
  }

  private static void runWithoutLeader(KafkaCluster cluster, KafkaTopic topic, Runnable action)
      throws Exception {
    cluster.getBrokerProcess(1).destroyForcibly();
    waitForLeaderCount(topic, 0);
    action.run();
    cluster.startBroker(1);
    waitForLeaderCount(topic, 1);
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
