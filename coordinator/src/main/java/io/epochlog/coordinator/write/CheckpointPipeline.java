package io.epochlog.coordinator.write;

import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.blobs.ExtentVerifier;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.write.checkpoint.BarrierSchedule;
import io.epochlog.coordinator.write.checkpoint.CheckpointTimer;
import io.epochlog.coordinator.write.checkpoint.CompletionRecorder;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the checkpoints of one log from their barrier to their commit. It outlives generations.
 *
 * <p>One checkpoint is open at a time, so the only barrier that any leader can have issued is that
 * of {@link LogState#getNextEpoch}.
 */
final class CheckpointPipeline {
  private final Term term;
  private final LogState log;
  private final ExtentVerifier extents;
  private final CompletionRecorder completions;
  private final BarrierSchedule schedule;
  private final CheckpointTimer timer;
  private final Runnable onBarrierDue;
  private @Nullable ScheduledTask barrierTimer;

  CheckpointPipeline(
      Term term,
      LogState log,
      BlobNodeRegistry blobNodes,
      CommandQueue backgroundCommands,
      Runnable onBarrierDue) {
    this.term = term;
    this.log = log;
    this.onBarrierDue = onBarrierDue;
    extents = new ExtentVerifier(term, blobNodes);
    completions = new CompletionRecorder(term, log, backgroundCommands);
    schedule = new BarrierSchedule(term.getLoop(), log);
    timer = new CheckpointTimer(term.getLoop(), log);
  }

  /**
   * Opens a checkpoint and returns true if its barrier is due or {@code isUrgent}. Otherwise it
   * schedules {@code onBarrierDue}.
   */
  boolean tryOpenCheckpoint(WriterGeneration generation, BooleanSupplier isUrgent) {
    schedule.startIfNew();
    if (schedule.followInterval()) {
      cancelBarrierTimer();
    }
    int writerCount = generation.getSessions().getWriterCount();
    long waitNanos = schedule.getNanosUntilAnnouncement(writerCount);
    if (waitNanos <= 0 || isUrgent.getAsBoolean()) {
      long segmentEndNanos = schedule.chooseSegmentEndNanos(writerCount);
      schedule.recordBarrier(segmentEndNanos);
      timer.recordBarrier(segmentEndNanos);
      generation.openCheckpoint(segmentEndNanos);
      return true;
    }
    if (barrierTimer == null) {
      barrierTimer =
          term.getLoop()
              .schedule(
                  Duration.ofNanos(waitNanos),
                  () -> {
                    barrierTimer = null;
                    onBarrierDue.run();
                  });
    }
    return false;
  }

  void cancelBarrierTimer() {
    if (barrierTimer != null) {
      barrierTimer.cancel();
      barrierTimer = null;
    }
  }

  /** Records the arrival of an accepted report. */
  void recordReport(ReportPhaseRequest report) {
    timer.recordReport(report.getWorker().getNodeId());
  }

  /** Checks that the replicas of a complete checkpoint still exist, and replicates it. */
  CompletableFuture<CommandResult> commitCheckpoint(PendingCheckpoint checkpoint) {
    return extents
        .verifyExtents(checkpoint.listExtents())
        .thenCompose(
            _ ->
                checkpoint.submitCommit(
                    term.getSharedCommands(), log.getCommittedEpoch(), schedule));
  }

  void recordCommit(long epoch) {
    completions.recordCompletion(epoch);
    timer.recordCommit(term.shouldBatchCheckpoints());
    if (term.shouldBatchCheckpoints()) {
      schedule.alignNextBarrier();
    }
    schedule.recordCheckpoint();
  }

  /** Makes the barrier of an aborted checkpoint due again. */
  void recordAbort() {
    schedule.recordAbort();
  }

  /** Returns the time until the next barrier is due, which is not positive if it is. */
  long getNanosUntilDue() {
    return schedule.getNanosUntilDue();
  }

  /** Adds the completion time of {@code checkpoint}, whose replication may still be pending. */
  CheckpointRecord addCompletion(CheckpointRecord checkpoint) {
    return completions.addCompletion(checkpoint);
  }
}
