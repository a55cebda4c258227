package io.epochlog.blob.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MaintenancePauseTest {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final MaintenancePause pause = new MaintenancePause(0);

  @Test
  void pausesOnlyAroundTheBarrier() {
    pause.scheduleAround(1000 * NANOS_PER_MILLI);

    assertThat(pause.getRemainingNanos(500 * NANOS_PER_MILLI)).isZero();
    assertThat(pause.getRemainingNanos(1000 * NANOS_PER_MILLI)).isPositive();
    assertThat(pause.getRemainingNanos(1100 * NANOS_PER_MILLI)).isZero();
  }

  @Test
  void leavesHalfOfTheTimeWhenBarriersAreFrequent() {
    int pausedMillis = 0;
    for (long millis = 0; millis < 10_000; millis++) {
      pause.scheduleAround((millis + 100) * NANOS_PER_MILLI);
      pausedMillis += pause.getRemainingNanos(millis * NANOS_PER_MILLI) > 0 ? 1 : 0;
    }

    assertThat(pausedMillis).isBetween(1, 5000);
  }
}
