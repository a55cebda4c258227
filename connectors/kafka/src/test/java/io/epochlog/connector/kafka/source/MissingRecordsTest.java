package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.HIGHEST_VERSION_PER_KEY;
import static io.epochlog.client.connector.InputRequirement.LATEST_RECORD_PER_KEY;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.core.row.RowBatch;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SchemaRegistryServer;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Records that a job must not pass or delay without an error, with a real broker and cleaner. */
@Tag("server")
class MissingRecordsTest {
  private static final Duration LONG_RETENTION = Duration.ofDays(1);

  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 1);
  private final SourceSetup setup = new SourceSetup(topic);

  MissingRecordsTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(
                List.of(),
                Map.of(
                    "log.cleaner.backoff.ms", "50",
                    "log.cleaner.dedupe.buffer.size", "2097152",
                    "offsets.topic.num.partitions", "1")));
  }

  @Test
  void initialGapsExcuseNoGapAtAnotherOffset() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    sendRecord("1", formatRow(1, 1));
    sendRecord("2", formatRow(2, 1));
    overwriteKey("3", 2, formatRow(3, 1), formatRow(3, 2));
    try (SourceJob endless = submitJob(EVERY_RECORD);
        SourceJob bounded =
            new SourceJob(setup.setOption("end_offsets", "2").resolveOptions(), EVERY_RECORD)) {
      overwriteKey("1", 0, formatRow(1, 2));

      assertThat(pollOutcome(endless)).contains("offset 0: compaction has removed");
      assertThat(pollOutcome(bounded)).contains("offset 0: compaction has removed");
    }
  }

  @Test
  void initialGapsAboveTheSavedOffsetProveNoRequirementOfALateSink() throws Exception {
    setup.takeKeyFromRecordKey();
    topic.enableCompaction(LONG_RETENTION);
    sendRecord("1", formatRow(1, 1));
    sendRecord("2", formatRow(2, 1));
    overwriteKey("3", 2, formatRow(3, 1), formatRow(3, 2));
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      overwriteKey("1", 0, formatRow(1, 2));
      job.resumeJob().pollRows(1);
      List<Split> splits = job.getState(/* active= */ true, /* drained= */ true).splits();

      assertThat(job.createSource().findUnprovenRequirements(Set.of(EVERY_RECORD), splits))
          .containsExactly(EVERY_RECORD);
    }
  }

  @Test
  void deletedTopicWithAnEndFailsNoCheck() throws Exception {
    try (KafkaTopic retired = new KafkaTopic(cluster, 1)) {
      setup
          .setOption("topic", topic.getName(), retired.getName())
          .setOption("end_offsets." + retired.getName(), "0");
      try (SourceJob job = submitJob(InputRequirement.KEY_ORDER)) {
        ConnectorOptions previous = job.getState(/* active= */ true, /* drained= */ true).options();
        retired.deleteTopic();

        job.updateJob(setup.setOption("unknown_fields", "ignore"));

        assertThatCode(() -> job.createSource().checkUpdatedInput(previous))
            .doesNotThrowAnyException();
        assertThat(
                job.createSource()
                    .findUnprovenRequirements(Set.of(InputRequirement.KEY_ORDER), List.of()))
            .containsExactly(InputRequirement.KEY_ORDER);
        assertThat(job.runMonitor()).hasSize(2);
      }
    }
  }

  @Test
  void updateSplitsAMergedRangeAtTheEndOnlyIfNoFurtherRecordIsMissing() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    sendRecord("1", formatRow(1, 1));
    sendRecord("2", formatRow(2, 1));
    overwriteKey("1", 0, formatRow(1, 2));
    ConnectorOptions withOnlyACount = setup.resolveOptions().withOption("baseline.gap_ranges");
    setup.setOption("end_offsets", "2");
    try (SourceJob intact = new SourceJob(withOnlyACount, EVERY_RECORD);
        SourceJob overtaken = new SourceJob(withOnlyACount, EVERY_RECORD)) {
      intact.updateJob(setup);
      assertThat(pollOutcome(intact)).isEqualTo("first id 2");

      overwriteKey("2", 1, formatRow(2, 2));
      overtaken.updateJob(setup);
      assertThat(pollOutcome(overtaken)).contains("compaction has removed");
    }
  }

  @Test
  void splitOfAMergedRangeKeepsTheGapsThatTheJobHasPassed() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    overwriteKey("1", 0, formatRow(1, 1), formatRow(1, 2));
    overwriteKey("2", 3, formatRow(2, 1), formatRow(2, 2));
    ConnectorOptions withOnlyACount = setup.resolveOptions().withOption("baseline.gap_ranges");
    try (SourceJob job = new SourceJob(withOnlyACount, EVERY_RECORD)) {
      job.resumeJob().pollRows(1);
      job.updateJob(setup.setOption("end_offsets", "3"));
      List<Split> splits = job.getState(/* active= */ true, /* drained= */ true).splits();

      assertThat(job.createSource().findUnprovenRequirements(Set.of(EVERY_RECORD), splits))
          .isEmpty();
    }
  }

  @Test
  void recordThatLacksOnlyAnOptionIsNoDeadLetter() throws Exception {
    sendRecord("7", "{\"op\": \"c\", \"after\": {\"id\": 3}}");
    try (KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      setup.setOption("envelope", "debezium").setOption("dead_letter_topic", letters.getName());
      try (SourceJob job = submitJob(EVERY_RECORD)) {
        assertThat(pollOutcome(job)).contains("debezium.full_before");
      }
    }
  }

  @Test
  void recreatedTopicKeepsNoGapOfTheOldOne() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    overwriteKey("1", 0, formatRow(1, 1), formatRow(1, 2));
    try (SourceJob job = submitJob(EVERY_RECORD)) {
      topic.recreateTopic(1);
      topic.enableCompaction(LONG_RETENTION);
      job.updateJob(setup.setOption("accept_loss", "1"));
      overwriteKey("1", 0, formatRow(1, 1), formatRow(1, 2));

      assertThat(pollOutcome(job)).contains("accept_loss: 2");
    }
  }

  @Test
  void gapStopsAVersionedSinkAndChangeEventsWithoutTombstones() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    try (SourceJob versioned = submitJob(LATEST_RECORD_PER_KEY, HIGHEST_VERSION_PER_KEY);
        SourceJob events =
            new SourceJob(
                setup
                    .setOption("envelope", "debezium")
                    .setOption("tombstones", "skip")
                    .resolveOptions(),
                LATEST_RECORD_PER_KEY)) {
      overwriteKey("1", 0, formatRow(1, 2), formatRow(1, 1));

      assertThat(pollOutcome(versioned)).contains("version_column", "accept_loss: 1");
      assertThat(pollOutcome(events)).contains("delete events", "accept_loss: 1");
    }
  }

  @Test
  void gapStopsChangeEventsThatMayHaveAnotherKey() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    setup.setOption("envelope", "debezium").setOption("debezium.full_before", "true");
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      overwriteKey(
          "1",
          0,
          "{\"op\": \"d\", \"before\": {\"id\": 7}}",
          "{\"op\": \"c\", \"after\": {\"id\": 8}}");

      assertThat(pollOutcome(job)).contains("debezium.full_before", "accept_loss: 1");
    }
  }

  @Test
  void gapStopsUpsertIfARestartSeparatesTwoSchemaKeysOfARecordKey() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      sendRecord("account", formatRow(1, 1));
      job.resumeJob().pollRows(1);
      job.close();
      overwriteKey("account", 1, formatRow(2, 1), formatRow(3, 1));

      assertThat(job.resumeJob().pollUntilError().message()).contains("offset 1: compaction");
    }
  }

  @Test
  void upsertPassesAGapOnceItsKeyComesFromTheRecordKey() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      overwriteKey("1", 0, formatRow(1, 1), formatRow(1, 2));
      sendRecord("1", formatRow(1, 3));

      assertThat(pollOutcome(job)).contains("fields: {COLUMN: $key}", "ignore_fields");
      job.updateJob(setup.takeKeyFromRecordKey());
      assertThat(job.resumeJob().pollRows(3).getLongs(0)).containsExactly(1L, 100L, 1L);
      assertThat(
              job.createSource()
                  .findUnprovenRequirements(
                      Set.of(HIGHEST_VERSION_PER_KEY),
                      job.getState(/* active= */ true, /* drained= */ true).splits()))
          .containsExactly(HIGHEST_VERSION_PER_KEY);
    }
  }

  @Test
  void gapStopsUpsertIfOnlyRemovedRecordsShowACoarseRecordKey() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      overwriteKey("account", 0, formatRow(1, 1), formatRow(2, 1));
      assertThat(pollOutcome(job)).contains("compaction has removed", "accept_loss: 1");
    }
  }

  @Test
  void upsertWithDeletingTombstonesPassesAGapWhileRecordKeysNameTheirRows() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    setup.setOption("tombstones", "delete");
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      overwriteKey("1", 0, formatRow(1, 1), formatRow(1, 2));
      assertThat(job.resumeJob().pollRows(2).getLongs(0)).containsExactly(1L, 100L);

      sendRecord("1", formatRow(2, 1));
      assertThat(pollOutcome(job)).contains("offset 3: the record key is not", "tombstones: skip");

      job.updateJob(setup.setOption("tombstones", "skip"));
      assertThat(pollOutcome(job)).isEqualTo("first id 2");
    }
  }

  @Test
  void gapStopsUpsertIfItReadWhileTheRetentionWasLowered() throws Exception {
    setup.takeKeyFromRecordKey();
    topic.enableCompaction(LONG_RETENTION);
    setup.setOption("tombstones", "delete").setOption("properties.max.partition.fetch.bytes", "1");
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      topic.enableCompaction(Duration.ofMillis(1));
      sendRecord("7", formatRow(7, 1));
      sendRecord("8", formatRow(8, 1));
      sendRecord("7", null);
      job.resumeJob().pollRows(2);
      job.close();
      topic.startSegment("2", formatRow(2, 1));
      topic.waitForRemoval(0);
      topic.startSegment("3", formatRow(3, 1));
      topic.waitForRemoval(2);
      topic.enableCompaction(LONG_RETENTION);

      assertThat(pollOutcome(job)).contains("may have expired");
    }
  }

  @Test
  void gapStopsUpsertIfTheRetentionWasLoweredAndRestoredDuringAPause() throws Exception {
    setup.takeKeyFromRecordKey();
    topic.enableCompaction(LONG_RETENTION);
    setup.setOption("tombstones", "delete");
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      sendRecord("7", formatRow(7, 1));
      job.resumeJob().pollRows(1);
      job.close();
      topic.enableCompaction(Duration.ofMillis(1));
      sendRecord("7", null);
      topic.startSegment("2", formatRow(2, 1));
      topic.waitForRemoval(0);
      topic.startSegment("3", formatRow(3, 1));
      topic.waitForRemoval(1);
      topic.enableCompaction(LONG_RETENTION);

      String outcome = pollOutcome(job);
      ExpectedFailure.assertFailsWith(
          "first id 2", () -> assertThat(outcome).contains("may have expired"));
    }
  }

  /** The removed record has the record key 1, and the only row of key 2. */
  @Test
  void gapStopsUpsertIfARemovedRecordContradictedItsRecordKey() throws Exception {
    topic.enableCompaction(LONG_RETENTION);
    setup.setOption("tombstones", "delete");
    try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
      overwriteKey("1", 0, formatRow(2, 1), formatRow(1, 1));

      String outcome = pollOutcome(job);
      ExpectedFailure.assertFailsWith(
          "first id 1", () -> assertThat(outcome).contains("compaction"));
    }
  }

  @Test
  void snapshotColumnsSurviveARestartWithPendingDeadLetters() throws Exception {
    topic.sendValues(
        0,
        List.of(
            "bad",
            "{\"op\": \"r\", \"after\": " + formatRow(1, 1) + "}",
            "{\"op\": \"u\", \"after\": {\"id\": 1}}"));
    try (KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      setup.setOption("envelope", "debezium").setOption("dead_letter_topic", letters.getName());
      try (SourceJob job = submitJob(LATEST_RECORD_PER_KEY)) {
        job.resumeJob().pollRows(1);
        assertThat(pollOutcome(job)).contains("offset 2", "debezium.absent_columns");
        job.runMonitor();
        assertThat(letters.readRecords()).map(ConsumerRecord::value).containsExactly("bad");

        job.updateJob(setup.setOption("debezium.absent_columns", "v"));
        assertThat(pollOutcome(job)).isEqualTo("first id 1");
      }
    }
  }

  @Test
  void acceptedLossAppliesNoEarlierCorrectionOfAChosenDirectory(@TempDir Path directory)
      throws Exception {
    Files.createFile(directory.resolve(topic.getName() + "-0-0.skip"));
    setup.setOption("corrections_directory", directory.toString());
    try (SourceJob job = submitJob(EVERY_RECORD)) {
      topic.recreateTopic(1);
      job.updateJob(setup.setOption("accept_loss", "1"));
      topic.sendValues(0, List.of("bad", formatRow(1, 1)));

      assertThat(pollOutcome(job)).contains("offset 0", directory.resolve("loss-1").toString());
    }
  }

  @Test
  void updateReadsThePropertiesFileBesideAMovedJobFile(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("client.properties"), "client.id=moved");
    try (SourceJob job = submitJob(EVERY_RECORD)) {
      SourceSetup moved = new SourceSetup(directory, topic.getServers(), topic.getName());
      ConnectorOptions updated =
          job.updateJob(moved.setOption("properties_file", "client.properties")).options();

      assertThat(KafkaOptions.parse(updated).client().loadProperties())
          .containsEntry("client.id", "moved");
    }
  }

  @Test
  void upsertWithoutABaselinePassesAGapWithinTheRetention() throws Exception {
    setup.takeKeyFromRecordKey();
    topic.enableCompaction(LONG_RETENTION);
    ConnectorOptions stored =
        setup
            .getOptions()
            .withDefaults(
                setup.resolveOptions(), List.of("topic_id", "start_offsets", "start_epochs"));
    try (SourceJob job = new SourceJob(stored, LATEST_RECORD_PER_KEY)) {
      overwriteKey("1", 0, formatRow(1, 1), formatRow(1, 2));

      String outcome = pollOutcome(job);
      ExpectedFailure.assertFailsWith(
          "may have expired", () -> assertThat(outcome).isEqualTo("first id 1"));
    }
  }

  @Test
  void startOffsetBeyondAnOpenTransactionHasALeaderEpoch() throws Exception {
    try (KafkaProducer<String, String> producer = topic.createProducer()) {
      producer.beginTransaction();
      producer.send(topic.createRecord(0, "1", formatRow(1, 1))).get();
      setup.setOption("start_offsets", "1").setOption("check_history", "false");

      assertThat(setup.resolveOptions().getList("start_epochs")).containsExactly("0");
      producer.abortTransaction();
    }
  }

  @Test
  void acceptedLossKeepsALeaderEpochAndNoDecisionAboutOldRecords() throws Exception {
    topic.sendValues(0, List.of("bad", "bad"));
    try (SourceJob job = submitJob(EVERY_RECORD)) {
      job.skipRecords(topic.getName() + ":0:0-1");
      KafkaOptions previous = KafkaOptions.parse(job.updateJob(setup).options());

      KafkaOptions accepted =
          KafkaOptions.parse(job.updateJob(setup.setOption("accept_loss", "1")).options());

      assertThat(accepted.state().skippedRecords().ranges()).isEmpty();
      assertThat(accepted.correctionsDirectory()).isNotEqualTo(previous.correctionsDirectory());
      assertThat(KafkaOptions.parse(job.updateJob(setup).options()).correctionsDirectory())
          .isEqualTo(accepted.correctionsDirectory());
      Map<String, ByteString> offsets = Map.of("0", new PartitionPosition(5, 0).encode());
      try (SourceDriver driver =
          new SourceDriver(job.createSource(), SourceJob.SCHEMA, List.of("0"), offsets)) {
        driver.pollUntil("a new offset", 9, () -> !driver.getReader().getOffsets().equals(offsets));
        assertThat(PartitionPosition.decode(driver.getReader().getOffsets().get("0")).leaderEpoch())
            .isZero();
      }
    }
  }

  @Test
  void partitionThatWaitsForTheRegistryDelaysNoOther() throws Exception {
    topic.addPartitions(2);
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      registry.setFault(SchemaRegistryServer.Fault.UNAVAILABLE);
      setup
          .setOption("format", "avro")
          .setOption("schema_registry.url", registry.getUrl())
          .setOption("tombstones", "delete")
          .setOption("consumers", "1")
          .setOption("buffer_size", "1");
      topic.sendValues(0, List.of("\0\0\0\0\1\2\2"));
      try (SourceJob job = submitJob(EVERY_RECORD)) {
        SourceDriver driver = job.resumeJob();
        assertThat(driver.pollUntilError().message()).contains("schema registry");

        topic.sendRecords(List.of(topic.createRecord(1, "7", null)));
        assertThat(driver.pollRows(1).getLongs(0)).containsExactly(7L);

        registry.registerSchema(
            "events",
            "AVRO",
            """
            {"type": "record", "name": "Event",
             "fields": [{"name": "id", "type": "long"}, {"name": "v", "type": "long"}]}""");
        registry.setFault(SchemaRegistryServer.Fault.NONE);
        assertThat(driver.pollRows(2).getLongs(0)).containsExactly(7L, 1L);
      }
    }
  }

  @Test
  void partitionThatWaitsForItsDeadLettersDelaysNoOther() throws Exception {
    topic.addPartitions(2);
    topic.sendValues(
        0,
        IntStream.range(0, 20_010).mapToObj(id -> id % 2 == 0 ? "bad" : formatRow(1, 1)).toList());
    try (KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      setup
          .setOption("dead_letter_topic", letters.getName())
          .setOption("consumers", "1")
          .setOption("buffer_size", "1");
      try (SourceJob job = submitJob(EVERY_RECORD)) {
        SourceDriver driver = job.resumeJob().pollRows(10_000);

        topic.sendValues(1, List.of(formatRow(7, 1)));

        assertThat(driver.pollRows(10_001).getLongs(0).getLast()).isEqualTo(7L);
      }
    }
  }

  @Test
  void dropWritesEachPendingDeadLetterOnce() throws Exception {
    topic.sendValues(0, List.of("bad", formatRow(1, 1)));
    try (KafkaTopic letters = new KafkaTopic(cluster, 1);
        SourceJob job =
            new SourceJob(
                setup.setOption("dead_letter_topic", letters.getName()).resolveOptions(),
                EVERY_RECORD)) {
      job.resumeJob().pollRows(1);
      SourceState saved = job.getState(/* active= */ true, /* drained= */ true);

      new KafkaSourceFactory().writePendingOutput(saved);
      new KafkaSourceFactory().writePendingOutput(saved);

      assertThat(letters.readRecords()).map(ConsumerRecord::value).containsExactly("bad");
    }
  }

  @Test
  void deadLetterKeepsARecordThatRetentionRemovesBeforeItIsWritten() throws Exception {
    topic.sendValues(0, List.of("bad", formatRow(1, 1)));
    try (KafkaTopic letters = new KafkaTopic(cluster, 1);
        SourceJob job =
            new SourceJob(
                setup.setOption("dead_letter_topic", letters.getName()).resolveOptions(),
                EVERY_RECORD)) {
      job.resumeJob().pollRows(1);
      topic.deleteRecords(0, 1);

      new KafkaSourceFactory()
          .writePendingOutput(job.getState(/* active= */ true, /* drained= */ true));

      assertThat(letters.readRecords()).map(ConsumerRecord::value).containsExactly("bad");
    }
  }

  /** A worker calls the reader until it appends no row, and only then takes the offsets. */
  @Test
  void pollEndsAfterABoundedAmountOfInput() throws Exception {
    topic.sendValues(0, Collections.nCopies(40, formatRow(1, 1) + " ".repeat(500_000)));
    setup.setOption("buffer_size", "64MiB");
    try (SourceJob job = submitJob(EVERY_RECORD)) {
      SourceDriver driver = job.resumeJob();
      RowBatch rows = driver.pollRows(1).getRows();
      // The delay lets the fetcher queue all records. A shorter one cannot fail the test.
      Thread.sleep(1000);

      int previousCount;
      do {
        previousCount = rows.getRowCount();
        driver.getReader().pollRows(rows, 1000, 1 << 20);
      } while (rows.getRowCount() > previousCount);

      assertThat(rows.getRowCount()).isLessThan(20);
      assertThat(driver.pollRows(40).getLongs(0)).hasSize(40);
    }
  }

  private SourceJob submitJob(InputRequirement... requirements) throws IOException {
    return new SourceJob(setup.resolveOptions(), requirements);
  }

  /** Returns the first row's id, or else the first error. */
  private static String pollOutcome(SourceJob job) {
    SourceDriver driver = job.resumeJob();
    driver.pollUntil(
        "a row or an error",
        1,
        () -> !driver.getRows().isEmpty() || !driver.getReader().getErrors().isEmpty());
    return driver.getRows().isEmpty()
        ? driver.pollUntilError().message()
        : "first id " + driver.getLongs(0).getFirst();
  }

  private void sendRecord(String key, @Nullable String value) throws Exception {
    topic.sendRecords(List.of(topic.createRecord(0, key, value)));
  }

  /** Writes {@code values}, and waits until the cleaner has removed {@code removedOffset}. */
  private void overwriteKey(String key, long removedOffset, String... values) throws Exception {
    for (String value : values) {
      sendRecord(key, value);
    }
    topic.startSegment(Long.toString(100 + removedOffset), formatRow(100, 0));
    topic.waitForRemoval(removedOffset);
  }
}
