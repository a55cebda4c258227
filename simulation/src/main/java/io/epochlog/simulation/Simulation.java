package io.epochlog.simulation;

import com.google.common.base.Throwables;
import com.google.protobuf.TextFormat;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.Scenario.FaultModel;
import io.epochlog.simulation.invariant.BacklogStaysWithinCap;
import io.epochlog.simulation.invariant.BarriersFollowTheirRows;
import io.epochlog.simulation.invariant.BlobsUseThreeHealthyDomains;
import io.epochlog.simulation.invariant.ChangesMatchTheirRows;
import io.epochlog.simulation.invariant.CheckpointsIgnoreSinks;
import io.epochlog.simulation.invariant.CheckpointsMatchSource;
import io.epochlog.simulation.invariant.CommandsKeepTheirOrder;
import io.epochlog.simulation.invariant.CommitsMatchEngineCheckpoints;
import io.epochlog.simulation.invariant.DeletionsLeaveThreeReplicas;
import io.epochlog.simulation.invariant.FaultsRestartNoOtherGroup;
import io.epochlog.simulation.invariant.HistoricalReadsObeyBudget;
import io.epochlog.simulation.invariant.MovesLeaveOtherSinkTasksAlone;
import io.epochlog.simulation.invariant.NoInternalErrors;
import io.epochlog.simulation.invariant.PhasesNeedPlannedActors;
import io.epochlog.simulation.invariant.ReadersResumeAtTruncation;
import io.epochlog.simulation.invariant.ReclamationFollowsCommit;
import io.epochlog.simulation.invariant.ReleaseFollowsRetention;
import io.epochlog.simulation.invariant.RemovedSinksGetNoLaterRows;
import io.epochlog.simulation.invariant.RepairsKeepTheReserve;
import io.epochlog.simulation.invariant.ReplicasDoNotOscillate;
import io.epochlog.simulation.invariant.RowsCommitOnceInOrder;
import io.epochlog.simulation.invariant.RowsFollowOrderBarriers;
import io.epochlog.simulation.invariant.SavedRowsAreDurable;
import io.epochlog.simulation.invariant.SinksKnowWhatOrdersKeys;
import io.epochlog.simulation.invariant.SinksSeeOnlySavedRows;
import io.epochlog.simulation.invariant.SinksStopOnlyForALoss;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSource;
import io.epochlog.simulation.model.World;
import io.epochlog.simulation.raft.RaftSimulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed: starts a cluster and its jobs, injects faults, and then demands recovery. */
final class Simulation {
  static final Duration MAX_MESSAGE_DELAY = Duration.ofSeconds(4);

  /** The simulation that the current thread runs, for the time stamps of log lines. */
  static final ThreadLocal<@Nullable FakeCluster> CURRENT_CLOCK = new ThreadLocal<>();

  private static final int SCRIPT_WORKER_COUNT = 6;
  private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);
  private static final Duration OFFER_INTERVAL = Duration.ofMillis(100);

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final RecoveryCheck recovery;
  private final boolean hasInfrastructureFaults;
  private final boolean hasExternalCheckpoints;
  private final boolean hasStaleAnswers;
  private final boolean hasTemporaryRestores;
  private final boolean hasRewindRaces;
  private final boolean hasRunFaults;
  private final @Nullable DiskPressure diskPressure;
  private final @Nullable BlobNodeFaults blobNodeFaults;
  private final @Nullable WorkerFaults workerFaults;
  private final @Nullable SparseJobFaults sparseJobFaults;
  private final @Nullable UpgradeFaults upgradeFaults;
  private boolean offering = true;

  private Simulation(World world, Scenario scenario, long seed) {
    FaultModel model = scenario.getFaultModel();
    hasStaleAnswers = model == FaultModel.STALE_ANSWERS;
    hasTemporaryRestores = model == FaultModel.RESTORES;
    hasRewindRaces = model == FaultModel.REWINDS;
    hasRunFaults = model == FaultModel.RUNS;
    boolean hasSparseJob = model == FaultModel.SPARSE_JOB;
    boolean hasWorkerShortage = model == FaultModel.WORKER_SHORTAGE;
    boolean hasWorkerFaults =
        model == FaultModel.WORKER_FAULT || model == FaultModel.LATE_WORKER || hasWorkerShortage;
    boolean hasBlobNodeFaults = model == FaultModel.BLOB_NODE_FAULT;
    boolean hasLastingFault = hasSparseJob || hasWorkerFaults || hasBlobNodeFaults;
    boolean hasSmallDisks = model == FaultModel.SMALL_DISKS;
    hasExternalCheckpoints = scenario.hasExternalCheckpoints();
    this.world = world;
    draws = world.getDraws();
    hasInfrastructureFaults =
        hasLastingFault
            || hasStaleAnswers
            || hasRunFaults
            || model == FaultModel.UPGRADE
            || draws.drawChance(0.85);
    cluster = createCluster(world, model, seed);
    admin = new Administrator(world, cluster.config);
    RowsCommitOnceInOrder output = new RowsCommitOnceInOrder(world);
    List.of(
            new PhasesNeedPlannedActors(world),
            new CheckpointsMatchSource(world),
            new CommitsMatchEngineCheckpoints(world),
            new SavedRowsAreDurable(world, hasInfrastructureFaults || hasSmallDisks),
            new SinksSeeOnlySavedRows(world),
            new RemovedSinksGetNoLaterRows(world),
            new ChangesMatchTheirRows(world),
            output,
            new RowsFollowOrderBarriers(world),
            new BarriersFollowTheirRows(world, output),
            new ReclamationFollowsCommit(world, output),
            new ReleaseFollowsRetention(world),
            new ReadersResumeAtTruncation(world),
            new MovesLeaveOtherSinkTasksAlone(world),
            new FaultsRestartNoOtherGroup(world),
            new BacklogStaysWithinCap(world),
            new DeletionsLeaveThreeReplicas(world),
            new RepairsKeepTheReserve(world),
            new CommandsKeepTheirOrder(world),
            new NoInternalErrors(world),
            new SinksStopOnlyForALoss(world),
            new BlobsUseThreeHealthyDomains(world),
            new RewindOperator(world, admin),
            new CoverageObserver(world))
        .forEach(world::addObserver);
    if (!hasInfrastructureFaults) {
      world.addObserver(new CheckpointsIgnoreSinks(world));
      world.addObserver(new ReplicasDoNotOscillate(world));
      world.addObserver(new HistoricalReadsObeyBudget(world));
    }
    if (model == FaultModel.KEY_ORDER || model == FaultModel.ORDER_BARRIERS) {
      world.enableOrderBarriers(/* hasKeyedSinks= */ model == FaultModel.KEY_ORDER);
      world.addObserver(new SinksKnowWhatOrdersKeys(world));
    }
    if (model == FaultModel.SHORT_INTERVAL) {
      world.setCheckpointInterval(draws.drawMillis(30, 120));
    }
    limitBarrierWait(world, model, seed);
    recovery = new RecoveryCheck(world, cluster, admin, output);
    upgradeFaults = model == FaultModel.UPGRADE ? new UpgradeFaults(world, cluster, admin) : null;
    diskPressure = hasSmallDisks ? new DiskPressure(world, cluster, admin, recovery) : null;
    workerFaults =
        hasWorkerFaults ? new WorkerFaults(seed, hasWorkerShortage, world, cluster, admin) : null;
    sparseJobFaults = hasSparseJob ? new SparseJobFaults(seed, world, cluster, admin) : null;
    blobNodeFaults =
        hasBlobNodeFaults
            ? new BlobNodeFaults(scenario.saltSeed(seed), world, cluster, admin, recovery)
            : null;
  }

  /** The random faults delay few reports by much, so their jobs get short limits. */
  private static void limitBarrierWait(World world, FaultModel model, long seed) {
    if (model == FaultModel.LATE_WORKER) {
      world.setMaxBarrierWait(Duration.ofMillis(50));
    } else if (model == FaultModel.LATE_GROUPS
        || (model == FaultModel.SHORT_INTERVAL && seed % 2 == 0)) {
      world.setMaxBarrierWait(
          Duration.ofMillis(world.getDraws().drawElement(List.of(0, 0, 1, 5, 50))));
      if (seed % 3 == 0) {
        world.enableOrderBarriers(/* hasKeyedSinks= */ true);
        world.addObserver(new SinksKnowWhatOrdersKeys(world));
      }
    }
  }

  private static SimulatedCluster createCluster(World world, FaultModel model, long seed) {
    return switch (model) {
      case SPARSE_JOB -> SparseJobFaults.createCluster(world, seed);
      case RUNS -> RunFaults.createCluster(world);
      case WORKER_FAULT, WORKER_SHORTAGE, LATE_WORKER ->
          WorkerFaults.createCluster(world, model == FaultModel.WORKER_SHORTAGE);
      case BLOB_NODE_FAULT -> BlobNodeFaults.createCluster(world);
      default -> new SimulatedCluster(world);
    };
  }

  static SeedResult runSeed(Scenario scenario, long seed) {
    return runWorld(
        seed,
        new World(scenario.saltSeed(seed)),
        world -> {
          switch (scenario) {
            case RAFT -> RaftSimulation.runSeed(world);
            case OVERLOADED_LEADER, OVERLOADED_ELECTION ->
                runScript(
                    world,
                    seed,
                    seed % 4 == 0 ? LeaderOverload.LARGE_WORKER_COUNT : SCRIPT_WORKER_COUNT,
                    new LeaderOverload(scenario == Scenario.OVERLOADED_ELECTION));
            case PLANNED_BARRIERS -> {
              // From 500 reports a second on, the followers relay.
              boolean hasRelays = seed % 2 == 0;
              world.setCheckpointInterval(world.getDraws().drawMillis(40, hasRelays ? 40 : 120));
              runScript(
                  world, seed, hasRelays ? 20 : SCRIPT_WORKER_COUNT, new PlannedBarrierRaces());
            }
            case SHUFFLE -> {
              observeResponses(world);
              new ShuffleSimulation(world).runPhases();
            }
            case ROLLBACK, SHUFFLE_ROLLBACK ->
                new RollbackSimulation(world, scenario == Scenario.SHUFFLE_ROLLBACK).runPhases();
            case CONSUMER -> new ConsumerSimulation(world).runPhases();
            case CONSUMER_BARRIERS -> {
              world.enableOrderBarriers(/* hasKeyedSinks= */ false);
              new ConsumerSimulation(world).runPhases();
            }
            default -> new Simulation(world, scenario, seed).runPhases();
          }
        });
  }

  /** Runs the cluster and the job of a seed of {@link WorkerFaults}, with a scripted fault. */
  static SeedResult runScript(long seed, WorkerFaults.Script script) {
    return runWorld(
        seed,
        new World(Scenario.WORKER_FAULT.saltSeed(seed)),
        world -> runScript(world, seed, SCRIPT_WORKER_COUNT, script));
  }

  private static void runScript(
      World world, long seed, int workerCount, WorkerFaults.Script script) {
    Simulation simulation = new Simulation(world, Scenario.WORKER_FAULT, seed);
    while (simulation.cluster.workers.size() < workerCount) {
      simulation.cluster.addWorker(world);
    }
    simulation.startHosts();
    Objects.requireNonNull(simulation.workerFaults).runScript(simulation.recovery, script);
  }

  static SeedResult runWorld(long seed, Consumer<World> script) {
    return runWorld(seed, new World(seed), script);
  }

  private static SeedResult runWorld(long seed, World world, Consumer<World> script) {
    FakeCluster clock = world.getCluster();
    CURRENT_CLOCK.set(clock);
    try {
      script.accept(world);
    } catch (RuntimeException | Error failure) {
      world.recordViolation("a task threw " + Throwables.getStackTraceAsString(failure));
    } finally {
      CURRENT_CLOCK.remove();
    }
    return new SeedResult(
        seed,
        world.getViolation(),
        clock.getTraceHash(),
        clock.getEventCount(),
        Duration.ofNanos(clock.getNanoTime()),
        world.getCoverage());
  }

  private void startHosts() {
    observeResponses(world);
    cluster.getHosts().forEach(SimulatedHost::startIfStopped);
  }

  private void runPhases() {
    startHosts();
    if (workerFaults != null) {
      workerFaults.runScenario(recovery);
      return;
    }
    if (sparseJobFaults != null) {
      sparseJobFaults.runScenario(recovery);
      return;
    }
    if (hasRunFaults) {
      new RunFaults(world, cluster, admin).runScenario(recovery, this::injectFaults);
      return;
    }
    int jobCount = drawJobCount();
    for (int number = 1; number <= jobCount; number++) {
      submitJob();
    }
    if (world.getViolation() == null) {
      if (blobNodeFaults != null) {
        offering = false;
        blobNodeFaults.runScenario();
      } else if (hasRewindRaces) {
        new RewindRaces(world, admin).injectFaults();
        offering = false;
        world.getJobs().forEach(job -> job.getSource().offerRows(1));
      } else if (diskPressure == null) {
        injectFaults();
      } else {
        diskPressure.startLoad();
        injectFaults();
        diskPressure.checkProgress(this::submitJob);
      }
      recovery.checkRecovery(diskPressure == null && draws.drawChance(0.3));
    }
    for (SimulatedJob job : world.getJobs()) {
      if (job.getSource().getProducedRows().size() > job.getSavedRows().getRowCount()) {
        world.recordCoverage(Coverage.PRODUCED_ROW_ABORTED);
      }
    }
  }

  private int drawJobCount() {
    if (diskPressure != null) {
      return draws.drawInt(1, 3);
    }
    return draws.drawChance(0.15) ? 2 : 1;
  }

  private void submitJob() {
    SimulatedJob job = new SimulatedJob(world, "job" + (world.getJobs().size() + 1));
    world.addJob(job);
    SubmitJobRequest.Builder submission = job.drawSubmission().toBuilder();
    if (hasExternalCheckpoints) {
      submission.clearSplitIds().getJobBuilder().clearSource();
    }
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission));
    recovery.waitUntil(
        "JobsAreAccepted",
        () -> world.getMetadata().findLog(job.getLogId()) == null ? job.getName() : "");
    offerRows(job.getSource(), draws.drawMagnitude(2, 100) / 100.0, draws.drawInt(1, 10));
    if (hasExternalCheckpoints) {
      cluster.startEngine(world, job);
      if (diskPressure != null && draws.drawChance(0.5)) {
        DiskPressure.limitCheckpointSize(cluster.engines.getLast());
      }
    } else if (diskPressure == null && draws.drawChance(0.3)) {
      world
          .getCluster()
          .schedule(
              Duration.ofMillis(draws.drawInt(500, 12_000)),
              () -> {
                if (offering) {
                  job.getSource().endInput();
                }
              });
    }
  }

  private void offerRows(SimulatedSource source, double probability, int maxRowCount) {
    if (offering) {
      if (draws.drawChance(probability)) {
        source.offerRows(draws.drawInt(1, maxRowCount));
      }
      world
          .getCluster()
          .schedule(OFFER_INTERVAL, () -> offerRows(source, probability, maxRowCount));
    }
  }

  private void injectFaults() {
    JobFaults jobFaults = new JobFaults(world, cluster, admin);
    InfrastructureFaults infrastructure = new InfrastructureFaults(world, cluster);
    List<Fault> faults = new ArrayList<>(jobFaults.listFaults());
    if (world.hasOrderBarriers()) {
      faults.addAll(new KeyOrderFaults(world, admin).listFaults());
    }
    DelayedCommands delayedCommands = new DelayedCommands(world, admin);
    faults.add(delayedCommands.createFault());
    DelayedRemovals delayedRemovals = new DelayedRemovals(world, admin);
    if (diskPressure == null) {
      world.addObserver(delayedRemovals);
      faults.add(delayedRemovals.createFault());
    }
    jobFaults.startBackgroundFaults();
    if (hasInfrastructureFaults) {
      faults.addAll(infrastructure.listFaults());
      infrastructure.startBackgroundFaults();
    }
    if (hasStaleAnswers) {
      faults.addAll(new StaleAnswerFaults(world, cluster).listFaults());
    }
    if (hasTemporaryRestores) {
      faults.addAll(jobFaults.listTemporaryRestores());
    }
    if (upgradeFaults != null) {
      faults.addAll(upgradeFaults.listFaults());
      upgradeFaults.scheduleNextStep();
    }
    FaultInjector injector = new FaultInjector(world, faults);
    world
        .getCluster()
        .getNetwork()
        .setInterceptor(
            message -> {
              injector.observeMessage(message);
              return delayedCommands.drawDelay(message).plus(delayedRemovals.drawDelay(message));
            });
    injector.scheduleNextFault();
    world.getCluster().runUntil(() -> world.getViolation() != null, draws.drawMillis(5000, 30_000));
    injector.stopFaults();
    if (upgradeFaults != null) {
      upgradeFaults.endFaults();
    }
    delayedRemovals.stopCommands();
    jobFaults.endBackgroundFaults();
    infrastructure.endBackgroundFaults();
    if (hasInfrastructureFaults) {
      infrastructure.retireHosts();
    }
    offering = false;
    world.getJobs().forEach(job -> job.getSource().offerRows(1));
  }

  private static void observeResponses(World world) {
    world
        .getCluster()
        .getNetwork()
        .setObserver(
            (server, request, arrivalNanos, response, failure) ->
                observeResponse(world, server, request, arrivalNanos, response, failure));
  }

  private static void observeResponse(
      World world,
      FakeNode server,
      Request request,
      long arrivalNanos,
      Response response,
      @Nullable Throwable failure) {
    if (LOG.isDebugEnabled()) {
      TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
      LOG.debug(
          "{}: {} => {}",
          server.getName(),
          printer.printToString(request),
          printer.printToString(response));
    }
    if (response.hasError() && response.getError().getCode() == ErrorCode.INTERNAL) {
      LOG.info("{} failed a request", server.getName(), failure);
    }
    world.notifyObservers(
        observer -> observer.observeCall(server, request, arrivalNanos, response));
  }
}
