package io.epochlog.coordinator;

import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Sends the requests of a worker, its writers and its sink tasks to a {@link LeaderWarmUp}. */
final class WarmUpWorker {
  private final WorkerIdentity identity;
  private final LeaderWarmUp leader;
  private final Map<String, Writer> writersByLogId = new HashMap<>();

  WarmUpWorker(String nodeId, LeaderWarmUp leader) {
    identity = WorkerIdentity.newBuilder().setNodeId(nodeId).build();
    this.leader = leader;
  }

  /** Asks for the complete assignments, as after a failover, and then polls for each. */
  void sendPolls() {
    leader
        .sendRequest(
            Request.newBuilder()
                .setPollAssignments(
                    PollAssignmentsRequest.newBuilder()
                        .setNodeVersion(NodeVersions.CURRENT)
                        .setWorker(identity)))
        .thenAccept(
            response -> {
              response.getPollAssignments().getWritersList().forEach(this::pollWriter);
              response.getPollAssignments().getReadersList().forEach(this::pollLog);
            });
  }

  private void pollWriter(WriterAssignment assignment) {
    writersByLogId
        .computeIfAbsent(assignment.getStartPhase().getLogId(), _ -> new Writer(assignment))
        .sendPoll();
  }

  private void pollLog(ReaderAssignment assignment) {
    SinkTaskId sinkTask = SinkTaskMessages.createSinkTaskId(assignment, identity);
    leader.sendRequest(
        SinkTaskMessages.createReportRequest(
            ReportSinkTaskRequest.newBuilder()
                .setSinkTask(sinkTask)
                .setState(SinkTaskState.SINK_TASK_RUNNING)
                .setTruncation(assignment.getTruncation())));
    leader.sendRequest(
        Request.newBuilder().setPollLog(PollLogRequest.newBuilder().setSinkTask(sinkTask)));
  }

  private void sendReport(ReportPhaseRequest.Builder report) {
    leader.sendRequest(Request.newBuilder().setReportPhase(report.setWorker(identity)));
  }

  /** Keeps its first assignment, because that of an adopted writer has no splits. */
  private final class Writer {
    private final WriterAssignment assignment;
    private ReportPhaseRequest.Builder lastReport = ReportPhaseRequest.newBuilder();
    private long pollNumber;
    private long blobId;
    private long barrierEpoch;
    private long segmentCount;

    Writer(WriterAssignment assignment) {
      this.assignment = assignment;
    }

    void sendPoll() {
      PhaseId phase = assignment.getStartPhase();
      WriterId.Builder writer =
          WriterId.newBuilder()
              .setLogId(phase.getLogId())
              .setGeneration(phase.getGeneration())
              .setWorker(identity);
      if (blobId == 0) {
        AllocateBlobsRequest.Builder allocation =
            AllocateBlobsRequest.newBuilder()
                .setWriter(writer)
                .addAllConstraints(Collections.nCopies(3, BlobConstraint.getDefaultInstance()));
        leader
            .sendRequest(Request.newBuilder().setAllocateBlobs(allocation))
            .thenAccept(response -> blobId = response.getAllocateBlobs().getBlobs(0).getBlobId());
        sendReport(
            ReportPhaseRequest.newBuilder()
                .setPhase(phase)
                .addAllActors(assignment.getActorsList()));
        return;
      }
      PollWriterRequest.Builder poll =
          PollWriterRequest.newBuilder()
              .setWriter(writer)
              .setPollNumber(++pollNumber)
              .setBarrierEpoch(barrierEpoch)
              .setUnfinishedSplitCount(1);
      leader
          .sendRequest(Request.newBuilder().setPollWriter(poll))
          .thenAccept(response -> reportSegment(response.getPollWriter()));
    }

    /** Reports one row of one byte in each vnode. */
    private void reportSegment(PollWriterResponse response) {
      long epoch = response.getBarrierEpoch();
      if (epoch <= barrierEpoch) {
        if (response.getNeedsReport()) {
          sendReport(lastReport);
        }
        return;
      }
      barrierEpoch = epoch;
      SegmentReport.Builder segment = SegmentReport.newBuilder().setSegmentNumber(epoch);
      for (SplitState split : assignment.getSplitsList()) {
        segment
            .getCountsBuilder()
            .addVnodes(split.getVnodes().getStart())
            .addFirstSequences(segmentCount)
            .addRowCounts(1)
            .addStoredBytes(1);
        segment.getOffsetsBuilder().addSplitIndexes(split.getSplitIndex()).addLengths(0);
      }
      segment
          .addExtentsBuilder()
          .setBlobId(blobId)
          .setLength(++segmentCount)
          .getIndexBuilder()
          .setSegmentNumber(epoch);
      lastReport =
          ReportPhaseRequest.newBuilder()
              .setPhase(
                  assignment.getStartPhase().toBuilder()
                      .setKind(PhaseKind.CHECKPOINT)
                      .setEpoch(epoch))
              .addAllActors(assignment.getActorsList())
              .setSegment(segment);
      sendReport(lastReport);
    }
  }
}
