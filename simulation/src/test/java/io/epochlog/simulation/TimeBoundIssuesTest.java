package io.epochlog.simulation;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulation.model.SimulatedDisk;
import io.epochlog.simulation.raft.RaftSimulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripted faults against the bounds of docs/guarantees.md, some as expected failures. */
@Tag("slow")
class TimeBoundIssuesTest {
  private static final long MAX_CHECKPOINT_MILLIS = 3000;
  private static final Duration ROLLBACK_WINDOW = Duration.ofMinutes(10);

  private static final long SEED = 2;

  @Test
  void completesCheckpointsInTimeWhileEveryDiskIsSlow() {
    assertSlowCheckpoint(
        10_000,
        (cluster, faults) ->
            cluster.blobNodes.forEach(
                node -> {
                  faults.slowDisk(node);
                  node.getDisk().setSyncDelay(Duration.ofMillis(1600));
                }));
  }

  @Test
  void completesCheckpointsInTimeWhileMostWorkersAreFrozen() {
    assertSlowCheckpoint(
        6_500, (cluster, faults) -> cluster.workers.stream().skip(2).forEach(faults::freezeHost));
  }

  @Test
  void rollsBackAtMostTwiceForAWorkerThatFreezesEveryThreeMinutes() {
    assertManyRollbacks(
        (cluster, faults) ->
            faults.repeatFreezes(
                cluster.workers.getFirst(), Duration.ofSeconds(5), Duration.ofSeconds(175)));
  }

  @Test
  void rollsBackAtMostTwiceForACrashLoopAmongThreeWorkers() {
    SeedResult result =
        Simulation.runScript(
            SEED,
            (cluster, faults, load) -> {
              for (WorkerHost spare : cluster.workers.subList(3, cluster.workers.size())) {
                spare.getProcess().close();
                faults.addEnd(spare::startIfStopped);
              }
              // The loss of the spares costs a rollback of its own.
              load.runFor(Duration.ofSeconds(10));
              WorkerHost worker = cluster.workers.getFirst();
              for (int minute = 1; minute < ROLLBACK_WINDOW.toMinutes(); minute++) {
                faults.scheduleStep(Duration.ofMinutes(minute), () -> worker.getProcess().close());
                faults.scheduleStep(
                    Duration.ofMinutes(minute).plusSeconds(2), worker::startIfStopped);
              }
              assertThat(load.runFor(ROLLBACK_WINDOW).rollbackCount()).isLessThanOrEqualTo(2);
            });

    assertThat(result.violation()).isNull();
  }

  @ParameterizedTest
  @CsvSource({"blob nodes, 1", "blob nodes, 2", "sink, 1", "source, 1"})
  void usesAWorkerOnProbationIfAllOthersLose(String peer, int otherCount) {
    SeedResult result =
        Simulation.runScript(
            SEED,
            (cluster, faults, load) -> {
              for (WorkerHost spare :
                  cluster.workers.subList(1 + otherCount, cluster.workers.size())) {
                spare.getProcess().close();
                faults.addEnd(spare::startIfStopped);
              }
              WorkerFaults.crashTwice(cluster.workers.getFirst(), load);
              for (WorkerHost other : cluster.workers.subList(1, 1 + otherCount)) {
                switch (peer) {
                  case "sink" -> faults.addEnd(other.getConnectors().failSinks());
                  case "source" -> faults.addEnd(other.getConnectors().failSources());
                  default -> faults.cutOneWay(other, cluster.blobNodes);
                }
              }
              load.runFor(Duration.ofSeconds(30));

              assertThat(load.runFor(Duration.ofSeconds(5)).maxSaveDelayMillis()).isLessThan(4000);
              assertThat(load.areSinksCurrent()).isTrue();
            });

    assertThat(result.violation()).isNull();
  }

  @Test
  void completesCheckpointsInTimeAfterOneFailedWriteAmongThreeBlobNodes() {
    SteadyLoad.Period period =
        measureFault(
            (cluster, faults) -> {
              for (BlobHost spare : cluster.blobNodes.subList(3, cluster.blobNodes.size())) {
                spare.getProcess().close();
                faults.addEnd(spare::startIfStopped);
              }
              SimulatedDisk disk = cluster.blobNodes.getFirst().getDisk();
              faults.scheduleStep(Duration.ofSeconds(15), disk::failNextSync);
            },
            Duration.ofSeconds(30));

    assertThat(period.maxCheckpointMillis()).isLessThanOrEqualTo(MAX_CHECKPOINT_MILLIS);
    assertThat(period.unhealthyWorkerIds()).isEmpty();
  }

  @Test
  void electsALeaderAfterACrashInABareMajority() {
    assertViolation(
        "after a crash in a bare majority",
        LongStream.of(1),
        seed -> Simulation.runWorld(seed, RaftSimulation::runCrashInBareMajority));
  }

  /** {@code currentMaxMillis} is the bound that holds despite the open issue. */
  private static void assertSlowCheckpoint(
      long currentMaxMillis, BiConsumer<SimulatedCluster, LastingFaults> fault) {
    SteadyLoad.Period period = measureFault(fault, Duration.ofSeconds(30));
    assertThat(period.maxCheckpointMillis()).isLessThanOrEqualTo(currentMaxMillis);
    assertFailsWith(
        "longest checkpoint",
        () ->
            assertThat(period.maxCheckpointMillis())
                .as("longest checkpoint")
                .isLessThanOrEqualTo(MAX_CHECKPOINT_MILLIS));
  }

  private static void assertManyRollbacks(BiConsumer<SimulatedCluster, LastingFaults> fault) {
    SteadyLoad.Period period = measureFault(fault, ROLLBACK_WINDOW);
    assertThat(period.rollbackCount()).as("one rollback for each fault").isLessThanOrEqualTo(4);
    assertFailsWith(
        "rollbacks",
        () -> assertThat(period.rollbackCount()).as("rollbacks").isLessThanOrEqualTo(2));
  }

  /** Every invariant must hold, and every row arrive. */
  private static SteadyLoad.Period measureFault(
      BiConsumer<SimulatedCluster, LastingFaults> fault, Duration duration) {
    List<SteadyLoad.Period> periods = new ArrayList<>();
    SeedResult result =
        Simulation.runScript(
            SEED,
            (cluster, faults, load) -> {
              fault.accept(cluster, faults);
              periods.add(load.runFor(duration));
            });
    assertThat(result.violation()).isNull();
    return periods.getFirst();
  }

  /** Searches the seeds, because any change of the code changes which of them fail. */
  private static void assertViolation(
      String symptom, LongStream seeds, LongFunction<SeedResult> runner) {
    Optional<String> violation =
        seeds.mapToObj(runner).map(SeedResult::violation).filter(Objects::nonNull).findFirst();
    assertFailsWith(symptom, () -> assertThat(violation).isEmpty());
  }
}
