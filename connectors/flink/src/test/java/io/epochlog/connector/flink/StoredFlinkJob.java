package io.epochlog.connector.flink;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.jobs.common.Polling;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * A stopped cluster with keyed sinks and a backlog, and a Flink savepoint whose rows are staged.
 * {@link #main} writes them, and compiles against every release. The changelog inserts each key,
 * and then updates the keys in turn; a row's amount is its number.
 */
public final class StoredFlinkJob {
  static final int KEY_COUNT = 50;
  static final int RECORD_COUNT = 1250;
  static final String JOB_NAME = "changes";
  static final List<String> SINK_NAMES = List.of("history", "latest", "totals");

  static final int DELIVERED_COUNT = 300;
  static final int SAVED_COUNT = 600;

  /** Odd, so that the savepoint splits an update. */
  private static final int STAGED_COUNT = 901;

  private static final AtomicLong EMITTED_COUNT = new AtomicLong();

  private StoredFlinkJob() {}

  /** Leaves the cluster and {@code savepoint} in the directory {@code arguments[0]}. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    String savepoints = directory.resolve("savepoints").toUri().toString();
    try (LocalCluster cluster = startCluster(directory);
        AdminClient admin = cluster.createAdminClient()) {
      submitJob(admin, directory);
      String savepoint = "";
      for (int recordCount : List.of(DELIVERED_COUNT, SAVED_COUNT)) {
        JobClient job = startFlinkJob(directory, savepoint, recordCount, 2);
        waitUntilIdle(job, recordCount);
        savepoint = job.stopWithSavepoint(false, savepoints, SavepointFormatType.CANONICAL).get();
        waitForJob(admin, status -> status.getSavedRows() == recordCount);
        if (recordCount == DELIVERED_COUNT) {
          waitForJob(admin, status -> status.getBacklogRows() == 0);
          setSinksPaused(admin, true);
          waitForJob(
              admin,
              status ->
                  status.getSinksList().stream()
                      .allMatch(sink -> sink.getState().equals("paused")));
        }
      }
      JobClient job = startFlinkJob(directory, savepoint, STAGED_COUNT, 2);
      waitUntilIdle(job, STAGED_COUNT);
      savepoint = job.triggerSavepoint(savepoints, SavepointFormatType.CANONICAL).get();
      job.cancel().get();
      Files.move(Path.of(URI.create(savepoint)), directory.resolve("savepoint"));
    }
  }

  static LocalCluster startCluster(Path directory) throws IOException {
    return LocalCluster.start(
        directory,
        new LocalClusterOptions()
            .setPlaintext(true)
            .setNodeCount(Role.COORDINATOR, 1)
            .setNodeCount(Role.BLOB, 3)
            .setNodeCount(Role.WORKER, 1));
  }

  /** Starts a job that takes no checkpoint by itself, from {@code savepoint} unless it is empty. */
  static JobClient startFlinkJob(Path directory, String savepoint, long idleIndex, int parallelism)
      throws Exception {
    Configuration configuration = new Configuration();
    configuration.setString("parallelism.default", Integer.toString(parallelism));
    configuration.setString("execution.checkpointing.interval", "1000h");
    configuration.setString("execution.checkpointing.min-pause", "1000h");
    configuration.setString("restart-strategy.type", "none");
    if (!savepoint.isEmpty()) {
      configuration.setString("execution.state-recovery.path", savepoint);
    }
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(configuration);
    IndexSource.addSource(environment, RECORD_COUNT, idleIndex)
        .sinkTo(
            new EpochlogSink<>(
                directory.resolve("client.yaml").toString(),
                JOB_NAME,
                (KeySelector<Long, Long>) StoredFlinkJob::selectKey,
                new ChangeMapper()))
        .uid("sink");
    return environment.executeAsync();
  }

  static Connection openDatabase(Path directory) throws SQLException {
    return DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("worker-0/changes.db"));
  }

  static long getAmount(long index) {
    long updateIndex = index - KEY_COUNT;
    return updateIndex < 0 ? index : updateIndex / 2 + updateIndex % 2 * KEY_COUNT;
  }

  static Operation getOperation(long index) {
    if (index < KEY_COUNT) {
      return Operation.INSERT;
    }
    return index % 2 == 0 ? Operation.UPDATE_BEFORE : Operation.UPDATE_AFTER;
  }

  static void setSinksPaused(AdminClient admin, boolean paused) {
    for (String sinkName : SINK_NAMES) {
      admin.updateSink(
          UpdateSinkRequest.newBuilder()
              .setJobName(JOB_NAME)
              .setSinkName(sinkName)
              .setPaused(paused)
              .build());
    }
  }

  static void waitForJob(AdminClient admin, Predicate<JobStatus> condition) {
    if (!Polling.waitUntil(
        Duration.ofMinutes(2),
        Duration.ofMillis(50),
        () -> condition.test(admin.getJobStatus(JOB_NAME)))) {
      throw new IllegalStateException("timed out with the status " + admin.getJobStatus(JOB_NAME));
    }
  }

  private static void waitUntilIdle(JobClient job, int recordCount) throws Exception {
    while (EMITTED_COUNT.get() < recordCount) {
      checkState(job.getJobExecutionResult().getNow(null) == null, "the Flink job has ended");
      Thread.sleep(100);
    }
    // Flink declines a savepoint until every task is running.
    Thread.sleep(10_000);
  }

  private static long selectKey(long index) {
    EMITTED_COUNT.accumulateAndGet(index + 1, Math::max);
    return getAmount(index) % KEY_COUNT;
  }

  /** Stores no absolute path. */
  private static void submitJob(AdminClient admin, Path directory)
      throws IOException, SQLException {
    try (Connection connection = openDatabase(directory);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE history (id INTEGER, amount INTEGER, _op TEXT)");
    }
    Path jobFile =
        Files.writeString(
            directory.resolve("worker-0/job.yaml"),
            """
        name: changes
        parallelism: 2
        vnodes: 128
        backlog_cap: 1GiB
        schema: {key: [id], columns: [{name: id, type: int64}, {name: amount, type: int64}]}
        source: {type: external}
        sinks:
          - {name: history, type: sqlite, path: changes.db, table: history}
          - {name: latest, type: sqlite, path: changes.db, table: latest, mode: upsert}
          - {name: totals, type: sqlite, path: changes.db, table: totals, mode: increment}
        """);
    SubmitJobRequest.Builder request =
        new JobFileParser(ConnectorRegistry.load()).parseJobFile(jobFile).toBuilder();
    request
        .getSinksBuilderList()
        .forEach(sink -> sink.getSpecBuilder().getConnectorBuilder().setBaseDirectory("."));
    admin.submitUncheckedJob(request.build());
  }

  private static final class ChangeMapper implements RowMapper<Long> {
    private static final long serialVersionUID = 1L;

    @Override
    public void setColumns(Long index, RowBuilder row) {
      row.setLong(0, getAmount(index) % KEY_COUNT).setLong(1, getAmount(index));
    }

    @Override
    public Operation getOperation(Long index) {
      return StoredFlinkJob.getOperation(index);
    }
  }
}
