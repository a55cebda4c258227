package io.epochlog.blob;

import io.epochlog.blob.disk.BlobFiles;
import io.epochlog.client.blob.BlobClient;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RunLeases;
import io.epochlog.rpc.proto.RunRange;
import io.epochlog.rpc.proto.RunRequest;
import io.epochlog.rpc.proto.RunResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores runs in space that blobs do not need yet. They are never synced, verified, repaired or
 * reported to the coordinator. See journal/decisions/combined-runs.md.
 */
final class RunCache {
  private static final Logger LOG = LoggerFactory.getLogger(RunCache.class);
  private static final long LEASE_NANOS = Duration.ofMinutes(10).toNanos();
  private static final long MAX_PENDING_BYTES = 16 << 20;
  private static final int READ_THREAD_COUNT = 4;

  /** Runs may take this part of the space that blobs leave, so that no append waits for them. */
  private static final double MAX_SPACE_FRACTION = 0.5;

  /** Appends end earlier, so that a new run does not evict an older one. */
  private static final double MAX_APPEND_SPACE_FRACTION = 0.4;

  private static final Response EMPTY_RESPONSE =
      Response.newBuilder().setAccessRun(RunResponse.getDefaultInstance()).build();

  private record Run(long length, long usedNanos) {}

  private final BlobContext context;
  private final BlobFiles files;
  private final DiskMonitor monitor;
  private final ReadScheduler scheduler;
  private final ByteBufAllocator allocator;
  private final TaskExecutor readExecutor;

  /** Has one thread, so that a deletion follows the appends to its file. */
  private final TaskExecutor writeExecutor;

  /** The least recently used is first. */
  private final SequencedMap<Long, Run> runs = new LinkedHashMap<>();

  private long storedBytes;
  private long pendingBytes;
  private long appendedBytes;
  private long readBytes;

  RunCache(BlobContext context, NodeRuntime runtime, DiskMonitor monitor, ReadScheduler scheduler)
      throws IOException {
    this.context = context;
    this.monitor = monitor;
    this.scheduler = scheduler;
    files = context.disk().getRunFiles();
    allocator = runtime.createAllocator();
    readExecutor = runtime.createExecutor("run-read", READ_THREAD_COUNT);
    writeExecutor = runtime.createExecutor("run-write", 1);
    for (BlobFiles.StoredBlob file : files.loadBlobs()) {
      recordUse(file.id().value(), file.sizeBytes());
      storedBytes += file.sizeBytes();
    }
    monitor.setRunBytes(storedBytes);
  }

  /** The caller keeps its reference to {@code payload}. */
  CompletableFuture<Reply> handleRequest(RunRequest request, ByteBuf payload) {
    return switch (request.getActionCase()) {
      case APPEND_OFFSET -> appendBytes(request.getRunId(), request.getAppendOffset(), payload);
      case READ -> readRange(request.getRunId(), request.getRead());
      case LEASES -> CompletableFuture.completedFuture(updateLeases(request.getLeases()));
      case ACTION_NOT_SET ->
          throw new RpcException(ErrorCode.INVALID_ARGUMENT, "the run request has no action");
    };
  }

  BlobNodeCounters.Builder addCounters(BlobNodeCounters.Builder counters) {
    return counters.setRunAppendedBytes(appendedBytes).setRunReadBytes(readBytes);
  }

  /** Deletes expired runs and those whose space blobs may need, until the loop stops. */
  void scheduleEviction() {
    while (!runs.isEmpty()
        && (storedBytes > MAX_SPACE_FRACTION * (double) monitor.getFreeBytes()
            || context.loop().getNanoTime() - runs.firstEntry().getValue().usedNanos()
                > LEASE_NANOS)) {
      deleteRun(runs.firstEntry().getKey());
    }
    context
        .loop()
        .schedule(context.options().maintenance().heartbeatInterval(), this::scheduleEviction);
  }

  private CompletableFuture<Reply> appendBytes(long runId, long offset, ByteBuf payload) {
    Run run = runs.get(runId);
    int byteCount = payload.readableBytes();
    if (byteCount == 0 || offset != (run == null ? 0 : run.length())) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "run %d: an append of %d bytes at offset %d does not extend it"
              .formatted(runId, byteCount, offset));
    }
    if (storedBytes + byteCount > MAX_APPEND_SPACE_FRACTION * (double) monitor.getFreeBytes()) {
      deleteRun(runId);
      throw new RpcException(
          ErrorCode.DISK_FULL,
          "runs take %d of %d free bytes".formatted(storedBytes, monitor.getFreeBytes()));
    }
    if (pendingBytes > MAX_PENDING_BYTES) {
      throw new RpcException(
          ErrorCode.OVERLOADED, pendingBytes + " bytes of runs wait for the disk");
    }
    recordUse(runId, offset + byteCount);
    storedBytes += byteCount;
    pendingBytes += byteCount;
    monitor.addRunBytes(byteCount);
    payload.retain();
    return context
        .submitTask(writeExecutor, () -> writeFile(new BlobId(runId), offset, payload))
        .handle(
            (_, failure) -> {
              payload.release();
              pendingBytes -= byteCount;
              if (failure != null) {
                deleteRun(runId);
                throw new RpcException(
                    ErrorCode.UNAVAILABLE, "run %d: write failed: %s".formatted(runId, failure));
              }
              appendedBytes += byteCount;
              return new Reply(EMPTY_RESPONSE);
            });
  }

  private void writeFile(BlobId id, long offset, ByteBuf payload) throws IOException {
    try (BlobFiles.Writer writer =
        offset == 0 ? files.createBlob(id) : files.reopenBlob(id, offset)) {
      writer.appendBuffers(List.of(payload.nioBuffers()));
    }
  }

  private CompletableFuture<Reply> readRange(long runId, RunRange range) {
    Run run = runs.get(runId);
    if (range.getOffset() < 0
        || range.getLength() <= 0
        || range.getLength() > BlobClient.MAX_READ_BYTES) {
      throw new RpcException(
          ErrorCode.INVALID_ARGUMENT,
          "run %d: read of %d bytes at offset %d; expected 1 to %d bytes at an offset of 0 or more"
              .formatted(runId, range.getLength(), range.getOffset(), BlobClient.MAX_READ_BYTES));
    }
    if (run == null || range.getOffset() > run.length() - range.getLength()) {
      throw new RpcException(
          ErrorCode.NOT_FOUND, "run %d has no offset %d".formatted(runId, range.getOffset()));
    }
    recordUse(runId, run.length());
    BlobFiles.Extent extent = new BlobFiles.Extent(range.getOffset(), (int) range.getLength());
    return scheduler
        .scheduleRead(
            ReadClass.HISTORICAL,
            extent.length(),
            () ->
                readExecutor.submit(
                    context.loop(),
                    () ->
                        ReadService.readFromDisk(
                            files, allocator, new BlobId(runId), List.of(extent))))
        .thenApply(
            bytes -> {
              readBytes += extent.length();
              return new Reply(EMPTY_RESPONSE, bytes);
            });
  }

  private Reply updateLeases(RunLeases leases) {
    leases.getDeletedRunIdsList().forEach(this::deleteRun);
    RunResponse.Builder response = RunResponse.newBuilder();
    for (long runId : leases.getRenewedRunIdsList()) {
      Run run = runs.get(runId);
      if (run != null) {
        recordUse(runId, run.length());
        response.addPresentRunIds(runId);
      }
    }
    return new Reply(Response.newBuilder().setAccessRun(response).build());
  }

  private void recordUse(long runId, long length) {
    runs.putLast(runId, new Run(length, context.loop().getNanoTime()));
  }

  private void deleteRun(long runId) {
    Run run = runs.remove(runId);
    if (run == null) {
      return;
    }
    storedBytes -= run.length();
    CompletableFuture<?> _ =
        context
            .submitTask(writeExecutor, () -> files.deleteBlob(new BlobId(runId)))
            .whenComplete(
                (_, failure) -> {
                  monitor.addRunBytes(-run.length());
                  if (failure != null) {
                    LOG.warn("run {}: deletion failed: {}", runId, failure.toString());
                  }
                });
  }
}
