package io.epochlog.blob;

import io.epochlog.blob.disk.BlobDisk;
import io.epochlog.blob.disk.BlobFiles;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.RpcException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one blob while its file is open. One disk task runs at a time, and the appends that arrive
 * during it share the next write and fsync.
 */
final class BlobAppender {
  private static final Logger LOG = LoggerFactory.getLogger(BlobAppender.class);

  private record PendingAppend(ByteBuf bytes, CompletableFuture<Void> result) {}

  private final BlobContext context;
  private final TaskExecutor executor;
  private final DiskMonitor monitor;
  private final LocalReplica replica;
  private final Runnable closeListener;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private List<PendingAppend> queue = new ArrayList<>();
  private CompletableFuture<Void> lastResult = CompletableFuture.completedFuture(null);
  private long acceptedLength;
  private boolean busy;
  private @Nullable ScheduledTask idleTimer;

  /** Used by the running disk task, and by the loop between tasks. */
  private BlobFiles.@Nullable Writer writer;

  /** {@code closeListener} runs once the file is closed and no append is left. */
  BlobAppender(
      BlobContext context,
      TaskExecutor executor,
      DiskMonitor monitor,
      LocalReplica replica,
      Runnable closeListener) {
    this.context = context;
    this.executor = executor;
    this.monitor = monitor;
    this.replica = replica;
    this.closeListener = closeListener;
    this.acceptedLength = replica.getLength();
  }

  /** Returns the length that the blob has once every accepted append is durable. */
  long getAcceptedLength() {
    return acceptedLength;
  }

  /** Returns the result of the last accepted append. */
  CompletableFuture<Void> getLastResult() {
    return lastResult;
  }

  /** Takes {@code bytes} and their space reservation, and completes when they are durable. */
  CompletableFuture<Void> appendBytes(ByteBuf bytes) {
    acceptedLength += bytes.readableBytes();
    lastResult = new CompletableFuture<>();
    queue.add(new PendingAppend(bytes, lastResult));
    startNextTask();
    return lastResult;
  }

  /** Refuses further appends, and completes once no task can touch the file any more. */
  CompletableFuture<Void> sealBlob() {
    replica.refuseAppends();
    startNextTask();
    return termination;
  }

  private void startNextTask() {
    if (busy) {
      return;
    }
    if (idleTimer != null) {
      idleTimer.cancel();
      idleTimer = null;
    }
    if (!queue.isEmpty()) {
      writeQueue();
    } else if (writer == null) {
      closeListener.run();
      termination.complete(null);
    } else if (replica.isAppendable()) {
      idleTimer =
          context.loop().schedule(context.options().appends().idleTimeout(), this::closeFile);
    } else {
      closeFile();
    }
  }

  private void writeQueue() {
    List<PendingAppend> batch = takeQueue();
    List<ByteBuffer> buffers = new ArrayList<>(batch.size());
    batch.forEach(append -> buffers.add(append.bytes().nioBuffer()));
    long offset = replica.getLength();
    long byteCount = acceptedLength - offset;
    long startNanos = monitor.startWrite();
    busy = true;
    context
        .submitTask(executor, () -> writeDurably(offset, buffers))
        .whenComplete(
            (ignored, failure) -> {
              monitor.finishWrite(startNanos);
              if (failure == null) {
                context.inventory().extendReplica(replica, byteCount);
                cacheAppends(offset, batch);
                completeAppends(batch, null);
              } else {
                // The kernel may have dropped the dirty pages, so a later fsync proves nothing.
                replica.refuseAppends();
                batch.addAll(takeQueue());
                completeAppends(batch, monitor.recordFailure(replica.getId(), byteCount, failure));
              }
              busy = false;
              startNextTask();
            });
  }

  private void writeDurably(long offset, List<ByteBuffer> buffers) throws IOException {
    BlobDisk disk = context.disk();
    BlobId id = replica.getId();
    if (writer == null) {
      writer = offset == 0 ? disk.createBlob(id) : disk.reopenBlob(id, offset);
    }
    writer.appendBuffers(buffers);
    writer.syncData();
    if (offset == 0) {
      disk.syncDirectory();
    }
  }

  private void cacheAppends(long startOffset, List<PendingAppend> appends) {
    long offset = startOffset;
    for (PendingAppend append : appends) {
      context.recentAppends().addAppend(replica, offset, append.bytes());
      offset += append.bytes().readableBytes();
    }
  }

  private void completeAppends(List<PendingAppend> appends, @Nullable RpcException failure) {
    for (PendingAppend append : appends) {
      monitor.releaseBytes(append.bytes().readableBytes());
      append.bytes().release();
      if (failure == null) {
        append.result().complete(null);
      } else {
        append.result().completeExceptionally(failure);
      }
    }
  }

  private List<PendingAppend> takeQueue() {
    List<PendingAppend> taken = queue;
    queue = new ArrayList<>();
    return taken;
  }

  private void closeFile() {
    BlobFiles.Writer closing = writer;
    if (closing == null) {
      return;
    }
    writer = null;
    busy = true;
    context
        .submitTask(executor, closing::close)
        .whenComplete(
            (ignored, failure) -> {
              if (failure != null) {
                LOG.warn("blob {}: close failed: {}", replica.getId(), failure.toString());
              }
              busy = false;
              startNextTask();
            });
  }
}
