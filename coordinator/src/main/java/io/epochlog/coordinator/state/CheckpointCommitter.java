package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import java.util.HashSet;
import java.util.Set;

/** Applies a checkpoint, after checking all of it against the previous one and the plan. */
final class CheckpointCommitter {
  private final LogState log;
  private final BlobTable blobs;
  private final CommitCheckpoint command;
  private final boolean inputEnded;
  private final PendingEpoch epoch;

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
    PhaseTracker tracker = log.getWriters().createTracker(phase);
    for (ReportPhaseRequest report : command.getReportsList()) {
      ReportResult result = tracker.recordReport(report);
      require(
          result instanceof ReportResult.Accepted,
          ErrorCode.INVALID_ARGUMENT,
          "the report of %s is %s",
          report.getWorker().getNodeId(),
          result);
      new SegmentValidator(log, blobs, report).checkSegment();
    }
    require(
        tracker.isComplete(),
        ErrorCode.INVALID_ARGUMENT,
        "epoch %d lacks the reports of actors %s",
        phase.getEpoch(),
        tracker.getMissingActors().keySet());
  }

  /** The input ends when every actor has ended, and no split was added after they started. */
  private boolean hasInputEnded() {
    if (command.getReportsList().stream().anyMatch(report -> report.getEndedActorIdsCount() == 0)) {
      return false;
    }
    PhaseId phase = command.getPhase().toBuilder().setKind(PhaseKind.END_OF_INPUT).build();
    PhaseTracker tracker = log.getWriters().createTracker(phase);
    for (ReportPhaseRequest report : command.getReportsList()) {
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
