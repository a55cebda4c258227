package io.epochlog.connector.valkey;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.FakeCatalog;
import io.epochlog.testing.SinkDriver;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** The counts that tell a sum of zero from null, across sinks, queries and deleted hashes. */
class SumCountsTest extends ValkeyFixture {
  private final FakeCatalog catalog = new FakeCatalog();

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

  @ParameterizedTest
  @EnumSource(names = {"V0_5", "V0_6"})
  void resetsTheCountsOfADeletedHashByItsAdvice(FeatureLevel level) throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    ConnectorOptions options = createSums(schema).withFeatureLevel(level);
    SinkDriver driver = openDriver(options, schema);
    driver.addRow(0, "a", 100, 1, 1).commitRows();
    Jedis client = openClient();
    client.del("card:a");

    String message = catchThrowable(driver.addRow(0, "a", null, 1, 0)::commitRows).getMessage();
    acceptLoss(message, "card:a");
    openDriver(options, schema).addRow(0, "a", null, 1, 0).commitRows();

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
  void countsNoRowOfAQueryWithoutTheSum() throws Exception {
    Schema refunds = createKeyedSchema(1, "id", "refunds", "_row_count", "_count_refunds");
    claimVnodes(catalog.submitJob(refunds, "a").addSink(createSums(refunds)).createDriver(0))
        .addRow(0, "a", 3, 1, 1)
        .commitRows();

    CountedSum payments = openCountedSum("b", "_row_count", "_count_total");
    payments.addRow(Operation.INSERT, "a", 5).addRow(Operation.DELETE, "a", 5).driver.commitRows();

    assertThat(openClient().hget("card:a", "total")).isEqualTo("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsTheDeletedHashesOfADroppedJobBesideAnotherJob(boolean hasPlainList)
      throws Exception {
    keepPlainList(hasPlainList);
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(createSums(schema));
    claimVnodes(dropped.createDriver(0))
        .addRow(0, "own", 5, 1, 1)
        .addRow(0, "unlisted", 5, 1, 1)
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
    client.del("card:own", "card:unlisted", "card:shared");
    // Release 0.4.0 lists no key.
    client.hdel("epochlog:keys:1:card:", "card:unlisted");
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "a").addSink(createSums(schema));
    job.allowReplay();

    SinkDriver driver = claimVnodes(job.createDriver(0));
    for (String key : List.of("own", "unlisted")) {
      driver.addRow(0, key, 5, 1, 1).commitRows();
      assertThat(client.hget("card:" + key, "total")).isEqualTo("5");
      driver.addRow(0, key, null, 1, 0).addChange(Operation.DELETE, 0, key, 5, 1, 1).commitRows();
      assertThat(client.hget("card:" + key, "total")).as(key).isNull();
    }

    assertFailure(REJECTED, "deleted or expired", driver.addRow(0, "shared", 5, 1, 1)::commitRows);
  }

  @Test
  void countsTheReloadedRowsOfANullSumOnce() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(createSums(schema));
    claimVnodes(dropped.createDriver(0)).addRow(0, "null", null, 1, 0).commitRows();
    claimVnodes(catalog.submitJob(schema, "b").addSink(createSums(schema)).createDriver(0))
        .addRow(0, "other", 1, 1, 1)
        .commitRows();
    dropped.dropJob();
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "a").addSink(createSums(schema));
    job.allowReplay();

    claimVnodes(job.createDriver(0))
        .addRow(0, "null", null, 1, 0)
        .addChange(Operation.DELETE, 0, "null", null, 1, 0)
        .commitRows();

    assertThat(openClient().hget("card:null", "total")).isEqualTo("0");
  }

  /** A replay without deleted hashes counts each row twice, and so does a null sum. */
  @ParameterizedTest
  @CsvSource({"true, a, 0", "true, c, 0", "false, a,"})
  void resetsTheCountsOfANullSumOnlyIfAllHashesOfItsSinkWereDeleted(
      boolean deletesAll, String splitId, @Nullable String expectedSum) throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(createSums(schema));
    SinkDriver earlier = claimVnodes(dropped.createDriver(0)).addRow(0, "null", null, 1, 0);
    // The list needs several pages.
    int keyCount = 3000;
    IntStream.range(0, keyCount).forEach(key -> earlier.addRow(0, "k" + key, 5, 1, 1));
    earlier.commitRows();
    claimVnodes(catalog.submitJob(schema, "b").addSink(createSums(schema)).createDriver(0))
        .addRow(0, "other", 1, 1, 1)
        .commitRows();
    dropped.dropJob();
    Jedis client = openClient();
    client.del(
        IntStream.range(deletesAll ? 0 : 1, keyCount)
            .mapToObj(key -> "card:k" + key)
            .toArray(String[]::new));
    FakeCatalog.FakeJob job = catalog.submitJob(schema, splitId).addSink(createSums(schema));
    job.allowReplay();

    claimVnodes(job.createDriver(0)).addRow(0, "null", null, 1, 0).commitRows();
    assertThat(client.hget("card:null", "total")).isNull();
    claimVnodes(job.createDriver(0))
        .addChange(Operation.DELETE, 0, "null", null, 1, 0)
        .commitRows();

    assertThat(client.hget("card:null", "total")).isEqualTo(expectedSum);
  }

  @Test
  void countsTheReloadedRowsOfANullSumOnceBesideAnotherJobsRows() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(createSums(schema));
    claimVnodes(dropped.createDriver(0)).addRow(0, "null", null, 1, 0).commitRows();
    SinkDriver other =
        claimVnodes(catalog.submitJob(schema, "b").addSink(createSums(schema)).createDriver(0));
    other.addRow(0, "null", null, 1, 0).addRow(0, "other", 1, 1, 1).commitRows();
    dropped.dropJob();
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "a").addSink(createSums(schema));
    job.allowReplay();

    claimVnodes(job.createDriver(0))
        .addRow(0, "null", null, 1, 0)
        .addChange(Operation.DELETE, 0, "null", null, 1, 0)
        .commitRows();
    other.addChange(Operation.DELETE, 0, "null", null, 1, 0).commitRows();

    assertThat(openClient().hget("card:null", "total")).isEqualTo("0");
  }

  @Test
  void reloadsTheFieldsOfAJobIntoHashesThatAnotherJobWrites() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    Schema refunds = createKeyedSchema(1, "id", "refunds", "_row_count", "_count_refunds");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(createSums(schema));
    claimVnodes(dropped.createDriver(0))
        .addRow(0, "value", 5, 1, 1)
        .addRow(0, "null", null, 1, 0)
        .addRow(0, "no-refund", 5, 1, 1)
        .commitRows();
    SinkDriver other =
        claimVnodes(catalog.submitJob(refunds, "b").addSink(createSums(refunds)).createDriver(0));
    other.addRow(0, "value", 1, 1, 1).addRow(0, "null", 1, 1, 1);
    other.addRow(0, "no-refund", null, 1, 0).commitRows();
    dropped.dropJob();
    Jedis client = openClient();
    client.hdel("card:value", "total");
    client.hdel("card:no-refund", "total");
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "a").addSink(createSums(schema));
    job.allowReplay();

    SinkDriver driver = claimVnodes(job.createDriver(0));
    driver.addRow(0, "value", 5, 1, 1).addRow(0, "null", null, 1, 0);
    driver.addRow(0, "no-refund", 5, 1, 1).commitRows();
    driver.addRow(0, "value", null, 1, 0).addChange(Operation.DELETE, 0, "value", 5, 1, 1);
    driver.addChange(Operation.DELETE, 0, "null", null, 1, 0).commitRows();
    other.addChange(Operation.DELETE, 0, "no-refund", null, 1, 0).commitRows();

    assertThat(List.of("value", "null", "no-refund"))
        .map(key -> client.hmget("card:" + key, "total", "refunds"))
        .containsExactly(Arrays.asList(null, "1"), List.of("0", "1"), List.of("5", "0"));
  }

  @Test
  void resetsTheCountsOfAReloadedJobWhoseQueryLacksTheListedField() throws Exception {
    Schema first = createKeyedSchema(1, "id", "rows", "total", "_count_total");
    FakeCatalog.FakeJob dropped =
        catalog.submitJob(first, "a").addSink(createSums(first, "rows", _ -> "_count_total"));
    claimVnodes(dropped.createDriver(0)).addRow(0, "a", 1, 5, 1).commitRows();
    Schema refunds = createKeyedSchema(1, "id", "refunds", "_row_count", "_count_refunds");
    claimVnodes(catalog.submitJob(refunds, "b").addSink(createSums(refunds)).createDriver(0))
        .addRow(0, "a", 3, 1, 1)
        .commitRows();
    dropped.dropJob();
    Jedis client = openClient();
    client.hdel("card:a", "rows", "total");
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "a").addSink(createSums(schema));
    job.allowReplay();

    SinkDriver driver = claimVnodes(job.createDriver(0));
    driver.addRow(0, "a", 5, 1, 1).commitRows();
    driver.addRow(0, "a", null, 1, 0).addChange(Operation.DELETE, 0, "a", 5, 1, 1).commitRows();

    assertThat(client.hgetAll("card:a")).containsOnlyKeys("refunds");
  }

  @Test
  void keepsAnotherJobsCountsAtTheReloadOfAJobWithoutInternalOnes() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "fees", "rows", "values");
    ConnectorOptions options = createSums(schema, "rows", _ -> "values");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(options);
    claimVnodes(dropped.createDriver(0)).addRow(0, "a", 5, 1, 1).commitRows();
    CountedSum other = openCountedSum("b", "_row_count", "_count_total");
    other.addRow(Operation.INSERT, "a", null).driver.commitRows();
    other.addRow(Operation.INSERT, "other", 1).driver.commitRows();
    dropped.dropJob();
    Jedis client = openClient();
    client.del("card:a");
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "a").addSink(options);
    job.allowReplay();

    claimVnodes(job.createDriver(0)).addRow(0, "a", 5, 1, 1).commitRows();
    other.addRow(Operation.DELETE, "a", null).driver.commitRows();

    assertThat(client.hget("card:a", "total")).isEqualTo("0");
  }

  /** Each query selects the count of its values, so both have only the internal row count. */
  @Test
  void countsNoRowOfAJobWithOtherSumsAndEqualInternalCounts() throws Exception {
    CountedSum payments = openCountedSum("a", "_row_count", "values");
    payments.addRow(Operation.INSERT, "a", 5).addRow(Operation.INSERT, "b", 5).driver.commitRows();
    Schema schema = createKeyedSchema(1, "id", "refunds", "refund_count", "_row_count");
    ConnectorOptions options = createSums(schema, "_row_count", _ -> "refund_count");
    FakeCatalog.FakeJob refunds = catalog.submitJob(schema, "b").addSink(options);
    claimVnodes(refunds.createDriver(0))
        .addRow(0, "a", 3, 1, 1)
        .addRow(0, "b", 3, 1, 1)
        .addRow(0, "c", null, 0, 1)
        .commitRows();

    claimVnodes(refunds.createDriver(0))
        .addChange(Operation.DELETE, 0, "b", 3, 1, 1)
        .addChange(Operation.DELETE, 0, "c", null, 0, 1)
        .commitRows();
    payments.addRow(Operation.DELETE, "a", 5).driver.commitRows();

    assertThat(List.of("a", "b", "c"))
        .map(key -> openClient().hmget("card:" + key, "total", "refunds"))
        .containsExactly(List.of("0", "3"), List.of("5", "0"), Arrays.asList(null, "0"));
  }

  @Test
  void stopsAJobWithOtherSumsThatSelectsTheSameRowCount() throws Exception {
    CountedSum payments = openCountedSum("a", "rows", "_count_total");
    Schema schema = createKeyedSchema(1, "id", "refunds", "rows", "_count_refunds");
    FakeCatalog.FakeJob job =
        catalog.submitJob(schema, "b").addSink(createSums(schema, "rows", _ -> "_count_refunds"));
    assertFailure(REJECTED, "count(*) has another name", () -> claimVnodes(job.createDriver(0)));
    job.dropJob();
    Schema renamed = createKeyedSchema(1, "id", "refunds", "refund_rows", "_count_refunds");
    ConnectorOptions options = createSums(renamed, "refund_rows", _ -> "_count_refunds");
    SinkDriver refunds =
        claimVnodes(catalog.submitJob(renamed, "b").addSink(options).createDriver(0));

    refunds.addRow(0, "a", 3, 1, 1).commitRows();
    payments.addRow(Operation.INSERT, "a", 5).addRow(Operation.DELETE, "a", 5).driver.commitRows();
    refunds.addChange(Operation.DELETE, 0, "a", 3, 1, 1).commitRows();

    assertThat(openClient().hmget("card:a", "total", "refunds")).containsExactly("0", "0");
  }

  /** The state that two such jobs have left under release 0.5.0, which did not stop the second. */
  @Test
  void countsNoRowOfAJobWithOtherSumsThatHasSharedTheRowCountBefore() throws Exception {
    CountedSum payments = openCountedSum("a", "rows", "_count_total");
    openClient().hset("card:a", Map.of("refunds", "3", "rows", "1"));

    payments.addRow(Operation.INSERT, "a", 5).addRow(Operation.DELETE, "a", 5).driver.commitRows();

    String sum = openClient().hget("card:a", "total");
    ExpectedFailure.assertFailsWith(
        "the sum of no rows is null",
        () -> assertThat(sum).withFailMessage("the sum of no rows is %s", sum).isEqualTo("0"));
  }

  @Test
  void keepsTheCountsOfANullSumDespiteAReplayPermit() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    FakeCatalog.FakeJob dropped = catalog.submitJob(schema, "a").addSink(createSums(schema));
    claimVnodes(dropped.createDriver(0))
        .addRow(0, "null", null, 1, 0)
        .addRow(0, "kept", 5, 1, 1)
        .commitRows();
    dropped.dropJob();
    FakeCatalog.FakeJob job = catalog.submitJob(schema, "b").addSink(createSums(schema));
    job.allowReplay();

    claimVnodes(job.createDriver(0))
        .addChange(Operation.DELETE, 0, "null", null, 1, 0)
        .commitRows();

    assertThat(openClient().hget("card:null", "total")).isEqualTo("0");
  }

  /** A sink of another cluster on release 0.4.0 leaves the key's entry. */
  @Test
  void continuesAListedSumThatItsCountsShowToBeNull() throws Exception {
    Schema schema = createKeyedSchema(1, "id", "total", "_row_count", "_count_total");
    SinkDriver driver = openDriver(createSums(schema), schema);
    driver.addRow(0, "a", 5, 2, 1).commitRows();
    Jedis client = openClient();
    client.del("card:a");
    client.hset("epochlog:counts:_row_count,_count_total:card:", "card:a", "1 0");

    driver.addRow(0, "a", 7, 1, 1).commitRows();

    assertThat(client.hget("card:a", "total")).isEqualTo("7");
  }

  /** Three jobs write their own sums to the same hashes, and are continued or loaded again. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void matchesAModelOfJobsThatShareHashes(int seed, boolean hasPlainList) throws Exception {
    keepPlainList(hasPlainList);
    Random random = new Random(seed);
    Jedis client = openClient();
    List<ModelJob> jobs = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      jobs.add(new ModelJob("sum" + index, random.nextBoolean(), client));
    }
    for (int step = 0; step < 250; step++) {
      ModelJob job = jobs.get(random.nextInt(jobs.size()));
      if (job.submitted == null || random.nextInt(15) == 0) {
        job.submitNextJob(job.submitted == null || random.nextBoolean(), random.nextBoolean());
      } else {
        job.changeAndCheckKey("k" + random.nextInt(4), random);
      }
    }
  }

  /** A key space keeps the list of release 0.5.0 while that has an entry. */
  private void keepPlainList(boolean hasPlainList) {
    if (hasPlainList) {
      openClient()
          .hset(
              "epochlog:keys:1:card:".getBytes(UTF_8),
              "card:earlier".getBytes(UTF_8),
              ListEntry.create(Map.of("earlier-sink", ListEntry.NO_FIELD)).packFields());
    }
  }

  /** The successive jobs that write one sum, and their present values by key. */
  private final class ModelJob {
    private final String sumName;
    private final String countName;
    private final Jedis client;
    private final ListMultimap<String, Optional<Integer>> values = ArrayListMultimap.create();
    private FakeCatalog.@Nullable FakeJob submitted;
    private @Nullable CountedSum writer;
    private String splitId;

    ModelJob(String sumName, boolean selectsCount, Jedis client) {
      this.sumName = sumName;
      this.client = client;
      countName = (selectsCount ? "count_" : "_count_") + sumName;
      splitId = sumName;
    }

    void submitNextJob(boolean reloads, boolean hasPermit) throws SinkException {
      if (submitted != null) {
        submitted.dropJob();
      }
      if (reloads) {
        client.keys("card:*").forEach(key -> client.hdel(key, sumName, countName));
        values.clear();
      } else {
        splitId += "+";
      }
      Schema schema = createKeyedSchema(1, "id", sumName, countName, "_row_count");
      submitted =
          catalog
              .submitJob(schema, splitId)
              .addSink(createSums(schema, "_row_count", _ -> countName));
      if (reloads || hasPermit) {
        submitted.allowReplay();
      }
      writer = new CountedSum(claimVnodes(submitted.createDriver(0)), false);
      writer.addRow(Operation.INSERT, "constant", 1).driver.commitRows();
    }

    void changeAndCheckKey(String key, Random random) throws SinkException {
      List<Optional<Integer>> rows = values.get(key);
      boolean isDelete = !rows.isEmpty() && random.nextInt(3) > 0;
      Optional<Integer> value =
          isDelete
              ? rows.remove(random.nextInt(rows.size()))
              : Optional.of(random.nextInt(4)).filter(number -> number < 2);
      if (!isDelete) {
        rows.add(value);
      }
      requireNonNull(writer)
          .addRow(isDelete ? Operation.DELETE : Operation.INSERT, key, value.orElse(null))
          .driver
          .commitRows();

      Optional<Integer> expected =
          rows.isEmpty()
              ? Optional.of(0)
              : rows.stream().flatMap(Optional::stream).reduce(Integer::sum);
      assertThat(client.hget("card:" + key, sumName))
          .as("%s of %s", sumName, rows)
          .isEqualTo(expected.map(String::valueOf).orElse(null));
    }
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
}
