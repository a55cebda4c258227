package io.epochlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulation.model.Coverage;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class SimulationTest {
  private static final Map<Scenario, List<SeedResult>> RESULTS = new EnumMap<>(Scenario.class);

  @BeforeAll
  static void runFixedSeeds() {
    for (Scenario scenario : Scenario.values()) {
      RESULTS.put(
          scenario,
          streamFixedSeeds(scenario)
              .parallel()
              .mapToObj(seed -> Simulation.runSeed(scenario, seed))
              .toList());
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsEveryInvariant(Scenario scenario) {
    assertThat(RESULTS.get(scenario))
        .filteredOn(result -> result.violation() != null)
        .extracting(
            result ->
                "simulation/run --scenario %s --replay %d: %s"
                    .formatted(scenario, result.seed(), result.violation()))
        .isEmpty();
  }

  @Test
  void reachesEveryRareBranch() {
    assertThat(
            RESULTS.values().stream()
                .flatMap(List::stream)
                .flatMap(result -> result.coverage().elementSet().stream())
                .distinct())
        .containsExactlyInAnyOrder(Coverage.values());
  }

  @ParameterizedTest
  @CsvSource({"ORDINARY, 30", "EXTERNAL, 30", "RAFT, 1"})
  void replaysSeedsExactly(Scenario scenario, int seedCount) {
    for (SeedResult result : RESULTS.get(scenario).subList(0, seedCount)) {
      assertThat(Simulation.runSeed(scenario, result.seed())).isEqualTo(result);
    }
  }

  private static LongStream streamFixedSeeds(Scenario scenario) {
    return switch (scenario.getFaultModel()) {
      case RANDOM -> LongStream.rangeClosed(1, scenario.hasExternalCheckpoints() ? 200 : 600);
      case SMALL_DISKS -> LongStream.range(0, 50);
      case BLOB_NODE_FAULT -> LongStream.range(0, 26);
      case WORKER_FAULT, LATE_WORKER -> LongStream.range(0, WorkerFaults.getKindCount());
      case OVERLOADED_ELECTION, PLANNED_BARRIERS -> LongStream.range(0, 4);
      case OVERLOADED_LEADER -> LongStream.range(0, 8);
      case WORKER_SHORTAGE -> LongStream.range(0, 1);
      case SPARSE_JOB -> LongStream.range(0, 4L * SparseJobFaults.getKindCount());
      case CONSUMER_BARRIERS,
          ORDER_BARRIERS,
          RUNS,
          RESTORES,
          REWINDS,
          ROLLBACK,
          SHORT_INTERVAL,
          STALE_ANSWERS,
          UPGRADE ->
          LongStream.range(0, 30);
      case CONSUMER, SHUFFLE, KEY_ORDER, LATE_GROUPS, RAFT -> LongStream.range(0, 100);
    };
  }
}
