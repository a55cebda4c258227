package io.epochlog.blob;

import io.epochlog.blob.disk.BlobDisk.Extent;
import io.epochlog.core.id.BlobId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the received buffers of the latest durable appends, and serves reads from them. */
final class TailCache {
  private record Position(BlobId id, long offset) {}

  private final long capacityBytes;
  private final NavigableMap<Position, ByteBuf> buffers =
      new TreeMap<>(Comparator.comparing(Position::id).thenComparingLong(Position::offset));
  private final Queue<Position> evictionOrder = new ArrayDeque<>();
  private long heldBytes;

  TailCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Takes one reference to {@code bytes}. */
  void addBytes(BlobId id, long offset, ByteBuf bytes) {
    buffers.put(new Position(id, offset), bytes);
    evictionOrder.add(new Position(id, offset));
    heldBytes += bytes.readableBytes();
    while (heldBytes > capacityBytes) {
      ByteBuf evicted = Objects.requireNonNull(buffers.remove(evictionOrder.remove()));
      heldBytes -= evicted.readableBytes();
      evicted.release();
    }
  }

  /** Returns the extents without a copy, or null unless all of them are cached. */
  @Nullable ByteBuf findExtents(BlobId id, List<Extent> extents) {
    List<ByteBuf> slices = new ArrayList<>();
    for (Extent extent : extents) {
      for (long offset = extent.offset(); offset < extent.getEnd(); ) {
        Map.Entry<Position, ByteBuf> entry = buffers.floorEntry(new Position(id, offset));
        if (entry == null || !entry.getKey().id().equals(id)) {
          return null;
        }
        long start = entry.getKey().offset();
        long end = Math.min(extent.getEnd(), start + entry.getValue().readableBytes());
        if (end <= offset) {
          return null;
        }
        slices.add(entry.getValue().slice((int) (offset - start), (int) (end - offset)));
        offset = end;
      }
    }
    slices.forEach(ByteBuf::retain);
    return Unpooled.wrappedBuffer(slices.toArray(ByteBuf[]::new));
  }
}
