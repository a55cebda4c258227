package io.epochlog.simulation;

import io.epochlog.core.id.NodeId;
import io.epochlog.simulation.invariant.OverloadCausesNoVerdict;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.World;
import java.time.Duration;

/**
 * The scenario for coordinators with too little CPU time. Each message costs so much that a
 * <em>round</em>, one message from every node, takes up to twice the worker timeout, and the leader
 * fails or loses a spurious election.
 */
final class LeaderOverload implements WorkerFaults.Script {
  /** From this many workers on, a leader uses the periods of a large cluster. */
  static final int LARGE_WORKER_COUNT = 32;

  /** A pass has up to four rounds, and a takeover's checkpoint needs about six passes. */
  private static final int OVERLOAD_ROUND_COUNT = 30;

  /** The worker timeout is 12 passes, and a new plan needs a few more. */
  private static final int DETECTION_ROUND_COUNT = 80;

  private static final Duration SETTLING_DURATION = Duration.ofSeconds(15);

  /** A real leader resigns after an election timeout and one tick without a majority. */
  private static final int MAX_STEP_DOWN_MILLIS = 700;

  private static final int ROW_BYTES = 20;
  private static final long MAX_SETTLED_CHECKPOINT_MILLIS = 1_000;

  private final boolean hasSpuriousElection;

  LeaderOverload(boolean hasSpuriousElection) {
    this.hasSpuriousElection = hasSpuriousElection;
  }

  @Override
  public void runFault(SimulatedCluster cluster, LastingFaults faults, SteadyLoad load) {
    World world = cluster.workers.getFirst().world;
    Draws draws = world.getDraws();
    OverloadCausesNoVerdict invariant = new OverloadCausesNoVerdict(world);
    world.addObserver(invariant);
    Duration roundTime = draws.drawMillis(200, 2400);
    Duration overloadDuration = roundTime.multipliedBy(OVERLOAD_ROUND_COUNT);
    Duration messageTime = roundTime.dividedBy(cluster.workers.size() + cluster.blobNodes.size());
    Runnable limitCpuTime = () -> setMessageTime(cluster, messageTime);

    load.awaitEachStatus();
    world.getJobs().getFirst().getSource().setFixedPaddingBytes(ROW_BYTES);
    limitCpuTime.run();
    faults.scheduleStep(
        draws.drawMillis(1, 5000),
        hasSpuriousElection
            ? () -> cluster.consensus.startElection(MAX_STEP_DOWN_MILLIS)
            : () -> failLeader(cluster, faults, draws, limitCpuTime));
    SteadyLoad.Period overloaded = load.runFor(overloadDuration);
    require(
        world,
        "OverloadedLeaderCompletesCheckpoints",
        overloaded.maxCheckpointMillis() < overloadDuration.toMillis(),
        overloaded);
    setMessageTime(cluster, Duration.ZERO);
    load.runFor(SETTLING_DURATION);
    SteadyLoad.Period settled = load.runFor(Duration.ofSeconds(3));
    require(
        world,
        "OverloadEndsWithItsCause",
        settled.maxCheckpointMillis() <= MAX_SETTLED_CHECKPOINT_MILLIS,
        settled);

    invariant.disableChecks();
    limitCpuTime.run();
    WorkerHost worker = cluster.workers.getFirst();
    faults.freezeHost(worker);
    SteadyLoad.Period failed =
        load.runUntil(
            () -> !load.hasWriters(worker.getName()),
            roundTime.multipliedBy(DETECTION_ROUND_COUNT));
    require(world, "OverloadedLeaderDetectsFailures", !load.hasWriters(worker.getName()), failed);
    setMessageTime(cluster, Duration.ZERO);
  }

  /** A leader without peers restarts. */
  static void failLeader(
      SimulatedCluster cluster, LastingFaults faults, Draws draws, Runnable limitCpuTime) {
    NodeId leaderId = cluster.consensus.findLeader().orElseThrow();
    CoordinatorHost leader =
        cluster.coordinators.stream()
            .filter(host -> host.config.nodeId().equals(leaderId))
            .findFirst()
            .orElseThrow();
    if (cluster.coordinators.size() > 1 && draws.drawChance(0.5)) {
      faults.freezeHost(leader);
    } else {
      leader.getProcess().close();
      leader.startIfStopped();
      limitCpuTime.run();
    }
  }

  private static void setMessageTime(SimulatedCluster cluster, Duration messageTime) {
    cluster.coordinators.forEach(host -> host.getProcess().setServerMessageTime(messageTime));
  }

  private static void require(
      World world, String name, boolean condition, SteadyLoad.Period period) {
    if (!condition) {
      world.recordViolation(name + ": " + period);
    }
  }
}
