package io.epochlog.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkException.Kind;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SchemaRegistryServer;
import io.epochlog.testing.SinkContract;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.UpdatePairingContract;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Conversions;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

@Tag("server")
class KafkaSinkTest extends SinkContract implements UpdatePairingContract {
  @AutoClose private static KafkaCluster cluster;

  @AutoClose private final KafkaTopic topic = new KafkaTopic(cluster, 1);
  @AutoClose private final SchemaRegistryServer registry = new SchemaRegistryServer(null);
  private final ConnectorOptions jsonOptions =
      ConnectorOptions.create("kafka", Path.of("."))
          .withOption("bootstrap_servers", topic.getServers())
          .withOption("topic", topic.getName());

  KafkaSinkTest() throws Exception {}

  @BeforeAll
  static void startBroker() throws IOException {
    cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            KafkaCluster.Options.createForTests(List.of(), Map.of()));
  }

  @Override
  protected Sink createSink(Schema schema) {
    return new KafkaSinkFactory()
        .createSink(
            jsonOptions
                .withOption("format", "avro")
                .withOption("schema_registry.url", registry.getUrl()),
            schema);
  }

  @Override
  protected List<List<@Nullable Object>> readRows(Schema schema) throws Exception {
    return decodeRows(schema, topic.readRecords(0, new ByteArrayDeserializer()));
  }

  @Override
  protected void assertIdsDuringTransaction(List<Long> ids) throws Exception {
    assertThat(decodeRows(SCHEMA, topic.readStableRecords(0, new ByteArrayDeserializer())))
        .<Object>map(List::getFirst)
        .isEqualTo(ids);
  }

  /** Decodes with Avro's own reader. The value's schema is the second that the sink registers. */
  private List<List<@Nullable Object>> decodeRows(
      Schema schema, List<ConsumerRecord<byte[], byte[]>> records) throws Exception {
    GenericData data = new GenericData();
    Stream.of(
            new Conversions.DecimalConversion(),
            new Conversions.UUIDConversion(),
            new TimeConversions.DateConversion(),
            new TimeConversions.TimestampMicrosConversion())
        .forEach(data::addLogicalTypeConversion);
    var avroSchema =
        new org.apache.avro.Schema.Parser()
            .parse(
                JsonMapper.shared()
                    .readTree(URI.create(registry.getUrl() + "/schemas/ids/2").toURL().openStream())
                    .path("schema")
                    .asString());
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (var record : records) {
      GenericRecord decoded =
          new GenericDatumReader<GenericRecord>(avroSchema, avroSchema, data)
              .read(
                  null,
                  DecoderFactory.get()
                      .binaryDecoder(record.value(), 5, record.value().length - 5, null));
      rows.add(new ArrayList<>());
      for (Column column : schema.columns()) {
        rows.getLast()
            .add(
                switch (decoded.get(column.name())) {
                  case null -> null;
                  case CharSequence text -> text.toString();
                  case Integer number -> (Object) number.longValue();
                  case ByteBuffer bytes -> Utils.toArray(bytes);
                  case Object value -> value;
                });
      }
    }
    return rows;
  }

  @Override
  protected AutoCloseable createBackup() throws IOException {
    return cluster.createRestorePoint();
  }

  @Override
  public Sink createUpsertSink() {
    return new KafkaSinkFactory().createSink(jsonOptions.withOption("mode", "upsert"), SCHEMA);
  }

  @Override
  public void watchDeletes(int keyCount) {
    // The topic keeps every tombstone.
  }

  @Override
  public Set<Long> readDeletedIds(int keyCount) throws Exception {
    return topic.readRecords().stream()
        .filter(record -> record.value() == null)
        .map(record -> JsonMapper.shared().readTree(record.key()).path("id").asLong())
        .collect(Collectors.toSet());
  }

  @Override
  public Map<Long, String> readNamesById() throws Exception {
    Map<Long, String> names = new HashMap<>();
    for (var record : topic.readRecords()) {
      names.compute(
          JsonMapper.shared().readTree(record.key()).path("id").asLong(),
          (_, _) ->
              record.value() == null
                  ? null
                  : JsonMapper.shared().readTree(record.value()).path("name").asString());
    }
    return names;
  }

  @Test
  void writesJsonAndATombstoneOnlyForARemovedKey() throws Exception {
    SinkDriver driver =
        openJsonDriver(1)
            .addRow(0, 1, "a")
            .addChange(Operation.UPDATE_BEFORE, 0, 1, "a")
            .writeRows();
    driver
        .addChange(Operation.UPDATE_AFTER, 0, 1, "\"")
        .addChange(Operation.DELETE, 0, 1, null)
        .addChange(Operation.UPDATE_BEFORE, 0, 2, "b")
        .addChange(Operation.UPDATE_BEFORE, 0, 3, "c")
        .commitRows();

    assertThat(topic.readRecords())
        .map(record -> (record.key() + "=" + record.value()).replace('"', '\''))
        .containsExactly(
            "{'id':1}={'id':1,'name':'a'}",
            "{'id':1}={'id':1,'name':'\\''}",
            "{'id':1}=null",
            "{'id':2}=null",
            "{'id':3}=null");
  }

  @Test
  void writesNoTombstoneForAnUpdateThatACheckpointDivides() throws Exception {
    SinkDriver driver =
        openDriver(new KafkaSinkFactory().createSink(jsonOptions, SCHEMA), SCHEMA, 1);
    driver.addChange(Operation.UPDATE_BEFORE, 0, 1, "a").commitRows();
    driver.addChange(Operation.UPDATE_AFTER, 0, 1, "b").commitRows();
    Set<Long> deletedIds = readDeletedIds(2);

    ExpectedFailure.assertFailsWith("[1L]", () -> assertThat(deletedIds).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert"})
  void keepsEachKeyInItsPartitionAfterAnIncrease(String mode) throws Exception {
    Sink sink = new KafkaSinkFactory().createSink(jsonOptions.withOption("mode", mode), SCHEMA);
    openDriver(sink, SCHEMA, 1).close();
    topic.addPartitions(8);

    openDriver(sink, SCHEMA, 2).addRow(0, 1, "a").addRow(0, 2, "b").addRow(0, 3, "c").commitRows();

    assertThat(topic.readRecords()).hasSize(3);
  }

  @Test
  void findsTheSinksThatHaveCommittedThroughAnotherAddressOrProgressTopic() throws Exception {
    ConnectorOptions other = jsonOptions.withOption("progress_topic", topic.getName() + "-other");
    Sink inspected = new KafkaSinkFactory().createSink(jsonOptions, SCHEMA);
    List<ConnectorOptions> others = List.of(other.withOption("bootstrap_servers", "retired:9092"));
    SinkDriver driver = openDriver(new KafkaSinkFactory().createSink(other, SCHEMA), SCHEMA, 1);
    assertThat(inspected.inspectTarget(others).committedSinkIds()).isEmpty();

    driver.addRow(0, 1, "a").commitRows();
    assertThat(inspected.inspectTarget(others).committedSinkIds()).hasSize(1);

    topic.recreateTopic(1);
    assertThat(inspected.inspectTarget(others).committedSinkIds()).isEmpty();
  }

  @Test
  void commitsNothingToATopicThatWasCreatedAgain() throws Exception {
    SinkDriver driver = openDriver(1);
    driver.addRow(0, 1, "a").commitRows();
    assertThat(driver.getConnection().readClaimedProgress().getFirst().nextSequence()).isOne();

    topic.recreateTopic(1);

    assertFailure(Kind.RETRYABLE, driver.getConnection()::readClaimedProgress)
        .contains("created again");
    assertFailure(Kind.RETRYABLE, driver.addRow(0, 2, "b")::commitRows);
    assertThat(repeatClaim(createSink(SCHEMA))).allMatch(VnodeProgress::isMissing);
  }

  @Test
  void rejectsAnOversizedRecordWithItsTransaction() throws Exception {
    SinkDriver driver = openDriver(1).addRow(0, 1, "a").addRow(0, 2, "b".repeat(5 << 20));

    assertFailure(Kind.REJECTED, driver::commitRows).contains("max.request.size");

    assertThat(openDriver(1).getCommittedRowCount()).isZero();
    assertIds(List.of());
  }

  @Test
  void rejectsAProgressTopicWithRetentionAndAMissingTarget() throws Exception {
    try (KafkaTopic progress = new KafkaTopic(cluster, 1)) {
      Sink sink =
          new KafkaSinkFactory()
              .createSink(jsonOptions.withOption("progress_topic", progress.getName()), SCHEMA);
      assertFailure(Kind.REJECTED, () -> openDriver(sink, SCHEMA, 1)).contains("cleanup.policy");
      topic.deleteTopic();
      assertFailure(Kind.REJECTED, () -> sink.checkTarget(0)).contains("does not exist");
    }
  }

  private SinkDriver openJsonDriver(long generation) throws SinkException {
    return openDriver(createUpsertSink(), SCHEMA, generation);
  }
}
