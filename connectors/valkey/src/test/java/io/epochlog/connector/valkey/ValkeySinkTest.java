package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ChangeWritingContract;
import io.epochlog.testing.FailoverContract;
import io.epochlog.testing.SinkContract;
import io.epochlog.testing.SinkLifecycleContract;
import io.epochlog.testing.TargetChecksContract;
import io.epochlog.testing.TargetInspectionContract;
import io.epochlog.testing.UpdatePairingContract;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;

/** Runs the sink contract in mode upsert. */
class ValkeySinkTest extends SinkContract
    implements ChangeWritingContract,
        FailoverContract,
        SinkLifecycleContract,
        TargetChecksContract,
        TargetInspectionContract,
        UpdatePairingContract {
  @TempDir Path directory;
  @AutoClose @Nullable ValkeyServer replica;
  @AutoClose private ValkeyServer server;

  String getProduct() {
    return "valkey";
  }

  @BeforeEach
  void startServer() throws IOException {
    server = new ValkeyServer(getProduct(), directory.resolve("primary"));
  }

  @Override
  protected Sink createSink(Schema schema) {
    return new ValkeySinkFactory().createSink(getFixtureOptions(), schema);
  }

  @Override
  public ConnectorOptions getFixtureOptions() {
    return ValkeyFixture.createOptions(server.getUrl()).withOption("mode", "upsert");
  }

  @Override
  public Sink createFixtureSink() {
    return createSink(SCHEMA);
  }

  @Override
  public void assertIds(List<Long> ids) throws Exception {
    assertThat(readIds()).isEqualTo(ids);
  }

  @Override
  public Sink createUpsertSink() {
    return createSink(SCHEMA);
  }

  @Override
  public void watchDeletes(int keyCount) {
    try (Jedis client = server.openClient();
        Pipeline pipeline = client.pipelined()) {
      IntStream.range(0, keyCount).forEach(id -> pipeline.hset("card:" + id, "other_field", ""));
    }
  }

  @Override
  public Set<Long> readDeletedIds(int keyCount) {
    Set<Long> ids = LongStream.range(0, keyCount).boxed().collect(Collectors.toSet());
    ids.removeAll(readField("other_field").keySet());
    return ids;
  }

  @Override
  public Map<Long, String> readNamesById() {
    return readField("name");
  }

  @Override
  public void makeTargetUnsuitable() {
    try (Jedis client = server.openClient()) {
      client.configSet("appendonly", "no");
    }
  }

  @Override
  public AutoCloseable startLaggingReplica() throws IOException {
    ValkeyServer started = new ValkeyServer(getProduct(), directory.resolve("replica"));
    replica = started;
    started.copyDataFrom(server);
    return () -> started.replacePrimary(server);
  }

  @Override
  protected List<List<@Nullable Object>> readRows(Schema schema) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (Jedis client = server.openClient()) {
      Set<String> keys = new HashSet<>(client.keys("card:*"));
      if (!schema.equals(SCHEMA)) {
        // The sample row with id 1 has only nulls, which read as the fields of an absent hash.
        keys.add("card:1");
      }
      for (String key : keys) {
        List<@Nullable Object> row = new ArrayList<>();
        row.add(Long.valueOf(key.substring("card:".length())));
        for (Column column : schema.columns().subList(1, schema.getColumnCount())) {
          byte[] value = client.hget(key.getBytes(UTF_8), column.name().getBytes(UTF_8));
          row.add(value == null ? null : parseValue(column.type(), value));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  protected AutoCloseable createBackup() throws IOException {
    return server.createRestorePoint();
  }

  private Map<Long, String> readField(String field) {
    Map<Long, Response<String>> responses = new HashMap<>();
    try (Jedis client = server.openClient()) {
      Set<String> keys = client.keys("card:*");
      try (Pipeline pipeline = client.pipelined()) {
        keys.forEach(
            key ->
                responses.put(
                    Long.valueOf(key.substring("card:".length())), pipeline.hget(key, field)));
      }
    }
    responses.values().removeIf(response -> response.get() == null);
    return Maps.transformValues(responses, Response::get);
  }

  private static Object parseValue(ColumnType type, byte[] value) {
    String text = new String(value, UTF_8);
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.valueOf(text);
      case INT8, INT16, INT32, INT64 -> Long.valueOf(text);
      case FLOAT32 -> Float.valueOf(text);
      case FLOAT64 -> Double.valueOf(text);
      case DECIMAL -> new BigDecimal(text);
      case STRING, JSON -> text;
      case BYTES -> value;
      case UUID -> UUID.fromString(text);
      case DATE -> LocalDate.parse(text);
      case TIMESTAMP -> Instant.parse(text);
    };
  }
}
