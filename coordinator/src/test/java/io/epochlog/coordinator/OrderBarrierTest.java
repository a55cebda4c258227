package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.LaneMessages;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One vnode has one row in each of the epochs 1 and 2, with an order barrier between them. */
class OrderBarrierTest {
  private static final int ROW_BYTES = 100;

  private record Lane(LaneId id, VnodeRangeMessage vnodes) {}

  private ScriptedCoordinator coordinator;

  @Test
  void holdsAKeyedSinkUntilAllVnodesHaveCommittedTheBarrierAlsoAfterARewind() {
    saveRows("KEY_ORDER");
    List<Lane> lanes = listLanes();
    lanes.forEach(this::claimEmptyStore);
    lanes.subList(1, lanes.size()).forEach(lane -> reportCommit(lane, 1));
    assertThat(pollLog(lanes.getLast(), 1)).isEqualTo(1);
    reportCommit(lanes.getFirst(), 1);
    assertThat(pollLog(lanes.getLast(), 1)).isEqualTo(2);

    coordinator.call(
        Request.newBuilder()
            .setRewindSink(
                RewindSinkRequest.newBuilder()
                    .setJobName("job")
                    .setSinkName("sink")
                    .setRewindNumber(1)));
    lanes = listLanes();
    lanes.subList(1, lanes.size()).forEach(this::claimEmptyStore);
    assertThat(pollLog(lanes.getLast(), 1)).as("before the first lane has rewound").isEqualTo(1);
    claimEmptyStore(lanes.getFirst());
    assertThat(pollLog(lanes.getFirst(), 0)).isEqualTo(1);
    assertThat(pollLog(lanes.getLast(), 1)).isEqualTo(1);
    reportCommit(lanes.getFirst(), 1);
    assertThat(pollLog(lanes.getLast(), 1)).isEqualTo(2);
  }

  @Test
  void holdsNoSinkThatAcceptsAnyOrder() {
    saveRows("EVERY_RECORD");

    assertThat(pollLog(listLanes().getLast(), 0)).isEqualTo(2);
  }

  private void saveRows(String requirement) {
    coordinator =
        new ScriptedCoordinator(job -> job, sink -> sink.addInputRequirements(requirement));
    coordinator.commitBlob(ROW_BYTES);
    Request.Builder update = Request.newBuilder();
    update
        .getChangeJobBuilder()
        .getUpdateJobBuilder()
        .setOrderBarrier(true)
        .getSettingsBuilder()
        .setJobName("job");
    coordinator.call(update);
    coordinator.commitBlob(ROW_BYTES);
  }

  private boolean hasRows(int vnode) {
    return coordinator.getState().getJob("job").getSaved().getSequence(vnode) > 0;
  }

  /** Returns the lane with rows first. */
  private List<Lane> listLanes() {
    coordinator.runFor(Duration.ofMillis(300));
    List<Lane> lanes = new ArrayList<>();
    for (String nodeId : List.of("worker-0", "worker-1")) {
      for (ReaderAssignment lane : coordinator.getAssignments(nodeId).getReadersList()) {
        lanes.add(
            new Lane(
                ScriptedCoordinator.getLaneId(nodeId, lane), lane.getTruncation().getVnodes()));
      }
    }
    lanes.sort(Comparator.comparing(lane -> !hasRows(lane.vnodes().getStart())));
    return lanes;
  }

  private void claimEmptyStore(Lane lane) {
    ReportLaneRequest.Builder report = ReportLaneRequest.newBuilder().setLane(lane.id());
    for (int vnode = lane.vnodes().getStart(); vnode < lane.vnodes().getEnd(); vnode++) {
      report.getClaimBuilder().addNextSequences(0);
    }
    coordinator.call(LaneMessages.createReportRequest(report));
  }

  private void reportCommit(Lane lane, long epoch) {
    ReportLaneRequest.Builder report = ReportLaneRequest.newBuilder().setLane(lane.id());
    for (int vnode = lane.vnodes().getStart(); vnode < lane.vnodes().getEnd(); vnode++) {
      long rowCount = hasRows(vnode) ? epoch : 0;
      report
          .getTruncationBuilder()
          .setVnodes(lane.vnodes())
          .addEpochs(epoch)
          .addNextSequences(rowCount)
          .addStoredBytes(rowCount * ROW_BYTES);
    }
    coordinator.call(LaneMessages.createReportRequest(report));
    coordinator.runFor(Duration.ofMillis(600));
  }

  private long pollLog(Lane lane, long afterEpoch) {
    PollLogRequest.Builder poll =
        PollLogRequest.newBuilder().setLane(lane.id()).setAfterEpoch(afterEpoch);
    return coordinator.call(Request.newBuilder().setPollLog(poll)).getPollLog().getThroughEpoch();
  }
}
