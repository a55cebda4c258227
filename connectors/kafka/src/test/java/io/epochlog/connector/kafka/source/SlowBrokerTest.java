package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.FIXED_SPLIT_PER_KEY;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Broker 0 leads partition 0, and broker 1 partition 1. Kafka does not fence a frozen broker within
 * a test, so a record that waits for it never arrives. A key's partition is its id modulo the
 * count.
 */
@Tag("server")
class SlowBrokerTest {
  @AutoClose private static KafkaCluster cluster;

  @SuppressWarnings("UnusedVariable") // JUnit closes it.
  @AutoClose
  private static BlackHoleProxy metadataLink;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic);

  /** It has its metadata before a broker freezes. */
  @AutoClose
  private final KafkaProducer<String, String> producer =
      new KafkaProducer<>(
          Map.of("bootstrap.servers", topic.getServers(), "enable.idempotence", false),
          new StringSerializer(),
          new StringSerializer());

  SlowBrokerTest() throws Exception {
    topic.movePartition(0, 0);
    topic.movePartition(1, 1);
  }

  @BeforeAll
  static void startBrokers() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(
                List.of(), Map.of("broker.session.timeout.ms", "600000")));
    metadataLink = cluster.addProxiedBroker();
  }

  @AfterEach
  void resumeBroker() throws Exception {
    sendSignal(cluster.getBrokerProcess(1), "CONT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "sink", "sharded"})
  void frozenBrokerDelaysOnlyItsOwnPartition(String check) throws Exception {
    try (SourceJob job = submitJob(check)) {
      SourceDriver driver = readFirstRows(job);
      sendSignal(cluster.getBrokerProcess(1), "STOP");

      for (int version = 2; version < 20; version++) {
        sendRow(0, 2, version);
        AtomicBoolean isFetched = new AtomicBoolean();
        job.getSource().prefetchInput(() -> isFetched.set(true));
        await().pollInterval(Duration.ofMillis(1)).untilTrue(isFetched);
        driver.pollRows(version + 1);
      }
      assertThat(getUnconfirmedOffset(driver)).isOne();

      sendSignal(cluster.getBrokerProcess(1), "CONT");
      sendRow(1, 1, 2);
      driver.pollRows(21);
      waitForConfirmation(driver);
    }
  }

  /**
   * The job cannot tell its unconfirmed record of key 2 from one that a producer with stale
   * metadata has written after the record in the added partition.
   */
  @ParameterizedTest
  @CsvSource({
    "source, 2, false, set key_order_check: sink",
    "sharded, 2, false, set accept_order: 4",
    "sink, 2, false, no barrier",
    "source, 6, false, barrier",
    "sink, 6, false, barrier",
    "sharded, 6, false, no barrier",
    "source, 2, true, barrier",
    "sink, 2, true, barrier",
    "sharded, 2, true, no barrier"
  })
  void updateComparesTheKeysOfUnconfirmedRecords(
      String check, long unreadId, boolean confirmsLater, String expected) throws Exception {
    try (SourceJob job = submitJob(check)) {
      SourceDriver driver = readFirstRows(job);
      sendSignal(cluster.getBrokerProcess(1), "STOP");
      sendRow(0, 2, 2);
      driver.pollRows(3);
      assertThat(getUnconfirmedOffset(driver)).isOne();
      job.close();
      sendSignal(cluster.getBrokerProcess(1), "CONT");
      if (confirmsLater) {
        waitForConfirmation(job.resumeJob());
        job.close();
      }
      topic.addPartitions(4);
      topic.sendValues(2, List.of(formatRow(unreadId, 3)));
      setup.setOption("partitions", "4");

      if (expected.startsWith("set")) {
        assertThatThrownBy(() -> job.updateJob(setup)).hasMessageContaining(expected);
        setup.setOption(
            expected.substring(4).replaceAll(":.*", ""), expected.replaceAll(".*: ", ""));
      }
      assertThat(job.assertCheckedUpdate(setup, "").orderBarrier())
          .isEqualTo(expected.equals("barrier"));
      assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(3L);
    }
  }

  @Test
  void savesNoUnconfirmedRecordWhileAnEarlierReleaseMayUpdateTheJob() throws Exception {
    setup.setOption("timeout", "2s");
    try (SourceJob job = submitJob("sink")) {

      job.setFeatureLevel(FeatureLevel.V0_5);
      SourceDriver driver = readFirstRows(job);
      sendSignal(cluster.getBrokerProcess(1), "STOP");
      sendRow(0, 2, 2);

      driver.pollUntil(
          "the error of the check",
          3,
          () -> driver.getReader().getErrors().toString().contains("every live broker"));
      assertThat(driver.getRows().getRowCount()).isEqualTo(2);
    }
  }

  @Test
  void leavesAFrozenLeaderOnceKafkaHasReplacedIt(@TempDir Path directory) throws Exception {
    Map<String, String> settings =
        Map.of("broker.session.timeout.ms", "3000", "broker.heartbeat.interval.ms", "500");
    List<String> jvmOptions = KafkaCluster.Options.createForTests(List.of(), settings).jvmOptions();
    try (KafkaCluster replicated =
            KafkaCluster.startNew(
                directory, new KafkaCluster.Options(3, List.of(), settings, jvmOptions));
        KafkaTopic backlog = new KafkaTopic(replicated, 3);
        SourceJob job =
            new SourceJob(
                new SourceSetup(backlog)
                    .setOption("buffer_size", "1KiB")
                    .setOption("properties.max.partition.fetch.bytes", "1")
                    .setOption("properties.request.timeout.ms", "600000")
                    .resolveOptions(),
                KEY_ORDER)) {
      backlog.sendRecords(
          LongStream.range(0, 300)
              .mapToObj(id -> backlog.createRecord((int) id % 3, null, formatRow(id, 1)))
              .toList(),
          Map.of("batch.size", 0));
      SourceDriver driver = job.resumeJob().pollRows(30);
      sendSignal(replicated.getBrokerProcess(2), "STOP");
      try {
        assertThat(driver.pollRows(300).getLongs(0)).doesNotHaveDuplicates();
      } finally {
        sendSignal(replicated.getBrokerProcess(2), "CONT");
      }
    }
  }

  private SourceJob submitJob(String check) throws IOException {
    boolean isSharded = check.equals("sharded");
    setup.setOption("key_order_check", isSharded ? "source" : check);
    SourceJob job =
        new SourceJob(
            setup.resolveOptions(SourceJob.SCHEMA),
            isSharded
                ? new InputRequirement[] {KEY_ORDER, FIXED_SPLIT_PER_KEY}
                : new InputRequirement[] {KEY_ORDER});
    job.setVnodePeriod(isSharded ? 2 : 0);
    return job;
  }

  private SourceDriver readFirstRows(SourceJob job) throws Exception {
    sendRow(0, 0, 1);
    sendRow(1, 1, 1);
    SourceDriver driver = job.resumeJob().pollRows(2);
    waitForConfirmation(driver);
    return driver;
  }

  private void sendRow(int partition, long id, long version) throws Exception {
    producer
        .send(new ProducerRecord<>(topic.getName(), partition, null, formatRow(id, version)))
        .get();
  }

  private static void waitForConfirmation(SourceDriver driver) {
    driver.pollUntil(
        "the confirmation",
        Integer.MAX_VALUE,
        () -> getUnconfirmedOffset(driver) == PartitionHistory.ALL_CONFIRMED);
  }

  private static long getUnconfirmedOffset(SourceDriver driver) {
    return driver.getReader().getOffsets().values().stream()
        .mapToLong(offset -> new PartitionHistory(offset).getUnconfirmedOffset())
        .min()
        .orElseThrow();
  }

  private static void sendSignal(ProcessHandle broker, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("bash", "-c", "kill -%s %d".formatted(signal, broker.pid()))
                .start()
                .waitFor())
        .isZero();
    if (signal.equals("STOP")) {
      // The other threads run on until the kernel has scheduled the one that takes the signal.
      await().pollInterval(Duration.ofMillis(1)).until(() -> isStopped(broker));
    }
  }

  private static boolean isStopped(ProcessHandle broker) throws IOException {
    try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(broker.pid()), "task"))) {
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    } catch (NoSuchFileException _) {
      // A thread has ended meanwhile.
      return false;
    }
  }
}
