package io.epochlog.benchmarks.headroom;

import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.NodeConfig;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmarks/run-headroom nodes}, the load generator of one machine. */
@Command(
    name = "nodes",
    sortOptions = false,
    showDefaultValues = true,
    description = "Run lightweight nodes against a deployment's coordinators, until it is killed.")
final class NodesCommand implements Callable<Integer> {
  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "The output of 'cluster configure'. Lends blob-0's and worker-0's credentials.")
  Path deploymentDirectory = Path.of(".");

  @Parameters(index = "1", paramLabel = "HOST", description = "Where others reach this machine.")
  String host = "";

  @Option(names = "--listen-host", paramLabel = "HOST", description = "By default HOST.")
  String listenHost = "";

  @Option(names = "--base-port", paramLabel = "PORT", description = "The first blob node's port.")
  int basePort = 7_500;

  @Mixin LoadOptions load = new LoadOptions();

  @Override
  public Integer call() throws InterruptedException {
    LightNodes.startBlobNodes(
        readCredentials("blob-0"),
        load.blobNodeCount,
        host,
        listenHost.isEmpty() ? host : listenHost,
        basePort);
    LightNodes.startWorkers(readCredentials("worker-0"), host, load);
    Thread.currentThread().join();
    return ExitCode.OK;
  }

  private ClusterConfig readCredentials(String nodeId) {
    return NodeConfig.readFile(deploymentDirectory.resolve("nodes/" + nodeId + "/node.yaml"))
        .cluster();
  }
}
