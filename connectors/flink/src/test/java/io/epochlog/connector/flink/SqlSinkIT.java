package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.PlanReference;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.function.SerializableSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code INSERT INTO} a table of the SQL connector. */
@Timeout(300)
@Tag("oldest-flink")
class SqlSinkIT {
  private static final String COLUMNS = "id BIGINT, total BIGINT";
  private static final String KEYED_COLUMNS = COLUMNS + ", PRIMARY KEY (id) NOT ENFORCED";
  private static final String UPSERT = "mode: upsert";
  private static final String GROUPED =
      "query: 'SELECT id, sum(total) AS total FROM log GROUP BY id'";

  /** Groups 0 and 1 end at 34 rows, and group 2 at 33. */
  private static final AtomicLong IDLE_INDEX = new AtomicLong();

  private static final String COUNTS =
      "SELECT MOD(f0, CAST(3 AS BIGINT)) AS id, COUNT(*) AS total FROM events GROUP BY MOD(f0, CAST(3 AS BIGINT))";

  @AutoClose private static LogFixture fixture;

  private final Configuration configuration = LogFixture.createFlinkConfiguration();
  private String jobName;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @ParameterizedTest
  @ValueSource(strings = {COLUMNS, KEYED_COLUMNS})
  void groupedSinkCountsEachUpdateOnce(String columns) throws Exception {
    submitJob(GROUPED);

    createTable(columns, "").executeSql("INSERT INTO totals " + COUNTS).await();

    assertTable(34L, 1034L, 2033L);
  }

  /** The query's key is not the table's, so Flink's materializer drops each UPDATE_BEFORE. */
  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void logOfAnUpsertSinkHasEveryRetraction(String reusesObjects) throws Exception {
    submitJob(UPSERT + "}, {name: reader, type: consumer");
    configuration.setString("pipeline.object-reuse", reusesObjects);
    configuration.setString("table.exec.sink.require-on-conflict", "false");

    createTable(KEYED_COLUMNS, ", 'sink.parallelism' = '3'")
        .executeSql(
            "INSERT INTO totals SELECT id + 3 * MOD(total / 10, 2), total FROM (" + COUNTS + ")")
        .await();

    assertTable(3034L, 4034L, 5033L);
    Map<Long, Long> totalsById = new HashMap<>();
    for (Row row : fixture.readRows(jobName, "reader")) {
      if (row.getKind() == RowKind.INSERT || row.getKind() == RowKind.UPDATE_AFTER) {
        assertThat(totalsById.put(row.getFieldAs(0), row.getFieldAs(1))).isNull();
      } else {
        assertThat(totalsById.remove(row.<Long>getFieldAs(0))).isEqualTo(row.getField(1));
      }
    }
    assertThat(totalsById).isEqualTo(Map.of(3L, 34L, 4L, 34L, 5L, 33L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COUNTS + " HAVING COUNT(*) < 34",
        "SELECT * FROM (" + COUNTS + ") WHERE 3 * total <= (SELECT COUNT(*) FROM events)"
      })
  void filteredAggregationDeletesKeys(String query) throws Exception {
    submitJob(UPSERT);

    createTable(KEYED_COLUMNS, "").executeSql("INSERT INTO totals " + query).await();

    assertTable(2033L);
  }

  @Test
  void filteredAggregationDeletesKeysBehindAJoinWithInserts() throws Exception {
    configuration.setString("restart-strategy.type", "none");
    submitJob(UPSERT);
    StreamTableEnvironment tables = createTable(KEYED_COLUMNS, "", () -> IDLE_INDEX.get());
    IDLE_INDEX.set(99);
    TableResult result =
        tables.executeSql(
            "INSERT INTO totals SELECT * FROM (%s HAVING COUNT(*) < 34) WHERE id IN (SELECT f0 FROM events)"
                .formatted(COUNTS));
    // The join must have emitted each key before its count reaches 34.
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> fixture.queryValues(jobName, "SELECT id FROM totals").size() == 3);
    IDLE_INDEX.set(Long.MAX_VALUE);

    result.await();

    assertTable(2033L);
  }

  /** A source may stall between the halves of an update. */
  @Test
  void filteredChangelogDeletesKeysOnlyWithTheOption() throws Exception {
    configuration.setString("restart-strategy.type", "none");
    submitJob(UPSERT);
    assertThatThrownBy(() -> insertFilteredChangelog(""))
        .hasStackTraceContaining("sink.delete-on-update-timeout");

    submitJob(UPSERT);
    insertFilteredChangelog(", 'sink.delete-on-update-timeout' = 'true'");

    assertTable(2033L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"STREAMING", "BATCH"})
  void secondInsertNeedsTheOptionToStartWithoutState(String mode) throws Exception {
    submitJob("mode: append");
    configuration.setString("execution.runtime-mode", mode);
    String columns = "total BIGINT, id BIGINT, PRIMARY KEY (id) NOT ENFORCED";
    String insert = "INSERT INTO totals VALUES (7, 1), (8, 2)";

    createTable(columns, "").executeSql(insert).await();
    assertThatThrownBy(() -> createTable(columns, "").executeSql(insert).await())
        .hasStackTraceContaining("sink.start-without-state");
    createTable(columns, ", 'sink.start-without-state' = 'true'").executeSql(insert).await();

    assertTable(1007L, 1007L, 2008L, 2008L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"STREAMING", "BATCH"})
  void insertsOfOneKeyStayInserts(String mode) throws Exception {
    configuration.setString("execution.runtime-mode", mode);
    submitJob(GROUPED);
    createTable(KEYED_COLUMNS, "").executeSql("INSERT INTO totals VALUES (1, 7), (1, 8)").await();
    assertTable(1015L);

    submitJob(UPSERT);
    createTable(COLUMNS, "").executeSql("INSERT INTO totals VALUES (1, 7)").await();
    assertTable(1007L);
  }

  /** With an event-time column, Flink adds an operator before the sink's own shuffle. */
  @Test
  void sinkParallelismKeepsTheOrderOfAKey() throws Exception {
    submitJob("{name: created_at, type: timestamp}", "mode: append");
    configuration.setString("parallelism.default", "1");
    StreamTableEnvironment tables =
        createTable(COLUMNS + ", created_at TIMESTAMP_LTZ(3)", ", 'sink.parallelism' = '4'");
    tables.executeSql(
        """
        CREATE TABLE versions (total BIGINT, created_at TIMESTAMP_LTZ(3), WATERMARK FOR created_at AS created_at)
        WITH ('connector' = 'datagen', 'rows-per-second' = '1000000', 'fields.total.kind' = 'sequence',
          'fields.total.start' = '1', 'fields.total.end' = '2000')
        """);

    tables
        .executeSql("INSERT INTO totals SELECT CAST(7 AS BIGINT), total, created_at FROM versions")
        .await();

    fixture.waitForJob(jobName, job -> job.getSinks(0).getCommittedRows() == 2000);
    assertThat(fixture.queryValues(jobName, "SELECT total FROM totals ORDER BY rowid")).isSorted();
  }

  @Test
  void errorForInvalidJsonOmitsTheValue() throws Exception {
    submitJob("{name: details, type: json}", "mode: append");
    configuration.setString("restart-strategy.type", "none");
    StreamTableEnvironment tables = createTable(COLUMNS + ", details STRING", "");

    Throwable failure =
        catchThrowable(
            () ->
                tables
                    .executeSql("INSERT INTO totals VALUES (1, 1, '{\"iban\": DE8937040044}')")
                    .await());

    assertThat(Throwables.getStackTraceAsString(failure))
        .contains("a value of column details is not valid JSON")
        .doesNotContain("DE8937040044");
  }

  @Test
  void storedPlanMustStateWhetherItHasUpdates() throws Exception {
    submitJob(GROUPED);

    assertThatThrownBy(() -> runStoredPlan("")).hasStackTraceContaining("sink.insert-only");
    runStoredPlan(", 'sink.insert-only' = 'true'");

    assertTable(1015L);
  }

  @Test
  void plannerRefusesTablesThatDoNotMatchTheJob() throws Exception {
    submitJob(UPSERT);

    Map.of(
            "id BIGINT, total DOUBLE",
            "column total is DOUBLE in the table and int64 in the log; declare it as BIGINT",
            "id BIGINT, amount BIGINT",
            "the table has the column amount",
            "total BIGINT",
            "lacks the log's key column id",
            COLUMNS + ", PRIMARY KEY (total) NOT ENFORCED",
            "PRIMARY KEY is [total], but the log's key is [id]",
            COLUMNS,
            "declare the job's key as the table's PRIMARY KEY")
        .forEach(
            (columns, message) ->
                assertThatThrownBy(
                        () -> createTable(columns, "").explainSql("INSERT INTO totals " + COUNTS))
                    .hasStackTraceContaining(message));
  }

  private void insertFilteredChangelog(String options) throws Exception {
    StreamTableEnvironment tables = createTable(KEYED_COLUMNS, options);
    tables.createTemporaryView(
        "changes",
        tables.fromChangelogStream(
            tables.toChangelogStream(tables.sqlQuery(COUNTS)),
            Schema.newBuilder()
                .column("id", "BIGINT NOT NULL")
                .column("total", "BIGINT")
                .primaryKey("id")
                .build()));
    tables.executeSql("INSERT INTO totals SELECT * FROM changes WHERE total < 34").await();
  }

  private void runStoredPlan(String options) throws Exception {
    StreamTableEnvironment tables = createTable(KEYED_COLUMNS, options);
    String plan = tables.compilePlanSql("INSERT INTO totals VALUES (1, 7), (1, 8)").asJsonString();
    tables.executePlan(PlanReference.fromJsonString(plan)).await();
  }

  private void submitJob(String sinkOptions) throws IOException {
    submitJob("", sinkOptions);
  }

  private void submitJob(String extraColumn, String sinkOptions) throws IOException {
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {key: [id], columns: [{name: id, type: int64}, {name: total, type: int64}, %s]}
            sinks: [{name: local, type: sqlite, path: %s.db, table: totals, %s}]
            """
                .formatted(extraColumn, fixture.getNextJobName(), sinkOptions));
  }

  private StreamTableEnvironment createTable(String columns, String options) {
    return createTable(columns, options, () -> Long.MAX_VALUE);
  }

  private StreamTableEnvironment createTable(
      String columns, String options, SerializableSupplier<Long> idleIndex) {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    StreamTableEnvironment tables =
        StreamTableEnvironment.create(
            environment,
            EnvironmentSettings.newInstance().withConfiguration(configuration).build());
    tables.createTemporaryView("events", IndexSource.addSource(environment, 101, idleIndex));
    tables.executeSql(
        "CREATE TABLE totals (%s) WITH ('connector' = 'epochlog', 'config' = '%s', 'job' = '%s'%s)"
            .formatted(columns, fixture.getConfigFile(), jobName, options));
    return tables;
  }

  /** Each expected row is 1000 times its id, plus its total. */
  private void assertTable(Long... expectedRows) throws SQLException {
    fixture.waitForJob(
        jobName,
        job ->
            job.getSinksList().stream()
                .anyMatch(sink -> sink.getCommittedRows() == job.getSavedRows()));
    assertThat(fixture.queryValues(jobName, "SELECT 1000 * id + total FROM totals ORDER BY 1"))
        .containsExactly(expectedRows);
  }
}
