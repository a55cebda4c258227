package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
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
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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
    QueryPlan.Builder plan = QueryPlan.newBuilder().addKey("id");
    plan.addColumnsBuilder().setName("id").getValueBuilder().setColumnIndex(0);
    plan.addColumnsBuilder().setName("renamed").getValueBuilder().setColumnIndex(1);
    job.replaceSink(
        createUpsertOptions().withOption("version_column", "renamed").withQuery(plan.build()),
        ReplacementKind.REPLACED);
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
  void deletesOnlyTheCountsOfItsOwnKeySpace() throws Exception {
    Schema byCard = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    Schema byHour = createKeyedSchema(2, "id", "hour", "total", "_row_count", "_count_total");
    SinkDriver cards =
        claimVnodes(catalog.submitJob(byCard, "a").addSink(createSums(byCard)).createDriver(0));
    cards.addRow(0, "x:y", 0, 1, 1).commitRows();
    FakeCatalog.FakeJob hours = catalog.submitJob(byHour, "a").addSink(createSums(byHour));
    claimVnodes(hours.createDriver(0)).addRow(0, "x", 1, 5, 1, 1).commitRows();
    hours.removeSink();
    openClient().del("card:x:1");

    claimVnodes(hours.addSink(createSums(byHour)).createDriver(0))
        .addRow(0, "x", 1, null, 1, 0)
        .commitRows();
    cards.addRow(0, "x:y", null, 1, 0).commitRows();

    assertThat(openClient().hget("card:x\\:y", "total")).isEqualTo("0");
    assertThat(openClient().hget("card:x:1", "total")).isNull();
  }

  @Test
  void namesTheCountsOfADeletedHashInItsAdvice() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    SinkDriver driver = openDriver(createSums(schema), schema);
    driver.addRow(0, "a", 100, 1, 1).commitRows();
    Jedis client = openClient();
    client.del("card:a");

    String message = catchThrowable(driver.addRow(0, "a", null, 1, 0)::commitRows).getMessage();
    Matcher deletions = Pattern.compile("HDEL (\\S+) KEY").matcher(message);
    deletions.results().forEach(deletion -> client.hdel(deletion.group(1), "card:a"));
    openDriver(createSums(schema), schema).addRow(0, "a", null, 1, 0).commitRows();

    assertThat(client.hget("card:a", "total")).isNull();
    assertThat(message).contains("UNLINK epochlog:missing-keys");
  }

  @Test
  void continuesTheCountsOfASinkWithOtherSums() throws Exception {
    Schema first = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    Schema second =
        createKeyedSchema(1, "id", "fees", "total", "_row_count", "_count_fees", "_count_total");
    SinkDriver earlier =
        claimVnodes(catalog.submitJob(first, "a").addSink(createSums(first)).createDriver(0));
    earlier.addRow(0, "zero", 0, 1, 1).addRow(0, "null", 5, 1, 1).commitRows();
    // Release 0.4.0 has no registry.
    openClient().del(CountLayouts.formatRegistryKey(new KeySpace("card:", 1)));

    claimVnodes(catalog.submitJob(second, "b").addSink(createSums(second)).createDriver(0))
        .addRow(0, "zero", null, null, 1, 0, 0)
        .addChange(Operation.UPDATE_BEFORE, 0, "null", null, 5, 1, 0, 1)
        .addChange(Operation.UPDATE_AFTER, 0, "null", null, null, 1, 0, 0)
        .addRow(0, "later", null, 0, 1, 0, 1)
        .commitRows();
    earlier.addRow(0, "later", null, 1, 0).commitRows();

    assertThat(List.of("zero", "null", "later"))
        .map(key -> openClient().hget("card:" + key, "total"))
        .containsExactly("0", null, "0");
  }

  @ParameterizedTest
  @CsvSource({
    "_row_count, _count_total, _row_count, values",
    "_row_count, values, _row_count, _count_total",
    "_row_count, _count_total, rows, _count_total",
    "rows, _count_total, _row_count, _count_total",
    "rows, values, renamed_rows, renamed_values",
    "rows, values, rows, values"
  })
  void continuesCountsThatOnlyOneOfTwoQueriesSelects(
      String firstRows, String firstValues, String secondRows, String secondValues)
      throws Exception {
    CountedSum first = openCountedSum("a", firstRows, firstValues);
    first.addRow(Operation.INSERT, "zero", 0).addRow(Operation.INSERT, "null", 5);
    first.addRow(Operation.INSERT, "null", null).driver.commitRows();

    CountedSum second = openCountedSum("b", secondRows, secondValues);
    second.addRow(Operation.INSERT, "zero", null).addRow(Operation.DELETE, "null", 5);
    second.addRow(Operation.INSERT, "later", 0).addRow(Operation.INSERT, "empty", null);
    second.driver.commitRows();
    first.addRow(Operation.INSERT, "later", null).addRow(Operation.DELETE, "empty", null);
    first.driver.commitRows();

    assertThat(List.of("zero", "null", "later", "empty"))
        .map(key -> openClient().hget("card:" + key, "total"))
        .containsExactly("0", null, "0", "0");
  }

  @Test
  void rebuildsTheDeletedHashesOfADroppedJobBesideAnotherJob() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(createSums(schema));
    claimVnodes(dropped.createDriver(0))
        .addRow(0, "own", 5, 1, 1)
        .addRow(0, "null", null, 1, 0)
        .addRow(0, "shared", 5, 1, 1)
        .commitRows();
    FakeCatalog.FakeJob other = catalog.submitJob(schema, "b").addSink(createSums(schema));
    claimVnodes(other.createDriver(0))
        .addRow(0, "other", 1, 1, 1)
        .addRow(0, "shared", 1, 1, 1)
        .commitRows();
    other.replaceSink(createSums(schema), ReplacementKind.REPLACED);
    dropped.dropJob();
    Jedis client = openClient();
    client.del("card:own", "card:shared");
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "a").addSink(createSums(schema));
    job.allowReplay();

    SinkDriver driver = claimVnodes(job.createDriver(0));
    driver.addRow(0, "own", 5, 1, 1).addRow(0, "null", null, 1, 0).commitRows();
    assertThat(client.hget("card:own", "total")).isEqualTo("5");
    driver.addRow(0, "own", null, 1, 0).addChange(Operation.DELETE, 0, "own", 5, 1, 1);
    driver.addChange(Operation.DELETE, 0, "null", null, 1, 0).commitRows();
    assertThat(client.hget("card:own", "total")).isNull();
    assertThat(client.hget("card:null", "total")).isEqualTo("0");

    assertFailure(REJECTED, "deleted or expired", driver.addRow(0, "shared", 5, 1, 1)::commitRows);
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

  private ConnectorOptions createShardedOptions(int... databases) {
    return createUpsertOptions()
        .withOption(
            "url",
            Arrays.stream(databases)
                .mapToObj(index -> server.getUrl() + "/" + index)
                .toArray(String[]::new));
  }

  /** The column {@code id} is a string, and the others are integers. */
  private static Schema createKeyedSchema(int keyCount, String... names) {
    return new Schema(
        Arrays.stream(names)
            .map(name -> new Column(name, ColumnType.parse(name.equals("id") ? "string" : "int64")))
            .toList(),
        List.of(names).subList(0, keyCount));
  }

  /** The driver of a sink with the columns {@code id} and {@code total}, and two counts. */
  private record CountedSum(SinkDriver driver, boolean isRowCountFirst) {
    CountedSum addRow(Operation operation, String key, @Nullable Integer value) {
      int count = value == null ? 0 : 1;
      driver.addChange(
          operation, 0, key, value, isRowCountFirst ? 1 : count, isRowCountFirst ? count : 1);
      return this;
    }
  }

  /** A count is internal if its name starts with an underscore. */
  private CountedSum openCountedSum(String splitId, String rowCountName, String valueCountName)
      throws SinkException {
    boolean isRowCountFirst = valueCountName.startsWith("_") || !rowCountName.startsWith("_");
    Schema schema =
        isRowCountFirst
            ? createKeyedSchema(1, "id", "total", rowCountName, valueCountName)
            : createKeyedSchema(1, "id", "total", valueCountName, rowCountName);
    ConnectorOptions options = createSums(schema, rowCountName, _ -> valueCountName);
    return new CountedSum(
        claimVnodes(catalog.submitJob(schema, splitId).addSink(options).createDriver(0)),
        isRowCountFirst);
  }

  private ConnectorOptions createSums(Schema schema) {
    return createSums(schema, "_row_count", name -> "_count_" + name);
  }

  /** Plans a nullable sum for each column outside the key that is no count. */
  private ConnectorOptions createSums(
      Schema schema, String rowCountName, UnaryOperator<String> valueCountNameBySum) {
    QueryPlan.Builder plan = QueryPlan.newBuilder();
    plan.getGroupingBuilder().setAcceptsRetractions(true);
    for (Column column : schema.columns()) {
      QueryColumn.Builder planned = plan.addColumnsBuilder().setName(column.name());
      String valueCountName = valueCountNameBySum.apply(column.name());
      boolean isInternal = column.name().startsWith("_");
      if (isInternal || List.of(rowCountName, valueCountName).contains(column.name())) {
        planned.setAggregate(QueryColumn.Aggregate.COUNT).setInternal(isInternal);
      } else if (!schema.key().contains(column.name())) {
        planned
            .setAggregate(QueryColumn.Aggregate.SUM)
            .getSumCountsBuilder()
            .setRowCountIndex(schema.findColumnIndex(rowCountName))
            .setValueCountIndex(schema.findColumnIndex(valueCountName));
      }
    }
    return createOptions(server.getUrl()).withQuery(plan.build());
  }
}
