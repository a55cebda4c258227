package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.LaneMessages;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBudgetTest {
  private static final long READ_BYTES = 100_000;

  /** For four blob nodes, without ingest. */
  private static final long DEFAULT_RATE = 256L << 20;

  private final Map<Integer, Long> grantedBytesByLane = new TreeMap<>();
  private int openLaneVnode = -1;

  @Test
  void keepsToTheCeilingAndFavoursTheLaneFurthestBehindWithoutStarvingOthers() {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.setHistoricalReadLimit(4_000_000));
    startLanes(coordinator);
    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(sumGrantedBytes()).isBetween(19_000_000L, 21_000_000L);
    assertThat(grantedBytesByLane)
        .hasSize(4)
        .allSatisfy((_, bytes) -> assertThat(bytes).isGreaterThan(1_000_000L));
    assertThat(grantedBytesByLane.get(0)).isGreaterThan(2 * grantedBytesByLane.get(6));
  }

  @Test
  void grantsNothingAtACeilingOfZeroWhileCheckpointsComplete() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job.setHistoricalReadLimit(0));
    startLanes(coordinator);
    coordinator.commitBlob(100);

    assertThat(grantedBytesByLane.values()).containsOnly(0L);
    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(1);
  }

  @Test
  void servesAnOpenTransactionBeforeTheLaneFurthestBehind() {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.setHistoricalReadLimit(1_000_000));
    openLaneVnode = 6;
    startLanes(coordinator);
    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(grantedBytesByLane.get(6)).isGreaterThan(sumGrantedBytes() * 9 / 10);
  }

  @Test
  void exemptsNoBacklogFromTheCeilingUnderALeaderWhoseClockIsBehind() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job.setHistoricalReadLimit(1));
    coordinator.commitBlob(100);
    coordinator.commitBlob(100);
    long savedEpoch = coordinator.getJob().getCommittedEpoch();
    coordinator.runFor(Duration.ofSeconds(2));

    coordinator.setWallClockOffset(Duration.ofMinutes(-10));
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(1));

    LaneId lane =
        ScriptedCoordinator.getLaneId(
            "worker-0", coordinator.getAssignments("worker-0").getReaders(0));
    Request.Builder poll =
        Request.newBuilder().setPollLog(PollLogRequest.newBuilder().setLane(lane));
    assertThat(coordinator.call(poll).getPollLog().getFirstTailEpoch()).isGreaterThan(savedEpoch);
  }

  @Test
  void limitsHistoricalReadsByDefault() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    startLanes(coordinator);
    coordinator.runFor(Duration.ofSeconds(10));

    assertThat(coordinator.getStatus().getHistoricalReadBudget()).isEqualTo(DEFAULT_RATE);
    assertThat(sumGrantedBytes()).isBetween(95 * DEFAULT_RATE / 10, 105 * DEFAULT_RATE / 10);
    assertThat(grantedBytesByLane.values()).hasSize(4).allMatch(bytes -> bytes > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void addsTwiceTheIngestToTheDefaultLimit(int intervalSeconds) {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(
            job ->
                job.setCheckpointIntervalMs(1000L * intervalSeconds).setBacklogCapBytes(1L << 40));
    startLanes(coordinator);
    for (int count = 0; count < 12; count++) {
      coordinator.commitBlob(10_000_000 * intervalSeconds);
      while (coordinator.pollWriter("worker-0").getNextBarrierInMs() > 1000) {
        coordinator.pollWriter("worker-1");
      }
    }

    assertThat(coordinator.getStatus().getHistoricalReadBudget() - DEFAULT_RATE)
        .isBetween(18_000_000L, 22_000_000L);
  }

  @Test
  void shrinksTheGrantsOfManyLanesToAQuarterSecondOfTheCeiling() {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.setHistoricalReadLimit(4_000_000));
    LaneId lane =
        ScriptedCoordinator.getLaneId(
            "worker-0", coordinator.getAssignments("worker-0").getReaders(0));

    Response response =
        coordinator.call(
            LaneMessages.createReportRequest(ReportLaneRequest.newBuilder().setLane(lane)));

    assertThat(4 * response.getReportLanes().getLanes(0).getMaxHistoricalReadBytes())
        .isEqualTo(1_000_000);
  }

  private long sumGrantedBytes() {
    return grantedBytesByLane.values().stream().mapToLong(Long::longValue).sum();
  }

  private void startLanes(ScriptedCoordinator coordinator) {
    for (String nodeId : List.of("worker-0", "worker-1")) {
      coordinator
          .getAssignments(nodeId)
          .getReadersList()
          .forEach(lane -> requestBudget(coordinator, ScriptedCoordinator.getLaneId(nodeId, lane)));
    }
  }

  private void requestBudget(ScriptedCoordinator coordinator, LaneId lane) {
    coordinator
        .sendRequest(
            Request.newBuilder()
                .setAcquireReadBudget(
                    AcquireReadBudgetRequest.newBuilder()
                        .setLane(lane)
                        .setBytes(READ_BYTES)
                        .setEpoch(lane.getFirstVnode())
                        .setEpochOpen(lane.getFirstVnode() == openLaneVnode)))
        .thenAcceptAsync(
            response -> {
              grantedBytesByLane.merge(
                  lane.getFirstVnode(),
                  response.getAcquireReadBudget().getGrantedBytes(),
                  Long::sum);
              requestBudget(coordinator, lane);
            },
            coordinator.getLoop());
  }
}
