package io.epochlog.connector.kafka.source;

import static io.epochlog.client.connector.InputRequirement.EVERY_RECORD;
import static io.epochlog.client.connector.InputRequirement.KEY_ORDER;
import static io.epochlog.client.connector.InputRequirement.LATEST_RECORD_PER_KEY;
import static io.epochlog.connector.kafka.source.SourceJob.formatRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SchemaRegistryServer;
import io.epochlog.testing.SourceDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that become rows, or are written, after the check of their order. */
class LateKeyMoveTest {
  private static final String SUPERSEDED = "the job has saved a later record of its key";
  private static final String STAGE_ENDS = "stage.end_offsets";

  @AutoClose private static KafkaCluster cluster;
  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 2);

  private final long startMillis = System.currentTimeMillis() - 600_000;
  private final KafkaSourceFactory factory = new KafkaSourceFactory();
  private final SourceSetup setup = new SourceSetup(topic);
  private final List<SourceJob> jobs = new ArrayList<>();

  LateKeyMoveTest() throws Exception {}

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

  @Test
  void savesNeitherRecordOfAKeyThatMovesAfterTheUpdateUntilTheNextUpdate() throws Exception {
    SourceJob job = submitAndGrow();
    sendRow(0, 1, 1);
    sendRow(2, 1, 2);

    SourceDriver driver = job.resumeJob();
    assertThat(driver.pollUntilError().message()).contains("old partition count", "job update");
    assertThat(driver.getLongs(1)).isEmpty();

    assertThat(job.updateJob(setup).options().getList(STAGE_ENDS)).containsExactly("1", "0", "0");
    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(1L);
    assertThat(job.updateJob(setup).orderBarrier()).isTrue();
    assertThat(job.resumeJob().pollToEnd().getLongs(1)).containsExactly(2L);
    assertThat(job.updateJob(setup).orderBarrier()).isFalse();
  }

  @Test
  void readerOfOnlyTheNewPartitionStopsAtAMovedKey() throws Exception {
    SourceJob job = submitAndGrow();
    sendRow(0, 1, 1);
    sendRow(2, 2, 2);
    try (SourceDriver driver =
        new SourceDriver(job.createSource(), SourceJob.SCHEMA, List.of("2"), Map.of())) {
      driver.pollRows(1);
      sendRow(2, 1, 3);

      assertThat(driver.pollUntilError().message()).contains("partition 2, offset 1");
      assertThat(driver.getLongs(1)).containsExactly(2L);
    }
  }

  @Test
  void watchCountsARejectedRecordByItsRecordKey() throws Exception {
    SourceJob job = submitAndGrow();
    sendRecord(2, 1, "1", "{\"id\": 1, \"v\": 1, \"extra\": 1}");
    sendRecord(0, 2, "1", formatRow(1, 2));

    assertThat(job.resumeJob().pollUntilError().message()).contains("old partition count");
    assertThat(
            job.updateJob(setup.setOption("ignore_fields", "extra")).options().getList(STAGE_ENDS))
        .containsExactly("0", "0", "1");
  }

  @Test
  void watchHoldsAllPartitionsAtARejectedRecordWithoutAKey() throws Exception {
    SourceJob job = submitAndGrow();
    sendRecord(2, 1, null, "{\"id\": 1, \"v\": 1, \"extra\": 1}");
    sendRow(0, 1, 2);

    SourceDriver driver = job.resumeJob();
    assertThat(driver.pollUntilError().message())
        .contains("unknown field", "no record key", "job skip JOB " + topic.getName() + ":2:0");
    assertThat(driver.getLongs(1)).isEmpty();
    assertThat(
            job.updateJob(setup.setOption("ignore_fields", "extra")).options().getList(STAGE_ENDS))
        .containsExactly("0", "0", "1");
  }

  @Test
  void watchContinuesOnceARejectedRecordWithoutAKeyIsSkipped() throws Exception {
    SourceJob job = submitAndGrow();
    sendRecord(2, 1, null, "bad");
    sendRow(0, 1, 2);
    job.resumeJob().pollUntilError();

    job.skipRecords(topic.getName() + ":2:0");
    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(2L);

    sendRow(2, 2, 3);
    job.resumeJob().pollRows(1);
    sendRecord(2, 4, null, "bad");
    sendRow(0, 1, 5);
    job.skipRecords(topic.getName() + ":2:2");
    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(5L);
  }

  @Test
  void watchPassesAnAbortedRecordThatIsInvalidAndHasNoKey() throws Exception {
    SourceJob job = submitAndGrow();
    KafkaProducer<String, String> producer = topic.createProducer();
    producer.beginTransaction();
    producer.send(topic.createRecord(2, null, "bad")).get();
    producer.abortTransaction();
    sendRow(0, 1, 2);

    assertThat(pollUntilRowOrError(job).getLongs(1)).containsExactly(2L);
    assertThat(job.updateJob(setup).orderBarrier()).isFalse();
  }

  @Test
  void acceptedLossKeepsTheWatch() throws Exception {
    SourceJob job = submitAndGrow();
    sendRow(1, 9, 1);
    topic.deleteRecords(1, 1);
    job.updateJob(setup.setOption("accept_loss", "1"));
    sendRow(0, 1, 1);
    sendRow(2, 1, 2);

    SourceDriver driver = pollUntilRowOrError(job);
    assertThat(driver.getLongs(1)).isEmpty();
    assertThat(job.updateJob(setup).options().getList(STAGE_ENDS)).containsExactly("1", "1", "0");
  }

  @Test
  void watchPassesASkippedRecordAfterAnAcceptedLoss() throws Exception {
    SourceJob job = submitAndGrow();
    sendRecord(2, 1, null, "bad");
    sendRow(2, 1, 2);
    job.skipRecords(topic.getName() + ":2:0");
    job.resumeJob().pollRows(1);

    job.updateJob(setup.setOption("accept_loss", "1"));
    assertThat(job.resumeJob().pollToEnd().getLongs(1)).isEmpty();
    sendRow(0, 2, 3);

    assertThat(pollUntilRowOrError(job).getLongs(1)).containsExactly(3L);
  }

  @Test
  void refusesToReleaseALateRecordWithAnOlderTimestampThanASavedOne() throws Exception {
    SourceJob job = submitAndGrow();
    sendRow(2, 1, 2);
    SourceDriver driver = job.resumeJob().pollRows(1);
    sendRow(0, 1, 1);
    driver.pollUntilError();

    assertThatThrownBy(() -> job.updateJob(setup)).hasMessageContaining(SUPERSEDED);
  }

  @Test
  void watchContinuesWhileItsBootstrapServerIsSilent() throws Exception {
    ConnectorOptions options = getState(submitAndGrow()).options();
    try (BlackHoleProxy proxy =
        new BlackHoleProxy(HostAndPort.fromString(topic.getServers()).getPort())) {
      KeyMoveWatch watch =
          new KeyMoveWatch(
              options.withOption("bootstrap_servers", "127.0.0.1:" + proxy.getPort()),
              Set.of(KEY_ORDER),
              SourceJob.SCHEMA,
              /* startQuery= */ null,
              Long.MAX_VALUE);
      for (int rowCount = 1; rowCount <= 2; rowCount++) {
        sendRow(0, rowCount, 1);
        long endOffset = rowCount;
        await("the release of a record")
            .atMost(Duration.ofSeconds(60))
            .until(
                () -> {
                  watch.requestScan(() -> {});
                  return watch.isReleased(0, endOffset) || watch.getError() != null;
                });
        assertThat(watch.getError()).isNull();
        proxy.abandonConnections();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "latest"})
  void partitionWithoutASnapshotRowKnowsTheColumnsOfTheSnapshot(String start) throws Exception {
    sendRecord(0, 1, null, "{\"op\": \"r\", \"after\": %s}".formatted(formatRow(1, 1)));
    setup.setOption("envelope", "debezium").setOption("start", start);
    SourceJob job = submitJob(EVERY_RECORD);
    sendRecord(1, 2, null, "{\"op\": \"c\", \"after\": {\"id\": 2}}");

    try (SourceDriver driver =
        new SourceDriver(job.createSource(), SourceJob.SCHEMA, List.of("1"), Map.of())) {
      assertThat(driver.pollUntilError().message()).contains("debezium.absent_columns");
      assertThat(driver.getLongs(0)).isEmpty();
    }
    job.updateJob(setup.setOption("debezium.absent_columns", "v"));
    assertThat(job.resumeJob().pollRows(start.equals("latest") ? 1 : 2).getLongs(0)).contains(2L);
  }

  @Test
  void firstEventWaitsForASampleThatARegistryOutageHasInterrupted() throws Exception {
    try (SchemaRegistryServer registry = new SchemaRegistryServer(null)) {
      sendRecord(0, 1, null, encodeAvroEvent(registry, 'r', List.of("id", "v")));
      setup
          .setOption("envelope", "debezium")
          .setOption("format", "avro")
          .setOption("schema_registry.url", registry.getUrl());
      SourceJob job = submitJob(EVERY_RECORD);
      sendRecord(1, 2, null, encodeAvroEvent(registry, 'c', List.of("id")));
      registry.setFault(SchemaRegistryServer.Fault.UNAVAILABLE);
      SourceDriver driver = job.resumeSplit(1);
      assertThat(driver.pollUntilError().message()).contains("cannot fetch schema");

      registry.setFault(SchemaRegistryServer.Fault.NONE);
      driver.pollUntil(
          "the row or its rejection",
          1,
          () ->
              !driver.getRows().isEmpty()
                  || driver.getReader().getErrors().toString().contains("debezium.absent_columns"));

      assertThat(driver.getLongs(0)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newPartitionKnowsTheLargeColumnsOfTheOldOnes(boolean isSaved) throws Exception {
    Schema schema =
        new Schema(
            List.of(new Column("id", ColumnType.INT64), new Column("v", ColumnType.JSON)),
            List.of("id"));
    String event = "{\"op\": \"u\", \"after\": {\"id\": 1, \"v\": %s}}";
    ConnectorOptions options = setup.setOption("envelope", "debezium").resolveOptions();
    sendRecord(0, 1, null, event.formatted("[1" + ",1".repeat(1000) + "]"));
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
    topic.addPartitions(3);
    ConnectorOptions grown =
        factory
            .resolveUpdate(
                new SourceState(options, List.of(saved), true, schema, true),
                setup.setOption("partitions", "3").getOptions())
            .options();
    sendRecord(2, 2, null, event.formatted("null"));

    try (SourceDriver driver =
        new SourceDriver(factory.createSource(grown, schema, 16), schema, List.of("2"), Map.of())) {
      assertThat(driver.pollUntilError().message()).contains("debezium.real_nulls");
    }
  }

  @Test
  void expectedFailureProducerMovesAKeyAfterTheWatch() throws Exception {
    SourceJob job = submitAndGrow();
    job.finishWatch();
    sendRow(0, 1, 1);
    sendRow(2, 1, 2);

    SourceDriver driver = job.resumeJob();
    driver.pollUntil(
        "both rows or a stop",
        2,
        () -> driver.getRows().getRowCount() == 2 || !driver.getReader().getErrors().isEmpty());
    ExpectedFailure.assertFailsWith(
        "[1L, 1L]", () -> assertThat(driver.getLongs(0)).doesNotHaveDuplicates());
  }

  @Test
  void refusesToLetAnOvertakenTombstoneDeleteUntilItIsSkipped() throws Exception {
    SourceJob job = submitJob(LATEST_RECORD_PER_KEY);
    sendRecord(0, 1, "1", null);
    topic.addPartitions(3);
    sendRow(1, 1, 2);
    job.resumeJob().pollRows(1);
    setup.setOption("tombstones", "delete").setOption("partitions", "3");

    assertThatThrownBy(() -> job.updateJob(setup)).hasMessageContainingAll(SUPERSEDED, "job skip");

    job.skipRecords(topic.getName() + ":0:0");
    sendRow(0, 2, 3);
    job.resumeJob().pollRows(1);
    assertThat(job.updateJob(setup).pendingWork()).isEmpty();
  }

  @Test
  void refusesALaterEndThatReleasesAnOvertakenRecord() throws Exception {
    sendRow(0, 9, 1);
    sendRow(0, 1, 2);
    setup.setOption("partitioned_by_key", "true").setOption("end_offsets", "1", "5");
    SourceJob job = submitJob(KEY_ORDER);
    job.resumeJob().pollToEnd();
    sendRow(1, 1, 3);
    job.resumeJob().pollRows(1);

    assertThatThrownBy(() -> job.updateJob(setup.setOption("end_offsets")))
        .hasMessageContainingAll("partition 0, offset 1", SUPERSEDED, "accept_loss: 1");
    assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "2")))
        .hasMessageContaining(SUPERSEDED);
    job.updateJob(setup.setOption("accept_loss", "1"));
    assertThat(job.resumeJob().pollRows(1).getLongs(1)).containsExactly(2L);
  }

  @Test
  void refusesStagesWhileAJobWithoutKeyOrderLagsInAnOldPartition() throws Exception {
    ConnectorOptions resolved = setup.resolveOptions();
    sendRow(0, 1, 1);
    topic.addPartitions(3);
    sendRow(2, 1, 2);
    List<Split> splits =
        IntStream.range(0, 3)
            .mapToObj(
                partition ->
                    new Split(
                        Integer.toString(partition),
                        SourceDriver.VNODES,
                        new PartitionPosition(partition == 2 ? 1 : 0, 0).encode()))
            .toList();
    SourceState lagging = new SourceState(resolved, splits, true, SourceJob.SCHEMA, true);

    assertThatThrownBy(
            () -> factory.resolveUpdate(lagging, setup.setOption("partitions", "3").getOptions()))
        .hasMessageContaining(SUPERSEDED);
  }

  @Test
  void refusesStagesForARejectedRecordThatWasOvertaken() throws Exception {
    sendRecord(0, 1, null, "{\"id\": 1, \"v\": 1, \"extra\": 1}");
    sendRow(1, 1, 2);
    SourceJob job = submitJob(KEY_ORDER);
    job.resumeJob().pollRows(1);
    setup.setOption("ignore_fields", "extra").setOption("partitions", "2");

    assertThatThrownBy(() -> job.updateJob(setup)).hasMessageContaining(SUPERSEDED);
  }

  @Test
  void checksTheRecordKeyOfARejectedRecordThatACorrectionMayReplace() throws Exception {
    sendRecord(0, 1, "1", "bad");
    sendRecord(1, 2, "2", formatRow(2, 2));
    submitJob(KEY_ORDER);
    sendRecord(1, 3, "1", formatRow(1, 3));

    assertThatThrownBy(() -> submitJob(KEY_ORDER)).hasMessageContaining("set partitions: 2");
    SourceJob staged = new SourceJob(setup.setOption("partitions", "2").resolveOptions());
    assertThatThrownBy(() -> staged.updateJob(setup)).hasMessageContaining("-0-0.json");
  }

  @Test
  void plansNoStageAroundARecordThatLacksOnlyAnOption() throws Exception {
    try (KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      setup.setOption("envelope", "debezium").setOption("dead_letter_topic", letters.getName());
      SourceJob job = submitJob(KEY_ORDER);
      sendRecord(0, 1, "7", "{\"op\": \"c\", \"after\": {\"id\": 3}}");

      assertThatThrownBy(() -> job.updateJob(setup.setOption("partitions", "2")))
          .hasMessageContaining("debezium.full_before");
    }
  }

  @Test
  void plansAgainIfAnOptionOrAColumnMakesAnUnreadDeadLetterValid() throws Exception {
    try (KafkaTopic letters = new KafkaTopic(cluster, 1)) {
      setup.setOption("dead_letter_topic", letters.getName());
      SourceJob job = submitJob(KEY_ORDER);
      sendRecord(0, 1, null, "{\"id\": 1, \"v\": 1, \"extra\": 1}");
      sendRow(1, 1, 2);
      ConnectorOptions planned = job.updateJob(setup.setOption("partitions", "2")).options();
      assertThat(job.updateJob(setup).orderBarrier()).isFalse();
      List<Column> columns = new ArrayList<>(SourceJob.SCHEMA.columns());
      columns.add(new Column("extra", ColumnType.INT64));
      Schema widened = new Schema(columns, List.of("id"));

      assertThatThrownBy(
              factory.createSource(planned, widened, 16, Set.of(KEY_ORDER))::checkAddedColumns)
          .hasMessageContaining("run job update");
      SourceUpdate update =
          factory.resolveUpdate(
              new SourceState(planned, getState(job).splits(), true, widened, true),
              setup.getOptions());
      factory.createSource(update.options(), widened, 16, Set.of(KEY_ORDER)).checkAddedColumns();
      assertThat(update.options().getList(STAGE_ENDS)).containsExactly("1", "0");
      assertThat(
              job.updateJob(setup.setOption("ignore_fields", "extra"))
                  .options()
                  .getList(STAGE_ENDS))
          .containsExactly("1", "0");
    }
  }

  /** Returns an event in which each of {@code fieldNames} is 1. All its bytes are ASCII. */
  private String encodeAvroEvent(
      SchemaRegistryServer registry, char operation, List<String> fieldNames) {
    String schema =
        "{'type':'record','name':'Event','fields':[{'name':'op','type':'string'},{'name':'after','type':{'type':'record','name':'Row','fields':%s}}]}"
            .formatted(fieldNames.stream().map("{'name':'%s','type':'long'}"::formatted).toList());
    int schemaId =
        registry.registerSchema(topic.getName() + "-value", "AVRO", schema.replace('\'', '"'));
    String varintOne = "\2";
    String payload = varintOne + operation + varintOne.repeat(fieldNames.size());
    return new String(SchemaRegistryServer.addHeader(schemaId, payload.getBytes(UTF_8)), UTF_8);
  }

  private static SourceDriver pollUntilRowOrError(SourceJob job) {
    SourceDriver driver = job.resumeJob();
    return driver.pollUntil(
        "a row or a stop",
        1,
        () -> driver.getRows().getRowCount() == 1 || !driver.getReader().getErrors().isEmpty());
  }

  private SourceJob submitAndGrow() throws Exception {
    SourceJob job = submitJob(KEY_ORDER);
    topic.addPartitions(3);
    job.updateJob(setup.setOption("partitions", "3"));
    job.resumeJob().pollToEnd();
    job.close();
    return job;
  }

  private SourceJob submitJob(InputRequirement... requirements) throws IOException {
    jobs.add(new SourceJob(setup.resolveOptions(), requirements));
    return jobs.getLast();
  }

  private static SourceState getState(SourceJob job) {
    return job.getState(/* active= */ true, /* drained= */ true);
  }

  private void sendRow(int partition, long id, long version) throws Exception {
    sendRecord(partition, version, null, formatRow(id, version));
  }

  /** Writes a record whose timestamp rises with {@code version}. */
  private void sendRecord(int partition, long version, @Nullable String key, @Nullable String value)
      throws Exception {
    topic.sendRecords(
        List.of(
            new ProducerRecord<>(topic.getName(), partition, startMillis + version, key, value)));
  }
}
