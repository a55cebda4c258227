package io.epochlog.coordinator.blobs;

import static io.epochlog.coordinator.state.Refusals.createError;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks, before cuts are replicated, that the replicas still hold their frames. The
 * acknowledgements may be a whole checkpoint interval old, and only committed bytes are repaired.
 *
 * <p>A replica that is known to be short refuses the segment. So do two that cannot be confirmed;
 * one is the ordinary failure of a node, which repair handles after the commit.
 */
public final class ExtentVerifier {
  /** Far more than the two heartbeats that settle a doubt. */
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(2);

  private enum ReplicaState {
    COMPLETE,
    SHORT,
    AWAITING_HEARTBEAT,
    UNREACHABLE
  }

  private final Term term;
  private final BlobNodeRegistry nodes;

  /** Creates a verifier that relies on the heartbeats in {@code nodes}. */
  public ExtentVerifier(Term term, BlobNodeRegistry nodes) {
    this.term = term;
    this.nodes = nodes;
  }

  /**
   * Completes when the segments with {@code extents} may be submitted, which is at once unless one
   * of their nodes has restarted or failed. Fails with {@code FENCED} if their rows must be
   * replayed.
   */
  public CompletableFuture<Void> verifyExtents(List<BlobExtent> extents) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    checkExtents(extents, term.getActiveNanos(), result);
    return result;
  }

  /** Makes one check of {@link #verifyExtents}, which began at {@code startActiveNanos}. */
  public boolean areConfirmed(List<BlobExtent> extents, long startActiveNanos) {
    return extents.stream().allMatch(extent -> isConfirmed(extent, startActiveNanos));
  }

  /**
   * Precedes the commit, so that no sweep sees the new lengths without knowing that they are new.
   */
  public void recordGrowth(List<BlobExtent> extents) {
    nodes.recordGrowth(extents);
  }

  private void checkExtents(
      List<BlobExtent> extents, long startActiveNanos, CompletableFuture<Void> result) {
    try {
      if (term.isStopped()) {
        throw Term.createNotLeaderError();
      }
      if (areConfirmed(extents, startActiveNanos)) {
        recordGrowth(extents);
        result.complete(null);
      } else {
        term.getLoop()
            .schedule(
                term.getOptions().tickInterval(),
                () -> checkExtents(extents, startActiveNanos, result));
      }
    } catch (RpcException refusal) {
      result.completeExceptionally(refusal);
    }
  }

  /** Returns false while heartbeats are awaited, and throws if the extent is lost. */
  private boolean isConfirmed(BlobExtent extent, long startActiveNanos) {
    BlobRecord blob = term.getState().getBlobs().findBlob(extent.getBlobId());
    if (blob == null || blob.getClosed() || extent.getLength() <= blob.getCommittedLength()) {
      // The state machine refuses the segment, or has these bytes already.
      return true;
    }
    boolean awaitsHeartbeat = false;
    List<String> unconfirmedIds = new ArrayList<>();
    for (String nodeId : blob.getNodeIdsList()) {
      ReplicaState state = classifyReplica(nodeId, extent, startActiveNanos);
      if (state == ReplicaState.SHORT) {
        throw createError(
            ErrorCode.FENCED,
            "%s holds %d of the %d bytes of blob %d that it has acknowledged; the rows since the last checkpoint must be written again",
            nodeId,
            nodes.getReportedLength(nodeId, blob.getBlobId()),
            extent.getLength(),
            blob.getBlobId());
      }
      awaitsHeartbeat |= state == ReplicaState.AWAITING_HEARTBEAT;
      if (state != ReplicaState.COMPLETE) {
        unconfirmedIds.add(nodeId);
      }
    }
    if (!term.hasElapsed(startActiveNanos, HEARTBEAT_TIMEOUT)) {
      return !awaitsHeartbeat && unconfirmedIds.size() <= 1;
    }
    if (unconfirmedIds.size() > 1) {
      throw createError(
          ErrorCode.FENCED,
          "the replicas of blob %d on %s cannot be confirmed; the rows since the last checkpoint must be written again",
          blob.getBlobId(),
          unconfirmedIds);
    }
    return true;
  }

  private ReplicaState classifyReplica(String nodeId, BlobExtent extent, long startActiveNanos) {
    BlobNodeSession session = nodes.findSession(nodeId);
    // After this delay the status counts the node's other replicas as replaced.
    if (session == null || nodes.hasBeenSilentFor(nodeId, term.getOptions().repairDelay())) {
      return ReplicaState.UNREACHABLE;
    }
    if (session.holdsAcknowledgedBytes(extent.getBlobId())
        || session.getLength(extent.getBlobId()) >= extent.getLength()) {
      return ReplicaState.COMPLETE;
    }
    session.awaitInventory();
    if (session.isRelayed()) {
      return ReplicaState.UNREACHABLE;
    }
    if (session.hasInventory() && session.getInventoryActiveNanos() > startActiveNanos) {
      return ReplicaState.SHORT;
    }
    return nodes.isHeartbeatOverdue(nodeId)
        ? ReplicaState.UNREACHABLE
        : ReplicaState.AWAITING_HEARTBEAT;
  }
}
