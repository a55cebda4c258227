package io.epochlog.blob;

import io.epochlog.blob.disk.BlobFiles.Extent;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Copies of the last durable appends of all replicas, in a ring buffer, so that readers at the head
 * of a log need no disk read. Confined to the node's loop.
 */
final class RecentAppends {
  /** Small enough for the ordinary regions of a collector. */
  private static final int MAX_CHUNK_BYTES = 256 << 10;

  /** An append takes at least this much of the ring, which bounds the size of the index. */
  private static final int MIN_ENTRY_BYTES = 512;

  /** {@code position} counts all bytes that the ring has ever held. */
  private record Entry(LocalReplica replica, long offset, long position, int length) {}

  /** Cached bytes, which are valid until the next append. */
  record Slice(long position, int length) {}

  private final int chunkBytes;
  private final int chunkCount;

  /** Grows with the first pass, so that a quiet node stays small. */
  private final List<byte[]> chunks = new ArrayList<>();

  private final Queue<Entry> entries = new ArrayDeque<>();
  private final Map<LocalReplica, NavigableMap<Long, Entry>> entriesByReplica = new HashMap<>();
  private long endPosition;

  RecentAppends(int capacityBytes) {
    chunkBytes = Math.clamp(capacityBytes, MIN_ENTRY_BYTES, MAX_CHUNK_BYTES);
    chunkCount = capacityBytes / chunkBytes;
  }

  /** Copies {@code bytes}, which {@code replica} holds at {@code offset}, over the oldest ones. */
  void addAppend(LocalReplica replica, long offset, ByteBuf bytes) {
    int length = bytes.readableBytes();
    long capacityBytes = (long) chunkBytes * chunkCount;
    if (length == 0 || Math.max(length, MIN_ENTRY_BYTES) > capacityBytes) {
      return;
    }
    Entry entry = new Entry(replica, offset, endPosition, length);
    endPosition += Math.max(length, MIN_ENTRY_BYTES);
    while (!entries.isEmpty() && entries.element().position() < endPosition - capacityBytes) {
      removeEntry(entries.remove());
    }
    while (chunks.size() < Math.min(chunkCount, Math.ceilDiv(endPosition, chunkBytes))) {
      chunks.add(new byte[chunkBytes]);
    }
    ByteBuf source = bytes.duplicate();
    visitChunks(new Slice(entry.position(), length), source::readBytes);
    entries.add(entry);
    entriesByReplica.computeIfAbsent(replica, _ -> new TreeMap<>()).put(offset, entry);
  }

  /** Returns the bytes of {@code extents} in their order, unless any of them is missing. */
  Optional<List<Slice>> findSlices(LocalReplica replica, List<Extent> extents) {
    NavigableMap<Long, Entry> entriesByOffset = entriesByReplica.get(replica);
    if (entriesByOffset == null) {
      return Optional.empty();
    }
    List<Slice> slices = new ArrayList<>();
    for (Extent extent : extents) {
      long offset = extent.offset();
      while (offset < extent.getEnd()) {
        Map.Entry<Long, Entry> floor = entriesByOffset.floorEntry(offset);
        if (floor == null || offset >= floor.getKey() + floor.getValue().length()) {
          return Optional.empty();
        }
        Entry entry = floor.getValue();
        int length = (int) (Math.min(extent.getEnd(), entry.offset() + entry.length()) - offset);
        slices.add(new Slice(entry.position() + offset - entry.offset(), length));
        offset += length;
      }
    }
    return Optional.of(slices);
  }

  /** Appends the bytes of {@code slices} to {@code destination}. */
  void copySlices(List<Slice> slices, ByteBuf destination) {
    slices.forEach(slice -> visitChunks(slice, destination::writeBytes));
  }

  private void removeEntry(Entry entry) {
    entriesByReplica.computeIfPresent(
        entry.replica(),
        (_, entriesByOffset) -> {
          entriesByOffset.remove(entry.offset());
          return entriesByOffset.isEmpty() ? null : entriesByOffset;
        });
  }

  private void visitChunks(Slice slice, ChunkVisitor visitor) {
    long position = slice.position();
    long end = position + slice.length();
    while (position < end) {
      int start = (int) (position % chunkBytes);
      int length = (int) Math.min(chunkBytes - start, end - position);
      visitor.visitBytes(chunks.get((int) (position / chunkBytes % chunkCount)), start, length);
      position += length;
    }
  }

  @FunctionalInterface
  private interface ChunkVisitor {
    void visitBytes(byte[] chunk, int start, int length);
  }
}
