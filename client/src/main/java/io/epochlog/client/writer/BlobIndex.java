package io.epochlog.client.writer;

import io.epochlog.rpc.proto.CutIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects a blob's cut indexes, so that the one that reaches the blob's cut limit can carry them
 * all. A lane then reads one frame for a blob of small epochs; see journal/finding-blocks.md.
 */
final class BlobIndex {
  /** Larger indexes gain little from being read together, and would delay that cut's barrier. */
  static final int MAX_BYTES = 1 << 20;

  private final int maxCutCount;
  private final List<CutIndex> cuts = new ArrayList<>();
  private long byteCount;
  private boolean finished;

  BlobIndex(int maxCutCount) {
    this.maxCutCount = maxCutCount;
  }

  /** Records the blob's next index, and returns the earlier ones that it has to carry. */
  List<CutIndex> addCut(CutIndex cut) {
    if (finished) {
      return List.of();
    }
    byteCount += cut.getSerializedSize();
    if (byteCount <= MAX_BYTES && cuts.size() + 1 < maxCutCount) {
      cuts.add(cut);
      return List.of();
    }
    List<CutIndex> earlierCuts = byteCount <= MAX_BYTES ? List.copyOf(cuts) : List.of();
    cuts.clear();
    finished = true;
    return earlierCuts;
  }
}
