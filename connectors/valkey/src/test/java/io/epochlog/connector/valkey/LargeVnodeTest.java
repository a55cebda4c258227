package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.SinkDriver;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

/** The changes of one vnode exceed a connection's memory. */
class LargeVnodeTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64");
  private static final int KEY_COUNT = 5000;

  @Test
  void sendsBoundedCommandsAndAppliesAllOfThemOrNone() throws Exception {
    Jedis client = openClient();
    // The changes of the vnode take more than this in one command.
    client.configSet("proto-max-bulk-len", "1mb");
    String padding = "x".repeat(100);
    client.set("card:last", "text");
    for (boolean succeeds : new boolean[] {false, true}) {
      SinkDriver driver = openDriver(createGroupedOptions(SUM), SCHEMA);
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
    driver.addRow(0, "first", 1).commitRows();
    Jedis client = openClient();
    client.configResetStat();

    IntStream.range(0, KEY_COUNT).forEach(key -> driver.addRow(0, "k" + key, 1));
    driver.commitRows();

    String statistics = client.info("commandstats");
    ExpectedFailure.assertFailsWith(
        "cmdstat_evalsha:calls=1,",
        () -> assertThat(statistics).doesNotContain("cmdstat_evalsha:calls=1,"));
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
}
