package io.epochlog.system.faults;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.Closer;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.tls.Role;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Real node processes with TLS behind a {@link FaultProxy}, PostgreSQL, and a recorded job. */
final class FaultCluster implements AutoCloseable {
  private final ImmutableMap<Role, Integer> nodeCounts;
  private final Closer closer = Closer.create();
  private final Map<String, FaultControl> controls = new HashMap<>();
  private final Workload workload;
  private final TemporaryCluster temporary;
  private final FaultProxy proxy;
  private final PostgresServer postgres;
  private final LocalCluster cluster;
  private final RecordedJob job;

  /** Starts three coordinators and the default workload, on free ports. */
  FaultCluster() throws Exception {
    this(null, 3, null, new Workload());
  }

  FaultCluster(
      @Nullable Path parentDirectory,
      int coordinatorCount,
      @Nullable Integer basePort,
      Workload workload)
      throws Exception {
    this.workload = workload;
    nodeCounts = ImmutableMap.of(Role.COORDINATOR, coordinatorCount, Role.BLOB, 5, Role.WORKER, 3);
    try {
      temporary = new TemporaryCluster(parentDirectory, "epochlog-faults-", System.err::println);
      closer.register(temporary::close);
      postgres =
          PostgresServer.startNew(
              "max_wal_size = 256MB", "work_mem = 256MB", "max_connections = 400");
      closer.register(postgres::close);
      List<String> nodeIds = new ArrayList<>();
      nodeCounts.forEach(
          (role, count) ->
              IntStream.range(0, count).forEach(i -> nodeIds.add(role.getName() + "-" + i)));
      proxy = new FaultProxy(nodeIds);
      closer.register(proxy::close);
      proxy.addDestination(postgres.getPort(), FaultProxy.SINK);
      cluster =
          startCluster(
              nodeIds, basePort != null ? basePort : LocalPorts.findFreeRange(2 * nodeIds.size()));
      job =
          new RecordedJob(
              cluster.getClientConfigFile(),
              workload,
              getNodes(Role.BLOB).stream().map(LocalNode::getDataDirectory).toList(),
              temporary.getDirectory());
      closer.register(job::close);
      job.getSource().getServerPorts().forEach(port -> proxy.addDestination(port, "source"));
      job.startJob(new SinkShards(List.of(postgres.getUrl()), PostgresServer.USER));
    } catch (Exception | AssertionError e) {
      closer.close();
      throw e;
    }
  }

  JobControl getJob() {
    return job.getControl();
  }

  ClusterConfig readClientConfig() {
    return cluster.readClientConfig();
  }

  Workload getWorkload() {
    return workload;
  }

  FaultProxy getProxy() {
    return proxy;
  }

  PostgresServer getPostgres() {
    return postgres;
  }

  List<LocalNode> getNodes() {
    return cluster.getNodes();
  }

  List<LocalNode> getNodes(Role role) {
    return cluster.getNodes(role);
  }

  LocalNode getLeader() {
    return cluster.getNode(getJob().admin().getStatus().getLeader());
  }

  FaultControl getControl(LocalNode node) {
    return requireNonNull(controls.get(node.getId().value()));
  }

  /** Starts stopped nodes at the same time. */
  void startNodes(List<LocalNode> nodes) throws InterruptedException, ExecutionException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<LocalNode>> starts = new ArrayList<>();
      for (LocalNode node : nodes) {
        starts.add(
            executor.submit(
                () -> {
                  node.startProcess();
                  return node;
                }));
      }
      for (Future<LocalNode> start : starts) {
        start.get();
      }
    }
  }

  /** Holds back all traffic between {@code node} and the other nodes and the sink. */
  FaultProxy.Removal isolateNode(LocalNode node) {
    String id = node.getId().value();
    return proxy.blockTraffic(route -> route.from().equals(id) || route.to().equals(id));
  }

  /** Checks the history. Unless this or {@link #markSucceeded} succeeds, the logs are kept. */
  void finishAndCheck() throws Exception {
    job.finishAndCheck();
    for (LocalNode node : getNodes()) {
      if (Files.readString(node.getLogFile(), ISO_8859_1).contains("Uncaught exception")) {
        throw new AssertionError("an uncaught exception is in " + node.getLogFile());
      }
    }
    markSucceeded();
  }

  void markSucceeded() {
    temporary.markSucceeded();
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private LocalCluster startCluster(List<String> nodeIds, int basePort) throws IOException {
    Path directory = temporary.getDirectory();
    LocalClusterOptions options =
        new LocalClusterOptions()
            .setBasePort(basePort)
            .setEnvironmentVariable(
                "LD_PRELOAD", FaultControl.compileLibrary(directory).toString());
    nodeCounts.forEach(
        (role, count) ->
            options
                .setNodeCount(role, count)
                // The second compiler would spend its time on processes that are soon killed.
                .addJvmOptions(role, "-Djava.net.preferIPv4Stack=true", "-XX:TieredStopAtLevel=1"));
    for (int index = 0; index < nodeIds.size(); index++) {
      FaultControl control = new FaultControl(directory.resolve("cluster/" + nodeIds.get(index)));
      control.setValue(FaultControl.Setting.SOURCE_INDEX, index);
      control.setValue(FaultControl.Setting.PROXY_PORT, proxy.getPort());
      controls.put(nodeIds.get(index), control);
      proxy.addDestination(basePort + 2 * index, nodeIds.get(index));
    }
    LocalCluster started = temporary.startCluster(options);
    for (LocalNode node : started.getNodes()) {
      int port = basePort + 2 * nodeIds.indexOf(node.getId().value());
      verify(node.readConfig().listenAddress().endsWith(":" + port), "port of %s", node.getId());
    }
    return started;
  }
}
