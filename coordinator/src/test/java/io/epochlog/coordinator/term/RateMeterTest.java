package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class RateMeterTest {
  private final RateMeter meter = new RateMeter();

  @Test
  void reportsASteadyRateForStepsAtAnyPhaseAndThenZero() {
    for (long millis = 0; millis < 200_000; millis += 21) {
      meter.recordTotal(millis * 1_000_000, millis / 1000 * 5000);
      if (millis > 7_000) {
        assertThat(meter.getRatePerSecond()).isCloseTo(5000, withinPercentage(1));
      }
    }
    for (long millis = 200_000; millis < 207_000; millis += 21) {
      meter.recordTotal(millis * 1_000_000, 199 * 5000);
    }
    assertThat(meter.getRatePerSecond()).isZero();
  }
}
