package io.epochlog.system.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.Closer;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.tls.Role;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Real node processes with TLS behind a {@link FaultProxy}, PostgreSQL, and a recorded job. */
final class FaultCluster implements AutoCloseable {

  private final Closer closer = Closer.create();
  private final ProxiedCluster proxied;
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
    try {
      temporary = new TemporaryCluster(parentDirectory, "epochlog-faults-", System.err::println);
      closer.register(temporary::close);
      postgres =
          PostgresServer.startNew(
              "max_wal_size = 256MB", "work_mem = 256MB", "max_connections = 400");
      closer.register(postgres::close);
      ImmutableMap<Role, Integer> nodeCounts =
          ImmutableMap.of(Role.COORDINATOR, coordinatorCount, Role.BLOB, 5, Role.WORKER, 3);
      LocalClusterOptions options = new LocalClusterOptions();
      // The second compiler would spend its time on processes that are soon killed.
      nodeCounts.keySet().forEach(role -> options.addJvmOptions(role, "-XX:TieredStopAtLevel=1"));
      proxied = ProxiedCluster.startCluster(temporary, nodeCounts, basePort, options);
      cluster = proxied.cluster();
      proxy = proxied.proxy();
      closer.register(proxy::close);
      proxy.addDestination(postgres.getPort(), FaultProxy.SINK);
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
    return proxied.getControl(node);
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
}
