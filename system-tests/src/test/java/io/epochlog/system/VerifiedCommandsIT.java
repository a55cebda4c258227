package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VerifiedCommandsIT {
  @Test
  void demoSurvivesAnOutageAndAKillAndChecksItsTable() {
    TestCluster.CommandResult demo = TestCluster.runStandaloneCommand("demo");

    assertThat(demo.exitCode()).as("%s", demo).isZero();
    assertThat(demo.output())
        .containsIgnoringCase("exactly once")
        .contains("payment_count", "the feature table equals");
  }

  @Test
  void benchVerifiesEveryRowAndReportsEachPhase() {
    TestCluster.CommandResult bench =
        TestCluster.runStandaloneCommand(
            "bench",
            "--actors",
            "400",
            "--rate",
            "50000",
            "--duration",
            "5s",
            "--outage",
            "5s",
            "--json");

    assertThat(bench.exitCode()).as("%s", bench).isZero();
    assertThat(bench.output().replace(" ", ""))
        .contains("\"verified\":true", "\"healthy\":", "\"outage\":", "\"catch_up_seconds\":");
  }
}
