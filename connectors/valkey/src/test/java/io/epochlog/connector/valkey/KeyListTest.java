package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.Jedis;

/** The compact list of keys, and its coexistence with that of release 0.5.0. */
class KeyListTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64");
  private static final String DIGESTS_KEY = "epochlog:key-digests:1:card:";
  private static final String RELEASED_KEY = "epochlog:deleted-keys:1:card:";
  private static final String MISSING_KEY = "epochlog:missing-keys:1:card:";

  @Test
  void findsExactlyTheDeletedKeysInTwentyBytesForEachKey() throws Exception {
    int keyCount = 40_000;
    SinkDriver driver = openSumDriver();
    IntStream.range(0, keyCount).forEach(key -> driver.addRow(key % VNODES.end(), "k" + key, 1));
    driver.commitRows();
    Jedis client = openClient();
    assertThat(client.memoryUsage(DIGESTS_KEY, 0)).isLessThan(20L * keyCount);
    List<String> deleted =
        new Random(1).ints(0, keyCount).distinct().limit(400).mapToObj(key -> "k" + key).toList();
    for (String key : deleted) {
      client.del("card:" + key);
      driver.addRow(0, key, 1).addRow(0, "new-" + key, 1);
    }

    assertFailure(REJECTED, "deleted or expired", driver::commitRows);

    assertThat(client.hkeys(MISSING_KEY))
        .containsExactlyInAnyOrderElementsOf(Lists.transform(deleted, key -> "card:" + key));
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_5", "V0_6"})
  void forgetsAKeyThatAUserHasDeletedOnPurpose(FeatureLevel firstLevel) throws Exception {
    openDriver(createGroupedOptions(SUM).withFeatureLevel(firstLevel), SCHEMA)
        .addRow(0, "deleted", 1)
        .addRow(0, "restored", 1)
        .commitRows();
    Jedis client = openClient();
    client.del("card:deleted");
    client.hset(RELEASED_KEY, Map.of("card:deleted", "1", "card:restored", "1"));
    SinkDriver driver = openSumDriver();

    driver.addRow(0, "other", 1).commitRows();
    assertThat(client.exists(RELEASED_KEY)).isFalse();
    driver.addRow(0, "deleted", 5).commitRows();
    assertThat(client.hget("card:deleted", "v0")).isEqualTo("5");

    client.del("card:deleted", "card:restored");
    driver.addRow(0, "deleted", 1).addRow(0, "restored", 1);
    assertFailure(REJECTED, "deleted or expired", driver::commitRows);
    assertThat(client.hkeys(MISSING_KEY)).containsOnly("card:deleted", "card:restored");
  }

  @Test
  void keepsTheListOfRelease05AfterTheFinalization() throws Exception {
    openDriver(createGroupedOptions(SUM).withFeatureLevel(FeatureLevel.V0_5), SCHEMA)
        .addRow(0, "a", 1)
        .commitRows();

    openSumDriver().addRow(0, "b", 1).commitRows();

    Jedis client = openClient();
    assertThat(client.exists(DIGESTS_KEY)).isFalse();
    assertThat(client.hkeys("epochlog:keys:1:card:")).containsOnly("card:a", "card:b");
  }

  @Test
  void listsAHashAgainThatAnotherClientHasReleasedAndLoaded() throws Exception {
    SinkDriver driver = openSumDriver();
    driver.addRow(0, "loaded", 1).commitRows();
    Jedis client = openClient();
    client.del("card:loaded");
    client.hset(RELEASED_KEY, "card:loaded", "1");
    driver.addRow(0, "other", 1).commitRows();
    client.hset("card:loaded", "v0", "1");
    driver.addRow(0, "loaded", 1).commitRows();
    client.del("card:loaded");

    assertFailure(REJECTED, "deleted or expired", driver.addRow(0, "loaded", 1)::commitRows);
  }

  @Test
  void stopsAtADeletedHashThatAnotherClientHasLoaded() throws Exception {
    SinkDriver driver = openSumDriver();
    driver.addRow(0, "a", 1).commitRows();
    Jedis client = openClient();
    client.hset("card:loaded", "v0", "10");
    driver.addRow(0, "loaded", 2).commitRows();
    assertThat(client.hget("card:loaded", "v0")).isEqualTo("12");
    client.del("card:loaded");

    assertFailure(REJECTED, "deleted or expired", driver.addRow(0, "loaded", 1)::commitRows);
  }

  private SinkDriver openSumDriver() throws SinkException {
    return openDriver(createGroupedOptions(SUM), SCHEMA);
  }
}
