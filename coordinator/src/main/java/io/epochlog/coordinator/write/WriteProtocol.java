package io.epochlog.coordinator.write;

import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The leader's side of one log's writers: a {@link WriterController} if the job has a source, and
 * otherwise an {@link io.epochlog.coordinator.write.external.ExternalController}. The default
 * methods describe a protocol in which the leader assigns no writer and issues no barrier.
 */
public interface WriteProtocol {
  /** Checks timeouts and takes the next step. Called on ticks and after a change of settings. */
  void advanceState();

  /** Like {@link #advanceState}, but may omit the checks while the writers need only answers. */
  default void advanceUnlessSteady() {
    advanceState();
  }

  /** Fails the waiting requests, because the term or the log has ended. */
  void stop();

  /** Returns the range of a running writer, and refuses any other caller. */
  VnodeRangeMessage getVnodes(WriterId writer);

  /** Answers a writer's poll with its credit, and with the last barrier if there is one. */
  CompletableFuture<PollWriterResponse> pollWriter(PollWriterRequest poll);

  /** Returns the configured or measured time between two checkpoints. */
  Duration getCheckpointInterval();

  /** Returns the job's state in the status, unless the job is paused or its input has ended. */
  String getStateName();

  /** Adds the writers' conditions to {@code status}. */
  void describeWriters(JobStatus.Builder status);

  /** Returns the writers that {@code worker} should run. */
  default List<WriterAssignment> listAssignments(WorkerIdentity worker) {
    return List.of();
  }

  /** Records that the assigned writer of {@code generation} does not run on {@code worker}. */
  default void recordClosedWriter(WorkerIdentity worker, long generation) {}

  /** Counts a report of assigned writers. */
  default ReportResult recordReport(ReportPhaseRequest report) {
    return new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE);
  }

  /** Returns whether a checkpoint is between the last tick before its barrier and its commit. */
  default boolean isCheckpointOpen() {
    return false;
  }

  /** Returns 0 during a checkpoint, and {@link Long#MAX_VALUE} while no barrier is scheduled. */
  default long getNanosUntilBarrier() {
    return Long.MAX_VALUE;
  }

  /** Adds the completion time of {@code checkpoint}, whose replication may still be pending. */
  default CheckpointRecord addCompletion(CheckpointRecord checkpoint) {
    return checkpoint;
  }
}
