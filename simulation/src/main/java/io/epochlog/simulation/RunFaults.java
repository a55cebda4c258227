package io.epochlog.simulation;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.memory.MemoryBudget;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.core.id.Epoch;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import io.epochlog.worker.WorkerOptions;
import java.time.Duration;
import java.util.List;

/**
 * A combining sink has one outage after another. Its tasks crash or are rescaled in the outages and
 * just after their commits, and its runs are lost or damaged.
 */
final class RunFaults implements Observer {
  private static final Duration OFFER_INTERVAL = Duration.ofMillis(100);

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final SimulatedJob job;
  private final SimulatedSink sink;
  private final NewSink submittedSink;
  private boolean isActive = true;
  private boolean restartsAfterCommit;

  RunFaults(World world, SimulatedCluster cluster, Administrator admin) {
    this.world = world;
    this.cluster = cluster;
    this.admin = admin;
    draws = world.getDraws();
    job = new SimulatedJob(world, "job", () -> draws.drawInt(2, 7), () -> draws.drawInt(1, 2));
    NewSink drawn = job.drawSink();
    while (!job.getSink(drawn.getSinkId()).combinesRows()) {
      drawn = job.drawSink();
    }
    submittedSink = drawn;
    sink = job.getSink(drawn.getSinkId());
  }

  /** The keys exceed the memory in about half of the seeds. */
  static SimulatedCluster createCluster(World world) {
    NodeSettings drawn = NodeSettings.drawSettings(world.getDraws());
    WorkerOptions worker = drawn.worker();
    ReaderOptions readers = worker.readers();
    long tableBytes = world.getDraws().drawMagnitude(8000, 60_000);
    return new SimulatedCluster(
        world,
        new NodeSettings(
            drawn.coordinator(),
            drawn.blob(),
            new WorkerOptions(
                worker.sources(),
                worker.buffers(),
                worker.uploads(),
                readers.withMemory(
                    new MemoryBudget.ReadPart(
                        1L << 30, tableBytes, tableBytes, tableBytes / 2, tableBytes / 2)))),
        _ -> List.of("zone-1", "zone-2", "zone-3", "zone-1"));
  }

  /** Half of the seeds add {@code randomFaults}, which runs for some time. */
  void runScenario(RecoveryCheck recovery, Runnable randomFaults) {
    submitJob(recovery);
    world.addObserver(this);
    offerRows();
    startOutage();
    if (draws.drawChance(0.5)) {
      randomFaults.run();
    } else {
      sink.setFaults(new SimulatedSink.Faults(0, 0, 0.2, 0.5));
      world.getCluster().runUntil(() -> world.getViolation() != null, Duration.ofSeconds(25));
      sink.setFaults(SimulatedSink.Faults.NONE);
    }
    isActive = false;
    recovery.checkRecovery(false);
  }

  @Override
  public void observeSinkCommit(
      SimulatedSink committed, SinkClaim claim, List<SourceRow> rows, Epoch barrier) {
    if (restartsAfterCommit) {
      restartsAfterCommit = false;
      scheduleFault(draws.drawMillis(1, 50), this::restartSinkTasks);
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (response.getSyncRuns().getSectionsCount() > 0) {
      world.recordCoverage(Coverage.RUN_PASSED_TO_SUCCESSOR);
    }
    if (request.getAccessRun().hasRead()) {
      boolean isMissing = response.getError().getCode() == ErrorCode.NOT_FOUND;
      world.recordCoverage(isMissing ? Coverage.MISSING_RUN_READ : Coverage.RUN_READ);
    }
  }

  private void submitJob(RecoveryCheck recovery) {
    world.addJob(job);
    SubmitJobRequest.Builder submission =
        job.drawSubmission().toBuilder().clearSinks().addSinks(submittedSink);
    submission
        .getJobBuilder()
        .setCheckpointIntervalMs(draws.drawInt(150, 300))
        .setBacklogCapBytes(SimulatedJob.UNREACHABLE_CAP_BYTES)
        .getSourceBuilder()
        .clearRowsPerSecond();
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission));
    recovery.waitUntil(
        "JobsAreAccepted",
        () -> world.getMetadata().findLog(job.getLogId()) == null ? job.getName() : "");
  }

  private void offerRows() {
    job.getSource().offerRows(draws.drawInt(1, 6));
    scheduleFault(OFFER_INTERVAL, this::offerRows);
  }

  private void startOutage() {
    sink.setMode(SimulatedSink.Mode.REFUSING);
    Duration duration = draws.drawMillis(3000, 12_000);
    if (draws.drawChance(0.5)) {
      scheduleFault(duration.dividedBy(2), this::restartSinkTasks);
    }
    scheduleFault(duration, this::endOutage);
  }

  private void endOutage() {
    if (draws.drawChance(0.7)) {
      restartSinkTasks();
    }
    if (draws.drawChance(0.3)) {
      for (BlobHost node : cluster.blobNodes) {
        if (draws.drawChance(0.5)) {
          node.getDisk().getRunFiles().corruptRun();
        } else {
          node.getDisk().getRunFiles().deleteAll();
        }
      }
    }
    if (draws.drawChance(0.2) && job.getActiveSinks().contains(sink)) {
      sink.getReplicas().promoteStandby();
    }
    sink.setMode(SimulatedSink.Mode.UP);
    restartsAfterCommit = draws.drawChance(0.5);
    scheduleFault(draws.drawMillis(1000, 5000), this::startOutage);
  }

  private void restartSinkTasks() {
    if (draws.drawChance(0.3)) {
      admin.updateSink(sink, update -> update.setParallelism(draws.drawInt(1, 3)));
      return;
    }
    for (WorkerHost worker : cluster.workers) {
      if (worker.isRunning()) {
        worker.getProcess().close();
        worker.startIfStopped();
      }
    }
  }

  private void scheduleFault(Duration delay, Runnable fault) {
    world
        .getCluster()
        .schedule(
            delay,
            () -> {
              if (isActive) {
                fault.run();
              }
            });
  }
}
