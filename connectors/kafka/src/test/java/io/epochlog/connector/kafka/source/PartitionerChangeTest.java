package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a standard partitioner's hash shows about keys that move, with a real broker. */
class PartitionerChangeTest {
  private static final int KEY_COUNT = 200;
  private static final String MOVED_KEY = "has a key in two partitions";

  @AutoClose private static KafkaCluster cluster;
  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);

  private final long startMillis = System.currentTimeMillis() - 600_000;
  private final SourceSetup setup = new SourceSetup(topic);
  private final List<SourceJob> jobs = new ArrayList<>();

  PartitionerChangeTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @AfterEach
  void closeJobs() {
    jobs.forEach(SourceJob::close);
  }

  /** The second round needs a new plan although {@code partitions} keeps its value. */
  @Test
  void stopsBeforeAKeyThatLeavesItsPartitionUntilAnUpdateAddsABarrier() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    for (int round = 0; round < 2; round++) {
      long firstId = round * 1000L;
      sendRows(firstId, KEY_COUNT, 1, id -> hashKey(id, 2));
      job.resumeJob().pollRows(KEY_COUNT);
      SourceDriver driver = job.resumeJob();
      sendRows(firstId, 1, 2, id -> 1 - hashKey(id, 2));

      assertThat(driver.pollUntilError().message()).contains(MOVED_KEY, "partitions: 2");
      assertThat(driver.getLongs(0)).isEmpty();
      assertThat(job.resumeJob().pollUntilError().message()).contains(MOVED_KEY);

      assertThat(job.updateJob(setup.setOption("partitions", "2")).orderBarrier()).isTrue();
      assertThat(job.resumeJob().pollToEnd().getLongs(1)).containsExactly(2L);
      job.finishWatch();
    }
  }

  @Test
  void passesTheOtherKeysOfAProducerWithAnotherPartitioner() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRows(0, KEY_COUNT, 1, id -> hashKey(id, 2));
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    sendRows(KEY_COUNT, KEY_COUNT, 1, id -> 1 - hashKey(id, 2));

    assertThat(driver.pollRows(2 * KEY_COUNT).getReader().getErrors()).isEmpty();

    // The mismatch has started a watch, which also covers later records.
    sendRows(0, 1, 2, id -> 1 - hashKey(id, 2));
    assertThat(driver.pollUntilError().message()).contains(MOVED_KEY);
    assertThat(driver.getLongs(1)).containsOnly(1L);
  }

  @Test
  void watchCoversAKeyThatIsOlderThanTheFirstRecordOfTheMismatchingPartition() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    int formerPartition = hashKey(KEY_COUNT, 2);
    sendRows(KEY_COUNT, 1, 1, _ -> formerPartition);
    sendRows(0, KEY_COUNT, 2, id -> hashKey(id, 2));
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT + 1);
    sendRows(KEY_COUNT, 1, 3, _ -> 1 - formerPartition);

    pollUntilRowsOrError(driver, KEY_COUNT + 2);
    assertThat(driver.getLongs(1)).doesNotContain(3L);
    assertThat(driver.pollUntilError().message()).contains(MOVED_KEY);
  }

  @Test
  void watchCoversAnOlderKeyIfThePartitionWasLearnedAfterARestart() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    int formerPartition = hashKey(KEY_COUNT, 2);
    sendRows(KEY_COUNT, 1, 1, _ -> formerPartition);
    sendRows(0, 8, 2, id -> hashKey(id, 2));
    job.resumeJob().pollRows(9);
    sendRows(0, KEY_COUNT, 2, id -> hashKey(id, 2));
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    sendRows(KEY_COUNT, 1, 3, _ -> 1 - formerPartition);

    pollUntilRowsOrError(driver, KEY_COUNT + 1);
    assertThat(driver.getLongs(1)).doesNotContain(3L);
    assertThat(driver.pollUntilError().message()).contains(MOVED_KEY);
  }

  @Test
  void watchOfAMismatchSurvivesARestart() throws Exception {
    SourceJob job = submitAndMisplaceKey();
    sendRows(KEY_COUNT, 1, 2, id -> hashKey(id, 2));

    SourceDriver driver = job.resumeJob();
    assertThat(driver.pollUntilError().message()).contains(MOVED_KEY);
    assertThat(driver.getLongs(0)).isEmpty();
  }

  @Test
  void workerWithoutAMismatchHoldsAKeyThatMovesIntoItsPartition() throws Exception {
    SourceJob job = submitAndMisplaceKey();
    sendRows(KEY_COUNT, 1, 2, id -> hashKey(id, 2));

    SourceDriver driver = pollUntilRowsOrError(job.resumeSplit(hashKey(KEY_COUNT, 2)), 1);

    ExpectedFailure.assertFailsWith(
        "but found", () -> assertThat(driver.getLongs(1)).doesNotContain(2L));
  }

  @Test
  void refusesTheUpdateIfAnotherWorkerHasSavedTheMovedKey() throws Exception {
    SourceJob job = submitAndMisplaceKey();
    sendRows(KEY_COUNT, 1, 2, id -> hashKey(id, 2));
    job.resumeSplit(hashKey(KEY_COUNT, 2)).pollRows(1);
    sendRows(KEY_COUNT + 1, 1, 3, _ -> 1 - hashKey(KEY_COUNT, 2));
    job.resumeJob().pollUntilError();

    assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "2")))
        .hasMessageContainingAll("has saved both", "accept_loss: 1");
    job.updateJob(setup.setOption("accept_loss", "1"));
    assertThat(job.resumeJob().pollToEnd().getLongs(1)).containsExactly(3L);
  }

  /** With the version 0, the later records have older timestamps than the moves. */
  @ParameterizedTest
  @ValueSource(longs = {3, 0})
  void passesAMismatchAlthoughKeysHaveMovedBeforeASinkNeededKeyOrder(long laterVersion)
      throws Exception {
    SourceJob job = submitAndMoveKeys();
    job.addSinkAtLatest(KEY_ORDER);
    job.updateJob(setup.setOption("accept_loss", "1"));
    sendRows(0, KEY_COUNT, laterVersion, id -> hashKey(id, 2));
    SourceDriver driver = readMismatch(job);
    assertThat(driver.getReader().getErrors()).isEmpty();

    sendRows(0, 1, 5, id -> 1 - hashKey(id, 2));
    assertThat(driver.pollUntilError().message()).contains(MOVED_KEY);
  }

  @Test
  void passesAMismatchIfKeysHaveMovedBeforeTheBacklogOfALateSink() throws Exception {
    SourceJob job = submitAndMoveKeys();
    job.addSinkAtBacklog(KEY_ORDER);
    sendRows(0, KEY_COUNT, 3, id -> hashKey(id, 2));
    SourceDriver driver = readMismatch(job);

    ExpectedFailure.assertFailsWith(
        MOVED_KEY, () -> assertThat(driver.getReader().getErrors()).isEmpty());
  }

  @Test
  void watchCoversKeysFromBeforeASecondSink() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRows(0, KEY_COUNT, 1, id -> hashKey(id, 2));
    job.resumeJob().pollRows(KEY_COUNT);
    job.addSinkAtLatest(EVERY_RECORD);
    sendRows(0, 1, 2, id -> 1 - hashKey(id, 2));

    assertThat(job.resumeJob().pollUntilError().message()).contains(MOVED_KEY);
  }

  @Test
  void watchOfALateSinkCoversTheFirstKeysOfARecreatedTopic() throws Exception {
    SourceJob job = submitAndMoveKeys();
    job.addSinkAtLatest(KEY_ORDER);
    topic.recreateTopic(2);
    job.updateJob(setup.setOption("accept_loss", "1"));
    sendRows(0, KEY_COUNT, 3, id -> hashKey(id, 2));
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    sendRows(0, 1, 4, id -> 1 - hashKey(id, 2));

    assertThat(driver.pollUntilError().message()).contains(MOVED_KEY);
  }

  /** Returns a job without key order that has saved each key from both partitions. */
  private SourceJob submitAndMoveKeys() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);
    sendRows(0, KEY_COUNT, 1, id -> 1 - hashKey(id, 2));
    sendRows(0, KEY_COUNT, 2, id -> hashKey(id, 2));
    job.resumeJob().pollRows(2 * KEY_COUNT);
    job.close();
    return job;
  }

  /** Reads {@link #KEY_COUNT} rows, and then a new key from the wrong partition. */
  private SourceDriver readMismatch(SourceJob job) throws Exception {
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    sendRows(KEY_COUNT, 1, 4, id -> 1 - hashKey(id, 2));
    return pollUntilRowsOrError(driver, KEY_COUNT + 1);
  }

  @Test
  void recreatedTopicEndsTheStop() throws Exception {
    SourceJob job = submitAndMisplaceKey();
    sendRows(KEY_COUNT, 1, 2, id -> hashKey(id, 2));
    job.resumeJob().pollUntilError();
    topic.recreateTopic(2);
    job.updateJob(setup.setOption("accept_loss", "1"));
    sendRows(0, 1, 3, id -> hashKey(id, 2));

    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(3L);
  }

  /** Format version 2 has stored no offsets of a growth's last barrier. */
  @Test
  void passesAMismatchWithAnOldTimestampAfterAGrowthOfFormatVersion2() throws Exception {
    ConnectorOptions stored = setup.resolveOptions().withOption("partitions", "3");
    sendRows(0, KEY_COUNT, 1, id -> hashKey(id, 2));
    topic.addPartitions(3);
    jobs.add(new SourceJob(stored, KEY_ORDER));
    SourceDriver driver = jobs.getLast().resumeJob().pollRows(KEY_COUNT);
    sendRows(0, KEY_COUNT, 2, id -> hashKey(id, 3));
    driver.pollRows(2 * KEY_COUNT);
    sendRows(KEY_COUNT, 1, 0, id -> (hashKey(id, 3) + 1) % 3);

    assertThat(driver.pollRows(2 * KEY_COUNT + 1).getReader().getErrors()).isEmpty();
  }

  @Test
  void passesAMovedKeyIfNoSinkNeedsKeyOrder() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);
    sendRows(0, KEY_COUNT, 1, id -> hashKey(id, 2));
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    sendRows(0, KEY_COUNT, 2, id -> 1 - hashKey(id, 2));

    assertThat(driver.pollRows(2 * KEY_COUNT).getReader().getErrors()).isEmpty();
  }

  @Test
  void passesAKeyWhoseFormerPartitionPrecedesTheBarrierOfTheHistory() throws Exception {
    sendRows(0, KEY_COUNT, 1, id -> hashKey(id, 2));
    SourceJob job = submitJob(KEY_ORDER);
    job.resumeJob().pollToEnd();
    sendRows(0, KEY_COUNT, 2, id -> 1 - hashKey(id, 2));

    assertThat(job.resumeJob().pollRows(KEY_COUNT).getLongs(1)).hasSize(KEY_COUNT);
  }

  /** The keys move from partition 1 to 0, so neither their number nor their age tells the order. */
  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void ordersByThePartitionerOnRequestIfTheTimestampsDisagree(long skewMillis) throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    long movedId =
        LongStream.iterate(KEY_COUNT, id -> id + 1)
            .filter(id -> hashKey(id, 2) == 1 && hashKey(id, 3) == 0)
            .findFirst()
            .orElseThrow();
    topic.sendRecords(List.of(createRecord(1, 2 + skewMillis, movedId, 1)));
    topic.addPartitions(3);
    sendRows(movedId, 1, 2, _ -> 0);
    sendRows(0, KEY_COUNT, 2, id -> hashKey(id, 3));

    assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "3")))
        .hasMessageContainingAll("trust_timestamps: true", "trust_partitioner: true");
    assertThat(planFirstStage(job, "trust_partitioner").getFirst()).isEqualTo("0");
  }

  @Test
  void ordersEqualTimestampsByThePartitionerIfTheyAreTrusted() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    long movedId = LongStream.range(0, 100).filter(id -> hashKey(id, 3) == 0).max().orElseThrow();
    sendRows(movedId, 1, 1, _ -> 1);
    topic.addPartitions(3);
    sendRows(movedId, KEY_COUNT, 1, id -> hashKey(id, 3));

    assertThat(planFirstStage(job, "trust_timestamps").getFirst()).isEqualTo("0");
  }

  @Test
  void needsNoOptionIfTimestampsAndPartitionerAgree() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRows(0, KEY_COUNT, 1, id -> hashKey(id, 2));
    topic.addPartitions(3);
    sendRows(0, KEY_COUNT, 2, id -> hashKey(id, 3));

    assertThat(job.updateJob(setup.setOption("partitions", "3")).pendingWork()).isNotEmpty();
  }

  @Test
  void refusesToTrustAnUnknownPartitioner() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRows(0, KEY_COUNT, 1, id -> (int) id % 2);
    topic.addPartitions(3);
    sendRows(0, KEY_COUNT, 2, id -> (int) id % 3);

    assertThatThrownBy(() -> planFirstStage(job, "trust_partitioner"))
        .hasMessageContaining("no single standard partitioner");
    assertThat(job.updateJob(setup.setOption("trust_partitioner")).pendingWork()).isNotEmpty();
  }

  @Test
  void namesEqualTimestampsAsTheCauseOfARefusal() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRows(0, KEY_COUNT, 9, id -> hashKey(id, 2));
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    long movedId = LongStream.range(0, 100).filter(id -> hashKey(id, 2) == 1).max().orElseThrow();
    sendRows(movedId, 1, 9, _ -> 0);
    driver.pollUntilError();

    assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "2")))
        .hasMessageContainingAll("Their timestamps are equal", "trust_timestamps");
  }

  /** Returns a job that has saved the key {@link #KEY_COUNT} from the wrong partition. */
  private SourceJob submitAndMisplaceKey() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRows(0, KEY_COUNT, 1, id -> hashKey(id, 2));
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    sendRows(KEY_COUNT, 1, 1, id -> 1 - hashKey(id, 2));
    driver.pollRows(KEY_COUNT + 1);
    job.close();
    return job;
  }

  private List<String> planFirstStage(SourceJob job, String trustKey) throws IOException {
    return job.updateJob(setup.setOption("partitions", "3").setOption(trustKey, "true"))
        .options()
        .getList("stage.end_offsets");
  }

  private SourceJob submitJob(InputRequirement requirement) throws IOException {
    jobs.add(new SourceJob(setup.resolveOptions(), requirement));
    return jobs.getLast();
  }

  private static SourceDriver pollUntilRowsOrError(SourceDriver driver, int rowCount) {
    return driver.pollUntil(
        "the rows or a stop",
        rowCount,
        () ->
            driver.getRows().getRowCount() >= rowCount
                || !driver.getReader().getErrors().isEmpty());
  }

  private static int hashKey(long id, int partitionCount) {
    return Utils.toPositive(Utils.murmur2(Long.toString(id).getBytes(UTF_8))) % partitionCount;
  }

  /** Writes records whose timestamps rise with {@code version}. */
  private void sendRows(long firstId, int keyCount, long version, LongToIntFunction partitioner)
      throws Exception {
    topic.sendRecords(
        LongStream.range(firstId, firstId + keyCount)
            .mapToObj(id -> createRecord(partitioner.applyAsInt(id), version, id, version))
            .toList());
  }

  private ProducerRecord<String, String> createRecord(
      int partition, long elapsedMillis, long id, long version) {
    return new ProducerRecord<>(
        topic.getName(),
        partition,
        startMillis + elapsedMillis,
        Long.toString(id),
        formatRow(id, version));
  }
}
