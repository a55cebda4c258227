package io.epochlog.blob;

import io.epochlog.blob.disk.BlobFiles;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RepairPriority;
import io.epochlog.rpc.proto.RepairTask;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fills a blob's replacement file, with each chunk from the first source that has it intact. */
final class RepairCopy {
  /** A source and its node's id. */
  record NamedSource(String name, FrameSource frames) {}

  private final BlobContext context;
  private final TaskExecutor executor;
  private final RepairPacer pacer;
  private final RepairPriority priority;
  private final BlobId id;
  private final long length;

  /** The first is in use. A source that fails moves to the end. */
  private final List<NamedSource> sources;

  private final List<String> chunkFailures = new ArrayList<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long copiedBytes;
  private boolean cancelled;

  RepairCopy(
      BlobContext context,
      TaskExecutor executor,
      RepairPacer pacer,
      RepairTask task,
      List<NamedSource> sources) {
    this.context = context;
    this.executor = executor;
    this.pacer = pacer;
    this.priority = task.getPriority();
    this.id = new BlobId(task.getBlobId());
    this.length = task.getLength();
    this.sources = new ArrayList<>(sources);
  }

  /** Completes once the replacement is closed: normally if it is complete and durable. */
  CompletableFuture<Void> start() {
    executor
        .submit(context.loop(), () -> context.disk().createReplacement(id))
        .whenComplete(
            (writer, failure) -> {
              if (failure == null) {
                copyChunk(writer);
              } else {
                result.completeExceptionally(failure);
              }
            });
    return result;
  }

  static RpcException createWithdrawalError() {
    return new RpcException(ErrorCode.FAILED_PRECONDITION, "task was withdrawn");
  }

  long getLength() {
    return length;
  }

  void cancel() {
    cancelled = true;
  }

  boolean isCancelled() {
    return cancelled;
  }

  private void copyChunk(BlobFiles.Writer writer) {
    if (cancelled) {
      closeWriter(writer, createWithdrawalError());
    } else if (copiedBytes == length) {
      closeWriter(writer, null);
    } else if (chunkFailures.size() == sources.size()) {
      String message =
          "no source has the frame at offset "
              + copiedBytes
              + ": "
              + String.join("; ", chunkFailures);
      closeWriter(writer, new RpcException(ErrorCode.DATA_CORRUPT, message));
    } else {
      pacer.scheduleChunk(
          priority,
          Math.min(length - copiedBytes, context.options().maintenance().chunkBytes()),
          () -> transferChunk(writer));
    }
  }

  private CompletableFuture<?> transferChunk(BlobFiles.Writer writer) {
    NamedSource source = sources.getFirst();
    return source
        .frames()
        .readFrames(copiedBytes, length, context.options().maintenance().chunkBytes())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                chunkFailures.add(
                    source.name() + ": " + RpcException.convertFailure(failure).getMessage());
                Collections.rotate(sources, -1);
                copyChunk(writer);
              }
            })
        .thenCompose(frames -> writeChunk(writer, frames));
  }

  private CompletableFuture<?> writeChunk(BlobFiles.Writer writer, ByteBuf frames) {
    chunkFailures.clear();
    return context
        .submitTask(executor, () -> writeDurably(writer, frames))
        .whenComplete(
            (ignored, failure) -> {
              copiedBytes += frames.readableBytes();
              frames.release();
              if (failure == null) {
                copyChunk(writer);
              } else {
                closeWriter(writer, failure);
              }
            });
  }

  /** One fsync for each chunk keeps a large flush from delaying the fsyncs of appends. */
  private static void writeDurably(BlobFiles.Writer writer, ByteBuf frames) throws IOException {
    writer.appendBuffers(List.of(frames.nioBuffer()));
    writer.syncData();
  }

  private void closeWriter(BlobFiles.Writer writer, @Nullable Throwable copyFailure) {
    context
        .submitTask(executor, writer::close)
        .whenComplete(
            (ignored, closeFailure) -> {
              Throwable failure = copyFailure != null ? copyFailure : closeFailure;
              if (failure == null) {
                result.complete(null);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }
}
