package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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
}
