package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.MoreCollectors;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    interruptCommit(openDriver(createGroupedOptions(SUM), SCHEMA));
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
    FakeCatalog.FakeJob dropped = catalog.submitJob(SCHEMA, "a").addSink(createGroupedOptions(SUM));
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
    FakeCatalog.FakeJob dropped = catalog.submitJob(SCHEMA, "a").addSink(createGroupedOptions(SUM));
    interruptCommit(claimVnodes(dropped.createDriver(0)));
    dropped.dropJob();
    Jedis client = openClient();
    client.hset("card:k0", "application_field", "1");
    client.keys("card:*").forEach(key -> client.hdel(key, "v0"));
    FakeCatalog.FakeJob reload = catalog.submitJob(SCHEMA, "a").addSink(createGroupedOptions(SUM));
    reload.allowReplay();

    claimVnodes(reload.createDriver(0)).addRow(0, "last", 1).commitRows();

    String sum = client.hget("card:last", "v0");
    ExpectedFailure.assertFailsWith(
        "the reloaded sum is 2;",
        () ->
            assertThat(sum)
                .withFailMessage("the reloaded sum is %s; expected 1", sum)
                .isEqualTo("1"));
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

  /** Leaves a commit whose progress and first parts are stored, and whose last part is not. */
  private void interruptCommit(SinkDriver driver) {
    IntStream.range(0, KEY_COUNT).forEach(key -> driver.addRow(0, "k" + key, 1));
    driver.addRow(0, "last", 1);
    Jedis client = openClient();
    client.aclSetUser("default", "resetkeys", "~epochlog:*", "~card:k*", "%R~*");
    assertFailure(REJECTED, "NOPERM", driver::commitRows);
    client.aclSetUser("default", "allkeys");
    assertThat(client.keys("card:*")).isNotEmpty().doesNotContain("card:last");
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
