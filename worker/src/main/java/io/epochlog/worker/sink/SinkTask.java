package io.epochlog.worker.sink;

import io.epochlog.client.query.SinkQuery;
import io.epochlog.client.stream.EpochStream;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.stream.SinkTaskClient;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The identity of a sink task, and its access to the log. */
record SinkTask(
    ReaderContext context,
    ReaderAssignment assignment,
    SinkTaskId id,
    String name,
    VnodeRange vnodes,
    SinkQuery query,
    SinkTaskClient log) {
  static SinkTask create(
      ReaderContext context,
      WorkerIdentity worker,
      ReaderAssignment assignment,
      SinkTaskClient.SharedPolls sharedPolls) {
    SinkTaskId id = SinkTaskMessages.createSinkTaskId(assignment, worker);
    return new SinkTask(
        context,
        assignment,
        id,
        "sink-task-%s-%s-%d"
            .formatted(
                assignment.getJob().getName(), assignment.getSink().getName(), id.getFirstVnode()),
        VnodeRanges.fromMessage(assignment.getTruncation().getVnodes()),
        new SinkQuery(
            Schemas.fromMessage(assignment.getJob().getSchema()),
            assignment.getSink().getConnector()),
        new SinkTaskClient(
            context,
            id,
            sharedPolls,
            assignment.getJob(),
            assignment.getLastUncheckedUpdateEpoch()));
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
    return new EpochStream(log, query.getInputColumns(), range, onChange);
  }

  /** Repeats the report of the sink task's start until it is answered or {@code isClosed}. */
  void reportStartPhase(Backoff delays, BooleanSupplier isClosed) {
    if (!isClosed.getAsBoolean()) {
      ReportPhaseRequest.Builder report =
          ReportPhaseRequest.newBuilder()
              .setPhase(assignment.getStartPhase())
              .addAllActors(assignment.getActorsList());
      getLoop()
          .handleOutcome(
              reportPhase(report),
              _ -> {},
              _ -> delays.scheduleRetry(getLoop(), () -> reportStartPhase(delays, isClosed)));
    }
  }

  /** Sends a report of this worker. */
  CompletableFuture<Response> reportPhase(ReportPhaseRequest.Builder report) {
    return context.sendRequest(
        Request.newBuilder().setReportPhase(report.setWorker(id.getWorker())));
  }
}
