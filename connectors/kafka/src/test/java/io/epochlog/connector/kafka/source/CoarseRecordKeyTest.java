package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.LATEST_RECORD_PER_KEY;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One worker passes a compacted gap, and another sees a record key with two schema keys. */
@Tag("server")
class CoarseRecordKeyTest {
  @Test
  void gapStopsUpsertIfOnlyAnotherWorkerHasSeenACoarseRecordKey() throws Exception {
    try (KafkaCluster cluster =
            KafkaCluster.startNew(
                Path.of(System.getProperty("java.io.tmpdir")),
                KafkaCluster.Options.createForTests(
                    List.of(), Map.of("log.cleaner.backoff.ms", "50")));
        KafkaTopic topic = new KafkaTopic(cluster, 2)) {
      topic.enableCompaction(Duration.ofDays(1));
      try (SourceJob job =
          new SourceJob(new SourceSetup(topic).resolveOptions(), LATEST_RECORD_PER_KEY)) {
        for (int id = 0; id < 4; id++) {
          topic.sendRecords(
              List.of(topic.createRecord(id % 2, "account-" + id % 2, formatRow(id, 1))));
        }
        job.resumeSplit(1).pollRows(2);
        assertThat(job.runMonitor()).hasSize(2);
        topic.startSegment("segment", formatRow(100, 0));
        topic.waitForRemoval(0);
        SourceDriver driver = job.resumeSplit(0);
        driver.pollUntil(
            "a row or an error",
            1,
            () -> !driver.getRows().isEmpty() || !driver.getReader().getErrors().isEmpty());

        assertThat(driver.getLongs(0)).isEmpty();
        assertThat(driver.pollUntilError().message())
            .contains("partition 0, offset 0: compaction", "accept_loss: 1");
      }
    }
  }
}
