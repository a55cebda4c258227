package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.read.ReaderController;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.DescribeConsumerRequest;
import io.epochlog.rpc.proto.DescribeConsumerResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OpenReaderRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Routes the requests of consumers' readers, and refuses commands that do not apply to a consumer.
 */
record ConsumerRequests(Term term, Function<SinkTaskId, ReaderController> readers) {
  CompletableFuture<Response.Builder> handleRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    if (request.hasDescribeConsumer()) {
      return term.readLinearizably(
          () -> response.setDescribeConsumer(describeConsumer(request.getDescribeConsumer())));
    }
    if (request.hasOpenReader()) {
      OpenReaderRequest open = request.getOpenReader();
      SinkTaskId sink =
          SinkTaskId.newBuilder().setLogId(open.getLogId()).setSinkId(open.getSinkId()).build();
      return readers.apply(sink).getConsumer().openReader(open).thenApply(response::setOpenReader);
    }
    return readers
        .apply(request.getReportReader().getSinkTask())
        .reportReader(request.getReportReader())
        .thenApply(response::setReportReader);
  }

  /** An unknown job or sink is left to the state machine. */
  void checkCommand(Request request) {
    RewindSinkRequest rewind = request.getRewindSink();
    require(
        !isConsumer(rewind.getJobName(), rewind.getSinkName()),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s is a consumer, which has no target to rewind to; to read rows again, add another consumer",
        rewind.getSinkName());
    UpdateSinkRequest update = request.getUpdateSink();
    require(
        (update.getRowsPerSecond() == 0 && !update.hasParallelism())
            || !isConsumer(update.getJobName(), update.getSinkName()),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s is a consumer, whose application sets its rate and its number of readers",
        update.getSinkName());
  }

  private boolean isConsumer(String jobName, String sinkName) {
    return term.getState()
        .findJob(jobName)
        .flatMap(log -> findSink(log, sinkName))
        .filter(sink -> sink.getSpec().getConsumer())
        .isPresent();
  }

  private static Optional<SinkState> findSink(LogState log, String name) {
    return log.getSinks().stream()
        .filter(sink -> sink.getSpec().getName().equals(name))
        .findFirst();
  }

  private DescribeConsumerResponse describeConsumer(DescribeConsumerRequest request) {
    LogState log = term.getState().getJob(request.getJobName());
    SinkState sink =
        findSink(log, request.getSinkName())
            .orElseThrow(
                () ->
                    createError(
                        ErrorCode.NOT_FOUND,
                        "job %s has no sink named %s",
                        request.getJobName(),
                        request.getSinkName()));
    require(
        sink.getSpec().getConsumer(),
        ErrorCode.FAILED_PRECONDITION,
        "sink %s has the type %s; expected the type consumer",
        request.getSinkName(),
        sink.getSpec().getConnector().getType());
    return DescribeConsumerResponse.newBuilder()
        .setLogId(log.getId().toString())
        .setSinkId(sink.getId().toString())
        .setGeneration(sink.getReaders().getGeneration().value())
        .setVnodeCount(log.getSpec().getVnodeCount())
        .setJob(log.getSpec().toBuilder().clearSource())
        .setConnector(sink.getSpec().getConnector())
        .build();
  }
}
