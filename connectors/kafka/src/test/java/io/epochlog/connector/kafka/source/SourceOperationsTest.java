package io.epochlog.connector.kafka.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitProgress;
import io.epochlog.connector.kafka.source.topic.DeadLetterOptions;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Several topics, skipped records, dead letters and lag, with a real broker. */
@Tag("server")
class SourceOperationsTest {
  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  @AutoClose private final KafkaTopic other = new KafkaTopic(cluster, 1);
  private final SourceSetup setup = new SourceSetup(topic);

  SourceOperationsTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(
                List.of(), Map.of("offsets.topic.num.partitions", "1")));
  }

  @Test
  void addsATopicAndKeepsSeparateOffsetsAndLosses() throws Exception {
    topic.sendValues(0, formatRows(1, 2));
    other.sendValues(0, formatRows(3, 4, 5));
    try (SourceJob job = submitJob(InputRequirement.EVERY_RECORD)) {
      job.resumeJob().pollRows(1);
      job.updateJob(setup.setOption("topic").setOption("topics", topic.getName(), other.getName()));
      other.deleteRecords(0, 1);
      SourceDriver driver = job.resumeJob().pollRows(1);
      assertThat(driver.pollUntilError().message())
          .contains("accept_loss: {" + other.getName() + ": 1}");
      assertThat(driver.getLongs(0)).containsExactly(2L);

      job.updateJob(setup.setOption("accept_loss." + other.getName(), "1"));
      assertThat(job.resumeJob().pollRows(2).getLongs(0)).containsExactly(4L, 5L);

      SourceState state = job.getState(/* active= */ false, /* drained= */ true);
      assertThat(job.updateJob(setup).options().findChangedKeys(state.options())).isEmpty();
      assertThat(
              new KafkaSourceFactory()
                  .findReplayedInput(state, new SourceSetup(other).resolveOptions(), List.of("0")))
          .contains("topic " + other.getName() + ", partition 0 from offset 1");
      assertThatThrownBy(() -> job.updateJob(new SourceSetup(topic)))
          .hasMessageContaining("cannot change");
      assertThatThrownBy(
              () -> setup.setOption("partitions.misspelled", "1").createSource(SourceJob.SCHEMA))
          .hasMessageContaining("partitions.misspelled");
    }
  }

  @Test
  void continuesAfterAPartitionIncreaseOfOneTopic() throws Exception {
    setup.setOption("topic", topic.getName(), other.getName());
    try (SourceJob job = submitJob(InputRequirement.KEY_ORDER)) {
      other.sendValues(0, formatRows(1));
      other.addPartitions(2);
      assertThat(job.resumeJob().pollUntilError().message())
          .contains("partitions: {" + other.getName() + ": 2}");

      assertThat(
              job.updateJob(setup.setOption("partitions." + other.getName(), "2")).orderBarrier())
          .isTrue();
      other.sendValues(1, formatRows(2));
      topic.sendValues(1, formatRows(3));
      assertThat(job.resumeJob().pollRows(3).getLongs(0)).containsExactlyInAnyOrder(1L, 2L, 3L);
    }
  }

  @Test
  void skipsOnlyTheRejectedRecordsOfANamedRange() throws Exception {
    topic.sendValues(
        1,
        List.of(SourceJob.formatRow(1, 1), "bad", "bad", SourceJob.formatRow(2, 1), "bad", "bad"));
    String prefix = topic.getName() + ":1:";
    try (SourceJob job = submitJob(InputRequirement.EVERY_RECORD)) {
      assertThat(job.resumeJob().pollUntilError().message())
          .contains("job skip JOB " + prefix + "1");
      for (String offsets : List.of("0", "1-6", "4-2")) {
        assertThatThrownBy(() -> job.skipRecords(prefix + offsets))
            .hasMessageContaining("must end at an unread record");
      }
      assertThatThrownBy(() -> job.skipRecords("another:1:1"))
          .hasMessageContaining(topic.getName());

      job.skipRecords(prefix + "1", prefix + "2-4");
      job.updateJob(setup);

      SourceDriver driver = job.resumeJob();
      assertThat(driver.pollUntilError().message()).contains("partition 1, offset 5");
      assertThat(driver.getLongs(0)).containsExactly(2L);
    }
  }

  @Test
  void publishesEachCheckpointedDeadLetterOnceBeforeTheSplitEnds() throws Exception {
    topic.sendValues(
        0,
        IntStream.range(0, 4000)
            .mapToObj(id -> id % 2 == 0 ? SourceJob.formatRow(id, 1) : "bad " + id)
            .toList());
    setup.setOption("dead_letter_topic", other.getName()).setOption("end", "latest");
    try (SourceJob job = submitJob(InputRequirement.EVERY_RECORD)) {
      job.resumeJob().pollRows(1000);
      job.resumeJob().pollRows(500);
      job.crashReader();
      job.runMonitor();
      job.runMonitor();
      assertThat(other.readRecords()).hasSize(999);

      List<Split> staleSplits = job.getState(/* active= */ true, /* drained= */ true).splits();
      SourceDriver driver = job.resumeJob().pollRows(1000);
      driver.getReader().pollRows(driver.getRows(), 1, 1);
      assertThat(driver.getReader().getUnfinishedSplitCount()).isOne();
      List<Split> splits = job.getState(/* active= */ true, /* drained= */ true).splits();
      // One of the overlapping monitors may be fenced, and then warns.
      Stream.of(splits, staleSplits, splits)
          .parallel()
          .forEach(
              saved ->
                  job.createSource().getMonitor().orElseThrow().handleCheckpoint(saved, _ -> {}));
      job.runMonitor();

      assertThat(job.resumeJob().pollToEnd().getLongs(0)).isEmpty();
      assertThat(other.readRecords())
          .map(ConsumerRecord::value)
          .isEqualTo(IntStream.range(0, 2000).mapToObj(index -> "bad " + (2 * index + 1)).toList());
    }
  }

  @Test
  void deadLetterKeepsItsRecord() throws Exception {
    ProducerRecord<String, String> kept = topic.createRecord(1, "key", "{\"id\": true}");
    kept.headers().add(new RecordHeader("trace", "7".getBytes(StandardCharsets.UTF_8)));
    topic.sendRecords(List.of(kept, topic.createRecord(1, null, SourceJob.formatRow(1, 1))));
    for (String invalid : List.of("missing", topic.getName())) {
      setup.setOption("dead_letter_topic", invalid);
      assertThatThrownBy(() -> submitJob(InputRequirement.EVERY_RECORD))
          .isInstanceOf(InvalidOptionException.class);
    }
    setup.setOption("dead_letter_topic", other.getName());
    try (SourceJob job = submitJob(InputRequirement.EVERY_RECORD)) {
      job.resumeJob().pollRows(1);
      job.runMonitor();
    }

    ConsumerRecord<String, String> letter = Iterables.getOnlyElement(other.readRecords());
    assertThat(letter.key() + letter.value()).isEqualTo(kept.key() + kept.value());
    assertThat(DeadLetterTest.getHeader(letter, "epochlog.offset")).isEqualTo("0");
    assertThat(DeadLetterTest.getHeader(letter, "trace")).isEqualTo("7");
    assertThat(DeadLetterTest.getHeader(letter, "epochlog.error")).contains("\"id\" (int64)");
  }

  /** A truncation leaves the group of the dead letters ahead of the partition. */
  @Test
  void stopsAtARejectedRecordWhoseOffsetCountsAsPublished() throws Exception {
    setup.setOption("dead_letter_topic", other.getName());
    try (SourceJob job = submitJob(InputRequirement.EVERY_RECORD)) {
      String group =
          job.updateJob(setup.setOption("accept_loss", "1"))
              .options()
              .getString(DeadLetterOptions.ID);
      topic.commitGroupOffset(group, 0, 1);
      topic.sendValues(0, List.of("reused", "new", SourceJob.formatRow(1, 1)));

      assertThat(job.resumeJob().pollUntilError().message()).contains("offset 0", "has reused");

      job.skipRecords(topic.getName() + ":0:0");
      job.resumeJob().pollRows(1);
      job.runMonitor();
      assertThat(other.readRecords()).map(ConsumerRecord::value).containsExactly("new");
    }
  }

  @Test
  void measuresLagAgainstBothRetentionLimitsAndPublishesOffsets() throws Exception {
    topic.setConfigs(Map.of("retention.ms", "4000000", "retention.bytes", "100000"));
    long oldMillis = System.currentTimeMillis() - 3_000_000;
    topic.sendRecords(
        List.of(
            new ProducerRecord<>(topic.getName(), 0, oldMillis, null, SourceJob.formatRow(1, 1))));
    topic.sendRecords(
        Collections.nCopies(
            6, topic.createRecord(1, null, SourceJob.formatRow(2, 1) + " ".repeat(10_000))),
        Map.of("compression.type", "none"));
    setup.setOption("consumer_group", "lag-tools");
    try (SourceJob job = submitJob(InputRequirement.EVERY_RECORD)) {
      List<SplitProgress.Lag> lags =
          job.runMonitor().stream().map(split -> Objects.requireNonNull(split.lag())).toList();
      assertThat(lags).map(SplitProgress.Lag::recordCount).containsExactly(1L, 6L);
      assertThat(lags.get(0).retentionUsed()).isBetween(0.75, 0.8);
      assertThat(lags.get(1).retentionUsed()).isBetween(0.6, 0.62);

      job.resumeJob().pollRows(7);
      assertThat(job.runMonitor())
          .map(SplitProgress::lag)
          .containsOnly(new SplitProgress.Lag(0, Duration.ZERO, 0));
      assertThat(topic.fetchGroupOffsets("lag-tools")).isEqualTo(Map.of(0, 1L, 1, 6L));
    }
  }

  private SourceJob submitJob(InputRequirement requirement) throws IOException {
    return new SourceJob(setup.resolveOptions(), requirement);
  }

  private static List<String> formatRows(long... ids) {
    return LongStream.of(ids).mapToObj(id -> SourceJob.formatRow(id, 1)).toList();
  }
}
