package io.epochlog.system.operations;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * One cluster and one PostgreSQL server for a test class. Each test has its own database, and its
 * own directory with the CSV file {@code input/a.csv}.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class WarehouseFixture {
  static final int ROW_COUNT = 20_000;
  static final String SOURCE = "path: input/a.csv";

  /** Lasts for 100 s, so that a test changes a job that still reads. */
  static final String SLOW_SOURCE = SOURCE + ", rows_per_second: 200";

  final TestCluster cluster =
      new TestCluster(
          new LocalClusterOptions()
              .setNodeCount(Role.COORDINATOR, 1)
              .setNodeCount(Role.BLOB, 3)
              .setNodeCount(Role.WORKER, 2));

  @RegisterExtension final BeforeAllCallback clusterStart = cluster::beforeEach;
  @RegisterExtension final AfterAllCallback clusterStop = cluster::afterEach;

  PostgresServer postgres;
  Path directory;
  String database;
  String url;
  private int testCount;

  @BeforeAll
  void startPostgres() throws IOException {
    postgres = PostgresServer.startNew();
  }

  @AfterAll
  void stopPostgres() {
    postgres.close();
  }

  @BeforeEach
  void createDatabaseAndInput() throws IOException, SQLException {
    database = "test_" + ++testCount;
    url = createDatabase(database);
    directory = cluster.getDirectory().resolve(database);
    writeInput("a.csv", createRows(0, ROW_COUNT));
  }

  @AfterEach
  void dropJobs() {
    for (JobStatus job : cluster.getAdmin().getStatus().getJobsList()) {
      cluster.getAdmin().dropJob(job.getName(), true);
    }
  }

  String createDatabase(String name) throws SQLException {
    postgres.executeSql("CREATE DATABASE " + name);
    return postgres.getUrl(name);
  }

  /** Returns a date that becomes another valid date if its day and month are swapped. */
  static LocalDate getDay(int id) {
    return LocalDate.of(2026, 1 + id % 5, 6 + id % 7);
  }

  static List<String> createRows(long startId, long endId) {
    return IntStream.range((int) startId, (int) endId)
        .mapToObj(id -> id + "," + getDay(id))
        .toList();
  }

  void writeInput(String name, List<String> rows) throws IOException {
    Files.write(
        Files.createDirectories(directory.resolve("input")).resolve(name),
        Stream.concat(Stream.of("id,day"), rows.stream()).toList());
  }

  String writeFile(String name, String text) throws IOException {
    Files.createDirectories(directory.resolve(name).getParent());
    return Files.writeString(directory.resolve(name), text).toString();
  }

  static String formatJob(String sourceOptions, String... sinks) {
    return """
      name: events
      parallelism: 2
      vnodes: 16
      checkpoint_interval: 100ms
      backlog_cap: 1GiB
      schema: {key: [id], columns: [{name: id, type: int64}, {name: day, type: date}]}
      source: {type: file, %s}
      sinks: [%s]
      """
        .formatted(sourceOptions, String.join(", ", sinks));
  }

  static String formatSink(String name, String url, String options) {
    return "{name: %s, type: postgres, url: \"%s\", user: postgres, %s}"
        .formatted(name, url, options);
  }

  String formatWarehouse() {
    return formatSink("warehouse", url, "table: events");
  }

  void submitJob(String text) throws IOException {
    cluster.runCommand("job", "submit", writeFile("job.yaml", text));
  }

  /** Submits a job with {@link #SLOW_SOURCE}, and waits for a commit of its first sink. */
  void startJob(String... sinks) throws IOException {
    submitJob(formatJob(SLOW_SOURCE, sinks));
    waitForCommit();
  }

  /** Waits until the first sink has committed a row that is not saved yet, and for its claims. */
  void waitForCommit() {
    long savedRowCount = cluster.getJob().getSavedRows();
    cluster.waitForJob(
        "a commit of more than " + savedRowCount + " rows",
        job -> job.getSavedRows() - job.getSinks(0).getBacklogRows() > savedRowCount);
    cluster.waitForClaims();
  }

  /** Pauses the job until its first sink has no backlog, and returns the saved row count. */
  long pauseAndDrain() {
    cluster.runCommand("job", "pause", JOB_NAME);
    cluster.waitForCheckpoints(3);
    return cluster
        .waitForJob(
            "an empty backlog",
            job ->
                job.getLastCheckpoint().getRowCount() == 0 && job.getSinks(0).getBacklogRows() == 0)
        .getSavedRows();
  }

  /** Removes the source's rate limit, and waits for all rows. */
  void finishJob(String... sinks) throws IOException {
    cluster.runCommand("job", "update", writeFile("job.yaml", formatJob(SOURCE, sinks)));
    waitForCompletion(JOB_NAME);
  }

  void waitForCompletion(String jobName) {
    cluster.runCommand("job", "wait", jobName, "--timeout", "2m");
  }

  /** Runs a command that must fail, and returns its error. */
  String runRefusedCommand(String... arguments) {
    TestCluster.CommandResult result = cluster.tryCommand(arguments);
    assertThat(result.exitCode()).as("%s: %s", List.of(arguments), result).isOne();
    return result.errors();
  }

  /** Returns all rows of a table in id order, in the form of {@link #createRows}. */
  static List<String> readRows(String url, String table) throws SQLException {
    return executeSql(url, "SELECT id || ',' || day FROM " + table + " ORDER BY id");
  }

  /** Returns the first column of the result, if {@code sql} has one. */
  static List<String> executeSql(String url, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(url, PostgresServer.USER, "");
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        ResultSet result = statement.getResultSet();
        while (result.next()) {
          values.add(result.getString(1));
        }
      }
    }
    return values;
  }

  static void assertEachRowOnce(String url, String table) throws SQLException {
    assertThat(readRows(url, table)).hasSize(ROW_COUNT).isEqualTo(createRows(0, ROW_COUNT));
  }
}
