package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated batch job adds an order barrier for each run. */
class OrderBarrierDelayTest extends SinkTaskFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitIntervalDelaysNoCommitThatLaterEpochsWaitFor(boolean combining) {
    sink.combining = combining;
    commitIntervalMs = 60_000;
    server.orderBarrierEpoch = 1;
    log.commitEpochs(6, 2);
    startSinkTask();

    for (int epoch = 1; epoch < 6; epoch++) {
      server.orderBarrierEpoch = epoch;
      runForSeconds(3);
      assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, epoch));
    }
  }
}
