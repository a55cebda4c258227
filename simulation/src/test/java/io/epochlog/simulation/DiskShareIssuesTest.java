package io.epochlog.simulation;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Seeds that show an open bug of the disk shares. */
final class DiskShareIssuesTest {
  @Test
  void completesTheFirstCheckpointBesideAJobAboveItsShare() {
    SeedResult result = Simulation.runSeed(Scenario.EXTERNAL_SMALL_DISKS, 93_000_494);

    assertFailsWith(
        "JobsMakeProgressOnFullDisks: job2 is stuck",
        () -> assertThat(result.violation()).isNull());
  }
}
