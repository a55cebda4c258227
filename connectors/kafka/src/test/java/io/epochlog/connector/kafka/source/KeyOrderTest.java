package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.FIXED_SPLIT_PER_KEY;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.client.connector.InputRequirement.LATEST_RECORD_PER_KEY;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.connector.kafka.source.fetch.ChunkQueue;
import io.epochlog.connector.kafka.source.fetch.Fetcher;
import io.epochlog.connector.kafka.source.fetch.MonotonicClock;
import io.epochlog.connector.kafka.source.gap.TombstoneHorizon;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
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
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every command after which a key's records could reach a sink out of order, with a real broker.
 */
class KeyOrderTest {
  private static final String CONFLICT = "also in another partition";

  private static KafkaCluster cluster;

  private final long startMillis = System.currentTimeMillis() - 600_000;
  private final KafkaSourceFactory factory = new KafkaSourceFactory();
  private final List<SourceJob> jobs = new ArrayList<>();
  private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic);

  KeyOrderTest() throws Exception {}

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    cluster =
        KafkaCluster.startNew(
            directory,
            KafkaCluster.Options.createForTests(
                List.of(),
                Map.of(
                    "log.cleaner.backoff.ms", "50", "log.cleaner.dedupe.buffer.size", "2097152")));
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
  void onlyAnEarlierEndDependsOnTheOffsets() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);

    assertThat(job.updateJob(setup.setOption("end_offsets", "5", "5")).dependsOnOffsets()).isTrue();
    assertThat(job.updateJob(setup.setOption("end_offsets", "6", "5")).dependsOnOffsets())
        .isFalse();
    assertThat(job.updateJob(setup.setOption("end_offsets", "7", "4")).dependsOnOffsets()).isTrue();
  }

  @Test
  void findsAReplayOfRecordsThatAJobSavedBeyondItsEnd() throws Exception {
    sendRow(0, 1, 1);
    sendRow(0, 1, 2);
    SourceJob job = submitJob(EVERY_RECORD);
    job.resumeJob().pollRows(2);
    SourceState saved = job.getState(/* active= */ false, /* drained= */ true);
    ConnectorOptions passed = saved.options().withOption("end_offsets", "1", "0");

    assertThat(
            factory.findReplayedInput(
                new SourceState(passed, saved.splits(), false, saved.schema(), true),
                setup.setOption("start_offsets", "1", "0").resolveOptions(),
                List.of("0", "1")))
        .isPresent();
  }

  @Test
  void versionedSinkStopsAtAGrowthIfTombstonesDelete() throws Exception {
    setup.setOption("tombstones", "delete");
    SourceJob job = submitJob(LATEST_RECORD_PER_KEY);
    topic.addPartitions(4);
    sendRow(0, 1, 1);

    assertThat(job.resumeJob().pollUntilError().message()).contains("set partitions: 4");
  }

  @Test
  void versionedSinkNeedsOrderOnlyForKeysThatHaveADelete() throws Exception {
    setup.setOption("tombstones", "delete");
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    SourceJob job = submitJob(LATEST_RECORD_PER_KEY);
    SourceJob other = submitJob(LATEST_RECORD_PER_KEY);
    assertThat(updateJob(other, setup.setOption("partitions", "2")).pendingWork()).isEmpty();
    topic.sendRecords(List.of(topic.createRecord(0, "1", null)));

    assertThat(updateJob(job, setup).options().getList("stage.end_offsets"))
        .containsExactly("1", "0");
    setup.setOption("partitions");
    assertThatThrownBy(() -> submitJob(LATEST_RECORD_PER_KEY)).hasMessageContaining(CONFLICT);
  }

  @Test
  void keyOrderOfSavedRowsIsProvenOnlyByACompleteScanOrAnEmptyHistory() throws Exception {
    SourceJob withoutHistory = submitJob(EVERY_RECORD);
    sendRow(0, 1, 1);
    SourceJob withHistory = submitJob(EVERY_RECORD);
    assertThat(findUnproven(withHistory, KEY_ORDER)).isEmpty();

    topic.deleteRecords(0, 1);
    assertThat(findUnproven(withHistory, KEY_ORDER)).containsExactly(KEY_ORDER);
    assertThat(findUnproven(withoutHistory, KEY_ORDER)).isEmpty();

    topic.addPartitions(3);
    assertThat(findUnproven(withoutHistory, KEY_ORDER)).containsExactly(KEY_ORDER);
  }

  @Test
  void keyOrderOfSeveralTopicsIsUnprovenOnceRecordsOrATopicAreGone() throws Exception {
    try (KafkaTopic retired = new KafkaTopic(cluster, 1)) {
      setup.setOption("topic").setOption("topics", topic.getName(), retired.getName());
      setup.setOption("end_offsets." + retired.getName(), "1");
      SourceJob job = submitJob(EVERY_RECORD);
      retired.sendValues(0, List.of(formatRow(1, 1)));
      assertThat(findUnproven(job, KEY_ORDER)).isEmpty();

      retired.deleteRecords(0, 1);
      assertThat(findUnproven(job, KEY_ORDER)).containsExactly(KEY_ORDER);
      retired.deleteTopic();
      assertThat(findUnproven(job, KEY_ORDER)).containsExactly(KEY_ORDER);
    }
  }

  @Test
  void repeatedCheckOfSavedRowsOmitsTheScanAndNoticesAGrowth() throws Exception {
    sendRow(0, 1, 1);
    SourceState state = getState(submitJob(EVERY_RECORD));
    Source source = createSource(state.options(), KEY_ORDER);
    assertThat(source.findUnprovenRequirements(Set.of(KEY_ORDER), state.splits())).isEmpty();
    // A second scan would be incomplete.
    topic.deleteRecords(0, 1);
    assertThat(source.findUnprovenRequirements(Set.of(KEY_ORDER), state.splits())).isEmpty();

    topic.addPartitions(3);

    assertThat(source.findUnprovenRequirements(Set.of(KEY_ORDER), state.splits()))
        .containsExactly(KEY_ORDER);
  }

  @Test
  void refusesAShardedSinkUntilTheJobHasSavedTheRecordsBeforeAGrowth() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRow(0, 1, 1);
    topic.addPartitions(3);
    updateJob(job, setup.setOption("partitions", "3"));

    assertThatThrownBy(() -> findUnproven(job, FIXED_SPLIT_PER_KEY))
        .hasMessageContaining("unread records");
    job.resumeJob().pollToEnd();
    assertThat(findUnproven(job, FIXED_SPLIT_PER_KEY)).isEmpty();
  }

  @Test
  void plansUnreadRecordsAgainWhenAllKeysNeedOrder() throws Exception {
    setup.setOption("tombstones", "delete");
    SourceJob job = submitJob(LATEST_RECORD_PER_KEY);
    topic.addPartitions(3);
    sendRow(0, 1, 1);
    sendRow(2, 1, 2);
    updateJob(job, setup.setOption("partitions", "3"));

    assertThat(
            updateJob(job, setup.setOption("partitioned_by_key", "true"))
                .options()
                .getList("stage.end_offsets"))
        .containsExactly("1", "0", "0");
  }

  @Test
  void findsATopicThatASecondJobListsAtAnotherIndex() {
    ConnectorOptions first = setup.setOption("topic").setOption("topics", "eu", "us").getOptions();

    assertThat(factory.findReorderedInput(first, first.withOption("topics", "eu"))).isEmpty();
    assertThat(factory.findReorderedInput(first, first.withOption("topics", "us", "eu")))
        .isPresent();
    assertThatThrownBy(
            () ->
                new TopicSet(List.of("asia", "us", "eu"))
                    .checkUpdate(new TopicSet(List.of("asia", "eu", "us"))))
        .hasMessageContaining("keep that order");
  }

  @Test
  void keyOrderIsUnprovenIfAKeyMovedAfterTheSubmission() throws Exception {
    sendRow(0, 1, 1);
    SourceJob job = submitJob(EVERY_RECORD);
    sendRow(1, 1, 2);

    assertThat(findUnproven(job, KEY_ORDER)).containsExactly(KEY_ORDER);
  }

  @Test
  void everyRecordIsUnprovenAfterAnUpsertHasPassedCleanedRecords() throws Exception {
    topic.recreateTopic(1);
    topic.enableCompaction(Duration.ofDays(1));
    SourceJob job = submitJob(LATEST_RECORD_PER_KEY);
    assertThat(findUnproven(job, EVERY_RECORD)).isEmpty();
    topic.sendRecords(
        List.of(
            topic.createRecord(0, "1", formatRow(1, 1)),
            topic.createRecord(0, "1", formatRow(1, 2))));
    topic.startSegment("2", formatRow(2, 1));
    topic.waitForRemoval(0);
    job.resumeJob().pollRows(2);

    assertThat(findUnproven(job, EVERY_RECORD)).containsExactly(EVERY_RECORD);
  }

  @Test
  void savesTheControllersTimeIfTheWorkersClockIsAhead() throws Exception {
    topic.enableCompaction(Duration.ofDays(1));
    KafkaOptions options = KafkaOptions.parse(setup.resolveOptions());
    Fetcher fetcher =
        new Fetcher(
            new TopicGuard(options, Set.of(LATEST_RECORD_PER_KEY)),
            new MonotonicClock(() -> System.currentTimeMillis() + Duration.ofHours(1).toMillis()));
    ChunkQueue queue = fetcher.openQueue(0, options.getStartPosition(0), () -> {});
    try {
      TombstoneHorizon horizon =
          await("a horizon")
              .atMost(Duration.ofSeconds(60))
              .until(() -> queue.getFetchPosition().horizon(), Objects::nonNull);

      assertThat(requireNonNull(horizon).startMillis())
          .isBetween(startMillis, System.currentTimeMillis() + 60_000);
    } finally {
      fetcher.closeQueue(queue);
    }
  }

  @Test
  void checksTheKeysOfAJobThatWasStoredWithoutABaseline() throws Exception {
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    ConnectorOptions stored =
        setup
            .getOptions()
            .withDefaults(
                setup.resolveOptions(), List.of("topic_id", "start_offsets", "start_epochs"));

    assertThatThrownBy(createSource(stored, KEY_ORDER)::checkInput).hasMessageContaining(CONFLICT);
  }

  @Test
  void checksTheHistoryAgainWhenAnOptionOrAColumnMakesItValid() throws Exception {
    for (int partition = 0; partition < 2; partition++) {
      topic.sendValues(partition, List.of("{\"id\": 1, \"v\": 1, \"extra\": 1}"));
    }
    SourceJob job = submitJob(KEY_ORDER);
    List<Column> columns = new ArrayList<>(SourceJob.SCHEMA.columns());
    columns.add(new Column("extra", ColumnType.INT64));
    Source widened =
        factory.createSource(
            getState(job).options(), new Schema(columns, List.of("id")), 16, Set.of(KEY_ORDER));

    assertThatThrownBy(widened::checkAddedColumns).hasMessageContaining(CONFLICT);
    assertThatThrownBy(() -> updateJob(job, setup.setOption("ignore_fields", "extra")))
        .hasMessageContaining(CONFLICT);
  }

  @Test
  void laterEndPutsABarrierAfterAHistoryThatTheFormerEndDivided() throws Exception {
    sendRow(0, 1, 1);
    sendRow(0, 2, 1);
    setup.setOption("end_offsets", "1", "0");
    SourceJob job = submitJob(KEY_ORDER);
    job.resumeJob().pollToEnd();
    sendRow(1, 2, 2);

    assertThat(getBarrier(updateJob(job, setup.setOption("end_offsets"))))
        .containsExactly("2", "0");
  }

  @Test
  void removingALatestEndAddsABarrierAlthoughTheTopicWasLive() throws Exception {
    sendRow(0, 1, 1);
    ConnectorOptions resolved = setup.setOption("end", "latest").resolveOptions();
    sendRow(0, 2, 1);
    jobs.add(new SourceJob(resolved.withOption("baseline.end_offsets", "2", "0"), KEY_ORDER));
    sendRow(1, 1, 2);

    assertThat(getBarrier(updateJob(jobs.getLast(), setup.setOption("end"))))
        .containsExactly("2", "0");
  }

  @Test
  void acceptedLossKeepsThePendingBarrier() throws Exception {
    sendRow(0, 9, 1);
    sendRow(0, 1, 1);
    SourceJob job = submitJob(KEY_ORDER);
    sendRow(1, 1, 2);
    topic.deleteRecords(0, 1);

    assertThat(getBarrier(updateJob(job, setup.setOption("accept_loss", "1"))))
        .containsExactly("2", "0");
  }

  @Test
  void removingPartitionsDuringTheStagesChecksTheHistory() throws Exception {
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    setup.setOption("partitions", "2");
    SourceJob job = submitJob(KEY_ORDER);

    assertThatThrownBy(() -> updateJob(job, setup.setOption("partitions")))
        .hasMessageContainingAll(CONFLICT, "partitions: 2");
  }

  @Test
  void ordersAKeyByItsOwnTimestampsBehindALaterOneOfAnotherKey() throws Exception {
    setup.setOption("trust_timestamps", "true");
    SourceJob job = submitJob(KEY_ORDER);
    topic.addPartitions(3);
    sendRow(0, 9, 60_000);
    sendRow(0, 1, 1);
    sendRow(2, 1, 2);

    assertThat(
            updateJob(job, setup.setOption("partitions", "3"))
                .options()
                .getList("stage.end_offsets"))
        .containsExactly("2", "0", "0");
  }

  @Test
  void refusesTimestampsThatContradictTheOffsetsEvenIfTheyAreTrusted() throws Exception {
    setup.setOption("trust_timestamps", "true");
    SourceJob job = submitJob(KEY_ORDER);
    sendRow(0, 1, 4);
    sendRow(0, 2, 1);
    sendRow(1, 2, 3);
    sendRow(1, 1, 2);

    assertThatThrownBy(() -> updateJob(job, setup.setOption("partitions", "2")))
        .hasMessageContaining("contradict the order of the offsets");
  }

  @Test
  void refusesALaterStageBeforeItReleasesTheFirstEvenWithABacklog() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    topic.addPartitions(3);
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    sendRow(2, 1, 2);

    assertThatThrownBy(
            () -> job.updateJob(setup.setOption("partitions", "3"), /* drained= */ false))
        .hasMessageContaining("do not show their order");
  }

  @Test
  void checksTheRecordsBehindAnOpenTransaction() throws Exception {
    KafkaProducer<String, String> producer = topic.createProducer();
    producer.beginTransaction();
    producer.send(topic.createRecord(0, "9", formatRow(9, 1))).get();
    sendRow(0, 1, 1);
    assertThat(setup.resolveOptions().getList(SourceFactory.ORDER_BARRIER_KEY))
        .containsExactly("2", "0");
    sendRow(1, 1, 2);

    assertThatThrownBy(() -> submitJob(KEY_ORDER)).hasMessageContaining(CONFLICT);
  }

  @Test
  void checksAnAddedTopicAgainstRecordsThatFollowTheSubmission() throws Exception {
    sendRow(0, 2, 1);
    SourceJob job = submitJob(KEY_ORDER);
    sendRow(1, 2, 2);
    sendRow(0, 1, 1);
    try (KafkaTopic added = new KafkaTopic(cluster, 1)) {
      setup.setOption("topic").setOption("topics", topic.getName(), added.getName());
      ConnectorOptions previous = getState(job).options();
      updateJob(job, setup);
      added.sendValues(0, List.of(formatRow(1, 2)));

      assertThatThrownBy(() -> job.createSource().checkUpdatedInput(previous))
          .hasMessageContaining("keep each key in one topic");
    }
  }

  @Test
  void checksTheKeysOfARecreatedTopic() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    topic.recreateTopic(2);
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    SourceState state = getState(job);
    ConnectorOptions accepted =
        factory.resolveUpdate(state, setup.setOption("accept_loss", "1").getOptions()).options();

    assertThatThrownBy(() -> createSource(accepted, KEY_ORDER).checkUpdatedInput(state.options()))
        .hasMessageContaining(CONFLICT);
    assertThat(
            updateJob(job, setup.setOption("partitions", "2"))
                .options()
                .getList("stage.end_offsets"))
        .containsExactly("1", "0");
  }

  @Test
  void checksBothKeysOfAKeyChange() throws Exception {
    setup.setOption("envelope", "debezium").setOption("debezium.full_before", "true");
    String update = "{\"op\": \"u\", \"before\": %s, \"after\": %s}";
    topic.sendValues(0, List.of(update.formatted(formatRow(1, 1), formatRow(2, 1))));
    topic.sendValues(1, List.of(update.formatted(formatRow(3, 1), formatRow(1, 2))));

    assertThatThrownBy(() -> submitJob(KEY_ORDER)).hasMessageContaining(CONFLICT);
  }

  @Test
  void refusesAShardedSinkForATopicThatGrewTwice() throws Exception {
    sendPartitionedRows(0);
    topic.addPartitions(3);
    sendPartitionedRows(1000);
    topic.addPartitions(5);

    assertThatThrownBy(() -> submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY))
        .hasMessageContaining("for 3 partitions, and the topic has 5");
  }

  @Test
  void stopsAShardedSinkAtAKeyThatMovesIntoAPartitionThatWasEmpty() throws Exception {
    sendRow(0, 1, 1);
    topic.addPartitions(3);
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    sendRow(2, 2, 2);
    SourceDriver driver = job.resumeJob().pollRows(2);
    sendRow(2, 1, 3);

    assertThat(driver.pollUntilError().message()).contains("a key in two partitions");
    assertThat(driver.getLongs(0)).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void expectedFailureKeyMovesForAShardedSinkUnderACustomPartitioner() throws Exception {
    sendRow(0, 1, 1);
    topic.addPartitions(3);
    sendRow(2, 2, 1);
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    sendRow(2, 1, 2);

    assertKeyMovesWithoutABarrier(job);
  }

  @Test
  void expectedFailureProducersTimestampsMisorderAKey() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    topic.sendRecords(
        List.of(new ProducerRecord<>(topic.getName(), 0, startMillis + 9, null, formatRow(1, 1))));
    topic.addPartitions(3);
    sendRow(1, 1, 2);
    updateJob(job, setup.setOption("partitions", "3"));
    List<Long> firstStage = job.resumeJob().pollRows(1).getLongs(1);

    ExpectedFailure.assertFailsWith("[2L]", () -> assertThat(firstStage).containsExactly(1L));
  }

  /** The job has three unread records, and two of them have one key, in two partitions. */
  private static void assertKeyMovesWithoutABarrier(SourceJob job) {
    SourceDriver driver = job.resumeJob();
    driver.pollUntil(
        "all rows or a stop",
        3,
        () -> driver.getRows().getRowCount() == 3 || !driver.getReader().getErrors().isEmpty());
    ExpectedFailure.assertFailsWith(
        "[1L, 1L, 2L]",
        () -> assertThat(driver.getLongs(0).stream().sorted().toList()).doesNotHaveDuplicates());
  }

  private SourceJob submitJob(InputRequirement... requirements) throws IOException {
    jobs.add(new SourceJob(setup.resolveOptions(), requirements));
    return jobs.getLast();
  }

  private Source createSource(ConnectorOptions options, InputRequirement requirement) {
    return factory.createSource(options, SourceJob.SCHEMA, 16, Set.of(requirement));
  }

  private Set<InputRequirement> findUnproven(SourceJob job, InputRequirement gained)
      throws IOException {
    SourceState state = getState(job);
    return createSource(state.options(), gained)
        .findUnprovenRequirements(Set.of(gained), state.splits());
  }

  private static SourceState getState(SourceJob job) {
    return job.getState(/* active= */ true, /* drained= */ true);
  }

  private static SourceUpdate updateJob(SourceJob job, SourceSetup setup) throws IOException {
    ConnectorOptions previous = getState(job).options();
    SourceUpdate update = job.updateJob(setup);
    job.createSource().checkUpdatedInput(previous);
    return update;
  }

  private static List<String> getBarrier(SourceUpdate update) {
    return update.options().getList(SourceFactory.ORDER_BARRIER_KEY);
  }

  /** Writes a record whose timestamp rises with {@code version}. */
  private void sendRow(int partition, long id, long version) throws Exception {
    topic.sendRecords(
        List.of(
            new ProducerRecord<>(
                topic.getName(), partition, startMillis + version, null, formatRow(id, version))));
  }

  /** Writes 300 keys with the default partitioner. */
  private void sendPartitionedRows(long firstId) throws Exception {
    topic.sendRecords(
        LongStream.range(firstId, firstId + 300)
            .mapToObj(
                id -> new ProducerRecord<>(topic.getName(), Long.toString(id), formatRow(id, 1)))
            .toList());
  }
}
