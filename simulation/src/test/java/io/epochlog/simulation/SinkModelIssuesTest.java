package io.epochlog.simulation;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Expected failures for errors of the simulator's sink model. */
@Tag("slow")
class SinkModelIssuesTest {
  /** The sink's filter rejects both rows of an accepted gap, whose vnodes end at two epochs. */
  private static final long FILTERED_GAP_SEED = 10712;

  @Test
  void recognizesAnAcceptedGapThatHasOnlyFilteredRows() {
    SeedResult result = Simulation.runSeed(Scenario.ORDINARY, FILTERED_GAP_SEED);
    assertFailsWith(
        "BarriersFollowTheirRows: sink0 committed epoch 27 without all its rows of vnode 2",
        () -> assertThat(result.violation()).isNull());
  }
}
