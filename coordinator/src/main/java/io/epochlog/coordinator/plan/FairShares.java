package io.epochlog.coordinator.plan;

import java.util.stream.LongStream;

/** Max-min fairness: what a small demand does not use goes to the larger ones. */
final class FairShares {
  private FairShares() {}

  /** Returns the most that any of {@code demands} gets of {@code capacity}. */
  static long computeShare(LongStream demands, long capacity) {
    long[] sortedDemands = demands.sorted().toArray();
    long remainder = capacity;
    for (int index = 0; index < sortedDemands.length; index++) {
      long equalShare = remainder / (sortedDemands.length - index);
      if (sortedDemands[index] > equalShare) {
        return equalShare;
      }
      remainder -= sortedDemands[index];
    }
    return capacity;
  }
}
