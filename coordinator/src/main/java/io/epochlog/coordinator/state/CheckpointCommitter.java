package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.core.id.ActorId;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;

/** Applies a checkpoint, after checking all of it against the previous one and the plan. */
final class CheckpointCommitter {
  private final LogState log;
  private final BlobTable blobs;
  private final CommitCheckpoint command;
  private final boolean inputEnded;
  private final PendingEpoch epoch;

  /** The phase of each segment number that the command has a report of. */
  private final Map<Long, PhaseTracker> trackers = new HashMap<>();

  /** The next segment of each group that is late after this epoch, by first vnode. */
  private final Map<Integer, Long> lateGroups = new HashMap<>();

  /**
   * Checks {@code command}, and computes its records. The state must not change until {@link
   * #commitCheckpoint}.
   */
  CheckpointCommitter(LogState log, BlobTable blobs, CommitCheckpoint command) {
    this.log = log;
    this.blobs = blobs;
    this.command = command;
    checkCommand();
    inputEnded = hasInputEnded();
    epoch =
        new PendingEpoch(
            log,
            blobs,
            CheckpointRecord.newBuilder()
                .setEpoch(command.getPhase().getEpoch())
                .setGeneration(command.getPhase().getGeneration())
                .setDueAtMs(command.getDueAtMs()),
            command.getReportsList().stream().map(ReportPhaseRequest::getSegment).toList());
  }

  void commitCheckpoint() {
    log.getLateGroups().setGroups(lateGroups);
    epoch.commitEpoch(command.getNextDueAtMs(), inputEnded);
    if (inputEnded) {
      OrderBarriers.passRequestedBarrier(log);
    }
  }

  private void checkCommand() {
    PhaseId phase = command.getPhase();
    log.getWriters().requireCurrent(phase.getGeneration());
    require(
        command.getPreviousEpoch() == log.getCommittedEpoch().value()
            && phase.getEpoch() == log.getNextEpoch().value(),
        ErrorCode.FAILED_PRECONDITION,
        "epoch %d names predecessor %d; expected epoch %s after %s",
        phase.getEpoch(),
        command.getPreviousEpoch(),
        log.getNextEpoch(),
        log.getCommittedEpoch());
    checkReports();
    if (command.getHasLateGroups()) {
      checkGroups();
      return;
    }
    PhaseTracker tracker = getTracker(phase.getEpoch());
    require(
        tracker.isComplete() && log.getLateGroups().isEmpty(),
        ErrorCode.INVALID_ARGUMENT,
        "epoch %d lacks the reports of actors %s",
        phase.getEpoch(),
        tracker.isComplete() ? "that were late" : tracker.getMissingActors().keySet());
  }

  private void checkReports() {
    long epochNumber = command.getPhase().getEpoch();
    long[] lateRowCounts = new long[command.getHasLateGroups() ? log.getSpec().getVnodeCount() : 0];
    IntToLongFunction nextSequences =
        command.getHasLateGroups()
            ? vnode -> log.getSaved().getSequence(vnode) + lateRowCounts[vnode]
            : log.getSaved()::getSequence;
    long number = command.getHasLateGroups() ? 0 : epochNumber;
    for (ReportPhaseRequest report : command.getReportsList()) {
      // A report that is out of order or beyond the epoch meets the tracker of another segment.
      number = Math.clamp(report.getPhase().getEpoch(), number, epochNumber);
      ReportResult result = getTracker(number).recordReport(report);
      require(
          result instanceof ReportResult.Accepted,
          ErrorCode.INVALID_ARGUMENT,
          "the report of %s is %s",
          report.getWorker().getNodeId(),
          result);
      new SegmentValidator(log, blobs, report, nextSequences).checkSegment();
      VnodeCounts counts = report.getSegment().getCounts();
      for (int index = 0; number < epochNumber && index < counts.getVnodesCount(); index++) {
        lateRowCounts[counts.getVnodes(index)] += counts.getRowCounts(index);
      }
    }
  }

  /** Each report must be part of a finished phase that directly continues its group's segments. */
  private void checkGroups() {
    long epochNumber = command.getPhase().getEpoch();
    int unusedActorCount =
        command.getReportsList().stream().mapToInt(ReportPhaseRequest::getActorsCount).sum();
    for (ActorGroup group : log.getWriters().getPlan().getGroupsList()) {
      int firstVnode = PhasePlan.getGroupRange(group).start();
      long number = log.getLateGroups().getNextSegmentNumber(firstVnode, epochNumber);
      for (; hasFinished(group, number); number++) {
        unusedActorCount -= group.getActorsCount();
      }
      if (number <= epochNumber) {
        lateGroups.put(firstVnode, number);
      }
    }
    require(
        unusedActorCount == 0,
        ErrorCode.INVALID_ARGUMENT,
        "epoch %d has %d reports of actors whose group has not finished that segment and all earlier ones",
        epochNumber,
        unusedActorCount);
  }

  private boolean hasFinished(ActorGroup group, long segmentNumber) {
    PhaseTracker tracker = trackers.get(segmentNumber);
    return tracker != null
        && group.getActorsList().stream()
            .allMatch(actor -> tracker.hasReported(new ActorId(actor.getActorId())));
  }

  private PhaseTracker getTracker(long segmentNumber) {
    return trackers.computeIfAbsent(
        segmentNumber,
        _ ->
            log.getWriters()
                .createTracker(command.getPhase().toBuilder().setEpoch(segmentNumber).build()));
  }

  /** The input ends when every actor has ended, and no split was added after they started. */
  private boolean hasInputEnded() {
    if (!lateGroups.isEmpty()) {
      return false;
    }
    List<ReportPhaseRequest> reports =
        command.getReportsList().stream()
            .filter(report -> report.getPhase().getEpoch() == command.getPhase().getEpoch())
            .toList();
    if (reports.stream().anyMatch(report -> report.getEndedActorIdsCount() == 0)) {
      return false;
    }
    PhaseId phase = command.getPhase().toBuilder().setKind(PhaseKind.END_OF_INPUT).build();
    PhaseTracker tracker = log.getWriters().createTracker(phase);
    for (ReportPhaseRequest report : reports) {
      Set<Integer> endedIds = new HashSet<>(report.getEndedActorIdsList());
      tracker.recordReport(
          ReportPhaseRequest.newBuilder()
              .setPhase(report.getPhase().toBuilder().setKind(PhaseKind.END_OF_INPUT))
              .setWorker(report.getWorker())
              .addAllActors(
                  report.getActorsList().stream()
                      .filter(actor -> endedIds.contains(actor.getActorId()))
                      .toList())
              .build());
    }
    return tracker.isComplete()
        && log.getWriters().getPlan().getSplitCount() == log.getSplits().getSplitCount();
  }
}
