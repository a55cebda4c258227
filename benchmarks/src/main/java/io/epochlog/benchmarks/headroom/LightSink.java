package io.epochlog.benchmarks.headroom;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.epochlog.client.stream.HeadPolls;
import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.worker.sink.SinkTaskReporter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * The sink tasks of one sink on one worker. Like real ones, they share their polls and reports.
 * They follow the head; while their sink is down, they only report.
 */
final class LightSink {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final PollingClient client;
  private final WorkerIdentity worker;
  private final boolean sinkAvailable;
  private final SinkTaskReporter reporter;
  private final SequencedMap<SinkTaskId, LightSinkTask> sinkTasksById = new LinkedHashMap<>();
  private final HeadPolls headPolls = new HeadPolls();
  private boolean isPolling;

  LightSink(PollingClient client, WorkerIdentity worker, boolean sinkAvailable) {
    this.client = client;
    this.worker = worker;
    this.sinkAvailable = sinkAvailable;
    reporter =
        new SinkTaskReporter(
            client.getLoop(), client::call, ReaderOptions.DEFAULT.reportInterval());
  }

  /** Ends the sink tasks that are not in {@code assignments}, and starts the new ones. */
  void applyAssignments(List<ReaderAssignment> assignments) {
    Map<SinkTaskId, ReaderAssignment> assignmentsById =
        Maps.uniqueIndex(
            assignments, assignment -> SinkTaskMessages.createSinkTaskId(assignment, worker));
    for (SinkTaskId id :
        List.copyOf(Sets.difference(sinkTasksById.keySet(), assignmentsById.keySet()))) {
      reporter.removeMember(Objects.requireNonNull(sinkTasksById.remove(id)));
    }
    assignmentsById.forEach(
        (id, assignment) -> sinkTasksById.computeIfAbsent(id, _ -> startSinkTask(id, assignment)));
    if (sinkAvailable && !isPolling) {
      pollLog();
    }
  }

  private LightSinkTask startSinkTask(SinkTaskId id, ReaderAssignment assignment) {
    ReportPhaseRequest.Builder started =
        ReportPhaseRequest.newBuilder()
            .setPhase(assignment.getStartPhase())
            .setWorker(worker)
            .addAllActors(assignment.getActorsList());
    client.sendRequest(() -> Request.newBuilder().setReportPhase(started), _ -> {});
    LightSinkTask sinkTask = new LightSinkTask(id, assignment, sinkAvailable);
    reporter.addMember(sinkTask);
    return sinkTask;
  }

  private void pollLog() {
    isPolling = !sinkTasksById.isEmpty();
    if (!isPolling) {
      return;
    }
    Map.Entry<SinkTaskId, LightSinkTask> first = sinkTasksById.firstEntry();
    HeadPolls.Sender sender =
        (afterEpoch, isAhead) ->
            sendPoll(
                PollLogRequest.newBuilder()
                    .setSinkTask(first.getKey())
                    .setAfterEpoch(afterEpoch)
                    .setAhead(isAhead));
    client
        .getLoop()
        .handleOutcome(
            headPolls.joinPoll(first.getValue().getEpoch(), sender),
            response -> {
              headPolls.sendNextPolls(response, sender);
              commitThrough(response.getThroughEpoch());
              pollLog();
            },
            _ -> client.getLoop().schedule(RETRY_DELAY, this::pollLog));
  }

  private CompletableFuture<PollLogResponse> sendPoll(PollLogRequest.Builder poll) {
    return client
        .call(Request.newBuilder().setPollLog(poll.setReadsIndexPages(true).setShared(true)))
        .thenApply(Response::getPollLog);
  }

  private void commitThrough(long epoch) {
    for (LightSinkTask sinkTask : sinkTasksById.values()) {
      if (epoch > sinkTask.getEpoch()) {
        sinkTask.commitThrough(epoch);
        reporter.reportSoon(sinkTask);
      }
    }
  }
}
