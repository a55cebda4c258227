package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.FENCED;
import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.MAX;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Other connections and clients act between a connection's reads and its commit script. */
class ConcurrentCommitTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64", "int64");
  private static final KeyOrderRule ANY_ORDER =
      new KeyOrderRule("job", "sink", List.of(), Long.MAX_VALUE);
  private static final int CONNECTION_COUNT = 4;
  private static final int VNODES_PER_CONNECTION = 8;

  private final Deque<Callable<?>> interruptions = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void mergesAgainAfterAnotherConnectionHasRevokedItsLock(int keyCount) throws Exception {
    SinkDriver paused = openInterruptedDriver(FeatureLevel.V0_6, 0);
    SinkDriver other = openInterruptedDriver(FeatureLevel.V0_6, 1);
    IntStream.range(0, keyCount).forEach(key -> paused.addRow(0, "k" + key, 1, 1));
    if (keyCount > 1) {
      interruptions.add(() -> "the first part is staged");
    }
    interruptions.add(() -> commitRow(other, 1, "k0", 10));

    paused.commitRows();

    assertThat(interruptions).isEmpty();
    assertThat(openClient().hmget("card:k0", "v0", "v1")).containsExactly("11", "10");
    assertThat(openClient().keys("card:*")).hasSize(keyCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000_000_000})
  void neitherRevokesNorWaitsForALockOnOtherKeys(int leaseMillis) throws Exception {
    SinkDriver paused = openInterruptedDriver(FeatureLevel.V0_6, 0);
    SinkDriver other = openInterruptedDriver(FeatureLevel.V0_6, 1);
    commitRow(paused, 0, "first", 1);
    commitRow(other, 1, "b", 1);
    Jedis client = openClient();
    interruptions.add(
        () -> {
          client.eval(
              """
              local fields = redis.call('HGETALL', KEYS[1])
              local lock = cmsgpack.unpack(fields[2])
              lock.time_millis, lock.lease_millis = lock.time_millis - 1, tonumber(ARGV[1])
              redis.call('HSET', KEYS[1], fields[1], cmsgpack.pack(lock))""",
              List.of("epochlog:locks"),
              List.of(Integer.toString(leaseMillis)));
          commitRow(other, 1, "b", 1);
          return assertThat(client.hlen("epochlog:locks")).isOne();
        });

    commitRow(paused, 0, "a", 1);

    assertThat(client.hget("card:a", "v0")).isEqualTo("1");
    assertThat(client.hget("card:b", "v0")).isEqualTo("2");
  }

  /** A worker of release 0.5.0 takes no lock. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void mergesAgainAfterAWriteWithoutLockAtLevel05(int keyCount) throws Exception {
    SinkDriver driver = openInterruptedDriver(FeatureLevel.V0_5, 0);
    IntStream.range(0, keyCount).forEach(key -> driver.addRow(0, "k" + key, 1, 1));
    interruptions.add(() -> openClient().hincrBy("card:k0", "v0", 10));

    driver.commitRows();

    assertThat(openClient().hget("card:k0", "v0")).isEqualTo("11");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsAnotherClientsWriteBetweenItsReadsAndItsScript(int writeCount) throws Exception {
    SinkDriver driver = openInterruptedDriver(FeatureLevel.V0_6, 0);
    commitRow(driver, 0, "a", 1);
    Jedis client = openClient();
    interruptions.addAll(Collections.nCopies(writeCount, () -> client.hincrBy("card:a", "v0", 10)));

    commitRow(driver, 0, "a", 2);

    assertThat(interruptions).isEmpty();
    assertThat(client.hget("card:a", "v0")).isEqualTo(Integer.toString(3 + 10 * writeCount));
  }

  @Test
  void mergesAgainAfterAWriteOfAnotherClustersSinkAtLevel05() throws Exception {
    SinkDriver driver = openInterruptedDriver(FeatureLevel.V0_6, 0);
    commitRow(driver, 0, "a", 1);
    interruptions.add(
        () -> {
          claimVnodes(
              new FakeCatalog()
                  .submitJob(SCHEMA, "other")
                  .addSink(createGroupedOptions(SUM, MAX))
                  .createDriver(0));
          openClient().del(CommitKeys.LOCKING_WRITERS_KEY);
          return openClient().hincrBy("card:a", "v0", 10);
        });
    interruptions.add(() -> openClient().hincrBy("card:a", "v0", 100));

    commitRow(driver, 0, "a", 1);

    assertThat(openClient().hget("card:a", "v0")).isEqualTo("112");
  }

  @Test
  void writesNothingAfterAnotherClaim() throws Exception {
    SinkDriver driver = openInterruptedDriver(FeatureLevel.V0_6, 0);
    interruptions.add(() -> openInterruptedDriver(FeatureLevel.V0_6, 0));

    assertFailure(FENCED, "claimed a vnode", () -> commitRow(driver, 0, "a", 1));

    assertThat(openClient().keys("card:*")).isEmpty();
  }

  @Test
  void writesNothingAfterAChangeOfItsPermissions() throws Exception {
    SinkDriver driver = openInterruptedDriver(FeatureLevel.V0_6, 0).addRow(0, "a", 1, 1);
    Jedis client = openClient();
    interruptions.add(() -> client.aclSetUser("default", "resetkeys", "~epochlog:*", "~card:a"));

    assertFailure(REJECTED, "NOPERM", () -> commitRow(driver, 0, "b", 1));

    client.aclSetUser("default", "allkeys");
    assertThat(client.keys("card:*")).isEmpty();
    assertThat(openInterruptedDriver(FeatureLevel.V0_6, 0).getCommittedRowCount()).isZero();
  }

  @Test
  void stopsAtAHashThatIsDeletedMeanwhile() throws Exception {
    SinkDriver driver = openInterruptedDriver(FeatureLevel.V0_6, 0);
    commitRow(driver, 0, "a", 5);
    interruptions.add(() -> openClient().del("card:a"));

    assertFailure(REJECTED, "deleted or expired", () -> commitRow(driver, 0, "a", 1));

    assertThat(openClient().exists("card:a")).isFalse();
  }

  @Test
  void writesNothingIfAHashIsReplacedMeanwhile() throws Exception {
    SinkDriver driver = openInterruptedDriver(FeatureLevel.V0_6, 0).addRow(0, "a", 1, 1);
    Jedis client = openClient();
    interruptions.add(() -> client.set("card:a", "text"));

    assertFailure(REJECTED, "WRONGTYPE", () -> commitRow(driver, 0, "b", 1));

    assertThat(client.keys("card:*")).containsExactly("card:a");
    client.del("card:a");
    commitRow(openInterruptedDriver(FeatureLevel.V0_6, 0).addRow(0, "a", 1, 1), 0, "b", 1);
    assertThat(List.of("a", "b")).map(key -> client.hget("card:" + key, "v0")).containsOnly("1");
  }

  /** Every connection changes the same hot keys, some commits are large, and some are aborted. */
  @ParameterizedTest
  @CsvSource({"1, V0_6", "2, V0_6", "3, V0_5"})
  void matchesAModelOfConnectionsThatShareKeys(int seed, FeatureLevel level) throws Exception {
    Sink sink =
        new ValkeySinkFactory()
            .createSink(createGroupedOptions(SUM, MAX).withFeatureLevel(level), SCHEMA);
    Map<String, Long> expected = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Callable<Boolean>> writers = new ArrayList<>();
      for (int index = 0; index < CONNECTION_COUNT; index++) {
        VnodeRange vnodes =
            new VnodeRange(index * VNODES_PER_CONNECTION, (index + 1) * VNODES_PER_CONNECTION);
        Random random = new Random(seed * CONNECTION_COUNT + index);
        writers.add(() -> writeRandomRows(sink, vnodes, random, executor, expected));
      }
      for (Future<Boolean> writer : executor.invokeAll(writers)) {
        writer.get();
      }
    }

    Jedis client = openClient();
    assertThat(Maps.toMap(client.keys("card:*"), key -> Long.valueOf(client.hget(key, "v0"))))
        .isEqualTo(expected);
    assertThat(client.keys("*staged*")).isEmpty();
  }

  private boolean writeRandomRows(
      Sink sink, VnodeRange vnodes, Random random, Executor executor, Map<String, Long> expected)
      throws SinkException {
    SinkClaim ownClaim = new SinkClaim(claim.sinkId(), claim.generation(), 0, vnodes);
    ListMultimap<Integer, String> keysByVnode = ArrayListMultimap.create();
    for (int round = 0; round <= 12; round++) {
      for (int count = round % 6 == 3 ? 12_000 : 300; count > 0; count--) {
        String key = "k" + (int) Math.pow(3000, random.nextDouble());
        keysByVnode.put(vnodes.start() + random.nextInt(VNODES_PER_CONNECTION), key);
        expected.merge("card:" + key, 1L, Long::sum);
      }
      boolean isAborted = round < 12 && random.nextBoolean();
      long delayNanos = (long) Math.pow(2e8, 0.6 + 0.4 * random.nextDouble());
      try (SinkDriver driver = new SinkDriver(sink, SCHEMA, ownClaim)) {
        driver.claimVnodes();
        for (int vnode : keysByVnode.keySet()) {
          keysByVnode.get(vnode).stream()
              .skip(driver.getCommittedSequence(vnode))
              .forEach(key -> driver.addRow(vnode, key, 1, 1));
        }
        if (isAborted) {
          CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, executor)
              .execute(driver.getConnection()::abort);
        }
        driver.commitRows();
      } catch (SinkException e) {
        if (!isAborted || e.getKind() != SinkException.Kind.RETRYABLE) {
          throw e;
        }
      }
    }
    return true;
  }

  private static boolean commitRow(SinkDriver driver, int vnode, String key, long value)
      throws SinkException {
    driver.addRow(vnode, key, value, value).commitRows();
    return true;
  }

  /**
   * The connection runs the next interruption when it asks for its rule, after each part's reads.
   */
  private SinkDriver openInterruptedDriver(FeatureLevel level, int vnode) throws SinkException {
    SinkClaim ownClaim =
        new SinkClaim(claim.sinkId(), claim.generation(), 0, new VnodeRange(vnode, vnode + 1));
    SinkConnection connection =
        new ValkeySinkFactory()
            .createSink(createGroupedOptions(SUM, MAX).withFeatureLevel(level), SCHEMA)
            .createCheckingConnection(ownClaim, this::runInterruption);
    return claimVnodes(new SinkDriver(connection, SCHEMA, ownClaim));
  }

  private KeyOrderRule runInterruption() {
    if (!interruptions.isEmpty()) {
      assertThatCode(interruptions.remove()::call).doesNotThrowAnyException();
    }
    return ANY_ORDER;
  }
}
