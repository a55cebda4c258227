package io.epochlog.coordinator.health;

import static io.epochlog.coordinator.health.HealthFixture.createSample;
import static io.epochlog.coordinator.health.HealthFixture.createSaturatedSample;
import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriterMonitorTest {
  private static final String SUSPECT = "worker-0";

  private final HealthFixture fixture = new HealthFixture(12);

  @Test
  void excludesAWorkerThatMissesTheDeadlineOfItsPeers() {
    assertThat(fixture.measureDeadlineMillis(Set.of(SUSPECT), id -> createSample(id, 20)))
        .isEqualTo(1250);
    assertThat(fixture.describeNode(SUSPECT).getEvidence())
        .isEqualTo("its writer did not report within 1250 ms, against 20 ms on its peers");
  }

  @Test
  void doesNotCountAnOutageOfTheBlobNodesTowardTheDeadline() {
    fixture.monitor.openCheckpoint(1_000_000_000, fixture.health.getNanoTime());
    fixture.workerIds.stream()
        .filter(id -> !id.equals(SUSPECT))
        .forEach(id -> fixture.monitor.recordReport(createSample(id, 20)));
    fixture.advanceTime(8000);
    assertThat(fixture.monitor.checkDeadline(/* canUpload= */ false)).isEmpty();

    fixture.advanceTime(1000);
    assertThat(fixture.monitor.checkDeadline(/* canUpload= */ true)).isEmpty();
    fixture.advanceTime(300);
    assertThat(fixture.monitor.checkDeadline(/* canUpload= */ true)).isPresent();
  }

  @Test
  void abandonsThePhaseOfASilentWorkerSooner() {
    fixture.silentIds.add(SUSPECT);

    assertThat(fixture.measureDeadlineMillis(Set.of(SUSPECT), id -> createSample(id, 20)))
        .isEqualTo(800);
    assertThat(fixture.health.isExcluded(SUSPECT)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"500, 1250", "850, 1400", "2000, 4850"})
  void extendsTheDeadlineLittleWhileARecoveryCanMeetThreeSeconds(
      long peerMillis, long expectedMillis) {
    assertThat(fixture.measureDeadlineMillis(Set.of(SUSPECT), id -> createSample(id, peerMillis)))
        .isEqualTo(expectedMillis);
  }

  @Test
  void allowsTwiceThePeersDelayIfReportsWereAlreadyThatSlow() {
    fixture.runCheckpoints(3, id -> createSample(id, 800));

    assertThat(fixture.measureDeadlineMillis(Set.of(SUSPECT), id -> createSample(id, 750)))
        .isEqualTo(1550);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "8, true"})
  void suspectsTheLeaderForAWhileIfMostWorkersFallSilent(
      int silentCount, boolean expectedSuspicion) {
    fixture.silentIds.addAll(fixture.workerIds.subList(0, silentCount));
    fixture.advanceTime(700);

    assertThat(fixture.health.isLeaderCutOff()).isEqualTo(expectedSuspicion);
    fixture.advanceTime(6000);
    assertThat(fixture.health.isLeaderCutOff()).isFalse();
  }

  @Test
  void doesNotCompareAnUploadToSlowDisksWithEmptySegments() {
    fixture.health.recordDiskTime("blob-0", Duration.ofMillis(500));
    fixture.runCheckpoints(
        60,
        id ->
            id.equals(SUSPECT)
                ? createSample(id, 2000)
                : new WriterSample(id, 1_000_000, 0, false));

    assertThat(fixture.events).isEmpty();
  }

  @Test
  void blamesNobodyWhenEveryWriterIsMissingAndSilent() {
    fixture.silentIds.addAll(fixture.workerIds);

    assertThat(fixture.measureDeadlineMillis(fixture.silentIds, id -> createSample(id, 20)))
        .isGreaterThan(10_000);
    assertThat(fixture.events).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 120})
  void excludesAVerySlowWorkerAfterTwoCheckpoints(int workerCount) {
    HealthFixture sized = new HealthFixture(workerCount);
    sized.runCheckpoints(2, id -> createSample(id, id.equals(SUSPECT) ? 830 : 20));

    assertThat(sized.events)
        .containsExactly(
            "worker-0 is excluded: its checkpoint report took 830 ms, against 20 ms on its peers");
  }

  @Test
  void excludesAWorkerThatStallsEveryTenthCheckpoint() {
    for (int count = 0; count < 8; count++) {
      fixture.runCheckpoints(9, id -> createSample(id, 20));
      fixture.runCheckpoints(1, id -> createSample(id, id.equals(SUSPECT) ? 220 : 20));
    }

    assertThat(fixture.health.isExcluded(SUSPECT)).isTrue();
  }

  /** The reports of a worker with packet loss, of which only three waited for a retransmission. */
  @Test
  void excludesAWorkerWithRareStallsWithinTenSeconds() {
    for (long millis : new long[] {4, 44, 4, 191, 204, 4, 204, 4, 4, 4}) {
      fixture.runCheckpoints(1, id -> createSample(id, id.equals(SUSPECT) ? millis : 4));
    }
    boolean isExcludedInTime = fixture.health.isExcluded(SUSPECT);
    fixture.runCheckpoints(1, id -> createSample(id, id.equals(SUSPECT) ? 349 : 4));

    assertThat(fixture.events)
        .as("the present bound of 11 s")
        .singleElement()
        .asString()
        .startsWith(SUSPECT + " is excluded");
    assertFailsWith(
        "excluded within 10 s",
        () -> assertThat(isExcludedInTime).as("excluded within 10 s").isTrue());
  }

  @ParameterizedTest
  @CsvSource({"0, true", "95, false"})
  void allowsTheOnlyWriterWithRowsMoreTimeOnAnOverloadedMachine(
      int foreignCpuPercent, boolean expectedExclusion) {
    fixture.workerIds.forEach(id -> fixture.health.recordForeignCpuPercent(id, foreignCpuPercent));
    fixture.runCheckpoints(
        10,
        id ->
            id.equals(SUSPECT) ? createSample(id, 900) : new WriterSample(id, 1_000_000, 0, false));

    assertThat(fixture.health.isExcluded(SUSPECT)).isEqualTo(expectedExclusion);
  }

  @ParameterizedTest
  @CsvSource({
    "4, 1, 20, true",
    "4, 2, 20, true",
    "3, 1, 20, false",
    "4, 3, 20, false",
    "4, 1, 170, false"
  })
  void excludesTheOnlyLateWorkerAfterFourDelaysInTenSeconds(
      int delayCount, int gapSeconds, long peerMillis, boolean expectedExclusion) {
    fixture.runCheckpoints(1, id -> createSample(id, id.equals("worker-1") ? peerMillis : 20));
    for (int count = 0; count < delayCount; count++) {
      fixture.runCheckpoints(1, id -> createSample(id, id.equals(SUSPECT) ? 170 : 20));
      fixture.runCheckpoints(gapSeconds, id -> createSample(id, 20));
    }

    assertThat(fixture.health.isExcluded(SUSPECT)).isEqualTo(expectedExclusion);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "300, false"})
  void attributesLateReportsToALeaderWhoseLoopIsLate(long tickMillis, boolean expectedExclusion) {
    for (int count = 0; count < 10; count++) {
      fixture.health.getLeaderDelay().recordTick(Duration.ofMillis(tickMillis).toNanos());
      fixture.runCheckpoints(1, id -> createSample(id, id.equals(SUSPECT) ? 1088 : 176));
    }

    assertThat(fixture.health.isExcluded(SUSPECT)).isEqualTo(expectedExclusion);
  }

  @ParameterizedTest
  @CsvSource({"0, 2150", "100, 1250"})
  void extendsTheDeadlineOnlyJustAfterALateTick(int punctualTickCount, long expectedMillis) {
    fixture.health.getLeaderDelay().recordTick(Duration.ofMillis(300).toNanos());
    for (int count = 0; count < punctualTickCount; count++) {
      fixture.health.getLeaderDelay().recordTick(0);
    }

    assertThat(fixture.measureDeadlineMillis(Set.of(SUSPECT), id -> createSample(id, 20)))
        .isEqualTo(expectedMillis);
  }

  @Test
  void neverBlamesTheOnlyWorker() {
    HealthFixture single = new HealthFixture(1);
    single.runCheckpoints(60, id -> createSample(id, 2000));

    assertThat(single.measureDeadlineMillis(Set.of(SUSPECT), id -> createSample(id, 20)))
        .isGreaterThan(10_000);
    assertThat(single.events).isEmpty();
  }

  @Test
  void excludesASlightlySlowWorkerAfterFiveCheckpoints() {
    Function<String, WriterSample> sampler = id -> createSample(id, id.equals(SUSPECT) ? 120 : 20);
    fixture.runCheckpoints(4, sampler);
    assertThat(fixture.events).isEmpty();

    fixture.runCheckpoints(1, sampler);
    assertThat(fixture.health.isExcluded(SUSPECT)).isTrue();
  }

  @Test
  void doesNotBlameAWorkerThatReportsOnTimeAndFallsBehindItsInput() {
    fixture.runCheckpoints(
        60, id -> id.equals(SUSPECT) ? createSaturatedSample(id, 0.5) : createSample(id, 20));

    assertThat(fixture.events).isEmpty();
  }

  @Test
  void doesNotBlameALateWorkerDuringABurstOrWhileItCatchesUpLast() {
    fixture.runCheckpoints(
        30,
        id ->
            id.equals(SUSPECT)
                ? new WriterSample(id, 900_000_000, HealthFixture.SEGMENT_BYTES / 4, true)
                : createSaturatedSample(id, 1));
    fixture.runCheckpoints(
        30,
        id ->
            id.equals(SUSPECT)
                ? new WriterSample(id, 900_000_000, 3 * HealthFixture.SEGMENT_BYTES, true)
                : createSample(id, 20));

    assertThat(fixture.events).isEmpty();
  }

  @Test
  void doesNotBlameTheWorkerWithAHotKey() {
    fixture.runCheckpoints(
        1200,
        id ->
            id.equals(SUSPECT)
                ? new WriterSample(id, 250_000_000, 2 * HealthFixture.SEGMENT_BYTES, true)
                : createSample(id, 20));

    assertThat(fixture.events).isEmpty();
  }

  @Test
  void toleratesUnequalProcessorsAndOccasionalPauses() {
    HealthFixture large = new HealthFixture(120);
    SplittableRandom random = new SplittableRandom(1);
    large.runCheckpoints(
        1200,
        id -> {
          long delayMillis = random.nextLong(10, 40) * (id.hashCode() % 10 == 0 ? 2 : 1);
          return createSample(
              id, delayMillis + (random.nextInt(1000) == 0 ? random.nextLong(100, 300) : 0));
        });

    assertThat(large.events).isEmpty();
  }

  @Test
  void clearsAWorkerWhoseSlownessFollowsItsVnodes() {
    moveSlowness(ProbeOutcome.PASSED);

    assertThat(fixture.health.isHealthy("worker-1")).isTrue();
    assertThat(fixture.measureProbationSeconds(SUSPECT)).isZero();
    fixture.startGeneration();
    fixture.runCheckpoints(600, id -> createSample(id, id.equals(SUSPECT) ? 830 : 20));
    assertThat(fixture.health.isHealthy(SUSPECT)).isTrue();
  }

  @Test
  void doesNotClearAWorkerThatFailsItsProbes() {
    moveSlowness(ProbeOutcome.FAILED);

    assertThat(List.of(SUSPECT, "worker-1")).allMatch(fixture.health::isExcluded);
  }

  @Test
  void usesASlowWorkerWhenTheOthersCannotKeepUp() {
    fixture.runCheckpoints(20, id -> createSample(id, 20));
    fixture.runCheckpoints(2, id -> createSample(id, id.equals(SUSPECT) ? 830 : 20));
    fixture.startGeneration();
    fixture.runCheckpoints(3, id -> createSaturatedSample(id, 0.9));

    assertThat(fixture.describeNode(SUSPECT).getHealth()).isEqualTo("degraded");
  }

  @Test
  void keepsTheProbationOfARepeatedFailureDuringAShortCatchUp() {
    failSuspectTwice();
    runSaturatedCheckpoints(25, 5);

    assertThat(fixture.health.isExcluded(SUSPECT)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1.05})
  void endsTheProbationOfARepeatedFailureEachTimeForALogThatLosesRate(double relativeRate) {
    failSuspectTwice();
    runSaturatedCheckpoints(35, relativeRate);
    assertThat(fixture.health.isHealthy(SUSPECT)).isTrue();

    fixture.health.recordFailedWorker(SUSPECT, "late");
    runSaturatedCheckpoints(35, relativeRate);
    assertThat(fixture.health.isHealthy(SUSPECT)).isTrue();
  }

  @Test
  void doesNotMistakeALogThatLosesRateAfterStalledCheckpointsForACatchUp() {
    failSuspectTwice();
    fixture.runCheckpoints(3, id -> new WriterSample(id, 20_000_000, 1, false));
    runSaturatedCheckpoints(35, 0.9);

    assertThat(fixture.health.isHealthy(SUSPECT)).isTrue();
  }

  private void failSuspectTwice() {
    fixture.health.recordFailedWorker(SUSPECT, "late");
    fixture.measureProbationSeconds(SUSPECT);
    fixture.runCheckpoints(30, id -> createSample(id, 20));
    fixture.health.recordFailedWorker(SUSPECT, "late");
    fixture.startGeneration();
  }

  private void runSaturatedCheckpoints(int count, double relativeRate) {
    for (int index = 0; index < count; index++) {
      fixture.health.recordProbeOutcome(SUSPECT, ProbeOutcome.PASSED, "");
      fixture.runCheckpoints(1, id -> createSaturatedSample(id, relativeRate));
    }
  }

  private void moveSlowness(ProbeOutcome suspectOutcome) {
    fixture.runCheckpoints(2, id -> createSample(id, id.equals(SUSPECT) ? 830 : 20));
    fixture.startGeneration();
    fixture.health.recordProbeOutcome(SUSPECT, suspectOutcome, "");
    fixture.runCheckpoints(2, id -> createSample(id, id.equals("worker-1") ? 830 : 20));
  }
}
