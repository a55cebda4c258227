package io.epochlog.coordinator.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpEstimatorTest {
  private final CatchUpEstimator estimator = new CatchUpEstimator();
  private long nowNanos;

  @Test
  void hasNoEstimateWhileTheBacklogGrowsOrStays() {
    for (int second = 0; second < 60; second++) {
      recordSecond(Math.min(second, 20) * 1000L);
      assertThat(estimator.estimateSeconds()).isEmpty();
    }
  }

  @Test
  void staysNearTheRemainingTimeIfCommitsAreSecondsApart() {
    for (int second = 0; second <= 120; second++) {
      recordSecond(second * 1000L);
    }
    // The ingest goes on, and a commit in every 8 s lowers the backlog by 1,000 rows a second.
    for (int second = 1; second <= 100; second++) {
      recordSecond(120_000 + second * 1000L - second / 8 * 16_000L);
      if (second >= 24) {
        assertThat(estimator.estimateSeconds().orElseThrow())
            .isBetween((120L - second) / 2, (120L - second) * 2);
      }
    }
  }

  private void recordSecond(long backlogRows) {
    nowNanos += Duration.ofSeconds(1).toNanos();
    estimator.recordBacklog(nowNanos, backlogRows);
  }
}
