package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryPlan;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of grouped queries that every SQL sink passes. The database starts empty. */
public abstract class SqlGroupingContract {
  private static final Schema SCHEMA =
      SinkContract.createSchema("id string", "total float64", "note string");

  private final SinkId sinkId = new SinkId(UUID.randomUUID());
  private long acceptedEpoch;

  /** Returns the sink's type and the options that locate the test's database. */
  protected abstract ConnectorOptions getConnectionOptions();

  /** Opens the test's own connection to the database. */
  protected abstract Connection openConnection() throws SQLException;

  @Test
  void sumsInfinityAndNanAsPostgresDoes() throws Exception {
    commitRow(0, 1, "a", 1.5, "first");
    commitRow(0, 2, "a", Double.NEGATIVE_INFINITY, "second");
    assertThat(readGroup()).matches("-Inf(inity)? second");
    commitRow(0, 3, "a", Double.POSITIVE_INFINITY, "third");
    assertThat(readGroup()).isEqualTo("NaN third");
    commitRow(0, 4, "a", Double.NaN, "fourth");
    commitRow(0, 5, "a", 1, "fifth");
    assertThat(readGroup()).isEqualTo("NaN fifth");
  }

  @Test
  void sumsTheShortestDecimalFormOfLargeFloat() throws Exception {
    commitRow(0, 1, "a", 4.842484546665069e17, "first");
    commitRow(0, 2, "a", 0.5, "second");
    assertThat(readGroup()).isEqualTo("484248454666506900.5 second");
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "a")
  void stopsAtMovedGroupAndThenSumsItsOutdatedRow(@Nullable String key) throws Exception {
    commitRow(0, 5, key, 1.5, "later");
    SinkContract.assertFailure(
            SinkException.Kind.REJECTED, () -> commitRow(1, 3, key, 0.25, "earlier"))
        .contains("accept-order");
    acceptedEpoch = 5;

    commitRow(1, 3, key, 0.25, "earlier");
    assertThat(readGroup()).isEqualTo("1.75 later");
  }

  @Test
  void sumsTheShortestDecimalFormOfSubnormalFloat() throws Exception {
    commitRow(0, 1, "a", Double.MIN_VALUE, "first");
    commitRow(0, 2, "a", 1, "second");
    assertThat(readGroup()).isEqualTo("1." + "0".repeat(323) + "5 second");
  }

  @ParameterizedTest
  @EnumSource(names = {"MAX", "LAST"})
  void checksGroupsThatAnotherJobHasWritten(Aggregate otherAggregate) throws Exception {
    FakeCatalog catalog = new FakeCatalog();
    JobWriter first = submitJob(catalog, "split0", Aggregate.LAST);
    first.commitRow(0, 1, "updated");
    JobWriter other = submitJob(catalog, "split1", otherAggregate);
    other.commitRow(1, 2, "updated");
    other.commitRow(1, 2, "inserted");
    first.commitRow(0, 3, "inserted");

    for (String key : List.of("updated", "inserted")) {
      SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> first.commitRow(1, 4, key))
          .contains("two splits");
      if (otherAggregate == Aggregate.LAST) {
        SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> other.commitRow(0, 4, key))
            .contains("two splits");
      }
    }
  }

  @Test
  void countsAnUpdateWithoutItsFormerRowOnce() throws Exception {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(0, 1));
    try (SinkDriver driver =
        createDriver(createOptions(/* isKeyNullable= */ false, Aggregate.LAST), claim)) {
      driver.claimVnodes();
      driver.addRow(0, "a", 0.5, "first").commitRows();
      driver.addChange(Operation.UPDATE_AFTER, 0, "a", 0.25, "second").commitRows();
    }

    String group = readGroup();
    ExpectedFailure.assertFailsWith(
        "0.75 second", () -> assertThat(group).isEqualTo("0.25 second"));
  }

  /** Each query lists its sum, its row count and its value count. */
  @ParameterizedTest
  @CsvSource({
    "s _row_count n, s _row_count _count_s, '', n, _count_s",
    "s r _count_s, s _row_count _count_s, '', r, _row_count",
    "s _row_count _count_s, t _row_count _count_t, RENAME COLUMN s TO t, _count_s, _count_t"
  })
  void stopsAReplacementUntilItsTableHasTheCountsOfASum(
      String former, String next, String alteration, String formerName, String nextName)
      throws Exception {
    FakeCatalog.FakeJob job = submitCountedSum(former);
    alterTable(alteration);
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);

    String remedy = "RENAME COLUMN \"%s\" TO \"%s\"".formatted(formerName, nextName);
    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(job, next, null))
        .contains(remedy);
    // The stopped sink has written no count, so its successor is compared with the first one.
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);
    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(job, next, null))
        .contains(remedy);
    alterTable(remedy);

    commitSum(job, next, null);
    assertThat(readSum(next)).isEqualTo("0 2 1");
  }

  @Test
  void stopsAReplacementWhileItsTableHasTwoColumnsForACount() throws Exception {
    String next = "s _row_count n";
    FakeCatalog.FakeJob job = submitCountedSum("s _row_count _count_s");
    alterTable("ADD COLUMN n bigint DEFAULT 0");
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);

    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(job, next, null))
        .contains("drop the other");
    alterTable("DROP COLUMN n");
    alterTable("RENAME COLUMN _count_s TO n");

    commitSum(job, next, null);
    assertThat(readSum(next)).isEqualTo("0 2 1");
  }

  @Test
  void stopsAReplacementThatListsAnEqualCountFirst() throws Exception {
    String next = "s _row_count m n";
    FakeCatalog.FakeJob job = submitCountedSum("s _row_count n");
    alterTable("ADD COLUMN m bigint");
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);

    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(job, next, null))
        .contains("column_names: {n: m, m: n}");
    job.updateSink(
        createSumOptions(next).withOption("column_names.n", "m").withOption("column_names.m", "n"));

    commitSum(job, next, null);
    assertThat(readSum("s _row_count n")).isEqualTo("0 2 1");
  }

  @Test
  void advisesTheExchangeOfMappedCountsByTheirNamesInTheQuery() throws Exception {
    String next = "s _row_count m c";
    FakeCatalog.FakeJob job = submitCountedSum("s _row_count n");
    alterTable("ADD COLUMN m bigint");
    job.replaceSink(
        createSumOptions(next).withOption("column_names.c", "n"), ReplacementKind.INHERITED);

    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(job, next, null))
        .contains("column_names: {c: m, m: n}");
    job.updateSink(
        createSumOptions(next).withOption("column_names.c", "m").withOption("column_names.m", "n"));

    commitSum(job, next, null);
    assertThat(readSum("s _row_count n")).isEqualTo("0 2 1");
  }

  @Test
  void stopsAReplacementThatRedefinesACountsName() throws Exception {
    String next = "s n m";
    FakeCatalog.FakeJob job = submitCountedSum("s m n");
    commitSum(job, "s m n", null);
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);

    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(job, next, null))
        .contains("column_names: {n: m, m: n}");
    job.updateSink(
        createSumOptions(next).withOption("column_names.n", "m").withOption("column_names.m", "n"));

    commitSum(job, next, Operation.DELETE, 0L);
    assertThat(readSum("s m n")).isEqualTo("null 1 0");
  }

  @Test
  void stopsAReplacementWhoseFormerCountWasDropped() throws Exception {
    String next = "s _row_count _count_s";
    FakeCatalog.FakeJob job = submitCountedSum("s _row_count n");
    alterTable("DROP COLUMN n");
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);

    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(job, next, null))
        .contains("Add \"_count_s\"");
    alterTable("ADD COLUMN _count_s bigint DEFAULT 1");

    commitSum(job, next, null);
    assertThat(readSum(next)).isEqualTo("0 2 1");
  }

  @ParameterizedTest
  @CsvSource({
    "s _row_count n, '', 0 2 1",
    "s _row_count m, RENAME COLUMN n TO m, 0 2 1",
    "t _row_count n, RENAME COLUMN s TO t, 0 2 1",
    "t _row_count _count_t, ADD COLUMN t numeric, null 2 0"
  })
  void continuesAReplacementThatLosesNoCount(String next, String alteration, String expected)
      throws Exception {
    FakeCatalog.FakeJob job = submitCountedSum("s _row_count n");
    alterTable(alteration);
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);

    commitSum(job, next, null);

    assertThat(readSum(next)).isEqualTo(expected);
  }

  @Test
  void continuesAReplacementWithOtherCountsInAnEmptiedTable() throws Exception {
    String next = "s _row_count _count_s";
    FakeCatalog.FakeJob job = submitCountedSum("s _row_count n");
    executeUpdate("DELETE FROM events");
    job.replaceSink(createSumOptions(next), ReplacementKind.INHERITED);

    commitSum(job, next, 0L);
    commitSum(job, next, null);

    assertThat(readSum(next)).isEqualTo("0 2 1");
  }

  @Test
  void stopsAJobWithOtherSumsUntilItHasItsOwnRowCount() throws Exception {
    String names = "s _row_count _count_s";
    String otherNames = "t _row_count _count_t";
    FakeCatalog catalog = new FakeCatalog();
    FakeCatalog.FakeJob job =
        catalog.submitJob(createSumSchema(names), "a").addSink(createSumOptions(names));
    commitSum(job, names, 5L);
    alterTable("ADD COLUMN t numeric");
    FakeCatalog.FakeJob other =
        catalog.submitJob(createSumSchema(otherNames), "b").addSink(createSumOptions(otherNames));

    SinkContract.assertFailure(SinkException.Kind.REJECTED, () -> commitSum(other, otherNames, 7L))
        .contains("job0", "column_names: {_row_count: _row_count_job1}");
    other.updateSink(
        createSumOptions(otherNames).withOption("column_names._row_count", "_row_count_job1"));
    commitSum(other, otherNames, 7L);

    commitSum(job, names, Operation.DELETE, 5L);
    assertThat(readSum(names)).isEqualTo("0 0 0");
  }

  @Test
  void countsNoRowOfAnotherClustersJobWithOtherSums() throws Exception {
    String names = "s _row_count _count_s";
    String otherNames = "t _row_count _count_t";
    FakeCatalog.FakeJob job = submitCountedSum(names);
    alterTable("ADD COLUMN t numeric");
    FakeCatalog.FakeJob other = new FakeCatalog().submitJob(createSumSchema(otherNames), "b");
    commitSum(other.addSink(createSumOptions(otherNames)), otherNames, 7L);

    commitSum(job, names, Operation.DELETE, 0L);

    String sum = readSum(names);
    ExpectedFailure.assertFailsWith("null 1 0", () -> assertThat(sum).startsWith("0 "));
  }

  @Test
  void sharesTheRowCountWithAJobThatHasTheSameSum() throws Exception {
    String names = "s _row_count _count_s";
    FakeCatalog catalog = new FakeCatalog();
    for (String split : List.of("a", "b")) {
      commitSum(
          catalog.submitJob(createSumSchema(names), split).addSink(createSumOptions(names)),
          names,
          5L);
    }

    assertThat(readSum(names)).isEqualTo("10 2 2");
  }

  /** Submits a job whose only group has the value 0. */
  private FakeCatalog.FakeJob submitCountedSum(String names) throws SinkException {
    FakeCatalog.FakeJob job =
        new FakeCatalog().submitJob(createSumSchema(names), "a").addSink(createSumOptions(names));
    commitSum(job, names, 0L);
    return job;
  }

  private void commitSum(FakeCatalog.FakeJob job, String names, @Nullable Long value)
      throws SinkException {
    commitSum(job, names, Operation.INSERT, value);
  }

  private void commitSum(
      FakeCatalog.FakeJob job, String names, Operation operation, @Nullable Long value)
      throws SinkException {
    SinkClaim claim = job.createClaim(0, new VnodeRange(0, 1));
    ConnectorOptions options =
        new ConnectorOptions(claim.ownershipContext().orElseThrow().sink().getConnector());
    Schema schema = createSumSchema(names);
    try (SinkDriver driver =
        new SinkDriver(
            ConnectorRegistry.load().getSinkFactory(options.getType()).createSink(options, schema),
            schema,
            claim)) {
      driver.claimVnodes();
      long valueCount = value == null ? 0 : 1;
      @Nullable Object[] values = {"a", value, 1L, valueCount, valueCount};
      driver.addChange(operation, 0, Arrays.copyOf(values, schema.getColumnCount())).commitRows();
    }
  }

  private static Schema createSumSchema(String names) {
    return SinkContract.createSchema(
        ("id string," + names.replace(" ", " int64,") + " int64").split(","));
  }

  private ConnectorOptions createSumOptions(String names) {
    List<String> columnNames = List.of(names.split(" "));
    QueryPlan.Builder plan = QueryPlan.newBuilder();
    plan.getGroupingBuilder().setAcceptsRetractions(true);
    plan.addColumnsBuilder().setName("id");
    plan.addColumnsBuilder()
        .setName(columnNames.getFirst())
        .setAggregate(Aggregate.SUM)
        .getSumCountsBuilder()
        .setRowCountIndex(2)
        .setValueCountIndex(3);
    for (String name : columnNames.subList(1, columnNames.size())) {
      plan.addColumnsBuilder()
          .setName(name)
          .setAggregate(Aggregate.COUNT)
          .setInternal(name.startsWith("_"))
          .getValueBuilder()
          .setColumnIndex(1);
    }
    plan.getColumnsBuilder(2).clearValue();
    return getConnectionOptions().withOption("table", "events").withQuery(plan.build());
  }

  private void alterTable(String alteration) throws SQLException {
    if (!alteration.isEmpty()) {
      executeUpdate("ALTER TABLE events " + alteration);
    }
  }

  private void executeUpdate(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }

  private String readSum(String names) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT " + names.replace(" ", ", ") + " FROM events")) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1) + " " + rows.getString(2) + " " + rows.getString(3);
    }
  }

  /** Makes {@link #openConnection} reach a database that is not UTF-8, and returns its options. */
  protected abstract ConnectorOptions createDatabaseInOtherEncoding() throws SQLException;

  @ParameterizedTest
  @CsvSource({"MAX,true,€", "MAX,false,€", "MIN,true,é", "MIN,false,é"})
  void ordersStringsByCodePointInAnyEncoding(
      Aggregate aggregate, boolean isOneTransaction, String expected) throws Exception {
    ConnectorOptions options =
        createDatabaseInOtherEncoding()
            .withOption("table", "events")
            .withOption("buffer_size", "1MiB")
            .withQuery(createOptions(/* isKeyNullable= */ false, aggregate).toSpec().getQuery());
    try (SinkDriver driver =
        createDriver(options, new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(0, 1)))) {
      driver.claimVnodes();
      for (String note : Arrays.asList(null, "é", "€", null)) {
        driver.addRow(0, "a", null, note);
        if (!isOneTransaction) {
          driver.commitRows();
        }
      }
      driver.addRow(0, "a", 0.5, null).commitRows();
    }

    assertThat(readGroup()).isEqualTo("0.5 " + expected);
  }

  private interface JobWriter {
    void commitRow(int vnode, long epoch, String key) throws SinkException;
  }

  private JobWriter submitJob(FakeCatalog catalog, String splitId, Aggregate noteAggregate) {
    ConnectorOptions options = createOptions(/* isKeyNullable= */ false, noteAggregate);
    FakeCatalog.FakeJob job = catalog.submitJob(SCHEMA, splitId).addSink(options);
    return (vnode, epoch, key) -> {
      try (SinkDriver driver =
          createDriver(options, job.createClaim(0, new VnodeRange(vnode, vnode + 1)))) {
        driver.claimVnodes();
        driver.setEpoch(epoch).addRow(vnode, key, 1.0, "note").commitRows();
      }
    };
  }

  private void commitRow(int vnode, long epoch, @Nullable String key, double value, String note)
      throws SinkException {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, new VnodeRange(vnode, vnode + 1));
    try (SinkDriver driver = createDriver(createOptions(key == null, Aggregate.LAST), claim)) {
      driver.claimVnodes();
      driver.setEpoch(epoch).addRow(vnode, key, value, note).commitRows();
    }
  }

  private ConnectorOptions createOptions(boolean isKeyNullable, Aggregate noteAggregate) {
    QueryPlan.Builder plan = QueryPlan.newBuilder();
    plan.getGroupingBuilder().setSpansVnodes(false);
    plan.addColumnsBuilder().setName("id").setNullableKey(isKeyNullable);
    plan.addColumnsBuilder().setName("total").setAggregate(Aggregate.SUM);
    plan.addColumnsBuilder().setName("note").setAggregate(noteAggregate);
    return getConnectionOptions().withOption("table", "events").withQuery(plan.build());
  }

  private SinkDriver createDriver(ConnectorOptions options, SinkClaim claim) {
    KeyOrderCheckingSink sink =
        (KeyOrderCheckingSink)
            ConnectorRegistry.load().getSinkFactory(options.getType()).createSink(options, SCHEMA);
    return new SinkDriver(
        sink.createCheckingConnection(
            claim, () -> new KeyOrderRule("cards", "features", List.of(), acceptedEpoch)),
        new Schema(SCHEMA.columns(), List.of()),
        claim);
  }

  private String readGroup() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT total || ' ' || note FROM events")) {
      assertThat(rows.next()).isTrue();
      String group = rows.getString(1);
      assertThat(rows.next()).isFalse();
      return group;
    }
  }
}
