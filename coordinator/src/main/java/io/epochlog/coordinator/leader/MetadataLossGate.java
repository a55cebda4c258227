package io.epochlog.coordinator.leader;

import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Keeps a leader from confirming anything that a restore of the current metadata would lose, and
 * from giving out rows again. A request passes during a loss only if its kind is listed here.
 */
record MetadataLossGate(BlobService blobs) {
  /** The operator needs these to inspect the cluster, and to prepare the acceptance of the loss. */
  static final Set<Request.BodyCase> SERVED_WHILE_JOBS_ARE_HELD =
      EnumSet.of(
          Request.BodyCase.PROBE_LEADER,
          Request.BodyCase.PING_LEADER,
          Request.BodyCase.BLOB_HEARTBEAT,
          Request.BodyCase.REPORT_BLOB_NODES,
          Request.BodyCase.POLL_ASSIGNMENTS,
          Request.BodyCase.GET_STATUS,
          Request.BodyCase.GET_HISTORY,
          Request.BodyCase.GET_JOB_CATALOG,
          Request.BodyCase.LOCATE_ROWS,
          Request.BodyCase.UPDATE_JOB,
          Request.BodyCase.UPDATE_SINK,
          Request.BodyCase.DRAIN_NODE,
          Request.BodyCase.REMOVE_NODE,
          Request.BodyCase.RAISE_FEATURE_LEVEL);

  /** Applications act on the answers to these, so they also wait for a term's first check. */
  private static final Set<Request.BodyCase> NEEDING_VERIFICATION =
      EnumSet.of(
          Request.BodyCase.STAGE_CUT,
          Request.BodyCase.PREPARE_CHECKPOINT,
          Request.BodyCase.COMMIT_SEGMENTS,
          Request.BodyCase.VERIFY_RESTORE,
          Request.BodyCase.OPEN_READER,
          Request.BodyCase.REPORT_READER);

  /** Answers {@code request} with {@code handler}, or refuses it. */
  <T> CompletableFuture<T> passRequest(
      Request request, Function<Request, CompletableFuture<T>> handler) {
    Request.BodyCase kind = request.getBodyCase();
    boolean isHeld =
        blobs.hasMetadataLoss()
            ? !SERVED_WHILE_JOBS_ARE_HELD.contains(kind)
            : !blobs.isMetadataVerified() && NEEDING_VERIFICATION.contains(kind);
    if (!isHeld) {
      return handler.apply(request);
    }
    return blobs
        .waitForMetadataVerification()
        .thenCompose(
            isVerified ->
                isVerified
                    ? handler.apply(request)
                    : CompletableFuture.failedFuture(createRefusal(request, describeHold())));
  }

  /**
   * An administrator's command fails at once. Other callers retry until their timeout, and {@code
   * OVERLOADED} keeps them from searching for another leader.
   */
  static RpcException createRefusal(Request request, String message) {
    return new RpcException(
        request.hasCommandIdentity() ? ErrorCode.FAILED_PRECONDITION : ErrorCode.OVERLOADED,
        message);
  }

  private String describeHold() {
    return blobs.hasMetadataLoss()
        ? blobs.getNodes().getPlacementError()
        : "the leader has heard from no blob node, so it cannot rule out lost checkpoints; start the blob nodes";
  }
}
