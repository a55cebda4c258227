package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.FIXED_SPLIT_PER_KEY;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.keyorder.HistoryEnd;
import io.epochlog.connector.kafka.source.keyorder.MisplacedKeys;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The source's check of key order, and partition increases, with a real broker. */
@Tag("server")
class KeyPlacementTest {
  private static final int KEY_COUNT = 100;
  private static final String MISPLACED = "no known partitioner places";

  @AutoClose private static KafkaCluster cluster;

  private final List<SourceJob> jobs = new ArrayList<>();
  private final KafkaTopic topic = new KafkaTopic(cluster, 4);
  private final SourceSetup setup = new SourceSetup(topic);

  KeyPlacementTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @AfterEach
  void closeClients() {
    jobs.forEach(SourceJob::close);
    topic.close();
  }

  @Test
  void choosesTheSourceCheckOnlyIfAKnownPartitionerPlacesTheExistingRecords() throws Exception {
    assertThat(checksPlacement(submitJob(KEY_ORDER))).as("empty topic").isFalse();
    sendVersion(1);
    assertThat(checksPlacement(submitJob(KEY_ORDER))).isTrue();
    setup.setOption("start", "latest");
    assertThat(checksPlacement(submitJob(KEY_ORDER))).as("start: latest").isTrue();
    sendMisplacedRow(7, 2);
    assertThat(checksPlacement(submitJob(KEY_ORDER))).as("custom partitioner").isFalse();
  }

  @Test
  void stopsBeforeAMovedKeyUntilTheSinksTakeOverTheCheck() throws Exception {
    sendVersion(1);
    SourceJob job = submitJob(KEY_ORDER);
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    sendMisplacedRow(7, 2);

    assertThat(driver.pollUntilError().message()).contains(MISPLACED, "key_order_check: sink");
    assertThat(driver.getLongs(1)).containsOnly(1L);

    assertThat(job.updateJob(setup.setOption("key_order_check", "sink")).orderBarrier()).isFalse();
    assertThat(checksPlacement(job)).isFalse();
    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(2L);
    assertThatThrownBy(() -> job.updateJob(setup.setOption("key_order_check", "source")))
        .hasMessageContaining("cannot change to source");
  }

  @Test
  void listsTheMisplacedUnreadKeysWhenTheSinksTakeOverTheCheck() throws Exception {
    sendVersion(1);
    SourceJob job = submitJob(KEY_ORDER);
    job.resumeJob().pollRows(KEY_COUNT);
    sendMisplacedRow(7, 2);
    sendVersion(3);
    sendMisplacedRow(7, 4);
    sendMisplacedRow(8, 4);
    SourceState state = getState(job);
    List<String> keys = new ArrayList<>();

    MisplacedKeys.scanKeys(state, KafkaOptions.parse(state.options()), keys::add);

    assertThat(keys).containsExactlyInAnyOrder("{\"id\":7}", "{\"id\":8}");
    assertThat(job.updateJob(setup.setOption("key_order_check", "sink")).dependsOnOffsets())
        .isTrue();
  }

  @Test
  void jobSkipDropsAMisplacedRecord() throws Exception {
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    int partition = sendMisplacedRow(7, 1);
    sendVersion(2);
    String record = topic.getName() + ":" + partition + ":0";

    assertThat(job.resumeSplit(partition).pollUntilError().message())
        .contains("job skip JOB " + record);
    job.skipRecords(record);

    assertThat(job.resumeJob().pollRows(KEY_COUNT).getLongs(1)).containsOnly(2L);
  }

  /** With one valid partition, the proposals are tied, and only job skip decides. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void jobSkipDropsAFirstRecordThatAnotherPartitionerHasPlaced(int validPartitionCount)
      throws Exception {
    setup.setOption("key_order_check", "source");
    SourceJob job = submitJob(KEY_ORDER);
    long strayId =
        LongStream.range(0, KEY_COUNT)
            .filter(id -> placeByCrc32(id) == 0 && placeByMurmur2(id) != 0 && id % 4 != 0)
            .filter(id -> !isPlacedByFnv1a(id, 0))
            .findFirst()
            .orElseThrow();
    sendRow(0, strayId, 1);
    for (int partition = 1; partition <= validPartitionCount; partition++) {
      int expected = partition;
      long id =
          LongStream.range(0, KEY_COUNT)
              .filter(key -> placeByMurmur2(key) == expected && placeByCrc32(key) != expected)
              .findFirst()
              .orElseThrow();
      sendRow(partition, id, 2);
    }
    job.skipRecords(topic.getName() + ":0:0");
    job.delayCheckpointUntilProposals(validPartitionCount + 1);

    assertThat(job.resumeJob().pollRows(validPartitionCount).getLongs(1)).containsOnly(2L);
  }

  /** After going back, release 0.3.0 would deliver the record without any check. */
  @Test
  void keepsCheckingAKnownPartitionerUntilTheUpgradeIsFinalized() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    job.setFeatureLevel(FeatureLevel.V0_3);
    sendVersion(1);
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);

    sendMisplacedRow(7, 2);

    assertThat(driver.pollUntilError().message()).contains(MISPLACED, "finalize-upgrade");
    job.setFeatureLevel(FeatureLevel.V0_4);
    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(2L);
  }

  /** Each worker's own records fit one known partitioner, but not the same one. */
  @Test
  void workerStopsAtAPartitionerThatContradictsAnotherWorkers() throws Exception {
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    long id =
        LongStream.range(0, 1000)
            .filter(key -> placeByMurmur2(key) == 0 && placeByCrc32(key) == 1)
            .findFirst()
            .orElseThrow();
    sendRow(0, id, 1);
    job.resumeSplit(0).pollRows(1);
    sendRow(1, id, 2);

    SourceDriver driver = job.resumeSplit(1);

    assertThat(driver.pollUntilError().message()).contains("partition 1, offset 0", MISPLACED);
    assertThat(driver.getLongs(0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"murmur2", "crc32", "modulo"})
  void shardedSinkNeedsNoOptionForAKnownPartitionerOnAnEmptyTopic(String name) throws Exception {
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    LongToIntFunction partitioner =
        switch (name) {
          case "murmur2" -> KeyPlacementTest::placeByMurmur2;
          case "crc32" -> KeyPlacementTest::placeByCrc32;
          default -> id -> (int) (id % 4);
        };
    sendVersion(1, partitioner);

    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    assertThat(driver.getReader().getErrors()).isEmpty();

    sendRow((partitioner.applyAsInt(7) + 1) % 4, 7, 2);
    assertThat(driver.pollUntilError().message()).contains(MISPLACED, "one shard");
    assertThat(driver.getLongs(1)).containsOnly(1L);
  }

  @Test
  void refusesAShardedSinkForRecordsOfAFormerPartitionCount() throws Exception {
    sendVersion(1);
    topic.addPartitions(6);

    assertThatThrownBy(() -> submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY))
        .hasMessageContainingAll(MISPLACED, "start after");

    setup.setOption("start", "latest");
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    sendVersion(2);
    assertThat(job.resumeJob().pollRows(KEY_COUNT).getLongs(1)).containsOnly(2L);
  }

  @Test
  void leavesSeveralTopicsToTheSinksCheck() throws Exception {
    sendVersion(1);
    SourceJob job = submitJob(KEY_ORDER);
    try (KafkaTopic added = new KafkaTopic(cluster, 1)) {
      job.updateJob(setup.setOption("topic", topic.getName(), added.getName()));

      assertThat(checksPlacement(job)).isFalse();
      assertThatThrownBy(() -> submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY))
          .hasMessageContaining("two of the job's topics");
    }
  }

  @Test
  void checksBothKeysOfAKeyChange() throws Exception {
    setup.setOption("envelope", "debezium").setOption("debezium.full_before", "true");
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    String event =
        "{\"op\": \"u\", \"before\": %s, \"after\": %s}"
            .formatted(formatRow(1, 1), formatRow(2, 1));
    topic.sendRecords(List.of(topic.createRecord(placeByMurmur2(2), "2", event)));

    assertThat(job.resumeJob().pollUntilError().message()).contains(MISPLACED);
  }

  @Test
  void lateSinkGetsSavedRowsOnlyIfOneRulePlacesThem() throws Exception {
    sendVersion(1);
    SourceJob job = submitJob(EVERY_RECORD);
    job.resumeJob().pollRows(KEY_COUNT);
    topic.deleteRecords(0, 1);
    assertThat(findUnproven(job, KEY_ORDER)).isEmpty();

    sendMisplacedRow(7, 2);
    job.resumeJob().pollRows(1);
    assertThat(findUnproven(job, KEY_ORDER)).containsExactly(KEY_ORDER);
    assertThat(findUnproven(job, FIXED_SPLIT_PER_KEY)).containsExactly(KEY_ORDER);

    job.addSinkAtLatest(KEY_ORDER);
    sendVersion(3);
    assertThat(job.resumeJob().pollRows(KEY_COUNT).getLongs(1)).containsOnly(3L);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "4, 8", "4, 6", "33, 34"})
  void keepsTheSourceCheckBehindABarrierIfTheJobHadCaughtUp(int oldCount, int newCount)
      throws Exception {
    topic.recreateTopic(oldCount);
    sendVersion(1);
    SourceJob job = submitJob(KEY_ORDER);
    SourceDriver driver = job.resumeJob().pollRows(KEY_COUNT);
    topic.addPartitions(newCount);
    sendVersion(2);

    assertThat(driver.pollUntilError().message()).contains("set partitions: " + newCount);
    assertThat(driver.getLongs(1)).containsOnly(1L);

    assertThat(
            job.updateJob(setup.setOption("partitions", Integer.toString(newCount))).orderBarrier())
        .isTrue();
    assertThat(checksPlacement(job)).isTrue();
    assertThat(job.resumeJob().pollRows(KEY_COUNT).getLongs(1)).containsOnly(2L);
  }

  @Test
  void stopsAtAProducerThatUsesTheOldCountAfterTheUpdate() throws Exception {
    sendVersion(1);
    SourceJob job = submitJob(KEY_ORDER);
    job.resumeJob().pollRows(KEY_COUNT);
    topic.addPartitions(8);
    job.updateJob(setup.setOption("partitions", "8"));
    sendVersion(2, KeyPlacementTest::placeByMurmur2);

    assertThat(job.resumeJob().pollUntilError().message()).contains(MISPLACED);
  }

  @Test
  void leavesUnreadRecordsOfTheOldCountToTheSinksCheck() throws Exception {
    sendVersion(1);
    SourceJob job = submitJob(KEY_ORDER);
    topic.addPartitions(6);

    assertThat(job.updateJob(setup.setOption("partitions", "6")).orderBarrier()).isTrue();

    assertThat(checksPlacement(job)).isFalse();
    assertThat(job.resumeJob().pollRows(KEY_COUNT).getReader().getErrors()).isEmpty();
  }

  /** Key 1 moves before the increase, and its later record overtakes the earlier one. */
  @Test
  void addsNoBarrierIfAPartitionHadNotReachedItsEnd() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    topic.sendValues(0, List.of("invalid", formatRow(1, 1)));
    topic.sendValues(1, List.of(formatRow(1, 2)));
    job.resumeJob().pollRows(1).pollUntilError();
    topic.addPartitions(6);

    assertThat(job.updateJob(setup.setOption("partitions", "6")).orderBarrier()).isFalse();
  }

  /** The reader of partition 0 does not run between the move and the increase. */
  @Test
  void addsNoBarrierIfAnUnfetchedRecordWasOvertaken() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    sendRow(0, 1, 1);
    sendRow(1, 1, 2);
    job.resumeSplit(1).pollRows(1);
    topic.addPartitions(6);

    boolean hasBarrier = job.updateJob(setup.setOption("partitions", "6")).orderBarrier();

    assertThat(hasBarrier).isFalse();
  }

  /** The older record is misplaced among 4 partitions, but passes the source's check among 6. */
  @Test
  void refusesTheSourceCheckIfAnOvertakenRecordMatchesTheNewCount() throws Exception {
    setup.setOption("key_order_check", "source");
    SourceJob job = submitJob(KEY_ORDER);
    topic.sendValues(0, List.of(formatRow(6, 1)));
    topic.sendValues(2, List.of(formatRow(6, 2)));
    job.resumeSplit(2).pollRows(1);
    topic.addPartitions(6);

    assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "6")))
        .hasMessageContaining("key_order_check: sink");
    assertThat(job.updateJob(setup.setOption("key_order_check", "sink")).orderBarrier()).isFalse();
  }

  @Test
  void addsNoBarrierIfTheJobHasPassedTheIncrease() throws Exception {
    SourceJob job = submitJob(EVERY_RECORD);
    topic.addPartitions(5);
    job.setOffset(4, ByteString.EMPTY);
    sendRow(4, 1, 1);
    job.resumeJob().pollRows(1);

    assertThat(job.updateJob(setup.setOption("partitions", "5")).orderBarrier()).isFalse();
  }

  @Test
  void refusesAPartitionIncreaseUnderAShardedSink() throws Exception {
    SourceJob job = submitJob(KEY_ORDER, FIXED_SPLIT_PER_KEY);
    ConnectorOptions previous = getState(job).options();
    topic.addPartitions(8);
    job.updateJob(setup.setOption("partitions", "8"));

    assertThatThrownBy(() -> job.createSource().checkUpdatedInput(previous))
        .hasMessageContaining("sink add --replace");
  }

  @ParameterizedTest
  @ValueSource(strings = {"never", "latest"})
  void barrierFollowsTheRecordsOfATopicThatGainedPartitionsBeforeTheJob(String end)
      throws Exception {
    sendVersion(1);
    topic.addPartitions(6);
    setup.setOption("partitioned_by_key", "true").setOption("end", end);
    SourceJob job = submitJob(EVERY_RECORD);
    sendVersion(2);
    job.updateJob(setup.setOption("end"));

    assertThat(job.resumeJob().pollToEnd().getLongs(1)).hasSize(KEY_COUNT).containsOnly(1L);
    assertThat(job.resumeJob().pollRows(KEY_COUNT).getLongs(1)).containsOnly(2L);
  }

  /** Partition 0 reports its end before both records, and partition 1 after them. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void historyEndsOnlyAtOffsetsThatMisorderNoKey(long secondId, boolean expectsOffsets)
      throws Exception {
    sendRow(0, 1, 1);
    sendRow(1, secondId, 2);
    Iterator<List<Long>> answers =
        Iterators.cycle(
            List.of(List.of(0L, 0L, 0L, 0L), List.of(0L, 1L, 0L, 0L), List.of(1L, 1L, 0L, 0L)));

    List<Long> offsets =
        HistoryEnd.findOffsets(
            KafkaOptions.parse(setup.resolveOptions()), SourceJob.SCHEMA, answers::next);

    assertThat(offsets).isEqualTo(expectsOffsets ? List.of(0L, 1L, 0L, 0L) : List.of());
  }

  /** Release 0.3.0 wrote offset 1 during a watch, after it had found that CRC32 places the keys. */
  @Test
  void shardedJobOfAnEarlierReleaseKeepsItsPartitioner() throws Exception {
    SourceJob job =
        new SourceJob(
            setup.resolveOptions().withOption("stage.watch_end_ms", "1799225000000"),
            KEY_ORDER,
            FIXED_SPLIT_PER_KEY);
    jobs.add(job);
    job.setOffset(
        0,
        ByteString.copyFrom(
            Base64.getDecoder()
                .decode(
                    "BAAAAAD//////////38AwICr0a40DQEAAAAAAAAAAQAAAAACAAH7/////////wkAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAHgPjbod1ooKCW0a40")));
    sendRow(0, 0, 0);
    sendVersion(1, KeyPlacementTest::placeByMurmur2);

    SourceDriver driver = job.resumeSplit(1);

    assertThat(driver.pollUntilError().message()).contains(MISPLACED);
    assertThat(driver.getLongs(0)).allMatch(id -> placeByCrc32(id) == 1);
    assertThat(findUnproven(job, FIXED_SPLIT_PER_KEY)).containsExactly(KEY_ORDER);
  }

  @Test
  void finishesAStageOfAnEarlierReleaseBeforeItsBarrier() throws Exception {
    sendRow(0, 1, 1);
    sendRow(3, 1, 2);
    setup.setOption("partitions", "4");
    SourceJob job =
        new SourceJob(
            setup
                .resolveOptions()
                .withOption("stage.end_offsets", "1", "0", "0", "0")
                .withOption("stage.previous_partition_count", "2")
                .withOption("trust_timestamps", "true"),
            KEY_ORDER);
    jobs.add(job);

    SourceDriver driver = job.resumeSplit(3);
    assertThat(driver.pollUntilError().message()).contains("run job update again");
    job.updateJob(setup);

    assertThat(checksPlacement(job)).isFalse();
    assertThat(job.resumeJob().pollToEnd().getLongs(1)).containsExactly(1L);
    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newPartitionKnowsTheLargeColumnsOfTheOldOnes(boolean isSaved) throws Exception {
    KafkaSourceFactory factory = new KafkaSourceFactory();
    Schema schema =
        new Schema(
            List.of(new Column("id", ColumnType.INT64), new Column("v", ColumnType.JSON)),
            List.of("id"));
    String event = "{\"op\": \"u\", \"after\": {\"id\": 1, \"v\": %s}}";
    ConnectorOptions options = setup.setOption("envelope", "debezium").resolveOptions();
    topic.sendValues(0, List.of(event.formatted("[1" + ",1".repeat(1000) + "]")));
    Split saved;
    try (SourceDriver driver =
        new SourceDriver(
            factory.createSource(options, schema, 16), schema, List.of("0"), Map.of())) {
      saved =
          new Split(
              "0",
              SourceDriver.VNODES,
              isSaved ? driver.pollRows(1).getReader().getOffsets().get("0") : ByteString.EMPTY);
    }
    topic.addPartitions(5);
    ConnectorOptions updated =
        factory
            .resolveUpdate(
                new SourceState(options, List.of(saved), true, schema, true),
                setup.setOption("partitions", "5").getOptions())
            .options();
    topic.sendValues(4, List.of(event.formatted("null")));

    try (SourceDriver driver =
        new SourceDriver(
            factory.createSource(updated, schema, 16), schema, List.of("4"), Map.of())) {
      assertThat(driver.pollUntilError().message()).contains("debezium.real_nulls");
    }
  }

  private SourceJob submitJob(InputRequirement... requirements) throws IOException {
    jobs.add(new SourceJob(setup.resolveOptions(SourceJob.SCHEMA), requirements));
    return jobs.getLast();
  }

  private static boolean checksPlacement(SourceJob job) {
    return job.createSource().checksKeyPlacement();
  }

  private static Set<InputRequirement> findUnproven(SourceJob job, InputRequirement gained)
      throws IOException {
    return job.createSource().findUnprovenRequirements(Set.of(gained), getState(job).splits());
  }

  private static SourceState getState(SourceJob job) {
    return job.getState(/* active= */ true, /* drained= */ true);
  }

  private static int placeByMurmur2(long id) {
    return Utils.toPositive(Utils.murmur2(Utils.utf8(Long.toString(id)))) % 4;
  }

  private static boolean isPlacedByFnv1a(long id, int partition) {
    int hash = 0x811c9dc5;
    for (byte value : Utils.utf8(Long.toString(id))) {
      hash = (hash ^ value) * 0x01000193;
    }
    return Math.abs((long) hash) % 4 == partition;
  }

  private static int placeByCrc32(long id) {
    CRC32 checksum = new CRC32();
    checksum.update(Utils.utf8(Long.toString(id)));
    return (int) (checksum.getValue() % 4);
  }

  /** Writes every key with the Java client's default partitioner. */
  private void sendVersion(long version) throws Exception {
    topic.sendRecords(
        LongStream.range(0, KEY_COUNT)
            .mapToObj(
                id ->
                    new ProducerRecord<>(
                        topic.getName(), Long.toString(id), formatRow(id, version)))
            .toList());
  }

  private void sendVersion(long version, LongToIntFunction partitioner) throws Exception {
    topic.sendRecords(
        LongStream.range(0, KEY_COUNT)
            .mapToObj(
                id ->
                    topic.createRecord(
                        partitioner.applyAsInt(id), Long.toString(id), formatRow(id, version)))
            .toList());
  }

  /** Writes a record that no rule places, and returns its partition. */
  private int sendMisplacedRow(long id, long version) throws Exception {
    int partition = (int) (id + 1) % 4;
    topic.sendValues(partition, List.of(formatRow(id, version)));
    return partition;
  }

  private void sendRow(int partition, long id, long version) throws Exception {
    topic.sendRecords(
        List.of(topic.createRecord(partition, Long.toString(id), formatRow(id, version))));
  }
}
