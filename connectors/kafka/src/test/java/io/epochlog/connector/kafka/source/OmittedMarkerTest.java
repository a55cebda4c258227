package io.epochlog.connector.kafka.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.RestrictedUser;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.SourceDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka 4.4.0 writes no transaction marker to a partition without a leader (KAFKA-20734). */
@Tag("server")
@Tag("slow")
class OmittedMarkerTest {
  /** The first letter's transaction is aborted, and the second's is committed. */
  @Test
  void writesEachLetterOnceAfterTransactionsEndWithoutALeader(@TempDir Path directory)
      throws Exception {
    try (KafkaCluster cluster = startCluster(directory);
        KafkaTopic topic = new KafkaTopic(cluster, 1);
        KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      RestrictedUser user = new RestrictedUser(cluster);
      user.grantOperations(ResourceType.TOPIC, "events-", AclOperation.ALL);
      user.grantOperations(ResourceType.GROUP, "epochlog-", AclOperation.ALL);
      user.grantOperations(ResourceType.TRANSACTIONAL_ID, "epochlog-", AclOperation.ALL);
      ConnectorOptions options =
          user.addLogin(
              new SourceSetup(topic)
                  .setOption("dead_letter_topic", letters.getName())
                  .resolveOptions(),
              directory);
      String groupId = KafkaOptions.parse(options).deadLetters().id();
      String transactionalId = groupId + "-" + topic.getName();
      topic.sendValues(0, List.of("first", SourceJob.formatRow(1, 1)));
      try (SourceJob job = new SourceJob(options, InputRequirement.EVERY_RECORD)) {
        // These two create the internal topics, while broker 0 is the only one.
        job.resumeJob().pollRows(1);
        topic.commitGroupOffset("unused", 0, 0);
        try (var _ = cluster.addProxiedBroker();
            Admin admin = Admin.create(Map.of("bootstrap.servers", topic.getServers()))) {
          letters.movePartition(0, 1);
          sendLetter(letters, transactionalId, "first", 0).close(Duration.ZERO);
          sendBackup(letters, groupId);
          runWithoutLeader(
              cluster,
              letters,
              () -> {
                startProducer(letters, transactionalId).close();
                startProducer(letters, groupId + "-backup").close();
              });
          assertThat(findOpenProducer(admin, letters)).isPresent();
          // Without the repair, the publisher's next marker would commit the aborted letter.
          assertThatThrownBy(job::runMonitor).hasMessageContaining("wait for an open transaction");
          user.grantOperations(ResourceType.CLUSTER, "kafka-cluster", AclOperation.ALTER);
          // Broker 1 may get the permission after the broker that has confirmed it.
          await().atMost(Duration.ofMinutes(1)).pollInSameThread().untilAsserted(job::runMonitor);
          assertThat(findOpenProducer(admin, letters)).as("the backup's transaction").isEmpty();

          topic.sendValues(0, List.of("second", "third", SourceJob.formatRow(2, 2)));
          job.resumeJob().pollRows(1);
          try (var publisher = sendLetter(letters, transactionalId, "second", 2)) {
            publisher.sendOffsetsToTransaction(
                Map.of(new TopicPartition(topic.getName(), 0), new OffsetAndMetadata(3, "1")),
                createGroupMetadata(groupId));
            runWithoutLeader(
                cluster,
                letters,
                () -> {
                  publisher.commitTransaction();
                  startProducer(letters, transactionalId).close();
                });
          }
          assertThat(findOpenProducer(admin, letters)).isPresent();
          // A job finishes once its readers see these offsets pass their letters.
          KafkaOptions parsed = KafkaOptions.parse(options);
          assertThat(TopicAdmin.runQuery(parsed, TopicAdmin::fetchPublishedOffsets).get(0)).isOne();
          job.runMonitor();
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () -> TopicAdmin.runQuery(parsed, TopicAdmin::fetchPublishedOffsets),
                  Map.of(0, 4L)::equals);

          assertThat(letters.readRecords())
              .extracting(ConsumerRecord::value)
              .containsExactly("first", "second", "third");
        }
      }
    }
  }

  @Test
  void sinkWritesTheOmittedMarkerOfItsPredecessor(@TempDir Path directory) throws Exception {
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

          assertThat(findOpenProducer(admin, topic)).isPresent();

          successor.claimVnodes();
          successor.addRow(0, 3).commitRows();

          assertThat(topic.readRecords())
              .extracting(ConsumerRecord::value)
              .containsExactly("{\"id\":1}", "{\"id\":3}");
        }
      }
    }
  }

  @Test
  void stopsBeforeTheAbortedRecordOfAnOlderProducer(@TempDir Path directory) throws Exception {
    try (KafkaCluster cluster = startCluster(directory);
        KafkaTopic topic = new KafkaTopic(cluster, 1);
        Admin admin = Admin.create(Map.of("bootstrap.servers", topic.getServers()))) {
      admin
          .updateFeatures(
              Map.of(
                  "transaction.version",
                  new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE)),
              new UpdateFeaturesOptions())
          .all()
          .get();
      SourceSetup setup = new SourceSetup(topic);
      // This creates the internal topics, while broker 0 is the only one.
      startProducer(topic, "unused").close();
      try (var _ = cluster.addProxiedBroker();
          KafkaProducer<String, String> producer = startProducer(topic, "older")) {
        topic.movePartition(0, 1);
        producer.beginTransaction();
        producer.send(topic.createRecord(0, null, SourceJob.formatRow(1, 1))).get();
        runWithoutLeader(cluster, topic, producer::abortTransaction);
        producer.beginTransaction();
        producer.send(topic.createRecord(0, null, SourceJob.formatRow(2, 2))).get();
        producer.commitTransaction();
        assertThat(topic.readRecords()).as("the records that Kafka has committed").hasSize(2);

        Matcher id;
        try (SourceJob job = new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD)) {
          SourceDriver driver = job.resumeJob();
          id =
              Pattern.compile("may have omitted.*add \"(.*?)\"")
                  .matcher(driver.pollUntilError().message());
          assertThat(id.find()).isTrue();
          assertThat(driver.getRows().getRowCount()).isZero();
        }
        setup.setOption("aborted_transactions", id.group(1));
        try (SourceJob job = new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD)) {
          SourceDriver driver = job.resumeJob();
          driver.pollRows(1);
          assertThat(driver.getRows().getColumn(0).getObject(0)).isEqualTo(2L);
        }
      }
    }
  }

  private static KafkaCluster startCluster(Path directory) throws Exception {
    return KafkaCluster.startNew(
        directory,
        RestrictedUser.createClusterOptions(Map.of("offsets.topic.num.partitions", "1")));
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

  /** Acts as a publisher, and leaves its transaction open. */
  private static KafkaProducer<String, String> sendLetter(
      KafkaTopic letters, String transactionalId, String value, long offset) throws Exception {
    KafkaProducer<String, String> publisher = startProducer(letters, transactionalId);
    publisher.beginTransaction();
    ProducerRecord<String, String> letter = letters.createRecord(0, null, value);
    letter
        .headers()
        .add("epochlog.partition", "0".getBytes(UTF_8))
        .add("epochlog.offset", Long.toString(offset).getBytes(UTF_8));
    publisher.send(letter).get();
    return publisher;
  }

  /** Acts as a writer of backups, and leaves its transaction open. */
  private static void sendBackup(KafkaTopic letters, String groupId) throws Exception {
    KafkaProducer<String, String> writer = startProducer(letters, groupId + "-backup");
    writer.beginTransaction();
    ProducerRecord<String, String> backup = letters.createRecord(0, groupId + "/topic/0", null);
    backup.headers().add("epochlog.backup.key", new byte[0]);
    writer.send(backup).get();
    writer.close(Duration.ZERO);
  }

  @SuppressWarnings("removal") // The group has no consumer to take its metadata from.
  private static ConsumerGroupMetadata createGroupMetadata(String groupId) {
    return new ConsumerGroupMetadata(groupId);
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
