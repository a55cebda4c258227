package io.epochlog.coordinator.blobs;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.Lists;
import io.epochlog.coordinator.proto.AllocateBlobs;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.DeleteBlobs;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.AllocateBlobsResponse;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Allocates, repairs and reclaims blobs. */
public final class BlobService {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_DELETIONS_PER_COMMAND = 1_000;
  private static final int MAX_BLOBS_PER_REQUEST = 16;

  private final Term term;
  private final BlobNodeRegistry nodes;
  private final BlobPlacer placer;
  private final BlobRepairer repairer;
  private final CommandQueue allocations;
  private final CommandQueue backgroundCommands;
  private long lastMaintenanceActiveNanos;
  private boolean deletionInFlight;

  /** Creates the service for one term. */
  public BlobService(Term term, CommandQueue backgroundCommands) {
    this.term = term;
    this.backgroundCommands = backgroundCommands;
    nodes = new BlobNodeRegistry(term);
    placer = new BlobPlacer(term.getRandom(), term.getState().getBlobs());
    repairer = new BlobRepairer(term, nodes, backgroundCommands);
    allocations = new CommandQueue(term);
  }

  public BlobNodeRegistry getNodes() {
    return nodes;
  }

  /** Checks the nodes, and now and then the blobs. Called on each tick. */
  public void advance() {
    nodes.updateNodes();
    if (term.hasElapsed(lastMaintenanceActiveNanos, MAINTENANCE_INTERVAL)) {
      lastMaintenanceActiveNanos = term.getActiveNanos();
      repairer.advanceRepairs();
      reclaimBlobs();
    }
  }

  /** Answers a blob node with its deletions and repairs. */
  public BlobHeartbeatResponse recordHeartbeat(BlobHeartbeatRequest heartbeat) {
    return nodes
        .recordHeartbeat(heartbeat)
        .addAllRepairs(repairer.getTasks(heartbeat.getNode().getNodeId()))
        .build();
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
    AllocateBlobs.Builder command =
        AllocateBlobs.newBuilder()
            .setLogId(request.getWriter().getLogId())
            .setGeneration(request.getWriter().getGeneration())
            .setVnodes(vnodes);
    for (BlobConstraint constraint : request.getConstraintsList()) {
      placer
          .chooseReplicas(nodes.getPlaceableNodes(), constraint)
          .ifPresent(command::addReplicaSets);
    }
    if (command.getReplicaSetsCount() == 0) {
      return CompletableFuture.completedFuture(AllocateBlobsResponse.getDefaultInstance());
    }
    return allocations
        .submitCommand(Command.newBuilder().setAllocateBlobs(command))
        .whenComplete((_, _) -> command.getReplicaSetsList().forEach(placer::releaseReplicas))
        .thenApply(
            result -> {
              AllocateBlobsResponse.Builder response = AllocateBlobsResponse.newBuilder();
              for (int i = 0; i < result.getBlobIdsCount(); i++) {
                response
                    .addBlobsBuilder()
                    .setBlobId(result.getBlobIds(i))
                    .addAllReplicas(
                        Lists.transform(
                            command.getReplicaSets(i).getNodeIdsList(), nodes::getReplica));
              }
              return response.build();
            });
  }

  /** Adds the health of the blobs to {@code status}. */
  public void describeBlobs(GetStatusResponse.Builder status) {
    status
        .setUnderReplicatedBlobs(repairer.countUnderReplicatedBlobs())
        .setUnavailableBlobs(repairer.countUnavailableBlobs())
        .setBlobCount(term.getState().getBlobs().getBlobCount());
  }

  private void reclaimBlobs() {
    if (deletionInFlight) {
      return;
    }
    List<Long> blobIds = new ArrayList<>();
    for (LogState log : term.getState().getLogs()) {
      blobIds.addAll(
          term.getState()
              .getBlobs()
              .findReclaimableBlobs(log, MAX_DELETIONS_PER_COMMAND - blobIds.size()));
    }
    if (!blobIds.isEmpty()) {
      deletionInFlight = true;
      backgroundCommands
          .deferCommand(
              Command.newBuilder().setDeleteBlobs(DeleteBlobs.newBuilder().addAllBlobIds(blobIds)))
          .whenComplete(
              (_, _) -> {
                deletionInFlight = false;
                nodes.recordDeletions(blobIds);
              });
    }
  }
}
