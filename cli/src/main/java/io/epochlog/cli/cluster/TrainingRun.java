package io.epochlog.cli.cluster;

import com.google.common.collect.ImmutableMap;
import io.epochlog.cli.common.Logging;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * The workload from which {@code bin/aot-cache.bash} records classes and method profiles: a cluster
 * on loopback, whose job has an outage and a catch-up from runs. See
 * journal/decisions/ahead-of-time-cache.md.
 */
public final class TrainingRun {
  private static final String JOB_NAME = "training";
  private static final String SINK_NAME = "features";
  private static final int ROW_COUNT = 1_500_000;
  private static final int ROWS_PER_SECOND = 150_000;
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);

  private final ClusterFiles files;

  private TrainingRun(Path directory) {
    files = new ClusterFiles(directory);
  }

  /**
   * Runs in the directory {@code arguments[0]}. The other arguments start a {@link TrainedWorker}.
   */
  public static void main(String[] arguments) {
    int exitCode = 1;
    try {
      Logging.enableServerLog();
      TrainingRun run = new TrainingRun(Path.of(arguments[0]).toRealPath());
      Process worker = run.startNodes(List.of(arguments).subList(1, arguments.length));
      run.runJob();
      worker.getOutputStream().close();
      exitCode = worker.onExit().join().exitValue();
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(TrainingRun.class).error("The training run has failed", e);
    } finally {
      System.exit(exitCode);
    }
  }

  /** Returns the worker's process. The other nodes run in this one. */
  private Process startNodes(List<String> workerCommand) throws IOException {
    List<NodeDefinition> nodes =
        LocalLayout.createLayout(
                new LocalClusterOptions()
                    .setNodeCount(Role.COORDINATOR, 1)
                    .setNodeCount(Role.BLOB, 3)
                    .setNodeCount(Role.WORKER, 1))
            .defineNodes(files.directory());
    files.writeFiles(nodes, /* isPlaintext= */ false, /* allowsAddedCoordinators= */ false);
    List<String> command = new ArrayList<>(workerCommand);
    for (NodeDefinition node : nodes) {
      Path configFile = files.getNodeConfigFile(node.id());
      switch (node.role()) {
        case COORDINATOR ->
            new ServerCommand.Coordinator().startNode(NodeConfig.readFile(configFile));
        case BLOB -> new ServerCommand.Blob().startNode(NodeConfig.readFile(configFile));
        default -> command.addAll(List.of("worker", "--config", configFile.toString()));
      }
    }
    return new ProcessBuilder(command).inheritIO().redirectInput(Redirect.PIPE).start();
  }

  private void runJob() throws IOException {
    Map<String, Object> source =
        ImmutableMap.of(
            "type",
            "generator",
            "key_count",
            500_000,
            "partitioned_by_key",
            true,
            "row_count",
            ROW_COUNT,
            "rows_per_second",
            ROWS_PER_SECOND);
    Map<String, Object> sink =
        ImmutableMap.of(
            "name",
            SINK_NAME,
            "type",
            "sqlite",
            "url",
            "jdbc:sqlite:" + files.directory().resolve("sink.db"),
            "table",
            SINK_NAME,
            "query",
            FeatureTable.QUERY);
    Map<String, Object> job =
        ImmutableMap.of(
            "name",
            JOB_NAME,
            "parallelism",
            4,
            "vnodes",
            64,
            "backlog_cap",
            "1GiB",
            "retention",
            "0s",
            "checkpoint_interval",
            "200ms",
            "source",
            source,
            "sinks",
            List.of(sink));
    try (AdminClient admin =
        AdminClient.create(ClusterConfig.readFile(files.getClientConfigFile()))) {
      admin.submitUncheckedJob(
          GeneratorJob.create(files.directory().resolve("job.yaml"), job).request());
      waitForStatus(admin, status -> status.getSinks(0).getCommittedRows() > 0);
      setPaused(admin, true);
      waitForStatus(admin, status -> status.getSavedRows() == ROW_COUNT);
      setPaused(admin, false);
      waitForStatus(admin, status -> status.getSinks(0).getCommittedRows() == ROW_COUNT);
    }
  }

  private static void setPaused(AdminClient admin, boolean isPaused) {
    admin.updateSink(
        UpdateSinkRequest.newBuilder()
            .setJobName(JOB_NAME)
            .setSinkName(SINK_NAME)
            .setPaused(isPaused)
            .build());
  }

  private static void waitForStatus(AdminClient admin, Predicate<JobStatus> condition) {
    if (!Polling.waitUntil(
        STEP_TIMEOUT, Duration.ofMillis(200), () -> condition.test(admin.getJobStatus(JOB_NAME)))) {
      throw new CommandException("the training job made no progress within " + STEP_TIMEOUT);
    }
  }
}
