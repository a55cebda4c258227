package io.epochlog.client.stream;

import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.SegmentIndex;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The segment indexes that the sink tasks of a process have parsed last. At the tail, each task
 * needs the same ones within milliseconds. Confined to the reader loop.
 */
public final class ParsedIndexes {
  /** The stored size of the indexes. Parsed, they take about four times as much. */
  private static final int MAX_STORED_BYTES = 256 << 10;

  private record Key(long blobId, IndexLocation location) {}

  private final Map<Key, SegmentIndex> indexes = new LinkedHashMap<>();
  private long storedBytes;

  void discardIndexes() {
    indexes.clear();
    storedBytes = 0;
  }

  /** Returns the committed index at {@code location}, from {@code parser} unless it is cached. */
  SegmentIndex getIndex(long blobId, IndexLocation location, Supplier<SegmentIndex> parser) {
    Key key = new Key(blobId, location);
    SegmentIndex index = indexes.get(key);
    if (index == null) {
      index = parser.get();
      indexes.put(key, index);
      storedBytes += location.getLength();
      while (storedBytes > MAX_STORED_BYTES) {
        Key oldest = indexes.keySet().iterator().next();
        indexes.remove(oldest);
        storedBytes -= oldest.location().getLength();
      }
    }
    return index;
  }
}
