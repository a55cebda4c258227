package io.epochlog.client.writer;

import io.epochlog.rpc.proto.SegmentIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects a blob's segment indexes, so that the one that reaches the blob's segment limit can
 * carry them all. A sink task then reads one frame for a blob of small epochs; see
 * journal/decisions/finding-blocks.md.
 */
final class BlobIndex {
  /**
   * Larger indexes gain little from being read together, and would delay that segment's barrier.
   */
  static final int MAX_BYTES = 1 << 20;

  private final int maxSegmentCount;
  private final List<SegmentIndex> segments = new ArrayList<>();
  private long byteCount;
  private boolean finished;

  BlobIndex(int maxSegmentCount) {
    this.maxSegmentCount = maxSegmentCount;
  }

  /** Records the blob's next index, and returns the earlier ones that it has to carry. */
  List<SegmentIndex> addSegment(SegmentIndex segment) {
    if (finished) {
      return List.of();
    }
    byteCount += segment.getSerializedSize();
    if (byteCount <= MAX_BYTES && segments.size() + 1 < maxSegmentCount) {
      segments.add(segment);
      return List.of();
    }
    List<SegmentIndex> earlierSegments = byteCount <= MAX_BYTES ? List.copyOf(segments) : List.of();
    segments.clear();
    finished = true;
    return earlierSegments;
  }
}
