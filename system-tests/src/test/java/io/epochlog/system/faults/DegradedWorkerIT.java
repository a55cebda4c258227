package io.epochlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.report.HealthPeriod;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.tls.Role;
import io.epochlog.system.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Real processes behind the proxy. The command {@code fault-test degraded} also measures them. */
@Tag("wall-clock")
class DegradedWorkerIT {
  @Test
  void movesWorkOffAWorkerThatReachesNoBlobNodeAndBackAfterItsRepair() throws Exception {
    try (DegradedRun run = new DegradedRun(null, null, 3, Map.of("rows_per_second", "5000"))) {
      run.endWarmUp();
      Polling.sleepFor(Duration.ofSeconds(5));
      LocalNode worker = run.getNodes(Role.WORKER).getFirst();

      HealthPeriod period =
          run.degradeNodes(
              "cut", List.of(worker), Degradation.CANNOT_SEND_TO_BLOBS, Duration.ofSeconds(8));

      assertThat(period.unhealthyNodes()).contains(worker.getId().value());
      assertThat(period.maxCheckpointMs()).isLessThan(TestCluster.MAX_CHECKPOINT_MILLIS);
      assertThat(period.secondsUntilHealthy()).isNotNull();
      assertThat(run.drainAndCheck()).isTrue();
      run.markSucceeded();
    }
  }
}
