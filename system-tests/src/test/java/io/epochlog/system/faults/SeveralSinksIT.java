package io.epochlog.system.faults;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A short run of the fault test with external checkpoints, every sink and five coordinators. */
class SeveralSinksIT {
  @Test
  void keepsEveryPromiseForEachSinkUnderSimultaneousFaults() throws Exception {
    Workload workload = new Workload(SourceKind.EXTERNAL, List.of(SinkKind.values()));
    try (FaultCluster cluster = new FaultCluster(null, 5, null, workload)) {
      new FaultRun(cluster, 2).runAndCheck(Duration.ofSeconds(20));
    }
  }
}
