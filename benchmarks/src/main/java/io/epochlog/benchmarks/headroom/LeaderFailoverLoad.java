package io.epochlog.benchmarks.headroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * The load of {@code benchmarks/measure-leader-failover}: lightweight nodes with one job. With 120
 * workers it has 400 actors, 4,096 vnodes and 240 + 80 sink tasks.
 */
@Command(name = "leader-failover-load")
public final class LeaderFailoverLoad implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderFailoverLoad.class);
  private static final String JOB_NAME = "load";
  private static final int VNODE_COUNT = 4096;

  /** The size of the first sink's options, which is that of 80 JDBC URLs. */
  private static final int SINK_SPEC_BYTES = 5000;

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Parameters(index = "0")
  Path runDirectory = Path.of(".");

  @Option(names = "--base-port", required = true)
  int basePort;

  @Option(names = "--interval-ms", required = true)
  int intervalMillis;

  @Mixin LoadOptions load = new LoadOptions();

  /** Runs until the process is killed. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LeaderFailoverLoad()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    LightNodes.startBlobNodes(
        readCredentials("blob-0"), load.blobNodeCount, LocalPorts.HOST, LocalPorts.HOST, basePort);
    LightNodes.startWorkers(readCredentials("worker-0"), LocalPorts.HOST, load);
    ClusterConfig cluster = ClusterConfig.readFile(runDirectory.resolve("deployment/client.yaml"));
    try (AdminClient admin = AdminClient.create(cluster, Duration.ofMinutes(1));
        PrintStream output = new PrintStream(runDirectory.resolve("checkpoints").toFile(), UTF_8)) {
      while (countUpNodes(admin) < load.workerCount + load.blobNodeCount) {
        Thread.sleep(POLL_INTERVAL);
      }
      admin.submitUncheckedJob(createSubmission());
      long epoch = 0;
      while (true) {
        epoch = printCheckpoints(admin, epoch, output);
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private ClusterConfig readCredentials(String nodeId) {
    return NodeConfig.readFile(runDirectory.resolve("deployment/nodes/" + nodeId + "/node.yaml"))
        .cluster();
  }

  private static long countUpNodes(AdminClient admin) {
    return admin.getStatus().getNodesList().stream()
        .filter(node -> node.getState().equals("up") && !node.getRole().equals("coordinator"))
        .count();
  }

  /**
   * Requests the status and the history, as a recorder does, and prints the due time and the
   * completion time of each checkpoint. Returns the last epoch that it has printed.
   */
  private static long printCheckpoints(AdminClient admin, long afterEpoch, PrintStream output) {
    long epoch = afterEpoch;
    try {
      admin.getStatus();
      List<Long> dueTimesMillis = new ArrayList<>();
      for (CheckpointRecord checkpoint : admin.getHistory(JOB_NAME, afterEpoch)) {
        // A checkpoint without a completion time counts until the next completion.
        dueTimesMillis.add(checkpoint.getDueAtMs());
        if (checkpoint.hasCompletedAtMs()) {
          dueTimesMillis.forEach(due -> output.println(due + " " + checkpoint.getCompletedAtMs()));
          dueTimesMillis.clear();
          epoch = checkpoint.getEpoch();
        }
      }
    } catch (RpcException failure) {
      LOG.warn("The history is unavailable: {}", failure.getMessage());
    }
    return epoch;
  }

  private SubmitJobRequest createSubmission() {
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setName(JOB_NAME)
            .setParallelism(load.workerCount * 10 / 3)
            .setVnodeCount(VNODE_COUNT)
            .setCheckpointIntervalMs(intervalMillis)
            .setBacklogCapBytes(Long.MAX_VALUE);
    job.getSourceBuilder().setConnector(createConnector(SINK_SPEC_BYTES / 5));
    SubmitJobRequest.Builder request =
        SubmitJobRequest.newBuilder()
            .setLogId(UUID.randomUUID().toString())
            .setJob(job)
            .addAllSplitIds(IntStream.range(0, VNODE_COUNT).mapToObj(Integer::toString).toList());
    for (int divisor : List.of(1, 3)) {
      request
          .addSinksBuilder()
          .setSinkId(UUID.randomUUID().toString())
          .getSpecBuilder()
          .setName("sink" + divisor)
          .setShardCount(1)
          .setMaxConnections(2 * load.workerCount / divisor)
          .setConnector(createConnector(SINK_SPEC_BYTES / divisor));
    }
    return request.build();
  }

  private static ConnectorSpec.Builder createConnector(int paddingBytes) {
    return ConnectorSpec.newBuilder().setBaseDirectory("x".repeat(paddingBytes));
  }
}
