package io.epochlog.coordinator.plan;

import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * An amount of work for each vnode, with sums over ranges in constant time. Immutable.
 *
 * <p>A block holds rows of many or all vnodes of one writer actor, and is fetched and decoded
 * whole. So a sink task that ends inside such a range also pays a part of the work for its
 * neighbour's rows.
 */
public final class VnodeLoads {
  /**
   * A writer divides a flush into one block for each this many vnodes, up to {@link
   * #MAX_BLOCKS_PER_FLUSH}.
   */
  private static final int VNODES_PER_BLOCK = 64;

  private static final int MAX_BLOCKS_PER_FLUSH = 4;

  private final double[] loadBefore;

  /**
   * The first vnode of each writer actor, and then the number of vnodes. Empty if those are not
   * known.
   */
  private final int[] writerBoundaries;

  private final double readShare;

  /**
   * The shares of the vnodes in one epoch. Backlogs do not show them, because vnodes are at
   * different epochs.
   */
  private final double[] shareBefore;

  /**
   * Evaluates {@code load}, which must be positive, for each vnode of a log with unknown writers.
   */
  public VnodeLoads(int vnodeCount, IntToDoubleFunction load) {
    this(vnodeCount, load, load, Plan.getDefaultInstance(), 0);
  }

  /**
   * Evaluates two positive functions for each vnode.
   *
   * @param share the vnode's part of the log's rows, in any unit
   * @param readShare the part of a row's work that lies in fetching and decoding it
   */
  public VnodeLoads(
      int vnodeCount,
      IntToDoubleFunction load,
      IntToDoubleFunction share,
      Plan writers,
      double readShare) {
    this.readShare = readShare;
    loadBefore = sumPrefixes(vnodeCount, load);
    shareBefore = sumPrefixes(vnodeCount, share);
    writerBoundaries =
        writers.getGroupsList().stream()
            .flatMap(group -> group.getActorsList().stream())
            .flatMapToInt(
                actor -> IntStream.of(actor.getVnodes().getStart(), actor.getVnodes().getEnd()))
            .distinct()
            .toArray();
  }

  /**
   * Returns the work of a sink task for {@code range}, including that for other vnodes in its
   * blocks.
   */
  public double getSinkTaskLoad(VnodeRange range) {
    if (range.isEmpty()) {
      return 0;
    }
    double foreignShare = getShareBeyond(range.start(), true) + getShareBeyond(range.end(), false);
    return getLoad(range) * (1 + readShare * foreignShare / getShare(range.start(), range.end()));
  }

  /** Returns the load of the vnodes of {@code range}. */
  public double getLoad(VnodeRange range) {
    return getLoad(range.start(), range.end());
  }

  double getLoad(int start, int end) {
    return loadBefore[end] - loadBefore[start];
  }

  /**
   * Returns the ends of {@code range}, and between them every vnode or only the first of each
   * writer, if the writers are known.
   */
  int[] listBoundaries(VnodeRange range, boolean betweenWriters) {
    return IntStream.rangeClosed(range.start(), range.end())
        .filter(
            boundary ->
                !betweenWriters
                    || writerBoundaries.length == 0
                    || boundary == range.start()
                    || boundary == range.end()
                    || Arrays.binarySearch(writerBoundaries, boundary) >= 0)
        .toArray();
  }

  /** Returns the range between two adjacent {@code boundaries} with the highest load. */
  VnodeRange findHeaviestUnit(int[] boundaries) {
    int heaviest = 0;
    for (int unit = 1; unit + 1 < boundaries.length; unit++) {
      heaviest =
          getLoad(boundaries[unit], boundaries[unit + 1])
                  > getLoad(boundaries[heaviest], boundaries[heaviest + 1])
              ? unit
              : heaviest;
    }
    return new VnodeRange(boundaries[heaviest], boundaries[heaviest + 1]);
  }

  /** Returns the vnode with more than half of the load of {@code range}, if there is one. */
  OptionalInt findHotVnode(VnodeRange range) {
    VnodeRange heaviest = findHeaviestUnit(listBoundaries(range, false));
    return 2 * getLoad(heaviest) > getLoad(range)
        ? OptionalInt.of(heaviest.start())
        : OptionalInt.empty();
  }

  /**
   * Uses some of {@code boundaries} for {@code partCount} ranges of about equal load, of which none
   * is empty.
   */
  List<VnodeRange> divideRange(int[] boundaries, int partCount) {
    double[] loads =
        Arrays.stream(boundaries).mapToDouble(boundary -> loadBefore[boundary]).toArray();
    int last = boundaries.length - 1;
    List<VnodeRange> parts = new ArrayList<>();
    int start = 0;
    for (int part = 1; part <= partCount; part++) {
      double target = loads[0] + (loads[last] - loads[0]) * part / partCount;
      int end =
          part == partCount
              ? last
              : RangeBalancer.findNearestEnd(loads, start + 1, last - partCount + part, target);
      parts.add(new VnodeRange(boundaries[start], boundaries[end]));
      start = end;
    }
    return parts;
  }

  /** Returns the share on one side of {@code boundary} that shares blocks with the other side. */
  private double getShareBeyond(int boundary, boolean below) {
    int next = -Arrays.binarySearch(writerBoundaries, boundary) - 1;
    if (next <= 0) {
      return 0;
    }
    int start = writerBoundaries[next - 1];
    int end = writerBoundaries[next];
    int blockCount = Math.clamp((end - start) / VNODES_PER_BLOCK, 1, MAX_BLOCKS_PER_FLUSH);
    double sideShare = below ? getShare(start, boundary) : getShare(boundary, end);
    return Math.min(sideShare, getShare(start, end) / (2 * blockCount - 1));
  }

  private double getShare(int start, int end) {
    return shareBefore[end] - shareBefore[start];
  }

  private static double[] sumPrefixes(int vnodeCount, IntToDoubleFunction value) {
    double[] sums = new double[vnodeCount + 1];
    for (int vnode = 0; vnode < vnodeCount; vnode++) {
      sums[vnode + 1] = sums[vnode] + value.applyAsDouble(vnode);
    }
    return sums;
  }
}
