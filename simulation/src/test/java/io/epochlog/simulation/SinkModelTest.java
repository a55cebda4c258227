package io.epochlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Seeds that have shown errors of the simulator's sink model. */
@Tag("slow")
class SinkModelTest {
  /** The sink's filter rejected both rows of an accepted gap, whose vnodes ended at two epochs. */
  private static final long FILTERED_GAP_SEED = 10712;

  @Test
  void recognizesAnAcceptedGapThatHasOnlyFilteredRows() {
    assertThat(Simulation.runSeed(Scenario.ORDINARY, FILTERED_GAP_SEED).violation()).isNull();
  }
}
