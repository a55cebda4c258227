package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PausedStartTest extends SinkTaskFixture {
  /** Gives the worker a negative clock origin. */
  @Override
  long getSeed() {
    return 2;
  }

  @Test
  void resumesAfterASlowStartWhilePausedIfTheMonotonicClockIsNegative() {
    assertThat(worker.createEndpoint("clock").getLoop().getNanoTime()).isNegative();
    server.sinkTaskResponse.setPaused(true);
    sink.startDuration = Duration.ofSeconds(25);
    startSinkTask();
    runForSeconds(30);

    sink.startDuration = Duration.ZERO;
    server.sinkTaskResponse.setPaused(false);
    runForSeconds(30);

    assertThat(sink.claimCount).isPositive();
  }

  @Test
  void opensNoConnectionWhileItsFirstClaimIsDeferred() {
    server.sinkTaskResponse.setClaimDeferred(true);
    log.commitEpochs(1, 1);
    startSinkTask();
    runForSeconds(10);
    assertThat(sink.claimCount).isZero();

    server.sinkTaskResponse.setClaimDeferred(false);

    assertDeliveredWithin(1);
  }

  @Test
  void showsABusyTargetOnlyOnceAnIdleSinkTaskIsPausedOnRequest() {
    startSinkTask();
    runForSeconds(2);
    sink.isTargetBusy = true;
    server.sinkTaskResponse.setPaused(true).setIdle(true);
    runForSeconds(5);
    assertThat(server.lastReport.getState()).isNotEqualTo(SinkTaskState.SINK_TASK_PAUSED);
    assertThat(server.lastReport.getError()).isEmpty();

    server.sinkTaskResponse.setIdle(false);
    runForSeconds(5);
    assertThat(server.lastReport.getError()).contains("another transaction is open");
  }

  @Test
  void reportsAPauseOnlyOnceTheTargetIsReadyForARestore() {
    startSinkTask();
    runForSeconds(2);
    sink.isTargetBusy = true;
    server.sinkTaskResponse.setPaused(true);
    runForSeconds(5);
    assertThat(server.lastReport.getState()).isNotEqualTo(SinkTaskState.SINK_TASK_PAUSED);
    assertThat(server.lastReport.getError()).contains("another transaction is open");

    sink.isTargetBusy = false;
    runForSeconds(10);
    assertReported(SinkTaskState.SINK_TASK_PAUSED);
  }
}
