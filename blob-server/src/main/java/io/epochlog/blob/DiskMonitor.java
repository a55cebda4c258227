package io.epochlog.blob;

import io.epochlog.blob.disk.DiskFullException;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits writes against the free space and the capacity, and remembers write failures. */
final class DiskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

  private static final long IDLE_NANOS = Duration.ofSeconds(3).toNanos();

  /** With three blob nodes, no checkpoint completes while one of them reports an error. */
  private static final int FIRST_ERROR_DIVISOR = 10;

  /** A failure within this many error durations of the previous one is a repeated one. */
  private static final int REPETITION_DURATION_COUNT = 6;

  private final BlobContext context;
  private final TaskExecutor executor;

  /** The file system's free space at the last poll, less what has been admitted since. */
  private long fileSystemFreeBytes;

  /** The part of the file system that runs take. It counts as free, because they give way. */
  private long runBytes;

  /** Admitted bytes that the inventory does not count yet. */
  private long reservedBytes;

  /** The size of the refused append while it counts for {@link #isFull}, and otherwise 0. */
  private long refusedBytes;

  private long refusedAtNanos;

  /** When each running write started, oldest first. */
  private final Queue<Long> writeStartNanos = new ArrayDeque<>();

  private long lastWriteNanos;
  private long lastWriteEndNanos;
  private String writeError = "";
  private long writeErrorAtNanos;
  private long writeErrorDurationNanos;

  DiskMonitor(BlobContext context, TaskExecutor executor) throws IOException {
    this.context = context;
    this.executor = executor;
    this.fileSystemFreeBytes = context.disk().getFreeBytes();
  }

  void schedulePoll() {
    context.loop().schedule(context.options().maintenance().heartbeatInterval(), this::pollSpace);
  }

  /** Returns how many more bytes the node may store. */
  long getFreeBytes() {
    BlobServerOptions options = context.options();
    long belowCapacity =
        options.capacityBytes() - context.inventory().getUsedBytes() - reservedBytes;
    return Math.max(
        0, Math.min(belowCapacity, fileSystemFreeBytes + runBytes - options.reserveBytes()));
  }

  /** Records the size of the runs that the node has found at its start. */
  void setRunBytes(long byteCount) {
    runBytes = byteCount;
  }

  /** Records that the files of runs have grown or shrunk. */
  void addRunBytes(long deltaBytes) {
    runBytes += deltaBytes;
    fileSystemFreeBytes -= deltaBytes;
  }

  /** Admits a write, and returns false if it does not fit. */
  boolean tryReserveBytes(long byteCount) {
    if (byteCount > getFreeBytes()) {
      return false;
    }
    reservedBytes += byteCount;
    fileSystemFreeBytes -= byteCount;
    return true;
  }

  /** Ends a reservation, whether or not its bytes were stored. */
  void releaseBytes(long byteCount) {
    reservedBytes -= byteCount;
  }

  /** Records the start of a write, and returns the argument for {@link #finishWrite}. */
  long startWrite() {
    long nowNanos = context.loop().getNanoTime();
    writeStartNanos.add(nowNanos);
    return nowNanos;
  }

  /** Records the end of a write and its fsync. */
  void finishWrite(long startNanos) {
    writeStartNanos.remove(startNanos);
    lastWriteEndNanos = context.loop().getNanoTime();
    lastWriteNanos = lastWriteEndNanos - startNanos;
  }

  /** Returns the longer of the last write and the oldest running one, or 0 for an idle disk. */
  long measureDiskNanos() {
    long nowNanos = context.loop().getNanoTime();
    return Math.max(
        nowNanos - lastWriteEndNanos < IDLE_NANOS ? lastWriteNanos : 0,
        writeStartNanos.isEmpty() ? 0 : nowNanos - writeStartNanos.element());
  }

  long getLastWriteNanos() {
    return lastWriteNanos;
  }

  /** Records an append that did not fit, and returns the error for its sender. */
  RpcException recordRefusal(BlobId id, long byteCount) {
    refusedBytes = byteCount;
    refusedAtNanos = context.loop().getNanoTime();
    return new RpcException(
        ErrorCode.DISK_FULL,
        "blob %s: disk full: %d bytes needed, %d free; add capacity or let sinks catch up"
            .formatted(id, byteCount, getFreeBytes()));
  }

  /** Records a failed write or fsync, and returns the error for its sender. */
  RpcException recordFailure(BlobId id, long byteCount, Throwable failure) {
    LOG.error("blob {}: write failed: {}", id, failure.toString());
    if (failure instanceof DiskFullException) {
      fileSystemFreeBytes = 0;
      return recordRefusal(id, byteCount);
    }
    updateErrorDuration();
    writeError = "blob " + id + ": write or fsync failed: " + failure;
    writeErrorAtNanos = context.loop().getNanoTime();
    return new RpcException(ErrorCode.INTERNAL, writeError);
  }

  /**
   * Returns whether the last refused append would still not fit. While any space is free, the
   * refusal expires after {@code errorDuration}, because smaller appends and copies may fit.
   */
  boolean isFull() {
    long freeBytes = getFreeBytes();
    long ageNanos = context.loop().getNanoTime() - refusedAtNanos;
    return refusedBytes > freeBytes
        && (freeBytes == 0 || ageNanos < context.options().appends().errorDuration().toNanos());
  }

  /** Returns why the disk should get no new blobs, or an empty string. */
  String describeError() {
    if (isFull()) {
      return "disk full: " + getFreeBytes() + " bytes free";
    }
    refusedBytes = 0;
    long ageNanos = context.loop().getNanoTime() - writeErrorAtNanos;
    return ageNanos < writeErrorDurationNanos ? writeError : "";
  }

  /** Failures while an error is reported belong to the same incident. */
  private void updateErrorDuration() {
    long fullNanos = context.options().appends().errorDuration().toNanos();
    long ageNanos = context.loop().getNanoTime() - writeErrorAtNanos;
    if (writeError.isEmpty() || ageNanos >= REPETITION_DURATION_COUNT * fullNanos) {
      writeErrorDurationNanos = fullNanos / FIRST_ERROR_DIVISOR;
    } else if (ageNanos >= writeErrorDurationNanos) {
      writeErrorDurationNanos = fullNanos;
    }
  }

  private void pollSpace() {
    executor
        .submit(context.loop(), context.disk()::getFreeBytes)
        .whenComplete(
            (freeBytes, failure) -> {
              fileSystemFreeBytes = failure == null ? freeBytes - reservedBytes : 0;
              schedulePoll();
            });
  }
}
