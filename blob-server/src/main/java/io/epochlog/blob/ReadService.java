package io.epochlog.blob;

import io.epochlog.blob.disk.BlobFiles;
import io.epochlog.blob.disk.BlobFiles.Extent;
import io.epochlog.client.blob.BlobClient;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads bytes of local replicas. Whoever uses the bytes verifies them. */
final class ReadService {
  private final BlobContext context;
  private final TaskExecutor executor;
  private final ByteBufAllocator allocator;
  private final ReadScheduler scheduler;
  private final long[] servedBytesByClass = new long[ReadClass.values().length];

  ReadService(
      BlobContext context,
      TaskExecutor executor,
      ByteBufAllocator allocator,
      ReadScheduler scheduler) {
    this.context = context;
    this.executor = executor;
    this.allocator = allocator;
    this.scheduler = scheduler;
  }

  /** Serves a client. A request without ranges is a probe, and succeeds at once. */
  CompletableFuture<ByteBuf> serveRead(ReadBlobRequest request) {
    List<Extent> extents = mergeRanges(request);
    if (extents.isEmpty()) {
      return CompletableFuture.completedFuture(Unpooled.EMPTY_BUFFER);
    }
    ReadClass readClass =
        switch (request.getPriority()) {
          case TAIL -> ReadClass.TAIL;
          case REPAIR -> ReadClass.REPAIR;
          case HISTORICAL, UNRECOGNIZED -> ReadClass.HISTORICAL;
        };
    return readExtents(new BlobId(request.getBlobId()), extents, readClass)
        .thenApply(
            bytes -> {
              servedBytesByClass[readClass.ordinal()] += bytes.readableBytes();
              return bytes;
            });
  }

  /** Returns this node's replica of a blob as a source of frames. */
  FrameSource createFrameSource(BlobId id, ReadClass readClass) {
    return (offset, length) -> readExtents(id, List.of(new Extent(offset, length)), readClass);
  }

  /** Returns the bytes served to clients. */
  BlobNodeCounters.Builder getCounters() {
    return BlobNodeCounters.newBuilder()
        .setTailReadBytes(servedBytesByClass[ReadClass.TAIL.ordinal()])
        .setRepairReadBytes(servedBytesByClass[ReadClass.REPAIR.ordinal()])
        .setHistoricalReadBytes(servedBytesByClass[ReadClass.HISTORICAL.ordinal()]);
  }

  private CompletableFuture<ByteBuf> readExtents(
      BlobId id, List<Extent> extents, ReadClass readClass) {
    LocalReplica replica = context.inventory().findReplica(id);
    if (replica == null) {
      return CompletableFuture.failedFuture(createNotFoundError(id));
    }
    long end = extents.stream().mapToLong(Extent::getEnd).max().orElseThrow();
    if (end > replica.getLength()) {
      return CompletableFuture.failedFuture(
          new RpcException(
              ErrorCode.FAILED_PRECONDITION,
              "blob %s is too short: it has %d bytes and the read ends at %d"
                  .formatted(id, replica.getLength(), end)));
    }
    int byteCount = extents.stream().mapToInt(Extent::length).sum();
    return scheduler.scheduleRead(
        readClass,
        byteCount,
        () ->
            Optional.of(context.recentAppends())
                // The other classes also find damage on the disk.
                .filter(_ -> readClass == ReadClass.TAIL)
                .flatMap(appends -> appends.findSlices(replica, extents))
                .map(slices -> readFromMemory(slices, byteCount))
                .orElseGet(
                    () ->
                        executor.submit(
                            context.loop(),
                            () -> readFromDisk(context.disk(), allocator, id, extents))));
  }

  private CompletableFuture<ByteBuf> readFromMemory(
      List<RecentAppends.Slice> slices, int byteCount) {
    // The direct executor turns a failed allocation into a failed future.
    return CompletableFuture.supplyAsync(
        () -> {
          ByteBuf bytes = allocateBuffer(allocator, byteCount);
          context.recentAppends().copySlices(slices, bytes);
          return bytes;
        },
        Runnable::run);
  }

  static ByteBuf readFromDisk(
      BlobFiles files, ByteBufAllocator allocator, BlobId id, List<Extent> extents) {
    int byteCount = extents.stream().mapToInt(Extent::length).sum();
    ByteBuf bytes = allocateBuffer(allocator, byteCount);
    try {
      files.readExtents(id, extents, bytes.nioBuffer(0, byteCount));
      return bytes.writerIndex(byteCount).retain();
    } catch (NoSuchFileException failure) {
      throw createNotFoundError(id);
    } catch (EOFException failure) {
      throw new RpcException(ErrorCode.DATA_CORRUPT, "blob " + id + " is truncated: " + failure);
    } catch (IOException failure) {
      throw new RpcException(ErrorCode.DATA_CORRUPT, "blob " + id + " is unreadable: " + failure);
    } finally {
      bytes.release();
    }
  }

  private static ByteBuf allocateBuffer(ByteBufAllocator allocator, int byteCount) {
    try {
      return allocator.buffer(byteCount, byteCount);
    } catch (OutOfMemoryError exhausted) {
      throw new RpcException(ErrorCode.OVERLOADED, "no memory to read " + byteCount + " bytes");
    }
  }

  /** Validates the ranges, and joins the adjacent ones. */
  private static List<Extent> mergeRanges(ReadBlobRequest request) {
    int rangeCount = request.getOffsetsCount();
    if (rangeCount != request.getLengthsCount() || rangeCount > BlobClient.MAX_EXTENT_COUNT) {
      throw new RpcException(
          ErrorCode.INVALID_ARGUMENT,
          "read has %d offsets and %d lengths; expected equal counts of at most %d"
              .formatted(rangeCount, request.getLengthsCount(), BlobClient.MAX_EXTENT_COUNT));
    }
    List<Extent> extents = new ArrayList<>();
    long totalBytes = 0;
    for (int index = 0; index < rangeCount; index++) {
      Extent range = new Extent(request.getOffsets(index), request.getLengths(index));
      totalBytes += range.length();
      if (Math.min(range.offset(), range.getEnd()) < 0
          || range.length() < 0
          || totalBytes > BlobClient.MAX_READ_BYTES) {
        throw new RpcException(
            ErrorCode.INVALID_ARGUMENT,
            "read of %d bytes at offset %d; expected no negative value and at most %d bytes in all"
                .formatted(range.length(), range.offset(), BlobClient.MAX_READ_BYTES));
      }
      if (!extents.isEmpty() && extents.getLast().getEnd() == range.offset()) {
        Extent previous = extents.removeLast();
        extents.add(new Extent(previous.offset(), previous.length() + range.length()));
      } else {
        extents.add(range);
      }
    }
    return extents;
  }

  private static RpcException createNotFoundError(BlobId id) {
    return new RpcException(ErrorCode.NOT_FOUND, "blob " + id + " is not on this node");
  }
}
