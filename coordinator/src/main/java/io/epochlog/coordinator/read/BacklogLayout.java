package io.epochlog.coordinator.read;

import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.core.id.Epoch;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the writer plan that has produced most of a sink's backlog, and so decides which vnodes
 * share blocks.
 */
final class BacklogLayout {
  /** The writers of the epochs above {@code afterEpoch}. */
  private record Period(Plan writers, long afterEpoch) {}

  private static final int MAX_PERIOD_COUNT = 32;

  private final LogState log;

  /** The plans from before this term are not known. */
  private final List<Period> periods =
      new ArrayList<>(List.of(new Period(Plan.getDefaultInstance(), 0)));

  private long generation;

  BacklogLayout(LogState log) {
    this.log = log;
  }

  /**
   * Returns the plan of the most epochs after {@code truncated}. It must be called about once a
   * second.
   */
  Plan findWriters(Epoch truncated) {
    long headEpoch = log.getCommittedEpoch().value();
    if (generation != log.getWriters().getGeneration().value()) {
      generation = log.getWriters().getGeneration().value();
      periods.add(new Period(log.getWriters().getPlan(), headEpoch));
    }
    while (periods.size() > MAX_PERIOD_COUNT
        || (periods.size() > 1 && periods.get(1).afterEpoch() <= truncated.value())) {
      periods.removeFirst();
    }
    Plan longest = periods.getLast().writers();
    long longestCount = 0;
    long endEpoch = headEpoch;
    for (Period period : periods.reversed()) {
      long epochCount = endEpoch - Math.max(period.afterEpoch(), truncated.value());
      longest = epochCount > longestCount ? period.writers() : longest;
      longestCount = Math.max(longestCount, epochCount);
      endEpoch = period.afterEpoch();
    }
    return longest;
  }
}
