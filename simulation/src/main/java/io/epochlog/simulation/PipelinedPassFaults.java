package io.epochlog.simulation;

import io.epochlog.client.memory.MemoryBudget;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import io.epochlog.worker.source.SourceOptions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A combining sink catches up, and its tasks crash or are rescaled within pipelined passes. */
final class PipelinedPassFaults implements Observer {
  private static final int SPLIT_COUNT = 16;
  private static final int BACKLOG_EPOCH_COUNT = 40;
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_FAULT_COUNT = 6;

  /** Keeps a sink task from reading its whole backlog in one step. */
  private static final long FRAME_BYTES = 20_000;

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final SimulatedJob job;
  private final SimulatedSink sink;
  private final NewSink submittedSink;

  /** The sink tasks of the current plan that are within their passes. */
  private final Set<VnodeRange> pipelinedRanges = new HashSet<>();

  private int parallelism = 1;
  private int faultCount;

  PipelinedPassFaults(World world, SimulatedCluster cluster, Administrator admin) {
    this.world = world;
    this.cluster = cluster;
    this.admin = admin;
    draws = world.getDraws();
    job = new SimulatedJob(world, "job", () -> 2 * SPLIT_COUNT, () -> SPLIT_COUNT);
    NewSink drawn = job.drawSink();
    while (!job.getSink(drawn.getSinkId()).combinesRows()) {
      drawn = job.drawSink();
    }
    submittedSink = drawn;
    sink = job.getSink(drawn.getSinkId());
  }

  /** Passes start only at a backlog of 4,096 times the rows of a task's first transaction. */
  static SimulatedCluster createCluster(World world) {
    ReaderOptions readers =
        ReaderOptions.DEFAULT.withSizes(
            new MemoryBudget.ReadPart(1L << 30, 1L << 24, 1L << 24, FRAME_BYTES, FRAME_BYTES),
            ReaderOptions.DEFAULT.batchBytes(),
            /* newFirstTransactionRows= */ 1,
            ReaderOptions.DEFAULT.maxTransactionBytes());
    return new SimulatedCluster(
        world,
        NodeSettings.createWithProductionTimeouts(
            SourceOptions.DEFAULT, BufferOptions.DEFAULT, /* appendBytes= */ 100_000, readers),
        _ -> List.of("zone-1", "zone-2", "zone-3"));
  }

  void runScenario(RecoveryCheck recovery) {
    sink.setMode(SimulatedSink.Mode.REFUSING);
    submitJob(recovery);
    admin.updateSink(sink, update -> update.setParallelism(parallelism));
    for (int epoch = 0; epoch < BACKLOG_EPOCH_COUNT; epoch++) {
      for (int split = 0; split < SPLIT_COUNT; split++) {
        job.getSource().offerRows(split, draws.drawInt(0, 50));
      }
      runFor(CHECKPOINT_INTERVAL);
    }
    // The sink tasks have combined the backlog during the outage.
    crashWorkers();
    sink.setMode(SimulatedSink.Mode.UP);
    sink.setRowDelay(job.getLog().getAllVnodes(), draws.drawMillis(1, 5));
    sink.setFaults(new SimulatedSink.Faults(0, 0, 0.05, 0.5));
    world.addObserver(this);
    PipelineLog.runWithListener(this::recordPipeline, () -> runFor(Duration.ofSeconds(20)));
    faultCount = MAX_FAULT_COUNT;
    sink.setFaults(SimulatedSink.Faults.NONE);
    sink.clearRowDelay();
    recovery.checkRecovery(false);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    if (command.getStartGeneration().getSinkId().equals(sink.getId())
        && command.getStartGeneration().getPlan().getGroupsList().stream()
            .allMatch(group -> group.getGeneration() == 0)) {
      if (!pipelinedRanges.isEmpty()) {
        world.recordCoverage(Coverage.RESCALE_WITHIN_PIPELINED_PASSES);
      }
      pipelinedRanges.clear();
    }
  }

  private void submitJob(RecoveryCheck recovery) {
    world.addJob(job);
    SubmitJobRequest.Builder submission =
        job.drawSubmission().toBuilder().clearSinks().addSinks(submittedSink);
    submission
        .getJobBuilder()
        .setParallelism(SPLIT_COUNT)
        .setCheckpointIntervalMs(CHECKPOINT_INTERVAL.toMillis())
        .setBacklogCapBytes(SimulatedJob.UNREACHABLE_CAP_BYTES)
        .getSourceBuilder()
        .clearRowsPerSecond();
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission));
    recovery.waitUntil(
        "JobsAreAccepted",
        () -> world.getMetadata().findLog(job.getLogId()) == null ? job.getName() : "");
  }

  private void recordPipeline(VnodeRange vnodes, boolean isPipelined) {
    if (!isPipelined) {
      pipelinedRanges.remove(vnodes);
    } else if (pipelinedRanges.add(vnodes)) {
      world.getCluster().schedule(draws.drawMillis(1, 600), this::injectFault);
    }
  }

  private void injectFault() {
    if (pipelinedRanges.isEmpty() || faultCount >= MAX_FAULT_COUNT) {
      return;
    }
    faultCount++;
    if (draws.drawChance(0.5)) {
      world.recordCoverage(Coverage.CRASH_WITHIN_PIPELINED_PASSES);
      crashWorkers();
    } else {
      parallelism = parallelism % 3 + 1;
      admin.updateSink(sink, update -> update.setParallelism(parallelism));
    }
  }

  private void crashWorkers() {
    pipelinedRanges.clear();
    for (WorkerHost worker : cluster.workers) {
      worker.getProcess().close();
      worker.startIfStopped();
    }
  }

  private void runFor(Duration duration) {
    world.getCluster().runUntil(() -> world.getViolation() != null, duration);
  }
}
