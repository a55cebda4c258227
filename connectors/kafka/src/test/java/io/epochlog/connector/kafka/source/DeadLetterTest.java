package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The content of dead letters, with a real broker. */
@Tag("server")
@Tag("slow")
class DeadLetterTest {
  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  @AutoClose private final KafkaTopic letters = new KafkaTopic(cluster, 1);
  private final SourceSetup setup =
      new SourceSetup(topic).setOption("dead_letter_topic", letters.getName());

  DeadLetterTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(
                List.of(),
                Map.of("offsets.topic.num.partitions", "1", "auto.create.topics.enable", "false")));
  }

  @Test
  void keepsTheContentOfARecordThatIsRemovedBeforeItsLetterIsWritten() throws Exception {
    ProducerRecord<String, String> invalid = topic.createRecord(1, "key", "{\"id\": true}");
    invalid.headers().add("trace", "7".getBytes(StandardCharsets.UTF_8));
    topic.sendRecords(
        List.of(invalid, invalid, topic.createRecord(1, null, SourceJob.formatRow(1, 1))));
    try (SourceJob job = submitJob()) {
      job.resumeJob().pollRows(1);
      topic.deleteRecords(1, 1);
      job.runMonitor();
    }

    assertThat(letters.readRecords())
        .allSatisfy(
            letter -> {
              assertThat(letter.value()).isEqualTo(invalid.value());
              assertThat(letter.key()).isEqualTo(invalid.key());
              assertThat(letter.headers())
                  .map(Header::key)
                  .containsExactly(
                      "trace",
                      "epochlog.timestamp",
                      "epochlog.error",
                      "epochlog.topic",
                      "epochlog.partition",
                      "epochlog.offset");
              assertThat(getHeader(letter, "epochlog.error")).contains("\"id\" (int64)");
            })
        .map(letter -> getHeader(letter, "epochlog.offset"))
        .containsExactly("0", "1");
  }

  @Test
  void reportsBlockedInputOnlyWhileARecordWaitsForItsBackup() throws Exception {
    topic.sendValues(0, List.of("invalid", SourceJob.formatRow(1, 1)));
    try (SourceJob job = submitJob()) {
      SourceDriver driver = job.resumeJob();
      driver.pollUntil("blocked input", 1, () -> driver.getReader().hasBlockedInput());
      assertThat(driver.getLongs(0)).isEmpty();

      driver.pollRows(1);

      assertThat(driver.getReader().hasBlockedInput()).isFalse();
    }
  }

  @Test
  void restoresABackupOfAJobThatMapsFields() throws Exception {
    setup.setOption("fields.id", "event_id");
    topic.sendValues(0, List.of("invalid", "{\"event_id\": 1, \"v\": 1}"));
    try (SourceJob job = submitJob()) {
      job.resumeJob().pollRows(1);
      topic.deleteRecords(0, 1);
      job.runMonitor();
    }

    assertThat(letters.readRecords()).map(ConsumerRecord::value).containsExactly("invalid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"compact", "compact,delete"})
  void refusesACompactedLetterTopic(String cleanupPolicy) throws Exception {
    letters.setConfigs(Map.of("cleanup.policy", cleanupPolicy));

    assertThatThrownBy(this::submitJob)
        .hasMessageContainingAll(letters.getName(), "cleanup.policy=delete");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsAtARecordThatIsTooLargeForALetter(boolean raisesLimit) throws Exception {
    letters.setConfigs(Map.of("max.message.bytes", "10000"));
    String large = "x".repeat(20_000);
    topic.sendValues(0, List.of("first", large, "last", SourceJob.formatRow(1, 1)));
    try (SourceJob job = submitJob()) {
      SourceDriver driver = job.resumeJob();
      driver.pollUntil(
          "a row or an error",
          1,
          () -> !driver.getRows().isEmpty() || !driver.getReader().getErrors().isEmpty());
      assertThat(driver.getLongs(0)).isEmpty();
      assertThat(driver.pollUntilError().message())
          .contains("offset 1", "max.message.bytes", "job skip");

      if (raisesLimit) {
        letters.setConfigs(Map.of("max.message.bytes", "30000"));
      } else {
        job.skipRecords(topic.getName() + ":0:1");
      }
      job.resumeJob().pollRows(1);
      job.runMonitor();
    }

    assertThat(letters.readRecords())
        .map(ConsumerRecord::value)
        .isEqualTo(raisesLimit ? List.of("first", large, "last") : List.of("first", "last"));
  }

  @Test
  void abortsAnOldTransactionOfItsBackups() throws Exception {
    ConnectorOptions options = setup.resolveOptions();
    try (SourceJob job = new SourceJob(options, InputRequirement.EVERY_RECORD)) {
      KafkaProducer<String, String> producer = letters.createProducer();
      String key = KafkaOptions.parse(options).deadLetters().id() + "/topic/0";
      ProducerRecord<String, String> backup =
          new ProducerRecord<String, String>(
              letters.getName(), 0, System.currentTimeMillis() - 300_000, key, null);
      backup.headers().add("epochlog.backup.key", new byte[0]);
      producer.beginTransaction();
      producer.send(backup).get();
      letters.sendValues(0, List.of("hidden"));

      job.runMonitor();

      assertThat(letters.readStableRecords(0, new StringDeserializer()))
          .map(ConsumerRecord::value)
          .containsExactly("hidden");
    }
  }

  @Test
  void warnsWhileAnOldTransactionHidesLetters() throws Exception {
    try (SourceJob job = submitJob();
        KafkaProducer<String, String> producer = letters.createProducer()) {
      long timestampMillis = System.currentTimeMillis() - 300_000;
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(letters.getName(), 0, timestampMillis, null, "old")).get();
      letters.sendValues(0, List.of("hidden"));
      assertThatThrownBy(job::runMonitor)
          .hasMessageContainingAll(letters.getName(), "partition 0, offset 0", "find-hanging");

      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(letters.createRecord(0, null, "recent")).get();
      assertThatCode(job::runMonitor).doesNotThrowAnyException();
      producer.abortTransaction();
    }
  }

  @Test
  void passesNoRejectedRecordWhileTheLetterTopicIsMissing() throws Exception {
    topic.sendValues(0, List.of("invalid", SourceJob.formatRow(1, 1)));
    topic.sendValues(1, List.of(SourceJob.formatRow(2, 1)));
    try (SourceJob job = submitJob()) {
      letters.deleteTopic();
      SourceDriver driver = job.resumeJob().pollRows(1);

      assertThat(driver.pollUntilError().message())
          .contains("offset 0", "waits for topic " + letters.getName())
          .doesNotContain("cannot read topic " + topic.getName());
      assertThat(driver.getLongs(0)).containsExactly(2L);
    }
  }

  @Test
  void writesALetterWithoutContentOnlyAfterTheLossIsAccepted() throws Exception {
    topic.sendValues(0, List.of("lost", "kept", SourceJob.formatRow(1, 1)));
    try (SourceJob job = submitJob()) {
      job.resumeJob().pollRows(1);
      topic.deleteRecords(0, 1);
      assertThat(letters.readRecords()).isEmpty();
      letters.deleteRecords(0, 2);
      assertThatThrownBy(() -> writePendingLetters(job))
          .hasMessageContainingAll("offset 0", "accept_loss: 1");

      job.updateJob(setup.setOption("accept_loss", "1"));
      writePendingLetters(job);
    }

    assertThat(letters.readRecords()).map(ConsumerRecord::value).containsExactly(null, "kept");
  }

  /** Mixes recoveries, updates that change which records are valid, and retention. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void turnsEachRecordIntoOneRowOrOneLetterWithItsContent(long seed) throws Exception {
    Random random = new Random(seed);
    List<String> values = new ArrayList<>();
    for (int id = 0; id < 6000; id++) {
      String suffix =
          id % 2 == 1
              ? "}"
              : random.nextBoolean() ? ", \"extra\": 1}" : " ".repeat(random.nextInt(8000));
      values.add("{\"id\": " + id + suffix);
    }
    topic.sendValues(0, values);
    List<Long> savedIds = new ArrayList<>();
    try (SourceJob job = submitJob()) {
      for (long offset = 0; offset < values.size(); ) {
        int rowCount = (int) Math.min(1 + random.nextInt(800), (values.size() - offset + 1) / 2);
        List<Long> ids = job.resumeJob().pollRows(rowCount).getLongs(0);
        if (random.nextInt(3) == 0) {
          job.crashReader();
        } else {
          savedIds.addAll(ids);
          offset = ids.getLast() + 1;
          topic.deleteRecords(0, random.nextLong(offset + 1));
        }
        job.updateJob(setup.setOption("unknown_fields", random.nextBoolean() ? "ignore" : "error"));
        if (random.nextInt(6) == 0) {
          job.runMonitor();
        }
      }
      writePendingLetters(job);
    }

    List<String> outcomes = new ArrayList<>();
    savedIds.forEach(id -> outcomes.add(values.get(id.intValue())));
    letters.readRecords().forEach(letter -> outcomes.add(String.valueOf(letter.value())));
    assertThat(outcomes.stream().map(String::hashCode).sorted().toList())
        .isEqualTo(values.stream().map(String::hashCode).sorted().toList());
  }

  private SourceJob submitJob() throws IOException {
    return new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD);
  }

  private static void writePendingLetters(SourceJob job) throws IOException {
    new KafkaSourceFactory()
        .writePendingOutput(job.getState(/* active= */ true, /* drained= */ true));
  }

  static String getHeader(ConsumerRecord<String, String> record, String name) {
    return new String(record.headers().lastHeader(name).value(), StandardCharsets.UTF_8);
  }
}
