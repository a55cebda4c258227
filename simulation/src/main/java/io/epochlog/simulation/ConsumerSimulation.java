package io.epochlog.simulation;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.invariant.CheckpointsMatchSource;
import io.epochlog.simulation.invariant.NoInternalErrors;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** One seed in which a consumer's readers supersede each other while the cluster fails. */
final class ConsumerSimulation implements Observer {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private final World world;
  private final SimulatedCluster cluster;
  private final SimulatedJob job;
  private final long[] storedEpochs;
  private int readerCount;
  private boolean injectsFaults = true;

  ConsumerSimulation(World world) {
    this.world = world;
    cluster = new SimulatedCluster(world);
    job = new SimulatedJob(world, "job1");
    storedEpochs = new long[job.getVnodeCount()];
    Arrays.fill(storedEpochs, -1);
  }

  void runPhases() {
    world.addObserver(new CheckpointsMatchSource(world));
    world.addObserver(new NoInternalErrors(world));
    world.addObserver(this);
    cluster.getHosts().forEach(SimulatedHost::startIfStopped);
    Administrator admin = new Administrator(world, cluster.config);
    submitJob(admin);
    InfrastructureFaults faults = new InfrastructureFaults(world, cluster);
    FaultInjector injector = new FaultInjector(world, faults.listFaults());
    faults.startBackgroundFaults();
    injector.scheduleNextFault();
    runLoadStep(admin);
    world
        .getCluster()
        .runUntil(() -> world.getViolation() != null, world.getDraws().drawMillis(5000, 30_000));
    injectsFaults = false;
    injector.stopFaults();
    faults.endBackgroundFaults();
    // Earlier requests to open a reader end first, so that none supersedes the last reader.
    world.getCluster().runUntil(() -> world.getViolation() != null, Duration.ofSeconds(20));
    VnodeRange vnodes = job.getLog().getAllVnodes();
    long headEpoch = job.getLog().getCommittedEpoch().value();
    int partCount = world.hasOrderBarriers() ? Math.min(2, vnodes.getSize()) : 1;
    for (int index = 0; index < partCount; index++) {
      startReader(vnodes.getPart(index, partCount));
    }
    waitUntil(
        "ConsumersCatchUp",
        () -> Collections.min(getSink().getTruncationPoints(vnodes).getEpochsList()) > headEpoch);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (!command.hasTruncate()) {
      return;
    }
    Truncate commit = command.getTruncate();
    VnodeRange vnodes = VnodeRanges.fromMessage(commit.getPoints().getVnodes());
    PlanState readers = getSink().getReaders();
    if (readers.getPlan().getGroupsList().stream()
        .noneMatch(
            group ->
                PhasePlan.getGroupRange(group).equals(vnodes)
                    && readers.getGroupGeneration(group) == commit.getGeneration())) {
      world.recordViolation(
          "SupersededReadersCommitNothing: generation %d committed vnodes %s"
              .formatted(commit.getGeneration(), vnodes));
    }
  }

  private void submitJob(Administrator admin) {
    world.addJob(job);
    SubmitJobRequest.Builder submission = job.drawSubmission().toBuilder();
    NewSink.Builder sink = NewSink.newBuilder().setSinkId(submission.getSinks(0).getSinkId());
    sink.getSpecBuilder()
        .setName("consumer")
        .setConsumer(true)
        .addInputRequirements("EVERY_RECORD")
        .setShardCount(1)
        .setMaxConnections(1)
        .getConnectorBuilder()
        .setType("consumer");
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission.clearSinks().addSinks(sink)));
    waitUntil("JobsAreAccepted", () -> world.getMetadata().findLog(job.getLogId()) != null);
  }

  private void runLoadStep(Administrator admin) {
    job.getSource().offerRows(world.getDraws().drawInt(1, 5));
    if (injectsFaults && world.getDraws().drawChance(0.1)) {
      int partCount = world.getDraws().drawInt(1, Math.min(4, job.getVnodeCount()));
      startReader(
          job.getLog()
              .getAllVnodes()
              .getPart(world.getDraws().drawInt(0, partCount - 1), partCount));
    }
    if (injectsFaults && world.hasOrderBarriers() && world.getDraws().drawChance(0.03)) {
      new KeyOrderFaults(world, admin).addBarrier();
    }
    if (injectsFaults && world.getDraws().drawChance(0.02)) {
      cluster.consensus.startElection();
    }
    world.getCluster().schedule(Duration.ofMillis(100), () -> runLoadStep(admin));
  }

  private void startReader(VnodeRange vnodes) {
    readerCount++;
    new SimulatedReader(
            world,
            world.getCluster().createNode("reader-" + readerCount),
            cluster.config,
            job,
            vnodes,
            storedEpochs)
        .openReader();
  }

  private void waitUntil(String invariantName, BooleanSupplier condition) {
    world
        .getCluster()
        .runUntil(() -> world.getViolation() != null || condition.getAsBoolean(), RECOVERY_TIMEOUT);
    if (!condition.getAsBoolean()) {
      world.recordViolation(invariantName + ": not reached within " + RECOVERY_TIMEOUT);
    }
  }

  private SinkState getSink() {
    return Objects.requireNonNull(
        world.findSink(job.getLogId(), job.getSinks().getFirst().getId()));
  }
}
