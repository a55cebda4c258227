package io.epochlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.raft.RaftSimulation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 600;
  private static final int EXTERNAL_SEED_COUNT = 200;
  private static final int RAFT_SEED_COUNT = 100;
  private static final int SMALL_DISK_SEED_COUNT = 50;
  private static final int BLOB_NODE_FAULT_SEED_COUNT = 26;
  private static final int STALE_ANSWER_SEED_COUNT = 30;
  private static final int REPLAYED_SEED_COUNT = 30;

  private static List<SeedResult> results;

  @BeforeAll
  static void runFixedSeeds() {
    results =
        Streams.concat(
                LongStream.rangeClosed(1, SEED_COUNT),
                LongStream.rangeClosed(-EXTERNAL_SEED_COUNT, -1),
                LongStream.range(0, RAFT_SEED_COUNT)
                    .map(index -> RaftSimulation.FIRST_SEED + index),
                LongStream.range(0, SMALL_DISK_SEED_COUNT)
                    .map(index -> Simulation.FIRST_SMALL_DISK_SEED + index)
                    .flatMap(seed -> LongStream.of(seed, -seed)),
                LongStream.range(0, WorkerFaults.getKindCount())
                    .map(index -> WorkerFaults.FIRST_SEED + index),
                LongStream.range(0, 4L * SparseJobFaults.getKindCount())
                    .map(index -> SparseJobFaults.FIRST_SEED + index),
                LongStream.range(0, STALE_ANSWER_SEED_COUNT)
                    .map(index -> StaleAnswerFaults.FIRST_SEED + index)
                    .flatMap(seed -> LongStream.of(seed, -seed)),
                LongStream.range(0, BLOB_NODE_FAULT_SEED_COUNT)
                    .map(index -> BlobNodeFaults.FIRST_SEED + index)
                    .flatMap(seed -> LongStream.of(seed, -seed)))
            .parallel()
            .mapToObj(Simulation::runSeed)
            .toList();
  }

  @Test
  void keepsEveryInvariant() {
    assertThat(results)
        .filteredOn(result -> result.violation() != null)
        .extracting(
            result -> "simulation/run --replay " + result.seed() + ": " + result.violation())
        .isEmpty();
  }

  @Test
  void reachesEveryRareBranch() {
    assertThat(
            results.stream().flatMap(result -> result.coverage().elementSet().stream()).distinct())
        .containsExactlyInAnyOrder(Coverage.values());
  }

  @Test
  void replaysSeedsExactly() {
    for (SeedResult result :
        Iterables.concat(
            results.subList(0, REPLAYED_SEED_COUNT),
            List.of(results.get(SEED_COUNT + EXTERNAL_SEED_COUNT)),
            results.subList(SEED_COUNT, SEED_COUNT + REPLAYED_SEED_COUNT))) {
      assertThat(Simulation.runSeed(result.seed())).isEqualTo(result);
    }
  }
}
