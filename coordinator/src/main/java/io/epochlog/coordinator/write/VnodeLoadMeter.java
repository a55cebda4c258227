package io.epochlog.coordinator.write;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures the bytes that each vnode has received recently, or in all if the leader is new, and
 * finds the workers that have more load than they can take.
 */
final class VnodeLoadMeter {
  /** The bytes of each vnode during the last one to two periods. */
  private final class Window {
    private final Duration period;
    private long[] olderTotals = new long[log.getSpec().getVnodeCount()];
    private long[] newerTotals = olderTotals;
    private long sampledAtActiveNanos;

    Window(Duration period) {
      this.period = period;
    }

    void sampleTotals() {
      if (term.hasElapsed(sampledAtActiveNanos, period)) {
        sampledAtActiveNanos = term.getActiveNanos();
        olderTotals = newerTotals;
        newerTotals = Longs.toArray(log.getSaved().getStoredByteCounts(log.getAllVnodes()));
      }
    }

    long getLoad(int vnode) {
      return log.getSaved().getStoredBytes(vnode) - olderTotals[vnode];
    }
  }

  /** Outlasts a catch-up, during which saved bytes show capacity and not input. */
  private static final Duration PLANNING_PERIOD = Duration.ofSeconds(60);

  private static final Duration OVERLOAD_PERIOD = Duration.ofSeconds(3);

  /** Each overload lengthens the wait for the next, since no plan can divide one hot split. */
  private static final double BACKOFF_FACTOR = 1.5;

  private static final Duration MAX_OVERLOAD_DELAY = Duration.ofMinutes(10);
  private static final Duration BACKOFF_EXPIRY = Duration.ofMinutes(1);

  /** Saved bytes understate the input of a worker that does not keep up with it. */
  private static final double OVERLOAD_FACTOR = 1.5;

  /** A saturated worker below this multiple of the others' load is slow, and not overloaded. */
  private static final double MIN_RELATIVE_LOAD = 1.1;

  private final Term term;
  private final LogState log;
  private final WriterGroups groups;
  private final Window planningWindow;
  private final Window overloadWindow;
  private final Map<String, Long> saturatedSinceActiveNanos = new HashMap<>();
  private Duration overloadDelay = OVERLOAD_PERIOD;
  private long lastSaturationActiveNanos;

  VnodeLoadMeter(Term term, LogState log, WriterGroups groups) {
    this.term = term;
    this.log = log;
    this.groups = groups;
    planningWindow = new Window(PLANNING_PERIOD);
    overloadWindow = new Window(OVERLOAD_PERIOD);
  }

  /** Records a committed epoch. */
  void recordEpoch(List<EpochCommitter.Contribution> epoch) {
    planningWindow.sampleTotals();
    overloadWindow.sampleTotals();
    Set<String> saturatedIds =
        epoch.stream()
            .filter(contribution -> contribution.segments().getLast().isSaturated())
            .map(contribution -> contribution.group().getNodeId())
            .collect(Collectors.toCollection(HashSet::new));
    if (2 * saturatedIds.size() > groups.listNodeIds().size()) {
      // In a burst, the few workers that have caught up show nothing about the plan.
      saturatedIds.clear();
    }
    saturatedSinceActiveNanos.keySet().retainAll(saturatedIds);
    saturatedIds.forEach(id -> saturatedSinceActiveNanos.putIfAbsent(id, term.getActiveNanos()));
    if (!saturatedIds.isEmpty()) {
      lastSaturationActiveNanos = term.getActiveNanos();
    } else if (term.hasElapsed(lastSaturationActiveNanos, BACKOFF_EXPIRY)) {
      overloadDelay = OVERLOAD_PERIOD;
    }
  }

  /**
   * Returns the workers that have long been saturated, at clearly more load than those that keep
   * up. One call with a result starts the wait for the next.
   */
  Set<String> takeOverloadedNodeIds() {
    if (saturatedSinceActiveNanos.values().stream()
        .noneMatch(nanos -> term.hasElapsed(nanos, overloadDelay))) {
      return Set.of();
    }
    OptionalDouble peerLoad =
        groups.listNodeIds().stream()
            .filter(id -> !saturatedSinceActiveNanos.containsKey(id))
            .mapToDouble(this::sumLoad)
            .average();
    Set<String> nodeIds =
        Set.copyOf(
            Maps.filterEntries(
                    saturatedSinceActiveNanos,
                    entry ->
                        term.hasElapsed(entry.getValue(), overloadDelay)
                            && sumLoad(entry.getKey())
                                > MIN_RELATIVE_LOAD * peerLoad.orElse(Double.POSITIVE_INFINITY))
                .keySet());
    saturatedSinceActiveNanos.clear();
    if (!nodeIds.isEmpty()) {
      overloadDelay =
          Comparators.min(
              MAX_OVERLOAD_DELAY,
              Duration.ofNanos((long) (BACKOFF_FACTOR * (double) overloadDelay.toNanos())));
    }
    return nodeIds;
  }

  /** Returns the load of each vnode, with a margin for those of {@code overloadedNodeIds}. */
  long[] estimateLoads(Set<String> overloadedNodeIds) {
    long[] loads = new long[log.getSpec().getVnodeCount()];
    Arrays.setAll(loads, (overloadedNodeIds.isEmpty() ? planningWindow : overloadWindow)::getLoad);
    for (String nodeId : overloadedNodeIds) {
      streamVnodes(nodeId)
          .forEach(vnode -> loads[vnode] = (long) (OVERLOAD_FACTOR * (double) loads[vnode]));
    }
    return loads;
  }

  private double sumLoad(String nodeId) {
    return (double) streamVnodes(nodeId).mapToLong(overloadWindow::getLoad).sum();
  }

  private IntStream streamVnodes(String nodeId) {
    return groups.listGroups(nodeId).stream()
        .flatMapToInt(group -> IntStream.range(group.getVnodes().start(), group.getVnodes().end()));
  }
}
