package io.epochlog.cli.report;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.rpc.proto.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one lasting fault of a recording, or of all the time without a fault.
 *
 * @param seconds for how long the fault lasted
 * @param maxCheckpointMs from the fault until 10 s after its nodes were healthy again
 * @param settledMs the checkpoints from 10 s after the fault until its repair
 * @param rollbacks counts a change of leader as one
 * @param unhealthyNodes the nodes that the status named at any time
 * @param secondsUntilHealthy from the repair until no node was named; null if that was not recorded
 */
public record HealthPeriod(
    String label,
    long seconds,
    long maxCheckpointMs,
    Latencies.Summary settledMs,
    @Nullable Long maxSaveDelayMs,
    long rollbacks,
    long leaderChanges,
    SortedSet<String> unhealthyNodes,
    @Nullable Long secondsUntilHealthy) {
  /** The label of the time without a fault. */
  public static final String NO_FAULT = "no fault";

  /** Returns whether {@code node} is up and has no verdict against it. */
  public static boolean isHealthy(NodeStatus node) {
    return !node.getState().equals("down")
        && (node.getHealth().isEmpty() || node.getHealth().equals("healthy"));
  }

  /** Returns the time without a fault, and then each lasting fault of the recording. */
  public static List<HealthPeriod> readPeriods(Path directory, Duration interval)
      throws IOException {
    return computePeriods(Recording.readDirectory(directory), interval);
  }

  static List<HealthPeriod> computePeriods(Recording recording, Duration interval) {
    RangeSet<Long> withoutFault =
        TreeRangeSet.create(
            List.of(Range.closedOpen(recording.getStartMillis(), recording.getEndMillis())));
    withoutFault.removeAll(FaultWindows.findAll(recording));
    List<HealthPeriod> periods = new ArrayList<>();
    periods.add(
        computePeriod(
            recording,
            interval,
            NO_FAULT,
            withoutFault.asRanges(),
            withoutFault.asRanges(),
            withoutFault.asRanges(),
            null));
    for (FaultWindows.Degradation fault : FaultWindows.findDegradations(recording)) {
      Long healthyMillis = fault.healthyMillis();
      periods.add(
          computePeriod(
              recording,
              interval,
              fault.label(),
              Set.of(Range.closedOpen(fault.startMillis(), fault.repairMillis())),
              Set.of(fault.getWindow()),
              Set.of(fault.getSettledWindow()),
              healthyMillis == null ? null : (healthyMillis - fault.repairMillis()) / 1000));
    }
    return periods;
  }

  private static HealthPeriod computePeriod(
      Recording recording,
      Duration interval,
      String label,
      Set<Range<Long>> activeWindows,
      Set<Range<Long>> affectedWindows,
      Set<Range<Long>> settledWindows,
      @Nullable Long secondsUntilHealthy) {
    CheckpointHistory history = recording.createHistory();
    SortedSet<String> unhealthyNodes = new TreeSet<>();
    List<Long> saveDelays = new ArrayList<>();
    long rollbacks = 0;
    long leaderChanges = 0;
    for (Range<Long> window : affectedWindows) {
      List<Sample> samples =
          recording.filterSamples(
              window.lowerEndpoint() - interval.toMillis(), window.upperEndpoint());
      Optional.ofNullable(RunSummary.computeMaxSaveDelay(samples, history))
          .ifPresent(saveDelays::add);
      Sample.HealthSample previous = null;
      for (Sample.HealthSample health :
          samples.stream().map(Sample::health).filter(Objects::nonNull).toList()) {
        unhealthyNodes.addAll(health.unhealthyNodes());
        if (previous != null
            && previous.leader().equals(health.leader())
            && previous.rollbackCount() <= health.rollbackCount()) {
          rollbacks += health.rollbackCount() - previous.rollbackCount();
        } else if (previous != null) {
          leaderChanges++;
          rollbacks += 1 + health.rollbackCount();
        }
        previous = health;
      }
    }
    return new HealthPeriod(
        label,
        activeWindows.stream()
                .mapToLong(window -> window.upperEndpoint() - window.lowerEndpoint())
                .sum()
            / 1000,
        RunSummary.summarizeWindows(history, affectedWindows, interval).max(),
        RunSummary.summarizeWindows(history, settledWindows, interval),
        saveDelays.isEmpty() ? null : Collections.max(saveDelays),
        rollbacks,
        leaderChanges,
        unhealthyNodes,
        secondsUntilHealthy);
  }
}
