package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.LaneState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PausedStartTest extends LaneFixture {
  /** Gives the worker a negative clock origin. */
  @Override
  long getSeed() {
    return 2;
  }

  @Test
  void resumesAfterASlowStartWhilePausedIfTheMonotonicClockIsNegative() {
    assertThat(worker.createEndpoint("clock").getLoop().getNanoTime()).isNegative();
    server.laneResponse.setPaused(true);
    sink.startDuration = Duration.ofSeconds(25);
    startLane();
    runForSeconds(30);

    sink.startDuration = Duration.ZERO;
    server.laneResponse.setPaused(false);
    runForSeconds(30);

    assertThat(sink.claimCount).isPositive();
  }

  @Test
  void showsABusyTargetOnlyOnceAnIdleLaneIsPausedOnRequest() {
    startLane();
    runForSeconds(2);
    sink.isTargetBusy = true;
    server.laneResponse.setPaused(true).setIdle(true);
    runForSeconds(5);
    assertThat(server.lastReport.getState()).isNotEqualTo(LaneState.LANE_PAUSED);
    assertThat(server.lastReport.getError()).isEmpty();

    server.laneResponse.setIdle(false);
    runForSeconds(5);
    assertThat(server.lastReport.getError()).contains("another transaction is open");
  }

  @Test
  void reportsAPauseOnlyOnceTheTargetIsReadyForARestore() {
    startLane();
    runForSeconds(2);
    sink.isTargetBusy = true;
    server.laneResponse.setPaused(true);
    runForSeconds(5);
    assertThat(server.lastReport.getState()).isNotEqualTo(LaneState.LANE_PAUSED);
    assertThat(server.lastReport.getError()).contains("another transaction is open");

    sink.isTargetBusy = false;
    runForSeconds(10);
    assertReported(LaneState.LANE_PAUSED);
  }
}
