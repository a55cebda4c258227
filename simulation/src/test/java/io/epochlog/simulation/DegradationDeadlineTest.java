package io.epochlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulation.raft.RaftSimulation;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs more seeds of the faults that few checkpoints or reports show. */
@Tag("slow")
class DegradationDeadlineTest {
  @Test
  void excludesAWorkerWithASlowProcessorWithinTenSeconds() {
    assertNoViolation(
        WorkerFaults.streamSlowProcessorSeeds().limit(100),
        seed -> Simulation.runSeed(Scenario.WORKER_FAULT, seed));
  }

  @Test
  void endsAProbationIfTheOtherWorkerFallsBehind() {
    assertNoViolation(
        LongStream.range(0, 4), seed -> Simulation.runSeed(Scenario.WORKER_SHORTAGE, seed));
  }

  @Test
  void replacesALeaderThatLosesThreePercentOfItsPacketsWithinNineSeconds() {
    assertNoViolation(
        LongStream.range(0, 1000),
        seed -> Simulation.runWorld(seed, world -> RaftSimulation.runLossyLeader(world, 0.03)));
  }

  @Test
  void replacesALeaderThatDropsOnlyLargePackets() {
    assertNoViolation(
        LongStream.range(0, 50),
        seed -> Simulation.runWorld(seed, RaftSimulation::runLeaderThatDropsLargePackets));
  }

  @Test
  void keepsTheLeaderIfEveryLinkDropsLargePackets() {
    assertNoViolation(
        LongStream.range(0, 50),
        seed -> Simulation.runWorld(seed, RaftSimulation::runGroupThatDropsLargePackets));
  }

  @Test
  void keepsANewLeaderThatHoldsTheHeartbeatsForItsConfirmation() {
    assertNoViolation(
        LongStream.range(0, 50),
        seed -> Simulation.runWorld(seed, RaftSimulation::runSuccessorWithSlowConfirmation));
  }

  @Test
  void keepsAnOverloadedSuccessor() {
    assertNoViolation(
        LongStream.range(0, 30),
        seed -> Simulation.runWorld(seed, RaftSimulation::runOverloadedSuccessor));
  }

  private static void assertNoViolation(LongStream seeds, LongFunction<SeedResult> runner) {
    assertThat(LongStream.of(seeds.toArray()).parallel().mapToObj(runner).toList())
        .filteredOn(result -> result.violation() != null)
        .extracting(result -> result.seed() + ": " + result.violation())
        .isEmpty();
  }
}
