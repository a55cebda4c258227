package io.epochlog.simulation;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.proto.Request;
import io.epochlog.simulation.model.ConsensusGroup;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The hosts of one simulation, in numbers that the seed determines. */
final class SimulatedCluster {
  final ConsensusGroup consensus;
  final List<CoordinatorHost> coordinators = new ArrayList<>();
  final List<BlobHost> blobNodes = new ArrayList<>();
  final List<WorkerHost> workers = new ArrayList<>();
  final List<EngineHost> engines = new ArrayList<>();
  final ClusterConfig config;
  private final NodeSettings settings;

  SimulatedCluster(World world) {
    this(world, NodeSettings.drawSettings(world.getDraws()), SimulatedCluster::drawDomains);
  }

  /** {@code domainDrawer} gives the failure domain of each blob node. */
  SimulatedCluster(World world, NodeSettings settings, Function<Draws, List<String>> domainDrawer) {
    this(world, settings, world.getDraws().drawElement(List.of(1, 3, 3, 3)), domainDrawer);
  }

  SimulatedCluster(
      World world,
      NodeSettings settings,
      int coordinatorCount,
      Function<Draws, List<String>> domainDrawer) {
    Draws draws = world.getDraws();
    this.settings = settings;
    List<String> coordinatorNames =
        IntStream.rangeClosed(1, coordinatorCount)
            .mapToObj(number -> "coordinator-" + number)
            .toList();
    config =
        new ClusterConfig(
            "simulation",
            coordinatorNames.stream()
                .map(name -> new CoordinatorAddress(new NodeId(name), formatAddress(name)))
                .toList(),
            null);
    world.getReleases().setCoordinatorIds(coordinatorNames);
    consensus = new ConsensusGroup(world, coordinatorCount);
    for (String name : coordinatorNames) {
      coordinators.add(
          new CoordinatorHost(world, createConfig(name, name), consensus, settings.coordinator()));
    }
    domainDrawer.apply(draws).forEach(domain -> addBlobNode(world, domain));
    int workerCount = draws.drawInt(1, 4);
    for (int number = 1; number <= workerCount; number++) {
      addWorker(world);
    }
  }

  List<SimulatedHost> getHosts() {
    return ImmutableList.copyOf(Iterables.concat(coordinators, blobNodes, workers, engines));
  }

  /** Adds a blob node, and does not start it. */
  BlobHost addBlobNode(World world, String failureDomain) {
    NodeConfig node = createConfig("blob-" + (blobNodes.size() + 1), failureDomain);
    blobNodes.add(new BlobHost(world, node, settings.blob()));
    return blobNodes.getLast();
  }

  /** Adds a worker, and does not start it. */
  void addWorker(World world) {
    workers.add(
        new WorkerHost(
            world, createConfig("worker-" + (workers.size() + 1), "workers"), settings.worker()));
  }

  /** Returns whether the blob nodes that match {@code isRemaining} can hold three replicas. */
  boolean hasReplicaDomains(Predicate<BlobHost> isRemaining) {
    return blobNodes.stream()
            .filter(isRemaining)
            .map(host -> host.config.failureDomain())
            .distinct()
            .count()
        >= BlobTable.REPLICA_COUNT;
  }

  /** Starts the outside engine that writes {@code job}. */
  void startEngine(World world, SimulatedJob job) {
    engines.add(
        new EngineHost(
            world, createConfig("engine-" + job.getName(), "engines"), settings.worker(), job));
    engines.getLast().startIfStopped();
  }

  private static List<String> drawDomains(Draws draws) {
    int blobNodeCount = draws.drawInt(3, 6);
    int domainCount = draws.drawInt(3, blobNodeCount);
    return IntStream.rangeClosed(1, blobNodeCount)
        .mapToObj(number -> "domain-" + number % domainCount)
        .toList();
  }

  private NodeConfig createConfig(String name, String failureDomain) {
    String address = formatAddress(name);
    return new NodeConfig(
        new NodeId(name), failureDomain, address, address, Path.of(name), null, config);
  }

  private static String formatAddress(String name) {
    return name + ":1";
  }

  /** Delays single calls on their way to any coordinator. */
  void setRequestDelay(Function<Request, Duration> delay) {
    coordinators.forEach(host -> host.setRequestDelay(delay));
  }
}
