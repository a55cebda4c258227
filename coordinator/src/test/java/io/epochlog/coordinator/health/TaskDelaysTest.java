package io.epochlog.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TaskDelaysTest {
  private final HealthFixture fixture = new HealthFixture(3);
  private final TaskDelays delays = new TaskDelays(fixture.health);

  @Test
  void excludesTheOnlyWorkerWhoseTasksStartLate() {
    sendHeartbeats(200, 1, 10);

    assertThat(fixture.health.isExcluded("worker-0")).isTrue();
    assertThat(fixture.describeNode("worker-0").getEvidence()).contains("wait 200 ms");
  }

  @Test
  void blamesNobodyIfThePeersReportTheSameDelayASecondLater() {
    sendHeartbeats(200, 1, 5);
    sendHeartbeats(200, 200, 50);
    sendHeartbeats(200, 1, 5);

    assertThat(fixture.health.getTrackedNodeIds()).isEmpty();
  }

  @Test
  void toleratesTheWaitsOfACpuQuota() {
    sendHeartbeats(100, 1, 50);

    assertThat(fixture.health.getTrackedNodeIds()).isEmpty();
  }

  private void sendHeartbeats(int delayMillis, int peerDelayMillis, int count) {
    for (int index = 0; index < count; index++) {
      delays.recordDelay("worker-1", peerDelayMillis);
      delays.recordDelay("worker-2", peerDelayMillis);
      delays.recordDelay("worker-0", delayMillis);
      fixture.advanceTime(200);
    }
  }
}
