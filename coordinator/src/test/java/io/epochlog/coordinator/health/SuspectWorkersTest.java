package io.epochlog.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspectWorkersTest {
  private static final String CUT_WORKER_ID = "worker-0";

  private final HealthFixture fixture = new HealthFixture(3);
  private final SuspectWorkers suspects = new SuspectWorkers(fixture.health);

  @Test
  void excludesOnlyTheCutWorkerWhileASinkOutageMakesAllWorkersSuspects() {
    for (int round = 0; round < 3; round++) {
      fixture.workerIds.forEach(id -> suspects.recordSuspicion(id, "its sink task fails"));
      for (SuspectWorkers.Step step : suspects.listDueSteps()) {
        suspects.recordResult(step, step.nodeId().equals(CUT_WORKER_ID) ? "no reply" : "");
      }
    }

    assertThat(fixture.workerIds)
        .filteredOn(fixture.health::isExcluded)
        .containsExactly(CUT_WORKER_ID);
  }
}
