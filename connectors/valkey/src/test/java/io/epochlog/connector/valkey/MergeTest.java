package io.epochlog.connector.valkey;

import static io.epochlog.rpc.proto.QueryColumn.Aggregate.LAST;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.MAX;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.MIN;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.testing.SinkDriver;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

class MergeTest extends ValkeyFixture {
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 20, 38})
  void mergesDecimalsAsBigDecimalDoes(int scale) throws Exception {
    String type = "decimal(38," + scale + ")";
    SinkDriver driver =
        openDriver(createGroupedOptions(SUM, MIN, MAX), createSchema(type, type, type));
    Random random = new Random(scale);
    ListMultimap<String, BigDecimal> valuesByKey = ArrayListMultimap.create();
    for (int row = 1; row <= 9000; row++) {
      int key = random.nextInt(2000);
      BigInteger magnitude =
          random.nextBoolean()
              ? new BigInteger(random.nextInt(126), random)
              : BigInteger.TEN.pow(key % 38).subtract(BigInteger.valueOf(random.nextInt(3)));
      BigDecimal value =
          new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), scale);
      valuesByKey.put("card:" + key, value);
      driver.addRow(key % VNODES.end(), Integer.toString(key), value, value, value);
      // A transaction of this size exceeds the default memory limit, so it uses the temporary file.
      if (row % 3000 == 0) {
        driver.commitRows();
      }
    }
    Jedis client = openClient();
    valuesByKey
        .asMap()
        .forEach(
            (key, values) ->
                assertThat(client.hmget(key, "v0", "v1", "v2"))
                    .as("%s", values)
                    .containsExactly(
                        values.stream().reduce(BigDecimal::add).orElseThrow().toPlainString(),
                        Collections.min(values).toPlainString(),
                        Collections.max(values).toPlainString()));
  }

  @ParameterizedTest
  @CsvSource({
    "0.1, 0.2, 0.3",
    "-Infinity, Infinity, NaN",
    "Infinity, NaN, NaN",
    "1, Infinity, Infinity",
    "-Infinity, -5, -Infinity",
    "-1.5, 1.5, 0.0"
  })
  void mergesFloatsInEitherOrder(String low, String high, String sum) throws Exception {
    SinkDriver driver =
        openDriver(
            createGroupedOptions(SUM, MIN, MAX), createSchema("float64", "float64", "float64"));
    for (List<String> order : List.of(List.of(low, high), List.of(high, low))) {
      order.stream()
          .map(Double::valueOf)
          .forEach(value -> driver.addRow(0, order.getFirst(), value, value, value));
      driver.commitRows();
      assertThat(openClient().hmget("card:" + order.getFirst(), "v0", "v1", "v2"))
          .containsExactly(sum, low, high);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2024-01-01T00:00:00Z, 2024-01-01T00:00:00.500Z",
    "2024-01-01T00:00:00.500Z, 2024-01-01T00:00:00.500001Z",
    "0999-12-31T00:00:00Z, 1000-01-01T00:00:00Z"
  })
  void ordersTimestampsOfDifferentWidths(Instant low, Instant high) throws Exception {
    openDriver(createGroupedOptions(MIN, MAX), createSchema("timestamp", "timestamp"))
        .addRow(0, "a", high, low)
        .addRow(0, "a", low, high)
        .commitRows();
    assertThat(openClient().hmget("card:a", "v0", "v1"))
        .containsExactly(low.toString(), high.toString());
  }

  @Test
  void subtractsRetractionBeyondInt64() throws Exception {
    openDriver(createGroupedOptions(SUM, LAST), createSchema("int64", "string"))
        .addRow(0, "a", Long.MAX_VALUE, "kept")
        .addChange(Operation.DELETE, 0, "a", Long.MIN_VALUE, "ignored")
        .commitRows();
    assertThat(openClient().hmget("card:a", "v0", "v1"))
        .containsExactly("18446744073709551615", "kept");
  }

  @Test
  void addsEachChangeOnceIfALaterSumExceedsInt64() throws Exception {
    SinkDriver driver = openDriver(createGroupedOptions(SUM, SUM), createSchema("int64", "int64"));
    driver
        .addRow(0, "old", 3, 0)
        .addRow(0, "zero", 0, 0)
        .addRow(0, "large", 1, Long.MAX_VALUE)
        .commitRows();
    driver
        .addRow(0, "old", 1, -2)
        .addRow(0, "zero", 0, null)
        .addRow(0, "new", 5, null)
        .addRow(0, "old", 1, 7)
        .addRow(0, "large", 1, 1)
        .commitRows();
    Jedis client = openClient();
    assertThat(client.hmget("card:old", "v0", "v1")).containsExactly("5", "5");
    assertThat(client.hmget("card:zero", "v0", "v1")).containsExactly("0", "0");
    assertThat(client.hmget("card:new", "v0", "v1")).containsExactly("5", null);
    assertThat(client.hmget("card:large", "v0", "v1")).containsExactly("2", "9223372036854775808");
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_5", "V0_6"})
  void replacesAndDeletesLargeValuesWithoutReadingThem(FeatureLevel level) throws Exception {
    String large = "x".repeat(100_000);
    SinkDriver driver =
        openDriver(createUpsertOptions().withFeatureLevel(level), createSchema("string", "int64"));
    driver.addRow(0, "a", large, 1).addRow(0, "b", large, 1).addRow(0, "c", large, 1).commitRows();
    Jedis client = openClient();
    client.configResetStat();

    driver.addRow(0, "a", "small", 2).addRow(0, "b", null, 2);
    driver.addChange(Operation.DELETE, 0, "c", null, null).commitRows();

    assertThat(client.info("stats")).containsPattern("total_net_output_bytes:\\d{1,4}\\s");
    assertThat(List.of("a", "b", "c"))
        .map(key -> client.hgetAll("card:" + key))
        .containsExactly(Map.of("v0", "small", "v1", "2"), Map.of("v1", "2"), Map.of());
  }

  @Test
  void escapesSeparatorsInKeys() throws Exception {
    Schema schema = new Schema(createSchema("string", "int64").columns(), List.of("id", "v0"));
    openDriver(createUpsertOptions(), schema)
        .addRow(0, "a:b", "c", 1)
        .addRow(0, "a", "b:c", 1)
        .addRow(0, "a\\", "\\N", 1)
        .commitRows();
    assertThat(openClient().keys("card:*"))
        .containsExactlyInAnyOrder("card:a\\:b:c", "card:a:b\\:c", "card:a\\\\:\\\\N");
  }

  @Test
  void letsNoChangeSpanVnodes() {
    ConnectorOptions options = createGroupedOptions(SUM);
    QueryPlan.Builder plan = options.toSpec().getQuery().toBuilder();
    plan.getGroupingBuilder().setSpansVnodes(true);
    Sink sink =
        new ValkeySinkFactory().createSink(options.withQuery(plan.build()), createSchema("int64"));
    assertThat(sink.getCombiningRule().orElseThrow())
        .isInstanceOfSatisfying(
            Aggregation.class, rule -> assertThat(rule.spansVnodes()).isFalse());
  }
}
