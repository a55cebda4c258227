package io.epochlog.simulation;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.StageTask;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SavedRows;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Counts the rare branches that show in commands and messages. */
final class CoverageObserver implements Observer {
  private final World world;

  CoverageObserver(World world) {
    this.world = world;
  }

  @Override
  public void observeRefusedCommand(Command command, CommandResult result) {
    world.recordCoverage(Coverage.COMMAND_REFUSED);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    observeSinkTasks(command.getStartGeneration());
    BlobRecord moved =
        world.getMetadata().getBlobs().findBlob(command.getReplaceReplica().getBlobId());
    recordIf(moved != null && moved.getStagedSegmentCount() > 0, Coverage.STAGED_BLOB_MOVED);
    ExternalCheckpoint checkpoint = command.getCommitSegments().getCheckpoint();
    LogState log = world.getMetadata().findLog(checkpoint.getLogId());
    recordIf(
        log != null
            && checkpoint.getId().getEpoch() > log.getCommittedEpoch().value()
            && log.getAttempts().listAttempts().stream()
                .anyMatch(
                    attempt ->
                        attempt.isClosed()
                            && attempt.getWriter().equals(checkpoint.getSegments(0).getWriter())),
        Coverage.COMMIT_AFTER_WRITER_CLOSED);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    recordIf(command.hasAddSplits(), Coverage.SPLIT_ADDED);
    recordIf(command.hasReplaceReplica(), Coverage.REPLICA_MOVED);
    if (command.hasCommitCheckpoint()) {
      observeCheckpoint(command.getCommitCheckpoint());
    }
    StartGeneration start = command.getStartGeneration();
    recordIf(
        !start.getSinkId().isEmpty()
            && world.getJob(start.getLogId()).getLog().getBacklogRows() > 0,
        Coverage.READERS_MOVED_WITH_BACKLOG);
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    ErrorCode code = response.getError().getCode();
    recordIf(code == ErrorCode.FENCED, Coverage.STALE_CALLER_FENCED);
    recordIf(response.getExchange().getSessionLost(), Coverage.EXCHANGE_SESSION_LOST);
    recordIf(
        response.hasExchange() && !request.getRelayTargetId().isEmpty(), Coverage.EXCHANGE_RELAYED);
    recordIf(
        response.getPollLog().getBlobsList().stream()
            .anyMatch(blob -> blob.getLastIndex().getHasEarlierPages()),
        Coverage.INDEX_PAGES_LOCATED);
    recordIf(request.hasReadBlob() && code == ErrorCode.NOT_FOUND, Coverage.MISSING_REPLICA_READ);
    recordIf(
        request.hasReadBlob()
            && response.hasEmpty()
            && request.getReadBlob().getPriority() == ReadPriority.HISTORICAL,
        Coverage.HISTORICAL_READ_SERVED);
    recordIf(
        response.hasAcquireReadBudget() && response.getAcquireReadBudget().getGrantedBytes() == 0,
        Coverage.READ_BUDGET_DENIED);
    recordIf(
        !response.getReportPhase().getRejectionReason().isEmpty(), Coverage.STALE_REPORT_REJECTED);
    recordIf(
        response.getPollAssignments().getWritersList().stream()
            .anyMatch(WriterAssignment::getAdopted),
        Coverage.WRITER_ADOPTED);
    recordIf(
        request.getPollAssignments().getClosedWriterGenerationsCount() > 0,
        Coverage.CLOSED_WRITER_REPORTED);
    CommitTask task = response.getPollCommitTask();
    observeStageTask(task.getStage());
    recordIf(
        task.getCommit().getDescriptionsCount() > 1, Coverage.TABLE_COMMITTED_SEVERAL_SINK_TASKS);
    recordIf(request.getPollWriter().getBackpressured(), Coverage.WRITER_BACKPRESSURED);
    for (ReaderAssignment sinkTask : response.getPollAssignments().getReadersList()) {
      recordIf(
          new HashSet<>(sinkTask.getTruncation().getEpochsList()).size() > 1,
          Coverage.SINK_TASK_STARTED_AT_MIXED_EPOCHS);
    }
  }

  @Override
  public void observeSinkCommit(
      SimulatedSink sink, SinkClaim claim, List<SourceRow> rows, Epoch barrier) {
    SavedRows saved = sink.getJob().getSavedRows();
    recordIf(
        !rows.isEmpty()
            && saved.getPosition(rows.getFirst()).epoch()
                < saved.getPosition(rows.getLast()).epoch(),
        Coverage.SINK_COMMITTED_SEVERAL_EPOCHS);
    int lastVnode = claim.vnodes().end() - 1;
    recordIf(
        sink.findNextSequence(lastVnode).orElse(Long.MAX_VALUE)
            < saved.countRowsThrough(lastVnode, barrier.value()),
        Coverage.EPOCH_COMMITTED_IN_SLICES);
  }

  private void observeSinkTasks(StartGeneration start) {
    SinkState sink = world.findSink(start.getLogId(), start.getSinkId());
    List<ActorGroup> next = start.getPlan().getGroupsList();
    if (sink != null && next.stream().anyMatch(group -> group.getGeneration() > 0)) {
      Set<Integer> before = listFirstVnodes(sink.getReaders().getPlan().getGroupsList());
      recordIf(
          !before.containsAll(listFirstVnodes(next)),
          Coverage.SINK_TASK_SPLIT_BESIDE_RUNNING_SINK_TASKS);
      recordIf(
          !listFirstVnodes(next).containsAll(before),
          Coverage.SINK_TASKS_MERGED_BESIDE_RUNNING_SINK_TASKS);
    }
  }

  private void observeStageTask(StageTask task) {
    SinkState sink = world.findSink(task.getPhase().getLogId(), task.getPhase().getSinkId());
    if (sink != null) {
      VnodeRange vnodes = VnodeRanges.fromMessage(task.getStart().getVnodes());
      recordIf(task.getCountOnly(), Coverage.TABLE_AHEAD_OF_TRUNCATION);
      recordIf(vnodes.isEmpty(), Coverage.STAGED_ROWS_OUTLIVED_THEIR_SINK_TASK);
      recordIf(
          !vnodes.isEmpty()
              && task.getStart().getNextSequences(0)
                  > sink.getTruncated().getSequence(vnodes.start()),
          Coverage.RANGE_STAGED_DURING_COMMIT);
    }
  }

  private static Set<Integer> listFirstVnodes(List<ActorGroup> sinkTasks) {
    return sinkTasks.stream()
        .map(sinkTask -> PhasePlan.getGroupRange(sinkTask).start())
        .collect(Collectors.toSet());
  }

  private void observeCheckpoint(CommitCheckpoint commit) {
    SimulatedJob job = world.getJob(commit.getPhase().getLogId());
    LogState log = job.getLog();
    recordIf(log.hasInputEnded(), Coverage.INPUT_ENDED);
    recordIf(
        log.getBacklogBytes() >= log.getSpec().getBacklogCapBytes(), Coverage.CHECKPOINT_AT_CAP);
    recordIf(
        job.getActiveSinks().stream().anyMatch(sink -> sink.getMode() != SimulatedSink.Mode.UP),
        Coverage.CHECKPOINT_WHILE_SINK_DOWN);
    recordIf(
        commit.getReportsList().stream()
            .anyMatch(report -> report.getSegment().getExtentsCount() > 1),
        Coverage.SEGMENT_SPANS_BLOBS);
  }

  private void recordIf(boolean reached, Coverage branch) {
    if (reached) {
      world.recordCoverage(branch);
    }
  }
}
