package io.epochlog.simulation.raft;

import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNetwork;
import io.epochlog.simulation.model.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts, disk rollbacks and partitions in quick succession. At most a minority of the members
 * has lost state at a time. Each seed enables a random subset of the kinds.
 */
final class VotingFaults {
  private static final Logger LOG = LoggerFactory.getLogger(VotingFaults.class);
  private static final int MAX_MESSAGE_DELAY_MILLIS = 6000;

  private enum Kind {
    CRASH,
    CLEAN_STOP,
    FREEZE,
    ISOLATION,
    CUT_LINKS,
    SLOW_DISK,
    ELECTION,
    DELAYED_MESSAGES
  }

  private final RaftGroupModel group;
  private final FakeCluster cluster;
  private final FakeNetwork network;
  private final Draws draws;
  private final List<Kind> kinds = new ArrayList<>(List.of(Kind.CRASH));
  private final Set<Runnable> faultEnds = new LinkedHashSet<>();

  /** Most races need several boots of one member. */
  private final RaftHost unreliableHost;

  private final double rollbackProbability;

  VotingFaults(RaftGroupModel group) {
    this.group = group;
    cluster = group.world.getCluster();
    network = cluster.getNetwork();
    draws = group.world.getDraws();
    Stream.of(Kind.values()).filter(_ -> draws.drawChance(0.6)).forEach(kinds::add);
    unreliableHost = draws.drawElement(group.hosts);
    rollbackProbability = draws.drawElement(List.of(0.2, 0.5, 0.9));
  }

  /** Returns once every fault has ended and every delayed message has arrived. */
  void injectFaults() {
    double delayProbability = kinds.remove(Kind.DELAYED_MESSAGES) ? 0.5 : 0;
    network.setFaults(
        new FakeNetwork.Faults(
            draws.drawProbability(0.1),
            draws.drawProbability(0.5),
            draws.drawProbability(0.1),
            Duration.ofMillis(MAX_MESSAGE_DELAY_MILLIS)));
    network.setInterceptor(message -> drawDelay(message, delayProbability));
    int maxGapMillis = draws.drawMagnitude(300, 2000);
    for (int count = draws.drawInt(30, 100); count > 0; count--) {
      startFault(draws.drawElement(kinds));
      cluster.runUntil(
          () -> group.world.getViolation() != null,
          Duration.ofMillis(draws.drawInt(0, maxGapMillis)));
    }
    List.copyOf(faultEnds).forEach(this::endFault);
    network.setFaults(FakeNetwork.Faults.NONE);
    network.setInterceptor(_ -> Duration.ZERO);
    cluster.runUntil(() -> false, Duration.ofMillis(2L * MAX_MESSAGE_DELAY_MILLIS));
  }

  /** Delays the messages that a restart must not overtake: departures and granted votes. */
  private Duration drawDelay(FakeNetwork.Message message, double probability) {
    int maxMillis =
        switch (message.request().getRaft().getKind()) {
          case LEAVE_GROUP -> MAX_MESSAGE_DELAY_MILLIS;
          case REQUEST_VOTE -> 1500;
          default -> 0;
        };
    return maxMillis > 0 && draws.drawChance(probability)
        ? Duration.ofMillis(draws.drawInt(0, maxMillis))
        : Duration.ZERO;
  }

  private void startFault(Kind kind) {
    boolean restarts = kind == Kind.CRASH || kind == Kind.CLEAN_STOP;
    RaftHost likelyHost = restarts ? unreliableHost : group.getLeader();
    RaftHost host =
        draws.drawChance(restarts ? 0.85 : 0.3) ? likelyHost : draws.drawElement(group.hosts);
    Duration duration = restarts ? draws.drawMillis(5, 500) : draws.drawMillis(1000, 10_000);
    LOG.info("FAULT {} of {}, for {} ms", kind, host.id, duration.toMillis());
    Runnable end = applyFault(kind, host);
    faultEnds.add(end);
    cluster.schedule(duration, () -> endFault(end));
  }

  private void endFault(Runnable end) {
    if (faultEnds.remove(end)) {
      end.run();
    }
  }

  private Runnable applyFault(Kind kind, RaftHost host) {
    MemberProcess process = host.getProcess();
    switch (kind) {
      case CRASH -> process.node.losePower();
      case CLEAN_STOP -> process.leaveGroup();
      case FREEZE -> {
        process.node.freeze();
        return process.node::resume;
      }
      case SLOW_DISK -> {
        host.writeDelay = draws.drawMillis(20, 1500);
        return () -> host.writeDelay = RaftHost.HEALTHY_WRITE_DELAY;
      }
      case ELECTION -> {
        process.startElection();
        return host::takeBackup;
      }
      default -> {
        return cutLinks(host, kind == Kind.ISOLATION ? 1 : 0.3);
      }
    }
    return () -> restartProcess(process);
  }

  private void restartProcess(MemberProcess process) {
    RaftHost host = process.host;
    process.node.close();
    host.takeBackup();
    long otherLossCount =
        group.hosts.stream().filter(other -> !other.equals(host) && other.isRolledBack()).count();
    if (otherLossCount + 1 < group.getMajorityCount() && draws.drawChance(rollbackProbability)) {
      LOG.info("FAULT the disk of {} is rolled back", host.id);
      host.restoreBackup(draws);
    }
    host.startIfStopped();
  }

  private Runnable cutLinks(RaftHost host, double probability) {
    List<Runnable> repairs = new ArrayList<>();
    for (RaftHost peer : group.hosts) {
      if (draws.drawChance(probability)) {
        repairs.add(network.cutLink(host.id.value(), peer.id.value()));
      }
      if (draws.drawChance(probability)) {
        repairs.add(network.cutLink(peer.id.value(), host.id.value()));
      }
    }
    return () -> repairs.forEach(Runnable::run);
  }
}
