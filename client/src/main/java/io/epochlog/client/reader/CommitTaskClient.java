package io.epochlog.client.reader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.TableProgress;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.StagedRows;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches the tasks of a coordinated sink's lane, and delivers their results. It outlives sink
 * connections and keeps the last result, so a task whose result may have arrived is never run
 * again. Confined to the reader loop.
 */
final class CommitTaskClient {
  private final LaneClient client;
  private PollCommitTaskRequest poll = PollCommitTaskRequest.getDefaultInstance();
  private StagedRows lastStagedRows = StagedRows.getDefaultInstance();
  private long fencedTaskId;

  CommitTaskClient(LaneClient client) {
    this.client = client;
  }

  /** Returns the next task, which has no action if the long poll ended without one. */
  CompletableFuture<CommitTask> pollTask() {
    return client
        .pollCommitTask(poll.toBuilder())
        .thenCompose(
            task ->
                task.hasStage() && task.getTaskId() == lastStagedRows.getTaskId()
                    ? client
                        .reportStagedRows(task.getStage().getPhase(), lastStagedRows)
                        .thenApply(response -> CommitTask.getDefaultInstance())
                    : completedFuture(task));
  }

  /** Keeps the result of a stage task, which is reported when the task is offered again. */
  void recordStagedRows(CommitTask task, TruncationPoints end, byte[] description) {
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
}
