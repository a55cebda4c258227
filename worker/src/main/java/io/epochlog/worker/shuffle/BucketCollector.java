package io.epochlog.worker.shuffle;

import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.ShuffleChunk;
import io.epochlog.rpc.proto.ShuffleProducer;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.run.RunCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges the chunks for one owner's buckets into consecutive {@link BucketBatch}es, whether or not
 * the sink is up, until its memory is full. Confined to the reader loop.
 */
public final class BucketCollector {
  /**
   * Where a collector starts.
   *
   * @param points cover all vnodes
   * @param storedSequences for each of the owner's buckets, at or after {@code points}. A bucket
   *     gets only the later changes.
   * @param replayEndSequence the buckets below it get single rows up to there
   * @param needsEveryRow whether the later rows are not combined either
   */
  public record Start(
      TruncationPoints points,
      long[] storedSequences,
      long replayEndSequence,
      boolean needsEveryRow) {}

  /** Chunks, and the buckets that lack their epoch. */
  private record Part(List<ShuffleChunk> chunks, BitSet buckets) {}

  private static final long MAX_STEP_BYTES = 8 << 20;

  /** A table numbers its groups with 24 bits. */
  private static final long MAX_CHANGE_COUNT = 1 << 23;

  private final ShuffleContext context;
  private final GuardedLoop loop;
  private final Start start;
  private final VnodeRange buckets;
  private final Runnable onChange;
  private final ChunkSequencer sequencer;
  private final RunCodec codec;
  private List<ShuffleProducer> producers;
  private BitSet requestedBuckets = new BitSet();
  private boolean isReplaying;
  private @Nullable BucketBatch open;
  private long openBytes;
  private long openChangeCount;

  /** Whether the open batch continues an epoch, with which its transaction then ends. */
  private boolean isContinuation;

  private long lastChunkNanos;
  private boolean isStepRunning;
  private boolean closed;
  private @Nullable SinkTaskFailure failure;

  /** {@code onChange} must call {@link #advanceState}, after {@link #takeBatch} if it takes one. */
  public BucketCollector(
      ShuffleContext context, Start start, List<ShuffleProducer> producers, Runnable onChange) {
    this.context = context;
    this.start = start;
    this.producers = producers;
    this.onChange = onChange;
    loop = context.reader().loop();
    buckets = VnodeRanges.fromMessage(context.assignment().getTruncation().getVnodes());
    sequencer = new ChunkSequencer(context, start.points(), onChange);
    codec = context.createCodec();
    lastChunkNanos = loop.getNanoTime();
    startFetching();
  }

  public Start getStart() {
    return start;
  }

  public long getAllocatedBytes() {
    return openBytes;
  }

  private long getSequence() {
    return sequencer.getSequenceSum();
  }

  public long getLastChunkNanos() {
    return lastChunkNanos;
  }

  /** Returns the age of the changes that no batch has taken. */
  public Duration getOpenAge() {
    return Duration.ofNanos(open == null ? 0 : loop.getNanoTime() - open.getStartNanos());
  }

  /** Returns whether no producer is reading old epochs for this owner. */
  public boolean isAtHead() {
    return sequencer.isAtHead();
  }

  /** Returns why a producer sends no chunks, if that is an error. */
  public @Nullable SinkTaskFailure findReadFailure() {
    return sequencer.findFailure();
  }

  /** Returns the workers whose producers repeated requests have not reached. */
  public List<String> listUnreachableNodeIds() {
    return sequencer.listUnreachableNodeIds();
  }

  /** Returns why this collector must be replaced, if it must. */
  public @Nullable SinkTaskFailure getFailure() {
    return failure;
  }

  /** Continues with the producers of a new plan. */
  public void setProducers(List<ShuffleProducer> next) {
    producers = next;
    startFetching();
  }

  /** Returns whether nothing more is collected until the batch is taken. */
  public boolean isFull(long maxRowCount, long takenBytes) {
    if (open == null) {
      return false;
    }
    long memoryBytes = context.memoryLimit().getAsLong();
    return openBytes >= Math.min(memoryBytes / 2, 2 * memoryBytes / 3 - takenBytes)
        || openChangeCount >= (open.hasSingleRows() ? maxRowCount : MAX_CHANGE_COUNT)
        || open.hasSingleRows() != needsSingleRows()
        || (isContinuation && !sequencer.isInsideEpoch());
  }

  /**
   * Returns the changes since the previous batch, if any can be taken now. They end inside an epoch
   * only if the collector is full.
   */
  public @Nullable BucketBatch takeBatch(long maxRowCount) {
    BucketBatch batch = open;
    if (batch == null
        || isStepRunning
        || failure != null
        || (sequencer.isInsideEpoch() && !isFull(maxRowCount, 0))) {
      return null;
    }
    isContinuation = sequencer.isInsideEpoch();
    if (isContinuation) {
      batch.sealBatch(null, getSequence() + 1);
    } else {
      batch.sealBatch(sequencer.getPoints(), getSequence());
    }
    open = null;
    openBytes = 0;
    openChangeCount = 0;
    return batch;
  }

  /**
   * Merges the next chunks, unless a merge is running or the collector is full.
   *
   * @param maxRowCount the most single rows of a batch
   * @param taken the batch that the caller still holds
   */
  public void advanceState(long maxRowCount, @Nullable BucketBatch taken) {
    if (closed
        || isStepRunning
        || failure != null
        || isFull(maxRowCount, taken == null ? 0 : taken.getAllocatedBytes())) {
      return;
    }
    List<Part> parts = takeParts();
    BitSet requested = requestedBuckets;
    boolean singleRows = isReplaying || start.needsEveryRow();
    if (isReplaying && getSequence() >= start.replayEndSequence()) {
      startFetching();
    }
    sequencer.fetchAhead();
    if (parts.isEmpty() || failure != null) {
      return;
    }
    BucketBatch batch = open == null ? new BucketBatch(context, singleRows) : open;
    open = batch;
    isStepRunning = true;
    lastChunkNanos = loop.getNanoTime();
    CompletableFuture.runAsync(
            () -> {
              for (Part part : parts) {
                boolean hasOtherBuckets = !part.buckets().equals(requested);
                part.chunks()
                    .forEach(
                        chunk -> batch.addChunk(chunk, part.buckets(), hasOtherBuckets, codec));
              }
            },
            context.executor())
        .whenComplete((_, cause) -> loop.execute(() -> finishStep(batch, cause)));
  }

  /** Stops the requests. */
  public void closeCollector() {
    closed = true;
    sequencer.stopFetching();
  }

  private boolean needsSingleRows() {
    return start.needsEveryRow() || getSequence() < start.replayEndSequence();
  }

  private void startFetching() {
    isReplaying = getSequence() < start.replayEndSequence();
    requestedBuckets = selectBuckets(isReplaying ? start.replayEndSequence() - 1 : Long.MAX_VALUE);
    sequencer.startFetching(producers, requestedBuckets, needsSingleRows());
  }

  private BitSet selectBuckets(long maxSequence) {
    BitSet selected = new BitSet();
    for (int index = 0; index < buckets.getSize(); index++) {
      selected.set(buckets.start() + index, start.storedSequences()[index] <= maxSequence);
    }
    return selected;
  }

  /**
   * A step of single rows, or of the rest of an epoch, ends with that, so a batch can end there.
   */
  private List<Part> takeParts() {
    List<Part> parts = new ArrayList<>();
    long remainingBytes = Math.min(MAX_STEP_BYTES, context.memoryLimit().getAsLong() / 4);
    long maxStepBytes = remainingBytes;
    boolean isLast = needsSingleRows() || sequencer.isInsideEpoch();
    do {
      long sequence = getSequence();
      List<ShuffleChunk> chunks = sequencer.takeChunks(maxStepBytes, needsSingleRows());
      if (chunks == null) {
        break;
      }
      parts.add(new Part(chunks, selectBuckets(sequence)));
      remainingBytes -= chunks.stream().mapToLong(ShuffleChunk::getMemoryBytes).sum();
      checkStoredSequences(sequence);
    } while (!isLast && !sequencer.isInsideEpoch() && remainingBytes > maxStepBytes / 2);
    return parts;
  }

  /** A bucket holds whole epochs of this log, so its sequence cannot lie inside one. */
  private void checkStoredSequences(long epochStart) {
    Arrays.stream(start.storedSequences())
        .filter(sequence -> sequence > epochStart && sequence < getSequence())
        .findFirst()
        .ifPresent(
            sequence -> {
              failure =
                  SinkTaskFailure.createStopped(
                      ("the sink's progress contradicts the log: a bucket is at row %d, but epoch"
                              + " %d has the rows from %d to %d; restore the sink's rows and progress"
                              + " from one backup")
                          .formatted(
                              sequence,
                              ShuffleCursors.getEpoch(sequencer.getPoints()),
                              epochStart,
                              getSequence()));
              loop.execute(onChange);
            });
  }

  private void finishStep(BucketBatch batch, @Nullable Throwable cause) {
    isStepRunning = false;
    if (!closed) {
      failure = cause == null ? null : SinkTaskFailure.convertFailure(cause);
      openBytes = batch.getAllocatedBytes();
      openChangeCount = batch.countChanges();
      onChange.run();
    }
  }
}
