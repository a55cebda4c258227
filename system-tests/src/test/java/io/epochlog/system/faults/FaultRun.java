package io.epochlog.system.faults;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableSortedMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.cli.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Injects a seed's faults into a cluster under load, and checks the history. */
final class FaultRun {
  private final FaultCluster cluster;
  private final FaultInjector injector;
  private final long seed;
  private final Multiset<FaultKind> faultCounts = ConcurrentHashMultiset.create();
  private volatile boolean finished;

  FaultRun(FaultCluster cluster, long seed) {
    this.cluster = cluster;
    this.injector = new FaultInjector(cluster);
    this.seed = seed;
  }

  /** Starts rounds of faults for {@code duration}. The sink fails on a schedule of its own. */
  void runAndCheck(Duration duration) throws Exception {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    FaultSchedule schedule = new FaultSchedule(seed, cluster.getNodes());
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<?> sinkFaults = executor.submit(this::injectSinkFaults);
      try {
        while (System.nanoTime() - deadlineNanos < 0) {
          runRound(schedule.drawRound(), executor);
        }
      } finally {
        finished = true;
      }
      sinkFaults.get();
    }
    cluster.finishAndCheck();
    RecordedJob.printEvent(
        "seed %s passed with %s faults: %s"
            .formatted(seed, faultCounts.size(), ImmutableSortedMultiset.copyOf(faultCounts)));
  }

  private void runRound(List<Fault> round, ExecutorService executor) throws Exception {
    if (round.stream().anyMatch(fault -> fault.kind().getTarget() == FaultKind.Target.BLOB_DISKS)) {
      injector.removeLatentCorruption();
    }
    if (round.stream().anyMatch(fault -> fault.kind().getTarget().losesData())) {
      cluster.getJob().waitForFullReplication();
    }
    List<Callable<Void>> tasks = new ArrayList<>();
    round.forEach(fault -> tasks.add(() -> injectFault(fault)));
    for (Future<Void> result : executor.invokeAll(tasks)) {
      result.get();
    }
    for (LocalNode node : cluster.getNodes()) {
      if (!node.isRunning()) {
        throw new AssertionError(node.getId() + " exited; see " + node.getLogFile());
      }
    }
    cluster.getJob().waitForSavedRows();
  }

  private Void injectSinkFaults() throws Exception {
    FaultSchedule schedule = new FaultSchedule(~seed, List.of());
    while (!finished) {
      injectFault(schedule.drawSinkFault());
    }
    return null;
  }

  private Void injectFault(Fault fault) throws Exception {
    injector.injectFault(fault);
    faultCounts.add(fault.kind());
    return null;
  }
}
