package io.epochlog.benchmarks.headroom;

import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.LaneMessages;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.LaneState;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.Collections;

/** Follows the head and truncates each epoch at once; while its sink is down, only reports. */
final class LightLane {
  private static final long REPORT_INTERVAL_MILLIS = 500;

  private final PollingClient client;
  private final ReaderAssignment assignment;
  private final LaneId id;
  private LaneState state = LaneState.LANE_STARTING;
  private ScheduledTask reportTimer = () -> {};
  private long epoch;

  LightLane(PollingClient client, WorkerIdentity worker, ReaderAssignment assignment) {
    this.client = client;
    this.assignment = assignment;
    epoch = Collections.min(assignment.getTruncation().getEpochsList());
    id = LaneMessages.createLaneId(assignment, worker);
  }

  void start(boolean sinkAvailable) {
    ReportPhaseRequest.Builder started =
        ReportPhaseRequest.newBuilder()
            .setPhase(assignment.getStartPhase())
            .setWorker(id.getWorker())
            .addAllActors(assignment.getActorsList());
    client.sendRequest(() -> Request.newBuilder().setReportPhase(started), _ -> {});
    state = sinkAvailable ? LaneState.LANE_RUNNING : LaneState.LANE_RETRYING;
    sendReport(ReportLaneRequest.newBuilder());
    if (sinkAvailable) {
      client.repeatPoll(
          () ->
              Request.newBuilder()
                  .setPollLog(PollLogRequest.newBuilder().setLane(id).setAfterEpoch(epoch)),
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
    sendReport(ReportLaneRequest.newBuilder().setTruncation(points));
  }

  /** Like a real lane's, any report postpones the periodic one. */
  private void sendReport(ReportLaneRequest.Builder report) {
    client.sendRequest(
        () -> LaneMessages.createReportRequest(report.setLane(id).setState(state)),
        reply -> {
          long intervalMillis =
              Math.max(REPORT_INTERVAL_MILLIS, reply.getReportLanes().getMinReportIntervalMs());
          reportTimer.cancel();
          reportTimer =
              client
                  .getLoop()
                  .schedule(
                      Duration.ofMillis(intervalMillis),
                      () -> sendReport(ReportLaneRequest.newBuilder()));
        });
  }
}
