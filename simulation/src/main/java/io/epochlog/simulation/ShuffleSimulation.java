package io.epochlog.simulation;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.invariant.CheckpointsMatchSource;
import io.epochlog.simulation.invariant.RowsCommitOnceInOrder;
import io.epochlog.simulation.model.BucketSink;
import io.epochlog.simulation.model.BucketStore;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SimulatedSource;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One seed of a sink with {@code shard_by: group_key}. Besides the faults of the infrastructure,
 * its shards have outages and lose commits, and it is rescaled, paused and throttled.
 */
final class ShuffleSimulation implements Observer {
  private static final Duration RETENTION = Duration.ofSeconds(6);

  /** A shard loses only commits that the retention covers, so no sink task may report a gap. */
  private static final Duration MAX_LOST_AGE = Duration.ofSeconds(4);

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final RecoveryCheck recovery;
  private final SimulatedJob job;
  private final BucketSink sink;
  private final NewSink submitted;
  private boolean offering = true;
  private boolean wasRestored;
  private long truncatedRowCount;

  ShuffleSimulation(World world) {
    this.world = world;
    draws = world.getDraws();
    // With little memory, an epoch has several chunks, and a transaction several batches.
    cluster = draws.drawChance(0.5) ? RunFaults.createCluster(world) : new SimulatedCluster(world);
    admin = new Administrator(world, cluster.config);
    recovery = new RecoveryCheck(world, cluster, admin, new RowsCommitOnceInOrder(world));
    job = new SimulatedJob(world, "job");
    sink = new BucketSink(world, job);
    submitted = sink.drawSink();
  }

  void runPhases() {
    world.addObserver(new CheckpointsMatchSource(world));
    world.addObserver(this);
    cluster.getHosts().forEach(SimulatedHost::startIfStopped);
    submitJob();
    offerRows(draws.drawMagnitude(5, 100) / 100.0, draws.drawMagnitude(1, 30));
    rewindIfStopped();
    if (draws.drawChance(0.15)) {
      cutWorkerLinks(draws.drawChance(0.5) ? 1 : 0.3);
    }
    injectFaults();

    job.getSource().offerRows(1);
    recovery.raiseCaps();
    recovery.waitUntil("EveryOfferedRowIsSaved", recovery::describeUnsavedRows);
    recovery.waitUntil(
        "EverySavedRowIsDelivered",
        () -> recovery.describeUnsavedRows() + sink.describeUndeliveredRows());
    recovery.checkReclamation();
  }

  @Override
  public void observeAppliedCommand(Command command) {
    LogState log = world.getMetadata().findLog(job.getLogId());
    if (log == null) {
      return;
    }
    long rowCount = getSinkState().getTruncated().getTotalRows();
    if (rowCount > sink.findLowestCommittedSequence()) {
      world.recordViolation(
          "TruncationFollowsEveryBucket: %d rows are truncated, and a bucket has committed %d"
              .formatted(rowCount, sink.findLowestCommittedSequence()));
    }
    if (rowCount < truncatedRowCount) {
      world.recordCoverage(Coverage.BUCKETS_REWOUND);
    }
    truncatedRowCount = rowCount;
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (response.hasError()
        && response.getError().getCode() == ErrorCode.INTERNAL
        && !response.getError().getMessage().contains(SimulatedSource.INJECTED_FAULT)) {
      world.recordViolation("NoInternalErrors: " + response.getError().getMessage());
    }
    if (request.getFetchChunks().getStart().getNextSequencesCount() > 0) {
      world.recordCoverage(Coverage.CHUNK_FETCHED_INSIDE_EPOCH);
    }
    for (ReportSinkTaskRequest report : request.getReportSinkTasks().getSinkTasksList()) {
      String error = report.getError();
      if (report.getState() == SinkTaskState.SINK_TASK_STOPPED
          && !error.contains(SimulatedSource.INJECTED_FAULT)
          && !error.startsWith("waiting for a replica")
          && !(wasRestored && error.contains("behind the truncation point"))) {
        world.recordViolation("SinksStopOnlyForALoss: " + error);
      }
    }
  }

  private void submitJob() {
    world.addJob(job);
    SubmitJobRequest.Builder submission =
        job.drawSubmission().toBuilder().clearSinks().addSinks(submitted);
    submission.getJobBuilder().setRetentionMs(RETENTION.toMillis());
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission));
    recovery.waitUntil(
        "JobsAreAccepted",
        () -> world.getMetadata().findLog(job.getLogId()) == null ? job.getName() : "");
  }

  private void offerRows(double probability, int maxRowCount) {
    if (offering) {
      job.getSource().offerRows(draws.drawChance(probability) ? draws.drawInt(1, maxRowCount) : 0);
      world
          .getCluster()
          .schedule(Duration.ofMillis(100), () -> offerRows(probability, maxRowCount));
    }
  }

  private void injectFaults() {
    InfrastructureFaults infrastructure = new InfrastructureFaults(world, cluster);
    List<Fault> faults = new ArrayList<>(infrastructure.listFaults());
    // The injector draws a subset of the list, so these are in most seeds.
    for (int count = 0; count < 3; count++) {
      faults.addAll(listSinkFaults());
    }
    infrastructure.startBackgroundFaults();
    sink.setFaultProbability(draws.drawProbability(0.15));
    FaultInjector injector = new FaultInjector(world, faults);
    world
        .getCluster()
        .getNetwork()
        .setInterceptor(
            message -> {
              injector.observeMessage(message);
              return Duration.ZERO;
            });
    injector.scheduleNextFault();
    world.getCluster().runUntil(() -> world.getViolation() != null, draws.drawMillis(8000, 30_000));
    injector.stopFaults();
    sink.setFaultProbability(0);
    infrastructure.endBackgroundFaults();
    infrastructure.retireHosts();
    offering = false;
  }

  /** These links never return, as behind a firewall. */
  private void cutWorkerLinks(double probability) {
    for (WorkerHost sender : cluster.workers) {
      for (WorkerHost receiver : cluster.workers) {
        if (!sender.equals(receiver) && draws.drawChance(probability)) {
          world.getCluster().getNetwork().cutLink(sender.getName(), receiver.getName());
        }
      }
    }
  }

  private List<Fault> listSinkFaults() {
    SimulatedSink named = job.getSink(submitted.getSinkId());
    return List.of(
        new Fault("outage of a shard", () -> drawShard().startOutage()),
        new Fault(
            "outage of a shard that has failed over",
            () -> {
              BucketStore shard = drawShard();
              shard.loseWrites(MAX_LOST_AGE, /* isFailover= */ true);
              return shard.startOutage();
            }),
        Fault.createInstant(
            "restore a shard",
            () -> {
              wasRestored = true;
              drawShard().loseWrites(MAX_LOST_AGE, /* isFailover= */ false);
            }),
        Fault.createInstant(
            "rescale the sink",
            () ->
                admin.updateSink(
                    named,
                    update ->
                        update.setParallelism(draws.drawInt(1, SimulatedJob.MAX_PARALLELISM)))),
        Fault.createInstant(
            "pause or resume the sink",
            () -> admin.updateSink(named, update -> update.setPaused(draws.drawChance(0.3)))),
        Fault.createInstant(
            "throttle the sink",
            () ->
                admin.updateSink(
                    named,
                    update ->
                        update.setRowsPerSecond(
                            draws.drawChance(0.5) ? 0 : draws.drawInt(10, 200)))));
  }

  private BucketStore drawShard() {
    return draws.drawElement(sink.getShards());
  }

  private void rewindIfStopped() {
    world.getCluster().schedule(Duration.ofSeconds(2), this::rewindIfStopped);
    admin.fetchStatus().thenAccept(status -> status.getJobsList().forEach(this::rewindIfStopped));
  }

  private void rewindIfStopped(JobStatus status) {
    if (status.getSinks(0).getLastError().contains("behind the truncation point")
        && world.getMetadata().findLog(job.getLogId()) != null) {
      admin.sendRequest(
          Request.newBuilder()
              .setRewindSink(
                  RewindSinkRequest.newBuilder()
                      .setJobName(job.getName())
                      .setSinkName(submitted.getSpec().getName())
                      .setRewindNumber(getSinkState().getClaims().getRewindCount() + 1)));
    }
  }

  private SinkState getSinkState() {
    return job.getLog().getSinks().iterator().next();
  }
}
