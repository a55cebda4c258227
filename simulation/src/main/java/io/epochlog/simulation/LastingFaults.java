package io.epochlog.simulation;

import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNetwork.LinkConditions;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Degradations of hosts that last until {@link #endFaults}. */
final class LastingFaults {
  private final FakeCluster clock;
  private final Draws draws;
  private final List<Runnable> ends = new ArrayList<>();

  LastingFaults(World world) {
    clock = world.getCluster();
    draws = world.getDraws();
  }

  void addEnd(Runnable end) {
    ends.add(end);
  }

  /** Runs {@code step} after {@code delay}, unless the faults have ended. */
  void scheduleStep(Duration delay, Runnable step) {
    ends.add(clock.schedule(delay, step)::cancel);
  }

  void endFaults() {
    ends.forEach(Runnable::run);
    ends.clear();
  }

  void freezeHost(SimulatedHost host) {
    host.getProcess().freeze();
    ends.add(host.getProcess()::resume);
  }

  void repeatFreezes(SimulatedHost host, Duration frozenTime, Duration runningTime) {
    freezeHost(host);
    scheduleStep(frozenTime, host.getProcess()::resume);
    scheduleStep(frozenTime.plus(runningTime), () -> repeatFreezes(host, frozenTime, runningTime));
  }

  void degradeLink(SimulatedHost host, LinkConditions conditions) {
    clock.getNetwork().setConditions(host.getName(), conditions);
    ends.add(() -> clock.getNetwork().setConditions(host.getName(), LinkConditions.NONE));
  }

  void slowDisk(BlobHost node) {
    node.getDisk().setSyncDelay(Duration.ofMillis(300));
    node.getDisk().setMaxSyncMillis(200);
    ends.add(
        () -> {
          node.getDisk().setSyncDelay(Duration.ZERO);
          node.getDisk().setMaxSyncMillis(2);
        });
  }

  void cutOneWay(SimulatedHost host, List<? extends SimulatedHost> peers) {
    boolean outbound = draws.drawChance(0.5);
    for (SimulatedHost peer : peers) {
      ends.add(
          outbound
              ? clock.getNetwork().cutLink(host.getName(), peer.getName())
              : clock.getNetwork().cutLink(peer.getName(), host.getName()));
    }
  }
}
