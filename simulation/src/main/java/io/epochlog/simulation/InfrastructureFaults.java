package io.epochlog.simulation;

import io.epochlog.core.id.NodeId;
import io.epochlog.fake.FakeNetwork;
import io.epochlog.fake.FakeNode;
import io.epochlog.simulation.model.ConsensusMember;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedDisk;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults of processes, disks, the network and the consensus log. Durable bytes are destroyed on at
 * most two blob nodes of a simulation, so each blob keeps one of its three replicas.
 */
final class InfrastructureFaults {
  private record Link(String sender, String receiver) {}

  private static final Logger LOG = LoggerFactory.getLogger(InfrastructureFaults.class);

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final List<BlobHost> unreliableNodes;

  InfrastructureFaults(World world, SimulatedCluster cluster) {
    this.world = world;
    this.draws = world.getDraws();
    this.cluster = cluster;
    unreliableNodes =
        List.of(draws.drawElement(cluster.blobNodes), draws.drawElement(cluster.blobNodes));
  }

  List<Fault> listFaults() {
    List<Fault> faults = new ArrayList<>();
    addProcessFaults(faults, "worker", () -> draws.drawElement(cluster.workers));
    addProcessFaults(faults, "blob node", () -> draws.drawElement(cluster.blobNodes));
    addProcessFaults(faults, "coordinator", this::drawCoordinator);
    for (EngineHost engine : cluster.engines) {
      addProcessFaults(faults, "host of an engine", () -> engine);
      faults.add(Fault.createInstant("restart an engine", engine::restartRun));
    }
    Collections.addAll(
        faults,
        new Fault("stop a worker", this::stopWorker),
        new Fault("power loss of all hosts", this::cutAllPower),
        new Fault(
            "starve a worker's threads", () -> starveThreads(draws.drawElement(cluster.workers))),
        new Fault(
            "starve any host's threads",
            () -> starveThreads(draws.drawElement(cluster.getHosts()))),
        Fault.createInstant("move a wall clock", this::moveWallClock),
        new Fault("cut a link", this::cutLink),
        new Fault("degrade the network", this::degradeNetwork),
        new Fault("isolate a Raft member", this::isolateMember),
        Fault.createInstant("start an election", cluster.consensus::startElection),
        Fault.createInstant("take a snapshot", cluster.consensus::takeSnapshot),
        new Fault("wipe a disk", () -> replaceDisk(SimulatedDisk::wipeDisk)),
        new Fault("roll a disk back", this::rollBackDisk),
        Fault.createInstant(
            "corrupt a blob", () -> draws.drawElement(unreliableNodes).getDisk().corruptBlob()),
        new Fault("fill a disk", this::fillDisk),
        new Fault("fail a disk's syncs", this::failDisk),
        new Fault("slow a disk", this::slowDisk));
    return faults;
  }

  /** Sets the fault rates that last until {@link #endBackgroundFaults}. */
  void startBackgroundFaults() {
    world.getCluster().getNetwork().setFaults(drawNetworkFaults(0.03));
    cluster.consensus.setFaults(draws.drawMagnitude(2, 200), draws.drawProbability(0.05));
    world.getDisks().forEach(disk -> disk.setMaxSyncMillis(draws.drawMagnitude(1, 100)));
  }

  void endBackgroundFaults() {
    world.getCluster().getNetwork().setFaults(FakeNetwork.Faults.NONE);
    cluster.consensus.setFaults(2, 0);
    world.getDisks().forEach(disk -> disk.setMaxSyncMillis(2));
  }

  /** Stops or freezes, for good, at most one host of each role that the cluster can spare. */
  void retireHosts() {
    BlobHost blobNode = unreliableNodes.getFirst();
    retireIf(cluster.hasReplicaDomains(host -> !host.equals(blobNode)), blobNode);
    retireIf(cluster.workers.size() > 1, draws.drawElement(cluster.workers));
    retireIf(cluster.coordinators.size() > 1, drawCoordinator());
  }

  private void retireIf(boolean isSpare, SimulatedHost host) {
    if (isSpare && draws.drawChance(0.2)) {
      LOG.info("FAULT {} never returns", host.getName());
      if (draws.drawChance(0.5)) {
        host.losePower();
      } else {
        host.getProcess().freeze();
      }
    }
  }

  /** The loops run on, so a task of an old generation can outlast the start of the next one. */
  private Runnable starveThreads(SimulatedHost host) {
    FakeNode process = host.getProcess();
    process.setMaxTaskDelay(draws.drawMillis(100, 4000));
    return () -> process.setMaxTaskDelay(Duration.ofMillis(1));
  }

  private void moveWallClock() {
    Duration offset = Duration.ofMillis(draws.drawMagnitude(10, 2_000_000));
    draws
        .drawElement(cluster.getHosts())
        .getProcess()
        .setWallClockOffset(draws.drawChance(0.5) ? offset : offset.negated());
  }

  private void addProcessFaults(List<Fault> faults, String role, Supplier<SimulatedHost> target) {
    faults.add(new Fault("crash a " + role, () -> crashHost(target.get())));
    faults.add(new Fault("freeze a " + role, () -> freezeHost(target.get())));
    faults.add(new Fault("partition a " + role, () -> partitionHost(target.get())));
  }

  /** Mostly the leader, since a follower's failure changes little. */
  private SimulatedHost drawCoordinator() {
    Optional<NodeId> leader = cluster.consensus.findLeader().filter(_ -> draws.drawChance(0.7));
    return draws.drawElement(
        cluster.coordinators.stream()
            .filter(host -> leader.isEmpty() || leader.get().equals(host.config.nodeId()))
            .toList());
  }

  private Runnable crashHost(SimulatedHost host) {
    if (draws.drawChance(0.5)) {
      host.losePower();
    } else {
      host.getProcess().close();
    }
    return host::startIfStopped;
  }

  private static Runnable freezeHost(SimulatedHost host) {
    FakeNode process = host.getProcess();
    process.freeze();
    return process::resume;
  }

  private Runnable stopWorker() {
    WorkerHost host = draws.drawElement(cluster.workers);
    FakeNode process = host.getProcess();
    host.leaveCluster();
    return () -> {
      process.close();
      host.startIfStopped();
    };
  }

  private Runnable cutAllPower() {
    cluster.getHosts().forEach(SimulatedHost::losePower);
    return () -> cluster.getHosts().forEach(SimulatedHost::startIfStopped);
  }

  /** Cuts the host's links in one direction or in both. */
  private Runnable partitionHost(SimulatedHost host) {
    boolean cutsInbound = draws.drawChance(0.7);
    boolean cutsOutbound = !cutsInbound || draws.drawChance(0.7);
    List<Link> links = new ArrayList<>();
    for (SimulatedHost peer : cluster.getHosts()) {
      if (cutsInbound) {
        links.add(new Link(peer.getName(), host.getName()));
      }
      if (cutsOutbound) {
        links.add(new Link(host.getName(), peer.getName()));
      }
    }
    return cutLinks(links);
  }

  private Runnable cutLink() {
    String worker = draws.drawElement(cluster.workers).getName();
    String peer = draws.drawElement(cluster.getHosts()).getName();
    return cutLinks(
        List.of(draws.drawChance(0.5) ? new Link(worker, peer) : new Link(peer, worker)));
  }

  private Runnable cutLinks(List<Link> links) {
    FakeNetwork network = world.getCluster().getNetwork();
    List<Runnable> repairs =
        links.stream().map(link -> network.cutLink(link.sender(), link.receiver())).toList();
    return () -> repairs.forEach(Runnable::run);
  }

  private Runnable degradeNetwork() {
    FakeNetwork network = world.getCluster().getNetwork();
    network.setFaults(drawNetworkFaults(0.4));
    return () -> network.setFaults(drawNetworkFaults(0.03));
  }

  private FakeNetwork.Faults drawNetworkFaults(double maxProbability) {
    return new FakeNetwork.Faults(
        draws.drawProbability(maxProbability),
        draws.drawProbability(Math.min(1, 4 * maxProbability)),
        draws.drawProbability(Math.min(1, 4 * maxProbability)),
        draws.drawMillis(20, (int) Simulation.MAX_MESSAGE_DELAY.toMillis()));
  }

  private Runnable isolateMember() {
    ConsensusMember member = draws.drawElement(cluster.consensus.getMembers());
    member.setIsolated(true);
    return () -> member.setIsolated(false);
  }

  private Runnable replaceDisk(Consumer<SimulatedDisk> replacement) {
    BlobHost host = draws.drawElement(unreliableNodes);
    host.losePower();
    replacement.accept(host.getDisk());
    return host::startIfStopped;
  }

  private Runnable rollBackDisk() {
    unreliableNodes.forEach(host -> host.getDisk().takeBackup());
    return () -> replaceDisk(SimulatedDisk::restoreBackup).run();
  }

  private Runnable fillDisk() {
    SimulatedDisk disk = draws.drawElement(cluster.blobNodes).getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + draws.drawMagnitude(1, 20_000));
    return () -> disk.setCapacityBytes(SimulatedDisk.LARGE_CAPACITY_BYTES);
  }

  private Runnable failDisk() {
    SimulatedDisk disk = draws.drawElement(cluster.blobNodes).getDisk();
    disk.setFailing(true);
    return () -> disk.setFailing(false);
  }

  private Runnable slowDisk() {
    SimulatedDisk disk = draws.drawElement(cluster.blobNodes).getDisk();
    disk.setMaxSyncMillis(3000);
    return () -> disk.setMaxSyncMillis(2);
  }
}
