package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.COMPLETE_HISTORY;
import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.client.connector.InputRequirement.LATEST_RECORD_PER_KEY;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compaction, retention, added partitions and job updates, with a real broker and its cleaner. */
@Tag("server")
class TopicChangesTest {
  private static final Duration LONG_RETENTION = Duration.ofDays(1);
  private static final Duration SHORT_RETENTION = Duration.ofMillis(1);

  private static KafkaCluster cluster;

  private final List<SourceJob> jobs = new ArrayList<>();
  private final KafkaTopic topic = new KafkaTopic(cluster, 1);
  private final SourceSetup setup = new SourceSetup(topic);

  TopicChangesTest() throws Exception {}

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    Map<String, String> settings =
        Map.of(
            "log.cleaner.backoff.ms", "50",
            "log.cleaner.dedupe.buffer.size", "2097152",
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "allow.everyone.if.no.acl.found", "true");
    cluster =
        KafkaCluster.startNew(directory, KafkaCluster.Options.createForTests(List.of(), settings));
  }

  @AfterAll
  static void stopBroker() {
    cluster.close();
  }

  @AfterEach
  void closeClients() {
    jobs.forEach(SourceJob::close);
    topic.close();
  }

  @Test
  void refusesIncrementFromATopicThatIsOrWasCompacted() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    assertThatThrownBy(() -> submitJob(COMPLETE_HISTORY))
        .hasMessageContaining("cleanup.policy includes compact");

    overwriteKey(0);
    topic.setConfigs(Map.of("cleanup.policy", "delete"));

    assertThatThrownBy(() -> submitJob(COMPLETE_HISTORY))
        .hasMessageContaining("compaction has removed records");
  }

  @Test
  void incrementStopsWhileThePolicyIsCompact() throws Exception {
    sendRows(0, 1, 1);
    SourceDriver driver = submitJob(COMPLETE_HISTORY).resumeJob().pollRows(1);

    topic.enableCompaction(LONG_RETENTION);
    assertThat(driver.pollUntilError().message()).contains("cleanup.policy includes compact");
    sendRows(0, 1, 2);
    topic.setConfigs(Map.of("cleanup.policy", "delete"));

    assertThat(driver.pollRows(2).getLongs(1)).containsExactly(1L, 2L);
    assertThat(driver.getReader().getErrors()).isEmpty();
  }

  @Test
  void cleanedRecordsStopEveryModeThatNeedsThemUntilTheLossIsAccepted() throws Exception {
    setup.takeKeyFromRecordKey();
    SourceJob increment = submitJob(COMPLETE_HISTORY, EVERY_RECORD);
    SourceJob append = submitJob(EVERY_RECORD);
    SourceJob upsert = submitJob(LATEST_RECORD_PER_KEY);
    topic.enableCompaction(LONG_RETENTION);
    overwriteKey(0);
    topic.setConfigs(Map.of("cleanup.policy", "delete"));

    assertThat(upsert.resumeJob().pollRows(2).getLongs(1)).containsExactly(3L, 0L);
    for (SourceJob job : List.of(increment, append)) {
      assertStopsWithoutRows(
          job, "partition 0, offset 0", "up to offset 1", "accept_loss: 1", "reload");
      job.updateJob(new SourceSetup(topic).setOption("accept_loss", "1"));
      assertThat(job.resumeJob().pollRows(2).getLongs(1)).containsExactly(3L, 0L);
      job.close();
    }
    topic.enableCompaction(LONG_RETENTION);
    overwriteKey(4);
    assertStopsWithoutRows(append, "offset 4", "accept_loss: 2");
  }

  @Test
  void gapsFromBeforeTheSubmissionStopNeitherAppendNorUpsert() throws Exception {
    topic.enableCompaction(SHORT_RETENTION);
    overwriteKey(0);

    SourceDriver driver = submitJob(EVERY_RECORD, LATEST_RECORD_PER_KEY).resumeJob();

    assertThat(driver.pollRows(2).getLongs(1)).containsExactly(3L, 0L);
  }

  @Test
  void expiredTombstoneStopsUpsertEvenAfterTheRetentionIsRaised() throws Exception {
    setup.takeKeyFromRecordKey();
    topic.enableCompaction(LONG_RETENTION);
    sendRows(0, 1, 1);
    topic.sendRecords(List.of(topic.createRecord(0, "1", null)));
    SourceJob job = submitJob(LATEST_RECORD_PER_KEY);
    assertThat(job.resumeJob().pollUntilError().message()).contains("the record has no value");
    job.close();

    topic.enableCompaction(SHORT_RETENTION);
    topic.startSegment("2", formatRow(2, 1));
    topic.waitForRemoval(0);
    topic.startSegment("3", formatRow(3, 1));
    topic.waitForRemoval(1);
    job.updateJob(setup.setOption("tombstones", "delete"));

    assertStopsWithoutRows(job, "offset 1", "tombstones among them may have expired", "reload");
    topic.enableCompaction(LONG_RETENTION);
    assertStopsWithoutRows(job, "offset 1", "tombstones among them may have expired");
    job.updateJob(setup.setOption("accept_loss", "1"));
    assertThat(job.resumeJob().pollRows(2).getLongs(0)).containsExactly(2L, 3L);
    job.close();
    overwriteKey(4);
    assertThat(job.resumeJob().pollRows(2).getLongs(1)).containsExactly(3L, 0L);
  }

  @Test
  void idleUpsertJobSavesThatItHasCaughtUp() throws Exception {
    setup.takeKeyFromRecordKey();
    topic.enableCompaction(LONG_RETENTION);
    SourceJob job =
        new SourceJob(
            setup.resolveOptions().withOption("baseline.time_ms", "1"), LATEST_RECORD_PER_KEY);
    jobs.add(job);
    SourceDriver idle = job.resumeJob();
    idle.pollUntil("an offset", 9, () -> !idle.getReader().getOffsets().get("0").isEmpty());
    job.close();

    overwriteKey(0);

    assertThat(job.resumeJob().pollRows(2).getLongs(1)).containsExactly(3L, 0L);
  }

  @Test
  void principalThatMayNotDescribeConfigsStopsOnlyAtCleanedRecords() throws Exception {
    setup.takeKeyFromRecordKey();
    topic.enableCompaction(LONG_RETENTION);
    topic.denyDescribeConfigs();
    SourceJob increment = submitJob(COMPLETE_HISTORY);
    SourceJob upsert = submitJob(LATEST_RECORD_PER_KEY);
    KafkaProducer<String, String> producer = topic.createProducer();
    producer.beginTransaction();
    producer.send(topic.createRecord(0, "7", formatRow(7, 1))).get();
    producer.abortTransaction();
    producer.beginTransaction();
    producer.send(topic.createRecord(0, "8", formatRow(8, 1))).get();
    producer.commitTransaction();
    for (SourceJob job : jobs) {
      SourceDriver driver = job.resumeJob().pollRows(1);
      driver.pollUntil(
          "the marker",
          9,
          () ->
              PartitionPosition.decode(
                          PartitionHistory.removePrefix(driver.getReader().getOffsets().get("0")))
                      .offset()
                  == 4);
      assertThat(driver.getLongs(0)).containsExactly(8L);
      job.close();
    }

    overwriteKey(4);

    assertStopsWithoutRows(increment, "offset 4", "compaction has removed");
    assertStopsWithoutRows(upsert, "DescribeConfigs", "delete_retention");
    upsert.updateJob(setup.setOption("delete_retention", "24h"));
    assertThat(upsert.resumeJob().pollRows(2).getLongs(1)).containsExactly(3L, 0L);
  }

  @Test
  void acceptedLossPassesRetentionAndARecreatedTopic() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);
    sendRows(0, 1, 1, 2, 3, 4);
    topic.deleteRecords(0, 2);

    assertStopsWithoutRows(job, "retention", "accept_loss: 1");
    job.updateJob(setup.setOption("accept_loss", "1"));
    assertThat(job.resumeJob().pollRows(2).getLongs(1)).containsExactly(3L, 4L);

    job.close();
    topic.recreateTopic(1);
    sendRows(0, 1, 5, 6, 7, 8, 9);
    assertStopsWithoutRows(job, "created again", "accept_loss: 2");
    job.updateJob(setup.setOption("accept_loss", "2"));
    assertThat(job.resumeJob().pollRows(2).getLongs(1)).containsExactly(5L, 6L);
    assertThat(job.resumeJob().pollRows(3).getLongs(1)).containsExactly(7L, 8L, 9L);
  }

  @Test
  void acceptedLossResumesWhereTheLogWasTruncated() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);
    sendRows(0, 1, 1, 2);
    job.updateJob(setup.setOption("accept_loss", "1"));
    Map<String, ByteString> offsets = Map.of("0", new PartitionPosition(5, 0).encode());

    try (SourceDriver driver =
        new SourceDriver(job.createSource(), SourceJob.SCHEMA, List.of("0"), offsets)) {
      driver.pollUntil("a new offset", 9, () -> !driver.getReader().getOffsets().equals(offsets));
      sendRows(0, 1, 3);
      assertThat(driver.pollRows(1).getLongs(1)).containsExactly(3L);
    }
  }

  @Test
  void runningReaderPassesNoRecordThatFollowsAPartitionIncrease() throws Exception {
    topic.addPartitions(2);
    SourceJob job = submitJob(KEY_ORDER);
    sendRows(0, 1, 1);
    sendRows(1, 2, 1);
    SourceDriver driver = job.resumeJob().pollRows(2);

    topic.addPartitions(3);
    sendRows(1, 1, 2);

    assertThat(driver.pollUntilError().message())
        .contains("from 2 to 3 partitions", "partitions: 3");
    assertThat(driver.getLongs(1)).containsOnly(1L);
    assertThatThrownBy(job.createSource()::checkInput).hasMessageContaining("partitions: 3");
    SourceUpdate update = job.updateJob(setup.setOption("partitions", "3"), /* drained= */ false);
    assertThat(update.orderBarrier()).isTrue();

    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(2L);
  }

  @Test
  void recommendsNoVersionColumnIfTombstonesDelete() throws Exception {
    setup.setOption("tombstones", "delete").setOption("partitioned_by_key", "true");
    SourceJob job = submitJob(KEY_ORDER);
    topic.addPartitions(2);

    assertThatThrownBy(job.createSource()::checkInput)
        .hasMessageContaining("partitions: 2")
        .hasMessageNotContaining("version_column");
  }

  @Test
  void partitionIncreaseDoesNotStopAJobThatEndsBeforeIt() throws Exception {
    sendRows(0, 1, 1, 2);
    setup.setOption("end_offsets", "2");
    submitJob(KEY_ORDER);
    setup.setOption("end_offsets").setOption("end", "latest");
    submitJob(KEY_ORDER);

    topic.addPartitions(2);

    for (SourceJob job : jobs) {
      assertThat(job.resumeJob().pollToEnd().getLongs(1)).containsExactly(1L, 2L);
    }
  }

  @Test
  void jobThatWasStoredWithoutABaselineStopsAtAPartitionIncrease() throws Exception {
    ConnectorOptions stored =
        setup
            .getOptions()
            .withDefaults(
                setup.resolveOptions(), List.of("topic_id", "start_offsets", "start_epochs"));
    jobs.add(new SourceJob(stored, KEY_ORDER, LATEST_RECORD_PER_KEY));
    topic.addPartitions(2);
    sendRows(0, 1, 1);

    assertStopsWithoutRows(jobs.getLast(), "from 1 to 2 partitions");
    jobs.getLast().updateJob(setup.setOption("partitions", "2"));
    assertThat(jobs.getLast().resumeJob().pollRows(1).getLongs(1)).containsExactly(1L);
  }

  @Test
  void appendStopsAtRecordsThatAreCleanedAfterItsSubmissionAtAnyDepth() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    sendLargeRows(0, 1000);
    sendRows(0, 1, 1, 2);
    SourceJob job = submitJob(EVERY_RECORD);
    topic.startSegment("2", formatRow(2, 0));
    topic.waitForRemoval(400);

    SourceDriver driver = job.resumeJob();
    driver.pollUntil(
        "a stop",
        402,
        () -> !driver.getReader().getErrors().isEmpty() || driver.getRows().getRowCount() > 400);
    assertThat(driver.getReader().getErrors().toString())
        .contains("offset 400", "compaction has removed");
  }

  @Test
  void laterEndResumesExactlyAtThePreviousEnd() throws Exception {
    sendRows(0, 1, 1, 2, 3, 4);
    setup.setOption("end_offsets", "2");
    SourceJob job = submitJob(EVERY_RECORD);
    assertThat(job.resumeJob().pollToEnd().getLongs(1)).containsExactly(1L, 2L);

    assertThatThrownBy(() -> job.updateJob(setup.setOption("end_offsets", "1")))
        .hasMessageContaining("at least 2");
    job.updateJob(setup.setOption("end_offsets").setOption("end", "latest"));

    assertThat(job.resumeJob().pollToEnd().getLongs(1)).containsExactly(3L, 4L);
  }

  @Test
  void updateKeepsResolvedOptionsAndRefusesOtherInput() throws Exception {
    sendRows(0, 1, 1);
    setup.setOption("end", "latest");
    SourceJob job = submitJob(EVERY_RECORD);
    ConnectorOptions submitted = job.getState(/* active= */ true, /* drained= */ true).options();
    sendRows(0, 1, 2);

    assertThat(job.updateJob(setup).options().findChangedKeys(submitted)).isEmpty();
    SourceSetup moved = new SourceSetup(Path.of("moved"), topic.getServers(), topic.getName());
    assertThat(KafkaOptions.parse(job.updateJob(moved).options()).correctionsDirectory())
        .isEqualTo(KafkaOptions.parse(submitted).correctionsDirectory());
    assertThatThrownBy(() -> job.updateJob(setup.setOption("start", "latest")))
        .hasMessageContaining("cannot change");
    assertThatThrownBy(() -> job.updateJob(moved.setOption("topic", "other")))
        .hasMessageContaining("cannot change");
  }

  @Test
  void findsReplayOnlyInOverlappingOffsets() throws Exception {
    sendRows(0, 1, 1, 2, 3);
    SourceJob job = submitJob(EVERY_RECORD);
    job.resumeJob().pollRows(2);

    assertThat(findReplay(job, /* active= */ false, 1))
        .contains("topic " + topic.getName() + ", partition 0 from offset 1");
    assertThat(findReplay(job, /* active= */ false, 2)).isEmpty();
    assertThat(findReplay(job, /* active= */ true, 2)).isPresent();
  }

  private Optional<String> findReplay(SourceJob job, boolean active, long startOffset)
      throws IOException {
    ConnectorOptions options =
        setup.setOption("start_offsets", Long.toString(startOffset)).resolveOptions();
    return new KafkaSourceFactory()
        .findReplayedInput(job.getState(active, /* drained= */ true), options, List.of("0"));
  }

  private SourceJob submitJob(InputRequirement... requirements) throws IOException {
    jobs.add(new SourceJob(setup.resolveOptions(), requirements));
    return jobs.getLast();
  }

  private static void assertStopsWithoutRows(SourceJob job, String... expectedTexts) {
    SourceDriver driver = job.resumeJob();
    SplitError error = driver.pollUntilError();
    driver.getReader().pollRows(driver.getRows(), 9, 1 << 20);
    assertThat(error.message()).contains(expectedTexts);
    assertThat(error.inputRejected()).isTrue();
    assertThat(driver.getLongs(0)).isEmpty();
    job.close();
  }

  private void sendRows(int partition, long id, long... versions) throws Exception {
    topic.sendRecords(
        LongStream.of(versions)
            .mapToObj(
                version -> topic.createRecord(partition, Long.toString(id), formatRow(id, version)))
            .toList());
  }

  /** Writes 400 records of 100 KB. */
  private void sendLargeRows(int partition, long firstId) throws Exception {
    String padding = " ".repeat(100_000);
    topic.sendRecords(
        LongStream.range(firstId, firstId + 400)
            .mapToObj(
                id -> topic.createRecord(partition, Long.toString(id), formatRow(id, 1) + padding))
            .toList());
  }

  /** Writes versions 1 to 3 of a key from {@code offset} and version 0 of another, and cleans. */
  private void overwriteKey(long offset) throws Exception {
    sendRows(0, 100 + offset, 1, 2, 3);
    topic.startSegment(Long.toString(200 + offset), formatRow(200 + offset, 0));
    topic.waitForRemoval(offset);
  }
}
