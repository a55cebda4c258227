package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("server")
class ReplicatedTopicTest {
  private static final int PARTITION_COUNT = 6;

  @Test
  void readsFromLeadersOrFollowersThroughTheLossOfABroker(@TempDir Path directory)
      throws Exception {
    Map<String, String> settings =
        Map.of(
            "broker.session.timeout.ms",
            "3000",
            "broker.heartbeat.interval.ms",
            "500",
            "replica.selector.class",
            "org.apache.kafka.common.replica.RackAwareReplicaSelector");
    List<String> jvmOptions = KafkaCluster.Options.createForTests(List.of(), settings).jvmOptions();
    try (KafkaCluster cluster =
            KafkaCluster.startNew(
                directory, new KafkaCluster.Options(3, List.of(), settings, jvmOptions));
        KafkaTopic topic = new KafkaTopic(cluster, PARTITION_COUNT);
        SourceJob fromLeaders = submitJob(new SourceSetup(topic));
        SourceJob fromRack =
            submitJob(new SourceSetup(topic).setOption("properties.client.rack", "rack-0"))) {
      sendRows(topic, 0, 600);
      List<SourceDriver> drivers =
          List.of(fromLeaders.resumeJob().pollRows(600), fromRack.resumeJob().pollRows(600));

      assertThat(cluster.getBrokerProcess(0).destroyForcibly()).isTrue();
      sendRows(topic, 600, 1200);

      for (SourceDriver driver : drivers) {
        assertThat(driver.pollRows(1200).getLongs(0))
            .containsExactlyInAnyOrderElementsOf(LongStream.range(0, 1200).boxed().toList());
        assertThat(driver.getReader().getErrors()).isEmpty();
      }
    }
  }

  @Test
  void stopsAtAGrowthThatThePartitionsLeaderHasNotLearnedOf(@TempDir Path directory)
      throws Exception {
    Map<String, String> settings = Map.of("broker.session.timeout.ms", "120000");
    try (KafkaCluster cluster =
            KafkaCluster.startNew(
                directory, KafkaCluster.Options.createForTests(List.of(), settings));
        KafkaTopic topic = new KafkaTopic(cluster, 1);
        BlackHoleProxy metadataLink = cluster.addProxiedBroker()) {
      topic.movePartition(0, 1);
      try (SourceJob job =
          new SourceJob(new SourceSetup(topic).resolveOptions(), InputRequirement.KEY_ORDER)) {
        topic.sendValues(0, List.of(SourceJob.formatRow(1, 1)));
        SourceDriver driver = job.resumeJob().pollRows(1);

        metadataLink.abandonConnections();
        topic.addPartitionOnBroker(2, 0);
        topic.sendValues(0, List.of(SourceJob.formatRow(2, 2)));

        driver.pollUntil(
            "a stop or a row",
            2,
            () -> driver.getRows().getRowCount() == 2 || !driver.getReader().getErrors().isEmpty());
        assertThat(driver.getLongs(1)).containsExactly(1L);
        assertThat(driver.pollUntilError().message()).contains("from 1 to 2 partitions");
      }
    }
  }

  private static SourceJob submitJob(SourceSetup setup) throws IOException {
    return new SourceJob(setup.resolveOptions(), InputRequirement.values());
  }

  private static void sendRows(KafkaTopic topic, int fromId, int toId) throws Exception {
    topic.sendRecords(
        IntStream.range(fromId, toId)
            .mapToObj(
                id -> topic.createRecord(id % PARTITION_COUNT, null, SourceJob.formatRow(id, 1)))
            .toList());
  }
}
