package io.epochlog.core.block;

import java.util.ArrayList;
import java.util.List;

/** A stack of reusable scratch long vectors. */
final class LongVectorPool {
  private final List<long[]> vectors = new ArrayList<>();
  private int acquiredCount;

  /** Returns a long vector with undefined contents and more than {@code valueCount} elements. */
  long[] acquireLongVector(int valueCount) {
    if (acquiredCount == vectors.size()) {
      vectors.add(new long[0]);
    }
    if (vectors.get(acquiredCount).length <= valueCount) {
      vectors.set(acquiredCount, new long[valueCount + valueCount / 4 + 1]);
    }
    return vectors.get(acquiredCount++);
  }

  /** Makes every long vector available again. Called between columns. */
  void releaseLongVectors() {
    acquiredCount = 0;
  }
}
