package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.RecordClaim;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.VnodeRanges;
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
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A sink is stopped for a {@code sink rewind} only while its store contradicts the log, and not
 * again after a rewind that covers all its losses. This narrows the stops that {@link
 * NoInternalErrors} accepts of a restored sink.
 */
public final class SinksStopOnlyForALoss extends Invariant {
  /** A rewind with the flags that the sink's first {@code lossCount} losses need. */
  private record SufficientRewind(int lossCount, long lastEarlierGeneration) {}

  private final Map<String, SufficientRewind> rewindsBySinkId = new HashMap<>();
  private final Map<String, Long> rewindNumbersBySinkId = new HashMap<>();

  /** For each coordinated sink with a contradiction, the generation of the read that found it. */
  private final Map<String, Long> stopGenerationsBySinkId = new HashMap<>();

  private boolean failoverNeedsRewind;

  /** Creates the invariant. */
  public SinksStopOnlyForALoss(World world) {
    super(world);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    failoverNeedsRewind = revealsUncoveredStandby(command.getRecordClaim());
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (failoverNeedsRewind) {
      rewindsBySinkId.remove(command.getRecordClaim().getSinkId());
    }
    if (command.getRecordClaim().getClaim().hasTableRowCount()) {
      recordTableRead(command.getRecordClaim());
    }
    if (!command.hasRewindSink()) {
      return;
    }
    RewindSinkRequest rewind = command.getRewindSink();
    LogState log = world.getMetadata().getJob(rewind.getJobName());
    for (SinkState state : log.getSinks()) {
      if (state.getSpec().getName().equals(rewind.getSinkName())) {
        recordRewind(log, state, rewind);
      }
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (!response.hasError() && reportsAllCommittedRows(request.getPollCommitTask())) {
      // That read must end the stop, whether or not the leader replicates a claim for it.
      stopGenerationsBySinkId.remove(request.getPollCommitTask().getSinkTask().getSinkId());
    }
    for (int index = 0; index < response.getReportSinkTasks().getSinkTasksCount(); index++) {
      SinkTaskId sinkTask = request.getReportSinkTasks().getSinkTasks(index).getSinkTask();
      checkStop(
          sinkTask.getLogId(),
          sinkTask.getSinkId(),
          sinkTask.getGeneration(),
          response.getReportSinkTasks().getSinkTasks(index).getClaimVerdict().getStopReason());
    }
    for (JobStatus job : response.getGetStatus().getJobsList()) {
      for (SinkStatus sink : job.getSinksList()) {
        // A coordinated sink's verdict goes to no sink task.
        if (world.getJob(job.getLogId()).getSink(sink.getSinkId()).isCoordinated()) {
          checkStop(job.getLogId(), sink.getSinkId(), sink.getGeneration(), sink.getLastError());
        }
      }
    }
  }

  /** Returns whether {@code claim} is the first on a standby that the last rewind cannot cover. */
  private boolean revealsUncoveredStandby(RecordClaim claim) {
    SinkState state = world.findSink(claim.getLogId(), claim.getSinkId());
    if (state == null) {
      return false;
    }
    SimulatedSink sink = world.getJob(claim.getLogId()).getSink(claim.getSinkId());
    long recordedTimeline =
        state.getClaims().getStore(VnodeRanges.fromMessage(claim.getVnodes())).getTimeline();
    return recordedTimeline > 0
        && claim.getClaim().getStore().getTimeline() > recordedTimeline
        && IntStream.range(0, sink.getJob().getVnodeCount())
            .anyMatch(
                vnode ->
                    hasUnacceptedGap(sink, state, vnode)
                        || lacksProgressAfterContradiction(sink, state, vnode));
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

  private boolean reportsAllCommittedRows(PollCommitTaskRequest poll) {
    if (!poll.hasProgress()) {
      return false;
    }
    SinkState state = world.findSink(poll.getSinkTask().getLogId(), poll.getSinkTask().getSinkId());
    return state != null && poll.getProgress().getRowCount() >= state.getCommittedRowCount();
  }

  private void recordRewind(LogState log, SinkState state, RewindSinkRequest rewind) {
    String sinkId = state.getId().toString();
    if (rewind.getRewindNumber() <= rewindNumbersBySinkId.getOrDefault(sinkId, 0L)) {
      // The request may precede a restore that its sender has not seen, so it must have no effect.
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
              replicas.getLossCount(), state.getReaders().getGeneration().value()));
    } else {
      rewindsBySinkId.remove(sinkId);
    }
  }

  private void checkStop(String logId, String sinkId, long generation, String reason) {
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
            || generation <= rewind.lastEarlierGeneration(),
        "nothing was lost since the last rewind: %s",
        reason);
  }
}
