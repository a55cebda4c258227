package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code SELECT} from a table of the SQL connector, which the SQL sink has written. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("oldest-flink")
class SqlSourceIT {
  private static final String COLUMNS = "id BIGINT, total BIGINT";
  private static final String KEYED_COLUMNS = COLUMNS + ", PRIMARY KEY (id) NOT ENFORCED";
  private static final String KEYED_SCHEMA =
      "key: [id], columns: [{name: id, type: int64}, {name: total, type: int64}]";
  private static final String TIMED_COLUMNS =
      "columns: [{name: id, type: int64}, {name: created_at, type: timestamp}]";
  private static final String EVENT_TIME_COLUMNS =
      "created_at TIMESTAMP(6) NOT NULL, event_time AS CAST(created_at AS TIMESTAMP(3)), WATERMARK FOR event_time AS event_time";

  @AutoClose private static LogFixture fixture;

  private String jobName;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @Test
  void readsEveryTypeAsItWasWritten() throws Exception {
    List<List<String>> types =
        List.of(
            List.of("boolean", "BOOLEAN", "TRUE"),
            List.of("int8", "TINYINT", "-128"),
            List.of("int16", "SMALLINT", "-300"),
            List.of("int32", "INT", "70000"),
            List.of("int64", "BIGINT", "5000000000"),
            List.of("float32", "FLOAT", "1.5"),
            List.of("float64", "DOUBLE", "-2.25"),
            List.of("decimal(9,2)", "DECIMAL(9,2)", "-1.20"),
            List.of("decimal(30,3)", "DECIMAL(30,3)", "'12345678901234567890.123'"),
            List.of("string", "STRING", "'né'"),
            List.of("bytes", "BYTES", "x'ff00'"),
            List.of("uuid", "STRING", "'123e4567-e89b-12d3-a456-426614174000'"),
            List.of("json", "STRING", "'{\"a\": [1]}'"),
            List.of("date", "DATE", "'1969-12-31'"),
            List.of("timestamp", "TIMESTAMP(6)", "'1969-12-31 23:59:59.999999'"),
            List.of("timestamp", "TIMESTAMP_LTZ(6)", "'2026-01-02 03:04:05.123456'"));
    Function<String, String> formatColumns =
        format ->
            IntStream.range(0, types.size())
                .mapToObj(
                    index -> format.replace("#", "c" + index).formatted(types.get(index).toArray()))
                .collect(Collectors.joining(", "));
    submitJob("columns: [%s]".formatted(formatColumns.apply("{name: #, type: '%1$s'}")));
    String columns = formatColumns.apply("# %2$s");
    String values =
        "VALUES (%s), (%s)"
            .formatted(
                formatColumns.apply("CAST(%3$s AS %2$s)"),
                formatColumns.apply("CAST(NULL AS %2$s)"));

    createTable(columns, fixture.getConfigFile(), "").executeSql("INSERT INTO t " + values).await();

    assertThat(collectRows(createSource(columns, ""), "SELECT * FROM t", 2))
        .containsExactlyInAnyOrderElementsOf(collectRows(createSource(columns, ""), values, 2));
    assertThatThrownBy(() -> createSource("c14 TIMESTAMP(3)", "").explainSql("SELECT * FROM t"))
        .hasStackTraceContaining("declare it as TIMESTAMP_LTZ(6)");
    assertThatThrownBy(() -> collectRows(createSource("c3 INT NOT NULL", ""), "SELECT * FROM t", 2))
        .hasStackTraceContaining("column c3 has a null");
  }

  @Test
  void readsUpdatesOnlyIfTheTableDeclaresThem() throws Exception {
    submitJob(KEYED_SCHEMA);
    createTable(COLUMNS, fixture.getConfigFile(), "")
        .executeSql("INSERT INTO t SELECT id, COUNT(*) FROM (VALUES 7, 7) AS v (id) GROUP BY id")
        .await();

    for (TableEnvironment tables :
        List.of(
            createSource(KEYED_COLUMNS, ""),
            createSource(COLUMNS, ", 'scan.changelog-mode' = 'retract'"))) {
      assertThat(collectRows(tables, "SELECT * FROM t", 3))
          .map(Row::toString)
          .containsExactly("+I[7, 1]", "-U[7, 1]", "+U[7, 2]");
    }
    assertThatThrownBy(() -> collectRows(createSource(COLUMNS, ""), "SELECT * FROM t", 3))
        .hasStackTraceContaining("the table expects only inserts");
  }

  /** Flink drops each UPDATE_BEFORE of a table with a key if its next operator accepts upserts. */
  @Test
  void retractionWithoutASuccessorBecomesADelete() throws Exception {
    submitJob(KEYED_SCHEMA);
    createTable(COLUMNS, fixture.getConfigFile(), "")
        .executeSql(
            "INSERT INTO t SELECT id, COUNT(*) FROM (VALUES 7, 7, 7) AS v (id) GROUP BY id HAVING COUNT(*) < 3")
        .await();

    assertThat(
            collectRows(
                createSource(KEYED_COLUMNS, ", 'scan.changelog-mode' = 'retract'"),
                "SELECT * FROM t",
                4))
        .map(Row::toString)
        .containsExactly("+I[7, 1]", "-U[7, 1]", "+U[7, 2]", "-D[7, 2]");
  }

  @Test
  void upsertTableWithAWatermarkReadsDeletes() throws Exception {
    submitJob("key: [id], " + TIMED_COLUMNS);
    writeEpochs(
        writer -> {
          writer.writeRow(Operation.INSERT, row -> row.setLong(0, 7).setLong(1, 0));
          writer.writeRow(Operation.DELETE, row -> row.setLong(0, 7));
        });

    assertThat(
            collectRows(
                createSource("id BIGINT PRIMARY KEY NOT ENFORCED, " + EVENT_TIME_COLUMNS, ""),
                "SELECT id FROM t",
                2))
        .map(Row::toString)
        .containsExactly("+I[7]", "-D[7]");
  }

  /** The source gets an epoch by vnodes, and each of them spans all the epoch's windows. */
  @Test
  void windowsKeepAllRowsOfALongEpoch() throws Exception {
    int windowCount = 10;
    int keyCount = 300;
    submitJob("key: [id], " + TIMED_COLUMNS);
    writeEpochs(
        writer -> {
          for (long index = 0; index < (long) windowCount * keyCount; index++) {
            long id = index % keyCount;
            Instant time = Instant.ofEpochSecond(index / keyCount);
            writer.writeRow(Operation.INSERT, row -> row.setLong(0, id).setTimestamp(1, time));
          }
        },
        writer ->
            writer.writeRow(
                Operation.INSERT,
                row -> row.setLong(0, 0).setTimestamp(1, Instant.ofEpochSecond(windowCount + 1))));
    TableEnvironment tables = createSource("id BIGINT, " + EVENT_TIME_COLUMNS, "");
    tables
        .getConfig()
        .set("parallelism.default", "1")
        .set("pipeline.auto-watermark-interval", "1ms");

    // The digest makes the epoch outlast many watermark intervals.
    List<Row> windows =
        collectRows(
            tables,
            """
            SELECT COUNT(*), MAX(MD5(REPEAT(CAST(id AS STRING), 3000)))
            FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(event_time), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
            """,
            windowCount);

    assertThat(windows).map(row -> row.getField(0)).containsOnly((long) keyCount);
  }

  /** Alignment would pause a subtask for which the others wait at an order barrier or the end. */
  @Test
  void sourceOperatorHasNoWatermarkAlignment() throws Exception {
    submitJob("key: [id], " + TIMED_COLUMNS);
    StreamTableEnvironment tables =
        StreamTableEnvironment.create(StreamExecutionEnvironment.createLocalEnvironment());
    tables.executeSql(
        """
        CREATE TABLE t (id BIGINT, %s) WITH ('connector' = 'epochlog', 'config' = '%s', 'job' = '%s',
          'consumer' = 'reader', 'scan.watermark.alignment.group' = 'g', 'scan.watermark.alignment.max-drift' = '1s')
        """
            .formatted(EVENT_TIME_COLUMNS, fixture.getConsumerConfigFile(), jobName));

    assertThat(
            tables.toDataStream(tables.from("t")).getTransformation().getTransitivePredecessors())
        .filteredOn(SourceTransformation.class::isInstance)
        .map(source -> ((SourceTransformation<?, ?, ?>) source).getWatermarkStrategy())
        .map(strategy -> strategy.getAlignmentParameters().isEnabled())
        .containsExactly(false);
  }

  @Test
  void consumerFilterMustSuitTheChangelogMode() throws Exception {
    String retract = ", 'scan.changelog-mode' = 'retract'";
    submitJob(KEYED_SCHEMA, ", query: SELECT * FROM log WHERE id > 0");
    createSource(KEYED_COLUMNS, "").explainSql("SELECT * FROM t");

    submitJob(KEYED_SCHEMA, ", query: SELECT * FROM log WHERE total > 0");
    assertThatThrownBy(() -> createSource(KEYED_COLUMNS, "").explainSql("SELECT * FROM t"))
        .hasStackTraceContaining("set filtered_rows: delete");

    fixture.updateJob(jobName, "total > 0", "total > 0, filtered_rows: delete");
    writeEpochs(
        writer -> {
          writer.writeRow(Operation.INSERT, row -> row.setLong(0, 7).setLong(1, 1));
          writer.writeRow(Operation.INSERT, row -> row.setLong(0, 7).setLong(1, 0));
        });
    assertThat(collectRows(createSource(KEYED_COLUMNS, ""), "SELECT * FROM t", 2))
        .map(Row::toString)
        .containsExactly("+I[7, 1]", "-D[7, 1]");
    assertThatThrownBy(() -> createSource(KEYED_COLUMNS, retract).explainSql("SELECT * FROM t"))
        .hasStackTraceContaining("set filtered_rows: skip");
  }

  /** The second insert starts without state, which adds an order barrier. */
  @Test
  void parallelSourceWithoutCheckpointsFailsAtAnOrderBarrier() throws Exception {
    submitJob(KEYED_SCHEMA);
    for (int run = 0; run < 2; run++) {
      createTable(COLUMNS, fixture.getConfigFile(), ", 'sink.start-without-state' = 'true'")
          .executeSql("INSERT INTO t VALUES (7, 1)")
          .await();
    }
    TableEnvironment tables = createSource(COLUMNS, "");

    assertThatThrownBy(() -> collectRows(tables, "SELECT * FROM t", 2))
        .hasStackTraceContaining("enable checkpoints, or set the source's parallelism to 1");
    tables.getConfig().set("parallelism.default", "1");
    assertThat(collectRows(tables, "SELECT * FROM t", 2)).hasSize(2);
  }

  private interface EpochWriter {
    void writeRows(LogWriter writer) throws InterruptedException;
  }

  private void writeEpochs(EpochWriter... epochs) throws InterruptedException {
    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName)) {
      Checkpoint last = log.getInitialCheckpoint();
      log.restoreCheckpoint(last);
      try (LogWriter writer = log.openWriter()) {
        for (EpochWriter epoch : epochs) {
          epoch.writeRows(writer);
          last = log.createCheckpoint(last, List.of(writer.stageCut()));
          log.commitCheckpoint(last);
        }
      }
    }
  }

  private void submitJob(String schema) throws IOException {
    submitJob(schema, "");
  }

  private void submitJob(String schema, String consumerOptions) throws IOException {
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {%s}
            sinks: [{name: local, type: sqlite, path: %s.db, table: t}, {name: reader, type: consumer%s}]
            """
                .formatted(schema, fixture.getNextJobName(), consumerOptions));
  }

  private TableEnvironment createSource(String columns, String options) {
    return createTable(
        columns, fixture.getConsumerConfigFile(), ", 'consumer' = 'reader'" + options);
  }

  /** Without checkpoints a source commits nothing, so each query reads all rows. */
  private TableEnvironment createTable(String columns, String configFile, String options) {
    TableEnvironment tables =
        TableEnvironment.create(Configuration.fromMap(Map.of("parallelism.default", "2")));
    tables.executeSql(
        "CREATE TABLE t (%s) WITH ('connector' = 'epochlog', 'config' = '%s', 'job' = '%s'%s)"
            .formatted(columns, configFile, jobName, options));
    return tables;
  }

  private static List<Row> collectRows(TableEnvironment tables, String query, int rowCount)
      throws Exception {
    try (CloseableIterator<Row> rows = tables.executeSql(query).collect()) {
      return Stream.generate(rows::next).limit(rowCount).toList();
    }
  }
}
