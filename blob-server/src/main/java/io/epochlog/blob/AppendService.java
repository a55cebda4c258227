package io.epochlog.blob;

import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.frame.Frames;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/** Decides which appends are accepted, and gives each open blob its {@link BlobAppender}. */
final class AppendService {
  /** An append that outlives its entry creates an orphan, which the coordinator deletes again. */
  private static final int MAX_SEALED_IDS = 65_536;

  private final BlobContext context;
  private final TaskExecutor executor;
  private final DiskMonitor monitor;
  private final Map<BlobId, BlobAppender> appenders = new LinkedHashMap<>();
  private final SequencedSet<BlobId> sealedIds = new LinkedHashSet<>();
  private long pendingBytes;
  private long appendedBytes;
  private long lastAppendNanos;

  AppendService(BlobContext context, TaskExecutor executor, DiskMonitor monitor) {
    this.context = context;
    this.executor = executor;
    this.monitor = monitor;
    this.lastAppendNanos = context.loop().getNanoTime();
  }

  /** Returns when the last append arrived, or when the node started. */
  long getLastAppendNanos() {
    return lastAppendNanos;
  }

  long getLastWriteNanos() {
    return monitor.getLastWriteNanos();
  }

  long getAppendedBytes() {
    return appendedBytes;
  }

  /**
   * Completes once the blob is durable up to the end of {@code frames}. The caller keeps its
   * reference to them.
   *
   * @throws RpcException if the append is refused
   */
  CompletableFuture<Void> appendFrames(BlobId id, long writerToken, long offset, ByteBuf frames) {
    lastAppendNanos = context.loop().getNanoTime();
    verifyRequest(id, offset, frames);
    LocalReplica replica = context.inventory().findReplica(id);
    if (replica == null ? sealedIds.contains(id) : !replica.isAppendable()) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "blob "
              + id
              + " accepts no appends after a restart, disk failure, repair or deletion;"
              + " use a new blob");
    }
    if (replica != null && replica.getWriterToken() != writerToken) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "blob %s has frames of another writer; use a new blob".formatted(id));
    }
    BlobAppender appender = appenders.get(id);
    long durableLength = replica == null ? 0 : replica.getLength();
    long acceptedLength = appender == null ? durableLength : appender.getAcceptedLength();
    if (offset > acceptedLength) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "blob %s: offset %d leaves a gap after length %d".formatted(id, offset, acceptedLength));
    }
    long end = offset + frames.readableBytes();
    if (end <= durableLength) {
      return CompletableFuture.completedFuture(null);
    }
    if (appender != null && end <= acceptedLength) {
      return appender.getLastResult();
    }
    int newBytes = (int) (end - acceptedLength);
    admitBytes(id, newBytes);
    return (appender == null ? createAppender(id, writerToken) : appender)
        .appendBytes(frames.retainedSlice(frames.writerIndex() - newBytes, newBytes))
        .whenComplete(
            (ignored, failure) -> {
              pendingBytes -= newBytes;
              appendedBytes += failure == null ? newBytes : 0;
            });
  }

  /** Refuses all further appends to a blob, and completes once none can touch its file. */
  CompletableFuture<Void> sealBlob(BlobId id) {
    if (sealedIds.add(id) && sealedIds.size() > MAX_SEALED_IDS) {
      sealedIds.removeFirst();
    }
    LocalReplica replica = context.inventory().findReplica(id);
    if (replica != null) {
      replica.refuseAppends();
    }
    BlobAppender appender = appenders.get(id);
    return appender == null ? CompletableFuture.completedFuture(null) : appender.sealBlob();
  }

  /** Finishes the accepted appends and closes every file. */
  CompletableFuture<Void> closeFiles() {
    return CompletableFuture.allOf(
        List.copyOf(appenders.values()).stream()
            .map(BlobAppender::sealBlob)
            .toArray(CompletableFuture[]::new));
  }

  private void admitBytes(BlobId id, int byteCount) {
    long limit = context.options().appends().maxPendingBytes();
    if (pendingBytes > 0 && pendingBytes + byteCount > limit) {
      throw new RpcException(
          ErrorCode.OVERLOADED,
          "blob %s: %d bytes wait for the disk; the limit is %d"
              .formatted(id, pendingBytes, limit));
    }
    if (!monitor.tryReserveBytes(byteCount)) {
      throw monitor.recordRefusal(id, byteCount);
    }
    pendingBytes += byteCount;
  }

  private BlobAppender createAppender(BlobId id, long writerToken) {
    LocalReplica replica = context.inventory().findReplica(id);
    if (replica == null) {
      replica = new LocalReplica(id, 0, true);
      replica.setWriterToken(writerToken);
      context.inventory().putReplica(replica);
    }
    BlobAppender appender =
        new BlobAppender(context, executor, monitor, replica, () -> appenders.remove(id));
    appenders.put(id, appender);
    return appender;
  }

  private static void verifyRequest(BlobId id, long offset, ByteBuf frames) {
    if (offset < 0 || !frames.isReadable()) {
      throw new RpcException(
          ErrorCode.INVALID_ARGUMENT,
          "blob %s: append of %d bytes at offset %d; expected frames at an offset of 0 or more"
              .formatted(id, frames.readableBytes(), offset));
    }
    try {
      Frames.verifyFrames(frames.nioBuffer());
    } catch (CorruptDataException failure) {
      throw new RpcException(
          ErrorCode.DATA_CORRUPT,
          "blob %s: append at offset %d: %s".formatted(id, offset, failure.getMessage()));
    }
  }
}
