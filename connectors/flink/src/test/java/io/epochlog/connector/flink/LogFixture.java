package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.consumer.Barrier;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.core.row.RowBatch;
import io.epochlog.jobs.JobAdmin;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;

/** A small cluster of real processes with TLS, whose external jobs write to SQLite. */
final class LogFixture implements AutoCloseable {
  private final TemporaryCluster temporary;
  private final LocalCluster cluster;
  private final AdminClient admin;
  private int jobCount;

  LogFixture() throws IOException {
    temporary = new TemporaryCluster(null, "epochlog-flink-", System.err::println);
    cluster =
        temporary.startCluster(
            new LocalClusterOptions()
                .setNodeCount(Role.COORDINATOR, 1)
                .setNodeCount(Role.BLOB, 3)
                .setNodeCount(Role.WORKER, 1));
    admin = cluster.createAdminClient();
  }

  static Configuration createFlinkConfiguration() {
    return Configuration.fromMap(
        Map.of(
            "parallelism.default",
            "2",
            "execution.checkpointing.interval",
            "100ms",
            "restart-strategy.type",
            "fixed-delay",
            "restart-strategy.fixed-delay.attempts",
            "10",
            "restart-strategy.fixed-delay.delay",
            "10ms"));
  }

  /** Returns the directory of the highest checkpoint below {@code directory} that is complete. */
  static Path findNewestCheckpoint(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.endsWith("_metadata"))
          .map(Path::getParent)
          .max(
              Comparator.comparingLong(
                  path -> Long.parseLong(path.getFileName().toString().replace("chk-", ""))))
          .orElseThrow();
    }
  }

  /** Makes Flink keep its newest checkpoint after a job has ended, and returns the directory. */
  Path retainCheckpoints(Configuration configuration, String jobName) {
    Path directory = getDirectory().resolve(jobName + "-checkpoints");
    configuration.setString("execution.checkpointing.dir", directory.toUri().toString());
    configuration.setString(
        "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
    return directory;
  }

  Path getDirectory() {
    return temporary.getDirectory();
  }

  String getConfigFile() {
    return cluster.getClientConfigFile().resolveSibling("writer.yaml").toString();
  }

  String getConsumerConfigFile() {
    return cluster.getClientConfigFile().resolveSibling("consumer.yaml").toString();
  }

  /** Returns the saved rows that a consumer has not committed. */
  List<Row> readRows(String jobName, String consumerName) throws InterruptedException {
    List<Row> result = new ArrayList<>();
    try (LogReader reader =
        LogReader.open(
            ReaderConfig.create(Path.of(getConsumerConfigFile()), jobName, consumerName))) {
      AtomicLong epoch = new AtomicLong(reader.getStart().getEpoch());
      LogReader.Handler handler =
          new LogReader.Handler() {
            @Override
            public void handleRows(RowBatch rows) {
              for (int index = 0; index < rows.getRowCount(); index++) {
                Row row =
                    new Row(
                        RowKind.valueOf(rows.getOperation(index).name()),
                        rows.getSchema().getColumnCount());
                for (int column = 0; column < row.getArity(); column++) {
                  row.setField(column, rows.getColumn(column).getObject(index));
                }
                result.add(row);
              }
            }

            @Override
            public void handleBarrier(Barrier barrier) {
              epoch.set(barrier.getEpoch());
            }
          };
      while (epoch.get() < reader.getHeadEpoch()) {
        reader.pollRows(Duration.ofSeconds(1), handler);
      }
    }
    return result;
  }

  /** Submits a job with the columns of {@link CountingJob}, and returns its name. */
  String submitJob() throws IOException {
    return submitJob("1GiB");
  }

  String submitJob(String backlogCap) throws IOException {
    return submitJob(
        backlogCap,
        """
        schema:
          key: [account]
          columns:
            - {name: account, type: int64}
            - {name: id, type: int64}
            - {name: running_count, type: int64}
        sinks:
          - {name: local, type: sqlite, path: %s.db, table: events}
        """
            .formatted(getNextJobName()));
  }

  String submitJob(String backlogCap, String schemaAndSinks) throws IOException {
    String name = getNextJobName();
    jobCount++;
    Path file =
        Files.writeString(
            getDirectory().resolve(name + ".yaml"),
            """
            name: %s
            parallelism: 1
            vnodes: 256
            backlog_cap: %s
            source: {type: external}
            %s
            """
                .formatted(name, backlogCap, schemaAndSinks));
    submitJobFile(file);
    waitForJob(name, job -> job.getSinks(0).getState().equals("running"));
    return name;
  }

  void submitJobFile(Path file) throws IOException {
    admin.submitUncheckedJob(new JobFileParser(ConnectorRegistry.load()).parseJobFile(file));
  }

  String getNextJobName() {
    return "job-" + (jobCount + 1);
  }

  void changeJob(ChangeJobRequest.Builder change) {
    admin.changeJob(change.build());
  }

  /** Replaces {@code oldText} in the job's file, and runs {@code job update}. */
  void updateJob(String name, String oldText, String newText) throws IOException {
    Path file = getDirectory().resolve(name + ".yaml");
    assertThat(file).content().contains(oldText);
    Files.writeString(file, Files.readString(file).replace(oldText, newText));
    new JobAdmin(admin, ConnectorRegistry.load(), System.err::println)
        .updateJob(file, /* dryRun= */ false, /* allowsReplay= */ false);
  }

  /** Requests the first rewind of a sink. */
  void rewindSink(String name, String sinkName) {
    admin.rewindSink(
        RewindSinkRequest.newBuilder()
            .setJobName(name)
            .setSinkName(sinkName)
            .setRewindNumber(1)
            .build());
  }

  void executeSql(String name, String sql) throws SQLException {
    SinkDatabase database = getDatabase(name);
    try (Connection connection = database.openConnection(database.urls().get(0));
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }

  LocalNode getNode(String nodeId) {
    return cluster.getNode(nodeId);
  }

  /** Returns a copy of every node's data directory, which is taken while no node runs. */
  Path backUpCluster() throws IOException {
    Path backup = Files.createTempDirectory(getDirectory(), "backup-");
    cluster.stopNodes();
    for (LocalNode node : cluster.getNodes()) {
      copyDirectory(node.getDataDirectory(), backup.resolve(node.getId().toString()));
    }
    cluster.startNodes();
    return backup;
  }

  /** Restarts all nodes from a result of {@link #backUpCluster}. */
  void restoreCluster(Path backup) throws IOException {
    cluster.stopNodes();
    for (LocalNode node : cluster.getNodes()) {
      copyDirectory(backup.resolve(node.getId().toString()), node.getDataDirectory());
    }
    cluster.startNodes();
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    FileUtils.deleteDirectory(target.toFile());
    if (Files.exists(source)) {
      FileUtils.copyDirectory(source.toFile(), target.toFile());
    }
  }

  /** Retries while a task is restarting, and returns the savepoint's path. */
  String stopWithSavepoint(JobClient job) {
    return await()
        .ignoreExceptions()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                job.stopWithSavepoint(
                        false, getDirectory().toUri().toString(), SavepointFormatType.CANONICAL)
                    .get(),
            Objects::nonNull);
  }

  void dropJob(String name) {
    admin.dropJob(name, /* discardUndelivered= */ true);
  }

  /** Polls through a restart of the only coordinator, which can outlast one request's timeout. */
  JobStatus waitForJob(String name, Predicate<JobStatus> condition) {
    return await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(RpcException.class)
        .until(() -> getJob(name), condition);
  }

  JobStatus getJob(String name) {
    return admin.getJobStatus(name);
  }

  SinkDatabase getDatabase(String name) {
    return SinkDatabase.createSqlite(getDirectory().resolve(name + ".db"));
  }

  /** Returns one integer column of a query's result. */
  List<Long> queryValues(String name, String sql) throws SQLException {
    SinkDatabase database = getDatabase(name);
    try (Connection connection = database.openConnection(database.urls().get(0));
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<Long> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getLong(1));
      }
      return values;
    }
  }

  /**
   * Checks that the sink gets each id below {@code rowCount} once, and each account's counts in
   * order.
   */
  void assertExactOutput(String name, long rowCount) throws SQLException {
    await().atMost(Duration.ofMinutes(2)).until(() -> getJob(name).getBacklogRows() == 0);
    assertThat(queryValues(name, "SELECT count(*) FROM events")).containsExactly(rowCount);
    assertThat(queryValues(name, "SELECT count(DISTINCT id) FROM events WHERE id < " + rowCount))
        .containsExactly(rowCount);
    assertThat(
            queryValues(
                name,
                """
            SELECT account FROM (
              SELECT *, row_number() OVER (PARTITION BY account ORDER BY rowid) AS expected FROM events)
            WHERE running_count != expected LIMIT 10
            """))
        .as("accounts out of order")
        .isEmpty();
    assertThat(
            queryValues(
                name,
                "SELECT account FROM events GROUP BY account HAVING count(DISTINCT _vnode) > 1 LIMIT 10"))
        .as("accounts in several vnodes")
        .isEmpty();
    assertThat(getJob(name).getStagedRows()).isZero();
  }

  @Override
  public void close() {
    admin.close();
    temporary.markSucceeded();
    temporary.close();
  }
}
