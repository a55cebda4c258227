package io.epochlog.simulation;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.fake.FakeCluster;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.Request;
import io.epochlog.simulation.invariant.RowsCommitOnceInOrder;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SimulatedSource;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a cluster must reach, in this order, once its faults have ended. */
final class RecoveryCheck {
  /** Covers the coordinator's 30 s timeout for a repair. */
  static final Duration STEP_DEADLINE = Duration.ofSeconds(75);

  private static final Logger LOG = LoggerFactory.getLogger(RecoveryCheck.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Low enough that ingest has to resume at the cap, and high enough to meet the deadline. */
  static final long MIN_CAP_BYTES = 20_000;

  private final World world;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final RowsCommitOnceInOrder output;
  private long minCapBytes;

  RecoveryCheck(
      World world, SimulatedCluster cluster, Administrator admin, RowsCommitOnceInOrder output) {
    this.world = world;
    this.cluster = cluster;
    this.admin = admin;
    this.output = output;
  }

  /** Runs every step. {@code sinksStayDown} keeps a backlog until its replicas are repaired. */
  void checkRecovery(boolean sinksStayDown) {
    minCapBytes = sinksStayDown ? SimulatedJob.UNREACHABLE_CAP_BYTES : MIN_CAP_BYTES;
    setSinkModes(sinksStayDown ? SimulatedSink.Mode.REFUSING : SimulatedSink.Mode.UP);
    waitUntil("EveryOfferedRowIsSaved", this::describeUnsavedRows);
    if (sinksStayDown) {
      waitUntil("ReplicasAreRepaired", this::describeDamagedReplicas);
      waitUntil("BlobsSpanThreeDomains", this::describeReducedSpread);
      setSinkModes(SimulatedSink.Mode.UP);
    }
    waitUntil("EverySavedRowIsDelivered", () -> describeUnsavedRows() + describeUndeliveredRows());
    checkReclamation();
  }

  /** Makes later waits raise each cap to {@link #MIN_CAP_BYTES}, as {@link #checkRecovery} does. */
  void raiseCaps() {
    minCapBytes = MIN_CAP_BYTES;
  }

  /** Runs the steps that follow the delivery of every row. */
  void checkReclamation() {
    waitUntil("DeliveredDataIsReclaimed", this::describeStoredData);
    waitUntil("DroppedJobsLeakNothing", this::dropJobsAndDescribeLeaks);
    waitUntil(
        "CoordinatorsAgree",
        () -> cluster.consensus.haveMembersConverged() ? "" : "their snapshots differ");
  }

  /**
   * Runs until {@code unmetCondition} returns an empty string, and records a violation at the
   * deadline.
   */
  void waitUntil(String name, Supplier<String> unmetCondition) {
    FakeCluster clock = world.getCluster();
    long deadlineNanos = clock.getNanoTime() + STEP_DEADLINE.toNanos();
    LOG.info("WAITING FOR {}", name);
    while (world.getViolation() == null) {
      String description = unmetCondition.get();
      if (description.isEmpty()) {
        return;
      }
      if (clock.getNanoTime() >= deadlineNanos) {
        world.recordViolation(name + ": " + description);
        admin.fetchStatus().thenAccept(status -> LOG.info("Status: {}", status));
      }
      clock.runFor(POLL_INTERVAL);
    }
  }

  private void setSinkModes(SimulatedSink.Mode mode) {
    world.getJobs().forEach(job -> job.getSinks().forEach(sink -> sink.setMode(mode)));
  }

  /** Repeated on each poll, because a command can time out. */
  void removeLimits(SimulatedJob job, long capBytes) {
    LogState log = job.getLog();
    JobSpec spec = log.getSpec();
    if (log.isPaused() || spec.hasHistoricalReadLimit() || spec.getBacklogCapBytes() < capBytes) {
      admin.updateJob(
          job,
          update ->
              update
                  .setPaused(false)
                  .setHistoricalReadLimit(-1)
                  .setBacklogCapBytes(Math.max(capBytes, spec.getBacklogCapBytes())));
    }
    for (SinkState sink : log.getSinks()) {
      if (sink.isPaused() || sink.getSpec().getRowsPerSecond() > 0) {
        admin.updateSink(
            job.getSink(sink.getId().toString()),
            update -> update.setPaused(false).setRowsPerSecond(0));
      }
    }
  }

  /** Repeated on each poll, because a command can time out. */
  void endDrains() {
    cluster.blobNodes.stream()
        .filter(host -> world.getMetadata().isDraining(host.getName()))
        .forEach(host -> admin.setDraining(host, false));
  }

  String describeUnsavedRows() {
    for (SimulatedJob job : world.getJobs()) {
      removeLimits(job, minCapBytes);
    }
    for (SimulatedJob job : world.getJobs()) {
      SimulatedSource source = job.getSource();
      if (job.getSavedRows().getRowCount() != source.getOfferedRowCount()) {
        return "%s saved %d of %d rows. "
            .formatted(
                job.getName(), job.getSavedRows().getRowCount(), source.getOfferedRowCount());
      }
      if (source.hasEnded() && !job.getLog().hasInputEnded()) {
        return job.getName() + " has not recorded the end of its input. ";
      }
    }
    return "";
  }

  String describeDamagedReplicas() {
    for (BlobRecord blob : listBlobsWithRows()) {
      for (BlobHost host : cluster.blobNodes) {
        boolean isIntact =
            host.isRunning()
                && host.getDisk().hasIntactReplica(blob.getBlobId(), blob.getCommittedLength());
        if (!isIntact && blob.getNodeIdsList().contains(host.getName())) {
          return "blob " + blob.getBlobId() + " is damaged on " + host.getName();
        }
      }
    }
    return "";
  }

  /** The faults leave three failure domains running. */
  private String describeReducedSpread() {
    endDrains();
    return listBlobsWithRows().stream()
        .filter(
            blob ->
                !cluster.hasReplicaDomains(host -> blob.getNodeIdsList().contains(host.getName())))
        .findFirst()
        .map(blob -> "blob " + blob.getBlobId() + " is on " + blob.getNodeIdsList())
        .orElse("");
  }

  private String describeUndeliveredRows() {
    return world.getJobs().stream()
        .flatMap(job -> job.getActiveSinks().stream())
        .map(this::describeUndeliveredRows)
        .collect(Collectors.joining());
  }

  String describeUndeliveredRows(SimulatedSink sink) {
    for (int vnode = 0; vnode < sink.getJob().getVnodeCount(); vnode++) {
      if (!output.hasCommitted(sink, vnode, Long.MAX_VALUE)) {
        return "%s of %s lacks rows of vnode %d. "
            .formatted(sink.getName(), sink.getJob().getName(), vnode);
      }
    }
    return "";
  }

  private String describeStoredData() {
    for (SimulatedJob job : world.getJobs()) {
      removeLimits(job, minCapBytes);
      if (job.getLog().getBacklogRows() != 0 || job.getLog().getBacklogBytes() != 0) {
        return "%s has a backlog of %d bytes"
            .formatted(job.getName(), job.getLog().getBacklogBytes());
      }
    }
    return listBlobsWithRows().stream()
        .findFirst()
        .map(blob -> "blob " + blob.getBlobId() + " is not deleted")
        .orElse("");
  }

  private String dropJobsAndDescribeLeaks() {
    StringBuilder leaks = new StringBuilder();
    for (LogState log : world.getMetadata().getLogs()) {
      leaks.append(log.getSpec().getName()).append(" is not dropped. ");
      admin.sendRequest(
          Request.newBuilder()
              .setDropJob(
                  DropJobRequest.newBuilder()
                      .setJobName(log.getSpec().getName())
                      .setDiscardRetained(true)));
    }
    cluster.getHosts().stream()
        .filter(SimulatedHost::isRunning)
        .forEach(host -> leaks.append(host.describeLeaks()));
    return leaks.toString();
  }

  private List<BlobRecord> listBlobsWithRows() {
    return world.getMetadata().getBlobs().getBlobsAfter(0).stream()
        .filter(blob -> blob.getCommittedLength() > 0)
        .toList();
  }
}
