package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RestartWaveTest {
  private final RestartWave wave = new RestartWave(() -> 0);

  @Test
  void expectsNoFurtherProcessInARollingRestart() {
    for (int index = 0; index < 3; index++) {
      wave.recordAbsentWorkers(1);
      assertThat(wave.isOpen()).isFalse();
      wave.recordNewProcess("worker-" + index);
      wave.recordAbsentWorkers(0);
    }
  }

  @Test
  void expectsTheOthersIfTheyFallSilentAfterTheFirstHasReturned() {
    wave.recordNewProcess("worker-0");
    wave.recordAbsentWorkers(2);
    wave.recordNewProcess("worker-1");
    wave.recordAbsentWorkers(1);

    assertThat(wave.isOpen()).isTrue();
  }
}
