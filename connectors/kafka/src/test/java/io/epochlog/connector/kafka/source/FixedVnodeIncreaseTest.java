package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.FIXED_SPLIT_PER_KEY;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A sharded job on two partitions. A key's partition is its id modulo the producer's count. */
@Tag("server")
class FixedVnodeIncreaseTest {
  private static final int KEY_COUNT = 12;

  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic);

  @AutoClose
  private final SourceJob job =
      new SourceJob(setup.resolveOptions(SourceJob.SCHEMA), KEY_ORDER, FIXED_SPLIT_PER_KEY);

  FixedVnodeIncreaseTest() throws Exception {
    job.setVnodePeriod(2);
    sendVersion(1, 2);
    job.resumeJob().pollRows(KEY_COUNT);
    job.close();
  }

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @Test
  void readsTheFormerPartitionsBeforeTheAddedOnes() throws Exception {
    for (int version = 2; version < 10; version++) {
      sendVersion(version, 2);
    }
    topic.addPartitions(4);
    setup.setOption("properties.max.partition.fetch.bytes", "1").setOption("partitions", "4");
    assertThat(job.assertCheckedUpdate(setup, "").orderBarrier()).isFalse();
    sendVersion(10, 4);

    assertOrderedKeys(job.resumeJob().pollRows(9 * KEY_COUNT));
  }

  @Test
  void needsAnAcceptanceForUnreadRecordsOfBothCounts() throws Exception {
    topic.addPartitions(4);
    sendVersion(2, 2);
    sendVersion(3, 4);

    assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "4")))
        .hasMessageContaining("the number of such keys is 6; set accept_order: 4");
    job.assertCheckedUpdate(setup.setOption("accept_order", "4"), "");
    assertOrderedKeys(job.resumeJob().pollRows(2 * KEY_COUNT));
  }

  @Test
  void stopsAtAProducerThatKeepsTheFormerCountAfterTheUpdate() throws Exception {
    topic.addPartitions(4);
    job.assertCheckedUpdate(setup.setOption("partitions", "4"), "");
    sendVersion(2, 2);

    assertThat(job.resumeJob().pollUntilError().message()).contains("no known partitioner places");
  }

  @Test
  void advisesAMultipleThatTheUpdateAccepts() throws Exception {
    topic.addPartitions(3);
    assertThat(job.resumeJob().pollUntilError().message())
        .contains("needs a multiple of 2 partitions")
        .doesNotContain("version_column");
    assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "3")))
        .hasMessageContaining("add partitions up to 4");

    topic.addPartitions(4);
    job.assertCheckedUpdate(setup.setOption("partitions", "4"), "");
    sendVersion(2, 4);

    assertThat(job.resumeJob().pollRows(KEY_COUNT).getLongs(1)).containsOnly(2L);
  }

  private static void assertOrderedKeys(SourceDriver driver) {
    List<Long> ids = driver.getLongs(0);
    List<Long> versions = driver.getLongs(1);
    long[] lastVersions = new long[KEY_COUNT];
    for (int row = 0; row < ids.size(); row++) {
      int id = ids.get(row).intValue();
      assertThat(versions.get(row)).as("the version of key %d", id).isGreaterThan(lastVersions[id]);
      lastVersions[id] = versions.get(row);
    }
  }

  private void sendVersion(long version, int partitionCount) throws Exception {
    topic.sendRecords(
        LongStream.range(0, KEY_COUNT)
            .mapToObj(
                id -> topic.createRecord((int) id % partitionCount, null, formatRow(id, version)))
            .toList());
  }
}
