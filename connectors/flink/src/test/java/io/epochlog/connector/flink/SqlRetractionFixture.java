package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/**
 * A cluster with a new job for each test, which a SQL query over {@link #changes} writes. A change
 * is written as Flink prints it, such as {@code -U[1, 10, 0]}.
 */
abstract class SqlRetractionFixture {
  static final String KEYLESS_COLUMNS = "id BIGINT NOT NULL, total BIGINT, fees BIGINT";
  static final String COLUMNS = KEYLESS_COLUMNS + ", PRIMARY KEY (id) NOT ENFORCED";
  static final String COPY = "SELECT * FROM changes";
  static final String START_WITHOUT_STATE = ", 'sink.start-without-state' = 'true'";
  private static final int END_OF_INPUT = Integer.MAX_VALUE;

  @AutoClose static LogFixture fixture;

  final Configuration configuration = LogFixture.createFlinkConfiguration();
  String jobName;
  List<String> changes = List.of();
  ChangelogMode inputMode = ChangelogMode.all();

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new LogFixture();
  }

  @BeforeEach
  void submitJob() throws IOException {
    configuration.setString("table.exec.sink.require-on-conflict", "false");
    jobName =
        fixture.submitJob(
            "1GiB",
            """
            schema: {key: [id], columns: [{name: id, type: int64}, {name: total, type: int64}, {name: fees, type: int64}]}
            sinks: [{name: local, type: sqlite, path: %s.db, table: t}, {name: reader, type: consumer}]
            """
                .formatted(fixture.getNextJobName()));
  }

  void runToEnd(String columns, String options, String query) throws Exception {
    startJob(columns, options, query, END_OF_INPUT).getJobExecutionResult().get();
  }

  void runAndStop(String columns, String query, int index) {
    stopAtIndex(startJob(columns, "", query, index), index);
  }

  void stopAtIndex(JobClient job, int index) {
    await().atMost(Duration.ofMinutes(2)).until(() -> IndexSource.getCheckpointedIndex() == index);
    configuration.setString("execution.state-recovery.path", fixture.stopWithSavepoint(job));
  }

  JobClient startJob(String columns, String options, String query, int idleIndex) {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
    Schema.Builder schema =
        Schema.newBuilder()
            .column("id", "BIGINT NOT NULL")
            .column("total", "BIGINT")
            .column("fees", "BIGINT");
    if (!inputMode.containsOnly(RowKind.INSERT)) {
      schema.primaryKey("id");
    }
    tables.createTemporaryView(
        "changes",
        tables.fromChangelogStream(addChanges(environment, idleIndex), schema.build(), inputMode));
    createSinkTable(tables, columns, options);
    return tables.executeSql("INSERT INTO t " + query).getJobClient().orElseThrow();
  }

  void createSinkTable(StreamTableEnvironment tables, String columns, String options) {
    tables.executeSql(
        "CREATE TABLE t (%s) WITH ('connector' = 'epochlog', 'config' = '%s', 'job' = '%s'%s)"
            .formatted(columns, fixture.getConfigFile(), jobName, options));
  }

  DataStream<Row> addChanges(StreamExecutionEnvironment environment, int idleIndex) {
    List<String> texts = changes;
    return IndexSource.addSource(environment, texts.size(), idleIndex)
        .map(
            index -> parseChange(texts.get(index.intValue())),
            Types.ROW_NAMED(
                new String[] {"id", "total", "fees"}, Types.LONG, Types.LONG, Types.LONG))
        .setParallelism(1);
  }

  private static Row parseChange(String text) {
    return Row.ofKind(
        Stream.of(RowKind.values())
            .filter(kind -> text.startsWith(kind.shortString()))
            .findAny()
            .orElseThrow(),
        Stream.of(text.substring(3, text.length() - 1).split(", ", -1))
            .map(value -> value.equals("null") ? null : Long.valueOf(value))
            .toArray());
  }

  List<String> readLog() throws InterruptedException {
    return fixture.readRows(jobName, "reader").stream().map(Row::toString).toList();
  }

  /** Checks that each retraction has a present row, and that no key ever has two. */
  List<String> readCurrentRows() throws InterruptedException {
    List<String> rows = new ArrayList<>();
    for (String change : readLog()) {
      String row = change.substring(2);
      if (change.startsWith("+")) {
        String keyPrefix = row.substring(0, row.indexOf(' '));
        assertThat(rows).as("before %s", change).noneMatch(other -> other.startsWith(keyPrefix));
        rows.add(row);
      } else {
        assertThat(rows.remove(row)).as("%s has a row", change).isTrue();
      }
    }
    return rows;
  }
}
