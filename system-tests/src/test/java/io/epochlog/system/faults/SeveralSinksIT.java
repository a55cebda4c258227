package io.epochlog.system.faults;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A short run of the fault test with external checkpoints, every sink and five coordinators. */
class SeveralSinksIT {
  @Test
  void keepsEveryPromiseForEachSinkUnderSimultaneousFaults() throws Exception {
    runFaults(List.of(SinkKind.values()));
  }

  /** A sharded keyed sink refuses vnodes that the caller chooses. */
  @Test
  void keepsEveryPromiseWithCallerChosenVnodes() throws Exception {
    runFaults(List.copyOf(EnumSet.complementOf(EnumSet.of(SinkKind.SHARDED_INCREMENT))));
  }

  private static void runFaults(List<SinkKind> addedSinks) throws Exception {
    Workload workload = new Workload(SourceKind.EXTERNAL, addedSinks);
    try (FaultCluster cluster = new FaultCluster(null, 5, null, workload)) {
      new FaultRun(cluster, 2).runAndCheck(Duration.ofSeconds(20));
    }
  }
}
