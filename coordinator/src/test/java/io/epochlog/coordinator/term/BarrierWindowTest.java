package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BarrierWindowTest {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  @Test
  void movesBlobHeartbeatsOfEveryPhaseOutOfTheCheckpoint() {
    for (long startMillis = 0; startMillis < 1000; startMillis++) {
      long timeMillis = startMillis;
      for (int count = 0; count < 20; count++) {
        long nanosUntilBarrier = Duration.ofMillis(1000 - timeMillis % 1000).toNanos();
        Duration interval = BarrierWindow.shortenInterval(INTERVAL, nanosUntilBarrier);
        timeMillis += interval.toMillis();
        assertThat(interval).isLessThanOrEqualTo(INTERVAL);
        assertThat(timeMillis % 1000).isBetween(100L, 950L);
      }
      assertThat(timeMillis - startMillis).as("milliseconds for 20 heartbeats").isGreaterThan(9500);
    }
  }

  @ParameterizedTest
  @CsvSource({"1000,10", "200,0"})
  void releasesHeartbeatsOnceBeforeEachBarrierThatFollowsALongGap(
      long intervalMillis, int expectedCount) {
    BarrierWindow window = new BarrierWindow();
    int releaseCount = 0;
    for (long timeMillis = 7; timeMillis < 10_000; timeMillis += 50) {
      long nanosUntilBarrier =
          Duration.ofMillis(intervalMillis - timeMillis % intervalMillis).toNanos();
      releaseCount += window.shouldReleaseHeartbeats(nanosUntilBarrier) ? 1 : 0;
    }
    assertThat(releaseCount).isEqualTo(expectedCount);
  }
}
