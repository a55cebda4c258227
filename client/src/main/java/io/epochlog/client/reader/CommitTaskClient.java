package io.epochlog.client.reader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.StagedRows;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the tasks of a coordinated sink's lane, and delivers their results. It outlives sink
 * connections and keeps the last result, so a task whose result may have arrived is never run
 * again. Confined to the reader loop.
 */
final class CommitTaskClient {
  private final LaneClient client;
  private PollCommitTaskRequest poll = PollCommitTaskRequest.getDefaultInstance();
  private StagedRows lastStagedRows = StagedRows.getDefaultInstance();
  private @Nullable PhaseId unreportedPhase;
  private long fencedTaskId;

  CommitTaskClient(LaneClient client) {
    this.client = client;
  }

  /** Returns the next task, which has no action if the long poll ended without one. */
  CompletableFuture<CommitTask> pollTask() {
    PhaseId phase = unreportedPhase;
    if (phase != null) {
      unreportedPhase = null;
      return reportStagedRows(phase);
    }
    return client
        .pollCommitTask(poll.toBuilder())
        .thenCompose(
            task ->
                task.hasStage() && task.getTaskId() == lastStagedRows.getTaskId()
                    ? reportStagedRows(task.getStage().getPhase())
                    : completedFuture(task));
  }

  /**
   * Keeps the result of a stage task, which the next poll reports, as does each poll that is
   * offered the task again.
   */
  void recordStagedRows(CommitTask task, TruncationPoints end, byte[] description) {
    unreportedPhase = task.getStage().getPhase();
    lastStagedRows =
        StagedRows.newBuilder()
            .setTaskId(task.getTaskId())
            .setEnd(end)
            .setDescription(ByteString.copyFrom(description))
            .build();
  }

  /** Keeps the result of a committer's task, which every later poll carries. */
  void recordProgress(CommitTask task, TableProgress progress) {
    poll =
        PollCommitTaskRequest.newBuilder()
            .setFinishedTaskId(task.getTaskId())
            .setProgress(
                TableProgressMessage.newBuilder()
                    .setEpoch(progress.epoch().value())
                    .setRowCount(progress.rowCount()))
            .build();
  }

  void recordFencedCommit(CommitTask task) {
    fencedTaskId = task.getTaskId();
  }

  /** Returns whether the sink has refused the commit of {@code task} for good. */
  boolean isFenced(CommitTask task) {
    return task.getTaskId() == fencedTaskId;
  }

  private CompletableFuture<CommitTask> reportStagedRows(PhaseId phase) {
    return client
        .reportStagedRows(phase, lastStagedRows)
        .thenApply(response -> CommitTask.getDefaultInstance());
  }
}
