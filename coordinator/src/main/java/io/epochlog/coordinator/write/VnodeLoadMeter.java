package io.epochlog.coordinator.write;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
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
  private static final Duration WINDOW = Duration.ofSeconds(3);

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
  private final Map<String, Long> saturatedSinceActiveNanos = new HashMap<>();
  private Duration overloadDelay = WINDOW;
  private long lastSaturationActiveNanos;
  private long[] olderTotals;
  private long[] newerTotals;
  private long sampledAtActiveNanos;

  VnodeLoadMeter(Term term, LogState log, WriterGroups groups) {
    this.term = term;
    this.log = log;
    this.groups = groups;
    olderTotals = new long[log.getSpec().getVnodeCount()];
    newerTotals = olderTotals;
  }

  /** Records a committed epoch. */
  void recordEpoch(List<EpochCommitter.Contribution> epoch) {
    if (term.hasElapsed(sampledAtActiveNanos, WINDOW)) {
      sampledAtActiveNanos = term.getActiveNanos();
      olderTotals = newerTotals;
      newerTotals = Longs.toArray(log.getSaved().getStoredByteCounts(log.getAllVnodes()));
    }
    Set<String> saturatedIds =
        epoch.stream()
            .filter(contribution -> contribution.segments().getLast().isSaturated())
            .map(contribution -> contribution.group().getNodeId())
            .collect(Collectors.toSet());
    saturatedSinceActiveNanos.keySet().retainAll(saturatedIds);
    saturatedIds.forEach(id -> saturatedSinceActiveNanos.putIfAbsent(id, term.getActiveNanos()));
    if (!saturatedIds.isEmpty()) {
      lastSaturationActiveNanos = term.getActiveNanos();
    } else if (term.hasElapsed(lastSaturationActiveNanos, BACKOFF_EXPIRY)) {
      overloadDelay = WINDOW;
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
    long[] loads = new long[olderTotals.length];
    Arrays.setAll(loads, this::getLoad);
    for (String nodeId : overloadedNodeIds) {
      streamVnodes(nodeId)
          .forEach(vnode -> loads[vnode] = (long) (OVERLOAD_FACTOR * (double) loads[vnode]));
    }
    return loads;
  }

  private double sumLoad(String nodeId) {
    return (double) streamVnodes(nodeId).mapToLong(this::getLoad).sum();
  }

  private IntStream streamVnodes(String nodeId) {
    return groups.listGroups(nodeId).stream()
        .flatMapToInt(group -> IntStream.range(group.getVnodes().start(), group.getVnodes().end()));
  }

  private long getLoad(int vnode) {
    return log.getSaved().getStoredBytes(vnode) - olderTotals[vnode];
  }
}
