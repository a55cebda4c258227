package io.epochlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Seeds that have shown a bug of the disk shares. */
final class DiskShareIssuesTest {
  @Test
  void completesTheFirstCheckpointBesideAJobAboveItsShare() {
    SeedResult result = Simulation.runSeed(Scenario.EXTERNAL_SMALL_DISKS, 93_000_494);

    assertThat(result.violation()).isNull();
  }
}
