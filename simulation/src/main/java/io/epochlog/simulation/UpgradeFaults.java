package io.epochlog.simulation;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.RaiseFeatureLevelRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.simulation.invariant.ActorsFollowTheFeatureLevel;
import io.epochlog.simulation.model.NodeReleases;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Upgrades a cluster of the previous release, and tries to finalize that at any time. */
final class UpgradeFaults {
  private final World world;
  private final Administrator admin;
  private final NodeReleases releases;
  private final List<SimulatedHost> hosts;
  private boolean ended;

  /** Installs the previous release, before any host has started. */
  UpgradeFaults(World world, SimulatedCluster cluster, Administrator admin) {
    this.world = world;
    this.admin = admin;
    releases = world.getReleases();
    hosts =
        ImmutableList.copyOf(
            Iterables.concat(cluster.coordinators, cluster.blobNodes, cluster.workers));

    hosts.forEach(host -> releases.installRelease(host.getName(), FeatureLevel.PREVIOUS));
    world.addObserver(new ActorsFollowTheFeatureLevel(world));
  }

  /** The fault is listed several times, so that most seeds have it. */
  List<Fault> listFaults() {
    return Collections.nCopies(
        4, new Fault("downgrade a node during a finalization", this::downgradeNode));
  }

  /** Upgrades the nodes in random order, and requests the finalization after each step. */
  void scheduleNextStep() {
    world
        .getCluster()
        .schedule(
            world.getDraws().drawMillis(50, 1000),
            () -> {
              if (!isFinalized()) {
                List<SimulatedHost> remaining =
                    hosts.stream()
                        .filter(host -> releases.isPreviousReleaseInstalled(host.getName()))
                        .toList();
                if (!remaining.isEmpty()) {
                  installRelease(world.getDraws().drawElement(remaining), FeatureLevel.LATEST);
                } else if (!ended && world.getDraws().drawChance(0.5)) {
                  world.getCluster().schedule(Duration.ofSeconds(2), downgradeNode());
                }
                requestFinalization();
                scheduleNextStep();
              }
            });
  }

  /** Upgrades the remaining nodes. */
  void endFaults() {
    ended = true;
    hosts.forEach(host -> installRelease(host, FeatureLevel.LATEST));
  }

  private Runnable downgradeNode() {
    SimulatedHost host = world.getDraws().drawElement(hosts);
    requestFinalization();
    // A coordinator of the previous release would exit at the command that has raised the level.
    if (!(host instanceof CoordinatorHost && isFinalized())) {
      installRelease(host, FeatureLevel.PREVIOUS);
    }
    return () -> installRelease(host, FeatureLevel.LATEST);
  }

  /** A host that another fault has stopped gets the release at its next start. */
  private void installRelease(SimulatedHost host, FeatureLevel maxLevel) {
    if (releases.installRelease(host.getName(), maxLevel) && !host.getProcess().isStopped()) {
      host.getProcess().close();
      host.startIfStopped();
    }
  }

  private void requestFinalization() {
    admin.sendRequest(
        Request.newBuilder()
            .setRaiseFeatureLevel(
                RaiseFeatureLevelRequest.newBuilder()
                    .setFeatureLevel(FeatureLevel.LATEST.getNumber())));
  }

  private boolean isFinalized() {
    return world.getMetadata().getFeatureLevel() == FeatureLevel.LATEST;
  }
}
