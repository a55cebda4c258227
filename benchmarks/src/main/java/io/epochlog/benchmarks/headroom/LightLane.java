package io.epochlog.benchmarks.headroom;

import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.LaneState;
import io.epochlog.rpc.proto.PhaseId;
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
  private final PollingClient client;
  private final ReaderAssignment assignment;
  private final LaneId id;
  private long epoch;

  LightLane(PollingClient client, WorkerIdentity worker, ReaderAssignment assignment) {
    this.client = client;
    this.assignment = assignment;
    PhaseId phase = assignment.getStartPhase();
    id =
        LaneId.newBuilder()
            .setLogId(phase.getLogId())
            .setSinkId(phase.getSinkId())
            .setGeneration(phase.getGeneration())
            .setLaneIndex(assignment.getLaneIndex())
            .setWorker(worker)
            .build();
  }

  void start(boolean sinkAvailable) {
    ReportPhaseRequest.Builder started =
        ReportPhaseRequest.newBuilder()
            .setPhase(assignment.getStartPhase())
            .setWorker(id.getWorker())
            .addAllActors(assignment.getActorsList());
    client.sendRequest(() -> Request.newBuilder().setReportPhase(started), _ -> {});
    LaneState state = sinkAvailable ? LaneState.LANE_RUNNING : LaneState.LANE_RETRYING;
    client.repeatRequest(
        Duration.ofMillis(500),
        () ->
            Request.newBuilder()
                .setReportLane(ReportLaneRequest.newBuilder().setLane(id).setState(state)),
        _ -> {});
    if (sinkAvailable) {
      client.repeatRequest(
          Duration.ZERO,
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
    int vnodeCount = assignment.getTruncation().getEpochsCount();
    long sequence = epoch * LightWriter.ROWS_PER_EPOCH;
    TruncationPoints.Builder points =
        TruncationPoints.newBuilder()
            .setVnodes(assignment.getTruncation().getVnodes())
            .addAllEpochs(Collections.nCopies(vnodeCount, epoch))
            .addAllNextSequences(Collections.nCopies(vnodeCount, sequence))
            .addAllStoredBytes(
                Collections.nCopies(vnodeCount, sequence * LightWriter.BYTES_PER_ROW));
    client.sendRequest(
        () ->
            Request.newBuilder()
                .setReportLane(
                    ReportLaneRequest.newBuilder()
                        .setLane(id)
                        .setState(LaneState.LANE_RUNNING)
                        .setTruncation(points)),
        _ -> {});
  }
}
