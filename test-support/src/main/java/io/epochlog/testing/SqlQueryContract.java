package io.epochlog.testing;

import static io.epochlog.core.row.Operation.DELETE;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryGrouping;
import io.epochlog.rpc.proto.QueryPlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of queries without groups that every SQL sink passes. The database starts empty. */
public abstract class SqlQueryContract extends SqlGroupingContract {
  private static final Schema LOG_SCHEMA =
      SinkContract.createSchema("id string", "version int64", "revision int64", "name string");

  private final FakeCatalog.FakeJob job = new FakeCatalog().submitJob(LOG_SCHEMA, "split");

  @ParameterizedTest
  @CsvSource({"true,1", "false,1", "true,2"})
  void keepsDeletedVersionsIfAQueryMovesTheVersionColumn(boolean isReplacement, int successorCount)
      throws Exception {
    executeSql(
        "CREATE TABLE events (id text PRIMARY KEY, version bigint, revision bigint, name text)");
    job.addSink(createUpsertOptions().withOption("version_column", "version"));
    commitRows(driver -> driver.addRow(0, "a", 1, 0, "").addChange(DELETE, 0, "b", 3, 0, ""));

    for (int index = 0; index < successorCount; index++) {
      ConnectorOptions options = createVersionedOptions("version", "id", "name", "version");
      if (isReplacement) {
        job.replaceSink(options, ReplacementKind.REPLACED);
      } else {
        job.removeSink();
        job.addSink(options).allowReplay();
      }
      commitRows(driver -> driver.addRow(0, "a", "", 2));
    }
    commitRows(driver -> driver.addRow(0, "b", "late", 2));

    assertThat(queryColumn("SELECT id || '=' || version FROM events")).containsExactly("a=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTheVersionsOfAnotherColumn(boolean hasSameIndex) throws Exception {
    executeSql("CREATE TABLE events (id text PRIMARY KEY, version bigint, revision bigint)");
    job.addSink(createVersionedOptions("version", "id", "version", "revision"));
    commitRows(driver -> driver.addRow(0, "a", 100, 1));

    job.replaceSink(
        hasSameIndex
            ? createVersionedOptions("revision", "id", "revision", "version")
            : createVersionedOptions("revision", "id", "version", "revision"),
        ReplacementKind.REPLACED);
    commitRows(driver -> driver.addRow(0, "a", 2, 2));

    assertThat(queryColumn("SELECT revision FROM events")).containsExactly("2");
  }

  /**
   * Returns key types that hold the texts {@code 7} to {@code 9}, and neither {@code 007} nor
   * {@code 7.0}.
   */
  protected abstract List<String> createRestrictedKeyTypes() throws SQLException;

  @Test
  void skipsTheDeleteOfAFilteredKeyThatTheTableCannotHold() throws Exception {
    for (String keyType : createRestrictedKeyTypes()) {
      executeSql("DROP TABLE IF EXISTS events");
      executeSql("CREATE TABLE events (id %s PRIMARY KEY, name text)".formatted(keyType));
      QueryPlan.Builder plan = createPlan("id", "name").setDeletesFilteredKeys(true);
      plan.getFilterBuilder().setOperator(QueryExpression.Operator.IS_NULL);
      ConnectorOptions options = createUpsertOptions().withQuery(plan.build());
      job.addSink(options);

      commitRows(driver -> driver.addRow(0, "7", "kept").addRow(0, "8", "deleted"));
      commitRows(
          driver ->
              driver
                  .addChange(DELETE, 0, "007", "")
                  .addChange(DELETE, 0, "8", "")
                  .addRow(0, "9", "added")
                  .addChange(DELETE, 0, "7.0", ""));

      assertThat(queryColumn("SELECT name FROM events ORDER BY id"))
          .as(keyType)
          .containsExactly("kept", "added");
      SinkContract.assertFailure(
          SinkException.Kind.REJECTED, () -> commitRows(driver -> driver.addRow(0, "007", "")));
      job.removeSink();
    }
  }

  @Test
  void skipsTheVersionOfAFilteredKeyThatNoIndexCanHold() throws Exception {
    assertSkipsTheVersionOfALongKey("text");
  }

  /** Checks the delete of a filtered key that no index on the type {@code keyType} can hold. */
  protected void assertSkipsTheVersionOfALongKey(String keyType) throws Exception {
    executeSql("CREATE TABLE events (id %s PRIMARY KEY, version bigint)".formatted(keyType));
    QueryPlan.Builder plan = createPlan("id", "version").setDeletesFilteredKeys(true);
    plan.getFilterBuilder().setOperator(QueryExpression.Operator.IS_NULL);
    job.addSink(
        createUpsertOptions().withOption("version_column", "version").withQuery(plan.build()));
    String longKey = new BigInteger(32_000, new Random(1)).toString(Character.MAX_RADIX);

    commitRows(
        driver ->
            driver.addRow(0, "a", 1).addChange(DELETE, 0, longKey, 1).addChange(DELETE, 0, "b", 2));
    commitRows(driver -> driver.addRow(0, "b", 1));

    assertThat(queryColumn("SELECT id FROM events")).containsExactly("a");
  }

  @Test
  void makesNoDeadLetterOfANullInAColumnThatWasAddedBeforeTheQuery() throws Exception {
    executeSql("CREATE TABLE events (id text, name text NOT NULL, version bigint NOT NULL)");
    job.setInitialColumnCount(3);
    job.addSink(
        getConnectionOptions()
            .withOption("table", "events")
            .withOption("dead_letter_table", "rejects")
            .withQuery(createPlan("id", "name", "version").build()));

    commitRows(driver -> driver.addRow(0, "a", "invalid", null));
    SinkContract.assertFailure(
            SinkException.Kind.REJECTED, () -> commitRows(driver -> driver.addRow(0, "b", null, 1)))
        .contains("remove NOT NULL");

    assertThat(queryColumn("SELECT _seq FROM rejects")).containsExactly("0");
  }

  @Test
  void keepsTheTextOfTheLatestEpochIfWritersMayShareAKey() throws Exception {
    job.markKeyMappingUnproven();
    job.addSink(
        getConnectionOptions().withOption("table", "events").withOption("mode", "increment"));

    commitRows(driver -> driver.setEpoch(7).addRow(0, "a", 1, 0, null));
    commitRows(driver -> driver.setEpoch(6).addRow(1, "a", 1, 0, "latest"));
    commitRows(driver -> driver.setEpoch(5).addRow(2, "a", 1, 0, "stale"));

    assertThat(queryColumn("SELECT version || ' ' || name FROM events"))
        .containsExactly("3 latest");
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
      assertThat(driver.getConnection().requiresEveryRow()).isTrue();
    }
  }

  @Test
  void continuesAMeanOnlyTogetherWithItsState() throws Exception {
    executeSql(
        "CREATE TABLE events (id text PRIMARY KEY, mean numeric(6, 2) NOT NULL, _count_old bigint, _sum_old numeric)");
    executeSql("INSERT INTO events VALUES ('a', 2, 3, 6)");
    QueryPlan.Builder plan = createPlan("id").setGrouping(QueryGrouping.getDefaultInstance());
    plan.addColumnsBuilder()
        .setName("mean")
        .setAggregate(Aggregate.AVG)
        .addAllStateIndexes(List.of(2, 3));
    plan.addColumnsBuilder().setName("_count_mean").setAggregate(Aggregate.COUNT).setHidden(true);
    plan.addColumnsBuilder().setName("_sum_mean").setAggregate(Aggregate.SUM).setHidden(true);
    FakeCatalog.FakeJob meanJob =
        new FakeCatalog()
            .submitJob(
                SinkContract.createSchema(
                    "id string", "mean float64", "_count_mean int64", "_sum_mean int64"),
                "split");
    meanJob.addSink(getConnectionOptions().withOption("table", "events").withQuery(plan.build()));

    try (SinkDriver driver = meanJob.createDriver(0)) {
      SinkContract.assertFailure(SinkException.Kind.REJECTED, driver::claimVnodes)
          .contains("lacks the columns [_count_mean, _sum_mean]");
    }
    executeSql("ALTER TABLE events RENAME COLUMN _count_old TO _count_mean");
    executeSql("ALTER TABLE events RENAME COLUMN _sum_old TO _sum_mean");
    try (SinkDriver driver = meanJob.createDriver(0)) {
      driver.claimVnodes();
      driver.addRow(0, "a", null, 1, 4).addRow(0, "b", null, 1, 7).commitRows();
    }

    assertThat(queryColumn("SELECT CAST(mean * 10 AS integer) FROM events ORDER BY id"))
        .containsExactly("25", "70");
  }

  @Test
  void computesStatisticsOfFloatsBeyondTheirRange() throws Exception {
    QueryPlan.Builder plan = createPlan("id").setGrouping(QueryGrouping.getDefaultInstance());
    plan.addColumnsBuilder()
        .setAggregate(Aggregate.AVG)
        .setFloatResult(true)
        .addAllStateIndexes(List.of(3, 4));
    plan.addColumnsBuilder()
        .setAggregate(Aggregate.VAR_POP)
        .setFloatResult(true)
        .addAllStateIndexes(List.of(3, 4, 5));
    for (Aggregate aggregate : List.of(Aggregate.COUNT, Aggregate.SUM, Aggregate.SUM)) {
      plan.addColumnsBuilder().setAggregate(aggregate).setHidden(true);
    }
    Schema schema =
        SinkContract.createSchema(
            "id string", "mean float64", "spread float64", "n int64", "s float64", "q string");
    FakeCatalog.FakeJob floatJob = new FakeCatalog().submitJob(schema, "split");
    floatJob.addSink(getConnectionOptions().withOption("table", "events").withQuery(plan.build()));
    String hugeSquare = new BigDecimal("1e400").toPlainString();

    try (SinkDriver driver = floatJob.createDriver(0)) {
      driver.claimVnodes();
      driver
          .addRow(0, "a", null, null, 1, 1.0, "1")
          .addRow(0, "b", null, null, 1, Double.NaN, "NaN")
          .addRow(0, "c", null, null, 1, 1e200, hugeSquare)
          .addRow(0, "d", null, null, 1, 1e-200, new BigDecimal("1e-400").toPlainString())
          .commitRows();
      driver
          .addRow(0, "a", null, null, 1, Double.NEGATIVE_INFINITY, "Infinity")
          .addRow(0, "b", null, null, 1, 1.0, "1")
          .addRow(0, "c", null, null, 1, -1e200, hugeSquare)
          .addRow(0, "d", null, null, 1, 0.0, "0")
          .commitRows();
    }

    assertThat(queryFloats("mean"))
        .containsExactly(Double.NEGATIVE_INFINITY, Double.NaN, 0.0, 5e-201);
    assertThat(queryFloats("spread"))
        .containsExactly(Double.NaN, Double.NaN, Double.POSITIVE_INFINITY, 0.0);
  }

  /** SQLite spells infinity as Inf. */
  private List<Double> queryFloats(String columnName) throws SQLException {
    return queryColumn("SELECT " + columnName + " FROM events ORDER BY id").stream()
        .map(text -> Double.valueOf(text.replaceFirst("Inf$", "Infinity")))
        .toList();
  }

  private ConnectorOptions createUpsertOptions() {
    return getConnectionOptions().withOption("table", "events").withOption("mode", "upsert");
  }

  private ConnectorOptions createVersionedOptions(String versionColumn, String... columnNames) {
    return createUpsertOptions()
        .withOption("version_column", versionColumn)
        .withQuery(createPlan(columnNames).build());
  }

  private static QueryPlan.Builder createPlan(String... columnNames) {
    QueryPlan.Builder plan = QueryPlan.newBuilder().addKey("id");
    for (String name : columnNames) {
      plan.addColumns(QueryPlans.selectColumn(LOG_SCHEMA, LOG_SCHEMA.findColumnIndex(name)));
    }
    return plan;
  }

  private void commitRows(UnaryOperator<SinkDriver> rowAdder) throws SinkException {
    try (SinkDriver driver = job.createDriver(0)) {
      driver.claimVnodes();
      rowAdder.apply(driver).commitRows();
    }
  }

  private void executeSql(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private List<String> queryColumn(String sql) throws SQLException {
    try (Connection connection = openConnection();
        ResultSet results = connection.createStatement().executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (results.next()) {
        values.add(results.getString(1));
      }
      return values;
    }
  }
}
