package io.epochlog.cli.demo;

import com.google.common.collect.ImmutableMap;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.common.TextTable;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.cli.verify.TableChecker;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** {@code epochlog demo}. */
@Command(
    name = "demo",
    description = "Run a job through a sink outage and a worker crash, and verify its output.")
public final class DemoCommand extends BaseCommand implements Callable<Integer> {
  private static final String JOB_NAME = "card-events";
  private static final String TABLE = "card_events";
  private static final int ROWS_PER_SECOND = 10_000;
  private static final int ACTOR_COUNT = 32;
  private static final int HEALTHY_SECONDS = 6;
  private static final int KILL_AFTER_SECONDS = 7;
  private static final int RECOVERY_SECONDS = 7;
  private static final int INPUT_SECONDS = 30;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);
  private static final String PROGRESS_FORMAT = "%6s  %-10s  %10s  %10s  %10s  %10s  %s";

  private long startNanos;

  @Override
  public Integer call() throws IOException, SQLException {
    try (TemporaryCluster temporary =
        new TemporaryCluster(null, "epochlog-demo-", this::printNotice)) {
      printLine("Starting 3 coordinators, 3 blob nodes and 2 workers, each in its own process.");
      LocalCluster cluster = temporary.startCluster(createClusterOptions());
      SinkDatabase database =
          SinkDatabase.createSqlite(temporary.getDirectory().resolve("warehouse.db"));
      GeneratorJob job = createJob(temporary.getDirectory(), database);
      TextTable latencies;
      try (AdminClient admin = cluster.createAdminClient()) {
        latencies = runJob(cluster, admin, job, database);
      }
      printLine("\nComparing the SQLite table with the regenerated input.");
      CheckResult result =
          TableChecker.checkTable(
              database,
              TABLE,
              database.getInsertionOrder(),
              job.source().getGenerator(),
              job.computeExpectedRowCounts());
      if (!result.isCorrect()) {
        throw new CommandException("the table is wrong: " + String.join("; ", result.problems()));
      }
      DemoFeatures features = new DemoFeatures(database);
      features.verifyTable(TABLE);
      printLine(
          "\nA second sink kept the table %s from the same log:\n%s\n"
              .formatted(DemoFeatures.TABLE, DemoFeatures.QUERY));
      printLine(features.readBusiestCards().formatRows("  "));
      printText(latencies.formatRows(""));
      printLine(
          "Verified: all %s rows arrived exactly once, unaltered and in per-vnode order."
              .formatted(Formats.formatCount(result.rowCount())));
      printLine("Verified: the feature table equals SQLite's own result of its query.");
      temporary.markSucceeded();
      return ExitCode.OK;
    }
  }

  /** Runs the job to its end, and returns its checkpoint latencies. */
  private TextTable runJob(
      LocalCluster cluster, AdminClient admin, GeneratorJob job, SinkDatabase database)
      throws SQLException {
    admin.submitUncheckedJob(job.request());
    startNanos = System.nanoTime();
    printLine(
        "%d actors write %s card events a second for %d s. The sink is a SQLite table.\n"
            .formatted(ACTOR_COUNT, Formats.formatCount(ROWS_PER_SECOND), INPUT_SECONDS));
    printLine(
        PROGRESS_FORMAT.formatted(
            "time", "job", "saved", "in sink", "backlog", "checkpoint", "sink"));
    showProgressFor(admin, HEALTHY_SECONDS);
    showProgressUntil(admin, status -> status.getSinks(0).getCommittedRows() > 0);
    long outageMillis;
    long killMillis;
    try (SinkDatabase.Outage _ = database.startOutage(ProgressStore.DEFAULT_TABLE_NAME)) {
      outageMillis = System.currentTimeMillis();
      printLine("--- Sink outage: another process holds the database's write lock.");
      showProgressFor(admin, KILL_AFTER_SECONDS);
      String workerId = findBusiestWorker(admin);
      killMillis = System.currentTimeMillis();
      cluster.getNode(workerId).killProcess();
      printLine("--- Killed " + workerId + " with SIGKILL. Its actors move to the other worker.");
      showProgressFor(admin, RECOVERY_SECONDS);
    }
    printLine("--- The lock is released. The sink catches up.");
    showProgressUntil(admin, status -> status.getState().equals("finished"));

    CheckpointHistory history = new CheckpointHistory();
    history.addCheckpoints(admin.getHistory(JOB_NAME, 0));
    Duration interval = Duration.ofMillis(job.request().getJob().getCheckpointIntervalMs());
    return new TextTable()
        .addRow(
            "Checkpoints in the outage:",
            formatLatencies(history.computeLatencies(outageMillis, killMillis, interval)))
        .addRow(
            "Checkpoints from the kill on:",
            formatLatencies(history.computeLatencies(killMillis, Long.MAX_VALUE, interval)));
  }

  private void showProgressFor(AdminClient admin, int seconds) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    showProgressUntil(admin, _ -> System.nanoTime() - endNanos >= 0);
  }

  private void showProgressUntil(AdminClient admin, Predicate<JobStatus> condition) {
    long deadlineNanos = System.nanoTime() + STEP_TIMEOUT.toNanos();
    JobStatus status = admin.getJobStatus(JOB_NAME);
    while (!condition.test(status)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            "the job is still %s after %s: %s %s"
                .formatted(
                    status.getState(),
                    Formats.formatDuration(STEP_TIMEOUT),
                    status.getLastError(),
                    status.getSinks(0).getLastError()));
      }
      Polling.sleepFor(PROGRESS_INTERVAL);
      status = admin.getJobStatus(JOB_NAME);
      printProgress(status);
    }
  }

  private void printProgress(JobStatus status) {
    SinkStatus sink = status.getSinks(0);
    CheckpointRecord checkpoint = status.getLastCheckpoint();
    printLine(
        PROGRESS_FORMAT.formatted(
            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() + " s",
            status.getState(),
            Formats.formatCount(status.getSavedRows()),
            Formats.formatCount(sink.getCommittedRows()),
            Formats.formatCount(status.getBacklogRows()),
            checkpoint.hasCompletedAtMs()
                ? (checkpoint.getCompletedAtMs() - checkpoint.getDueAtMs()) + " ms"
                : "-",
            sink.getState()));
  }

  private static String formatLatencies(Latencies latencies) {
    Latencies.Summary summary = latencies.computeSummary();
    return latencies.isEmpty()
        ? "none"
        : "median %d ms, longest %d ms".formatted(summary.p50(), summary.max());
  }

  private static String findBusiestWorker(AdminClient admin) {
    return admin.getStatus().getNodesList().stream()
        .filter(node -> node.getRole().equals(Role.WORKER.getName()))
        .max(Comparator.comparingInt(NodeStatus::getActorCount))
        .orElseThrow()
        .getId();
  }

  private static GeneratorJob createJob(Path directory, SinkDatabase database) throws IOException {
    Map<String, Object> source =
        ImmutableMap.of(
            "type",
            "generator",
            "rows_per_second",
            ROWS_PER_SECOND,
            "duration",
            INPUT_SECONDS + "s");
    Map<String, Object> sink =
        ImmutableMap.of("name", "events", "type", "sqlite", "url", database.urls(), "table", TABLE);
    Map<String, Object> featureSink = new LinkedHashMap<>(sink);
    featureSink.putAll(
        Map.of("name", "features", "table", DemoFeatures.TABLE, "query", DemoFeatures.QUERY));
    return GeneratorJob.create(
        directory.resolve("job.yaml"),
        ImmutableMap.<String, Object>builder()
            .put("name", JOB_NAME)
            .put("parallelism", ACTOR_COUNT)
            .put("vnodes", 256)
            .put("backlog_cap", "1GiB")
            .put("source", source)
            .put("sinks", List.of(sink, featureSink))
            .buildOrThrow());
  }

  private static LocalClusterOptions createClusterOptions() {
    LocalClusterOptions options =
        new LocalClusterOptions().setNodeCount(Role.BLOB, 3).setNodeCount(Role.WORKER, 2);
    for (Role role : List.of(Role.COORDINATOR, Role.BLOB, Role.WORKER)) {
      // On a small machine, eight optimizing compilers would take most of the CPU.
      options.addJvmOptions(role, "-XX:TieredStopAtLevel=1");
    }
    return options;
  }
}
