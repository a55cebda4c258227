package io.epochlog.coordinator.plan;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Workers that need clearly longer for their unread rows than all workers together would.
 *
 * @param nodeIds the workers that should give splits away
 * @param speeds the measured rate of each worker that is behind, relative to a typical worker's
 */
public record Overload(Set<String> nodeIds, Map<String, Double> speeds) {
  /**
   * What one worker's writers have done lately.
   *
   * @param isBehind whether it has had unread rows all the time, so that its rate is its capacity
   */
  public record WorkerInput(
      String nodeId, double rowsPerSecond, double unreadRowCount, boolean isBehind) {}

  public static final Overload NONE = new Overload(Set.of(), Map.of());

  private static final double MIN_RELATIVE_DURATION = 1.25;

  /** A move restarts a group, which takes a part of this. */
  private static final double MIN_GAIN_SECONDS = 2;

  /**
   * A worker that is behind with more than this part of the highest rate is not slower. One hot
   * split has such a rate, and would otherwise be passed from worker to worker.
   */
  private static final double MAX_SLOW_SPEED = 2.0 / 3;

  private static final double MIN_SPEED = 0.05;

  /**
   * Compares the workers of {@code inputs}, of which those that are behind have a positive rate.
   *
   * @param workerCount the available workers, with or without writers
   */
  public static Overload detectOverload(List<WorkerInput> inputs, int workerCount) {
    List<WorkerInput> behind = inputs.stream().filter(WorkerInput::isBehind).toList();
    if (behind.isEmpty()) {
      return NONE;
    }
    boolean areMostBehind = 2 * behind.size() > workerCount;
    double typicalRate =
        areMostBehind
            ? Quantiles.median().compute(Lists.transform(behind, WorkerInput::rowsPerSecond))
            : inputs.stream().mapToDouble(WorkerInput::rowsPerSecond).max().orElseThrow();
    double totalRate =
        behind.stream().mapToDouble(WorkerInput::rowsPerSecond).sum()
            + Math.max(0, workerCount - behind.size()) * typicalRate;
    double meanSeconds = inputs.stream().mapToDouble(WorkerInput::unreadRowCount).sum() / totalRate;
    Set<String> nodeIds = new TreeSet<>();
    Map<String, Double> speeds = new TreeMap<>();
    for (WorkerInput input : behind) {
      if (input.unreadRowCount() / input.rowsPerSecond()
          > MIN_RELATIVE_DURATION * meanSeconds + MIN_GAIN_SECONDS) {
        nodeIds.add(input.nodeId());
      }
      double speed = input.rowsPerSecond() / typicalRate;
      speeds.put(
          input.nodeId(), Math.max(MIN_SPEED, areMostBehind || speed < MAX_SLOW_SPEED ? speed : 1));
    }
    return nodeIds.isEmpty() ? NONE : new Overload(nodeIds, speeds);
  }

  public boolean isEmpty() {
    return nodeIds.isEmpty();
  }

  double getSpeed(String nodeId) {
    return speeds.getOrDefault(nodeId, 1.0);
  }
}
