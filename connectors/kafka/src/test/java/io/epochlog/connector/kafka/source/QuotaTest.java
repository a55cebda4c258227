package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real broker that throttles the source for longer than its {@code timeout}. */
@Tag("server")
class QuotaTest {
  private static final int RECORD_COUNT = 150;

  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic).setOption("timeout", "3s");

  QuotaTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  /** The second fetch exceeds the quota's window of 10 s, and is delayed by about 5 s. */
  @Test
  void reportsNoErrorWhileAQuotaDelaysFetches() throws Exception {
    topic.setFetchQuota("epochlog", 100_000);
    topic.sendRecords(
        Collections.nCopies(
            RECORD_COUNT,
            topic.createRecord(0, null, SourceJob.formatRow(1, 1) + " ".repeat(10_000))),
        Map.of("compression.type", "none"));

    try (SourceJob job = new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD)) {
      SourceDriver driver = job.resumeJob();
      driver.pollUntil(
          "all rows or an error",
          RECORD_COUNT,
          () ->
              driver.getRows().getRowCount() == RECORD_COUNT
                  || !driver.getReader().getErrors().isEmpty());

      assertThat(driver.getReader().getErrors()).isEmpty();
    }
  }

  /** The quota stands in for revoked credentials: the first producer's backups take hours. */
  @Test
  void replacesTheProducerOfBackupsWhenItsPropertiesChange(@TempDir Path directory)
      throws Exception {
    Path properties = Files.writeString(directory.resolve("kafka.properties"), "client.id=revoked");
    try (KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      setup
          .setOption("dead_letter_topic", letters.getName())
          .setOption("properties_file", properties.toString());
      letters.setProduceQuota("revoked", 1);
      topic.sendValues(
          0, IntStream.range(0, 10).mapToObj(index -> "x".repeat(100_000) + index).toList());
      topic.sendValues(0, List.of(SourceJob.formatRow(1, 1)));
      try (SourceJob job = new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD)) {
        SourceDriver driver = job.resumeJob();
        assertThat(driver.pollUntilError().message()).contains("its dead letter waits");

        Files.writeString(properties, "client.id=rotated");

        assertThat(driver.pollRows(1).getLongs(0)).containsExactly(1L);
      }
    }
  }

  /** The quota needs 30 s for the pending letters, which is ten times the source's timeout. */
  @Test
  @Tag("slow")
  void writesEachDeadLetterWhileAQuotaDelaysTheProducer() throws Exception {
    List<String> invalidValues =
        IntStream.range(0, RECORD_COUNT).mapToObj(index -> "x".repeat(20_000) + index).toList();
    try (KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      setup
          .setOption("dead_letter_topic", letters.getName())
          .setOption("properties.client.id", "letters");
      try (SourceJob job = new SourceJob(setup.resolveOptions(), InputRequirement.EVERY_RECORD)) {
        topic.sendValues(0, invalidValues);
        topic.sendValues(0, List.of(SourceJob.formatRow(1, 1)));
        job.resumeJob().pollRows(1);
        letters.setProduceQuota("letters", 100_000);

        job.runMonitor();
        assertThat(letters.readRecords().size())
            .as("the letters of the first transaction")
            .isBetween(1, RECORD_COUNT - 1);
        new KafkaSourceFactory()
            .writePendingOutput(job.getState(/* active= */ true, /* drained= */ true));
      }

      assertThat(letters.readRecords())
          .map(letter -> letter.value().hashCode())
          .isEqualTo(invalidValues.stream().map(String::hashCode).toList());
    }
  }
}
