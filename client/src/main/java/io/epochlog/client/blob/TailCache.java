package io.epochlog.client.blob;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest durable frames that this process wrote. A trial: one cache for the whole process. */
public final class TailCache {
  public static final boolean ENABLED = Boolean.getBoolean("epochlog.tailCache");
  private static final long CAPACITY_BYTES = 128 << 20;

  private record Location(long blobId, long offset) {}

  private static final Map<Location, ByteBuf> FRAMES = new LinkedHashMap<>();
  private static long heldBytes;

  private TailCache() {}

  /** Takes one reference to {@code frame}. */
  public static synchronized void addFrame(long blobId, long offset, ByteBuf frame) {
    FRAMES.put(new Location(blobId, offset), frame);
    heldBytes += frame.readableBytes();
    while (heldBytes > CAPACITY_BYTES) {
      ByteBuf oldest = FRAMES.remove(FRAMES.keySet().iterator().next());
      heldBytes -= oldest.readableBytes();
      oldest.release();
    }
  }

  /** Returns a copy of the ranges, or null unless all of them are cached. */
  public static @Nullable ByteBuf findFrames(long blobId, List<FrameRange> ranges, ByteBufAllocator allocator) {
    List<ByteBuf> frames;
    synchronized (TailCache.class) {
      if (!ranges.stream().allMatch(range -> FRAMES.containsKey(new Location(blobId, range.offset())))) {
        return null;
      }
      frames = ranges.stream().map(range -> FRAMES.get(new Location(blobId, range.offset())).retainedDuplicate()).toList();
    }
    ByteBuf copy = allocator.buffer(ranges.stream().mapToInt(FrameRange::length).sum());
    for (ByteBuf frame : frames) {
      copy.writeBytes(frame);
      frame.release();
    }
    return copy;
  }
}
