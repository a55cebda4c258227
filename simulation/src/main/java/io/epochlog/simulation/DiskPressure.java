package io.epochlog.simulation;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.fake.FakeCluster;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The scenario for small disks. Sources are unthrottled, and the sinks of one job are usually down,
 * so that it takes all the space that it can get. Once the other faults have ended, the other jobs
 * must still make progress, and so must a job that is submitted then.
 */
final class DiskPressure {
  private static final Duration OFFER_INTERVAL = Duration.ofMillis(100);
  private static final Duration OPERATOR_INTERVAL = Duration.ofSeconds(2);
  private static final Duration UNTHROTTLED_TIME = Duration.ofSeconds(30);
  private static final int MAX_UNSAVED_ROWS = 400;

  /** More than the minimum limit of a job, so that space has to be reclaimed in between. */
  private static final long EXPECTED_INGEST_BYTES = 30_000;

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final RecoveryCheck recovery;
  private final int nodeBytes;
  private @Nullable SimulatedJob stalledJob;
  private GetStatusResponse status = GetStatusResponse.getDefaultInstance();
  private long lastBackpressureNanos;
  private boolean active = true;
  private boolean hasAddedLargeNodes;

  /** Limits the capacity of each blob node, which must not have started. */
  DiskPressure(World world, SimulatedCluster cluster, Administrator admin, RecoveryCheck recovery) {
    this.world = world;
    this.cluster = cluster;
    this.admin = admin;
    this.recovery = recovery;
    draws = world.getDraws();
    nodeBytes = draws.drawMagnitude(150_000, 300_000);
    int maxExtraBytes = draws.drawChance(0.3) ? nodeBytes / 2 : 0;
    cluster.blobNodes.forEach(
        host -> host.setCapacityBytes(nodeBytes + draws.drawInt(0, maxExtraBytes)));
  }

  /** The rows ahead of such an engine's barrier fit the commit reserve, so it needs no operator. */
  static void limitCheckpointSize(EngineHost engine) {
    engine.hasBoundedBuffers = true;
    engine.job.getSource().setMaxPaddingBytes(200);
  }

  void startLoad() {
    stalledJob = draws.drawChance(0.75) ? world.getJobs().getFirst() : null;
    offerRows();
    world.getCluster().schedule(OPERATOR_INTERVAL, this::followAdvice);
  }

  /** Runs the progress checks, and then ends the load. */
  void checkProgress(Runnable submitJob) {
    SimulatedJob stalled = stalledJob;
    if (stalled != null) {
      waitUntilJobIsLimited(
          "StatusNamesTheDiskLimit", stalled, () -> describeUnlimitedJob(stalled));
      world.recordCoverage(Coverage.JOB_REACHED_DISK_LIMIT);
      if (draws.drawChance(0.3)) {
        stopSpareBlobNode();
      }
      if (world.getJobs().size() == 1 || draws.drawChance(0.3)) {
        submitJob.run();
      }
    }
    checkIngest();
    if (stalled != null && draws.drawChance(0.4)) {
      checkAddedNode(stalled);
    }
    active = false;
  }

  private void offerRows() {
    if (!active) {
      return;
    }
    world.getCluster().schedule(OFFER_INTERVAL, this::offerRows);
    for (SimulatedJob job : world.getJobs()) {
      long unsavedRows = job.getSource().getOfferedRowCount() - job.getSavedRows().getRowCount();
      if (unsavedRows < MAX_UNSAVED_ROWS) {
        job.getSource().offerRows(draws.drawInt(1, MAX_UNSAVED_ROWS / 2));
      }
    }
    if (stalledJob != null) {
      stalledJob.getSinks().forEach(sink -> sink.setMode(SimulatedSink.Mode.REFUSING));
    }
  }

  /**
   * Some settings allow so few rows in each epoch that the job cannot fill its space in time. The
   * deadline restarts only for a job that grows and that the cluster does not throttle.
   */
  private void waitUntilJobIsLimited(
      String name, SimulatedJob job, Supplier<String> unmetCondition) {
    FakeCluster clock = world.getCluster();
    long deadlineNanos = clock.getNanoTime() + RecoveryCheck.STEP_DEADLINE.toNanos();
    long expectedBytes = job.getLog().getSaved().getTotalBytes() + EXPECTED_INGEST_BYTES;
    recovery.waitUntil(
        name,
        () ->
            clock.getNanoTime() >= deadlineNanos
                    && clock.getNanoTime() - lastBackpressureNanos >= UNTHROTTLED_TIME.toNanos()
                    && job.getLog().getSaved().getTotalBytes() >= expectedBytes
                ? ""
                : unmetCondition.get());
    if (world.getViolation() == null && !unmetCondition.get().isEmpty()) {
      waitUntilJobIsLimited(name, job, unmetCondition);
    }
  }

  private String describeUnlimitedJob(SimulatedJob stalled) {
    pollCluster();
    for (JobStatus job : status.getJobsList()) {
      if (job.getName().equals(stalled.getName()) && job.getBackpressured()) {
        lastBackpressureNanos = world.getCluster().getNanoTime();
        if (!job.getDiskHolder().isEmpty()
            && job.getBacklogBytes() + job.getStagedBytes() >= 0.95 * job.getEffectiveCapBytes()) {
          return "";
        }
      }
    }
    return stalled.getName() + " is not throttled at an effective cap below its backlog_cap";
  }

  private void stopSpareBlobNode() {
    recovery.waitUntil(
        "ReplicasAreRepairedOrDisksAreFull",
        () -> {
          pollCluster();
          return status.getRepairError().isEmpty() ? recovery.describeDamagedReplicas() : "";
        });
    BlobHost stopped = draws.drawElement(cluster.blobNodes);
    if (recovery.describeDamagedReplicas().isEmpty()
        && cluster.hasReplicaDomains(host -> !host.equals(stopped) && host.isRunning())) {
      stopped.losePower();
    }
  }

  /** Without a stalled job, the jobs together write more than a disk holds. */
  private void checkIngest() {
    long ingestBytes =
        stalledJob == null ? 2L * nodeBytes / world.getJobs().size() : EXPECTED_INGEST_BYTES;
    for (long checked = 0; checked < ingestBytes; checked += EXPECTED_INGEST_BYTES / 3) {
      Map<SimulatedJob, Long> expected = new HashMap<>();
      for (SimulatedJob job : listAcceptedJobs()) {
        expected.put(
            job, measureProgress(job) + (job.equals(stalledJob) ? 1 : EXPECTED_INGEST_BYTES / 3));
      }
      recovery.waitUntil(
          "JobsMakeProgressOnFullDisks",
          () -> {
            pollCluster();
            return listAcceptedJobs().stream()
                .filter(job -> !job.equals(stalledJob) || job.getLog().getSpec().hasSource())
                .filter(job -> measureProgress(job) < expected.getOrDefault(job, 0L))
                .filter(job -> !lacksSpaceForCheckpoint(job))
                .map(job -> job.getName() + " is stuck")
                .findFirst()
                .orElse("");
          });
    }
  }

  /** Follows the advice of the error for a checkpoint that exceeds its job's share. */
  private void followAdvice() {
    world.getCluster().schedule(OPERATOR_INTERVAL, this::followAdvice);
    admin
        .fetchStatus()
        .thenAccept(
            fetched ->
                listAcceptedJobs().stream()
                    .filter(job -> reportsOversizedCheckpoint(fetched, job))
                    .forEach(this::addSpace));
  }

  /** Nodes are added only after the progress checks, which need short disks. */
  private void addSpace(SimulatedJob job) {
    if (!hasUnreachableCap(job)) {
      admin.updateJob(job, update -> update.setBacklogCapBytes(SimulatedJob.UNREACHABLE_CAP_BYTES));
    }
    if (!active && !hasAddedLargeNodes) {
      hasAddedLargeNodes = true;
      for (int index = 0; index < BlobTable.REPLICA_COUNT; index++) {
        cluster.addBlobNode(world, "large-domain-" + index).startIfStopped();
      }
    }
  }

  private static boolean hasUnreachableCap(SimulatedJob job) {
    return job.getLog().getSpec().getBacklogCapBytes() >= SimulatedJob.UNREACHABLE_CAP_BYTES;
  }

  /** Returns whether a barrier waits behind all input, and status shows that this does not fit. */
  private boolean reportsOversizedCheckpoint(GetStatusResponse fetched, SimulatedJob job) {
    return cluster.engines.stream()
            .anyMatch(engine -> engine.job.equals(job) && !engine.hasBoundedBuffers)
        && fetched.getJobsList().stream()
            .filter(reported -> reported.getName().equals(job.getName()))
            .anyMatch(reported -> reported.getLastError().startsWith("uncommitted rows fill"));
  }

  /** Returns whether one checkpoint exceeds the share that {@code job} gets with any cap. */
  private boolean lacksSpaceForCheckpoint(SimulatedJob job) {
    return hasUnreachableCap(job) && reportsOversizedCheckpoint(status, job);
  }

  /** The stalled job takes no rows, and its checkpoints go on. */
  private long measureProgress(SimulatedJob job) {
    LogState log = job.getLog();
    return job.equals(stalledJob)
        ? log.getCommittedEpoch().value()
        : log.getSaved().getTotalBytes();
  }

  /** The stalled job's rows stay where they are, so only moves can fill the new node. */
  private void checkAddedNode(SimulatedJob stalled) {
    BlobHost added = cluster.addBlobNode(world, "added-domain");
    added.setCapacityBytes(nodeBytes);
    added.startIfStopped();
    waitUntilJobIsLimited(
        "AnAddedNodeAddsSpace",
        stalled,
        () -> {
          String unlimited = describeUnlimitedJob(stalled);
          double fullestFraction =
              cluster.blobNodes.stream()
                  .filter(BlobHost::isRunning)
                  .mapToDouble(BlobHost::getUsedFraction)
                  .max()
                  .orElseThrow();
          return added.getUsedFraction() < fullestFraction - 0.2
              ? "%s is %.2f full, and another node is %.2f full"
                  .formatted(added.getName(), added.getUsedFraction(), fullestFraction)
              : unlimited;
        });
    world.recordCoverage(Coverage.ADDED_NODE_FILLED);
  }

  private List<SimulatedJob> listAcceptedJobs() {
    return world.getJobs().stream()
        .filter(job -> world.getMetadata().findLog(job.getLogId()) != null)
        .toList();
  }

  /** Repeated on each poll, because a delayed request can bring back an earlier setting. */
  private void pollCluster() {
    for (SimulatedJob job : listAcceptedJobs()) {
      recovery.removeLimits(
          job,
          job.equals(stalledJob)
              ? SimulatedJob.UNREACHABLE_CAP_BYTES
              : RecoveryCheck.MIN_CAP_BYTES);
    }
    recovery.endDrains();
    cluster.engines.forEach(engine -> engine.completesEveryCheckpoint = engine.hasBoundedBuffers);
    admin.fetchStatus().thenAccept(fetched -> status = fetched);
    if (!status.getRepairError().isEmpty()) {
      world.recordCoverage(Coverage.REPAIR_BLOCKED_BY_FULL_DISKS);
    }
  }
}
