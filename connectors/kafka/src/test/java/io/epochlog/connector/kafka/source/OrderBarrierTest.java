package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.client.connector.InputRequirement.LATEST_RECORD_PER_KEY;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a submission or an update puts an order barrier, and where it must not. */
@Tag("server")
class OrderBarrierTest {
  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic).setOption("partitioned_by_key", "true");

  OrderBarrierTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @Test
  void laterEndPutsABarrierAfterAHistoryThatTheFormerEndDivided() throws Exception {
    sendRow(0, 1, 1);
    sendRow(0, 2, 1);
    setup.setOption("end_offsets", "1", "0");
    try (SourceJob job = submitJob(KEY_ORDER)) {
      job.resumeJob().pollToEnd();
      sendRow(1, 2, 2);

      assertThat(getBarrierOffsets(job.updateJob(setup.setOption("end_offsets")).options()))
          .containsExactly("2", "0");
    }
  }

  @Test
  void acceptedLossKeepsThePendingBarrier() throws Exception {
    sendRow(0, 9, 1);
    sendRow(0, 1, 1);
    try (SourceJob job = submitJob(KEY_ORDER)) {
      sendRow(1, 1, 2);
      topic.deleteRecords(0, 1);

      assertThat(getBarrierOffsets(job.updateJob(setup.setOption("accept_loss", "1")).options()))
          .containsExactly("2", "0");
    }
  }

  @Test
  void barrierFollowsTheRecordsBehindAnOpenTransaction() throws Exception {
    KafkaProducer<String, String> producer = topic.createProducer();
    producer.beginTransaction();
    producer.send(topic.createRecord(0, "9", formatRow(9, 1))).get();
    sendRow(0, 1, 1);

    assertThat(getBarrierOffsets(setup.resolveOptions(SourceJob.SCHEMA))).containsExactly("2", "0");
  }

  @Test
  void laterEndPutsNoBarrierBeforeAnOvertakenRecord() throws Exception {
    sendRow(0, 9, 1);
    sendRow(0, 1, 2);
    setup.setOption("end_offsets", "1", "5");
    try (SourceJob job = submitJob(KEY_ORDER)) {
      sendRow(1, 1, 3);
      job.resumeJob().pollRows(2);

      SourceUpdate update = job.updateJob(setup.setOption("end_offsets"));

      assertThat(update.orderBarrier()).isFalse();
      assertThat(getBarrierOffsets(update.options())).isEmpty();
    }
  }

  /** A barrier would let the tombstone, which has no version, delete the key's newer row. */
  @Test
  void addsNoBarrierBeforeAnOvertakenTombstone() throws Exception {
    setup.setOption("partitioned_by_key");
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      topic.sendRecords(List.of(topic.createRecord(0, "1", null)));
      topic.addPartitions(3);
      sendRow(1, 1, 2);
      job.resumeJob().pollRows(1).pollUntilError();
      setup.setOption("tombstones", "delete").setOption("partitions", "3");

      assertThat(job.updateJob(setup).orderBarrier()).isFalse();
    }
  }

  @Test
  void keyOrderOfSavedRowsIsUnprovenAfterAPartitionIncrease() throws Exception {
    try (SourceJob job = submitJob(EVERY_RECORD)) {
      KafkaSource source = job.createSource();
      assertThat(source.findUnprovenRequirements(Set.of(KEY_ORDER), getSplits(job))).isEmpty();

      topic.addPartitions(3);

      assertThat(source.findUnprovenRequirements(Set.of(KEY_ORDER), getSplits(job)))
          .containsExactly(KEY_ORDER);
    }
  }

  @Test
  void keyOrderOfSavedRowsIsUnprovenOnceATopicIsDeleted() throws Exception {
    try (KafkaTopic retired = new KafkaTopic(cluster, 1)) {
      setup.setOption("topic", topic.getName(), retired.getName());
      setup.setOption("end_offsets." + retired.getName(), "1");
      try (SourceJob job = submitJob(EVERY_RECORD)) {
        KafkaSource source = job.createSource();
        assertThat(source.findUnprovenRequirements(Set.of(KEY_ORDER), getSplits(job))).isEmpty();

        retired.deleteTopic();

        assertThat(source.findUnprovenRequirements(Set.of(KEY_ORDER), getSplits(job)))
            .containsExactly(KEY_ORDER);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void addsATopicOnlyIfItHasNoKeyFromBeforeABarrier(long addedId, boolean otherTopicGrows)
      throws Exception {
    try (KafkaTopic added = new KafkaTopic(cluster, 1);
        KafkaTopic other = new KafkaTopic(cluster, 2)) {
      added.sendValues(0, List.of(formatRow(addedId, 1)));
      sendRow(1, 1, 2);
      List<String> names = new ArrayList<>(List.of(topic.getName()));
      if (otherTopicGrows) {
        names.addFirst(other.getName());
      }
      setup.setOption("topic", names.toArray(String[]::new));
      try (SourceJob job = submitJob(KEY_ORDER)) {
        job.resumeJob().pollRows(1);
        if (otherTopicGrows) {
          other.addPartitions(3);
          assertThat(job.updateJob(setup.setOption("partitions", "3")).orderBarrier()).isTrue();
        }
        ConnectorOptions previous = job.getState(/* active= */ true, /* drained= */ true).options();
        names.add(added.getName());

        job.updateJob(setup.setOption("topic", names.toArray(String[]::new)));

        if (addedId == 1) {
          assertThatThrownBy(() -> job.createSource().checkUpdatedInput(previous))
              .hasMessageContainingAll("both topics have the key", topic.getName());
          job.updateJob(setup.setOption("key_order_check." + added.getName(), "sink"));
        }
        job.createSource().checkUpdatedInput(previous);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, false, both topics have the key",
    "1, true, false, both topics have the key",
    "1, false, true, Kafka may have removed",
    "2, false, false, ''"
  })
  void addsATopicOnlyIfItHasNoKeyFromTheSourceCheck(
      long addedId, boolean endsCheckEarlier, boolean deletesRecords, String expectedError)
      throws Exception {
    setup.setOption("key_order_check", "source");
    sendRow(1, 1, 2);
    try (KafkaTopic added = new KafkaTopic(cluster, 1);
        SourceJob job = submitJob(KEY_ORDER)) {
      added.sendValues(0, List.of(formatRow(addedId, 1)));
      job.resumeJob().pollRows(1);
      if (endsCheckEarlier) {
        job.updateJob(setup.setOption("key_order_check", "sink"));
      }
      if (deletesRecords) {
        topic.deleteRecords(1, 1);
      }
      ConnectorOptions previous = job.getState(/* active= */ true, /* drained= */ true).options();

      job.updateJob(
          setup.setOption("key_order_check").setOption("topic", topic.getName(), added.getName()));

      if (!expectedError.isEmpty()) {
        assertThatThrownBy(() -> job.createSource().checkUpdatedInput(previous))
            .hasMessageContaining(expectedError);
        job.updateJob(setup.setOption("key_order_check." + added.getName(), "sink"));
      }
      job.createSource().checkUpdatedInput(previous);
      assertThat(job.resumeJob().pollRows(1).getLongs(0)).containsExactly(addedId);
    }
  }

  /** Key 1 is saved from {@code savedSplit}, and {@code unreadId} is unread in another split. */
  @ParameterizedTest
  @CsvSource({
    "1, 2, 1, false, the number of such keys is 1",
    "2, 1, 1, false, the number of such keys is 1",
    "2, 3, 1, false, the number of such keys is 1",
    "1, 2, 1, true, Kafka may have removed",
    "1, 2, 7, false, ''",
    "2, 3, 7, false, ''"
  })
  void refusesABarrierIfAnotherTopicHasOvertakenARecord(
      int savedSplit, int unreadSplit, long unreadId, boolean deletesRecords, String expectedError)
      throws Exception {
    try (KafkaTopic other = new KafkaTopic(cluster, 2)) {
      List<KafkaTopic> topics = List.of(topic, other);
      setup.setOption("topic", topic.getName(), other.getName());
      try (SourceJob job = submitJob(KEY_ORDER)) {
        topics.get(unreadSplit / 2).sendValues(unreadSplit % 2, List.of(formatRow(unreadId, 1)));
        topics.get(savedSplit / 2).sendValues(savedSplit % 2, List.of(formatRow(1, 2)));
        job.resumeSplit((savedSplit < 2 ? "" : other.getName() + ":") + savedSplit % 2).pollRows(1);
        if (deletesRecords) {
          topic.deleteRecords(1, 1);
        }
        topic.addPartitions(3);
        topics.get(savedSplit / 2).sendValues(savedSplit < 2 ? 2 : 0, List.of(formatRow(1, 3)));
        ConnectorOptions previous = job.getState(/* active= */ true, /* drained= */ true).options();

        // The value of an earlier increase accepts nothing.
        setup.setOption("partitions", "3").setOption("accept_order", "4");
        assertThat(job.updateJob(setup).orderBarrier()).isTrue();

        if (!expectedError.isEmpty()) {
          assertThatThrownBy(() -> job.createSource().checkUpdatedInput(previous))
              .hasMessageContainingAll(expectedError, "accept_order: 5");
          job.updateJob(setup.setOption("accept_order", "5"));
        }
        job.createSource().checkUpdatedInput(previous);
      }
    }
  }

  /** Key 2 is saved after the prefix, and {@code unreadId} is unread in the other topic. */
  @ParameterizedTest
  @CsvSource({"1, ''", "7, ''", "2, the number of such keys is 1"})
  void comparesOnlyTheSavedRecordsThatMayFollowAnUnreadOne(long unreadId, String expectedError)
      throws Exception {
    try (KafkaTopic other = new KafkaTopic(cluster, 1)) {
      setup.setOption("topic", topic.getName(), other.getName());
      try (SourceJob job = submitJob(KEY_ORDER)) {
        sendRow(1, 1, 1);
        job.runUntilOrderedPrefix(List.of(List.of(0L, 1L), List.of(0L)));
        topic.deleteRecords(1, 1);
        other.sendValues(0, List.of(formatRow(unreadId, 2)));
        sendRow(1, 2, 3);
        job.resumeSplit(1).pollRows(1);
        topic.addPartitions(3);

        assertUpdateResult(job, setup.setOption("partitions", "3"), expectedError);
      }
    }
  }

  /** The ended topic has a record that the job never reads. */
  @Test
  void provesAnOrderedPrefixBesideAnEndedTopic() throws Exception {
    try (KafkaTopic ended = new KafkaTopic(cluster, 1)) {
      ended.sendValues(0, List.of(formatRow(1, 1)));
      setup.setOption("topic", topic.getName(), ended.getName());
      setup.setOption("end_offsets." + ended.getName(), "0");
      try (SourceJob job = submitJob(KEY_ORDER)) {
        assertThat(job.collectOrderedPrefixes()).isNotEmpty();
      }
    }
  }

  /** The record of the added topic is older than the prefix. */
  @Test
  void ignoresAnOrderedPrefixFromBeforeAnAddedTopic() throws Exception {
    try (KafkaTopic other = new KafkaTopic(cluster, 1);
        KafkaTopic added = new KafkaTopic(cluster, 1)) {
      added.sendValues(0, List.of(formatRow(1, 1)));
      setup.setOption("topic", topic.getName(), other.getName());
      try (SourceJob job = submitJob(KEY_ORDER)) {
        sendRow(1, 1, 2);
        job.runUntilOrderedPrefix(List.of(List.of(0L, 1L), List.of(0L)));
        job.updateJob(setup.setOption("topic", topic.getName(), other.getName(), added.getName()));
        topic.addPartitions(3);

        assertUpdateResult(job, setup.setOption("partitions", "3"), "the number of such keys is 1");
      }
    }
  }

  @Test
  void comparesTheKeysOfACompactedTopicThatHasAllSavedRecords() throws Exception {
    try (KafkaTopic other = new KafkaTopic(cluster, 1)) {
      other.setConfigs(Map.of("cleanup.policy", "compact"));
      setup.setOption("topic", topic.getName(), other.getName()).setOption("tombstones", "delete");
      try (SourceJob job = submitJob(KEY_ORDER)) {
        other.sendRecords(List.of(other.createRecord(0, "1", formatRow(1, 1))));
        job.resumeJob().pollRows(1);
        job.close();
        topic.addPartitions(3);
        sendRow(2, 2, 1);

        assertUpdateResult(job, setup.setOption("partitions", "3"), "");
      }
    }
  }

  @Test
  void refusesABarrierAfterCompactionHasRemovedASavedRecord() throws Exception {
    try (KafkaTopic other = new KafkaTopic(cluster, 1)) {
      setup.setOption("topic", topic.getName(), other.getName()).setOption("tombstones", "delete");
      try (SourceJob job = submitJob(KEY_ORDER)) {
        other.sendRecords(
            List.of(
                other.createRecord(0, "9", formatRow(9, 1)),
                other.createRecord(0, "1", formatRow(1, 1)),
                other.createRecord(0, "1", null)));
        job.resumeJob().pollRows(3);
        job.close();
        other.enableCompaction(Duration.ZERO);
        other.startSegment("8", formatRow(8, 1));
        other.waitForRemoval(1);
        topic.addPartitions(3);
        sendRow(2, 2, 1);

        assertUpdateResult(job, setup.setOption("partitions", "3"), "Kafka may have removed");
      }
    }
  }

  private static void assertUpdateResult(SourceJob job, SourceSetup updated, String expectedError)
      throws IOException {
    assertThat(job.assertCheckedUpdate(updated, expectedError).orderBarrier()).isTrue();
  }

  @Test
  void addsNoBarrierIfOneOfTwoTopicsWasBehindAtItsIncrease() throws Exception {
    try (KafkaTopic other = new KafkaTopic(cluster, 1)) {
      setup.setOption("topic", topic.getName(), other.getName());
      try (SourceJob job = submitJob(KEY_ORDER)) {
        sendRow(0, 1, 1);
        sendRow(1, 1, 2);
        job.resumeSplit(1).pollRows(1);
        topic.addPartitions(3);
        other.addPartitions(2);
        setup.setOption("partitions", "3").setOption("partitions." + other.getName(), "2");

        assertThat(job.updateJob(setup).orderBarrier()).isFalse();
      }
    }
  }

  @Test
  void addsATopicWithOtherKeysAfterRetentionHasRemovedSavedRecords() throws Exception {
    setup.setOption("key_order_check", "source");
    sendRow(1, 1, 1);
    try (KafkaTopic added = new KafkaTopic(cluster, 1);
        SourceJob job = submitJob(KEY_ORDER)) {
      added.sendValues(0, List.of(formatRow(2, 1)));
      job.resumeJob().pollRows(1);
      topic.deleteRecords(1, 1);
      ConnectorOptions previous = job.getState(/* active= */ true, /* drained= */ true).options();
      job.updateJob(
          setup.setOption("key_order_check").setOption("topic", topic.getName(), added.getName()));

      ExpectedFailure.assertFailsWith(
          "Kafka may have removed saved records",
          () ->
              assertThatCode(() -> job.createSource().checkUpdatedInput(previous))
                  .doesNotThrowAnyException());
    }
  }

  /** The snapshot's version is ahead, as with the time of a connector whose clock is. */
  @Test
  void ordersAMovedKeyAfterItsRaisedVersion() throws Exception {
    topic.sendValues(0, List.of(formatEvent("r", 9, 50), formatEvent("c", 1, 40)));
    try (SourceJob job = submitVersionedJob()) {
      assertThat(job.resumeJob().pollRows(2).getLongs(1)).containsExactly(50L, 50L);
      topic.addPartitions(3);
      job.updateJob(setup.setOption("partitions", "3"));
      topic.sendValues(2, List.of(formatEvent("u", 1, 41)));

      assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(51L);
    }
  }

  /** Both updates overlap the saved snapshot, and the first precedes the increase. */
  @ParameterizedTest
  @CsvSource({"1, 2", "1, 0"})
  void ordersAMovedKeyAfterItsUnreadRaisedVersion(int formerPartition, int partition)
      throws Exception {
    String key = findRecordKey(formerPartition, partition);
    setup.setOption("key_order_check", "sink");
    try (SourceJob job = submitVersionedJob()) {
      long id = Long.parseLong(key);
      topic.sendRecords(
          List.of(topic.createRecord(formerPartition, key, formatEvent("r", id, 50))));
      job.resumeSplit(formerPartition).pollRows(1);
      job.close();
      topic.sendRecords(
          List.of(topic.createRecord(formerPartition, key, formatEvent("u", id, 40))));
      topic.addPartitions(3);
      topic.sendRecords(List.of(topic.createRecord(partition, key, formatEvent("u", id, 41))));
      job.updateJob(setup.setOption("partitions", "3"));

      assertThat(job.resumeSplit(partition).pollRows(1).getLongs(1)).containsExactly(51L);
      assertThat(job.resumeSplit(formerPartition).pollRows(1).getLongs(1)).containsExactly(50L);
    }
  }

  /** The default partitioner would have put this key in partition 0. */
  @Test
  void ordersAMovedKeyAfterItsUnreadRaisedVersionUnderACustomPartitioner() throws Exception {
    String key = findRecordKey(0, 0);
    long id = Long.parseLong(key);
    setup.setOption("key_order_check", "sink");
    try (SourceJob job = submitVersionedJob()) {
      topic.sendRecords(List.of(topic.createRecord(1, key, formatEvent("r", id, 50))));
      job.resumeSplit(1).pollRows(1);
      job.close();
      topic.sendRecords(List.of(topic.createRecord(1, key, formatEvent("u", id, 40))));
      topic.addPartitions(3);
      job.updateJob(setup.setOption("partitions", "3"));

      long version = job.resumeSplit(1).pollRows(1).getLongs(1).getFirst();

      // Every change after the increase gets 51.
      assertThat(version).isEqualTo(51);
      ExpectedFailure.assertFailsWith("51L", () -> assertThat(version).isLessThan(51));
    }
  }

  /** Returns a key that Kafka's Java client places so among two and among three partitions. */
  private static String findRecordKey(int partitionOfTwo, int partitionOfThree) {
    for (int id = 1; ; id++) {
      int hash = Utils.toPositive(Utils.murmur2(Integer.toString(id).getBytes(UTF_8)));
      if (hash % 2 == partitionOfTwo && hash % 3 == partitionOfThree) {
        return Integer.toString(id);
      }
    }
  }

  /** The update of key 1 overlaps the snapshot, and follows the increase. */
  @ParameterizedTest
  @CsvSource({"0, 40 after 50", "1, 51 after 51"})
  void ordersAMovedKeyAfterItsUnreadSnapshotRow(int savedRowCount, String symptom)
      throws Exception {
    setup.setOption("key_order_check", "sink");
    try (SourceJob job = submitVersionedJob()) {
      topic.sendValues(0, List.of(formatEvent("r", 9, 50), formatEvent("r", 1, 50)));
      job.resumeSplit(0).pollRows(savedRowCount);
      job.close();
      topic.addPartitions(3);
      topic.sendValues(2, List.of(formatEvent("u", 1, 40)));
      job.updateJob(setup.setOption("partitions", "3"));

      long snapshotVersion = job.resumeSplit(0).pollRows(2 - savedRowCount).getLongs(1).getLast();
      long updateVersion = job.resumeSplit(2).pollRows(1).getLongs(1).getFirst();

      ExpectedFailure.assertFailsWith(
          symptom,
          () ->
              assertThat(updateVersion)
                  .as("%d after %d", updateVersion, snapshotVersion)
                  .isGreaterThan(snapshotVersion));
    }
  }

  /** Key 1 moves to partition 0, which later gets a snapshot of another key. */
  @Test
  void raisesNoChangeAboveALaterSnapshot() throws Exception {
    setup.setOption("key_order_check", "sink");
    try (SourceJob job = submitVersionedJob()) {
      topic.sendValues(1, List.of(formatEvent("u", 1, 30)));
      topic.addPartitions(3);
      topic.sendValues(0, List.of(formatEvent("u", 1, 40), formatEvent("r", 9, 50)));
      job.updateJob(setup.setOption("partitions", "3"));

      assertThat(job.resumeSplit(1).pollRows(1).getLongs(1)).containsExactly(30L);
      assertThat(job.resumeSplit(0).pollRows(1).getLongs(1)).containsExactly(40L);
    }
  }

  /** The raised delete would win against the insert that moves its row to the other topic. */
  @Test
  void stopsAtADeleteThatOverlapsASnapshotInOneOfTwoTopics() throws Exception {
    try (KafkaTopic other = new KafkaTopic(cluster, 1)) {
      setup.setOption("topic", topic.getName(), other.getName());
      topic.sendValues(0, List.of(formatEvent("r", 1, 50), formatEvent("d", 1, 40)));
      try (SourceJob job = submitVersionedJob()) {
        SourceDriver driver = job.resumeJob();
        driver.pollUntil(
            "the delete or an error",
            2,
            () -> driver.getRows().getRowCount() == 2 || !driver.getReader().getErrors().isEmpty());

        assertThat(driver.getLongs(1)).containsExactly(50L);
        assertThat(driver.pollUntilError().message()).contains("debezium.overlapping_deletes");
        job.updateJob(setup.setOption("debezium.overlapping_deletes", "true"));
        assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(50L);
      }
    }
  }

  private SourceJob submitVersionedJob() throws Exception {
    setup.setOption("envelope", "debezium").setOption("fields.v", "$event.source.lsn");
    return new SourceJob(setup.resolveOptions(), InputRequirement.HIGHEST_VERSION_PER_KEY);
  }

  private static String formatEvent(String operation, long id, long lsn) {
    return "{'op':'%s','%s':{'id':%d},'source':{'lsn':%d}}"
        .formatted(operation, operation.equals("d") ? "before" : "after", id, lsn)
        .replace('\'', '"');
  }

  /** A job with an end does not read the high watermarks after its fetches. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void addsABarrierAfterAnEndOnlyIfNoRecordIsUnread(String firstEnd, boolean expectsBarrier)
      throws Exception {
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    setup.setOption("key_order_check", "sink").setOption("end_offsets", firstEnd, "1");
    try (SourceJob job = submitJob(KEY_ORDER)) {
      job.resumeJob().pollToEnd();
      topic.addPartitions(3);

      assertThat(
              job.updateJob(setup.setOption("end_offsets").setOption("partitions", "3"))
                  .orderBarrier())
          .isEqualTo(expectsBarrier);
    }
  }

  private SourceJob submitJob(InputRequirement requirement) throws IOException {
    return new SourceJob(setup.resolveOptions(SourceJob.SCHEMA), requirement);
  }

  private static List<Split> getSplits(SourceJob job) {
    return job.getState(/* active= */ true, /* drained= */ true).splits();
  }

  private static List<String> getBarrierOffsets(ConnectorOptions options) {
    return options.getList(SourceFactory.ORDER_BARRIER_KEY);
  }

  private void sendRow(int partition, long id, long version) throws Exception {
    topic.sendValues(partition, List.of(formatRow(id, version)));
  }
}
