package io.epochlog.client.writer;

import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.SegmentIndex;
import java.util.ArrayList;
import java.util.List;

/**
 * Links the segment indexes of one blob, in pages. An index lists the earlier ones of its page, and
 * the last one of each earlier page. The index that fills a page also carries copies of the others,
 * so a sink task reads one frame for a page of small epochs; see
 * journal/decisions/finding-blocks.md.
 */
final class BlobIndex {
  /**
   * Larger indexes gain little from being read together, and would delay that segment's barrier.
   */
  static final int MAX_BYTES = 1 << 20;

  private final int pageSize;
  private final List<IndexLocation> earlierPages = new ArrayList<>();
  private final List<IndexLocation> locations = new ArrayList<>();
  private final List<SegmentIndex> copies = new ArrayList<>();
  private long copiedBytes;
  private boolean allowsPages;

  BlobIndex(int pageSize) {
    this.pageSize = pageSize;
  }

  /** Lets the blob have more than one page. */
  void allowPages() {
    allowsPages = true;
  }

  /** Returns whether the blob should take no further segment. */
  boolean isFull() {
    return !allowsPages && locations.size() >= pageSize;
  }

  /** Returns the blob's next index with its links. {@link #recordLocation} must follow. */
  SegmentIndex linkIndex(SegmentIndex index) {
    if (allowsPages && locations.size() >= pageSize) {
      earlierPages.add(locations.get(locations.size() - 1));
      locations.clear();
      copiedBytes = 0;
    }
    SegmentIndex.Builder linked =
        index.toBuilder().addAllEarlierIndexes(locations).addAllEarlierPages(earlierPages);
    copiedBytes += index.getSerializedSize();
    if (copiedBytes <= MAX_BYTES && locations.size() + 1 < pageSize) {
      copies.add(index);
    } else {
      linked.addAllEarlierSegments(copiedBytes <= MAX_BYTES ? copies : List.of());
      copies.clear();
    }
    return linked.build();
  }

  void recordLocation(IndexLocation location) {
    locations.add(location);
  }
}
