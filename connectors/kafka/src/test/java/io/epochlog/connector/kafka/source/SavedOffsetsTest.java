package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.LATEST_RECORD_PER_KEY;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceState;
import io.epochlog.connector.kafka.sink.KafkaSinkFactory;
import io.epochlog.connector.kafka.source.fetch.ChunkQueue;
import io.epochlog.connector.kafka.source.fetch.Fetcher;
import io.epochlog.connector.kafka.source.fetch.MonotonicClock;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.TombstoneHorizon;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.connector.kafka.source.topic.TopicSet;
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
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands of a job check about its saved offsets, with a real broker. */
@Tag("server")
class SavedOffsetsTest {

  private static KafkaCluster cluster;

  private final long startMillis = System.currentTimeMillis() - 600_000;
  private final KafkaSourceFactory factory = new KafkaSourceFactory();
  private final List<SourceJob> jobs = new ArrayList<>();
  private final KafkaTopic topic = new KafkaTopic(cluster, 2);
  private final SourceSetup setup = new SourceSetup(topic);

  SavedOffsetsTest() throws Exception {}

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
  void reportsMovedKeysAfterAPartitionIncreaseThatNoBarrierNeedFollow() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);
    assertThat(job.createSource().mayHaveMovedKeys(getState(job).splits())).isFalse();

    topic.addPartitions(3);
    job.setOffset(2, ByteString.EMPTY);

    assertThat(job.createSource().mayHaveMovedKeys(getState(job).splits())).isTrue();
  }

  /** The producer places key 4 by its remainder, which the increase changes from 0 to 1. */
  @Test
  void reportsMovedKeysAfterTheUpdateOfAnIncreaseOnlyIfALaterRecordIsMisplaced() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);
    topic.sendValues(0, List.of(SourceJob.formatRow(4, 1)));
    topic.addPartitions(3);
    topic.sendValues(1, List.of(SourceJob.formatRow(4, 2)));
    job.resumeJob().pollRows(2);

    assertThat(job.updateJob(setup.setOption("partitions", "3")).hasMovedKeys()).isTrue();
    topic.sendValues(1, List.of(SourceJob.formatRow(4, 3)));
    job.resumeJob().pollRows(1);
    assertThat(job.createSource().mayHaveMovedKeys(getState(job).splits())).isFalse();

    topic.sendValues(0, List.of(SourceJob.formatRow(4, 4)));
    job.resumeJob().pollRows(1);
    assertThat(job.createSource().mayHaveMovedKeys(getState(job).splits())).isTrue();
  }

  @Test
  void identifiesATopicWithoutAnEndAsAKafkaSinkDoes() throws Exception {
    Set<String> targets =
        new KafkaSinkFactory().identifyTargets(setup.getOptions(), SourceJob.SCHEMA);

    assertThat(factory.identifyUnboundedInputs(setup.resolveOptions()))
        .isNotEmpty()
        .isEqualTo(targets);
    assertThat(factory.identifyUnboundedInputs(setup.setOption("end", "latest").resolveOptions()))
        .isEmpty();
  }

  @Test
  void versionedSinkStopsAtAPartitionIncreaseIfTombstonesDelete() throws Exception {
    setup.setOption("tombstones", "delete");
    SourceJob job = submitJob(LATEST_RECORD_PER_KEY);
    topic.addPartitions(4);
    sendRow(0, 1, 1);

    assertThat(job.resumeJob().pollUntilError().message()).contains("set partitions: 4");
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
  void everyRecordIsUnprovenAfterAnUpsertHasPassedCleanedRecords() throws Exception {
    topic.recreateTopic(1);
    setup.takeKeyFromRecordKey();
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
    KafkaOptions options = KafkaOptions.parse(setup.takeKeyFromRecordKey().resolveOptions());
    Fetcher fetcher =
        new Fetcher(
            new TopicGuard(options, Set.of(LATEST_RECORD_PER_KEY), SourceJob.SCHEMA),
            new MonotonicClock(() -> System.currentTimeMillis() + Duration.ofHours(1).toMillis()));
    ChunkQueue queue = fetcher.openQueue(0, options.state().getStartPosition(0), () -> {});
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
  void savesATransactionWhoseMarkerIsNotFetchedWithTheOffset() throws Exception {
    setup.setOption("properties.max.partition.fetch.bytes", "1");
    KafkaProducer<String, String> first = topic.createProducer();
    KafkaProducer<String, String> second = topic.createProducer();
    for (KafkaProducer<String, String> producer : List.of(first, second)) {
      producer.beginTransaction();
      producer.send(topic.createRecord(0, null, formatRow(1, 1))).get();
    }
    // The open second transaction hides this marker.
    first.commitTransaction();
    SourceDriver driver = submitJob(EVERY_RECORD).resumeJob().pollRows(1);

    assertThat(readOpenTransactions(driver))
        .extracting(OpenTransaction::firstOffset)
        .containsExactly(0L);
    second.commitTransaction();
    driver.pollUntil("both markers", 2, () -> readOpenTransactions(driver).isEmpty());
  }

  @Test
  void forgetsAnOpenTransactionWhoseMarkerAnAcceptedLossIncludes() throws Exception {
    KafkaProducer<String, String> first = topic.createProducer();
    KafkaProducer<String, String> second = topic.createProducer();
    try (SourceJob job = new SourceJob(setup.resolveOptions(), EVERY_RECORD)) {
      for (KafkaProducer<String, String> producer : List.of(first, second)) {
        producer.beginTransaction();
        producer.send(topic.createRecord(0, null, formatRow(1, 1))).get();
      }
      first.commitTransaction();
      assertThat(readOpenTransactions(job.resumeJob().pollRows(1))).hasSize(1);
      job.close();
      second.commitTransaction();
      first.beginTransaction();
      long offset = first.send(topic.createRecord(0, null, formatRow(2, 1))).get().offset();
      first.commitTransaction();
      topic.deleteRecords(0, offset);

      job.updateJob(setup.setOption("accept_loss", "1"));

      assertThat(job.resumeJob().pollRows(1).getLongs(0)).containsExactly(2L);
    }
  }

  private static List<OpenTransaction> readOpenTransactions(SourceDriver driver) {
    return new PartitionHistory(Objects.requireNonNull(driver.getReader().getOffsets().get("0")))
        .getOpenTransactions();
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

  /** Writes a record whose timestamp rises with {@code version}. */
  private void sendRow(int partition, long id, long version) throws Exception {
    topic.sendRecords(
        List.of(
            new ProducerRecord<>(
                topic.getName(), partition, startMillis + version, null, formatRow(id, version))));
  }
}
