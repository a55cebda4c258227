package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RateMeterTest {
  private final RateMeter meter = new RateMeter();

  @Test
  void reportsASteadyRateForStepsAtAnyPhaseAndThenZero() {
    for (long millis = 0; millis < 200_000; millis += 21) {
      meter.recordTotal(millis * 1_000_000, millis / 1000 * 5000, Duration.ofSeconds(1));
      if (millis > 7_000) {
        assertThat(meter.getRatePerSecond()).isCloseTo(5000, withinPercentage(1));
      }
    }
    for (long millis = 200_000; millis < 207_000; millis += 21) {
      meter.recordTotal(millis * 1_000_000, 199 * 5000, Duration.ofSeconds(1));
    }
    assertThat(meter.getRatePerSecond()).isZero();
  }

  @Test
  void reportsASteadyRateBetweenRareSteps() {
    for (long millis = 0; millis < 300_000; millis += 21) {
      meter.recordTotal(millis * 1_000_000, millis / 15_000 * 30_000, Duration.ofSeconds(15));
      if (millis > 16_000) {
        assertThat(meter.getRatePerSecond()).isCloseTo(2000, withinPercentage(1));
      }
    }
  }

  @Test
  void keepsTheRateAndTheHighestTotalAcrossARewind() {
    for (int second = 0; second <= 12; second++) {
      long total = 100L * second - (second >= 10 ? 600 : 0);
      meter.recordTotal(second * 1_000_000_000L, total, Duration.ofSeconds(1));
    }

    assertThat(meter.getRatePerSecond()).isBetween(75.0, 100.0);
    assertThat(meter.getHighestTotal()).isEqualTo(900);
  }
}
