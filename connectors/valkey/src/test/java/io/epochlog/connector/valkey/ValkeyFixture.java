package io.epochlog.connector.valkey;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryGrouping;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Runs each test of a subclass against a new server of Valkey, and one of Redis. */
@ParameterizedClass
@ValueSource(strings = {"valkey", "redis"})
@Timeout(60)
abstract class ValkeyFixture {
  static final VnodeRange VNODES = new VnodeRange(0, 300);

  @Parameter String product = "";
  @TempDir Path directory;
  @AutoClose ValkeyServer server;
  final SinkClaim claim =
      new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES);
  private final List<AutoCloseable> resources = new ArrayList<>();

  static ConnectorOptions createOptions(String... urls) {
    return ConnectorOptions.create("valkey", Path.of("/"))
        .withOption("url", urls)
        .withOption("key_prefix", "card:");
  }

  /**
   * Returns a schema with the string key {@code id}, and the columns {@code v0}, {@code v1} and so
   * on.
   */
  static Schema createSchema(String... valueTypes) {
    List<Column> columns = new ArrayList<>(List.of(new Column("id", ColumnType.STRING)));
    for (String type : valueTypes) {
      columns.add(new Column("v" + (columns.size() - 1), ColumnType.parse(type)));
    }
    return new Schema(columns, List.of("id"));
  }

  /** The column {@code id} is a string, and the others are integers. */
  static Schema createKeyedSchema(int keyCount, String... names) {
    return new Schema(
        Arrays.stream(names)
            .map(name -> new Column(name, ColumnType.parse(name.equals("id") ? "string" : "int64")))
            .toList(),
        List.of(names).subList(0, keyCount));
  }

  static void assertFailure(SinkException.Kind kind, String message, ThrowingCallable call) {
    assertThatExceptionOfType(SinkException.class)
        .isThrownBy(call)
        .withMessageContaining(message)
        .extracting(SinkException::getKind)
        .isEqualTo(kind);
  }

  @BeforeEach
  void startServer() throws IOException {
    server = new ValkeyServer(product, directory.resolve("server"));
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  Jedis openClient() {
    Jedis client = server.openClient();
    resources.add(client);
    return client;
  }

  /** Returns {@code options} with the URL of a new {@link CommandInterceptor}. */
  ConnectorOptions interceptCommands(ConnectorOptions options, Predicate<List<String>> filter)
      throws IOException {
    CommandInterceptor interceptor = new CommandInterceptor(server.getPort(), filter);
    resources.add(interceptor);
    return options.withOption("url", interceptor.getUrl());
  }

  /** Runs the commands with which {@code message} says to aggregate only later rows of a key. */
  void acceptLoss(String message, String key) {
    Jedis client = openClient();
    Matcher commands = Pattern.compile("(HDEL|HSET) (\\S+) KEY").matcher(message);
    while (commands.find()) {
      if (commands.group(1).equals("HDEL")) {
        client.hdel(commands.group(2), key);
      } else {
        client.hset(commands.group(2), key, "1");
      }
    }
  }

  ConnectorOptions createUpsertOptions() {
    return createOptions(server.getUrl()).withOption("mode", "upsert");
  }

  ConnectorOptions createGroupedOptions(QueryColumn.Aggregate... aggregates) {
    QueryPlan.Builder plan = QueryPlan.newBuilder().setGrouping(QueryGrouping.getDefaultInstance());
    plan.addColumnsBuilder().setName("id");
    for (QueryColumn.Aggregate aggregate : aggregates) {
      plan.addColumnsBuilder().setAggregate(aggregate);
    }
    return createOptions(server.getUrl()).withQuery(plan.build());
  }

  ConnectorOptions createSums(Schema schema) {
    return createSums(schema, "_row_count", name -> "_count_" + name);
  }

  /** Plans a nullable sum for each column outside the key that is no count. */
  ConnectorOptions createSums(
      Schema schema, String rowCountName, UnaryOperator<String> valueCountNameBySum) {
    QueryPlan.Builder plan = QueryPlan.newBuilder();
    plan.getGroupingBuilder().setAcceptsRetractions(true);
    for (Column column : schema.columns()) {
      QueryColumn.Builder planned = plan.addColumnsBuilder().setName(column.name());
      String valueCountName = valueCountNameBySum.apply(column.name());
      boolean isInternal = column.name().startsWith("_");
      if (isInternal || List.of(rowCountName, valueCountName).contains(column.name())) {
        planned.setAggregate(QueryColumn.Aggregate.COUNT).setInternal(isInternal);
      } else if (!schema.key().contains(column.name())) {
        planned
            .setAggregate(QueryColumn.Aggregate.SUM)
            .getSumCountsBuilder()
            .setRowCountIndex(schema.findColumnIndex(rowCountName))
            .setValueCountIndex(schema.findColumnIndex(valueCountName));
      }
    }
    return createOptions(server.getUrl()).withQuery(plan.build());
  }

  SinkDriver openDriver(ConnectorOptions options, Schema schema) throws SinkException {
    return claimVnodes(
        new SinkDriver(new ValkeySinkFactory().createSink(options, schema), schema, claim));
  }

  SinkDriver claimVnodes(SinkDriver driver) throws SinkException {
    resources.add(driver);
    driver.claimVnodes();
    return driver;
  }
}
