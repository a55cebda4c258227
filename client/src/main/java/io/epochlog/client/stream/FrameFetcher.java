package io.epochlog.client.stream;

import io.epochlog.client.blob.FrameRange;
import io.epochlog.core.id.LogId;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Stage;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads frames for one stream, as {@link ReadAdmission} allows. A read is retried until it
 * succeeds, with new locations from the coordinator. Confined to the reader loop.
 */
final class FrameFetcher {
  private static final int MAX_ACTIVE_READS = 64;

  private final ReaderContext context;
  private final SinkTaskClient log;
  private final LogId logId;
  private final ReadAdmission admission;
  private final ArrayDeque<Read> queuedReads = new ArrayDeque<>();
  private final List<Read> activeReads = new ArrayList<>();

  private long lastReadNanos;
  private boolean closed;

  FrameFetcher(SinkTaskClient log, ReadAdmission admission) {
    this.context = log.getContext();
    this.log = log;
    this.logId = log.getLogId();
    this.admission = admission;
    this.lastReadNanos = context.loop().getNanoTime();
  }

  /**
   * Returns the verified ranges, which hold data of {@code firstEpoch} to {@code lastEpoch}. The
   * caller releases the buffer. The future never fails, and never completes after {@link #close}.
   *
   * @param isShared tells whether other sink tasks may need the range at an index
   */
  CompletableFuture<ByteBuf> readFrames(
      StoredBlob blob,
      List<FrameRange> ranges,
      IntPredicate isShared,
      long firstEpoch,
      long lastEpoch) {
    Read read = new Read(blob, ranges, isShared, firstEpoch, lastEpoch);
    queuedReads.add(read);
    startQueuedReads();
    return read.result;
  }

  /** Returns the time of the last grant or successful read. */
  long getLastProgressNanos() {
    return lastReadNanos + Math.max(0, admission.getLastGrantNanos() - lastReadNanos);
  }

  /** Returns the failure of the oldest epoch among reads that have kept failing, if any. */
  @Nullable SinkTaskFailure getFailure() {
    return activeReads.stream()
        .filter(read -> read.persistentFailure != null)
        .min(Comparator.comparingLong(read -> read.firstEpoch))
        .map(read -> read.persistentFailure)
        .orElse(null);
  }

  boolean isIdle() {
    return activeReads.isEmpty();
  }

  void close() {
    closed = true;
    queuedReads.clear();
  }

  private void startQueuedReads() {
    while (!closed && !queuedReads.isEmpty() && activeReads.size() < MAX_ACTIVE_READS) {
      Read read = queuedReads.remove();
      activeReads.add(read);
      read.startAttempt();
    }
  }

  private final class Read {
    private final StoredBlob blob;
    private final List<FrameRange> ranges;
    private final IntPredicate isShared;
    private final long firstEpoch;
    private final long lastEpoch;
    private final CompletableFuture<ByteBuf> result = new CompletableFuture<>();
    private final Backoff backoff = context.createBackoff();
    private boolean hasFailed;
    private long stageStartNanos = context.loop().getNanoTime();
    private long firstFailureNanos;
    private @Nullable SinkTaskFailure persistentFailure;

    Read(
        StoredBlob blob,
        List<FrameRange> ranges,
        IntPredicate isShared,
        long firstEpoch,
        long lastEpoch) {
      this.blob = blob;
      this.ranges = ranges;
      this.isShared = isShared;
      this.firstEpoch = firstEpoch;
      this.lastEpoch = lastEpoch;
    }

    void startAttempt() {
      admission.admitRead(
          new ReadAdmission.Read(this::countMissingBytes, firstEpoch, this::sendRead));
    }

    private long countMissingBytes(ReadPriority priority) {
      return context.sharedFrames().countMissingBytes(getSource(priority), ranges);
    }

    private SharedFrames.Source getSource(ReadPriority priority) {
      return new SharedFrames.Source(logId, blob.getId(), priority);
    }

    private CompletableFuture<?> sendRead(ReadPriority priority) {
      if (!hasFailed) {
        log.getStages().recordStage(Stage.STAGE_READ_ADMISSION, stageStartNanos);
        stageStartNanos = context.loop().getNanoTime();
      }
      Function<List<FrameRange>, CompletableFuture<ByteBuf>> reader =
          missing ->
              context.blobClient().readFrames(blob.getId(), blob.getReplicas(), missing, priority);
      Supplier<CompletableFuture<ByteBuf>> directRead =
          () -> context.sharedFrames().readFrames(getSource(priority), ranges, isShared, reader);
      Optional<CompletableFuture<ByteBuf>> cachedRead =
          priority == ReadPriority.TAIL
              ? context.tailCache().readFrames(blob, ranges)
              : Optional.empty();
      return cachedRead
          .map(read -> read.exceptionallyCompose(ignored -> directRead.get()))
          .orElseGet(directRead)
          .whenComplete(
              context.guardCallback(
                  (frames, failure) -> {
                    if (failure != null) {
                      handleFailure(RpcException.convertFailure(failure));
                    } else if (closed) {
                      frames.release();
                    } else {
                      lastReadNanos = context.loop().getNanoTime();
                      log.getStages().recordStage(Stage.STAGE_LOG_READ, stageStartNanos);
                      activeReads.remove(this);
                      startQueuedReads();
                      result.complete(frames);
                    }
                  }));
    }

    private void handleFailure(RpcException failure) {
      long nowNanos = context.loop().getNanoTime();
      if (!hasFailed) {
        hasFailed = true;
        firstFailureNanos = nowNanos;
      }
      if (nowNanos - firstFailureNanos >= context.options().errorDelay().toNanos()) {
        persistentFailure = describeFailure(failure);
      }
      Runnable retry =
          failure.getCode() == ErrorCode.OVERLOADED ? this::startAttempt : this::updateLocations;
      backoff.scheduleRetry(context.loop(), retry);
    }

    private SinkTaskFailure describeFailure(RpcException failure) {
      String message =
          "waiting for a replica with "
              + SinkTaskFailure.describeEpochs(firstEpoch, lastEpoch)
              + ": "
              + failure.getMessage();
      return switch (failure.getCode()) {
        case OVERLOADED, UNAVAILABLE, TIMEOUT -> SinkTaskFailure.createRetrying(message);
        default -> SinkTaskFailure.createStopped(message);
      };
    }

    private void updateLocations() {
      if (closed) {
        return;
      }
      log.pollLog(firstEpoch - 1)
          .whenComplete(
              context.guardCallback(
                  (response, failure) -> {
                    if (failure == null) {
                      blob.updateReplicas(response);
                    }
                    startAttempt();
                  }));
    }
  }
}
