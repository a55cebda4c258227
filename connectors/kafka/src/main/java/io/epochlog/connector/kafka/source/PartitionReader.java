package io.epochlog.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.format.DecoderUnavailableException;
import io.epochlog.connector.kafka.format.RecordFormat;
import io.epochlog.connector.kafka.source.deadletter.PendingDeadLetters;
import io.epochlog.connector.kafka.source.fetch.ChunkQueue;
import io.epochlog.connector.kafka.source.fetch.Fetcher;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.RowBatch;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns one partition's fetched records into rows, and keeps the position that follows them. */
final class PartitionReader {
  /** Without a correction a rejected record can only disappear, by compaction, which is rare. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long CORRECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RESUME_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final SplitError STAGE_END =
      new SplitError(
          "keys may move between partitions in the next records, so the sinks must catch up first; run job update, which continues behind an order barrier",
          /* inputRejected= */ true);

  /** Bounds the time of a poll among records that yield no row. */
  private static final int MAX_RECORDS_PER_POLL = 1 << 14;

  private final KafkaOptions options;
  private final Split split;
  private final int partition;
  private final Fetcher fetcher;
  private final String splitId;
  private final RecordHandler handler;
  private final PendingDeadLetters letters;
  private final PartitionHistory history;
  private final KeyMoveWatch watch;
  private final PlacementCheck placement;

  /** Null unless the partition's first change event needs the columns of the topic's snapshot. */
  private @Nullable SnapshotSample snapshotSample;

  private @Nullable CompletableFuture<BitSet> snapshotColumns;

  /** Null if no sink needs it. */
  private final @Nullable RecordKeySample keySample;

  private final long endOffset;

  /** The end offset, or the end of the stage if that comes first. */
  private final long limitOffset;

  private PartitionPosition position;

  /** Null after a change. */
  private @Nullable ByteString encodedOffset;

  private @Nullable SplitError decoderError;
  private @Nullable ChunkQueue queue;
  private boolean isWaitingForWatch;
  private int recordIndex;
  private @Nullable SplitError rejection;
  private long rejectionNanos;
  private long rejectedOffset;
  private long resumeNanos = System.nanoTime();

  PartitionReader(
      TopicGuard guard,
      Split split,
      String splitId,
      Fetcher fetcher,
      RecordHandler handler,
      PendingDeadLetters letters,
      KeyMoveWatch watch,
      TriggeredWatch triggeredWatch,
      SnapshotSample snapshotSample,
      @Nullable RecordKeySample keySample) {
    options = guard.options();
    this.split = split;
    this.splitId = splitId;
    partition = Integer.parseInt(split.id());
    this.fetcher = fetcher;
    this.handler = handler;
    this.letters = letters;
    this.watch = watch;
    this.keySample = keySample;
    history = new PartitionHistory(split.offset());
    for (long column : options.stage().largeColumns()) {
      history.getFields().getLargeColumns().set((int) column);
    }
    if (keySample != null && history.hasCoarseKey()) {
      keySample.markCoarseKey();
    }
    handler.setFieldHistory(partition, history.getFields());
    endOffset = guard.getEndOffset(partition);
    encodedOffset = split.offset();
    position = options.getPosition(split);
    limitOffset = Math.min(endOffset, options.stage().getEndOffset(partition));
    placement =
        new PlacementCheck(
            guard,
            partition,
            position.offset(),
            history,
            () -> encodedOffset = null,
            triggeredWatch);
    long startOffset = options.getStartPosition(partition).offset();
    // The snapshot's columns were checked in the old partitions before a new one is added.
    boolean needsSample =
        options.format().hasChangeEvents()
            && position.offset() == startOffset
            && partition < options.startOffsets().size()
            && (options.startOffsets().size() > 1 || startOffset > 0);
    this.snapshotSample = needsSample ? snapshotSample : null;
  }

  String getSplitId() {
    return splitId;
  }

  ByteString getOffset() {
    if (keySample != null && keySample.hasCoarseKey() && !history.hasCoarseKey()) {
      history.markCoarseKey();
      encodedOffset = null;
    }
    if (encodedOffset == null) {
      encodedOffset = history.addPrefix(letters.encodeOffset(position));
    }
    return encodedOffset;
  }

  boolean isFinished() {
    return position.offset() >= endOffset && letters.isEmpty() && !lacksKeys();
  }

  @Nullable SplitError getError() {
    SplitError delay =
        decoderError != null ? decoderError : letters.getError(position.offset() >= endOffset);
    if (delay != null) {
      return delay;
    }
    if (lacksKeys()) {
      return new SplitError(
          RecordKeySample.describeGap(options, partition, getGapOffset()),
          /* inputRejected= */ true);
    }
    if (position.offset() >= limitOffset) {
      return position.offset() >= endOffset ? null : STAGE_END;
    }
    SplitError fetchError = queue == null ? null : queue.getError();
    if (fetchError == null && (isWaitingForWatch || placement.isStopped())) {
      return isWatched() && !placement.isStopped() ? watch.getError() : placement.getError();
    }
    return rejection == null || (fetchError != null && fetchError.inputRejected())
        ? fetchError
        : rejection;
  }

  /**
   * Appends rows until {@code output} reaches a limit, no fetched record is left, or chunks of
   * {@code maxInputBytes} are converted.
   *
   * @return the bytes of the chunks that were converted to their end
   */
  long readRows(
      RowBatch output,
      int rowCountLimit,
      long valueBytesLimit,
      long maxInputBytes,
      Runnable inputListener) {
    if (letters.removePublishedOffsets()) {
      encodedOffset = null;
    }
    finishWatch(inputListener);
    placement.pollWatch(inputListener);
    if (lacksKeys() || placement.isStopped()) {
      closeQueue();
      return 0;
    }
    if (queue == null
        && position.offset() < limitOffset
        && !letters.isFull()
        && System.nanoTime() - resumeNanos >= 0
        && (rejection == null || isRetryDue())) {
      queue = fetcher.openQueue(partition, position, inputListener);
      recordIndex = 0;
    }
    int recordCount = 0;
    long inputBytes = 0;
    while (queue != null && recordCount < MAX_RECORDS_PER_POLL && inputBytes < maxInputBytes) {
      RecordChunk chunk = queue.peekChunk();
      if (chunk == null
          || !admitChunk(chunk, inputListener)
          || !convertRecords(chunk, output, rowCountLimit, valueBytesLimit, inputListener)) {
        return inputBytes;
      }
      inputBytes += chunk.getMemoryBytes();
      recordCount += chunk.getRecordCount() + 1;
      fetcher.removeChunk(requireNonNull(queue));
      recordIndex = 0;
      PartitionPosition end = chunk.getEnd();
      moveTo(
          end.offset() <= limitOffset
              ? end
              : position.withOffset(limitOffset, end.leaderEpoch(), position.missingCount()));
    }
    if (queue != null) {
      inputListener.run();
    }
    return inputBytes;
  }

  void closeQueue() {
    if (queue != null) {
      fetcher.closeQueue(queue);
      queue = null;
      isWaitingForWatch = false;
    }
  }

  /** The end is saved, so that no later reader repeats the scan. */
  private void finishWatch(Runnable inputListener) {
    if (isWatched() && watch.isFinished()) {
      history.setWatchEndMillis(options.stage().watchEndMillis());
      encodedOffset = null;
    } else if (isWatched() && watch.isExpired() && position.offset() < limitOffset) {
      watch.requestScan(inputListener);
    }
  }

  /** Returns whether the chunk's records may become rows now. */
  private boolean admitChunk(RecordChunk chunk, Runnable inputListener) {
    isWaitingForWatch =
        isWatched() && !watch.isReleased(partition, Math.min(chunk.getEnd().offset(), limitOffset));
    if (isWaitingForWatch) {
      watch.requestScan(inputListener);
      return false;
    }
    isWaitingForWatch = !placement.admitChunk(chunk, limitOffset, isWatched(), inputListener);
    if (isWaitingForWatch || !addSnapshotColumns(chunk, inputListener)) {
      return false;
    }
    if (keySample != null && chunk.getNewGapOffset() < Math.min(limitOffset, getGapOffset())) {
      history.addGap(chunk.getNewGapOffset(), options.baseline().getLossCount());
      encodedOffset = null;
    }
    return !lacksKeys();
  }

  /** Returns false until a sample is complete. */
  private boolean addSnapshotColumns(RecordChunk chunk, Runnable inputListener) {
    if (snapshotSample == null || chunk.getRecordCount() == 0) {
      return true;
    }
    if (snapshotColumns == null) {
      snapshotColumns = snapshotSample.requestColumns();
      var _ = snapshotColumns.thenRun(inputListener);
    }
    if (!snapshotColumns.isDone()) {
      return false;
    }
    if (snapshotColumns.isCompletedExceptionally()) {
      decoderError =
          new SplitError(
              "%s: waits for the snapshot's columns: %s"
                  .formatted(
                      options.describePosition(partition, position.offset()),
                      snapshotColumns.exceptionNow().getMessage()),
              /* inputRejected= */ false);
      snapshotColumns = null;
      suspendFetches();
      return false;
    }
    decoderError = null;
    history.getFields().getSnapshotColumns().or(snapshotColumns.join());
    snapshotSample = null;
    return true;
  }

  private boolean isWatched() {
    return history.getWatchEndMillis() < options.stage().watchEndMillis();
  }

  /** A coarse record key may show only after the gap, in which case the partition stops then. */
  private boolean lacksKeys() {
    return keySample != null
        && keySample.hasCoarseKey()
        && getGapOffset() != PartitionHistory.NO_GAP;
  }

  private long getGapOffset() {
    return history.getGapOffset(options.baseline().getLossCount());
  }

  /** Returns whether the rest of the chunk lies at or beyond the limit, or there is none. */
  private boolean convertRecords(
      RecordChunk chunk,
      RowBatch output,
      int rowCountLimit,
      long valueBytesLimit,
      Runnable inputListener) {
    int firstIndex = recordIndex;
    decoderError = null;
    try {
      while (hasRecord(chunk)
          && output.getRowCount() < rowCountLimit
          && output.getValueBytes() < valueBytesLimit
          && convertRecord(chunk, output)) {
        recordIndex++;
      }
    } catch (DecoderUnavailableException e) {
      if (e.getMessage() != null) {
        decoderError =
            new SplitError(
                describeRecord(chunk) + ": " + e.getMessage(), /* inputRejected= */ false);
        suspendFetches();
      }
      e.runAtRetry(inputListener);
    }
    if (recordIndex > firstIndex) {
      moveTo(chunk.getPositionAfter(recordIndex));
    }
    return queue != null && !hasRecord(chunk);
  }

  /** Returns whether the reader passes the next record. */
  private boolean convertRecord(RecordChunk chunk, RowBatch output) {
    try {
      int rowCount = output.getRowCount();
      handler.appendRow(partition, chunk, recordIndex, output, split.vnodes());
      if (keySample != null && output.getRowCount() > rowCount) {
        keySample.addRecord(chunk, recordIndex, output, history.getKeySlots());
      }
      return true;
    } catch (InputException e) {
      rejectedOffset = chunk.getEntry(recordIndex).offset();
      boolean hasTopic = options.deadLetters().isEnabled();
      boolean needsOption = RecordFormat.needsOption(e);
      if (!hasTopic || needsOption || letters.isReused(rejectedOffset)) {
        String deadLetterAdvice =
            hasTopic
                ? " (an offset that a truncated log has reused cannot have a dead letter)"
                : ", or set dead_letter_topic";
        String choices =
            RecordCorrection.locateFiles(options, partition, rejectedOffset).describeChoices();
        rejection =
            new SplitError(
                "%s: %s; to continue, run epochlog job skip JOB %s:%d:%d%s, or %s"
                    .formatted(
                        describeRecord(chunk),
                        e.getMessage(),
                        options.topic(),
                        partition,
                        rejectedOffset,
                        needsOption ? "" : deadLetterAdvice,
                        choices),
                /* inputRejected= */ true);
        rejectionNanos = System.nanoTime();
        closeQueue();
        return false;
      }
      boolean isAdded = letters.tryAddOffset(rejectedOffset);
      if (!isAdded) {
        suspendFetches();
      }
      return isAdded;
    }
  }

  /**
   * The queue of a waiting partition would fill the buffer that it shares with other partitions.
   */
  private void suspendFetches() {
    resumeNanos = System.nanoTime() + RESUME_DELAY_NANOS;
    closeQueue();
  }

  private String describeRecord(RecordChunk chunk) {
    return options.describePosition(partition, chunk.getEntry(recordIndex).offset());
  }

  private boolean isRetryDue() {
    long elapsedNanos = System.nanoTime() - rejectionNanos;
    if (elapsedNanos < CORRECTION_DELAY_NANOS) {
      return false;
    }
    RecordCorrection correction = RecordCorrection.locateFiles(options, partition, rejectedOffset);
    return elapsedNanos > RETRY_DELAY_NANOS
        || correction.hasReplacement()
        || correction.isSkipped();
  }

  private boolean hasRecord(RecordChunk chunk) {
    return recordIndex < chunk.getRecordCount()
        && chunk.getEntry(recordIndex).offset() < limitOffset;
  }

  private void moveTo(PartitionPosition next) {
    if (next.offset() > rejectedOffset || next.offset() < position.offset()) {
      rejection = null;
    }
    position = next;
    encodedOffset = null;
    if (next.offset() >= limitOffset) {
      closeQueue();
    }
  }
}
