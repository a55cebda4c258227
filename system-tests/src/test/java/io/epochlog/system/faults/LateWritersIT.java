package io.epochlog.system.faults;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A short run of the fault test with a {@code max_barrier_wait}. */
class LateWritersIT {
  @Test
  void keepsEveryPromiseWhileEpochsOmitLateWriters() throws Exception {
    try (FaultCluster cluster = new FaultCluster(null, 3, null, Workload.createWithLateWriters())) {
      new FaultRun(cluster, 4).runAndCheck(Duration.ofSeconds(30));
    }
  }
}
