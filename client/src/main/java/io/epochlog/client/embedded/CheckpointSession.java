package io.epochlog.client.embedded;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckpointLocation;
import io.epochlog.rpc.proto.CheckpointSender;
import io.epochlog.rpc.proto.DescribeLogRequest;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.KeyMapping;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.util.Collection;
import java.util.List;

/**
 * The checkpoint calls of one run of a stream processor's job, which keeps its id through
 * failovers. Applications use the methods of {@link LogClient}. Thread-safe.
 */
public final class CheckpointSession {
  /**
   * The end of the log, as one run sees it.
   *
   * @param checkpoint the last committed checkpoint, as the start of the requested chain
   * @param runEnded whether the run has committed its whole output
   * @param runCommitted whether the run has committed any checkpoint
   * @param minContinuableEpoch the run may go on from {@code checkpoint} if it has restored a
   *     committed checkpoint of at least this epoch, because no later row is of its own input
   * @param pendingLocations where other runs may have stored checkpoints that are not committed
   */
  public record Head(
      Checkpoint checkpoint,
      boolean runEnded,
      boolean runCommitted,
      long minContinuableEpoch,
      List<CheckpointLocation> pendingLocations) {}

  /** Sends a request to the leader and waits for its response. */
  interface CoordinatorCalls {
    Response call(Request.Builder request);
  }

  private final CoordinatorCalls coordinator;
  private final DescribeLogResponse log;
  private final CheckpointSender sender;

  /** The last epoch that this session has committed since it restored, or 0. */
  private volatile long committedEpoch;

  CheckpointSession(
      CoordinatorCalls coordinator, DescribeLogResponse log, String owner, long runId) {
    this(coordinator, log, CheckpointSender.newBuilder().setOwner(owner).setRunId(runId).build());
  }

  private CheckpointSession(
      CoordinatorCalls coordinator, DescribeLogResponse log, CheckpointSender sender) {
    this.coordinator = coordinator;
    this.log = log;
    this.sender = sender;
  }

  /**
   * Returns a session that may replace the checkpoints which were prepared for {@code
   * locationNames}, because the caller has found no newer checkpoint there than it restores.
   */
  public CheckpointSession withCheckedLocations(List<String> locationNames) {
    return new CheckpointSession(
        coordinator,
        log,
        sender.toBuilder().clearCheckedLocations().addAllCheckedLocations(locationNames).build());
  }

  /** Returns the end of the log. An order barrier follows it in the chain {@code chainId}. */
  public Head fetchHead(long chainId) {
    committedEpoch = 0;
    DescribeLogResponse current = describeLog();
    ExternalCheckpoint head = new Checkpoint(current.getLogId(), current.getHead()).toMessage();
    return new Head(
        new Checkpoint(head.toBuilder().setChainId(chainId).build()).withMovedKeys(),
        current.getRunEnded(),
        current.getRunCommitted(),
        current.getMinContinuableEpoch(),
        current.getPendingLocationsList());
  }

  /**
   * Like {@link Checkpoint#createNext}, for this run.
   *
   * @param endsRun whether the segments are the whole output of a run without stored checkpoints.
   *     Only the first such checkpoint of a run is committed, and the commits of others do nothing.
   */
  public Checkpoint createNext(
      Checkpoint previous, Collection<StagedCut> cuts, KeyMapping keyMapping, boolean endsRun) {
    ExternalCheckpoint next = previous.createNext(cuts, log.getJob().getVnodeCount()).toMessage();
    return new Checkpoint(
        next.toBuilder()
            .setRunId(sender.getRunId())
            .setKeyMapping(keyMapping)
            .setEndsRun(endsRun)
            .build());
  }

  /**
   * Keeps other applications from discarding {@code checkpoint}. Precedes its storing.
   *
   * @param locations of this checkpoint and of the run's earlier ones that may be stored and not
   *     committed
   */
  public void prepareCheckpoint(Checkpoint checkpoint, Collection<CheckpointLocation> locations) {
    coordinator.call(
        Request.newBuilder()
            .setPrepareCheckpoint(
                createMessage(
                    checkpoint,
                    sender.toBuilder()
                        .addAllLocations(locations)
                        .setCommittedEpoch(committedEpoch))));
  }

  /**
   * Throws unless this run can continue from {@code checkpoint}, which it has stored or fetched.
   */
  public void verifyCheckpoint(Checkpoint checkpoint) {
    ExternalCheckpoint message = createMessage(checkpoint, sender.toBuilder().setIsStored(true));
    coordinator.call(Request.newBuilder().setVerifyRestore(message));
    committedEpoch = 0;
    if (message.getSegmentsCount() > 0) {
      coordinator.call(Request.newBuilder().setPrepareCheckpoint(message));
    }
  }

  /**
   * Like {@link #verifyCheckpoint}, for the result of {@link #fetchHead}. A commit in between shows
   * another writer, and no outdated state.
   */
  public void verifyHead(Checkpoint head) {
    try {
      verifyCheckpoint(head);
    } catch (RpcException failure) {
      if (failure.getCode() == ErrorCode.FAILED_PRECONDITION
          && fetchHead(0).checkpoint().getEpoch() > head.getEpoch()) {
        throw new RpcException(
            ErrorCode.ALREADY_EXISTS,
            "job %s is already being written by another application, which has just committed epoch %d"
                .formatted(log.getJob().getName(), head.getEpoch() + 1));
      }
      throw failure;
    }
  }

  /** Gives up the uncommitted checkpoints that follow {@code start} or belong to another chain. */
  public void discardPendingCheckpoint(Checkpoint start) {
    CheckpointSender.Builder discarding =
        sender.toBuilder().setIsStored(true).setDiscardsPending(true);
    // A stream processor repeats this call at its restores, where later checkpoints may be its own.
    if (sender.getRunId() == 0) {
      discarding.addAllDiscardedAttempts(describeLog().getPendingAttemptsList());
    }
    coordinator.call(Request.newBuilder().setPrepareCheckpoint(createMessage(start, discarding)));
  }

  /**
   * Commits {@code checkpoint}, unless it is committed already.
   *
   * @param isStored whether it is certain that no other instance has replaced it in the store
   */
  public void commitCheckpoint(Checkpoint checkpoint, boolean isStored) {
    coordinator.call(
        Request.newBuilder()
            .setCommitSegments(
                createMessage(checkpoint, sender.toBuilder().setIsStored(isStored))));
    committedEpoch = checkpoint.getEpoch();
  }

  private DescribeLogResponse describeLog() {
    DescribeLogRequest.Builder request =
        DescribeLogRequest.newBuilder()
            .setJobName(log.getJob().getName())
            .setRunId(sender.getRunId());
    return coordinator.call(Request.newBuilder().setDescribeLog(request)).getDescribeLog();
  }

  private ExternalCheckpoint createMessage(Checkpoint checkpoint, CheckpointSender.Builder from) {
    ExternalCheckpoint message = checkpoint.toMessage();
    if (!message.getLogId().equals(log.getLogId())) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "the checkpoint belongs to log %s, but job %s has log %s; the job was submitted again or the state is another job's"
              .formatted(message.getLogId(), log.getJob().getName(), log.getLogId()));
    }
    return message.toBuilder().setSender(from).build();
  }
}
