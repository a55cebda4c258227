package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job saves 1,000 bytes per second. */
class BacklogTrendTest {
  private static final int INGEST_BYTES = 1000;

  private final BacklogTrend trend = new BacklogTrend();

  @ParameterizedTest
  @CsvSource({"1, 1000", "1, 167", "1, 12", "15, 1000", "60, 167"})
  void measuresSlowGrowthAndGrowthBetweenRareCheckpoints(int intervalSeconds, int growthBytes) {
    for (int second = 0; second < 1200; second += intervalSeconds) {
      recordBacklog(second, (long) growthBytes * second, intervalSeconds);
      if (second >= 130) {
        assertThat(computeGrowth(0)).isCloseTo(growthBytes, withinPercentage(1));
      }
    }
  }

  @Test
  void showsNoGrowthBetweenTheCommitsOfAHealthySink() {
    for (int second = 0; second < 2000; second++) {
      recordBacklog(second, (long) INGEST_BYTES * (second % 11), 10);
      assertThat(computeGrowth(10)).isZero();
    }
  }

  @Test
  void showsNoGrowthDuringAndAfterACatchUp() {
    for (int second = 0; second < 600; second++) {
      recordBacklog(second, (long) INGEST_BYTES * Math.max(0, 100 - Math.abs(second - 100)), 1);
      if (second >= 105) {
        assertThat(computeGrowth(0)).isZero();
      }
    }
  }

  private void recordBacklog(int second, long backlogBytes, int stepSeconds) {
    trend.recordBacklog(second * 1_000_000_000L, backlogBytes, Duration.ofSeconds(stepSeconds));
  }

  private double computeGrowth(int commitIntervalSeconds) {
    return trend.computeGrowthPerSecond(INGEST_BYTES, Duration.ofSeconds(commitIntervalSeconds));
  }
}
