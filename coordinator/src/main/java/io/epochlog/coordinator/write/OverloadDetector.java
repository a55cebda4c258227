package io.epochlog.coordinator.write;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import io.epochlog.coordinator.plan.Overload;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Follows the rate and the unread rows of each worker's writers. It makes no difference whether a
 * worker is behind for a hot split, a backlog or a slow machine. See
 * journal/decisions/plans-follow-load.md.
 */
final class OverloadDetector {
  private static final Duration REVIEW_INTERVAL = Duration.ofMillis(450);
  private static final Duration RATE_PERIOD = Duration.ofMillis(1400);

  /**
   * A worker must be behind for this long. A plan is for the unread rows and this much further
   * input, so the unread rows make up for the input that the saved rate lacks.
   */
  private static final Duration HORIZON = Duration.ofSeconds(3);

  /** Each overload lengthens the wait for the next, since no plan can divide one hot split. */
  private static final double BACKOFF_FACTOR = 1.3;

  private static final Duration MAX_DELAY = Duration.ofMinutes(2);
  private static final Duration BACKOFF_EXPIRY = Duration.ofMinutes(1);

  private final Term term;
  private final LogState log;
  private final WriterGroups groups;
  private final VnodeLoadMeter rows;
  private final Set<WriterGroup> saturatedGroups = new HashSet<>();
  private final Map<String, Long> behindSinceActiveNanos = new HashMap<>();
  private long[] loads = {};
  private Duration delay = HORIZON;
  private long lastReviewActiveNanos;
  private long lastOverloadActiveNanos;

  OverloadDetector(Term term, LogState log, WriterGroups groups) {
    this.term = term;
    this.log = log;
    this.groups = groups;
    rows =
        new VnodeLoadMeter(
            term,
            log.getSpec().getVnodeCount(),
            RATE_PERIOD,
            vnode -> log.getSaved().getSequence(vnode));
  }

  /** Records a committed epoch. One result that is not empty starts the wait for the next. */
  Overload recordEpoch(List<EpochCommitter.Contribution> epoch, int workerCount) {
    rows.sampleTotals();
    for (EpochCommitter.Contribution contribution : epoch) {
      if (contribution.segments().getLast().isSaturated()) {
        saturatedGroups.add(contribution.group());
      } else {
        saturatedGroups.remove(contribution.group());
      }
    }
    if (!term.hasElapsed(lastReviewActiveNanos, REVIEW_INTERVAL)) {
      return Overload.NONE;
    }
    lastReviewActiveNanos = term.getActiveNanos();
    saturatedGroups.removeIf(WriterGroup::isFenced);
    if (saturatedGroups.isEmpty()
        && groups.listGroups().stream().allMatch(group -> getUnreadRowCounts(group).isEmpty())) {
      behindSinceActiveNanos.clear();
      return Overload.NONE;
    }
    return reviewWorkers(workerCount);
  }

  /** Returns the rows of each vnode for which the last overload is to be planned. */
  long[] getLoads() {
    return loads;
  }

  private Overload reviewWorkers(int workerCount) {
    Map<String, Double> rates = Maps.toMap(groups.listNodeIds(), this::sumRate);
    double[] unreadCounts = estimateUnreadRows(rates, workerCount);
    behindSinceActiveNanos.keySet().retainAll(rates.keySet());
    List<Overload.WorkerInput> inputs = new ArrayList<>();
    rates.forEach(
        (nodeId, rate) -> {
          double unreadCount = streamVnodes(nodeId).mapToDouble(vnode -> unreadCounts[vnode]).sum();
          // Half a second of input may be on its way to a worker that keeps up.
          if (rate > 0 && unreadCount > rate / 2) {
            behindSinceActiveNanos.putIfAbsent(nodeId, term.getActiveNanos());
          } else {
            behindSinceActiveNanos.remove(nodeId);
          }
          Long sinceNanos = behindSinceActiveNanos.get(nodeId);
          inputs.add(
              new Overload.WorkerInput(
                  nodeId,
                  rate,
                  unreadCount,
                  sinceNanos != null
                      && term.hasElapsed(sinceNanos, HORIZON.minus(REVIEW_INTERVAL))));
        });
    if (term.hasElapsed(lastOverloadActiveNanos, delay.plus(BACKOFF_EXPIRY))) {
      delay = HORIZON;
    }
    Overload overload =
        term.hasElapsed(lastOverloadActiveNanos, delay)
            ? Overload.detectOverload(inputs, workerCount)
            : Overload.NONE;
    if (!overload.isEmpty()) {
      lastOverloadActiveNanos = term.getActiveNanos();
      delay =
          Comparators.min(
              MAX_DELAY, Duration.ofNanos((long) (BACKOFF_FACTOR * (double) delay.toNanos())));
      loads = new long[unreadCounts.length];
      Arrays.setAll(
          loads,
          vnode ->
              Math.round(unreadCounts[vnode] + (double) HORIZON.toSeconds() * rows.getRate(vnode)));
    }
    return overload;
  }

  /**
   * A source that does not count its unread rows shows only that some exist. While most workers
   * have some, they stand for so little time that only one with under a third of the median rate is
   * overloaded.
   */
  private double[] estimateUnreadRows(Map<String, Double> rates, int workerCount) {
    double[] counts = new double[log.getSpec().getVnodeCount()];
    double medianRate = Quantiles.median().compute(rates.values());
    boolean areMostSaturated =
        2 * saturatedGroups.stream().map(WriterGroup::getNodeId).distinct().count() > workerCount;
    for (WriterGroup group : groups.listGroups()) {
      Map<Integer, Long> reported = getUnreadRowCounts(group);
      reported.forEach(
          (vnode, count) -> {
            if (group.getVnodes().contains(vnode)) {
              counts[vnode] = (double) count;
            }
          });
      double rate = rates.getOrDefault(group.getNodeId(), 0.0);
      if (reported.isEmpty() && saturatedGroups.contains(group) && rate > 0) {
        double seconds =
            areMostSaturated
                ? medianRate / rate
                : (double) HORIZON.toSeconds() * Math.max(1, medianRate / rate);
        streamVnodes(group).forEach(vnode -> counts[vnode] = seconds * rows.getRate(vnode));
      }
    }
    return counts;
  }

  private static Map<Integer, Long> getUnreadRowCounts(WriterGroup group) {
    return group.getSession().getLastPoll().getUnreadRowCountsMap();
  }

  private double sumRate(String nodeId) {
    return streamVnodes(nodeId).mapToDouble(rows::getRate).sum();
  }

  private IntStream streamVnodes(String nodeId) {
    return groups.listGroups(nodeId).stream().flatMapToInt(OverloadDetector::streamVnodes);
  }

  private static IntStream streamVnodes(WriterGroup group) {
    return IntStream.range(group.getVnodes().start(), group.getVnodes().end());
  }
}
