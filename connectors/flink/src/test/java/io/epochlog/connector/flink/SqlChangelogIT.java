package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changelogs of Flink SQL, through a lambda mapper. */
@Timeout(300)
@Tag("oldest-flink")
class SqlChangelogIT {
  /** Groups 0 and 1 end at 34 rows, and group 2 at 33. */
  private static final int ROW_COUNT = 101;

  private static final String COUNTS =
      "SELECT COALESCE(CAST(MOD(f0, 3) AS BIGINT), 0) AS id, COUNT(*) AS total FROM events GROUP BY COALESCE(CAST(MOD(f0, 3) AS BIGINT), 0)";
  private static final String FILTERED_COUNTS = COUNTS + " HAVING COUNT(*) < 34";
  private static final String COUNTS_WITH_CHANGING_KEYS =
      "SELECT 10 * total + id AS id, total FROM (" + COUNTS + ")";

  @AutoClose private static LogFixture fixture;

  private final Configuration configuration = LogFixture.createFlinkConfiguration();
  private String jobName;
  private long idleIndex = Long.MAX_VALUE;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @ParameterizedTest
  @ValueSource(strings = {"increment", "upsert"})
  void aggregationNeedsNoOption(String mode) throws Exception {
    submitJob(mode);

    runQuery(COUNTS, StreamTableEnvironment::toChangelogStream, createSink());

    assertTable(List.of(0L, 1L, 2L), List.of(34L, 34L, 33L));
  }

  @Test
  void upsertStreamNeedsNoOption() throws Exception {
    submitJob("upsert");

    runQuery(
        COUNTS,
        (tables, table) ->
            tables.toChangelogStream(
                table, Schema.newBuilder().primaryKey("id").build(), ChangelogMode.upsert()),
        createSink());

    assertTable(List.of(0L, 1L, 2L), List.of(34L, 34L, 33L));
  }

  /** The filter drops each UPDATE_BEFORE, so the log has only two UPDATE_AFTER rows. */
  @Test
  void groupedSinkAddsARowThatStartsToMeetAFilter() throws Exception {
    submitJobWithSinkOption("query: 'SELECT id, sum(total) AS total FROM log GROUP BY id'");

    runQuery(
        COUNTS + " HAVING COUNT(*) > 33", StreamTableEnvironment::toChangelogStream, createSink());

    assertTable(List.of(0L, 1L), List.of(34L, 34L));
  }

  @Test
  void filteredAggregationFailsUntilItIsRestoredWithTheOption() throws Exception {
    runUntilFailureAndRestore(FILTERED_COUNTS);

    assertTable(List.of(2L), List.of(33L));
  }

  @Test
  void keyChangesFailUntilTheyAreRestoredWithTheOption() throws Exception {
    runUntilFailureAndRestore(COUNTS_WITH_CHANGING_KEYS);

    assertTable(List.of(332L, 340L, 341L), List.of(33L, 34L, 34L));
  }

  @Test
  @SuppressWarnings("deprecation") // Applications still use toRetractStream.
  void retractStreamOfTuplesIsRefused() throws Exception {
    submitJob("increment");
    EpochlogSink<Tuple2<Boolean, Row>> sink =
        new EpochlogSink<>(
            fixture.getConfigFile(),
            jobName,
            (KeySelector<Tuple2<Boolean, Row>, Long>) record -> record.f1.getFieldAs(0),
            (record, row) -> row.setLong(0, record.f1.<Long>getFieldAs(0)));

    assertThatThrownBy(
            () ->
                runQuery(COUNTS, (tables, table) -> tables.toRetractStream(table, Row.class), sink))
        .hasStackTraceContaining("override RowMapper.getOperation");
  }

  private void runUntilFailureAndRestore(String query) throws Exception {
    submitJob("upsert");
    Path checkpointDirectory = fixture.retainCheckpoints(configuration, jobName);
    configuration.setString("restart-strategy.type", "none");
    EpochlogSink<Row> sink = createSink().withUpdateTimeout(Duration.ofMillis(300));
    idleIndex = ROW_COUNT - 1;

    assertThatThrownBy(() -> runQuery(query, StreamTableEnvironment::toChangelogStream, sink))
        .hasStackTraceContaining("restore the newest checkpoint with withDeleteOnUpdateTimeout()");

    idleIndex = Long.MAX_VALUE;
    configuration.setString(
        "execution.state-recovery.path",
        LogFixture.findNewestCheckpoint(checkpointDirectory).toString());
    runQuery(query, StreamTableEnvironment::toChangelogStream, sink.withDeleteOnUpdateTimeout());
  }

  private void submitJob(String mode) throws IOException {
    submitJobWithSinkOption("mode: " + mode);
  }

  private void submitJobWithSinkOption(String option) throws IOException {
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {key: [id], columns: [{name: id, type: int64}, {name: total, type: int64}]}
            sinks: [{name: local, type: sqlite, path: %s.db, table: totals, %s}]
            """
                .formatted(fixture.getNextJobName(), option));
  }

  private EpochlogSink<Row> createSink() {
    return new EpochlogSink<>(
        fixture.getConfigFile(),
        jobName,
        (KeySelector<Row, Long>) record -> record.getFieldAs("id"),
        (record, row) ->
            row.setLong(0, record.<Long>getFieldAs("id"))
                .setLong(1, record.<Long>getFieldAs("total")));
  }

  private <T> void runQuery(
      String query,
      BiFunction<StreamTableEnvironment, Table, DataStream<T>> convertTable,
      EpochlogSink<T> sink)
      throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
    tables.createTemporaryView("events", IndexSource.addSource(environment, ROW_COUNT, idleIndex));
    convertTable.apply(tables, tables.sqlQuery(query)).sinkTo(sink).uid("sink");
    environment.execute();
  }

  private void assertTable(List<Long> expectedIds, List<Long> expectedTotals) throws SQLException {
    fixture.waitForJob(jobName, job -> job.getBacklogRows() == 0);
    assertThat(fixture.queryValues(jobName, "SELECT id FROM totals ORDER BY id"))
        .isEqualTo(expectedIds);
    assertThat(fixture.queryValues(jobName, "SELECT total FROM totals ORDER BY id"))
        .isEqualTo(expectedTotals);
  }
}
