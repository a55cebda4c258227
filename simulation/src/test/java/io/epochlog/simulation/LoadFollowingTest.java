package io.epochlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six workers have four splits each, and can read as much as eight splits offer. */
@Tag("slow")
class LoadFollowingTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void movesTheNeighborsOfAHotSplitAndBlamesNoWorker(long seed) {
    runWithHotSplit(
        seed,
        7,
        load -> {
          SteadyLoad.Period onset = load.runFor(Duration.ofSeconds(90));
          assertThat(onset.unhealthyWorkerIds()).isEmpty();
          assertThat(onset.rollbackCount()).isZero();
          assertThat(load.runFor(Duration.ofSeconds(20)).maxSaveDelayMillis())
              .isLessThanOrEqualTo(2000);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void stopsMovingOnceASplitAboveAnyCapacityHasAWorkerOfItsOwn(long seed) {
    runWithHotSplit(
        seed,
        12,
        load -> {
          load.runFor(Duration.ofSeconds(30));
          long generation = load.getWriterGeneration();
          assertThat(load.runFor(Duration.ofSeconds(90)).unhealthyWorkerIds()).isEmpty();
          assertThat(load.getWriterGeneration()).isEqualTo(generation);
        });
  }

  private static void runWithHotSplit(long seed, int hotSplitFactor, Consumer<SteadyLoad> check) {
    SeedResult result =
        Simulation.runScript(
            seed,
            (_, _, load) -> {
              load.setWorkerCapacity(2);
              load.setHotSplitFactor(hotSplitFactor);
              check.accept(load);
              load.setWorkerCapacity(1000);
            });
    assertThat(result.violation()).isNull();
  }
}
