package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.FENCED;
import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import java.io.StringReader;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;

class OwnershipTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64");

  private final FakeCatalog catalog = new FakeCatalog();

  @Test
  void stopsReplayFromAnotherClusterUntilItIsAllowed() throws Exception {
    writeRow(submitJob(catalog, "a"));
    FakeCatalog.FakeJob second = submitJob(new FakeCatalog(), "a");
    assertFailure(REJECTED, "--allow-replay", () -> writeRow(second));
    assertThat(
            new ValkeySinkFactory()
                .createSink(createUpsertOptions(), SCHEMA)
                .readWriters(List.of())
                .foreignJobs())
        .hasSize(1);
    second.allowReplay();
    writeRow(second);
    assertThat(writeRow(second).getCommittedRowCount()).isEqualTo(2);
  }

  @Test
  void checksInputThatIsAddedBeforeAPermitIsApplied() throws Exception {
    writeRow(submitJob(catalog, "a", "c"));
    FakeCatalog.FakeJob second = submitJob(new FakeCatalog(), "a");
    second.allowReplay();
    second.addSplit("c");
    assertFailure(REJECTED, "would replay split c", () -> writeRow(second));
    second.allowReplay();
    writeRow(second);
  }

  @Test
  void sharesKeysUntilAddedInputOverlaps() throws Exception {
    writeRow(submitJob(catalog, "a"));
    FakeCatalog.FakeJob second = submitJob(catalog, "b");
    writeRow(second);
    second.addSplit("a");
    assertFailure(REJECTED, "would replay", () -> writeRow(second));
  }

  @Test
  void checksOnlyTheInputThatAReplacementAdds() throws Exception {
    FakeCatalog.FakeJob live = submitJob(catalog, "a");
    live.recordStartSplits();
    writeRow(live);
    FakeCatalog.FakeJob backfill = submitJob(catalog, "a", "c");
    writeRow(backfill);
    backfill.dropJob();

    live.replaceSink(createUpsertOptions(), ReplacementKind.REPLACED);
    try (SinkDriver next = live.createDriver(0)) {
      assertThat(next.claimVnodesFrom(_ -> 1)).noneMatch(VnodeProgress::isMissing);
    }

    live.addSplit("c");
    live.replaceSink(createUpsertOptions(), ReplacementKind.REPLACED);
    try (SinkDriver next = live.createDriver(0)) {
      assertFailure(REJECTED, "would replay split c", () -> next.claimVnodesFrom(_ -> 1));
    }
  }

  @Test
  void takesOverDeletedKeysAndFencesTheirWriter() throws Exception {
    FakeCatalog.FakeJob first = submitJob(catalog, "a");
    SinkDriver stale = writeRow(first);
    openClient().del("card:k");
    writeRow(submitJob(new FakeCatalog(), "a"));
    assertFailure(FENCED, "taken over", stale.addRow(0, "k", 2)::commitRows);
    assertFailure(REJECTED, "taken over", () -> writeRow(first));
  }

  @Test
  void startsLaterSinkOfOneJobOnlyAfterTheRowsOfTheRemovedOne() throws Exception {
    FakeCatalog.FakeJob job = submitJob(catalog, "a");
    SinkDriver stale = writeRow(job);
    job.removeSink();
    job.addSink(createUpsertOptions());
    assertFailure(REJECTED, "rows below 1", () -> writeRow(job));
    try (SinkDriver next = job.createDriver(0)) {
      assertThat(next.claimVnodesFrom(_ -> 1)).noneMatch(VnodeProgress::isMissing);
    }
    assertFailure(FENCED, "removed", stale.addRow(0, "k", 2)::commitRows);
  }

  @Test
  void findsOverlapOfNestedPrefixesByColumnCount() {
    assertThat(new KeySpace("card:", 1).overlaps(new KeySpace("card:hour:", 1))).isFalse();
    assertThat(new KeySpace("card:", 2).overlaps(new KeySpace("card:hour:", 1))).isTrue();
    assertThat(new KeySpace("card1", 1).overlaps(new KeySpace("card", 1))).isTrue();
  }

  @Test
  void dropsInternalCountsOfDeletedGroups() throws Exception {
    ConnectorOptions grouped =
        createGroupedOptions(
            QueryColumn.Aggregate.SUM, QueryColumn.Aggregate.COUNT, QueryColumn.Aggregate.COUNT);
    QueryPlan.Builder plan = grouped.toSpec().getQuery().toBuilder();
    plan.getColumnsBuilder(1).getSumCountsBuilder().setValueCountIndex(2).setRowCountIndex(3);
    plan.getColumnsBuilder(2).setInternal(true);
    plan.getColumnsBuilder(3).setInternal(true);
    Schema schema = createSchema("int64", "int64", "int64");
    for (Long value : Arrays.asList(5L, null)) {
      openClient().del("card:k");
      FakeCatalog.FakeJob job =
          catalog.submitJob(schema, "a").addSink(grouped.withQuery(plan.build()));
      claimVnodes(job.createDriver(0)).addRow(0, "k", value, value == null ? 0 : 1, 1).commitRows();
      assertThat(openClient().hget("card:k", "v0")).isEqualTo(Objects.toString(value, null));
      job.dropJob();
    }
  }

  @Test
  void stopsWhileShardUrlsAreSwapped() throws Exception {
    String first = server.getUrl() + "/0";
    String second = server.getUrl() + "/1";
    FakeCatalog.FakeJob job =
        catalog
            .submitJob(SCHEMA, "a")
            .addSink(createUpsertOptions().withOption("url", first, second));
    writeRow(job);
    claimVnodes(job.createDriver(1));
    job.updateSink(createUpsertOptions().withOption("url", second, first));
    assertFailure(REJECTED, "holds shard 1 of 2", () -> writeRow(job));
    job.updateSink(createUpsertOptions().withOption("url", first, second));
    assertThat(writeRow(job).getCommittedRowCount()).isEqualTo(2);
  }

  @Test
  void comparesShardListsBeforeAndAfterTheCommonShardHasKeys() throws Exception {
    FakeCatalog.FakeJob first = submitShardedJob(catalog, "a", 0, 1);
    claimVnodes(first.createDriver(1));
    FakeCatalog.FakeJob second = submitShardedJob(new FakeCatalog(), "b", 0, 2);
    assertFailure(REJECTED, "only some of", () -> claimVnodes(second.createDriver(1)));
    writeRow(first);
    first.dropJob();
    assertFailure(REJECTED, "only some of", () -> writeRow(submitShardedJob(catalog, "c", 0, 2)));
    writeRow(submitShardedJob(catalog, "d", 0, 1));
    assertFailure(REJECTED, "1 of the 2 shards", () -> writeRow(submitJob(catalog, "e")));
    second.allowReplay();
    writeRow(second);
  }

  @Test
  void acceptsOtherShardsAfterADroppedJobWithoutKeys() throws Exception {
    FakeCatalog.FakeJob first = submitShardedJob(catalog, "a", 0, 1);
    claimVnodes(first.createDriver(1));
    first.dropJob();
    FakeCatalog.FakeJob second = submitShardedJob(catalog, "b", 0, 2);
    assertThat(writeRow(second).getCommittedRowCount()).isEqualTo(1);
    claimVnodes(second.createDriver(1));
  }

  @Test
  void startsAShardedSinkWithAFewConnectionsForEachShard() throws Exception {
    FakeCatalog.FakeJob job = submitShardedJob(catalog, "a", 0, 1, 2, 3);
    Jedis client = openClient();
    client.configResetStat();

    for (int shardIndex = 0; shardIndex < 4; shardIndex++) {
      claimVnodes(job.createDriver(shardIndex));
    }

    Properties statistics = new Properties();
    statistics.load(new StringReader(client.info("stats")));
    int connectionCount = Integer.parseInt(statistics.getProperty("total_connections_received"));
    assertThat(connectionCount).isLessThanOrEqualTo(4 * 5);
  }

  private FakeCatalog.FakeJob submitShardedJob(
      FakeCatalog cluster, String splitId, int... databases) {
    String[] urls =
        Arrays.stream(databases)
            .mapToObj(index -> server.getUrl() + "/" + index)
            .toArray(String[]::new);
    return cluster
        .submitJob(SCHEMA, splitId)
        .addSink(createUpsertOptions().withOption("url", urls));
  }

  private FakeCatalog.FakeJob submitJob(FakeCatalog cluster, String... splitIds) {
    return cluster.submitJob(SCHEMA, splitIds).addSink(createUpsertOptions());
  }

  private SinkDriver writeRow(FakeCatalog.FakeJob job) throws SinkException {
    SinkDriver driver = claimVnodes(job.createDriver(0));
    driver.addRow(0, "k", 1).commitRows();
    return driver;
  }
}
