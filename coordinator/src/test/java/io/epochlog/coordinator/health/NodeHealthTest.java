package io.epochlog.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.ProbeResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeHealthTest {
  private static final String SUSPECT = "worker-0";

  private final HealthFixture fixture = new HealthFixture(3);
  private final NodeHealth health = fixture.health;
  private final ProbeScheduler probes = new ProbeScheduler(health, 1);

  @Test
  void lengthensTheProbationWithEachFaultAndForgetsAfterTenMinutes() {
    List<Long> seconds = new ArrayList<>();
    for (int healthySeconds : List.of(0, 60, 60, 60, 601)) {
      fixture.advanceTime(healthySeconds * 1000L);
      health.recordFault("blob-0", "slow");
      seconds.add(fixture.measureProbationSeconds("blob-0"));
    }

    assertThat(seconds).containsExactly(10L, 30L, 90L, 90L, 10L);
  }

  @Test
  void admitsANewWorkerIfEveryBaselineProbeFails() {
    health.recordNewProcess(SUSPECT, true);
    for (int second = 0; second < 20; second++) {
      fixture.advanceTime(1000);
      probes.advanceState();
      for (String nodeId : fixture.workerIds) {
        ProbeScheduler.Probe probe = probes.findProbe(nodeId);
        if (probe != null) {
          ProbeResult.Builder result = ProbeResult.newBuilder().setProbeId(probe.id());
          probes.recordResult(
              nodeId,
              nodeId.equals(SUSPECT)
                  ? result.addRoundMicros(80_000).build()
                  : result.setError("no blob node answers").build());
        }
      }
    }

    assertThat(health.isExcluded(SUSPECT)).isFalse();
  }

  @Test
  void failsAWorkerWithOneStalledRoundInEachProbe() {
    health.recordFailedWorker(SUSPECT, "late");
    for (int second = 0; second < 600; second++) {
      fixture.advanceTime(1000);
      probes.advanceState();
      ProbeScheduler.Probe probe = probes.findProbe(SUSPECT);
      if (probe != null) {
        probes.recordResult(
            SUSPECT,
            ProbeResult.newBuilder()
                .setProbeId(probe.id())
                .addAllRoundMicros(Collections.nCopies(8, 20_000L))
                .addRoundMicros(220_000)
                .build());
      }
    }

    assertThat(health.isExcluded(SUSPECT)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 90", "3, 90", "6, 90"})
  void keepsACrashingWorkerOutOnlyIfTheClusterCanSpareIt(int workerCount, long expectedSeconds) {
    HealthFixture sized = new HealthFixture(workerCount);
    List<Long> seconds = new ArrayList<>();
    for (int crash = 0; crash < 2; crash++) {
      sized.health.recordFailedWorker(SUSPECT, "crashed");
      sized.health.recordNewProcess(SUSPECT, true);
      assertThat(sized.health.isExcluded(SUSPECT)).isTrue();
      seconds.add(sized.measureProbationSeconds(SUSPECT));
    }

    assertThat(seconds).containsExactly(0L, expectedSeconds);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "5, false"})
  void completesALongProbationIfFewProbesAreSlow(int slowCountInTen, boolean expectedReturn) {
    health.recordFailedWorker(SUSPECT, "late");
    fixture.measureProbationSeconds(SUSPECT);
    health.recordFailedWorker(SUSPECT, "late");
    for (int index = 0; index < 55; index++) {
      fixture.advanceTime(2000);
      health.recordProbeOutcome(
          SUSPECT, index % 10 < 10 - slowCountInTen ? ProbeOutcome.PASSED : ProbeOutcome.SLOW, "");
    }

    assertThat(health.isHealthy(SUSPECT)).isEqualTo(expectedReturn);
  }

  @Test
  void doesNotReadmitAWorkerThatOnlySendsHeartbeats() {
    health.recordFailedWorker(SUSPECT, "late");
    for (int second = 0; second < 1200; second++) {
      fixture.advanceTime(1000);
      probes.advanceState();
    }

    assertThat(fixture.describeNode(SUSPECT).getEvidence())
        .isEqualTo("late; last probe: no result");
  }

  @Test
  void comparesASlowProbeWithTheSameProbeOnAHealthyWorker() {
    health.recordFailedWorker(SUSPECT, "late");
    runProbes(120, id -> id.equals(SUSPECT) ? 300 : 20);

    assertThat(fixture.describeNode(SUSPECT).getEvidence())
        .endsWith("took 300 ms, and the limit is 100 ms");
    runProbes(60, _ -> 300);
    assertThat(health.isHealthy(SUSPECT)).isTrue();
  }

  @Test
  void keepsASlowWorkerInUseOnceAThirdAreExcluded() {
    health.recordSlowWorker(SUSPECT, "slow");
    health.recordSlowWorker("worker-1", "slow");

    assertThat(fixture.workerIds)
        .map(id -> fixture.describeNode(id).getHealth())
        .containsExactly("excluded", "degraded", "healthy");
  }

  @Test
  void endsTheProbationOfARepeatedFailureWhileTooManyWorkersAreExcluded() {
    health.recordSlowWorker("worker-1", "slow");
    List<Long> seconds = new ArrayList<>();
    for (int failure = 0; failure < 2; failure++) {
      health.recordFailedWorker(SUSPECT, "late");
      seconds.add(fixture.measureProbationSeconds(SUSPECT));
    }

    assertThat(seconds).containsExactly(0L, 0L);
  }

  @Test
  void continuesFromTheRecordsOfAnEarlierLeader() {
    health.recordFailedWorker("worker-2", "late");
    fixture.measureProbationSeconds("worker-2");
    health.recordSlowWorker(SUSPECT, "slow");
    health.recordSlowWorker("worker-1", "slow");
    HealthFixture next = new HealthFixture(3);
    health.createRecords().values().forEach(next.health::restoreRecord);

    assertThat(fixture.workerIds)
        .allMatch(id -> next.describeNode(id).equals(fixture.describeNode(id)));
    next.measureProbationSeconds(SUSPECT);
    next.health.recordFailedWorker("worker-2", "late");
    assertThat(next.measureProbationSeconds("worker-2")).isEqualTo(90);
  }

  private void runProbes(int seconds, ToLongFunction<String> roundMillis) {
    for (int second = 0; second < seconds; second++) {
      fixture.advanceTime(1000);
      probes.advanceState();
      for (String nodeId : fixture.workerIds) {
        ProbeScheduler.Probe probe = probes.findProbe(nodeId);
        if (probe != null) {
          probes.recordResult(
              nodeId,
              ProbeResult.newBuilder()
                  .setProbeId(probe.id())
                  .addRoundMicros(1000 * roundMillis.applyAsLong(nodeId))
                  .build());
        }
      }
    }
  }
}
