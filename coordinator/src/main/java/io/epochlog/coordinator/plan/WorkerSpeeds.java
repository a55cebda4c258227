package io.epochlog.coordinator.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import io.epochlog.coordinator.plan.CatchUpBalancer.MeasuredSinkTask;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The last measured speed of a sink task on each worker, which outlasts that worker's backlog. */
final class WorkerSpeeds {
  /**
   * For this many rounds after a worker's sink tasks change, their rates still reflect the former
   * ones.
   */
  private static final int SETTLING_ROUND_COUNT = 6;

  private final Map<WorkerIdentity, Double> speedsByWorker = new HashMap<>();
  private final Multiset<WorkerIdentity> settlingRounds = HashMultiset.create();

  /**
   * A sink task with a processor to itself may be slow because of its rows, so there the fastest
   * counts.
   */
  void measureWorker(WorkerIdentity worker, int processorCount, List<MeasuredSinkTask> own) {
    DoubleSummaryStatistics lagging =
        own.stream()
            .filter(sinkTask -> sinkTask.remainingRows() > 0)
            .mapToDouble(MeasuredSinkTask::rowsPerSecond)
            .summaryStatistics();
    if (lagging.getCount() == 0 || lagging.getMin() == 0) {
      return;
    }
    double speed =
        own.size() > processorCount
            ? own.stream().mapToDouble(MeasuredSinkTask::rowsPerSecond).sum()
                / Math.min(lagging.getCount(), processorCount)
            : lagging.getMax();
    if (settlingRounds.contains(worker)) {
      speedsByWorker.putIfAbsent(worker, speed);
    } else if (lagging.getCount() >= Math.min(own.size(), processorCount)) {
      speedsByWorker.put(worker, speed);
    } else {
      speedsByWorker.merge(worker, speed, Math::max);
    }
  }

  double getSpeed(WorkerIdentity worker, double defaultSpeed) {
    return speedsByWorker.getOrDefault(worker, defaultSpeed);
  }

  /** Returns 0 if no worker is measured. */
  double computeMedianSpeed() {
    return speedsByWorker.isEmpty() ? 0 : Quantiles.median().compute(speedsByWorker.values());
  }

  /** Records that the sink tasks of {@code worker} have changed. */
  void recordChange(WorkerIdentity worker) {
    settlingRounds.setCount(worker, SETTLING_ROUND_COUNT);
  }

  void finishRound(WorkerIdentity worker) {
    settlingRounds.remove(worker);
  }

  void clearSpeeds() {
    speedsByWorker.clear();
    settlingRounds.clear();
  }
}
