package io.epochlog.simulation.raft;

import io.epochlog.fake.FakeCluster;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.List;

/** One seed: faults that test the voting rules, a recovery, and then one lasting degradation. */
public final class RaftSimulation {

  /** Longer than the backoff of a member that was flapping. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(25);

  private static final Duration RESTART_DURATION = Duration.ofSeconds(4);
  private static final Duration MAX_COMMIT_AGE = Duration.ofMillis(500);

  private final RaftGroupModel group;

  private RaftSimulation(World world) {
    group = new RaftGroupModel(world, world.getDraws().drawElement(List.of(3, 3, 5)));
  }

  /** Runs the seed of {@code world}, which records any violation. */
  public static void runSeed(World world) {
    new RaftSimulation(world).runPhases();
  }

  /** Requires that a leader with {@code lossFraction} of packet loss is replaced in time. */
  public static void runLossyLeader(World world, double lossFraction) {
    new RaftSimulation(world).startHealthyGroup().checkLossyLeader(lossFraction);
  }

  /** Requires that a leader whose link drops only large packets is replaced in time. */
  public static void runLeaderThatDropsLargePackets(World world) {
    new RaftSimulation(world).startHealthyGroup().checkLeaderThatDropsLargePackets();
  }

  /** Requires that the leader stays if every link drops large packets. */
  public static void runGroupThatDropsLargePackets(World world) {
    new RaftSimulation(world).startHealthyGroup().checkGroupThatDropsLargePackets();
  }

  /** Requires that a new leader stays while it holds the workers' first heartbeats. */
  public static void runSuccessorWithSlowConfirmation(World world) {
    new RaftSimulation(world).startHealthyGroup().checkSuccessorWithSlowConfirmation();
  }

  /** Requires that a new leader stays while its own load delays every request. */
  public static void runOverloadedSuccessor(World world) {
    new RaftSimulation(world).startHealthyGroup().checkOverloadedSuccessor();
  }

  /** Requires that a bare majority commits again after one of its members has crashed. */
  public static void runCrashInBareMajority(World world) {
    RaftSimulation simulation = new RaftSimulation(world);
    List<RaftHost> hosts = simulation.group.hosts;
    hosts.forEach(RaftHost::startIfStopped);
    simulation.requireCommitsAfter(RESTART_DURATION, "the start");
    simulation.stopMinority();
    simulation.requireCommitsAfter(RESTART_DURATION, "the loss of a minority");
    hosts.getFirst().getProcess().node.losePower();
    hosts.getFirst().startIfStopped();
    simulation.requireCommitsAfter(SETTLING_DURATION, "a crash in a bare majority");
  }

  private DegradedLeadership startHealthyGroup() {
    DegradedLeadership degradation = new DegradedLeadership(group);
    group.hosts.forEach(RaftHost::startIfStopped);
    requireCommitsAfter(SETTLING_DURATION, "the start");
    return degradation;
  }

  private void runPhases() {
    group.hosts.forEach(RaftHost::startIfStopped);
    requireCommitsAfter(Duration.ofSeconds(2), "the start");
    if (group.hosts.size() == 3) {
      new RestartRaces(group).restartTwiceAfterDeparture();
    } else {
      new RestartRaces(group).restartDuringElection();
    }
    new VotingFaults(group).injectFaults();
    DegradedLeadership degradation = new DegradedLeadership(group);
    requireCommitsAfter(
        SETTLING_DURATION.plus(group.world.getDraws().drawMillis(1, 5000)), "the faults");
    if (group.world.getDraws().drawChance(0.1)) {
      restartBareMajority();
    } else {
      degradation.checkOneFault();
    }
  }

  private void stopMinority() {
    group.hosts.stream()
        .skip(group.getMajorityCount())
        .forEach(host -> host.getProcess().node.losePower());
  }

  private void restartBareMajority() {
    stopMinority();
    for (RaftHost host : group.hosts.subList(0, group.getMajorityCount())) {
      host.getProcess().leaveGroup();
      group.world.getCluster().runUntil(host.getProcess()::isStopped, RESTART_DURATION);
      host.startIfStopped();
      requireCommitsAfter(RESTART_DURATION, "the clean restart of " + host.id);
    }
  }

  private void requireCommitsAfter(Duration duration, String event) {
    FakeCluster cluster = group.world.getCluster();
    cluster.runUntil(() -> group.world.getViolation() != null, duration);
    if (cluster.getNanoTime() - group.getLastCommitNanos() > MAX_COMMIT_AGE.toNanos()) {
      group.world.recordViolation(
          "GroupRecovers: no commit %d ms after %s".formatted(duration.toMillis(), event));
    }
  }
}
