package io.epochlog.rpc;

import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTasksRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.WorkerIdentity;

/** Builds the identity and the request with which a sink task calls the coordinator. */
public final class SinkTaskMessages {
  private SinkTaskMessages() {}

  /** Returns a request with the report of one sink task. */
  public static Request.Builder createReportRequest(ReportSinkTaskRequest.Builder report) {
    return Request.newBuilder()
        .setReportSinkTasks(ReportSinkTasksRequest.newBuilder().addSinkTasks(report));
  }

  /** Returns the identity of the sink task that {@code worker} runs for {@code assignment}. */
  public static SinkTaskId createSinkTaskId(ReaderAssignment assignment, WorkerIdentity worker) {
    PhaseId phase = assignment.getStartPhase();
    return SinkTaskId.newBuilder()
        .setLogId(phase.getLogId())
        .setSinkId(phase.getSinkId())
        .setGeneration(phase.getGeneration())
        .setFirstVnode(assignment.getTruncation().getVnodes().getStart())
        .setWorker(worker)
        .build();
  }
}
