package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.MoreCollectors;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** The changes of one vnode exceed a connection's memory. */
class LargeVnodeTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64");
  private static final int KEY_COUNT = 5000;

  @ParameterizedTest
  @EnumSource(names = {"V0_5", "V0_6"})
  void sendsBoundedCommandsAndAppliesAllOfThemOrNone(FeatureLevel level) throws Exception {
    Jedis client = openClient();
    // The changes of the vnode take more than this in one command.
    client.configSet("proto-max-bulk-len", "1mb");
    String padding = "x".repeat(100);
    client.set("card:last", "text");
    for (boolean succeeds : new boolean[] {false, true}) {
      SinkDriver driver = openDriver(createGroupedOptions(SUM).withFeatureLevel(level), SCHEMA);
      assertThat(driver.getCommittedRowCount()).isZero();
      IntStream.range(0, 3 * KEY_COUNT)
          .forEach(row -> driver.addRow(0, padding + row % KEY_COUNT, 1));
      driver.addRow(0, "last", 1);
      if (succeeds) {
        driver.commitRows();
      } else {
        assertFailure(REJECTED, "WRONGTYPE", driver::commitRows);
        assertThat(client.keys("card:*")).containsExactly("card:last");
        client.del("card:last");
      }
      assertThat(client.keys("*staged*")).isEmpty();
    }

    assertThat(IntStream.range(0, KEY_COUNT))
        .allMatch(key -> client.hget("card:" + padding + key, "v0").equals("3"));
  }

  @Test
  void servesOtherClientsBetweenTheChangesOfOneVnode() throws Exception {
    SinkDriver driver = openDriver(createGroupedOptions(SUM), SCHEMA);
    IntStream.range(0, KEY_COUNT).forEach(key -> driver.addRow(0, "k%04d".formatted(key), 1));

    driver.commitRows();

    // The append-only file has the writes of each script as one transaction.
    server.createRestorePoint();
    List<Integer> keyCounts =
        Splitter.on("\r\nEXEC\r\n")
            .splitToStream(readAppendOnlyFile())
            .map(script -> Splitter.on("\r\nHSET\r\n$10\r\ncard:k").splitToList(script).size() - 1)
            .toList();
    assertThat(keyCounts).allMatch(count -> count < KEY_COUNT / 3);
    assertThat(keyCounts.stream().mapToInt(count -> count).sum()).isEqualTo(KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesAnInterruptedCommitBeforeAnyOtherWrite(boolean isOtherSink) throws Exception {
    SinkDriver other =
        claimVnodes(
            new SinkDriver(
                new ValkeySinkFactory().createSink(createGroupedOptions(SUM), SCHEMA),
                SCHEMA,
                new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES)));
    interruptCommit(openDriver(createCutOptions(), SCHEMA));
    Jedis client = openClient();

    SinkDriver next = isOtherSink ? other : openDriver(createGroupedOptions(SUM), SCHEMA);
    assertThat(next.getCommittedRowCount()).isEqualTo(isOtherSink ? 0 : KEY_COUNT + 1);
    assertThat(client.exists("card:last")).isEqualTo(!isOtherSink);
    next.addRow(1, "last", 10).commitRows();

    assertThat(client.hget("card:last", "v0")).isEqualTo("11");
    assertThat(client.keys("card:k*"))
        .hasSize(KEY_COUNT)
        .allMatch(key -> client.hget(key, "v0").equals("1"));
    assertThat(client.keys("*staged*")).isEmpty();
    assertThat(client.exists("epochlog:locks")).isFalse();
  }

  @Test
  void dropsAnInterruptedCommitOfASinkWhoseHashesWereDeleted() throws Exception {
    FakeCatalog catalog = new FakeCatalog();
    FakeCatalog.FakeJob dropped = catalog.submitJob(SCHEMA, "a").addSink(createCutOptions());
    interruptCommit(claimVnodes(dropped.createDriver(0)));
    dropped.dropJob();
    Jedis client = openClient();
    client.del(client.keys("card:*").toArray(String[]::new));

    claimVnodes(catalog.submitJob(SCHEMA, "a").addSink(createGroupedOptions(SUM)).createDriver(0))
        .addRow(0, "last", 1)
        .commitRows();

    assertThat(client.keys("card:*")).containsExactly("card:last");
    assertThat(client.hget("card:last", "v0")).isEqualTo("1");
  }

  @Test
  void dropsAnInterruptedCommitOfASinkWhoseFieldsWereDeleted() throws Exception {
    FakeCatalog catalog = new FakeCatalog();
    FakeCatalog.FakeJob dropped = catalog.submitJob(SCHEMA, "a").addSink(createCutOptions());
    interruptCommit(claimVnodes(dropped.createDriver(0)));
    dropped.dropJob();
    Jedis client = openClient();
    client.hset("card:k0", "application_field", "1");
    client.keys("card:*").forEach(key -> client.hdel(key, "v0"));
    FakeCatalog.FakeJob reload = catalog.submitJob(SCHEMA, "a").addSink(createGroupedOptions(SUM));
    reload.allowReplay();

    claimVnodes(reload.createDriver(0)).addRow(0, "last", 1).commitRows();

    assertThat(client.keys("card:*")).containsOnly("card:k0", "card:last");
    assertThat(client.hget("card:last", "v0")).isEqualTo("1");
  }

  @Test
  void finishesAnInterruptedCommitOfADroppedSinkWhoseFieldsWereKept() throws Exception {
    FakeCatalog catalog = new FakeCatalog();
    FakeCatalog.FakeJob dropped = catalog.submitJob(SCHEMA, "a").addSink(createCutOptions());
    interruptCommit(claimVnodes(dropped.createDriver(0)));
    dropped.dropJob();
    Jedis client = openClient();
    client.del("card:k0");
    FakeCatalog.FakeJob next = catalog.submitJob(SCHEMA, "b").addSink(createGroupedOptions(SUM));
    next.allowReplay();

    claimVnodes(next.createDriver(0)).addRow(0, "last", 1).commitRows();

    assertThat(client.hget("card:last", "v0")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "middle", "z"})
  void writesNothingIfThePermissionsExcludeOneKey(String excludedKey) throws Exception {
    SinkDriver driver = openDriver(createGroupedOptions(SUM), SCHEMA).addRow(0, "a", 1);
    IntStream.range(0, KEY_COUNT)
        .forEach(key -> driver.addRow(0, key == KEY_COUNT / 2 ? "middle" : "k" + key, 1));
    driver.addRow(0, "z", 1);
    Jedis client = openClient();
    String pattern = "~card:[^%s]*".formatted(excludedKey.charAt(0));
    client.aclSetUser("default", "resetkeys", "~epochlog:*", pattern, "%R~*");

    assertFailure(REJECTED, "NOPERM", driver::commitRows);

    client.aclSetUser("default", "allkeys");
    assertThat(client.keys("card:*")).isEmpty();
    assertThat(openDriver(createGroupedOptions(SUM), SCHEMA).getCommittedRowCount()).isZero();
  }

  /** The key {@code k0} is in the first part and in the last one. */
  @ParameterizedTest
  @CsvSource({"last, {\"v0\":null}, 1", "k0, {\"v0\":\"1\"}, 2"})
  void stopsAtAValueThatAnotherClientHasChangedSinceItWasRead(
      String key, String previousValues, String expectedSum) throws Exception {
    interruptCommit(openDriver(createCutOptions(), SCHEMA), "k0");
    Jedis client = openClient();
    long changedSum = client.hincrBy("card:" + key, "v0", 10);

    assertFailure(
        REJECTED,
        "HGETALL epochlog:changed-keys:card:",
        () -> openDriver(createGroupedOptions(SUM), SCHEMA));

    assertThat(client.hgetAll("epochlog:changed-keys:card:"))
        .isEqualTo(Map.of("card:" + key, previousValues));
    assertThat(client.hget("card:" + key, "v0")).isEqualTo(Long.toString(changedSum));
    if (client.hincrBy("card:" + key, "v0", -10) == 0) {
      client.del("card:" + key);
    }
    openDriver(createGroupedOptions(SUM), SCHEMA);
    assertThat(client.hget("card:" + key, "v0")).isEqualTo(expectedSum);
  }

  @Test
  void keepsTheDeletionOfAHashSinceItWasRead() throws Exception {
    openDriver(createGroupedOptions(SUM), SCHEMA).addRow(1, "earlier", 1).commitRows();
    interruptCommit(openDriver(createCutOptions(), SCHEMA), "earlier");
    Jedis client = openClient();
    client.del("card:earlier");

    SinkDriver next = openDriver(createGroupedOptions(SUM), SCHEMA);

    assertThat(client.hget("card:last", "v0")).isEqualTo("1");
    assertFailure(REJECTED, "deleted or expired", next.addRow(1, "earlier", 1)::commitRows);
  }

  @Test
  void comparesVersionsAcrossParts() throws Exception {
    SinkDriver driver =
        openDriver(createUpsertOptions().withOption("version_column", "v0"), SCHEMA);
    IntStream.range(0, KEY_COUNT).forEach(key -> driver.addRow(0, "k" + key, 1));
    driver.commitRows();

    for (int key = 0; key < KEY_COUNT; key++) {
      driver.addChange(key % 2 == 0 ? Operation.INSERT : Operation.DELETE, 0, "k" + key, 9);
    }
    IntStream.range(0, KEY_COUNT).forEach(key -> driver.addRow(0, "k" + key, 5));
    driver.commitRows();

    Jedis client = openClient();
    assertThat(client.keys("card:*"))
        .hasSize(KEY_COUNT / 2)
        .allMatch(key -> client.hget(key, "v0").equals("9"));
  }

  @Test
  void deletesThePartsOfAnInterruptedCommitAtTheNextClaim() throws Exception {
    openDriver(createGroupedOptions(SUM), SCHEMA);
    Jedis client = openClient();
    String progressKey = client.keys("epochlog:progress:*").iterator().next();
    String token = client.hget(progressKey, "0").split(" ", 3)[1];
    client.hset(progressKey + ":staged:" + token, "part:1", "");

    openDriver(createGroupedOptions(SUM), SCHEMA);

    assertThat(client.keys("*staged*")).isEmpty();
  }

  /** Returns the options of a sink whose connection ends once a large commit has its progress. */
  private ConnectorOptions createCutOptions() throws IOException {
    AtomicBoolean hasProgress = new AtomicBoolean();
    return interceptCommands(
        createGroupedOptions(SUM),
        command ->
            command.getFirst().equals("EVAL")
                || !hasProgress.getAndSet(command.contains("COMMIT_FIRST_PART")));
  }

  /** Leaves a commit whose progress and first part are stored, and whose last part is not. */
  private void interruptCommit(SinkDriver driver, String... lastKeys) {
    IntStream.range(0, KEY_COUNT).forEach(key -> driver.addRow(0, "k" + key, 1));
    driver.addRow(0, "last", 1);
    Arrays.stream(lastKeys).forEach(key -> driver.addRow(0, key, 1));
    assertFailure(SinkException.Kind.RETRYABLE, "", driver::commitRows);
    assertThat(openClient().keys("card:*")).contains("card:k0").doesNotContain("card:last");
  }

  private String readAppendOnlyFile() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("server/appendonlydir"))) {
      return Files.readString(
          files
              .filter(file -> file.toString().endsWith(".incr.aof"))
              .collect(MoreCollectors.onlyElement()),
          ISO_8859_1);
    }
  }
}
