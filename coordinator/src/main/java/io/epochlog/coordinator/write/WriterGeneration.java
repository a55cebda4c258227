package io.epochlog.coordinator.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.ActorId;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.WriterPosition;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The phases of one writer generation. It starts with a recovery or rescale phase, and then opens
 * one checkpoint at a time: barrier issued, all reports in, checkpoint committed. An adopted
 * generation has passed its start phase under an earlier leader.
 */
final class WriterGeneration {
  private final Term term;
  private final LogState log;
  private final WriterSessions sessions;
  private final PhaseTracker startTracker;
  private final boolean adopted;
  private @Nullable PendingCheckpoint openCheckpoint;
  private @Nullable PhaseTracker lastCheckpoint;
  private long barrierEpoch;
  private long segmentEndNanos;
  private boolean finalBarrierIssued;
  private long phaseStartActiveNanos;

  /** Opens the start phase of the log's current generation. */
  static WriterGeneration startGeneration(Term term, LogState log, PhaseKind kind) {
    return new WriterGeneration(term, log, kind, false);
  }

  /** Continues the log's current generation after its last checkpoint. */
  static WriterGeneration adoptGeneration(Term term, LogState log) {
    return new WriterGeneration(term, log, PhaseKind.RECOVERY, true);
  }

  private WriterGeneration(Term term, LogState log, PhaseKind kind, boolean adopted) {
    this.adopted = adopted;
    this.term = term;
    this.log = log;
    PhaseId startPhase =
        PhaseId.newBuilder()
            .setLogId(log.getId().toString())
            .setKind(kind)
            .setGeneration(log.getWriters().getGeneration().value())
            .setEpoch(log.getNextEpoch().value())
            .build();
    sessions = new WriterSessions(term, log, startPhase, adopted);
    segmentEndNanos = term.getLoop().getNanoTime();
    startTracker = log.getWriters().createTracker(startPhase);
    phaseStartActiveNanos = term.getActiveNanos();
  }

  long getNumber() {
    return startTracker.getPhase().getGeneration();
  }

  WriterSessions getSessions() {
    return sessions;
  }

  /** Returns the last barrier that was issued, or 0. */
  long getBarrierEpoch() {
    return barrierEpoch;
  }

  boolean isAdopted() {
    return adopted;
  }

  /** Returns whether the next checkpoint may have been opened by an earlier leader. */
  boolean isResuming() {
    return adopted && lastCheckpoint == null;
  }

  /** Returns whether the open checkpoint lacks the report of {@code writer}. */
  boolean needsReport(WriterSessions.Writer writer) {
    return openCheckpoint != null
        && !openCheckpoint
            .getTracker()
            .hasReported(new ActorId(writer.assignment().getActors(0).getActorId()));
  }

  boolean hasStarted() {
    return adopted || startTracker.isComplete();
  }

  /** Returns the start phase or the checkpoint that is not committed yet, if there is one. */
  @Nullable PhaseTracker findOpenPhase() {
    if (!hasStarted()) {
      return startTracker;
    }
    return openCheckpoint == null ? null : openCheckpoint.getTracker();
  }

  boolean hasPhaseLasted(Duration duration) {
    return findOpenPhase() != null && term.hasElapsed(phaseStartActiveNanos, duration);
  }

  boolean areReportsComplete() {
    return openCheckpoint != null && openCheckpoint.getTracker().isComplete();
  }

  /** Returns when the last barrier was or will be cut. */
  long getSegmentEndNanos() {
    return segmentEndNanos;
  }

  /** Returns whether all splits have ended, and no barrier has been issued since. */
  boolean needsFinalBarrier() {
    return !finalBarrierIssued && sessions.haveSplitsEnded();
  }

  void openCheckpoint(long segmentEndNanos) {
    checkState(
        findOpenPhase() == null, "a barrier follows epoch %s while a phase is open", barrierEpoch);
    this.segmentEndNanos = segmentEndNanos;
    finalBarrierIssued |= sessions.haveSplitsEnded();
    barrierEpoch = log.getNextEpoch().value();
    openCheckpoint =
        new PendingCheckpoint(
            log.getWriters()
                .createTracker(
                    startTracker.getPhase().toBuilder()
                        .setKind(PhaseKind.CHECKPOINT)
                        .setEpoch(barrierEpoch)
                        .build()));
    phaseStartActiveNanos = term.getActiveNanos();
  }

  ReportResult recordReport(ReportPhaseRequest report) {
    if (report.getPhase().getKind() != PhaseKind.CHECKPOINT) {
      return startTracker.recordReport(report);
    }
    // A writer repeats a report whose reply was lost, even after the checkpoint has committed.
    if (lastCheckpoint != null && lastCheckpoint.getPhase().equals(report.getPhase())) {
      return lastCheckpoint.recordReport(report);
    }
    return openCheckpoint == null
        ? new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE)
        : openCheckpoint.recordReport(report);
  }

  /**
   * Advances the position of a writer whose segment was just accepted. A generation ends at the
   * first accepted segment that does not commit, so that position is always the last checkpoint's.
   *
   * @return false if the segment starts elsewhere. The leader's warm-up names no start.
   */
  boolean tryAdvancePosition(ReportPhaseRequest report) {
    WriterPosition expected =
        requireNonNull(sessions.findWriter(report.getWorker()))
            .position()
            .advancePosition(report.getSegment());
    return !report.hasStartPosition() || report.getStartPosition().equals(expected);
  }

  PendingCheckpoint getOpenCheckpoint() {
    return requireNonNull(openCheckpoint);
  }

  /** Ends the committed checkpoint, and moves its bytes from the credit to the backlog. */
  void closeCheckpoint(WriterPolls polls) {
    checkState(areReportsComplete(), "epoch %s is closed before all its reports", barrierEpoch);
    for (ReportPhaseRequest report : getOpenCheckpoint().getReports()) {
      polls.recordEpochBytes(
          requireNonNull(sessions.findWriter(report.getWorker())).session(),
          PendingCheckpoint.sumStoredBytes(report));
    }
    lastCheckpoint = getOpenCheckpoint().getTracker();
    openCheckpoint = null;
  }
}
