package io.epochlog.simulation;

import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.simulation.invariant.ChangesMatchTheirRows;
import io.epochlog.simulation.invariant.CheckpointsMatchSource;
import io.epochlog.simulation.invariant.RowsCommitOnceInOrder;
import io.epochlog.simulation.invariant.SinksSeeOnlySavedRows;
import io.epochlog.simulation.invariant.SinksWithLostRowsStayStopped;
import io.epochlog.simulation.model.BucketSink;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One seed in which the coordinators return from a backup, before the blob nodes. The leader must
 * report the loss. The operator then restores the current metadata, which must lose nothing, or
 * accepts the loss, after which each sink is exact or stays stopped.
 */
final class RollbackSimulation {
  /** A blob node stores its watermark 5 s after a change, and a checkpoint must precede that. */
  private static final int MIN_LOST_MILLIS = 12_000;

  /** No blob is deleted, so the backup's backlog is complete. */
  private static final Duration RETENTION = Duration.ofHours(1);

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final SimulatedJob job;
  private final Administrator admin;
  private final RowsCommitOnceInOrder output;
  private final SinksWithLostRowsStayStopped stoppedSinks;
  private final RecoveryCheck recovery;
  private final @Nullable BucketSink buckets;
  private final List<Runnable> outageEnds = new ArrayList<>();
  private boolean hasLostBucketRows;
  private boolean offering = true;

  RollbackSimulation(World world, boolean shardsByGroupKey) {
    this.world = world;
    draws = world.getDraws();
    cluster = new SimulatedCluster(world);
    // With one vnode, a replay has the sequences of the lost rows.
    job =
        new SimulatedJob(
            world,
            "job1",
            () -> draws.drawChance(0.5) ? 1 : draws.drawInt(2, 12),
            () -> draws.drawInt(1, 4));
    buckets = shardsByGroupKey ? new BucketSink(world, job) : null;
    admin = new Administrator(world, cluster.config);
    output = new RowsCommitOnceInOrder(world);
    stoppedSinks = new SinksWithLostRowsStayStopped(world);
    recovery = new RecoveryCheck(world, cluster, admin, output);
  }

  void runPhases() {
    List.of(
            new CheckpointsMatchSource(world),
            new SinksSeeOnlySavedRows(world),
            stoppedSinks,
            new ChangesMatchTheirRows(world),
            output)
        .forEach(world::addObserver);
    cluster.getHosts().forEach(SimulatedHost::startIfStopped);
    submitJob();
    runFor(draws.drawMillis(1000, 4000));

    // This node misses the lost checkpoints, and returns first.
    BlobHost absentNode = cluster.blobNodes.getLast();
    boolean hasAbsentNode =
        cluster.hasReplicaDomains(host -> !host.equals(absentNode)) && draws.drawChance(0.5);
    if (hasAbsentNode) {
      absentNode.losePower();
    }
    int backupEntryCount = cluster.consensus.getEntryCount();
    saveLostCheckpoints();

    cluster.coordinators.forEach(SimulatedHost::losePower);
    cluster.blobNodes.forEach(SimulatedHost::losePower);
    if (draws.drawChance(0.3)) {
      cluster.workers.forEach(SimulatedHost::losePower);
    }
    cluster.consensus.restoreBackup(backupEntryCount);
    cluster.coordinators.forEach(SimulatedHost::startIfStopped);
    cluster.workers.forEach(SimulatedHost::startIfStopped);
    if (hasAbsentNode) {
      absentNode.startIfStopped();
    }
    runFor(draws.drawMillis(1, draws.drawChance(0.5) ? 3000 : 40_000));
    cluster.consensus.startElection();
    runFor(draws.drawMillis(1, 3000));
    cluster.blobNodes.forEach(SimulatedHost::startIfStopped);
    waitForReportedLoss();
    runFor(draws.drawMillis(1, 5000));

    resolveLoss();
    checkDelivery();
  }

  private void submitJob() {
    world.addJob(job);
    SubmitJobRequest.Builder submission = job.drawSubmission().toBuilder();
    submission
        .getJobBuilder()
        .setRetentionMs(RETENTION.toMillis())
        .setBacklogCapBytes(SimulatedJob.UNREACHABLE_CAP_BYTES);
    if (buckets != null) {
      submission.clearSinks().addSinks(buckets.drawSink());
    }
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission));
    recovery.waitUntil(
        "JobsAreAccepted",
        () -> world.getMetadata().findLog(job.getLogId()) == null ? job.getName() : "");
    offerRows();
  }

  private void offerRows() {
    if (offering) {
      job.getSource().offerRows(draws.drawInt(1, 3));
    }
    world.getCluster().schedule(Duration.ofMillis(100), this::offerRows);
  }

  /** A sink that is down meanwhile combines the rows in memory. */
  private void saveLostCheckpoints() {
    for (SimulatedSink sink : job.getSinks()) {
      sink.setMode(draws.drawChance(0.5) ? SimulatedSink.Mode.REFUSING : SimulatedSink.Mode.UP);
    }
    if (buckets != null && draws.drawChance(0.7)) {
      buckets.getShards().forEach(shard -> outageEnds.add(shard.startOutage()));
    }
    runFor(draws.drawMillis(MIN_LOST_MILLIS, 15_000));
    offering = false;
    runFor(draws.drawMillis(1, 5000));
  }

  private void waitForReportedLoss() {
    Set<String> errors = new TreeSet<>();
    recovery.waitUntil(
        "RollbacksAreReported",
        () -> {
          admin.fetchStatus().thenAccept(status -> errors.add(status.getJobs(0).getLastError()));
          return errors.stream().anyMatch(error -> error.contains("have lost checkpoints"))
              ? ""
              : "the errors are " + errors;
        });
  }

  private void resolveLoss() {
    if (draws.drawChance(0.6)) {
      world.recordCoverage(Coverage.METADATA_LOSS_ACCEPTED);
      cluster.consensus.acceptLoss();
      hasLostBucketRows =
          buckets != null && buckets.findHighestSequence() > job.getSavedRows().getRowCount();
    } else {
      world.recordCoverage(Coverage.CURRENT_METADATA_RESTORED);
      cluster.coordinators.forEach(SimulatedHost::losePower);
      cluster.consensus.restoreCurrentEntries();
      cluster.coordinators.forEach(SimulatedHost::startIfStopped);
    }
    runFor(draws.drawMillis(1, 20_000));
    job.getSinks().forEach(sink -> sink.setMode(SimulatedSink.Mode.UP));
    outageEnds.forEach(Runnable::run);
    offering = true;
    runFor(Duration.ofSeconds(20));
    offering = false;
  }

  private void checkDelivery() {
    recovery.waitUntil("EveryOfferedRowIsSaved", recovery::describeUnsavedRows);
    recovery.waitUntil("ReplicasAreRepaired", recovery::describeDamagedReplicas);
    if (buckets != null) {
      // A commit to a bucket with lost rows is a violation.
      recovery.waitUntil(
          "EverySavedRowIsDelivered",
          () -> hasLostBucketRows ? "" : buckets.describeUndeliveredRows());
      return;
    }
    for (SimulatedSink sink : job.getSinks()) {
      if (stoppedSinks.hasLostRows(sink)) {
        world.recordCoverage(Coverage.SINK_AHEAD_OF_ACCEPTED_LOSS);
      } else {
        recovery.waitUntil(
            "EverySavedRowIsDelivered", () -> recovery.describeUndeliveredRows(sink));
      }
    }
  }

  private void runFor(Duration duration) {
    world.getCluster().runUntil(() -> world.getViolation() != null, duration);
  }
}
