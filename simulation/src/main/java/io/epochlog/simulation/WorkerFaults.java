package io.epochlog.simulation;

import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.fake.FakeNetwork.LinkConditions;
import io.epochlog.simulation.invariant.FaultsDelayNoOtherGroup;
import io.epochlog.simulation.invariant.FaultsRestartNoOtherGroup;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import io.epochlog.worker.source.SourceOptions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scenario for degraded workers. One lasting fault strikes a job with a steady load and
 * production timeouts, which is held to the bounds of docs/node-health.md.
 */
final class WorkerFaults {

  /** Applies a fault to a healthy cluster, and measures the load. */
  interface Script {
    void runFault(SimulatedCluster cluster, LastingFaults faults, SteadyLoad load);
  }

  private enum Kind {
    KILLED,
    FROZEN,
    CRASHING,
    THROTTLED,
    DELAYED,
    LOSSY,
    STARVED,
    SLOW_PROCESSOR,
    FLAPPING,
    CUT_FROM_BLOB_NODES,
    CUT_FROM_COORDINATORS,
    SOURCE_FAILS,
    SINK_FAILS,
    EVERY_DISK_SLOW,
    EVERY_WORKER_DELAYED,
    HOT_SPLIT_AND_PAUSES,
    SINK_OUTAGE
  }

  private static final Logger LOG = LoggerFactory.getLogger(WorkerFaults.class);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(2);
  private static final long MAX_CHECKPOINT_MILLIS = 3_000;
  private static final long MAX_FAILOVER_MILLIS = 1_500;
  private static final long MAX_SAVE_DELAY_MILLIS = 4_000;

  /** The healthy maximum of a few small checkpoints is too low a base by itself. */
  private static final long SETTLED_MARGIN_MILLIS = 25;

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final LastingFaults faults;
  private final Kind kind;
  private final boolean hasShortage;
  private @Nullable FaultsDelayNoOtherGroup delays;

  /** Consecutive seeds have consecutive kinds of fault. */
  WorkerFaults(
      long seed, boolean hasShortage, World world, SimulatedCluster cluster, Administrator admin) {
    this.world = world;
    this.cluster = cluster;
    this.admin = admin;
    draws = world.getDraws();
    faults = new LastingFaults(world);
    this.hasShortage = hasShortage;
    kind = hasShortage ? Kind.CRASHING : getKind(seed);
  }

  static LongStream streamSlowProcessorSeeds() {
    return LongStream.iterate(
        List.of(Kind.values()).indexOf(Kind.SLOW_PROCESSOR), seed -> seed + getKindCount());
  }

  static int getKindCount() {
    return Kind.values().length;
  }

  private static Kind getKind(long seed) {
    return Kind.values()[Math.floorMod(seed, Kind.values().length)];
  }

  /** Sizes are about a thirtieth of production's, as the load of each worker is. */
  static SimulatedCluster createCluster(World world, boolean hasShortage) {
    BufferOptions buffers =
        new BufferOptions(
            8 << 10,
            1,
            1 << 20,
            BufferOptions.DEFAULT.workingBytes(),
            world.getDraws().drawMagnitude(4 << 10, 64 << 10),
            2 << 20,
            10_000);
    SimulatedCluster cluster =
        new SimulatedCluster(
            world,
            NodeSettings.createWithProductionTimeouts(
                SourceOptions.DEFAULT, buffers, 32 << 10, ReaderOptions.DEFAULT),
            _ -> IntStream.range(0, 6).mapToObj(index -> "zone-" + index % 3).toList());
    int workerCount = hasShortage ? 2 : world.getDraws().drawElement(List.of(2, 3, 6));
    if (hasShortage && cluster.workers.size() > workerCount) {
      // Further healthy workers would take the load, and the excluded one would not be needed.
      cluster.workers.subList(workerCount, cluster.workers.size()).clear();
    }
    while (cluster.workers.size() < workerCount) {
      cluster.addWorker(world);
    }
    return cluster;
  }

  /** Submits the job, runs the fault and the checks, and verifies the output. */
  void runScenario(RecoveryCheck recovery) {
    submitJob(recovery);
    if (hasShortage) {
      runShortage();
    } else {
      runFault();
    }
    recovery.checkRecovery(false);
  }

  /** Like {@link #runScenario}, with {@code script} in place of the seed's fault. */
  void runScript(RecoveryCheck recovery, Script script) {
    submitJob(recovery);
    SteadyLoad load = new SteadyLoad(world, admin, /* hasHotSplit= */ false);
    load.runFor(SETTLING_TIME);
    script.runFault(cluster, faults, load);
    faults.endFaults();
    recovery.checkRecovery(false);
  }

  private void submitJob(RecoveryCheck recovery) {
    SteadyLoad.submitJob(world, admin, cluster.workers.size());
    recovery.waitUntil(
        "JobsAreAccepted", () -> world.getMetadata().getLogs().isEmpty() ? "no job" : "");
  }

  private void runFault() {
    SteadyLoad load = new SteadyLoad(world, admin, kind == Kind.HOT_SPLIT_AND_PAUSES);
    load.runFor(SETTLING_TIME);
    SteadyLoad.Period healthy = load.runFor(SETTLING_TIME);
    requireNoAlarm(healthy);
    LogState log = world.getJobs().getFirst().getLog();
    PlanState plan =
        kind == Kind.SINK_FAILS ? log.getSinks().iterator().next().getReaders() : log.getWriters();
    String nodeId = draws.drawElement(plan.getPlan().getGroupsList()).getWorker().getNodeId();
    WorkerHost worker =
        cluster.workers.stream()
            .filter(host -> host.getName().equals(nodeId))
            .findFirst()
            .orElseThrow();
    LOG.info("FAULT {} of {}", kind, nodeId);
    FaultsRestartNoOtherGroup restarts = new FaultsRestartNoOtherGroup(world);
    world.addObserver(restarts);
    restarts.protectGroups(log, nodeId);
    if (world.findMaxBarrierWait().isPresent() && kind.compareTo(Kind.EVERY_DISK_SLOW) < 0) {
      delays = new FaultsDelayNoOtherGroup(world, nodeId, admin::getWallTimeMillis);
      world.addObserver(delays);
    }
    startFault(worker);
    if (kind.compareTo(Kind.EVERY_DISK_SLOW) >= 0) {
      requireNoAlarm(load.runFor(Duration.ofSeconds(40)));
      faults.endFaults();
      requireNoAlarm(load.runFor(SETTLING_TIME));
    } else {
      checkFault(load, healthy, nodeId);
      LOG.info("END OF FAULT");
      faults.endFaults();
      SteadyLoad.Period repaired = load.runUntil(() -> load.isInUse(nodeId), RETURN_TIMEOUT);
      require("RepairedWorkerReturns", load.isInUse(nodeId), repaired);
      require("ReturnNeedsNoRollback", repaired.rollbackCount() == 0, repaired);
    }
    restarts.releaseGroups();
    stopDelayChecks();
  }

  /** Starts the longest probation, and returns its first seconds. */
  static SteadyLoad.Period crashTwice(WorkerHost worker, SteadyLoad load) {
    for (int crash = 0; crash < 2; crash++) {
      load.runFor(SETTLING_TIME.multipliedBy(2));
      worker.getProcess().close();
      load.runFor(Duration.ofSeconds(2));
      worker.startIfStopped();
    }
    return load.runFor(SETTLING_TIME);
  }

  /** A second crash starts a probation of 90 s, but the other worker falls behind its input. */
  private void runShortage() {
    SteadyLoad load = new SteadyLoad(world, admin, /* hasHotSplit= */ false);
    WorkerHost worker = cluster.workers.getFirst();
    SteadyLoad.Period spared = crashTwice(worker, load);
    require("CrashingWorkerStaysOut", !load.isInUse(worker.getName()), spared);
    throttleLink(cluster.workers.getLast(), draws.drawInt(170, 195));
    SteadyLoad.Period shortage =
        load.runUntil(() -> load.isInUse(worker.getName()), Duration.ofSeconds(45));
    require("NeededWorkerReturns", load.isInUse(worker.getName()), shortage);
    faults.endFaults();
  }

  private void checkFault(SteadyLoad load, SteadyLoad.Period healthy, String nodeId) {
    SteadyLoad.Period onset = load.runFor(SETTLING_TIME);
    boolean isFailover = kind == Kind.KILLED || kind == Kind.FROZEN;
    require(
        "CheckpointsSurviveTheFault",
        onset.maxCheckpointMillis() <= (isFailover ? MAX_FAILOVER_MILLIS : MAX_CHECKPOINT_MILLIS),
        onset);
    require("IngestKeepsItsRate", onset.maxSaveDelayMillis() <= MAX_SAVE_DELAY_MILLIS, onset);
    boolean repeats = kind == Kind.FLAPPING || kind == Kind.CRASHING;
    SteadyLoad.Period settled = load.runFor(Duration.ofSeconds(repeats ? 590 : 45));
    require(
        "CheckpointsSettle",
        settled.p99CheckpointMillis() <= 2 * healthy.maxCheckpointMillis() + SETTLED_MARGIN_MILLIS
            && settled.maxCheckpointMillis() <= MAX_CHECKPOINT_MILLIS,
        settled);
    require("IngestKeepsItsRate", settled.maxSaveDelayMillis() <= MAX_SAVE_DELAY_MILLIS, settled);
    long maxRollbackCount =
        switch (kind) {
          case SLOW_PROCESSOR, SOURCE_FAILS, SINK_FAILS -> 0;
          default -> 2;
        };
    require(
        "RollbacksAreBounded",
        onset.rollbackCount() + settled.rollbackCount() <= maxRollbackCount,
        settled);
    require(
        "StatusNamesOnlyTheDegradedWorker",
        settled.unhealthyWorkerIds().equals(Set.of(nodeId)),
        settled);
    require("SinksKeepUp", load.areSinksCurrent(), settled);
    if (!repeats && !isFailover && draws.drawChance(0.3)) {
      stopDelayChecks();
      cluster.consensus.startElection();
      load.runFor(Duration.ofSeconds(20));
      require("VerdictsSurviveTheLeader", !load.hasRegainedWriters(nodeId), settled);
    }
  }

  private void stopDelayChecks() {
    if (delays != null) {
      delays.stopChecks();
    }
  }

  private void startFault(WorkerHost worker) {
    switch (kind) {
      case KILLED -> {
        worker.getProcess().close();
        faults.addEnd(worker::startIfStopped);
      }
      case FROZEN -> faults.freezeHost(worker);
      case CRASHING -> repeatCrashes(worker, draws.drawMillis(5_000, 60_000));
      case THROTTLED -> throttleLink(worker, draws.drawInt(10, 95));
      case DELAYED -> delayLink(worker, draws.drawMillis(30, 600));
      case LOSSY ->
          faults.degradeLink(
              worker,
              new LinkConditions(Long.MAX_VALUE, Duration.ZERO, draws.drawInt(10, 40) / 100.0));
      case STARVED ->
          faults.repeatFreezes(worker, draws.drawMillis(150, 400), Duration.ofMillis(3));
      case SLOW_PROCESSOR -> {
        worker.getProcess().setMaxTaskDelay(draws.drawMillis(400, 500));
        faults.addEnd(() -> worker.getProcess().setMaxTaskDelay(Duration.ofMillis(1)));
      }
      case FLAPPING ->
          faults.repeatFreezes(
              worker, draws.drawMillis(1_500, 20_000), draws.drawMillis(1_000, 80_000));
      case CUT_FROM_BLOB_NODES -> faults.cutOneWay(worker, cluster.blobNodes);
      case CUT_FROM_COORDINATORS -> faults.cutOneWay(worker, cluster.coordinators);
      case SOURCE_FAILS -> faults.addEnd(worker.getConnectors().failSources());
      case SINK_FAILS -> faults.addEnd(worker.getConnectors().failSinks());
      case EVERY_DISK_SLOW -> cluster.blobNodes.forEach(faults::slowDisk);
      case EVERY_WORKER_DELAYED -> {
        Duration delay = draws.drawMillis(20, 200);
        cluster.workers.forEach(host -> delayLink(host, delay));
      }
      case HOT_SPLIT_AND_PAUSES -> cluster.workers.forEach(this::schedulePause);
      case SINK_OUTAGE -> {
        for (SimulatedSink sink : world.getJobs().getFirst().getSinks()) {
          sink.setMode(draws.drawElement(List.of(SimulatedSink.Mode.values())));
          faults.addEnd(() -> sink.setMode(SimulatedSink.Mode.UP));
        }
      }
    }
  }

  /** Leaves the link {@code percent} of the bandwidth that one worker's share needs. */
  private void throttleLink(WorkerHost worker, int percent) {
    long bytesPerSecond =
        BlobTable.REPLICA_COUNT * SteadyLoad.WORKER_BYTES_PER_SECOND * percent / 100;
    faults.degradeLink(worker, new LinkConditions(bytesPerSecond, Duration.ZERO, 0));
  }

  private void delayLink(WorkerHost worker, Duration delay) {
    faults.degradeLink(worker, new LinkConditions(Long.MAX_VALUE, delay, 0));
  }

  private void repeatCrashes(WorkerHost worker, Duration period) {
    worker.getProcess().close();
    faults.addEnd(worker::startIfStopped);
    faults.scheduleStep(draws.drawMillis(200, 4_000), worker::startIfStopped);
    faults.scheduleStep(period, () -> repeatCrashes(worker, period));
  }

  /** Models the long pauses of a garbage collector. */
  private void schedulePause(WorkerHost worker) {
    faults.scheduleStep(
        draws.drawMillis(1_000, 15_000),
        () ->
            faults.repeatFreezes(
                worker, draws.drawMillis(100, 300), draws.drawMillis(8_000, 20_000)));
  }

  private void requireNoAlarm(SteadyLoad.Period period) {
    require(
        "NoFalseAlarm",
        period.unhealthyWorkerIds().isEmpty() && period.rollbackCount() == 0,
        period);
  }

  private void require(String name, boolean condition, SteadyLoad.Period period) {
    if (!condition) {
      world.recordViolation(
          "%s: %s, with the fault %s among %d workers"
              .formatted(name, period, kind, cluster.workers.size()));
    }
  }
}
