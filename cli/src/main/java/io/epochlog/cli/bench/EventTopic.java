package io.epochlog.cli.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Polling;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The Kafka topic of whole card events, and the job file's entries that read it.
 *
 * @param registryUrl the schema registry of an Avro topic; null for JSON
 * @param hasEventCount whether records also have the field {@code event_count}, which is 1. A keyed
 *     mode needs it, and takes every column of the log, so such a job ignores the other fields.
 */
public record EventTopic(
    String bootstrapServers, @Nullable String registryUrl, InputRows rows, boolean hasEventCount) {
  /** The topic's name. */
  public static final String NAME = "card-events";

  /** The id of the first schema in a new registry. */
  private static final int SCHEMA_ID = 1;

  /** A submission recognizes the partitioner from the existing records, as in a real topic. */
  private static final int INITIAL_RECORD_COUNT = 256;

  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LEADER_POLL_INTERVAL = Duration.ofMillis(50);

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER).build();
  private static final Column EVENT_COUNT = new Column("event_count", ColumnType.INT64);

  /** Creates a Kafka client, which the caller closes. */
  public Admin createAdmin() {
    return Admin.create(Map.<String, Object>of("bootstrap.servers", bootstrapServers));
  }

  /** Creates the topic with one replica, and sends its first records ahead of {@code schedule}. */
  public void createTopic(Admin admin, OfferSchedule schedule, Map<String, String> settings) {
    int partitionCount = rows.partitionCount();
    NewTopic topic = new NewTopic(NAME, partitionCount, (short) 1).configs(settings);
    Futures.getUnchecked(admin.createTopics(List.of(topic)).all());
    // If a partition refuses an idempotent producer's first batch and accepts its second, it
    // refuses every retry of the first as out of order.
    if (!Polling.waitUntil(LEADER_TIMEOUT, LEADER_POLL_INTERVAL, () -> hasAllLeaders(admin))) {
      throw new CommandException(
          "a partition of topic %s has no leader after %d s"
              .formatted(NAME, LEADER_TIMEOUT.toSeconds()));
    }
    try (EventProducer producer = new EventProducer(this, schedule, new long[partitionCount])) {
      producer.sendInitialRows(Math.ceilDiv(INITIAL_RECORD_COUNT, partitionCount));
    }
  }

  /** Returns the record count of each partition, deleted records included. */
  public long[] fetchEndOffsets(Admin admin) {
    long[] offsets = new long[rows.partitionCount()];
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (int partition = 0; partition < offsets.length; partition++) {
      request.put(new TopicPartition(NAME, partition), OffsetSpec.latest());
    }
    requireNonNull(Futures.getUnchecked(admin.listOffsets(request).all()))
        .forEach((partition, result) -> offsets[partition.partition()] = result.offset());
    return offsets;
  }

  /** Registers the records' schema in a new registry. */
  public void registerSchema(SchemaRegistryServer registry) {
    int id = registry.registerSchema(NAME + "-value", "AVRO", formatAvroSchema());
    Preconditions.checkState(id == SCHEMA_ID, "expected schema id %s, got %s", SCHEMA_ID, id);
  }

  /** Returns the keys {@code schema} and {@code source} of a job file. */
  public Map<String, Object> createJobFields() {
    Map<Boolean, List<Column>> isLogged =
        listFields().stream()
            .collect(
                Collectors.partitioningBy(
                    column -> !hasEventCount || FeatureTable.COLUMNS.contains(column.name())));
    Map<String, Object> source = new LinkedHashMap<>();
    source.put("type", "kafka");
    source.put("bootstrap_servers", Splitter.on(',').splitToList(bootstrapServers));
    source.put("topic", NAME);
    source.put("partitioned_by_key", true);
    if (registryUrl != null) {
      source.put("format", "avro");
      source.put("schema_registry", Map.of("url", registryUrl));
    }
    if (hasEventCount) {
      source.put(
          "ignore_fields", requireNonNull(isLogged.get(false)).stream().map(Column::name).toList());
    }
    Schema schema =
        new Schema(requireNonNull(isLogged.get(true)), rows.generator().getSchema().key());
    return Map.of("schema", createSchemaFields(schema), "source", source);
  }

  /** Returns {@code schema} in the form of a job file. */
  public static Map<String, Object> createSchemaFields(Schema schema) {
    List<Map<String, String>> columns =
        schema.columns().stream()
            .map(column -> Map.of("name", column.name(), "type", column.type().toString()))
            .toList();
    return Map.of("key", schema.key(), "columns", columns);
  }

  byte[] encodeValue(RowBatch batch, int row) {
    List<Column> columns = batch.getSchema().columns();
    List<Object> values = new ArrayList<>(columns.size() + 1);
    for (int column = 0; column < columns.size(); column++) {
      values.add(requireNonNull(batch.getColumn(column).getObject(row)));
    }
    if (hasEventCount) {
      values.add(1L);
    }
    return registryUrl == null
        ? encodeJson(columns, values)
        : SchemaRegistryServer.addHeader(SCHEMA_ID, AvroRecords.encodeRecord(values));
  }

  /** Only a partition's leader answers a request for its end offset. */
  private boolean hasAllLeaders(Admin admin) {
    try {
      fetchEndOffsets(admin);
      return true;
    } catch (UncheckedExecutionException e) {
      if (e.getCause() instanceof RetriableException) {
        return false;
      }
      throw e;
    }
  }

  private static byte[] encodeJson(List<Column> columns, List<Object> values) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      for (int index = 0; index < values.size(); index++) {
        json.writeName((index < columns.size() ? columns.get(index) : EVENT_COUNT).name());
        switch (values.get(index)) {
          case Long number -> json.writeNumber(number);
          case Float number -> json.writeNumber(number);
          case Object other -> json.writeString(other.toString());
        }
      }
      json.writeEndObject();
    }
    return bytes.toByteArray();
  }

  private String formatAvroSchema() {
    return AvroRecords.formatSchema(new Schema(listFields(), List.of()));
  }

  private List<Column> listFields() {
    List<Column> fields = new ArrayList<>(rows.generator().getSchema().columns());
    if (hasEventCount) {
      fields.add(EVENT_COUNT);
    }
    return fields;
  }
}
