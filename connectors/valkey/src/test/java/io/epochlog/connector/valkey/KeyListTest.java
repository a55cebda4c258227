package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.SinkDriver;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import redis.clients.jedis.DefaultJedisClientConfig;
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

  /** Every connection merges, and the upsert removes entries from updates and from buckets. */
  @Test
  void listsExactlyTheKeysOfConcurrentConnections() throws Exception {
    Sink sink = new ValkeySinkFactory().createSink(createGroupedOptions(SUM), SCHEMA);
    int connectionCount = 4;
    int keyCount = 24_000;
    List<Callable<Boolean>> writers = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      int vnode = index;
      SinkClaim ownClaim =
          new SinkClaim(claim.sinkId(), claim.generation(), 0, new VnodeRange(vnode, vnode + 1));
      SinkDriver driver = claimVnodes(new SinkDriver(sink, SCHEMA, ownClaim));
      writers.add(
          () -> {
            for (int key = vnode; key < keyCount; key += connectionCount) {
              driver.addRow(vnode, "k" + key, 1);
              if (key % 800 == vnode) {
                driver.commitRows();
              }
            }
            driver.commitRows();
            return true;
          });
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Boolean> writer : executor.invokeAll(writers)) {
        writer.get();
      }
    }
    SinkDriver upserts = openDriver(createUpsertOptions(), SCHEMA);
    for (int key = 0; key < keyCount; key += 7) {
      upserts.addChange(Operation.DELETE, key % VNODES.end(), "k" + key, 1);
    }
    upserts.commitRows();

    List<Group> groups =
        IntStream.range(0, 2 * keyCount)
            .mapToObj(key -> new Group(("card:k" + key).getBytes(UTF_8), 0))
            .toList();
    try (Jedis client =
        new Jedis(
            new CommandBuffer.BufferConnection(
                new Socket(InetAddress.getLoopbackAddress(), server.getPort()),
                DefaultJedisClientConfig.builder().build()))) {
      assertThat(client.hlen("epochlog:key-updates:1:card:")).isLessThan(40);
      KeyList.openForReads(client, new KeySpace("card:", 1)).readEntries(client, groups, null);
    }
    assertThat(IntStream.range(0, groups.size()))
        .allMatch(
            key ->
                requireNonNull(groups.get(key).storedEntry).isListed()
                    == (key < keyCount && key % 7 != 0));
  }

  private SinkDriver openSumDriver() throws SinkException {
    return openDriver(createGroupedOptions(SUM), SCHEMA);
  }
}
