package io.epochlog.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeaderMonitorTest {
  private final LeaderMonitor monitor = new LeaderMonitor(2);

  @Test
  void toleratesShortSilenceOnly() {
    repeatCheck(LeaderMonitor.MAX_SILENT_CHECKS - 1, 0, 0, 0);
    assertThat(repeatCheck(1, 1, 0, 0)).isEmpty();
    assertThat(repeatCheck(LeaderMonitor.MAX_SILENT_CHECKS - 1, 0, 0, 0)).isEmpty();
    assertThat(repeatCheck(1, 0, 0, 0)).contains("no majority responds");
  }

  @Test
  void toleratesSlowDiskButNotStalledDisk() {
    for (long flushIndex = 1; flushIndex <= 3; flushIndex++) {
      assertThat(repeatCheck(LeaderMonitor.MAX_STALLED_CHECKS, 2, 9, flushIndex)).isEmpty();
    }
    assertThat(repeatCheck(1, 2, 9, 3).orElseThrow()).contains("write of entry 4");
  }

  @Test
  void idleLeaderIsNotStalled() {
    assertThat(repeatCheck(100, 2, 9, 9)).isEmpty();
  }

  private Optional<String> repeatCheck(
      int checkCount, int respondingCount, long lastIndex, long flushIndex) {
    Optional<String> reason = Optional.empty();
    for (int index = 0; index < checkCount; index++) {
      reason =
          monitor.findStepDownReason(
              new LeaderMonitor.Observation(respondingCount, false, lastIndex, flushIndex));
    }
    return reason;
  }
}
