package io.epochlog.worker.sink;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.LaneMessages;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.worker.sink.stream.EpochStream;
import io.epochlog.worker.sink.stream.LaneClient;
import io.epochlog.worker.sink.stream.ReaderContext;
import io.epochlog.worker.sink.stream.ReaderOptions;
import io.epochlog.worker.sink.stream.StreamRange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The identity of a lane, and its access to the log. */
record Lane(
    ReaderContext context,
    ReaderAssignment assignment,
    LaneId id,
    String name,
    VnodeRange vnodes,
    Schema schema,
    LaneClient log) {
  static Lane create(
      ReaderContext context,
      WorkerIdentity worker,
      ReaderAssignment assignment,
      LaneClient.SharedPolls sharedPolls) {
    LaneId id = LaneMessages.createLaneId(assignment, worker);
    return new Lane(
        context,
        assignment,
        id,
        "lane-%s-%s-%d"
            .formatted(
                assignment.getJob().getName(), assignment.getSink().getName(), id.getFirstVnode()),
        VnodeRanges.fromMessage(assignment.getTruncation().getVnodes()),
        Schemas.fromMessage(assignment.getJob().getSchema()),
        new LaneClient(context, id, sharedPolls));
  }

  GuardedLoop getLoop() {
    return context.loop();
  }

  ReaderOptions getOptions() {
    return context.options();
  }

  Duration getCommitInterval() {
    return Duration.ofMillis(assignment.getSink().getCommitIntervalMs());
  }

  String getSinkId() {
    return id.getSinkId();
  }

  /** See {@link EpochStream#EpochStream}. */
  EpochStream openStream(StreamRange range, Runnable onChange) {
    return new EpochStream(log, schema, range, onChange);
  }

  /** Sends a report of this worker. */
  CompletableFuture<Response> reportPhase(ReportPhaseRequest.Builder report) {
    return context.sendRequest(
        Request.newBuilder().setReportPhase(report.setWorker(id.getWorker())));
  }
}
