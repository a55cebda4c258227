package io.epochlog.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ConnectorHealthTest {
  private static final VnodeRange LOW = new VnodeRange(0, 8);
  private static final VnodeRange HIGH = new VnodeRange(8, 16);

  private final HealthFixture fixture = new HealthFixture(3);
  private final ConnectorHealth connectors = fixture.health.getConnectors();

  @Test
  void movesOnlyTheFailingConnectorUntilItsProbesPass() {
    reportStates(
        60, Map.of(createUse(0, LOW), "login failed", createUse(1, HIGH), ""), Set.of("worker-0"));

    assertThat(connectors.getExcludedNodeIds("sink")).containsExactly("worker-0");
    assertThat(fixture.describeNode("worker-0").getHealth()).isEqualTo("degraded");
    assertThat(fixture.describeNode("worker-0").getEvidence())
        .endsWith("fails on worker-0: login failed");
    HealthFixture next = new HealthFixture(3);
    fixture.health.createRecords().values().forEach(next.health::restoreRecord);
    assertThat(next.describeNode("worker-0")).isEqualTo(fixture.describeNode("worker-0"));
    reportStates(15, Map.of(), Set.of());
    assertThat(connectors.getExcludedNodeIds("sink")).isEmpty();
  }

  @Test
  void blamesNobodyForAnOutageThatEndsAtDifferentTimes() {
    reportStates(
        60,
        Map.of(createUse(0, LOW), "refused", createUse(1, HIGH), "refused"),
        Set.copyOf(fixture.workerIds));
    reportStates(1, Map.of(createUse(0, LOW), "refused", createUse(1, HIGH), ""), Set.of());
    reportStates(10, Map.of(createUse(0, LOW), "", createUse(1, HIGH), ""), Set.of());

    assertThat(fixture.events).isEmpty();
  }

  @Test
  void doesNotTakeAnIdleSinkTaskAsProofThatTheSinkWorks() {
    reportStates(
        60,
        Map.of(createUse(0, LOW), "refused", createUse(1, HIGH), ""),
        Set.copyOf(fixture.workerIds));

    assertThat(fixture.events).isEmpty();
  }

  @Test
  void movesTheOnlySinkTaskIfAProbePassesOnAnotherWorker() {
    reportStates(5, Map.of(createUse(0, LOW), "login failed"), Set.of("worker-0"));

    assertThat(connectors.getExcludedNodeIds("sink")).containsExactly("worker-0");
  }

  @Test
  void movesAFailingSinkTaskWhoseWorkerAlsoHasAnIdleSinkTask() {
    reportStates(5, createStatesWithIdleSinkTasks(), Set.of("worker-0"));

    assertThat(connectors.getExcludedNodeIds("sink")).containsExactly("worker-0");
  }

  @Test
  void keepsAWorkerWithAnIdleSinkTaskUnlessOnlyItsProbesFail() {
    reportStates(60, createStatesWithIdleSinkTasks(), Set.of());
    reportStates(60, createStatesWithIdleSinkTasks(), Set.copyOf(fixture.workerIds));

    assertThat(fixture.events).isEmpty();
  }

  @Test
  void clearsAWorkerWhoseErrorFollowsItsVnodes() {
    Set<String> allIds = Set.copyOf(fixture.workerIds);
    connectors.recordSourceState(createUse(1, HIGH), "");
    reportStates(3, Map.of(createUse(0, LOW), "missing file", createUse(1, HIGH), ""), allIds);
    reportStates(120, Map.of(createUse(1, LOW), "missing file", createUse(2, HIGH), ""), allIds);

    assertThat(connectors.getExcludedNodeIds("sink")).isEmpty();
    assertThat(fixture.events).hasSize(2);
  }

  /** Every worker has a sink task without an error, and worker-0 also has a failing sink task. */
  private static Map<ConnectorUse, String> createStatesWithIdleSinkTasks() {
    return Map.of(
        createUse(0, LOW), "login failed",
        createUse(0, new VnodeRange(8, 10)), "",
        createUse(1, new VnodeRange(10, 12)), "",
        createUse(2, new VnodeRange(12, 16)), "");
  }

  private static ConnectorUse createUse(int workerIndex, VnodeRange vnodes) {
    return new ConnectorUse("sink", 0, "worker-" + workerIndex, vnodes);
  }

  private void reportStates(
      int seconds, Map<ConnectorUse, String> errors, Set<String> failingProbeIds) {
    for (int step = 0; step < 2 * seconds; step++) {
      errors.forEach(connectors::recordState);
      fixture.advanceTime(500);
      connectors
          .listDueProbes(() -> fixture.workerIds)
          .forEach(
              probe ->
                  connectors.recordProbeResult(probe, !failingProbeIds.contains(probe.nodeId())));
    }
  }
}
