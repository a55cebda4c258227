package io.epochlog.benchmarks.headroom;

import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.Collections;

/** Follows the head and truncates each epoch at once; while its sink is down, only reports. */
final class LightSinkTask {
  private static final long REPORT_INTERVAL_MILLIS = 500;

  private final PollingClient client;
  private final ReaderAssignment assignment;
  private final SinkTaskId id;
  private SinkTaskState state = SinkTaskState.SINK_TASK_STARTING;
  private ScheduledTask reportTimer = () -> {};
  private long epoch;

  LightSinkTask(PollingClient client, WorkerIdentity worker, ReaderAssignment assignment) {
    this.client = client;
    this.assignment = assignment;
    epoch = Collections.min(assignment.getTruncation().getEpochsList());
    id = SinkTaskMessages.createSinkTaskId(assignment, worker);
  }

  void start(boolean sinkAvailable) {
    ReportPhaseRequest.Builder started =
        ReportPhaseRequest.newBuilder()
            .setPhase(assignment.getStartPhase())
            .setWorker(id.getWorker())
            .addAllActors(assignment.getActorsList());
    client.sendRequest(() -> Request.newBuilder().setReportPhase(started), _ -> {});
    state = sinkAvailable ? SinkTaskState.SINK_TASK_RUNNING : SinkTaskState.SINK_TASK_RETRYING;
    sendReport(ReportSinkTaskRequest.newBuilder());
    if (sinkAvailable) {
      client.repeatPoll(
          () ->
              Request.newBuilder()
                  .setPollLog(PollLogRequest.newBuilder().setSinkTask(id).setAfterEpoch(epoch)),
          reply -> truncateThrough(reply.getPollLog().getThroughEpoch()));
    }
  }

  private void truncateThrough(long throughEpoch) {
    if (throughEpoch <= epoch) {
      return;
    }
    epoch = throughEpoch;
    TruncationPoints.Builder points =
        TruncationPoints.newBuilder().setVnodes(assignment.getTruncation().getVnodes());
    for (int vnode = points.getVnodes().getStart(); vnode < points.getVnodes().getEnd(); vnode++) {
      points
          .addEpochs(epoch)
          .addNextSequences(LightLog.computeSequence(vnode, epoch))
          .addStoredBytes(LightLog.computeStoredBytes(vnode, epoch));
    }
    sendReport(ReportSinkTaskRequest.newBuilder().setTruncation(points));
  }

  /** Like a real sink task's, any report postpones the periodic one. */
  private void sendReport(ReportSinkTaskRequest.Builder report) {
    client.sendRequest(
        () -> SinkTaskMessages.createReportRequest(report.setSinkTask(id).setState(state)),
        reply -> {
          long intervalMillis =
              Math.max(REPORT_INTERVAL_MILLIS, reply.getReportSinkTasks().getMinReportIntervalMs());
          reportTimer.cancel();
          reportTimer =
              client
                  .getLoop()
                  .schedule(
                      Duration.ofMillis(intervalMillis),
                      () -> sendReport(ReportSinkTaskRequest.newBuilder()));
        });
  }
}
