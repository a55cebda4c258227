package io.epochlog.coordinator.write.checkpoint;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.StageTimes;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.Stage;

/** Records the stages of one job's checkpoints, for {@code status --timing}. */
public final class CheckpointTimer {
  private final Term term;
  private final StageTimes.Owner job;

  public CheckpointTimer(Term term, LogState log) {
    this.term = term;
    job = StageTimes.Owner.ofJob(log.getId().toString());
  }

  /** Records the last report of {@code barrier}. */
  public void recordReport(Barrier barrier) {
    recordLastReport(Stage.STAGE_WRITER_REPORT, barrier);
  }

  /** Records that the epoch of {@code barrier} has just been committed. */
  public void recordCommit(Barrier barrier) {
    recordLastReport(Stage.STAGE_LAST_REPORT, barrier);
    StageTimes times = term.getStageTimes();
    long delayNanos = barrier.getSegmentEndNanos() - barrier.getDueNanos();
    times.recordDuration(job, Stage.STAGE_BARRIER_DELAY, "", delayNanos);
    long commitNanos = term.getLoop().getNanoTime() - barrier.getLastReportNanos();
    times.recordDuration(job, Stage.STAGE_EPOCH_COMMIT, "", commitNanos);
  }

  private void recordLastReport(Stage stage, Barrier barrier) {
    long delayNanos = barrier.getLastReportNanos() - barrier.getSegmentEndNanos();
    term.getStageTimes().recordDuration(job, stage, barrier.getLastNodeId(), delayNanos);
  }
}
