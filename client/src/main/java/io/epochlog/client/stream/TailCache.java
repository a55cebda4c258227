package io.epochlog.client.stream;

import io.epochlog.client.blob.BlobClient;
import io.epochlog.client.blob.FrameRange;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.ReadPriority;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The newest bytes of the blobs that grow slowly. A small segment then costs a worker one read, in
 * place of one for the index and one for the blocks in every sink task. Confined to the reader
 * loop.
 */
public final class TailCache {
  private static final int MAX_SPAN_BYTES = 128 << 10;

  /** A span that has been read costs its bytes, and any other about this many. */
  private static final int ENTRY_BYTES = 1 << 10;

  private static final long MAX_TOTAL_BYTES = 8 << 20;

  /** The frames that one or more checkpoints have added to a blob. */
  private static final class Span {
    private final long start;
    private final long end;
    private @Nullable CompletableFuture<byte[]> bytes;

    Span(long start, long end) {
      this.start = start;
      this.end = end;
    }

    boolean contains(FrameRange range) {
      return range.offset() >= start && range.getEndOffset() <= end;
    }

    long getHeapBytes() {
      return ENTRY_BYTES + (bytes == null ? 0 : end - start);
    }
  }

  private final EventLoop loop;
  private final BlobClient blobClient;

  /** The span that was added first is evicted first. */
  private final Map<Long, Span> spansByBlobId = new LinkedHashMap<>();

  private long totalBytes;

  /** Creates an empty cache. */
  public TailCache(EventLoop loop, BlobClient blobClient) {
    this.loop = loop;
    this.blobClient = blobClient;
  }

  void discardSpans() {
    spansByBlobId.clear();
    totalBytes = 0;
  }

  /** Notes a committed length of a blob, which is always the end of a frame. */
  void recordLength(long blobId, long length) {
    Span last = spansByBlobId.get(blobId);
    long start = last == null ? 0 : last.end;
    if (length > start) {
      totalBytes += ENTRY_BYTES - (last == null ? 0 : last.getHeapBytes());
      spansByBlobId.remove(blobId);
      spansByBlobId.put(blobId, new Span(start, length));
      evictSpans();
    }
  }

  /**
   * Returns the verified ranges, if the blob's last span is small and has them all. After a failure
   * the caller reads them itself.
   */
  Optional<CompletableFuture<ByteBuf>> readFrames(StoredBlob blob, List<FrameRange> ranges) {
    Span span = spansByBlobId.get(blob.getId().value());
    if (span == null
        || span.end - span.start > MAX_SPAN_BYTES
        || !ranges.stream().allMatch(span::contains)) {
      return Optional.empty();
    }
    if (span.bytes == null) {
      FrameRange whole = new FrameRange(span.start, (int) (span.end - span.start));
      span.bytes =
          blobClient
              .readFrames(blob.getId(), blob.getReplicas(), List.of(whole), ReadPriority.TAIL)
              .thenApply(TailCache::copyAndRelease);
      totalBytes += whole.length();
      evictSpans();
    }
    // Like any read, it completes in a later task, so the caller is not re-entered.
    return Optional.of(
        span.bytes.thenApplyAsync(bytes -> copyRanges(bytes, span.start, ranges), loop));
  }

  private void evictSpans() {
    Iterator<Span> spans = spansByBlobId.values().iterator();
    while (totalBytes > MAX_TOTAL_BYTES) {
      totalBytes -= spans.next().getHeapBytes();
      spans.remove();
    }
  }

  private static byte[] copyAndRelease(ByteBuf frames) {
    byte[] bytes = ByteBufUtil.getBytes(frames);
    frames.release();
    return bytes;
  }

  private static ByteBuf copyRanges(byte[] bytes, long start, List<FrameRange> ranges) {
    ByteBuf frames =
        Unpooled.wrappedBuffer(new byte[ranges.stream().mapToInt(FrameRange::length).sum()])
            .clear();
    for (FrameRange range : ranges) {
      ByteBuffer part = range.extractBytes(ByteBuffer.wrap(bytes), start);
      range.verifyFrames(part);
      frames.writeBytes(part);
    }
    return frames;
  }
}
