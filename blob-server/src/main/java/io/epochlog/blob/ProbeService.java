package io.epochlog.blob;

import io.epochlog.blob.disk.BlobFiles;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes and fsyncs the payloads of probes as an append would, and then discards them. */
final class ProbeService {
  /** No blob has this id, and a start discards its replacement file like any other. */
  private static final BlobId SCRATCH_ID = new BlobId(0);

  private static final int MAX_PENDING_COUNT = 16;

  private final BlobContext context;
  private final DiskMonitor monitor;

  /** Has one thread, because all probes share a file name. */
  private final TaskExecutor executor;

  private int pendingCount;

  ProbeService(BlobContext context, TaskExecutor executor, DiskMonitor monitor) {
    this.context = context;
    this.executor = executor;
    this.monitor = monitor;
  }

  /** Completes once {@code payload} was durable. The caller keeps its reference. */
  CompletableFuture<?> writePayload(ByteBuf payload) {
    int byteCount = payload.readableBytes();
    if (byteCount > 0 && pendingCount >= MAX_PENDING_COUNT) {
      throw new RpcException(ErrorCode.OVERLOADED, pendingCount + " probes wait for the disk");
    }
    // A nearly full disk keeps its space for appends.
    if (byteCount == 0 || 2L * byteCount > monitor.getFreeBytes()) {
      return CompletableFuture.completedFuture(null);
    }
    pendingCount++;
    ByteBuffer bytes = payload.retain().nioBuffer();
    return context
        .submitTask(executor, () -> writeDurably(bytes))
        .whenComplete(
            (_, _) -> {
              pendingCount--;
              payload.release();
            });
  }

  private void writeDurably(ByteBuffer bytes) throws IOException {
    try (BlobFiles.Writer writer = context.disk().createReplacement(SCRATCH_ID)) {
      writer.appendBuffers(List.of(bytes));
      writer.syncData();
    } catch (IOException failure) {
      throw new RpcException(ErrorCode.UNAVAILABLE, "the probe's write failed: " + failure);
    } finally {
      context.disk().deleteReplacement(SCRATCH_ID);
    }
  }
}
