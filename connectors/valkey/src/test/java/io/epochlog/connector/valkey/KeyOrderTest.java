package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.LAST;
import static io.epochlog.rpc.proto.QueryColumn.Aggregate.SUM;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;

class KeyOrderTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64", "string");

  private KeyOrderRule rule = new KeyOrderRule("job", "sink", List.of(), 0);

  @Test
  void stopsAtDeletedKeyFromSecondSplitUnlessBarrierSeparatesThem() throws Exception {
    openCheckingDriver(createUpsertOptions())
        .addChange(Operation.DELETE, 0, "a", null, null)
        .commitRows();
    assertFailure(
        REJECTED,
        "accept-order",
        openCheckingDriver(createUpsertOptions()).addRow(1, "a", 1, "x")::commitRows);
    assertThat(openClient().exists("card:a")).isFalse();
    rule = new KeyOrderRule("job", "sink", List.of(1L), 0);
    openCheckingDriver(createUpsertOptions()).addRow(1, "a", 1, "x").commitRows();
    assertThat(openClient().hget("card:a", "v1")).isEqualTo("x");
  }

  @Test
  void countsEarlierRowOfAcceptedKeyAndListsTheKey() throws Exception {
    rule = new KeyOrderRule("job", "sink", List.of(), 9);
    ConnectorOptions options = createGroupedOptions(SUM, LAST);
    SinkDriver driver = openCheckingDriver(options);
    driver.setEpoch(5).addRow(0, "a:b", 1, "later").commitRows();
    driver.setEpoch(3).addRow(1, "a:b", 2, "earlier").commitRows();
    assertThat(openClient().hmget("card:a\\:b", "v0", "v1")).containsExactly("3", "later");
    List<String> movedKeys = new ArrayList<>();
    new ValkeySinkFactory()
        .createSink(options, SCHEMA)
        .readMovedKeys(claim.logId(), movedKeys::add);
    assertThat(movedKeys).containsExactly("{\"id\":\"a:b\"}");
  }

  @Test
  void keepsHighestVersionUnderConcurrentConnections() throws Exception {
    Sink sink = new ValkeySinkFactory().createSink(createVersionedOptions(), SCHEMA);
    List<SinkDriver> drivers = new ArrayList<>();
    for (int vnode = 0; vnode < 4; vnode++) {
      drivers.add(
          claimVnodes(
              new SinkDriver(
                  sink,
                  SCHEMA,
                  new SinkClaim(
                      claim.sinkId(), claim.generation(), 0, new VnodeRange(vnode, vnode + 1)))));
    }
    Jedis client = openClient();
    try (ExecutorService executor = Executors.newFixedThreadPool(drivers.size())) {
      for (int key = 0; key < 200; key++) {
        List<Future<?>> commits = new ArrayList<>();
        for (SinkDriver driver : drivers) {
          driver.addRow(commits.size(), "k" + key, Long.MAX_VALUE - commits.size(), "x");
          commits.add(
              executor.submit(
                  () -> {
                    driver.commitRows();
                    return true;
                  }));
        }
        for (Future<?> commit : commits) {
          commit.get();
        }
        assertThat(client.hget("card:k" + key, "v0")).isEqualTo(Long.toString(Long.MAX_VALUE));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"keep, false", "forget, true"})
  void continuesFromVersionsOfPreviousJob(String deletedKeys, boolean isRecreated)
      throws Exception {
    FakeCatalog catalog = new FakeCatalog();
    FakeCatalog.FakeJob first =
        catalog.submitJob(SCHEMA, "first").addSink(createVersionedOptions());
    claimVnodes(first.createDriver(0))
        .addRow(0, "a", 5, "new")
        .addChange(Operation.DELETE, 0, "b", 5, null)
        .addRow(1, "b", 4, "old")
        .commitRows();
    assertThat(openClient().exists("card:b")).isFalse();
    first.dropJob();
    FakeCatalog.FakeJob second =
        catalog
            .submitJob(SCHEMA, "second")
            .addSink(createVersionedOptions().withOption("deleted_keys", deletedKeys));
    claimVnodes(second.createDriver(0))
        .addRow(0, "a", 4, "old")
        .addRow(0, "b", 4, "old")
        .commitRows();
    assertThat(openClient().hget("card:a", "v1")).isEqualTo("new");
    assertThat(openClient().exists("card:b")).isEqualTo(isRecreated);
  }

  @Test
  void ignoresBothHalvesOfUpdateToLowerVersion() throws Exception {
    openCheckingDriver(createVersionedOptions())
        .addRow(0, "a", 5, "new")
        .addChange(Operation.UPDATE_BEFORE, 0, "a", 5, "new")
        .addChange(Operation.UPDATE_AFTER, 0, "a", 4, "old")
        .commitRows();
    assertThat(openClient().hget("card:a", "v1")).isEqualTo("new");
  }

  @Test
  void appliesDeleteWithoutVersionOnlyIfItsOrderIsKnown() throws Exception {
    openCheckingDriver(createVersionedOptions()).addRow(0, "a", 5, "x").commitRows();
    assertFailure(
        REJECTED,
        "unordered_rows",
        openCheckingDriver(createVersionedOptions()).addChange(Operation.DELETE, 1, "a", null, null)
            ::commitRows);
    openCheckingDriver(createVersionedOptions().withOption("unordered_rows", "by_position"))
        .addChange(Operation.DELETE, 1, "a", null, null)
        .commitRows();
    assertThat(openClient().exists("card:a")).isFalse();
  }

  @Test
  void stopsAtDeletedKeyOfPreviousJobUntilTheOptionIsSet() throws Exception {
    openCheckingDriver(createVersionedOptions())
        .addChange(Operation.DELETE, 0, "a", 5, null)
        .commitRows();
    FakeCatalog.FakeJob next =
        new FakeCatalog().submitJob(SCHEMA, "next").addSink(createVersionedOptions());
    assertFailure(
        REJECTED,
        "deleted_keys",
        claimVnodes(next.createDriver(0)).addRow(0, "a", 1, "x")::commitRows);
    next.updateSink(createVersionedOptions().withOption("deleted_keys", "forget"));
    claimVnodes(next.createDriver(0)).addRow(0, "a", 1, "x").commitRows();
    assertThat(openClient().hget("card:a", "v1")).isEqualTo("x");
  }

  private ConnectorOptions createVersionedOptions() {
    return createUpsertOptions().withOption("version_column", "v0");
  }

  private SinkDriver openCheckingDriver(ConnectorOptions options) throws SinkException {
    return claimVnodes(
        new SinkDriver(
            new ValkeySinkFactory()
                .createSink(options, SCHEMA)
                .createCheckingConnection(claim, () -> rule),
            SCHEMA,
            claim));
  }
}
