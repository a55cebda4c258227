package io.epochlog.system.operations;

import com.google.common.io.MoreFiles;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.coordinator.CoordinatorNode;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.jobs.common.Polling;
import io.epochlog.jobs.jobfile.JobFileParser;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The stored files of a stopped cluster in the middle of a job: a snapshot and log entries, blobs
 * with a backlog, a file offset, and a SQLite sink with its progress. {@link #main} writes them.
 */
public final class StoredCluster {
  static final int ROW_COUNT = 1200;
  static final String DATABASE_FILE = "worker-0/events.db";
  static final List<String> COLUMNS =
      List.of(
          "id int64",
          "flag boolean",
          "tiny int8",
          "small int16",
          "medium int32",
          "ratio float32",
          "score float64",
          "price decimal(9,2)",
          "total decimal(30,4)",
          "name string",
          "digest bytes",
          "token uuid",
          "day date",
          "moment timestamp",
          "details json");

  private static final List<String> STORED_PATHS =
      List.of(
          "cluster-id",
          "coordinator-0/data",
          "blob-0/data",
          "blob-1/data",
          "blob-2/data",
          DATABASE_FILE);
  private static final int MIN_BACKLOG_ROW_COUNT = 400;

  private StoredCluster() {}

  /**
   * Runs the job in a temporary cluster, and copies its files to the directory {@code
   * arguments[0]}.
   */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("epochlog-format-");
    try (LocalCluster cluster = startCluster(directory);
        AdminClient admin = cluster.createAdminClient()) {
      // The default threshold would take hours to produce a snapshot.
      LocalNode coordinator = cluster.getNode("coordinator-0");
      coordinator.stopProcess();
      try (CoordinatorNode _ =
          CoordinatorNode.start(
              coordinator.readConfig(),
              CoordinatorOptions.DEFAULTS,
              new RaftOptions(RaftOptions.DEFAULTS.electionTimeout(), 16 << 10, 64 << 10))) {
        submitJob(admin, directory, "events", 100);
        waitForJob(admin, job -> job.getSavedRows() > 0);
        setJobPaused(admin, true);
        waitForJob(admin, job -> job.getSinks(0).getCommittedRows() > 0);
        admin.updateSink(
            UpdateSinkRequest.newBuilder()
                .setJobName("events")
                .setSinkName("local")
                .setPaused(true)
                .build());
        waitForJob(admin, job -> job.getSinks(0).getState().equals("paused"));
        setJobPaused(admin, false);
        waitForJob(admin, job -> job.getBacklogRows() >= MIN_BACKLOG_ROW_COUNT);
        setJobPaused(admin, true);
        waitForJob(admin, job -> job.getLastCheckpoint().getRowCount() == 0);
        cluster.getNode("worker-0").stopProcess();
      }
    }
    copyFiles(directory, Path.of(arguments[0]));
    MoreFiles.deleteRecursively(directory);
  }

  /**
   * Starts a cluster in {@code directory}, with the job's input in the worker's working directory.
   */
  static LocalCluster startCluster(Path directory) throws IOException {
    Files.write(
        Files.createDirectories(directory.resolve("worker-0")).resolve("input.jsonl"),
        IntStream.range(0, ROW_COUNT).mapToObj(StoredCluster::formatRow).toList());
    return LocalCluster.start(
        directory,
        new LocalClusterOptions()
            .setPlaintext(true)
            .setNodeCount(Role.COORDINATOR, 1)
            .setNodeCount(Role.BLOB, 3)
            .setNodeCount(Role.WORKER, 1));
  }

  /** Submits a job that loads the input into the table {@code name}. It stores no absolute path. */
  static void submitJob(AdminClient admin, Path directory, String name, int rowsPerSecond)
      throws IOException {
    Path jobFile =
        Files.writeString(
            directory.resolve("worker-0/job.yaml"),
            """
        name: %1$s
        parallelism: 2
        vnodes: 4
        backlog_cap: 1GiB
        schema: {key: [id], columns: [%2$s]}
        source: {type: file, path: input.jsonl, rows_per_second: %3$d}
        sinks: [{name: local, type: sqlite, path: events.db, table: %1$s}]
        """
                .formatted(
                    name,
                    COLUMNS.stream()
                        .map(column -> "{name: " + column.replace(" ", ", type: '") + "'}")
                        .collect(Collectors.joining(", ")),
                    rowsPerSecond));
    SubmitJobRequest.Builder request =
        new JobFileParser(ConnectorRegistry.load()).parseJobFile(jobFile).toBuilder();
    request.getJobBuilder().getSourceBuilder().getConnectorBuilder().setBaseDirectory(".");
    request.getSinksBuilder(0).getSpecBuilder().getConnectorBuilder().setBaseDirectory(".");
    admin.submitUncheckedJob(request.build());
  }

  /** Copies the durable files of a cluster, except Ratis's lock, which names the host. */
  static void copyFiles(Path sourceDirectory, Path targetDirectory) throws IOException {
    for (String storedPath : STORED_PATHS) {
      try (Stream<Path> files = Files.walk(sourceDirectory.resolve(storedPath))) {
        for (Path file :
            files
                .filter(Files::isRegularFile)
                .filter(path -> !path.endsWith("in_use.lock"))
                .toList()) {
          Path target = targetDirectory.resolve(sourceDirectory.relativize(file));
          MoreFiles.createParentDirectories(target);
          Files.copy(file, target);
        }
      }
    }
  }

  /** The stored file offset has a checksum of these lines, so they must never change. */
  private static String formatRow(int id) {
    return ("{\"id\": %d, \"flag\": %s, \"tiny\": %s, \"small\": %d, \"medium\": %d, \"ratio\": %s,"
            + " \"score\": %s, \"price\": %d.25, \"total\": \"-1234567890123456789%d.5\", \"name\": \"card-%05d\","
            + " \"digest\": \"\\\\x%08x\", \"token\": \"%s\", \"day\": \"2026-01-%02d\", \"moment\": \"%s\","
            + " \"details\": {\"note\": \"a text that repeats\", \"count\": %d}}")
        .formatted(
            id,
            id % 3 == 0,
            id % 5 == 0 ? null : id % 100,
            id % 37 == 0 ? id : 7,
            id % 29 == 0 ? Integer.MAX_VALUE : id % 50,
            (float) Math.sqrt(id) * (1 - id % 2 * 2),
            id / 4.0,
            id,
            id,
            id * 7,
            id * 0x9e3779b9,
            new UUID(id % 4, ~(id % 4)),
            1 + id % 28,
            Instant.ofEpochSecond(1_767_225_600L + 60L * id),
            id);
  }

  private static void waitForJob(AdminClient admin, Predicate<JobStatus> condition) {
    if (!Polling.waitUntil(
        Duration.ofSeconds(30),
        Duration.ofMillis(50),
        () -> condition.test(admin.getJobStatus("events")))) {
      throw new IllegalStateException("timed out with the status " + admin.getJobStatus("events"));
    }
  }

  private static void setJobPaused(AdminClient admin, boolean paused) {
    admin.updateJob(UpdateJobRequest.newBuilder().setJobName("events").setPaused(paused).build());
  }
}
