package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.proto.WithdrawRewindFlags;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.CommandIdentity;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.StoreReplicas;
import io.epochlog.simulation.model.World;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A sink is stopped for a {@code sink rewind} only while its store contradicts the log, and not
 * again after a rewind that covers all its losses. This narrows the stops that {@link
 * NoInternalErrors} accepts of a restored sink.
 */
public final class SinksStopOnlyForALoss extends Invariant {
  /**
   * A rewind with the flags that the sink's first {@code lossCount} losses need.
   *
   * @param followedVnodes those whose claim has used up the flags of {@code request}
   * @param uncoveredVnodes those that a later standby or a withdrawal of the flags has left in need
   *     of another rewind
   */
  private record SufficientRewind(
      RewindSinkRequest request,
      int lossCount,
      long lastEarlierGeneration,
      BitSet followedVnodes,
      BitSet uncoveredVnodes) {}

  private record TaskKey(String sinkId, long generation, int firstVnode) {}

  private final Map<TaskKey, Integer> endVnodesByTask = new HashMap<>();
  private final Map<String, SufficientRewind> rewindsBySinkId = new HashMap<>();
  private final Map<String, Long> rewindNumbersBySinkId = new HashMap<>();

  /** For each coordinated sink with a contradiction, the generation of the read that found it. */
  private final Map<String, Long> stopGenerationsBySinkId = new HashMap<>();

  private final Set<CommandIdentity> rewindIdentities = new HashSet<>();

  /** Creates the invariant. */
  public SinksStopOnlyForALoss(World world) {
    super(world);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    RecordClaim claim = command.getRecordClaim();
    SinkState state = world.findSink(claim.getLogId(), claim.getSinkId());
    SufficientRewind rewind = rewindsBySinkId.get(claim.getSinkId());
    if (state != null
        && rewind != null
        && state
            .getReaders()
            .isOwner(claim.getGeneration(), VnodeRanges.fromMessage(claim.getVnodes()))) {
      recordClaim(claim, state, rewind);
    }
  }

  @Override
  public void observeAppliedCommand(Command command) {
    StartGeneration start = command.getStartGeneration();
    for (ActorGroup group : start.getPlan().getGroupsList()) {
      VnodeRange vnodes = PhasePlan.getGroupRange(group);
      endVnodesByTask.put(
          new TaskKey(start.getSinkId(), start.getGeneration(), vnodes.start()), vnodes.end());
    }
    if (command.getRecordClaim().getClaim().hasTableRowCount()) {
      recordTableRead(command.getRecordClaim());
    }
    if (command.hasWithdrawRewindFlags()) {
      recordWithdrawal(command.getWithdrawRewindFlags());
    }
    if (!command.hasRewindSink()) {
      return;
    }
    RewindSinkRequest rewind = command.getRewindSink();
    LogState log = world.getMetadata().getJob(rewind.getJobName());
    for (SinkState state : log.getSinks()) {
      if (state.getSpec().getName().equals(rewind.getSinkName())) {
        recordRewind(log, state, rewind, rewindIdentities.add(command.getIdentity()));
      }
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (!response.hasError() && reportsAllCommittedRows(request.getPollCommitTask())) {
      // That read must end the stop, whether or not the leader replicates a claim for it.
      stopGenerationsBySinkId.remove(request.getPollCommitTask().getSinkTask().getSinkId());
    }
    if (!response.hasError() && request.getPollCommitTask().hasProgress()) {
      recordAnsweredRead(request.getPollCommitTask());
    }
    for (int index = 0; index < response.getReportSinkTasks().getSinkTasksCount(); index++) {
      SinkTaskId sinkTask = request.getReportSinkTasks().getSinkTasks(index).getSinkTask();
      checkStop(
          sinkTask.getLogId(),
          sinkTask.getSinkId(),
          sinkTask.getGeneration(),
          sinkTask.getFirstVnode(),
          response.getReportSinkTasks().getSinkTasks(index).getClaimVerdict().getStopReason());
    }
    for (JobStatus job : response.getGetStatus().getJobsList()) {
      for (SinkStatus sink : job.getSinksList()) {
        // A coordinated sink's verdict goes to no sink task.
        if (world.getJob(job.getLogId()).getSink(sink.getSinkId()).isCoordinated()) {
          checkStop(job.getLogId(), sink.getSinkId(), sink.getGeneration(), 0, sink.getLastError());
        }
      }
    }
  }

  /** Notes the vnodes that follow {@code rewind}, or that it cannot cover on a new standby. */
  private void recordClaim(RecordClaim claim, SinkState state, SufficientRewind rewind) {
    SimulatedSink sink = world.getJob(claim.getLogId()).getSink(claim.getSinkId());
    VnodeRange vnodes = VnodeRanges.fromMessage(claim.getVnodes());
    long recordedTimeline = state.getClaims().getStore(vnodes).getTimeline();
    if (recordedTimeline == 0 || claim.getClaim().getStore().getTimeline() <= recordedTimeline) {
      if (!claim.getClaim().getProgressMissing()) {
        rewind.followedVnodes().set(vnodes.start(), vnodes.end());
      }
      return;
    }
    for (int vnode = 0; vnode < sink.getJob().getVnodeCount(); vnode++) {
      boolean hasFollowed = rewind.followedVnodes().get(vnode);
      if (((hasFollowed || !rewind.request().getAcceptGap())
              && hasUnacceptedGap(sink, state, vnode))
          || ((hasFollowed || !rewind.request().getTrustTarget())
              && lacksProgressAfterContradiction(sink, state, vnode))) {
        rewind.uncoveredVnodes().set(vnode);
      }
    }
  }

  /** Notes the vnodes of the named shards that have lost the flags before they have used them. */
  private void recordWithdrawal(WithdrawRewindFlags withdrawal) {
    SinkState state = world.findSink(withdrawal.getLogId(), withdrawal.getSinkId());
    SufficientRewind rewind = rewindsBySinkId.get(withdrawal.getSinkId());
    if (state == null
        || rewind == null
        || rewind.request().getRewindNumber() != withdrawal.getRewindNumber()) {
      return;
    }
    int vnodeCount = world.getJob(withdrawal.getLogId()).getLog().getSpec().getVnodeCount();
    for (int index : withdrawal.getShardIndexesList()) {
      VnodeRange shard =
          new VnodeRange(0, vnodeCount).getPart(index, state.getSpec().getShardCount());
      for (int vnode = shard.start(); vnode < shard.end(); vnode++) {
        if (state.getClaims().isRewindRequested(new VnodeRange(vnode, vnode + 1))) {
          rewind.uncoveredVnodes().set(vnode);
        }
      }
    }
  }

  private boolean hasUncoveredVnode(
      SufficientRewind rewind, String sinkId, long generation, int firstVnode) {
    int vnode = rewind.uncoveredVnodes().nextSetBit(firstVnode);
    return vnode >= 0
        && vnode < endVnodesByTask.getOrDefault(new TaskKey(sinkId, generation, firstVnode), 0);
  }

  /** A restore may have dropped the progress and left the rows, so only --trust-target is safe. */
  private static boolean lacksProgressAfterContradiction(
      SimulatedSink sink, SinkState state, int vnode) {
    VnodeRange range = new VnodeRange(vnode, vnode + 1);
    return sink.findNextSequence(vnode).isEmpty()
        && state.getClaims().hasContradiction(range)
        && !state.getClaims().encodeClaimedVnodes(range).isEmpty();
  }

  /** A claim on the former primary has used up --accept-gap, and the standby has a gap too. */
  private static boolean hasUnacceptedGap(SimulatedSink sink, SinkState state, int vnode) {
    VnodeRange range = new VnodeRange(vnode, vnode + 1);
    return sink.getReplicas().mayHaveGap()
        && state.getClaims().isVerified(range)
        && sink.findNextSequence(vnode).orElse(0)
            < state.getReleasedPoints(range).getNextSequences(0);
  }

  private void recordTableRead(RecordClaim claim) {
    SinkState state = Objects.requireNonNull(world.findSink(claim.getLogId(), claim.getSinkId()));
    if (state.getClaims().hasContradiction(VnodeRanges.fromMessage(claim.getVnodes()))) {
      stopGenerationsBySinkId.put(claim.getSinkId(), claim.getGeneration());
    } else {
      stopGenerationsBySinkId.remove(claim.getSinkId());
    }
  }

  private void recordAnsweredRead(PollCommitTaskRequest poll) {
    SinkTaskId sinkTask = poll.getSinkTask();
    world
        .getJob(sinkTask.getLogId())
        .getSink(sinkTask.getSinkId())
        .getReplicas()
        .recordTableRead(poll.getProgress().getRowCount());
  }

  private boolean reportsAllCommittedRows(PollCommitTaskRequest poll) {
    if (!poll.hasProgress()) {
      return false;
    }
    SinkState state = world.findSink(poll.getSinkTask().getLogId(), poll.getSinkTask().getSinkId());
    return state != null && poll.getProgress().getRowCount() >= state.getCommittedRowCount();
  }

  private void recordRewind(
      LogState log, SinkState state, RewindSinkRequest rewind, boolean isFirstCopy) {
    String sinkId = state.getId().toString();
    if (rewind.getRewindNumber() <= rewindNumbersBySinkId.getOrDefault(sinkId, 0L)) {
      // The request may precede a restore that its sender has not seen, so it must have no effect.
      require(
          !isFirstCopy,
          "rewind %d of %s was overtaken, and has succeeded without an effect",
          rewind.getRewindNumber(),
          rewind.getSinkName());
      return;
    }
    rewindNumbersBySinkId.put(sinkId, rewind.getRewindNumber());
    SimulatedSink sink = world.getJob(log.getId().toString()).getSink(sinkId);
    StoreReplicas replicas = sink.getReplicas();
    // The leader withholds the flags from shards whose state the operator cannot have seen.
    boolean appliesFlags = rewind.getUnflaggedShardIndexesCount() == 0;
    if (replicas.isConsistent()
        && ((appliesFlags && rewind.getAcceptGap()) || !replicas.mayHaveGap())
        && (sink.isCoordinated()
            || (appliesFlags && rewind.getTrustTarget())
            || !replicas.lacksProgress())) {
      rewindsBySinkId.put(
          sinkId,
          new SufficientRewind(
              appliesFlags ? rewind : RewindSinkRequest.getDefaultInstance(),
              replicas.getLossCount(),
              state.getReaders().getGeneration().value(),
              new BitSet(),
              new BitSet()));
    } else {
      rewindsBySinkId.remove(sinkId);
    }
  }

  private void checkStop(
      String logId, String sinkId, long generation, int firstVnode, String reason) {
    SinkState state = world.findSink(logId, sinkId);
    if (!reason.contains("sink rewind") || state == null) {
      return;
    }
    StoreReplicas replicas = world.getJob(logId).getSink(sinkId).getReplicas();
    // A late commit can undo a restore after the stop that the restore has caused. A
    // coordinated sink shows its stop until its next read, also if its sink tasks move meanwhile.
    long stopGeneration =
        Math.min(generation, stopGenerationsBySinkId.getOrDefault(sinkId, generation));
    require(
        replicas.contradictsLog(state) || stopGeneration <= replicas.getContradictedGeneration(),
        "the store matches the log: %s",
        reason);
    SufficientRewind rewind = rewindsBySinkId.get(sinkId);
    require(
        rewind == null
            || rewind.lossCount() < replicas.getLossCount()
            || generation <= rewind.lastEarlierGeneration()
            || hasUncoveredVnode(rewind, sinkId, generation, firstVnode),
        "nothing was lost since the last rewind: %s",
        reason);
  }
}
