package io.epochlog.simulation;

import io.epochlog.simulation.model.ConsensusMember;
import io.epochlog.simulation.model.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Faults that send the clients of the current leader to a deposed one. */
final class StaleAnswerFaults {

  private final World world;
  private final SimulatedCluster cluster;
  private final List<String> unawareNames = new ArrayList<>();

  StaleAnswerFaults(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /** Each fault is listed several times, so that most seeds have both. */
  List<Fault> listFaults() {
    List<Fault> faults = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      faults.add(new Fault("depose the leader without its knowledge", this::deposeLeader));
      faults.add(new Fault("reset the connections to the majority", this::resetConnections));
    }
    return faults;
  }

  /** Cuts the leader from its group, and not from its clients. It believes that it still leads. */
  Runnable deposeLeader() {
    Optional<ConsensusMember> leader =
        cluster.consensus.getMembers().stream()
            .filter(member -> cluster.consensus.findLeader().equals(Optional.of(member.getId())))
            .findFirst();
    if (leader.isEmpty()) {
      return () -> {};
    }
    ConsensusMember member = leader.get();
    unawareNames.add(member.getId().value());
    member.setStepDownHeld(true);
    member.setIsolated(true);
    cluster.consensus.startElection();
    Runnable endReset = findHost(member).resetConnections();
    // The reset sends the clients to the successor.
    world.getCluster().schedule(world.getDraws().drawMillis(200, 600), endReset);
    return () -> {
      unawareNames.remove(member.getId().value());
      member.setIsolated(false);
      member.setStepDownHeld(false);
    };
  }

  /** Leaves the clients only the leaders that do not know that they are deposed. */
  Runnable resetConnections() {
    List<Runnable> ends =
        cluster.coordinators.stream()
            .filter(host -> !unawareNames.contains(host.getName()))
            .map(CoordinatorHost::resetConnections)
            .toList();
    return () -> ends.forEach(Runnable::run);
  }

  private CoordinatorHost findHost(ConsensusMember member) {
    return cluster.coordinators.stream()
        .filter(host -> host.config.nodeId().equals(member.getId()))
        .findFirst()
        .orElseThrow();
  }
}
