package io.epochlog.coordinator.blobs;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.epochlog.coordinator.proto.AllocateBlobs;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.ReplicaSet;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.AllocateBlobsResponse;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.ReportBlobNodesRequest;
import io.epochlog.rpc.proto.ReportBlobNodesResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Allocates, repairs, moves and reclaims blobs. */
public final class BlobService {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
  private static final Duration FIRST_SWEEP_TIMEOUT = Duration.ofSeconds(6);
  private static final int MAX_BLOBS_PER_REQUEST = 16;

  private final Term term;
  private final MetadataLossDetector guard;
  private final BlobNodeRegistry nodes;
  private final BlobNodeObservers observers;
  private final BlobPlacer placer;
  private final DegradedBlobs degraded;
  private final BlobRepairer repairer;
  private final OrphanBlobs orphans;
  private final CommandQueue allocations;
  private final BlobBalancer balancer;
  private final BlobReclaimer reclaimer;
  private final DiskController disks;
  private long lastMaintenanceActiveNanos;
  private boolean haveInventoriesArrived;

  /** Creates the service for one term. */
  public BlobService(Term term, CommandQueue backgroundCommands) {
    this.term = term;
    BlobNodeEvidence evidence =
        new BlobNodeEvidence(
            term.getHealth(), term::getActiveNanos, () -> term.getState().getBlobNodes().keySet());
    guard = new MetadataLossDetector(term);
    term.setVerificationCheck(guard::canSaveCheckpoints);
    nodes = new BlobNodeRegistry(term, evidence, guard);
    observers = new BlobNodeObservers(term, nodes, evidence);
    placer = new BlobPlacer(term.getRandom(), term.getState().getBlobs());
    degraded = new DegradedBlobs(term, nodes);
    repairer = new BlobRepairer(term, nodes, degraded, backgroundCommands);
    balancer = new BlobBalancer(term, nodes, repairer);
    reclaimer = new BlobReclaimer(term, nodes, backgroundCommands);
    disks = new DiskController(term, nodes, degraded, reclaimer);
    orphans = new OrphanBlobs(term);
    allocations = new CommandQueue(term);
  }

  public BlobNodeRegistry getNodes() {
    return nodes;
  }

  public DiskController getDisks() {
    return disks;
  }

  /** Checks the nodes, and now and then the blobs. Called on each tick. */
  public void advanceState() {
    nodes.updateNodes();
    guard.advanceState();
    haveInventoriesArrived = haveInventoriesArrived || nodes.haveInventoriesArrived();
    if (!haveInventoriesArrived) {
      return;
    }
    if (term.hasElapsed(lastMaintenanceActiveNanos, MAINTENANCE_INTERVAL)) {
      lastMaintenanceActiveNanos = term.getActiveNanos();
      degraded.sweepBlobs();
      if (guard.hasLoss()) {
        return;
      }
      repairer.advanceRepairs();
      nodes.evictSurplusReplicas(repairer::isCopying);
      balancer.startMoves();
      orphans.findOrphans(nodes.getUnusableNodeIds());
      reclaimer.reclaimBlobs();
    } else if (!degraded.hasSweptAllBlobs()) {
      degraded.sweepBlobs();
    }
  }

  /** Returns whether {@link #describeBlobs} should wait for a new leader's first sweep. */
  public boolean isFirstSweepPending() {
    return !degraded.hasSweptAllBlobs() && !term.hasElapsed(0, FIRST_SWEEP_TIMEOUT);
  }

  /** Returns whether checkpoints are known to be lost, and the operator has not accepted that. */
  public boolean hasMetadataLoss() {
    return guard.hasLoss();
  }

  /** Returns whether this leader has compared its metadata with a blob node, and found no loss. */
  public boolean isMetadataVerified() {
    return guard.isVerified();
  }

  /**
   * Returns whether a sink may get a new generation. One of rolled-back metadata would fence the
   * sink's target against the current metadata.
   */
  public boolean canStartSinkTasks() {
    return guard.canStartSinkTasks();
  }

  /** Returns why {@link #canStartSinkTasks} is false, unless a loss is known. */
  public Optional<String> describeSinkTaskWait() {
    return guard.describeSinkTaskWait();
  }

  /** Like {@link #isMetadataVerified}, for as many nodes as a blob has replicas. */
  public boolean canSaveCheckpoints() {
    return guard.canSaveCheckpoints();
  }

  /**
   * Completes with {@link #isMetadataVerified}, after a short wait for a term's first heartbeat.
   */
  public CompletableFuture<Boolean> waitForMetadataVerification() {
    return guard.waitForVerification();
  }

  /** Fails the waiting requests, because the term has ended. */
  public void stop() {
    guard.stop();
  }

  /** Tells the blob nodes, in their next heartbeats, that {@code log} has a new checkpoint. */
  public void recordCheckpoint(LogState log) {
    guard.recordCheckpoint(log);
  }

  /**
   * Returns whether an open blob of {@code log} lacks a replica or has one on an unusable node, and
   * its writer could continue in another blob, or whether one is among {@link
   * #listBlockedOpenBlobs}.
   */
  public boolean hasDegradedOpenBlob(LogState log) {
    if (!nodes.canPlaceBlobs()) {
      return !listBlockedOpenBlobs(log).isEmpty();
    }
    return term.getState().getBlobs().listOpenBlobs(log).stream()
        .anyMatch(
            blob ->
                degraded.lacksReplica(blob.getBlobId())
                    || !Collections.disjoint(blob.getNodeIdsList(), nodes.getUnusableNodeIds()));
  }

  /**
   * Returns the open blobs of {@code log} that lack a replica although all their nodes are usable.
   */
  public List<Long> listDamagedOpenBlobs(LogState log) {
    if (degraded.countUnderReplicatedBlobs() == 0 || !nodes.canPlaceBlobs()) {
      return List.of();
    }
    return term.getState().getBlobs().listOpenBlobs(log).stream()
        .filter(
            blob ->
                degraded.lacksReplica(blob.getBlobId())
                    && Collections.disjoint(blob.getNodeIdsList(), nodes.getUnusableNodeIds()))
        .map(BlobRecord::getBlobId)
        .toList();
  }

  /**
   * Returns the open blobs of {@code log} whose last replica a second node could copy, while no
   * blob can be placed. A writer with pending rows cannot close them, and only closed blobs are
   * copied.
   */
  public List<BlobRecord> listBlockedOpenBlobs(LogState log) {
    if (nodes.canPlaceBlobs() || nodes.getTargets().nodes().size() < 2) {
      return List.of();
    }
    return term.getState().getBlobs().listOpenBlobs(log).stream()
        .filter(degraded::hasOneReplica)
        .toList();
  }

  /** Answers a blob node with its deletions and repairs. */
  public BlobHeartbeatResponse recordHeartbeat(BlobHeartbeatRequest heartbeat) {
    observers.recordHeartbeat(heartbeat.getNode().getNodeId());
    return nodes
        .recordHeartbeat(heartbeat)
        .addAllRepairs(repairer.getTasks(heartbeat.getNode().getNodeId()))
        .build();
  }

  /** Records what a process with writers has seen of blob nodes, and returns its probes. */
  public ReportBlobNodesResponse recordReport(ReportBlobNodesRequest report) {
    return observers.recordReport(report);
  }

  /** Records new blobs for the writer of {@code vnodes}. */
  public CompletableFuture<AllocateBlobsResponse> allocateBlobs(
      AllocateBlobsRequest request, VnodeRangeMessage vnodes) {
    require(
        request.getConstraintsCount() <= MAX_BLOBS_PER_REQUEST,
        ErrorCode.INVALID_ARGUMENT,
        "%d blobs were requested at once; the limit is %d",
        request.getConstraintsCount(),
        MAX_BLOBS_PER_REQUEST);
    List<ReplicaSet> replicaSets = reserveReplicas(request.getConstraintsList());
    List<Long> abandonedIds = request.getAbandonedBlobIdsList();
    if (replicaSets.isEmpty() && abandonedIds.isEmpty()) {
      return CompletableFuture.completedFuture(AllocateBlobsResponse.getDefaultInstance());
    }
    AllocateBlobs.Builder command =
        AllocateBlobs.newBuilder()
            .setLogId(request.getWriter().getLogId())
            .setGeneration(request.getWriter().getGeneration())
            .setVnodes(vnodes)
            .addAllAbandonedBlobIds(abandonedIds)
            .addAllReplicaSets(replicaSets);
    return awaitBlobs(
            replicaSets, allocations.submitCommand(Command.newBuilder().setAllocateBlobs(command)))
        .thenApply(
            blobs ->
                AllocateBlobsResponse.newBuilder()
                    .addAllBlobs(describeUndeliveredBlobs(request, vnodes))
                    .addAllBlobs(blobs)
                    .addAllClosedBlobIds(abandonedIds)
                    .build());
  }

  private List<BlobPlacement> describeUndeliveredBlobs(
      AllocateBlobsRequest request, VnodeRangeMessage vnodes) {
    return orphans.listUndeliveredBlobs(request, vnodes).stream()
        .map(
            blob ->
                describeBlob(
                    blob.getBlobId(),
                    ReplicaSet.newBuilder().addAllNodeIds(blob.getNodeIdsList()).build()))
        .toList();
  }

  /** Chooses a set for each constraint that can be met. {@link #awaitBlobs} must follow. */
  public List<ReplicaSet> reserveReplicas(List<BlobConstraint> constraints) {
    List<ReplicaSet> replicaSets = new ArrayList<>();
    for (BlobConstraint constraint : constraints) {
      placer.chooseReplicas(nodes.getTargets(), constraint).ifPresent(replicaSets::add);
    }
    return replicaSets;
  }

  /** Returns the blobs that the command of {@code result} has allocated on {@code replicaSets}. */
  public CompletableFuture<List<BlobPlacement>> awaitBlobs(
      List<ReplicaSet> replicaSets, CompletableFuture<CommandResult> result) {
    return result
        .whenComplete((_, _) -> replicaSets.forEach(placer::releaseReplicas))
        .thenApply(
            applied ->
                Streams.zip(
                        applied.getBlobIdsList().stream(), replicaSets.stream(), this::describeBlob)
                    .toList());
  }

  private BlobPlacement describeBlob(long blobId, ReplicaSet replicas) {
    return BlobPlacement.newBuilder()
        .setBlobId(blobId)
        .addAllReplicas(
            Lists.transform(
                replicas.getNodeIdsList(), nodeId -> nodes.describeReplica(nodeId).build()))
        .build();
  }

  /** Returns {@code report} with a segment that also closes its writer's {@link OrphanBlobs}. */
  public ReportPhaseRequest addOrphansToSegment(ReportPhaseRequest report) {
    return orphans.addOrphansToSegment(report);
  }

  /** Adds the health of the blobs to {@code status}. */
  public void describeBlobs(GetStatusResponse.Builder status) {
    disks.describeCluster(status);
    status
        .setRepairError(repairer.getError())
        .setSpreadWarning(nodes.getSpreadWarning())
        .setUnderReplicatedBlobs(degraded.countUnderReplicatedBlobs())
        .setUnavailableBlobs(degraded.countBlobs(DegradedBlobs.Defect.NO_REPLICA))
        .setReducedSpreadBlobs(degraded.countBlobs(DegradedBlobs.Defect.REDUCED_SPREAD))
        .setBlobCount(term.getState().getBlobs().getBlobCount());
  }
}
