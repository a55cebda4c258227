package io.epochlog.coordinator.plan;

import java.util.Arrays;

/** Divides a sequence of weighted units into adjacent ranges. */
final class RangeBalancer {
  private RangeBalancer() {}

  /**
   * Divides the units from {@code start} to {@code end} in proportion to {@code shares}, with at
   * least one unit in each range.
   *
   * @param weightBefore for each unit and for the end, the sum of the preceding units' weights
   * @return the first unit of each range, and then {@code end}
   */
  static int[] divideUnits(double[] weightBefore, int start, int end, double[] shares) {
    int[] boundaries = new int[shares.length + 1];
    boundaries[0] = start;
    double remainingShare = Arrays.stream(shares).sum();
    for (int index = 0; index < shares.length - 1; index++) {
      double startWeight = weightBefore[boundaries[index]];
      double target =
          startWeight + (weightBefore[end] - startWeight) * shares[index] / remainingShare;
      boundaries[index + 1] =
          findNearestEnd(
              weightBefore, boundaries[index] + 1, end - (shares.length - 1 - index), target);
      remainingShare -= shares[index];
    }
    boundaries[shares.length] = end;
    return boundaries;
  }

  /** Returns the size of part {@code index} of {@code partCount} nearly equal parts. */
  static int getPartSize(int total, int index, int partCount) {
    return total / partCount + (index < total % partCount ? 1 : 0);
  }

  static int findNearestEnd(double[] weightBefore, int minEnd, int maxEnd, double target) {
    int end = minEnd;
    while (end < maxEnd && (weightBefore[end] + weightBefore[end + 1]) / 2 < target) {
      end++;
    }
    return end;
  }
}
