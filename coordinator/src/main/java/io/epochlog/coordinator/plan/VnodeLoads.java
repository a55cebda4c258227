package io.epochlog.coordinator.plan;

import io.epochlog.core.id.VnodeRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/** An amount of work for each vnode, with sums over ranges in constant time. Immutable. */
public final class VnodeLoads {
  private final double[] loadBefore;

  /** Evaluates {@code load}, which must be positive, for each vnode. */
  public VnodeLoads(int vnodeCount, IntToDoubleFunction load) {
    loadBefore = new double[vnodeCount + 1];
    for (int vnode = 0; vnode < vnodeCount; vnode++) {
      loadBefore[vnode + 1] = loadBefore[vnode] + load.applyAsDouble(vnode);
    }
  }

  /** Returns the load of {@code range}. */
  public double getLoad(VnodeRange range) {
    return getLoad(range.start(), range.end());
  }

  double getLoad(int start, int end) {
    return loadBefore[end] - loadBefore[start];
  }

  int findHeaviestVnode(VnodeRange range) {
    int heaviest = range.start();
    for (int vnode = heaviest + 1; vnode < range.end(); vnode++) {
      heaviest = getLoad(vnode, vnode + 1) > getLoad(heaviest, heaviest + 1) ? vnode : heaviest;
    }
    return heaviest;
  }

  /**
   * Cuts {@code range} into {@code partCount} ranges of about equal load, of which none is empty.
   */
  List<VnodeRange> divideRange(VnodeRange range, int partCount) {
    List<VnodeRange> parts = new ArrayList<>();
    int start = range.start();
    for (int remainingCount = partCount; remainingCount > 1; remainingCount--) {
      double target = loadBefore[start] + getLoad(start, range.end()) / remainingCount;
      int end =
          RangeBalancer.findNearestEnd(
              loadBefore, start + 1, range.end() - remainingCount + 1, target);
      parts.add(new VnodeRange(start, end));
      start = end;
    }
    parts.add(new VnodeRange(start, range.end()));
    return parts;
  }
}
