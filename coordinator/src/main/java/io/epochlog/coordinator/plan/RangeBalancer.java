package io.epochlog.coordinator.plan;

import io.epochlog.core.id.VnodeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/** Cuts a sequence of weighted units into adjacent ranges for groups of actors. */
final class RangeBalancer {
  private RangeBalancer() {}

  /**
   * Gives every group a weight in proportion to its capacity, and divides it evenly among the
   * group's actors. Every actor gets at least one unit while units last; surplus actors get empty
   * ranges.
   *
   * @param boundaries the first vnode of each unit, and then the end of the last unit
   * @param vnodeWeights the load of each vnode of the log
   * @param groupCapacities one for each group; no more than there are actors or units
   * @return the ranges of each group's actors
   */
  static List<List<VnodeRange>> divideUnits(
      int[] boundaries, double[] vnodeWeights, int actorCount, double[] groupCapacities) {
    int groupCount = groupCapacities.length;
    int unitCount = boundaries.length - 1;
    double[] weightBefore = new double[unitCount + 1];
    for (int unit = 0; unit < unitCount; unit++) {
      weightBefore[unit + 1] =
          weightBefore[unit]
              + Arrays.stream(vnodeWeights, boundaries[unit], boundaries[unit + 1]).sum();
    }
    int busyActorCount = Math.min(actorCount, unitCount);
    int remainingActorCount = busyActorCount;
    double remainingShare = Arrays.stream(groupCapacities).sum();
    int[] groupSizes = divideActors(busyActorCount, groupCapacities);
    int start = 0;
    List<List<VnodeRange>> groups = new ArrayList<>();
    for (int group = 0; group < groupCount; group++) {
      int groupSize = groupSizes[group];
      double actorShare = groupCapacities[group] / groupSize;
      List<VnodeRange> ranges = new ArrayList<>();
      for (int actor = 0; actor < groupSize; actor++) {
        remainingActorCount--;
        double remainingWeight = weightBefore[unitCount] - weightBefore[start];
        double target = weightBefore[start] + remainingWeight * actorShare / remainingShare;
        int end =
            remainingActorCount == 0
                ? unitCount
                : findNearestEnd(weightBefore, start + 1, unitCount - remainingActorCount, target);
        ranges.add(new VnodeRange(boundaries[start], boundaries[end]));
        remainingShare -= actorShare;
        start = end;
      }
      int idleCount = getPartSize(actorCount - busyActorCount, group, groupCount);
      ranges.addAll(
          Collections.nCopies(idleCount, new VnodeRange(boundaries[start], boundaries[start])));
      groups.add(ranges);
    }
    return groups;
  }

  /** Gives each group one actor, and each further one to the group that it burdens least. */
  private static int[] divideActors(int actorCount, double[] capacities) {
    int[] sizes = new int[capacities.length];
    Arrays.fill(sizes, 1);
    Queue<Integer> groups =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(group -> (sizes[group] + 1) / capacities[group])
                .thenComparingInt(group -> group));
    IntStream.range(0, sizes.length).forEach(groups::add);
    for (int count = sizes.length; count < actorCount; count++) {
      int group = groups.remove();
      sizes[group]++;
      groups.add(group);
    }
    return sizes;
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
