package io.epochlog.benchmarks.headroom;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.epochlog.cli.Main;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.proto.ClusterEvent;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code benchmarks/run-headroom}. The nodes answer at once, so a latency is the coordinator's. */
@Command(
    name = "run-headroom",
    subcommands = NodesCommand.class,
    sortOptions = false,
    showDefaultValues = true,
    description = "Measure real coordinators under many lightweight workers or a long backlog.")
public final class HeadroomCommand extends BaseCommand implements Callable<Integer> {

  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(20);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(20);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int WARM_UP_ACTOR_COUNT = 4;

  @Mixin LoadOptions load = new LoadOptions();

  @Option(names = "--jobs", paramLabel = "N")
  int jobCount = 1;

  @Option(names = "--actors", paramLabel = "N", description = "For each job.")
  int actorCount = 4_000;

  @Option(names = "--vnodes", paramLabel = "N", description = "For each job.")
  int vnodeCount = VnodeRange.MAX_VNODE_COUNT;

  @Option(
      names = "--splits",
      paramLabel = "N",
      description = "For each job. By default, one for each vnode.")
  @Nullable Integer splitCount;

  @Option(
      names = "--sink-tasks",
      paramLabel = "N",
      split = ",",
      description = "For each sink of a job. By default, one sink with a task on each worker.")
  List<Integer> sinkTaskCounts = new ArrayList<>();

  @Option(names = "--interval", paramLabel = "TIME", description = "The checkpoint interval.")
  Duration checkpointInterval = Duration.ofSeconds(1);

  @Option(names = "--duration", paramLabel = "TIME", description = "Each measured period.")
  Duration duration = Duration.ofSeconds(100);

  @Option(
      names = "--deployment",
      paramLabel = "DIR",
      description =
          "Measure the running coordinators of this 'cluster configure' output, with no failovers."
              + " Start the lightweight nodes with the 'nodes' command.")
  @Nullable Path deploymentDirectory;

  @Option(names = "--failovers", paramLabel = "N", description = "How often to kill the leader.")
  int failoverCount = 3;

  @Option(
      names = "--coordinator-cores",
      paramLabel = "CORE",
      split = ",",
      description =
          "Pin each coordinator to one of these cores, with a small machine's JVM options.")
  List<Integer> coordinatorCoreIndexes = new ArrayList<>();

  @Option(names = "--base-port", paramLabel = "PORT", description = "By default a free range.")
  @Nullable Integer basePort;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  /** Runs the benchmark and exits. */
  public static void main(String[] arguments) {
    Main.executeAndExit(new CommandLine(new HeadroomCommand()), arguments);
  }

  @Override
  public Integer call() throws IOException {
    if (deploymentDirectory == null) {
      measureLocalCluster();
    } else {
      try (AdminClient admin =
          AdminClient.create(ClusterConfig.readFile(deploymentDirectory.resolve("client.yaml")))) {
        measurePeriods(admin, period -> measureCheckpoints(admin, period));
        listJobNames().forEach(name -> admin.dropJob(name, /* discardUndelivered= */ true));
      }
    }
    return ExitCode.OK;
  }

  private void measureLocalCluster() throws IOException {
    try (TemporaryCluster temporary =
        new TemporaryCluster(null, "epochlog-headroom-", this::printNotice)) {
      LocalClusterOptions options =
          new LocalClusterOptions().setNodeCount(Role.BLOB, 3).setNodeCount(Role.WORKER, 1);
      pinCoordinators(options);
      LocalCluster cluster =
          temporary.startCluster(basePort == null ? options : options.setBasePort(basePort));
      // Only their credentials are used.
      Iterables.concat(cluster.getNodes(Role.WORKER), cluster.getNodes(Role.BLOB))
          .forEach(LocalNode::killProcess);
      LightNodes.startBlobNodes(
          cluster.getNode("blob-0").readConfig().cluster(),
          load.blobNodeCount,
          LocalPorts.HOST,
          LocalPorts.HOST,
          LocalPorts.findFreeRange(load.blobNodeCount));
      LightNodes.startWorkers(
          cluster.getNode("worker-0").readConfig().cluster(), LocalPorts.HOST, load);

      try (AdminClient admin = cluster.createAdminClient()) {
        measurePeriods(admin, period -> measureLocalProcesses(admin, cluster, period));
        for (int i = 0; i < failoverCount; i++) {
          measureFailover(admin, cluster);
        }
        // This runs last, because the pause of the class histogram can exceed the election timeout.
        long heapBytes = cluster.getNode(admin.getStatus().getLeader()).measureLiveHeapBytes();
        printText("live heap of the leader %s%n".formatted(Formats.formatBytes(heapBytes)));
      }
      temporary.markSucceeded();
    }
  }

  private void pinCoordinators(LocalClusterOptions options) throws IOException {
    if (coordinatorCoreIndexes.isEmpty()) {
      return;
    }
    options.setNodeCount(Role.COORDINATOR, coordinatorCoreIndexes.size());
    for (int index = 0; index < coordinatorCoreIndexes.size(); index++) {
      options.pinNode(new NodeId("coordinator-" + index), coordinatorCoreIndexes.get(index));
    }
    for (String fileName :
        List.of("few-cores.options", "resident-heap.options", "one-core-coordinator.options")) {
      Resources.readLines(Resources.getResource(LocalNode.class, fileName), UTF_8).stream()
          .filter(line -> line.startsWith("-"))
          .forEach(option -> options.addJvmOptions(Role.COORDINATOR, option));
    }
  }

  private void measurePeriods(AdminClient admin, Consumer<String> measurePeriod) {
    waitForStatus(admin, this::areOnlyLightNodesUp);
    warmUpLoadGenerator(admin);
    listJobNames().forEach(name -> submitJob(admin, name, actorCount));
    Polling.sleepFor(SETTLING_TIME);
    measurePeriod.accept("at the start");
    if (load.backlog.isPositive()) {
      fillBacklog(admin);
      Polling.sleepFor(SETTLING_TIME);
      measurePeriod.accept("with the backlog");
    }
  }

  /** A plan or a blob on one of the killed real nodes would cause a recovery. */
  private boolean areOnlyLightNodesUp(GetStatusResponse status) {
    List<String> upNodeIds =
        status.getNodesList().stream()
            .filter(node -> node.getState().equals("up") && !node.getRole().equals("coordinator"))
            .map(NodeStatus::getId)
            .toList();
    return upNodeIds.size() == load.workerCount + load.blobNodeCount
        && upNodeIds.stream().allMatch(nodeId -> nodeId.startsWith(LightNodes.ID_PREFIX));
  }

  /**
   * Loads the classes with a small job. A thousand threads that wait for one class to load miss
   * their heartbeats, which separate worker processes would not.
   */
  private void warmUpLoadGenerator(AdminClient admin) {
    submitJob(admin, "warm-up", WARM_UP_ACTOR_COUNT);
    waitForStatus(admin, status -> status.getJobs(0).getCommittedEpoch() >= 3);
    admin.dropJob("warm-up", /* discardUndelivered= */ true);
  }

  private List<String> listJobNames() {
    return IntStream.range(0, jobCount).mapToObj(index -> "headroom" + index).toList();
  }

  private void submitJob(AdminClient admin, String name, int parallelism) {
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setName(name)
            .setParallelism(parallelism)
            .setVnodeCount(vnodeCount)
            .setCheckpointIntervalMs(checkpointInterval.toMillis())
            .setBacklogCapBytes(Long.MAX_VALUE)
            .setSource(SourceSpec.getDefaultInstance());
    SubmitJobRequest.Builder request =
        SubmitJobRequest.newBuilder()
            .setLogId(UUID.randomUUID().toString())
            .setJob(job)
            .addAllSplitIds(
                IntStream.range(0, Objects.requireNonNullElse(splitCount, vnodeCount))
                    .mapToObj(Integer::toString)
                    .toList());
    List<Integer> taskCounts =
        sinkTaskCounts.isEmpty() ? List.of(load.workerCount) : sinkTaskCounts;
    for (int i = 0; i < taskCounts.size(); i++) {
      request
          .addSinksBuilder()
          .setSinkId(UUID.randomUUID().toString())
          .getSpecBuilder()
          .setName("sink" + i)
          .setShardCount(1)
          .setMaxConnections(taskCounts.get(i));
    }
    admin.submitUncheckedJob(request.build());
  }

  /** Adds the blobs that the leader expects for the outage, at the blob age that it chooses. */
  private void fillBacklog(AdminClient admin) {
    GetStatusResponse start = admin.getStatus();
    long targetBytes =
        start.getMetadataUsedBytes()
            + (start.getMetadataLimitBytes() - start.getMetadataUsedBytes())
                * load.backlog.toSeconds()
                / start.getSecondsToMetadataLimit();
    setInterval(admin, LightNodes.FILL_INTERVAL);
    waitForStatus(admin, status -> status.getMetadataUsedBytes() >= targetBytes);
    setInterval(admin, checkpointInterval);
  }

  /** Spreads the jobs' barriers over {@code interval}, as separate submissions do. */
  private void setInterval(AdminClient admin, Duration interval) {
    for (String name : listJobNames()) {
      admin.updateJob(
          UpdateJobRequest.newBuilder()
              .setJobName(name)
              .setCheckpointIntervalMs(interval.toMillis())
              .build());
      Polling.sleepFor(interval.dividedBy(jobCount));
    }
  }

  private void measureLocalProcesses(AdminClient admin, LocalCluster cluster, String period) {
    LocalNode leader = cluster.getNode(admin.getStatus().getLeader());
    ProcessHandle process = leader.findProcess().orElseThrow();
    Duration leaderStartCpuTime = getCpuTime(process);
    Duration generatorStartCpuTime = getCpuTime(ProcessHandle.current());
    SocketCounters startCounters = SocketCounters.readCounters(process.pid());
    long startNanos = System.nanoTime();
    measureCheckpoints(admin, period);
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    printText(
        "%s: cores of the leader %.2f, cores of the load generator %.2f; the leader %s%n"
            .formatted(
                period,
                getCpuTime(process).minus(leaderStartCpuTime).toNanos() / elapsedNanos,
                getCpuTime(ProcessHandle.current()).minus(generatorStartCpuTime).toNanos()
                    / elapsedNanos,
                SocketCounters.readCounters(process.pid())
                    .describeRates(startCounters, elapsedNanos / 1e9)));
  }

  private void measureCheckpoints(AdminClient admin, String period) {
    long startMillis = System.currentTimeMillis();
    Polling.sleepFor(duration);
    Latencies.Summary latencies = fetchLatencies(admin, startMillis);
    GetStatusResponse status = admin.getStatus();
    status.getEventsList().stream()
        .map(ClusterEvent::getMessage)
        .filter(message -> message.contains("recovering") || message.contains("is the leader"))
        .forEach(this::printNotice);
    printText(
        "%s: checkpoint milliseconds %s, generation %d, %d blobs%n"
            .formatted(
                period, latencies, status.getJobs(0).getGeneration(), status.getBlobCount()));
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
            .formatted(fetchLatencies(admin, killMillis - checkpointInterval.toMillis()).max()));
    leader.startProcess();
  }

  private Latencies.Summary fetchLatencies(AdminClient admin, long startMillis) {
    long endMillis = System.currentTimeMillis();
    waitForStatus(
        admin,
        status ->
            status.getJobsList().stream()
                .allMatch(job -> job.getLastCheckpoint().getDueAtMs() > endMillis));
    Latencies latencies = new Latencies();
    for (String name : listJobNames()) {
      CheckpointHistory history = new CheckpointHistory();
      history.addCheckpoints(admin.getHistory(name, 0));
      latencies.addAll(history.computeLatencies(startMillis, endMillis, checkpointInterval));
    }
    return latencies.computeSummary();
  }

  private static void waitForStatus(AdminClient admin, Predicate<GetStatusResponse> condition) {
    if (!Polling.waitUntil(STEP_TIMEOUT, POLL_INTERVAL, () -> condition.test(admin.getStatus()))) {
      throw new CommandException(
          "the cluster made no progress for " + STEP_TIMEOUT.toMinutes() + " minutes");
    }
  }
}
