package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition increase beside a topic that has an end. */
@Tag("server")
class EndedTopicTest {
  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic).setOption("partitioned_by_key", "true");

  EndedTopicTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  /** Key 1 is saved before the barrier, and {@code laterId} follows the other topic's end. */
  @ParameterizedTest
  @CsvSource({
    "1, false, the number of such keys is 1",
    "7, false, ''",
    "7, true, Kafka may have removed"
  })
  void comparesTheRecordsAfterAnEndOnlyWhenTheEndIsRaised(
      long laterId, boolean deletesRecords, String expectedError) throws Exception {
    try (KafkaTopic ended = new KafkaTopic(cluster, 1)) {
      String endKey = "end_offsets." + ended.getName();
      ended.sendValues(0, List.of(formatRow(8, 1), formatRow(laterId, 1)));
      setup.setOption("topic", topic.getName(), ended.getName()).setOption(endKey, "0");
      try (SourceJob job = submitJob(KEY_ORDER)) {
        sendRow(1, 1, 2);
        job.resumeSplit(1).pollRows(1);
        topic.addPartitions(3);
        assertUpdateResult(job, setup.setOption("partitions", "3"), "");
        job.assertCheckedUpdate(setup.setOption(endKey, "1"), "");
        // Neither the override of the increase nor that of the first raise covers the second.
        setup.setOption("accept_order", "4").setOption("accept_raised_end", "4/1");
        if (deletesRecords) {
          topic.deleteRecords(1, 1);
        }
        ConnectorOptions previous = job.getState(/* active= */ true, /* drained= */ true).options();

        job.assertCheckedUpdate(setup.setOption(endKey), expectedError);

        if (!expectedError.isEmpty()) {
          // Nor does an override of the same offsets from before the increase.
          job.updateJob(setup.setOption("accept_raised_end", "3/2"));
          assertThatThrownBy(() -> job.createSource().checkUpdatedInput(previous))
              .hasMessageContaining("set accept_raised_end: 4/2 in");
        }
        job.updateJob(setup.setOption("accept_raised_end", "4/2"));
        job.createSource().checkUpdatedInput(previous);
      }
    }
  }

  @Test
  void raisesAnEndWithoutAComparisonOverRecordsThatFollowTheBarrier() throws Exception {
    try (KafkaTopic ended = new KafkaTopic(cluster, 1)) {
      String endKey = "end_offsets." + ended.getName();
      setup.setOption("topic", topic.getName(), ended.getName()).setOption(endKey, "0");
      try (SourceJob job = submitJob(KEY_ORDER)) {
        sendRow(1, 1, 1);
        job.resumeSplit(1).pollRows(1);
        topic.addPartitions(3);
        assertUpdateResult(job, setup.setOption("partitions", "3"), "");
        topic.deleteRecords(1, 1);
        ended.sendValues(0, List.of(formatRow(1, 2)));

        job.assertCheckedUpdate(setup.setOption(endKey), "");
      }
    }
  }

  /** The record after the former end is older than the prefix. */
  @ParameterizedTest
  @CsvSource({"0, ''", "1, the number of such keys is 1"})
  void usesAnOrderedPrefixOnlyUpToTheEndsOfItsProof(String endOffset, String expectedError)
      throws Exception {
    try (KafkaTopic ended = new KafkaTopic(cluster, 1)) {
      String endKey = "end_offsets." + ended.getName();
      ended.sendValues(0, List.of(formatRow(1, 1)));
      setup.setOption("topic", topic.getName(), ended.getName()).setOption(endKey, "0");
      try (SourceJob job = submitJob(KEY_ORDER)) {
        sendRow(1, 1, 2);
        job.runUntilOrderedPrefix(List.of(List.of(0L, 1L), List.of(0L)));
        if (expectedError.isEmpty()) {
          topic.deleteRecords(1, 1);
        }
        job.assertCheckedUpdate(setup.setOption(endKey, endOffset), "");
        topic.addPartitions(3);
        sendRow(2, 2, 1);

        assertUpdateResult(job, setup.setOption("partitions", "3"), expectedError);
      }
    }
  }

  private static void assertUpdateResult(SourceJob job, SourceSetup updated, String expectedError)
      throws IOException {
    assertThat(job.assertCheckedUpdate(updated, expectedError).orderBarrier()).isTrue();
  }

  private SourceJob submitJob(InputRequirement requirement) throws IOException {
    return new SourceJob(setup.resolveOptions(SourceJob.SCHEMA), requirement);
  }

  private void sendRow(int partition, long id, long version) throws Exception {
    topic.sendValues(partition, List.of(formatRow(id, version)));
  }
}
