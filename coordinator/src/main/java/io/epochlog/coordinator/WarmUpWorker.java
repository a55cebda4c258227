package io.epochlog.coordinator;

import io.epochlog.rpc.LaneMessages;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.CutReport;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.LaneState;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.util.Collections;

/** Sends the requests of a worker with one writer and one lane to a {@link LeaderWarmUp}. */
final class WarmUpWorker {
  private final WorkerIdentity identity;
  private final LeaderWarmUp leader;
  private long pollNumber;
  private long blobId;
  private long barrierEpoch;
  private long cutCount;

  WarmUpWorker(String nodeId, LeaderWarmUp leader) {
    identity = WorkerIdentity.newBuilder().setNodeId(nodeId).build();
    this.leader = leader;
  }

  /** Asks for the complete assignments, as after a failover, and then polls for each. */
  void sendPolls() {
    leader
        .sendRequest(
            Request.newBuilder()
                .setPollAssignments(PollAssignmentsRequest.newBuilder().setWorker(identity)))
        .thenAccept(
            response -> {
              response.getPollAssignments().getWritersList().forEach(this::pollWriter);
              response.getPollAssignments().getReadersList().forEach(this::pollLog);
            });
  }

  private void pollWriter(WriterAssignment assignment) {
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
          ReportPhaseRequest.newBuilder().setPhase(phase).addAllActors(assignment.getActorsList()));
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
        .thenAccept(response -> reportCut(assignment, response.getPollWriter().getBarrierEpoch()));
  }

  /** Reports one row of one byte in each vnode. */
  private void reportCut(WriterAssignment assignment, long epoch) {
    if (epoch <= barrierEpoch) {
      return;
    }
    barrierEpoch = epoch;
    CutReport.Builder cut = CutReport.newBuilder().setCutNumber(epoch);
    for (SplitState split : assignment.getSplitsList()) {
      cut.getCountsBuilder()
          .addVnodes(split.getVnodes().getStart())
          .addFirstSequences(cutCount)
          .addRowCounts(1)
          .addStoredBytes(1);
      cut.getOffsetsBuilder().addSplitIndexes(split.getSplitIndex()).addLengths(0);
    }
    cut.addExtentsBuilder()
        .setBlobId(blobId)
        .setLength(++cutCount)
        .getIndexBuilder()
        .setCutNumber(epoch);
    sendReport(
        ReportPhaseRequest.newBuilder()
            .setPhase(
                assignment.getStartPhase().toBuilder()
                    .setKind(PhaseKind.CHECKPOINT)
                    .setEpoch(epoch))
            .addAllActors(assignment.getActorsList())
            .setCut(cut));
  }

  private void pollLog(ReaderAssignment assignment) {
    LaneId lane = LaneMessages.createLaneId(assignment, identity);
    leader.sendRequest(
        LaneMessages.createReportRequest(
            ReportLaneRequest.newBuilder()
                .setLane(lane)
                .setState(LaneState.LANE_RUNNING)
                .setTruncation(assignment.getTruncation())));
    leader.sendRequest(Request.newBuilder().setPollLog(PollLogRequest.newBuilder().setLane(lane)));
  }

  private void sendReport(ReportPhaseRequest.Builder report) {
    leader.sendRequest(Request.newBuilder().setReportPhase(report.setWorker(identity)));
  }
}
