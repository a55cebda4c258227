package io.epochlog.benchmarks.headroom;

import com.google.common.collect.Iterables;
import io.epochlog.cli.Main;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Formats;
import io.epochlog.cli.common.Polling;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** {@code benchmarks/run-headroom}. The nodes answer at once, so a latency is the coordinator's. */
@Command(
    name = "run-headroom",
    sortOptions = false,
    showDefaultValues = true,
    description = "Measure real coordinators under many lightweight workers or a long backlog.")
public final class HeadroomCommand extends BaseCommand implements Callable<Integer> {
  private static final String JOB_NAME = "headroom";
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(20);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int SECONDS_PER_BLOB = 30;
  private static final int WARM_UP_ACTOR_COUNT = 4;

  /** Fills the checkpoint history too, in the time that it takes to fill a day of blobs. */
  private static final int CUTS_PER_BACKLOG_BLOB = 4;

  @Option(names = "--workers", paramLabel = "N")
  int workerCount = 1_000;

  @Option(names = "--actors", paramLabel = "N")
  int actorCount = 4_000;

  @Option(names = "--vnodes", paramLabel = "N", description = "Each has its own split.")
  int vnodeCount = VnodeRange.MAX_VNODE_COUNT;

  @Option(names = "--blob-nodes", paramLabel = "N")
  int blobNodeCount = 110;

  @Option(names = "--sinks", paramLabel = "N")
  int sinkCount = 1;

  @Option(names = "--lanes", paramLabel = "N", description = "For each worker and sink; 1 or 2.")
  int lanesPerWorker = 1;

  @Option(names = "--duration", paramLabel = "TIME", description = "Each measured period.")
  Duration duration = Duration.ofSeconds(100);

  @Option(
      names = "--backlog",
      paramLabel = "TIME",
      description = "Keep the sink down, and add the blob records of an outage this long.")
  Duration backlog = Duration.ZERO;

  @Option(names = "--failovers", paramLabel = "N", description = "How often to kill the leader.")
  int failoverCount = 3;

  @Option(names = "--base-port", paramLabel = "PORT", description = "By default a free range.")
  @Nullable Integer basePort;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  /** Runs the benchmark and exits. */
  public static void main(String[] arguments) {
    Main.executeAndExit(new CommandLine(new HeadroomCommand()), arguments);
  }

  @Override
  public Integer call() throws IOException {
    try (TemporaryCluster temporary =
        new TemporaryCluster(null, "epochlog-headroom-", this::printNotice)) {
      LocalClusterOptions options =
          new LocalClusterOptions().setNodeCount(Role.BLOB, 3).setNodeCount(Role.WORKER, 1);
      LocalCluster cluster =
          temporary.startCluster(basePort == null ? options : options.setBasePort(basePort));
      // Only their credentials are used.
      Iterables.concat(cluster.getNodes(Role.WORKER), cluster.getNodes(Role.BLOB))
          .forEach(LocalNode::killProcess);
      startLightNodes(
          cluster.getNode("blob-0").readConfig().cluster(),
          cluster.getNode("worker-0").readConfig().cluster());
      try (AdminClient admin = cluster.createAdminClient()) {
        waitForStatus(admin, this::areOnlyLightNodesUp);
        warmUpLoadGenerator(admin);
        submitJob(admin, actorCount);
        measureCheckpoints(admin, cluster, "at the start");
        if (backlog.isPositive()) {
          fillBacklog(admin);
          measureCheckpoints(admin, cluster, "with the backlog");
        }
        for (int i = 0; i < failoverCount; i++) {
          measureFailover(admin, cluster);
        }
      }
      temporary.markSucceeded();
    }
    return ExitCode.OK;
  }

  /** A plan or a blob on one of the killed real nodes would cause a recovery. */
  private boolean areOnlyLightNodesUp(GetStatusResponse status) {
    List<String> upNodeIds =
        status.getNodesList().stream()
            .filter(node -> node.getState().equals("up") && !node.getRole().equals("coordinator"))
            .map(NodeStatus::getId)
            .toList();
    return upNodeIds.size() == workerCount + blobNodeCount
        && upNodeIds.stream().allMatch(nodeId -> nodeId.startsWith("light-"));
  }

  /** The nodes' threads are daemons, and end with the process. */
  private void startLightNodes(ClusterConfig blobCredentials, ClusterConfig workerCredentials) {
    NodeRuntime blobRuntime = new NettyRuntime(blobCredentials);
    NodeRuntime workerRuntime = new NettyRuntime(workerCredentials);
    Map<String, LightBlobNode> blobNodes = new HashMap<>();
    for (int i = 0; i < blobNodeCount; i++) {
      String nodeId = "light-blob-" + i;
      blobNodes.put(
          nodeId,
          new LightBlobNode(new PollingClient(blobRuntime, blobCredentials, nodeId), nodeId));
    }
    blobNodes.values().forEach(LightBlobNode::start);
    for (int i = 0; i < workerCount; i++) {
      String nodeId = "light-worker-" + i;
      new LightWorker(new PollingClient(workerRuntime, workerCredentials, nodeId), nodeId)
          .start(
              blobNodes,
              backlog.isPositive() ? CUTS_PER_BACKLOG_BLOB : SECONDS_PER_BLOB,
              backlog.isZero());
    }
  }

  /**
   * Loads the classes with a small job. A thousand threads that wait for one class to load miss
   * their heartbeats, which separate worker processes would not.
   */
  private void warmUpLoadGenerator(AdminClient admin) {
    submitJob(admin, WARM_UP_ACTOR_COUNT);
    waitForStatus(admin, status -> status.getJobs(0).getCommittedEpoch() >= 3);
    admin.dropJob(JOB_NAME, /* discardUndelivered= */ true);
  }

  private void submitJob(AdminClient admin, int parallelism) {
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setName(JOB_NAME)
            .setParallelism(parallelism)
            .setVnodeCount(vnodeCount)
            .setCheckpointIntervalMs(INTERVAL.toMillis())
            .setBacklogCapBytes(Long.MAX_VALUE)
            .setSource(SourceSpec.getDefaultInstance());
    SubmitJobRequest.Builder request =
        SubmitJobRequest.newBuilder()
            .setLogId(UUID.randomUUID().toString())
            .setJob(job)
            .addAllSplitIds(IntStream.range(0, vnodeCount).mapToObj(Integer::toString).toList());
    for (int i = 0; i < sinkCount; i++) {
      request
          .addSinksBuilder()
          .setSinkId(UUID.randomUUID().toString())
          .getSpecBuilder()
          .setName("sink" + i)
          .setShardCount(1)
          .setMaxConnections(workerCount * lanesPerWorker);
    }
    admin.submitJob(request.build());
  }

  private void fillBacklog(AdminClient admin) {
    long blobCount = workerCount * backlog.toSeconds() / SECONDS_PER_BLOB;
    UpdateJobRequest.Builder update = UpdateJobRequest.newBuilder().setJobName(JOB_NAME);
    admin.updateJob(update.setCheckpointIntervalMs(1).build());
    waitForStatus(admin, status -> status.getBlobCount() >= blobCount);
    admin.updateJob(update.setCheckpointIntervalMs(INTERVAL.toMillis()).build());
  }

  private void measureCheckpoints(AdminClient admin, LocalCluster cluster, String period)
      throws IOException {
    Polling.sleepFor(SETTLING_TIME);
    ProcessHandle leader =
        cluster.getNode(admin.getStatus().getLeader()).findProcess().orElseThrow();
    Duration leaderStartCpuTime = getCpuTime(leader);
    Duration generatorStartCpuTime = getCpuTime(ProcessHandle.current());
    long startRequestCount = PollingClient.getRequestCount();
    long startMillis = System.currentTimeMillis();
    Polling.sleepFor(duration);
    printText(
        "%s: %d requests/s, cores of the leader %.2f, cores of the load generator %.2f%n"
            .formatted(
                period,
                (PollingClient.getRequestCount() - startRequestCount) * 1000 / duration.toMillis(),
                computeCoreCount(leader, leaderStartCpuTime),
                computeCoreCount(ProcessHandle.current(), generatorStartCpuTime)));
    Latencies.Summary latencies = fetchLatencies(admin, startMillis);
    GetStatusResponse status = admin.getStatus();
    status.getEventsList().stream()
        .map(ClusterEvent::getMessage)
        .filter(message -> message.contains("recovering") || message.contains("is the leader"))
        .forEach(this::printNotice);
    printText(
        "%s: checkpoint milliseconds %s, generation %d, %d blobs, live heap of the leader %s%n"
            .formatted(
                period,
                latencies,
                status.getJobs(0).getGeneration(),
                status.getBlobCount(),
                Formats.formatBytes(cluster.getNode(status.getLeader()).measureLiveHeapBytes())));
  }

  private double computeCoreCount(ProcessHandle process, Duration startCpuTime) {
    return (double) getCpuTime(process).minus(startCpuTime).toMillis() / duration.toMillis();
  }

  private static Duration getCpuTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow();
  }

  private void measureFailover(AdminClient admin, LocalCluster cluster) throws IOException {
    waitForStatus(
        admin,
        status ->
            status.getNodesList().stream()
                .filter(node -> node.getRole().equals("coordinator"))
                .allMatch(node -> node.getState().equals("up")));
    Polling.sleepFor(Duration.ofSeconds(5));
    LocalNode leader = cluster.getNode(admin.getStatus().getLeader());
    long killMillis = System.currentTimeMillis();
    leader.killProcess();
    Polling.sleepFor(Duration.ofSeconds(8));
    printText(
        "leader killed: longest checkpoint %d ms%n"
            .formatted(fetchLatencies(admin, killMillis - INTERVAL.toMillis()).max()));
    leader.startProcess();
  }

  private static Latencies.Summary fetchLatencies(AdminClient admin, long startMillis) {
    long endMillis = System.currentTimeMillis();
    waitForStatus(admin, status -> status.getJobs(0).getLastCheckpoint().getDueAtMs() > endMillis);
    CheckpointHistory history = new CheckpointHistory();
    history.addCheckpoints(admin.getHistory(JOB_NAME, 0));
    return history.computeLatencies(startMillis, endMillis, INTERVAL).computeSummary();
  }

  private static void waitForStatus(AdminClient admin, Predicate<GetStatusResponse> condition) {
    if (!Polling.waitUntil(STEP_TIMEOUT, INTERVAL, () -> condition.test(admin.getStatus()))) {
      throw new CommandException(
          "the cluster made no progress for " + STEP_TIMEOUT.toMinutes() + " minutes");
    }
  }
}
