package io.epochlog.core.block;

import java.util.ArrayList;
import java.util.List;

/** A stack of reusable scratch lanes. */
final class LanePool {
  private final List<long[]> lanes = new ArrayList<>();
  private int acquiredCount;

  /** Returns a lane with undefined contents and more than {@code valueCount} elements. */
  long[] acquireLane(int valueCount) {
    if (acquiredCount == lanes.size()) {
      lanes.add(new long[0]);
    }
    if (lanes.get(acquiredCount).length <= valueCount) {
      lanes.set(acquiredCount, new long[valueCount + valueCount / 4 + 1]);
    }
    return lanes.get(acquiredCount++);
  }

  /** Makes every lane available again. Called between columns. */
  void releaseLanes() {
    acquiredCount = 0;
  }
}
