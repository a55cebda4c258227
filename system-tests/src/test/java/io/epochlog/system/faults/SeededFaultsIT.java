package io.epochlog.system.faults;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A short run of the fault test. {@code system-tests/fault-test run} runs longer ones. */
class SeededFaultsIT {
  @Test
  void keepsEveryPromiseUnderSimultaneousFaults() throws Exception {
    try (FaultCluster cluster = new FaultCluster()) {
      new FaultRun(cluster, 1).runAndCheck(Duration.ofSeconds(60));
    }
  }

  @Test
  void keepsEveryPromiseWithTheDefaultRetention() throws Exception {
    Workload workload = new Workload(RecordedJob.DEFAULT_RETENTION);
    try (FaultCluster cluster = new FaultCluster(null, 3, null, workload)) {
      new FaultRun(cluster, 3).runAndCheck(Duration.ofSeconds(60));
    }
  }
}
