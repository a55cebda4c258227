package io.epochlog.rpc;

import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.ReportLanesRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.WorkerIdentity;

/** Builds the identity and the request with which a lane calls the coordinator. */
public final class LaneMessages {
  private LaneMessages() {}

  /** Returns a request with the report of one lane. */
  public static Request.Builder createReportRequest(ReportLaneRequest.Builder report) {
    return Request.newBuilder().setReportLanes(ReportLanesRequest.newBuilder().addLanes(report));
  }

  /** Returns the identity of the lane that {@code worker} runs for {@code assignment}. */
  public static LaneId createLaneId(ReaderAssignment assignment, WorkerIdentity worker) {
    PhaseId phase = assignment.getStartPhase();
    return LaneId.newBuilder()
        .setLogId(phase.getLogId())
        .setSinkId(phase.getSinkId())
        .setGeneration(phase.getGeneration())
        .setFirstVnode(assignment.getTruncation().getVnodes().getStart())
        .setWorker(worker)
        .build();
  }
}
