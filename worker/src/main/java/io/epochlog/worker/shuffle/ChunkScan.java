package io.epochlog.worker.shuffle;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.stream.DecodeStep;
import io.epochlog.client.stream.EpochStream;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StepLimits;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.ShuffleCursor;
import io.epochlog.rpc.proto.Stage;
import io.epochlog.worker.shuffle.ChunkBuilder.Chunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a producer's vnodes, with a window of its last chunks. It reads ahead until the
 * window is full, and drops no chunk that one of its owners still needs. An owner that sends no
 * request for the time of a lease no longer counts. Confined to the reader loop.
 */
final class ChunkScan {
  static final Duration LEASE = Duration.ofSeconds(3);

  /** The time within which the owners of a new plan send their first requests. */
  private static final long START_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long MAX_CHUNK_BYTES = 8 << 20;

  /** Whole vnodes of an epoch are read together, so that single rows are ordered by vnode. */
  private static final long SINGLE_ROWS_PER_SLICE = 16_384;

  /** Chunks that every owner has fetched stay for one that restarts or replays. */
  private static final int MAX_FETCHED_CHUNK_COUNT = 32;

  private record Lease(long chunkNumber, long renewalNanos) {}

  private final ShuffleContext context;
  private final GuardedLoop loop;
  private final boolean singleRows;
  private final Runnable onChange;
  private final EpochStream stream;
  private final ChunkBuilder builder;
  private final long startNanos;
  private final List<Chunk> chunks = new ArrayList<>();
  private final Map<Integer, Lease> leasesByOwner = new HashMap<>();
  private ShuffleCursor end;
  private long firstChunkNumber;
  private long allocatedBytes;
  private int ownerCount;
  private boolean hasServed;
  private boolean isStepRunning;
  private boolean closed;
  private @Nullable SinkTaskFailure failure;
  private long failureNanos;

  /** {@code onChange} runs when {@link #advanceState} may have work, or a chunk has ended. */
  ChunkScan(ShuffleContext context, FetchChunksRequest request, Runnable onChange) {
    this.context = context;
    this.onChange = onChange;
    loop = context.reader().loop();
    singleRows = request.getSingleRows();
    end = request.getStart();
    startNanos = loop.getNanoTime();
    builder = new ChunkBuilder(context, request);
    context.reader().memory().addSinkTask(context.log().getSinkId());
    stream =
        new EpochStream(
            context.log(),
            context.query().getInputColumns(),
            StreamRange.startAt(end.getPoints(), Long.MAX_VALUE),
            onChange);
  }

  boolean hasSingleRows() {
    return singleRows;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the last whole epoch that the scan has passed. */
  long getEpoch() {
    return ShuffleCursors.getEpoch(end.getPoints());
  }

  /** Returns whether an owner has got a chunk or an error, so that the scan was not in vain. */
  boolean hasServed() {
    return hasServed || failure != null;
  }

  boolean isAtHead() {
    return !context.log().isHistorical(getEpoch() + 1) && stream.getNextRowCount() == 0;
  }

  /** Returns why no chunk follows the window now, if that is an error. */
  @Nullable SinkTaskFailure findFailure() {
    return failure != null ? failure : stream.getReadFailure();
  }

  /** Returns whether no owner uses the scan, or it has failed and a new one should try again. */
  boolean isExpired() {
    long nowNanos = loop.getNanoTime();
    leasesByOwner.values().removeIf(lease -> nowNanos - lease.renewalNanos() > LEASE.toNanos());
    return leasesByOwner.isEmpty()
        || (failure != null && nowNanos - failureNanos > LEASE.toNanos());
  }

  /** Returns the index in the window at which the chunks after {@code cursor} start, or -1. */
  int findChunkIndex(ShuffleCursor cursor) {
    long epoch = ShuffleCursors.getEpoch(cursor.getPoints());
    List<Long> sequences = ShuffleCursors.getNextSequences(cursor);
    int index = chunks.size();
    while (index > 0 && chunks.get(index - 1).epoch() > epoch) {
      index--;
    }
    for (; index <= chunks.size(); index++) {
      ShuffleCursor start = index < chunks.size() ? chunks.get(index).start() : end;
      // Equal sequences have only empty epochs between them.
      if (start.getNextSequencesCount() == cursor.getNextSequencesCount()
          && ShuffleCursors.getNextSequences(start).equals(sequences)) {
        return index;
      }
      if (ShuffleCursors.getEpoch(start.getPoints()) > epoch
          && cursor.getNextSequencesCount() == 0) {
        break;
      }
    }
    return -1;
  }

  /**
   * Renews the lease of the request's owner, and returns the chunks from {@code index} of the
   * window. With the index -1, the owner waits for the scan to reach its cursor.
   */
  List<Chunk> fetchChunks(FetchChunksRequest request, int index) {
    ownerCount = request.getOwnerCount();
    leasesByOwner.put(
        request.getOwnerId(),
        new Lease(index < 0 ? Long.MAX_VALUE : firstChunkNumber + index, loop.getNanoTime()));
    hasServed |= index >= 0 && index < chunks.size();
    return index < 0 ? List.of() : List.copyOf(chunks.subList(index, chunks.size()));
  }

  /** Follows an owner's move to another scan. */
  void removeOwner(int ownerId) {
    leasesByOwner.remove(ownerId);
  }

  /** Starts the next step, if the window has less than {@code limitBytes}. */
  void advanceState(long limitBytes) {
    if (closed || failure != null) {
      return;
    }
    dropChunks(limitBytes);
    if (isStepRunning || allocatedBytes >= limitBytes) {
      stream.fetchAhead();
      return;
    }
    if (stream.skipEmptyEpochs()) {
      collectChunks();
      loop.execute(onChange);
    }
    SinkTaskFailure scanFailure = stream.getScanFailure();
    if (scanFailure != null) {
      recordFailure(scanFailure);
      return;
    }
    // No step takes the rows of a second epoch, so that the end of each is known.
    long rowCount = stream.isAtBoundary() ? stream.getNextRowCount() : 0;
    DecodeStep step =
        stream.takeStep(
            new StepLimits(
                singleRows ? Math.min(rowCount, SINGLE_ROWS_PER_SLICE) : rowCount,
                /* startsBatch= */ true,
                Long.MAX_VALUE));
    if (step != null) {
      runStep(step, Math.min(MAX_CHUNK_BYTES, limitBytes / 2));
    }
  }

  void closeScan() {
    closed = true;
    stream.stopReading();
    if (!isStepRunning) {
      releaseMemory();
    }
  }

  private void runStep(DecodeStep step, long maxChunkBytes) {
    isStepRunning = true;
    CompletableFuture.runAsync(
            () ->
                context
                    .log()
                    .getStages()
                    .runStage(Stage.STAGE_COMBINE, () -> decodeRows(step, maxChunkBytes)),
            context.executor())
        .whenComplete((_, stepFailure) -> loop.execute(() -> finishStep(step, stepFailure)));
  }

  private void decodeRows(DecodeStep step, long maxChunkBytes) {
    try {
      step.decodeRows(rows -> builder.addRows(rows, maxChunkBytes));
    } catch (SinkException rejection) {
      throw SinkTaskFailure.createStopped(
          "the sink rejected epoch %d: %s".formatted(step.getFirstEpoch(), rejection.getMessage()));
    }
  }

  private void finishStep(DecodeStep step, @Nullable Throwable stepFailure) {
    isStepRunning = false;
    if (closed) {
      releaseMemory();
      return;
    }
    if (stepFailure == null) {
      stream.finishStep(step);
      collectChunks();
    } else {
      recordFailure(SinkTaskFailure.convertFailure(stepFailure));
    }
    onChange.run();
  }

  private void collectChunks() {
    if (stream.isAtBoundary()) {
      builder.endEpochs(stream.getPosition());
    }
    for (Chunk chunk : builder.takeChunks()) {
      chunks.add(chunk);
      allocatedBytes += chunk.getAllocatedBytes();
      end = chunk.end();
    }
  }

  private void dropChunks(long limitBytes) {
    if (!singleRows
        && leasesByOwner.size() < ownerCount
        && loop.getNanoTime() - startNanos < START_NANOS) {
      return;
    }
    long neededNumber =
        leasesByOwner.values().stream().mapToLong(Lease::chunkNumber).min().orElse(Long.MAX_VALUE);
    long endNumber = Math.min(neededNumber, firstChunkNumber + chunks.size());
    while (firstChunkNumber < endNumber
        && (allocatedBytes >= limitBytes
            || endNumber - firstChunkNumber > MAX_FETCHED_CHUNK_COUNT)) {
      allocatedBytes -= chunks.removeFirst().getAllocatedBytes();
      firstChunkNumber++;
    }
  }

  private void recordFailure(SinkTaskFailure cause) {
    failure = cause;
    failureNanos = loop.getNanoTime();
    stream.stopReading();
  }

  private void releaseMemory() {
    stream.releaseMemory(Runnable::run);
    context.reader().memory().releaseShares();
    context.reader().memory().removeLease(context.log().getSinkId());
  }
}
