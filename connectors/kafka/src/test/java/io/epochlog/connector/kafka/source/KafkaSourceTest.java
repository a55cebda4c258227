package io.epochlog.connector.kafka.source;

import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SourceContract;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("server")
class KafkaSourceTest extends SourceContract {
  private static KafkaCluster cluster;

  private KafkaTopic topic;
  private final List<SourceDriver> drivers = new ArrayList<>();

  @BeforeAll
  static void startBroker(@TempDir Path directory) throws IOException {
    cluster =
        KafkaCluster.startNew(directory, KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @AfterAll
  static void stopBroker() {
    cluster.close();
  }

  @AfterEach
  void closeClients() {
    drivers.forEach(SourceDriver::close);
    topic.close();
    waitForEndOfFetchThreads();
  }

  private static void waitForEndOfFetchThreads() {
    await("the end of the fetch threads")
        .atMost(Duration.ofSeconds(30))
        .until(() -> countFetchThreads() == 0);
  }

  @Override
  protected Source createSource(List<List<String>> rowsBySplit) throws Exception {
    SourceSetup setup = createTopic(rowsBySplit.size());
    for (int partition = 0; partition < rowsBySplit.size(); partition++) {
      topic.sendValues(partition, rowsBySplit.get(partition));
    }
    return setup.setOption("end", "latest").createSource(SCHEMA);
  }

  @Test
  void readsOnlyCommittedTransactionsAndEndsAfterTrailingMarkers() throws Exception {
    SourceSetup setup = createTopic(1);
    KafkaProducer<String, String> producer = topic.createProducer();
    SourceDriver live = openReader(setup.createSource(SCHEMA));
    sendTransaction(producer, 0, 3).commitTransaction();
    sendTransaction(producer, 3, 6).abortTransaction();
    sendTransaction(producer, 6, 8);
    topic.sendValues(0, formatRows(8, 9));

    assertThat(live.pollRows(3).getLongs(0)).containsExactly(0L, 1L, 2L);
    // Each transaction has a marker. The open one begins at offset 8, and holds back row 8.
    live.pollUntil("offset 8", 99, () -> getOffset(live) == 8);
    assertThat(live.getLongs(0)).hasSize(3);

    producer.commitTransaction();
    sendTransaction(producer, 9, 12).abortTransaction();
    live.pollUntil("offset 16", 99, () -> getOffset(live) == 16);
    assertThat(live.getLongs(0)).containsExactly(0L, 1L, 2L, 6L, 7L, 8L);
    Source bounded = setup.setOption("end", "latest").createSource(SCHEMA);
    assertThat(openReader(bounded).pollToEnd().getLongs(0)).isEqualTo(live.getLongs(0));
    Source withinAborted = setup.setOption("start_offsets", "5").createSource(SCHEMA);
    assertThat(openReader(withinAborted).pollToEnd().getLongs(0)).containsExactly(6L, 7L, 8L);
  }

  @Test
  void fixesStartAndEndAtSubmissionAndReadsNewPartitionsFromTheirBeginning() throws Exception {
    SourceSetup setup = createTopic(1);
    topic.sendValues(0, formatRows(0, 5));
    Source latest = setup.setOption("start", "latest").createSource(SCHEMA);
    Source bounded =
        setup.setOption("start", "earliest").setOption("end", "latest").createSource(SCHEMA);

    topic.sendValues(0, formatRows(5, 7));
    topic.addPartitions(2);
    topic.sendValues(1, formatRows(7, 9));

    assertThat(latest.canAddSplits()).isTrue();
    assertThat(openReader(latest).pollRows(4).getLongs(0))
        .containsExactlyInAnyOrder(5L, 6L, 7L, 8L);
    assertThat(bounded.canAddSplits()).isFalse();
    assertThat(openReader(bounded).pollToEnd().getLongs(0)).containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void announcesRecordsThatArriveAtDrainedReader() throws Exception {
    SourceDriver driver = openReader(createTopic(1).createSource(SCHEMA));
    AtomicInteger announcementCount = new AtomicInteger();
    driver.getReader().setInputListener(announcementCount::incrementAndGet);
    driver.getReader().pollRows(driver.getRows(), 9, 1 << 20);

    for (int id = 0; id < 3; id++) {
      topic.sendValues(0, formatRows(id, id + 1));
      await("an announcement")
          .atMost(Duration.ofSeconds(30))
          .until(() -> announcementCount.getAndSet(0) > 0);
      driver.getReader().pollRows(driver.getRows(), 9, 1 << 20);
      assertThat(driver.getLongs(0)).hasSize(id + 1);
    }
  }

  @Test
  void startsAtATimestamp() throws Exception {
    SourceSetup setup = createTopic(2);
    long millis = System.currentTimeMillis() - 60_000;
    topic.sendRecords(
        List.of(
            new ProducerRecord<>(topic.getName(), 0, millis - 1, null, formatRow(0)),
            new ProducerRecord<>(topic.getName(), 0, millis, null, formatRow(1)),
            new ProducerRecord<>(topic.getName(), 1, millis - 1, null, formatRow(2))));

    setup.setOption("start", Instant.ofEpochMilli(millis).toString()).setOption("end", "latest");

    assertThat(openReader(setup.createSource(SCHEMA)).pollToEnd().getLongs(0)).containsExactly(1L);
  }

  @Test
  void startsAtATimestampBehindAnOpenTransaction() throws Exception {
    SourceSetup setup = createTopic(2);
    long millis = System.currentTimeMillis() - 60_000;
    KafkaProducer<String, String> producer = topic.createProducer();
    producer.beginTransaction();
    for (int partition = 0; partition < 2; partition++) {
      producer
          .send(new ProducerRecord<>(topic.getName(), partition, millis - 1, null, formatRow(0)))
          .get();
    }
    topic.sendRecords(
        List.of(new ProducerRecord<>(topic.getName(), 0, millis, null, formatRow(1))));

    Source source =
        setup.setOption("start", Instant.ofEpochMilli(millis).toString()).createSource(SCHEMA);
    producer.commitTransaction();
    topic.sendValues(1, List.of(formatRow(2)));

    assertThat(openReader(source).pollRows(2).getLongs(0)).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void refusesAStartTimeInTheFuture() throws Exception {
    SourceSetup setup =
        createTopic(1).setOption("start", Instant.now().plusSeconds(3600).toString());

    assertThatThrownBy(setup::resolveOptions).hasMessageContaining("is in the future");
  }

  @Test
  void offsetThatRetentionRemovedStopsOnlyItsPartition() throws Exception {
    Source source = createSource(List.of(formatRows(0, 10), List.of(), formatRows(20, 22)));
    topic.deleteRecords(0, 4);

    SourceDriver driver = openReader(source);

    SplitError error = driver.pollUntilError();
    assertThat(error.message()).contains(topic.getName() + ", partition 0, offset 0", "retention");
    assertThat(error.inputRejected()).isTrue();
    assertThat(driver.pollRows(2).getLongs(0)).containsExactly(20L, 21L);
    assertThat(driver.getReader().getUnfinishedSplitCount()).isEqualTo(1);
  }

  /** Kafka reports an idle partition's position without a leader epoch. */
  @Test
  void keepsLeaderEpochOfIdlePartition() throws Exception {
    Source source = createTopic(2).setOption("consumers", "1").createSource(SCHEMA);
    topic.sendValues(0, formatRows(0, 2));
    SourceDriver first = openReader(source).pollRows(2);
    Map<String, ByteString> offsets = first.getReader().getOffsets();
    first.close();
    waitForEndOfFetchThreads();
    topic.sendValues(1, formatRows(2, 3));
    Map<String, ByteString> startOffsets =
        Map.of("0", offsets.get("0"), "1", new PartitionPosition(0, 0).encode());

    drivers.add(new SourceDriver(source, SCHEMA, List.of("0", "1"), startOffsets));
    SourceDriver resumed = drivers.getLast().pollRows(1);
    topic.sendValues(1, formatRows(3, 4));

    assertThat(
            PartitionPosition.decode(
                PartitionHistory.removePrefix(
                    resumed.pollRows(2).getReader().getOffsets().get("0"))))
        .isEqualTo(new PartitionPosition(2, 0));
  }

  @Test
  void offsetBeyondTheEndOfItsLeaderEpochIsATruncation() throws Exception {
    Source source = createTopic(1).createSource(SCHEMA);
    topic.sendValues(0, formatRows(0, 3));
    Map<String, ByteString> offsets = Map.of("0", new PartitionPosition(5, 0).encode());

    drivers.add(new SourceDriver(source, SCHEMA, List.of("0"), offsets));

    assertThat(drivers.getLast().pollUntilError().message()).contains("offset 5", "truncated");
  }

  @Test
  void lossOfRecordsBelowTheStartOffsetIsATruncation() throws Exception {
    SourceSetup setup = createTopic(1);
    topic.sendValues(0, formatRows(0, 3));
    Source latest = setup.setOption("start", "latest").createSource(SCHEMA);
    Source explicit = new SourceSetup(topic).setOption("start_offsets", "2").createSource(SCHEMA);

    cluster.killBrokers();
    Path partitionDirectory = cluster.getDataDirectory(0).resolve(topic.getName() + "-0");
    Files.write(partitionDirectory.resolve("00000000000000000000.log"), new byte[0]);
    cluster.startBrokers();
    topic.sendValues(0, formatRows(10, 20));

    assertThat(openReader(latest).pollUntilError().message()).contains("offset 3", "truncated");
    assertThat(openReader(explicit).pollUntilError().message()).contains("offset 2", "truncated");
    assertThat(drivers).allMatch(driver -> driver.getLongs(0).isEmpty());
  }

  @Test
  void startOffsetStaysValidUnderALaterLeaderEpoch() throws Exception {
    SourceSetup setup = createTopic(1).setOption("start_offsets", "1").setOption("end", "latest");
    topic.sendValues(0, formatRows(0, 3));
    Source submittedBefore = setup.createSource(SCHEMA);

    cluster.killBrokers();
    cluster.startBrokers();
    topic.sendValues(0, formatRows(3, 4));

    assertThat(openReader(submittedBefore).pollToEnd().getLongs(0)).containsExactly(1L, 2L);
    assertThat(openReader(setup.createSource(SCHEMA)).pollToEnd().getLongs(0))
        .containsExactly(1L, 2L, 3L);
  }

  @Test
  void recreatedTopicIsAnErrorEvenIfItHasTheOffset() throws Exception {
    // The full buffer keeps the consumer from polling while the topic is replaced.
    SourceSetup setup = createTopic(1).setOption("buffer_size", "1");
    topic.sendValues(0, formatRows(0, 3));
    Source source = setup.createSource(SCHEMA);
    SourceDriver driver = openReader(source).pollRows(1);

    topic.recreateTopic(1);
    topic.sendValues(0, formatRows(100, 110));

    assertThat(driver.pollUntilError().message()).contains("deleted and created again");
    assertThat(driver.getLongs(0)).containsExactly(0L, 1L, 2L);
    driver.close();
    try (SourceDriver restarted =
        new SourceDriver(source, SCHEMA, List.of("0"), driver.getReader().getOffsets())) {
      assertThat(restarted.pollUntilError().inputRejected()).isTrue();
      assertThat(restarted.getLongs(0)).isEmpty();
    }
    assertThatThrownBy(source::discoverSplits).hasMessageContaining("deleted and created again");
  }

  @Test
  void deadBrokerIsReportedUntilItReturns() throws Exception {
    SourceSetup setup = createTopic(1).setOption("timeout", "3s");
    topic.sendValues(0, formatRows(0, 2));
    SourceDriver driver = openReader(setup.createSource(SCHEMA)).pollRows(2);

    cluster.killBrokers();
    try {
      SplitError error = driver.pollUntilError();
      assertThat(error.message()).contains(topic.getServers(), "no answer within 3000 ms");
      assertThat(error.inputRejected()).isFalse();
    } finally {
      cluster.startBrokers();
    }

    driver.pollUntil("no error", 99, () -> driver.getReader().getErrors().isEmpty());
    topic.sendValues(0, formatRows(2, 4));
    assertThat(driver.pollRows(4).getLongs(0)).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void hundredsOfReadersShareTwoConsumersAndASmallBuffer() throws Exception {
    int partitionCount = 200;
    SourceSetup setup = createTopic(partitionCount).setOption("buffer_size", "4KiB");
    topic.sendRecords(
        IntStream.range(0, 50 * partitionCount)
            .mapToObj(id -> topic.createRecord(id % partitionCount, null, formatRow(id)))
            .toList());
    Source source = setup.createSource(SCHEMA);
    for (String splitId : source.discoverSplits()) {
      drivers.add(new SourceDriver(source, SCHEMA, List.of(splitId), Map.of()));
    }

    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(5))
        .untilAsserted(
            () -> {
              drivers.forEach(driver -> driver.getReader().pollRows(driver.getRows(), 99, 1 << 20));
              assertThat(drivers).allMatch(driver -> driver.getRows().getRowCount() == 50);
            });

    assertThat(countFetchThreads()).isEqualTo(2);
  }

  @Test
  void decompressesEveryCodecWithinOneReservation() throws Exception {
    List<String> codecs = List.of("zstd", "gzip", "snappy", "lz4", "none");
    SourceSetup setup = createTopic(codecs.size()).setOption("end", "latest");
    for (String codec : codecs) {
      topic.sendRecords(
          formatRows(0, 40).stream()
              .map(
                  row ->
                      topic.createRecord(codecs.indexOf(codec), "key", row + " ".repeat(300_000)))
              .toList(),
          Map.of("compression.type", codec, "batch.size", 1_000_000, "linger.ms", 100));
    }
    Source source = setup.createSource(SCHEMA);
    ExclusiveAccount account = new ExclusiveAccount();
    source.setMemoryAccount(account);

    assertThat(openReader(source).pollToEnd().getLongs(0)).hasSize(200);
    openReader(source).pollRows(1).close();

    assertThat(account.getLargestRequestBytes()).isBetween(900_000L, 3_000_000L);
    await("the release of all memory").until(() -> account.getRequestCount() == 0);
  }

  /** The worker would otherwise take an empty buffer for a drained source, and sleep. */
  @Test
  void hasBlockedInputWhileABacklogExceedsItsBuffer() throws Exception {
    SourceSetup setup =
        createTopic(1)
            .setOption("buffer_size", "1KiB")
            .setOption("properties.max.partition.fetch.bytes", "1");
    topic.sendValues(0, formatRows(0, 1));
    topic.sendValues(0, formatRows(1, 2));
    SourceDriver driver = openReader(setup.createSource(SCHEMA));

    assertThat(driver.pollRows(1).getReader().hasBlockedInput()).isTrue();
    driver
        .pollRows(2)
        .pollUntil("the end of the backlog", 3, () -> !driver.getReader().hasBlockedInput());
  }

  @Test
  void scanReservesTheMemoryOfItsRecords() throws Exception {
    SourceSetup setup = createTopic(1);
    topic.sendValues(0, List.of(" ".repeat(500_000)));
    List<Long> freeByteCounts = new ArrayList<>();

    TopicScan.scanRecords(
        KafkaOptions.parse(setup.resolveOptions()),
        TopicScan.createPositions(List.of(0L)),
        List.of(1L),
        (_, _, _) -> freeByteCounts.add(TopicScan.SCAN_MEMORY.getFreeBytes()));

    await("the release of the record")
        .until(() -> TopicScan.SCAN_MEMORY.getFreeBytes() >= freeByteCounts.getFirst() + 500_000);
  }

  @Test
  void recordAboveTheSizeLimitIsRejectedWithoutMemoryAndCanBeSkipped(@TempDir Path directory)
      throws Exception {
    SourceSetup setup = createTopic(1).setOption("corrections_directory", directory.toString());
    topic.sendRecords(
        List.of(
            topic.createRecord(0, null, " ".repeat(40 << 20)),
            topic.createRecord(0, null, formatRow(1))),
        Map.of("max.request.size", 64 << 20, "buffer.memory", 64 << 20));
    Source source = setup.createSource(SCHEMA);
    ExclusiveAccount account = new ExclusiveAccount();
    source.setMemoryAccount(account);
    SourceDriver driver = openReader(source);

    assertThat(driver.pollUntilError().message()).contains("offset 0", "exceeds the limit");
    Files.createFile(directory.resolve(topic.getName() + "-0-0.skip"));

    assertThat(driver.pollRows(1).getLongs(0)).containsExactly(1L);
    assertThat(account.getLargestRequestBytes()).isLessThan(1 << 20);
  }

  @Test
  void tombstoneIsAnErrorOrSkippedOrADeletion() throws Exception {
    SourceSetup setup = createTopic(1).setOption("end", "latest");
    topic.sendRecords(
        List.of(
            topic.createRecord(0, "1", formatRow(1)),
            topic.createRecord(0, "1", null),
            topic.createRecord(0, "{\"id\": 2}", null),
            topic.createRecord(0, null, null)));

    assertThat(openReader(setup.createSource(SCHEMA)).pollUntilError().message())
        .contains("partition 0, offset 1", "set tombstones to skip or delete");
    Source skipping = setup.setOption("tombstones", "skip").createSource(SCHEMA);
    assertThat(openReader(skipping).pollToEnd().getLongs(0)).containsExactly(1L);
    SourceDriver deleting =
        openReader(setup.setOption("tombstones", "delete").createSource(SCHEMA));
    assertThat(deleting.pollUntilError().message()).contains("offset 3", "key: it is missing");
    RowBatch rows = deleting.getRows();
    assertThat(deleting.getLongs(0)).containsExactly(1L, 1L, 2L);
    assertThat(IntStream.range(0, 3).mapToObj(rows::getOperation))
        .containsExactly(Operation.INSERT, Operation.DELETE, Operation.DELETE);
    assertThat(rows.getVnode(1)).isEqualTo(rows.getVnode(0));
  }

  @Test
  void keepsTheOrderOfABacklogThatSeveralCoresConvert() throws Exception {
    SourceSetup setup = createTopic(1).setOption("tombstones", "skip");
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int id = 0; id < 60_000; id++) {
      records.add(topic.createRecord(0, null, formatRow(id) + " ".repeat(300)));
      if (id % 2500 == 0) {
        records.add(topic.createRecord(0, "1", null));
      }
    }
    topic.sendRecords(records);

    assertThat(openReader(setup.createSource(SCHEMA)).pollRows(60_000).getLongs(0))
        .isEqualTo(LongStream.range(0, 60_000).boxed().toList());
  }

  @Test
  void acceptsValuesAsProducersWriteThem() throws Exception {
    String longName = "x".repeat(10 << 20);
    Source source =
        createSource(
            List.of(
                List.of(
                    "{\r\n  \"id\": 0\r\n}\n",
                    "\uFEFF" + formatRow(1),
                    "\0\0\0\0\7" + formatRow(2),
                    "{\"ID\": 3, \"name\": \"" + longName + "\"}" + " ".repeat(20_000),
                    formatRow(4))));

    SourceDriver driver = openReader(source).pollToEnd();

    assertThat(driver.getLongs(0)).containsExactly(0L, 1L, 2L, 3L, 4L);
    assertThat(driver.getRows().getColumn(1).getLength(3)).isEqualTo(longName.length());
  }

  @Test
  void malformedValuesNameTheirPositionAndDoNotAffectOtherPartitions() throws Exception {
    List<String> values =
        List.of("{\"id\": 1", "", "[1]", "{\"id\": 1} {}", "{\"id\": 1, \"nme\": 2}", "{}", "\0\1");
    List<List<String>> partitions = new ArrayList<>();
    values.forEach(value -> partitions.add(List.of(formatRow(0), value)));
    partitions.add(formatRows(1, 3));

    SourceDriver driver = openReader(createSource(partitions));
    driver.pollRows(9).pollUntil("7 errors", 99, () -> driver.getReader().getErrors().size() == 7);

    List<String> causes =
        List.of(
            "invalid JSON",
            "empty",
            "an array",
            "another value",
            "did you mean \"name\"",
            "\"id\"",
            "Avro");
    for (int partition = 0; partition < values.size(); partition++) {
      assertThat(driver.getReader().getErrors().get(partition).message())
          .startsWith("topic %s, partition %d, offset 1: ".formatted(topic.getName(), partition))
          .contains(causes.get(partition));
    }
    assertThat(driver.getLongs(0)).hasSize(9);
  }

  @Test
  void operatorReplacesOrSkipsOnlyRejectedRecords(@TempDir Path directory) throws Exception {
    SourceSetup setup = createTopic(1).setOption("corrections_directory", directory.toString());
    topic.sendValues(0, List.of(formatRow(0), "{\"id\": 1", "not JSON", formatRow(3)));
    String prefix = topic.getName() + "-0-";
    Files.createFile(directory.resolve(prefix + "3.skip"));
    SourceDriver driver = openReader(setup.createSource(SCHEMA));
    assertThat(driver.pollUntilError().message()).contains(prefix + "1.json", prefix + "1.skip");

    Files.createFile(directory.resolve(prefix + "1.json"));
    waitForError(driver, prefix + "1.json: the value is empty");
    Files.writeString(directory.resolve(prefix + "1.json"), formatRow(1) + "\n");
    waitForError(driver, prefix + "2.skip");
    Files.createFile(directory.resolve(prefix + "2.skip"));
    driver.pollUntil("3 rows", 99, () -> driver.getLongs(0).size() == 3);

    assertThat(driver.getLongs(0)).containsExactly(0L, 1L, 3L);
    assertThat(driver.getReader().getErrors()).isEmpty();
  }

  @Test
  void correctionForOneJobDoesNotSkipTheRecordOfAnother(@TempDir Path directory) throws Exception {
    createTopic(1);
    topic.sendValues(0, List.of("not JSON", formatRow(1)));
    SourceSetup setup = new SourceSetup(directory, topic.getServers(), topic.getName());
    SourceDriver first = openReader(setup.createSource(SCHEMA));
    Matcher choices =
        Pattern.compile("value to (.+), or create (.+) to skip")
            .matcher(first.pollUntilError().message());
    assertThat(choices.find()).isTrue();
    Path skipFile = Path.of(choices.group(1)).resolveSibling(choices.group(2));
    Files.createDirectories(skipFile.getParent());
    Files.createFile(skipFile);
    first.pollUntil("1 row", 99, () -> first.getLongs(0).size() == 1);

    SourceDriver second = openReader(setup.createSource(SCHEMA));

    assertThat(second.pollUntilError().message()).contains("offset 0");
    assertThat(second.getLongs(0)).isEmpty();
  }

  @Test
  void submissionRefusesAMissingTopicAndOffsetsThatDoNotMatch() throws Exception {
    SourceSetup setup = createTopic(2);

    assertThatThrownBy(() -> setup.setOption("start_offsets", "1").resolveOptions())
        .hasMessageContaining("expected 2 offsets");
    assertThatThrownBy(() -> setup.setOption("topic", "absent").resolveOptions())
        .hasMessageContainingAll("topic absent", "does not exist");
  }

  private static void waitForError(SourceDriver driver, String text) {
    driver.pollUntil(text, 99, () -> driver.getReader().getErrors().toString().contains(text));
  }

  private SourceSetup createTopic(int partitionCount) throws Exception {
    topic = new KafkaTopic(cluster, partitionCount);
    return new SourceSetup(topic);
  }

  private SourceDriver openReader(Source source) throws IOException {
    drivers.add(SourceSetup.openReader(source, SCHEMA));
    return drivers.getLast();
  }

  private KafkaProducer<String, String> sendTransaction(
      KafkaProducer<String, String> producer, long fromId, long toId) {
    producer.beginTransaction();
    formatRows(fromId, toId).forEach(value -> producer.send(topic.createRecord(0, null, value)));
    producer.flush();
    return producer;
  }

  private static long getOffset(SourceDriver driver) {
    ByteString offset = driver.getReader().getOffsets().get("0");
    return offset.isEmpty()
        ? 0
        : PartitionPosition.decode(PartitionHistory.removePrefix(offset)).offset();
  }

  private static long countFetchThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("kafka-events-"))
        .count();
  }

  private static List<String> formatRows(long fromId, long toId) {
    return LongStream.range(fromId, toId).mapToObj(id -> formatRow(id)).toList();
  }
}
