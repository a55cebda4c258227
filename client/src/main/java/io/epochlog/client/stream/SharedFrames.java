package io.epochlog.client.stream;

import com.google.common.collect.Maps;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.id.LogId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.ReadPriority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * The frames that several sink tasks of a process need: indexes, and blocks with vnodes of more
 * than one task. The first task that reaches such a frame fetches it, and the others neither read
 * it nor spend their read budget on it. Confined to the reader loop.
 */
public final class SharedFrames {
  private static final int MAX_FRAME_BYTES = 1 << 20;
  private static final long ENTRY_BYTES = 512;

  /** Where a read goes. The priority keeps a tail read from waiting for a historical one. */
  record Source(LogId logId, BlobId blobId, ReadPriority priority) {}

  private record Key(Source source, FrameRange range) {
    long getHeapBytes() {
      return ENTRY_BYTES + range.length();
    }
  }

  private final EventLoop loop;
  private final long maxTotalBytes;
  private final ByteBufAllocator allocator;

  /** Frames that have arrived or are in flight. The one that was added first is evicted first. */
  private final Map<Key, CompletableFuture<byte[]>> frames = new LinkedHashMap<>();

  private long totalBytes;

  /** Creates an empty cache. */
  public SharedFrames(EventLoop loop, ByteBufAllocator allocator, long maxTotalBytes) {
    this.maxTotalBytes = maxTotalBytes;
    this.allocator = allocator;
    this.loop = loop;
  }

  /** A read in flight still completes for the sink tasks that have joined it. */
  void discardFrames(LogId logId) {
    frames.keySet().removeIf(key -> key.source().logId().equals(logId));
    totalBytes = frames.keySet().stream().mapToLong(Key::getHeapBytes).sum();
  }

  /** Returns the bytes that {@link #readFrames} would fetch now. */
  long countMissingBytes(Source source, List<FrameRange> ranges) {
    long byteCount = 0;
    for (FrameRange range : ranges) {
      byteCount += frames.containsKey(new Key(source, range)) ? 0 : range.length();
    }
    return byteCount;
  }

  /**
   * Returns {@code ranges} in a buffer that the caller releases. It completes in a later task, and
   * fails if a read that it has joined fails.
   *
   * @param isShared tells whether other sink tasks may need the range at an index
   * @param reader fetches the ranges that no other call has fetched
   */
  CompletableFuture<ByteBuf> readFrames(
      Source source,
      List<FrameRange> ranges,
      IntPredicate isShared,
      Function<List<FrameRange>, CompletableFuture<ByteBuf>> reader) {
    Map<Integer, CompletableFuture<byte[]>> joinedByIndex = new LinkedHashMap<>();
    Map<Key, Integer> addedOffsets = new LinkedHashMap<>();
    List<FrameRange> missingRanges = new ArrayList<>();
    int missingBytes = 0;
    for (int index = 0; index < ranges.size(); index++) {
      FrameRange range = ranges.get(index);
      Key key = new Key(source, range);
      CompletableFuture<byte[]> joined = frames.get(key);
      if (joined != null) {
        joinedByIndex.put(index, joined);
        continue;
      }
      if (isShared.test(index) && range.length() <= Math.min(MAX_FRAME_BYTES, maxTotalBytes)) {
        addedOffsets.put(key, missingBytes);
      }
      missingRanges.add(range);
      missingBytes += range.length();
    }
    CompletableFuture<ByteBuf> read =
        missingRanges.isEmpty()
            ? CompletableFuture.supplyAsync(() -> Unpooled.EMPTY_BUFFER, loop)
            : reader.apply(missingRanges);
    if (!addedOffsets.isEmpty()) {
      read = addFrames(addedOffsets, read);
    }
    return joinedByIndex.isEmpty()
        ? read
        : read.thenCompose(fetched -> joinFrames(ranges, joinedByIndex, fetched));
  }

  /** Returns a future that completes like {@code read}, after the frames have been copied. */
  private CompletableFuture<ByteBuf> addFrames(
      Map<Key, Integer> offsets, CompletableFuture<ByteBuf> read) {
    Map<Key, CompletableFuture<byte[]>> added =
        Maps.toMap(offsets.keySet(), ignored -> new CompletableFuture<>());
    frames.putAll(added);
    totalBytes += added.keySet().stream().mapToLong(Key::getHeapBytes).sum();
    while (totalBytes > maxTotalBytes) {
      Key oldest = frames.keySet().iterator().next();
      frames.keySet().remove(oldest);
      totalBytes -= oldest.getHeapBytes();
    }
    return read.whenComplete(
        (fetched, failure) ->
            added.forEach(
                (key, frame) -> {
                  if (failure == null) {
                    int offset = fetched.readerIndex() + Objects.requireNonNull(offsets.get(key));
                    frame.complete(ByteBufUtil.getBytes(fetched, offset, key.range().length()));
                  } else {
                    totalBytes -= frames.remove(key, frame) ? key.getHeapBytes() : 0;
                    frame.completeExceptionally(failure);
                  }
                }));
  }

  private CompletableFuture<ByteBuf> joinFrames(
      List<FrameRange> ranges,
      Map<Integer, CompletableFuture<byte[]>> joinedByIndex,
      ByteBuf fetched) {
    return CompletableFuture.allOf(joinedByIndex.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            ignored -> {
              ByteBuf result = allocator.buffer(ranges.stream().mapToInt(FrameRange::length).sum());
              for (int index = 0; index < ranges.size(); index++) {
                CompletableFuture<byte[]> joined = joinedByIndex.get(index);
                if (joined == null) {
                  result.writeBytes(fetched, ranges.get(index).length());
                } else {
                  result.writeBytes(joined.join());
                }
              }
              return result;
            })
        .whenComplete((result, failure) -> fetched.release());
  }
}
