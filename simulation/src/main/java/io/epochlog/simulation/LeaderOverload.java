package io.epochlog.simulation;

import io.epochlog.simulation.invariant.OverloadCausesNoVerdict;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.World;
import java.time.Duration;

/**
 * The scenario for coordinators with too little CPU time. Each message costs so much that one
 * message from every node takes up to twice the worker timeout, and the leadership changes.
 */
final class LeaderOverload implements WorkerFaults.Script {
  /** From this many workers on, a leader uses the periods of a large cluster. */
  static final int LARGE_WORKER_COUNT = 32;

  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(30);
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(15);
  private static final Duration DETECTION_TIMEOUT = Duration.ofMinutes(2);
  private static final long MAX_SETTLED_CHECKPOINT_MILLIS = 1_000;

  @Override
  public void runFault(SimulatedCluster cluster, LastingFaults faults, SteadyLoad load) {
    World world = cluster.workers.getFirst().world;
    Draws draws = world.getDraws();
    OverloadCausesNoVerdict invariant = new OverloadCausesNoVerdict(world);
    world.addObserver(invariant);
    Duration messageTime =
        draws.drawMillis(200, 2400).dividedBy(cluster.workers.size() + cluster.blobNodes.size());
    Runnable limitCpuTime = () -> setMessageTime(cluster, messageTime);

    load.awaitEachStatus();
    limitCpuTime.run();
    faults.scheduleStep(draws.drawMillis(1, 5000), cluster.consensus::startElection);
    SteadyLoad.Period overloaded = load.runFor(OVERLOAD_DURATION);
    require(
        world,
        "OverloadedLeaderCompletesCheckpoints",
        overloaded.maxCheckpointMillis() < OVERLOAD_DURATION.toMillis(),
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
        load.runUntil(() -> !load.hasWriters(worker.getName()), DETECTION_TIMEOUT);
    require(world, "OverloadedLeaderDetectsFailures", !load.hasWriters(worker.getName()), failed);
    setMessageTime(cluster, Duration.ZERO);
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
