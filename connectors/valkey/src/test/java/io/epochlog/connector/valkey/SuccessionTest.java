package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** A sink's metadata after a replacement, a change of options, an emptied target or a loss. */
class SuccessionTest extends ValkeyFixture {
  private static final Schema SCHEMA = createSchema("int64");
  private static final StoreIdentity ACCEPTED_STORE = new StoreIdentity("valkey", 1, "", "", "");

  private final FakeCatalog catalog = new FakeCatalog();

  @Test
  void keepsVersionsAndDeletesWhenTheVersionColumnMoves() throws Exception {
    openDriver(createVersionedOptions(), SCHEMA)
        .addRow(0, "a", 9)
        .addChange(Operation.DELETE, 0, "b", 9)
        .commitRows();

    openDriver(createVersionedOptions(), createKeyedSchema(1, "id", "added", "v0"))
        .addRow(0, "a", 1, 5)
        .addRow(0, "b", 1, 5)
        .commitRows();

    assertThat(openClient().hget("card:a", "v0")).isEqualTo("9");
    assertThat(openClient().exists("card:b")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsVersionsAndDeletesWhenAQueryRenamesTheVersionColumn(boolean isEmptied)
      throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createVersionedOptions());
    claimVnodes(job.createDriver(0))
        .addRow(0, "a", 9)
        .addChange(Operation.DELETE, 0, "b", 9)
        .commitRows();
    job.replaceSink(createRenamingOptions(), ReplacementKind.REPLACED);
    // The driver starts at sequence 0.
    job.allowReplay();
    if (isEmptied) {
      openClient().del("card:a");
    }

    SinkDriver driver = claimVnodes(job.createDriver(0));
    driver.addRow(0, "a", 5).addRow(0, "b", 5).commitRows();
    driver.addRow(0, "a", 6).addRow(0, "b", 6).commitRows();

    assertThat(List.of("a", "b"))
        .map(key -> openClient().hget("card:" + key, "renamed"))
        .isEqualTo(Collections.nCopies(2, isEmptied ? "6" : null));
    driver.addRow(0, "a", 11).addRow(0, "b", 11).commitRows();
    driver.addRow(0, "a", 10).addRow(0, "b", 10).commitRows();
    assertThat(List.of("a", "b"))
        .map(key -> openClient().hget("card:" + key, "renamed"))
        .containsOnly("11");

    driver.addChange(Operation.DELETE, 0, "a", 20).commitRows();
    job.replaceSink(createVersionedOptions(), ReplacementKind.REPLACED);
    job.allowReplay();
    claimVnodes(job.createDriver(0)).addRow(0, "a", 15).commitRows();
    assertThat(openClient().exists("card:a")).as("under the former name again").isFalse();
  }

  @Test
  void takesTheLaterDeleteWhenAVersionColumnGetsItsFormerNameBack() throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createVersionedOptions());
    claimVnodes(job.createDriver(0)).addChange(Operation.DELETE, 0, "a", 10).commitRows();
    job.replaceSink(createRenamingOptions(), ReplacementKind.REPLACED);
    job.allowReplay();
    SinkDriver driver = claimVnodes(job.createDriver(0));
    driver.addRow(0, "a", 20).commitRows();
    driver.addChange(Operation.DELETE, 0, "a", 30).commitRows();
    job.replaceSink(createVersionedOptions(), ReplacementKind.REPLACED);
    job.allowReplay();

    claimVnodes(job.createDriver(0)).addRow(0, "a", 25).commitRows();

    assertThat(openClient().exists("card:a")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"renamed", "v1"})
  void takesNoOtherColumnUnderAFormerNameForTheVersion(String versionName) throws Exception {
    FakeCatalog.FakeJob job =
        catalog.submitJob(createSchema("int64", "int64"), "a").addSink(createVersionedOptions());
    claimVnodes(job.createDriver(0)).addRow(0, "a", 9, 1000).commitRows();
    QueryPlan.Builder plan = QueryPlan.newBuilder().addKey("id");
    plan.addColumnsBuilder().setName("id").getValueBuilder().setColumnIndex(0);
    plan.addColumnsBuilder().setName(versionName).getValueBuilder().setColumnIndex(1);
    plan.addColumnsBuilder().setName("v0").getValueBuilder().setColumnIndex(2);
    job.replaceSink(
        createUpsertOptions().withOption("version_column", versionName).withQuery(plan.build()),
        ReplacementKind.REPLACED);
    job.allowReplay();
    SinkDriver driver = claimVnodes(job.createDriver(0));
    Jedis client = openClient();

    driver.addRow(0, "a", 5, 1).commitRows();
    assertThat(client.hget("card:a", "v0")).isEqualTo("9");
    for (int version : new int[] {10, 12, 11}) {
      driver.addRow(0, "a", version, 2000).commitRows();
    }

    assertThat(client.hget("card:a", versionName)).isEqualTo("12");
  }

  @Test
  void comparesWithVersionsThatWereWrittenWithoutTheOption() throws Exception {
    openDriver(createVersionedOptions(), SCHEMA)
        .addRow(0, "raised", 1)
        .addRow(0, "lowered", 9)
        .addChange(Operation.DELETE, 0, "created", 1)
        .commitRows();
    openDriver(createUpsertOptions(), SCHEMA)
        .addRow(0, "raised", 9)
        .addRow(0, "lowered", 1)
        .addRow(0, "created", 9)
        .commitRows();

    SinkDriver driver = openDriver(createVersionedOptions(), SCHEMA);
    List<String> keys = List.of("raised", "lowered", "created");
    keys.forEach(key -> driver.addRow(0, key, 5));
    driver.commitRows();

    assertThat(keys)
        .map(key -> openClient().hget("card:" + key, "v0"))
        .containsExactly("9", "5", "9");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgetsVersionsAfterSomeoneHasEmptiedTheTarget(boolean allowsReplay) throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createVersionedOptions());
    claimVnodes(job.createDriver(0))
        .addRow(0, "a", 9)
        .addChange(Operation.DELETE, 0, "b", 9)
        .commitRows();
    job.removeSink();
    openClient().del("card:a");

    job.addSink(createVersionedOptions());
    if (allowsReplay) {
      job.allowReplay();
    }
    claimVnodes(job.createDriver(0)).addRow(0, "a", 5).addRow(0, "b", 5).commitRows();

    assertThat(openClient().keys("card:*")).containsExactlyInAnyOrder("card:a", "card:b");
  }

  @Test
  void resolvesNoQueryOfAnotherJobAgainstItsOwnSchema() throws Exception {
    QueryPlan.Builder widerPlan = QueryPlan.newBuilder().addKey("id");
    widerPlan.addColumnsBuilder().setName("id").getValueBuilder().setColumnIndex(0);
    widerPlan.addColumnsBuilder().setName("v0").getValueBuilder().setColumnIndex(4);
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createVersionedOptions());
    job.addPredecessor(
        createVersionedOptions().withQuery(widerPlan.build()), ReplacementKind.OTHER_SCHEMA);

    claimVnodes(job.createDriver(0)).addRow(0, "a", 9).addRow(0, "a", 5).commitRows();

    assertThat(openClient().hget("card:a", "v0")).isEqualTo("9");
  }

  @Test
  void takesNoRowOfItsOtherSinkTaskForOneOfADroppedJob() throws Exception {
    FakeCatalog.FakeJob dropped = catalog.submitJob(SCHEMA, "a").addSink(createUpsertOptions());
    claimVnodes(dropped.createDriver(0)).addRow(0, "a", 1).commitRows();
    dropped.dropJob();
    openClient().del("card:a");
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createUpsertOptions());
    SinkDriver fast = job.createDriver(0, new VnodeRange(0, 1));
    SinkDriver slow = job.createDriver(0, new VnodeRange(1, 2));
    AtomicBoolean hasScanned = new AtomicBoolean();
    slow.getConnection()
        .setClaimListener(
            step -> {
              if (step.startsWith("scanning") && !hasScanned.getAndSet(true)) {
                assertThatCode(() -> claimVnodes(fast).addRow(0, "a", 1).commitRows())
                    .doesNotThrowAnyException();
              }
            });

    claimVnodes(slow).addRow(1, "b", 1).commitRows();

    assertThat(openClient().keys("card:*")).containsExactlyInAnyOrder("card:a", "card:b");
  }

  @Test
  void keepsTheDeletesOfASinkThatHasDeletedEveryKey() throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createVersionedOptions());
    claimVnodes(job.createDriver(0)).addChange(Operation.DELETE, 0, "a", 9).commitRows();

    job.replaceSink(createVersionedOptions(), ReplacementKind.REPLACED);
    claimVnodes(job.createDriver(0)).addRow(0, "a", 5).commitRows();

    assertThat(openClient().exists("card:a")).isFalse();
  }

  @Test
  void stopsAtADeletedHashOfAReplacedSinkDespiteAReplayPermit() throws Exception {
    FakeCatalog.FakeJob job =
        catalog.submitJob(SCHEMA, "a").addSink(createGroupedOptions(QueryColumn.Aggregate.SUM));
    claimVnodes(job.createDriver(0)).addRow(0, "a", 1).addRow(0, "b", 1).commitRows();
    job.replaceSink(createGroupedOptions(QueryColumn.Aggregate.SUM), ReplacementKind.REPLACED);
    job.allowReplay();
    openClient().del("card:a");

    assertFailure(
        REJECTED,
        "deleted or expired",
        claimVnodes(job.createDriver(0)).addRow(0, "a", 2)::commitRows);
  }

  @Test
  void startsAReplacementAtTheProgressThatTheServerHasOfItsPredecessor() throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createUpsertOptions());
    SinkDriver first = claimVnodes(job.createDriver(0));
    first.addRow(0, "a", 1).commitRows();
    AutoCloseable restorePoint = server.createRestorePoint();
    first.addRow(0, "b", 1).commitRows();
    job.replaceSink(createUpsertOptions(), ReplacementKind.REPLACED);
    assertThat(claimFromSequence(job, StoreIdentity.UNKNOWN, 2)).isEqualTo(2);

    restorePoint.close();
    assertThat(claimFromSequence(job, ACCEPTED_STORE, 2)).isEqualTo(1);

    openClient().flushAll();
    assertThat(claimFromSequence(job, ACCEPTED_STORE, 2)).isZero();
  }

  @Test
  void startsAReplacementInAnEmptyServerAtANewAddress() throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createUpsertOptions());
    claimVnodes(job.createDriver(0)).addRow(0, "a", 1).commitRows();

    job.replaceSink(createShardedOptions(1), ReplacementKind.REPLACED);

    assertThat(claimFromSequence(job, StoreIdentity.UNKNOWN, 1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void treatsALateSinkTaskInANewServerLikeTheFirst(boolean areRowsMoved, boolean isLost)
      throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createUpsertOptions());
    claimVnodes(job.createDriver(0)).addRow(0, "a", 1).commitRows();
    job.replaceSink(createShardedOptions(1), ReplacementKind.REPLACED);
    if (areRowsMoved) {
      job.declareRowsMoved();
    }
    SinkDriver first = job.createDriver(0, new VnodeRange(2, 4));
    first.getConnection().setRecordedStore(isLost ? ACCEPTED_STORE : StoreIdentity.UNKNOWN);
    claimVnodes(first);

    assertThat(claimFromSequence(job, ACCEPTED_STORE, 1)).isEqualTo(isLost ? 0 : 1);
  }

  @Test
  void startsAReplacementWithFewerShardsInAnEmptiedTarget() throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createShardedOptions(0, 1));
    claimVnodes(job.createDriver(1)).addRow(2, "a", 1).commitRows();
    try (Jedis client = server.openClient()) {
      client.select(1);
      client.del("card:a");
    }

    job.replaceSink(createShardedOptions(1), ReplacementKind.REPLACED);

    assertThat(claimFromSequence(job, StoreIdentity.UNKNOWN, 1)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLACED", "REMOVED"})
  void stopsEveryShardOfASuccessorWithOtherShardsAtNewAddresses(ReplacementKind kind)
      throws Exception {
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, "a").addSink(createShardedOptions(0, 1));
    claimVnodes(job.createDriver(0)).addRow(0, "a", 1).commitRows();
    claimVnodes(job.createDriver(1)).addRow(2, "b", 1).commitRows();
    openClient().swapDB(0, 2);
    openClient().swapDB(1, 3);

    job.replaceSink(createShardedOptions(3, 2), kind);
    assertFailure(REJECTED, "holds shard 1 of 2", () -> claimVnodes(job.createDriver(0)));
    job.updateSink(createShardedOptions(2, 3, 4));
    assertFailure(REJECTED, "--rows-moved", () -> claimVnodes(job.createDriver(2)));

    job.updateSink(createShardedOptions(2, 3));
    assertThat(claimFromSequence(job, StoreIdentity.UNKNOWN, 1)).isOne();
    job.replaceSink(createShardedOptions(2, 3, 4), kind);
    job.declareRowsMoved();
    claimVnodes(job.createDriver(2));
  }

  @Test
  void takesTheKeysOfAnotherJobForItsOwnOnlyIfMetadataWasDeleted() throws Exception {
    FakeCatalog.FakeJob first = catalog.submitJob(SCHEMA, "a").addSink(createUpsertOptions());
    claimVnodes(first.createDriver(0)).addRow(0, "a", 1).commitRows();
    AutoCloseable restorePoint = server.createRestorePoint();
    FakeCatalog.FakeJob second = catalog.submitJob(SCHEMA, "b").addSink(createUpsertOptions());
    claimVnodes(second.createDriver(0)).addRow(0, "b", 1).commitRows();

    restorePoint.close();
    assertThat(List.of(second, second)).noneMatch(this::hasRowsWithoutProgress);

    claimVnodes(second.createDriver(0)).addRow(0, "b", 1).commitRows();
    Jedis client = openClient();
    client.keys("epochlog:progress:*").forEach(client::del);
    assertThat(List.of(first, second)).allMatch(this::hasRowsWithoutProgress);
    client.keys("epochlog:*").forEach(client::del);
    assertThat(List.of(first, second, first)).allMatch(this::hasRowsWithoutProgress);
  }

  @Test
  void scansOnceForAllEndedSinksAndReportsEachPage() throws Exception {
    Jedis client = openClient();
    client.eval("for index = 1, 20000 do redis.call('SET', 'other:' .. index, '') end");
    List<FakeCatalog.FakeJob> jobs = new ArrayList<>();
    for (String splitId : List.of("a", "b", "c")) {
      jobs.add(catalog.submitJob(SCHEMA, splitId).addSink(createUpsertOptions()));
      claimVnodes(jobs.getLast().createDriver(0));
    }
    jobs.forEach(FakeCatalog.FakeJob::dropJob);
    SinkDriver driver =
        catalog.submitJob(SCHEMA, "a").addSink(createUpsertOptions()).createDriver(0);
    List<String> steps = new ArrayList<>();
    driver.getConnection().setClaimListener(steps::add);

    claimVnodes(driver);

    assertThat(steps).filteredOn(step -> step.startsWith("scanning")).hasSizeBetween(15, 30);
  }

  private boolean hasRowsWithoutProgress(FakeCatalog.FakeJob job) {
    try (SinkDriver driver = job.createDriver(0)) {
      SinkConnection connection = driver.getConnection();
      connection.claimVnodes(IntStream.range(0, 4).mapToObj(VnodeProgress::createMissing).toList());
      return connection.hasRowsWithoutProgress();
    } catch (SinkException e) {
      throw new AssertionError(e);
    }
  }

  /** Returns the sequence at which vnode 0 continues, if the sink starts there at {@code start}. */
  private static long claimFromSequence(FakeCatalog.FakeJob job, StoreIdentity recorded, long start)
      throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.getConnection().setRecordedStore(recorded);
      return driver.claimVnodesFrom(vnode -> vnode == 0 ? start : 0).getFirst().nextSequence();
    }
  }

  private ConnectorOptions createVersionedOptions() {
    return createUpsertOptions().withOption("version_column", "v0");
  }

  private ConnectorOptions createRenamingOptions() {
    QueryPlan.Builder plan = QueryPlan.newBuilder().addKey("id");
    plan.addColumnsBuilder().setName("id").getValueBuilder().setColumnIndex(0);
    plan.addColumnsBuilder().setName("renamed").getValueBuilder().setColumnIndex(1);
    return createUpsertOptions().withOption("version_column", "renamed").withQuery(plan.build());
  }

  private ConnectorOptions createShardedOptions(int... databases) {
    return createUpsertOptions()
        .withOption(
            "url",
            Arrays.stream(databases)
                .mapToObj(index -> server.getUrl() + "/" + index)
                .toArray(String[]::new));
  }
}
