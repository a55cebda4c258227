package io.epochlog.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.format.DecoderUnavailableException;
import io.epochlog.connector.format.RecordFormat;
import io.epochlog.connector.format.SnapshotVersions;
import io.epochlog.connector.kafka.source.deadletter.PendingDeadLetters;
import io.epochlog.connector.kafka.source.fetch.ChunkQueue;
import io.epochlog.connector.kafka.source.fetch.Confirmation;
import io.epochlog.connector.kafka.source.fetch.Fetcher;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.gap.RecordKeyCheck;
import io.epochlog.connector.kafka.source.keyorder.FormerPlacement;
import io.epochlog.connector.kafka.source.keyorder.PlacementCheck;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OrderedPrefix;
import io.epochlog.connector.kafka.source.topic.PartitionHistory;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.PlacementClaim;
import io.epochlog.connector.kafka.source.topic.SkippedRecords;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.RowBatch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns one partition's fetched records into rows, and keeps the position that follows them. */
final class PartitionReader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionReader.class);

  /** Without a correction a rejected record can only disappear, by compaction, which is rare. */
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long CORRECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RESUME_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final SplitError STAGE_END =
      new SplitError(
          "an earlier release has not finished the update of partitions; run job update again",
          /* inputRejected= */ true);

  /** Bounds the time of a poll among records that yield no row. */
  private static final int MAX_RECORDS_PER_POLL = 1 << 14;

  /** Another partition may withdraw its proposal a few checkpoints later. */
  private static final int MAX_TIE_RETRY_COUNT = 5;

  private final KafkaOptions options;
  private final Split split;
  private final int partition;
  private final Fetcher fetcher;
  private final String splitId;
  private final RecordHandler handler;
  private final RunConverter runs;
  private final @Nullable ParallelConverter parallel;
  private final PendingDeadLetters letters;
  private final PartitionHistory history;
  private final TopicGuard guard;

  /** Null if no key can be in two partitions. */
  private final @Nullable PlacementCheck placement;

  /** Null unless an upsert passes gaps although its key comes from the value. */
  private final @Nullable RecordKeyCheck recordKeys;

  private final long endOffset;

  /** The end offset, or the end of the stage if that comes first. */
  private final long limitOffset;

  private PartitionPosition position;

  /** The claim at the last call of {@link #getOffset}. */
  private PlacementClaim encodedClaim;

  /** Null after a change. */
  private @Nullable ByteString encodedOffset;

  private @Nullable SplitError decoderError;
  private @Nullable OrderedPrefixTracker prefixTracker;
  private BooleanSupplier startCondition = () -> true;
  private @Nullable ChunkQueue queue;

  private int recordIndex;
  private boolean followsNewGap;
  private boolean blocked;
  private @Nullable SplitError rejection;
  private long rejectionNanos;
  private long rejectedOffset;
  private boolean isRejectionUnconfirmed;
  private int tieRetryCount;
  private long resumeNanos = System.nanoTime();

  PartitionReader(
      TopicGuard guard,
      Split split,
      String splitId,
      Fetcher fetcher,
      RecordHandler handler,
      PendingDeadLetters letters,
      LaterEventSearch laterEvents,
      @Nullable PlacementCheck placement,
      @Nullable RecordKeyCheck recordKeys) {
    options = guard.options();
    this.split = split;
    this.splitId = splitId;
    partition = Integer.parseInt(split.id());
    this.fetcher = fetcher;
    this.handler = handler;
    this.letters = letters;
    this.guard = guard;
    this.placement = placement;
    this.recordKeys = recordKeys;
    encodedClaim = PlacementClaim.getClaim(options, split);
    history = new PartitionHistory(split.offset());
    for (long column : options.state().largeColumns()) {
      history.getFields().getLargeColumns().set((int) column);
    }
    history.getFields().setLaterEvents(laterEvents);
    SnapshotVersions versions = history.getFields().getSnapshotVersions();
    versions.setHasMovedKeys(!options.hasSubmittedPartitions());
    versions.setMinVersions(
        options.state().minVersions(),
        new FormerPlacement(options.state().startOffsets().size(), options.getPartitionCount())
            ::precedesMove);
    versions.configureAdjustment(
        guard.requirements().contains(InputRequirement.HIGHEST_VERSION_PER_KEY),
        (options.format().allowsOtherKey() && options.getPartitionCount() > 1)
            || (options.topicCount() > 1 && !guard.hasTopicInKey()));
    handler.setFieldHistory(partition, history.getFields());
    endOffset = guard.getEndOffset(partition);
    encodedOffset = split.offset();
    position = options.state().getPosition(split);
    if (position.equals(options.state().getStartPosition(partition))) {
      // The offset may be that of a deleted topic.
      history.setOpenTransactions(List.of());
      history.setUnconfirmedOffset(PartitionHistory.ALL_CONFIRMED);
    }
    List<Long> stageEnds = options.state().stageEndOffsets();
    limitOffset =
        stageEnds.isEmpty()
            ? endOffset
            : Math.min(endOffset, TopicState.getOrZero(stageEnds, partition));
    runs = new RunConverter(handler.getConverter(), split, partition, limitOffset, placement);
    parallel = handler.createParallelConverter(partition, split.vnodes());
  }

  String getSplitId() {
    return splitId;
  }

  int getPartition() {
    return partition;
  }

  boolean hasReached(long offset) {
    return position.offset() >= offset;
  }

  /** Makes the partition wait for {@code condition}; see {@link FixedVnodeIncrease}. */
  void setStartCondition(BooleanSupplier condition) {
    startCondition = condition;
  }

  /** Makes this partition store the job's {@link OrderedPrefix}. */
  void setPrefixTracker(OrderedPrefixTracker tracker) {
    prefixTracker = tracker;
  }

  ByteString getOffset() {
    updateOpenTransactions();
    if (placement != null
        && (encodedOffset == null || !placement.getClaim().equals(encodedClaim))) {
      encodedClaim = placement.getClaim();
      history.setClaim(encodedClaim);
      encodedOffset = null;
    }
    if (encodedOffset == null) {
      encodedOffset = history.addPrefix(letters.encodeOffset(position));
    }
    return encodedOffset;
  }

  /**
   * Returns whether the next record waits for a request, such as its backup or its schema, or is
   * known to exist, and waits for its fetch or the next poll.
   */
  boolean isBlocked() {
    return blocked || (queue != null && position.offset() < queue.getStableOffset());
  }

  /** Returns the committed records beyond this reader's position, as of the last fetch. */
  long countUnreadRecords() {
    return queue == null
        ? 0
        : Math.max(0, Math.min(endOffset, queue.getStableOffset()) - position.offset());
  }

  boolean isFinished() {
    return position.offset() >= endOffset && letters.isEmpty();
  }

  @Nullable SplitError getError() {
    SplitError delay =
        decoderError != null ? decoderError : letters.getError(position.offset() >= endOffset);
    if (delay != null) {
      return delay;
    }
    if (position.offset() >= limitOffset) {
      return position.offset() >= endOffset ? null : STAGE_END;
    }
    SplitError fetchError = queue == null ? null : queue.getError();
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
    blocked = false;
    if (prefixTracker != null) {
      prefixTracker.pollPrefix().ifPresent(this::storeOrderedPrefix);
    }
    if (letters.removePublishedOffsets()) {
      encodedOffset = null;
    }
    if (!pollProposal(inputListener)) {
      return 0;
    }
    if (queue == null
        && position.offset() < limitOffset
        && startCondition.getAsBoolean()
        && !letters.isFull()
        && System.nanoTime() - resumeNanos >= 0
        && (rejection == null || isRetryDue())) {
      queue =
          fetcher.openCheckedQueue(
              partition,
              position,
              history.getOpenTransactions(),
              getConfirmedOffset(),
              inputListener);
      recordIndex = 0;
      isRejectionUnconfirmed = false;
    }
    int recordCount = 0;
    long inputBytes = 0;
    while (queue != null && recordCount < MAX_RECORDS_PER_POLL && inputBytes < maxInputBytes) {
      RecordChunk chunk = queue.peekChunk();
      applyConfirmation(getConfirmedOffset());
      if (chunk == null
          || !convertRecords(chunk, output, rowCountLimit, valueBytesLimit, inputListener)) {
        return inputBytes;
      }
      inputBytes += chunk.getMemoryBytes();
      recordCount += chunk.getRecordCount() + 1;
      fetcher.removeChunk(requireNonNull(queue));
      if (parallel != null) {
        parallel.finishChunk(chunk, queue.peekChunk() != null, queue::listLaterChunks);
      }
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
    updateOpenTransactions();
    if (queue != null) {
      fetcher.closeQueue(queue);
      queue = null;
    }
    if (parallel != null) {
      parallel.cancelConversions();
    }
  }

  private void storeOrderedPrefix(OrderedPrefix proven) {
    history.setOrderedPrefix(proven);
    encodedOffset = null;
  }

  /** The queue is ahead, and has verified each transaction that it no longer lists. */
  private void updateOpenTransactions() {
    if (queue != null
        && history.setOpenTransactions(queue.getOpenTransactions(position.offset()))) {
      encodedOffset = null;
    }
  }

  /** Returns false while the partition waits for the others to agree on a placement rule. */
  private boolean pollProposal(Runnable inputListener) {
    PlacementCheck.Result result =
        placement == null ? PlacementCheck.Result.ACCEPTED : placement.pollProposal(inputListener);
    SkippedRecords skipped = options.state().skippedRecords();
    // In a tie, the records that job skip has not named get the next proposals.
    boolean winsTie =
        result == PlacementCheck.Result.TIED
            && !skipped.ranges().isEmpty()
            && !skipped.containsRecord(partition, rejectedOffset)
            && tieRetryCount++ < MAX_TIE_RETRY_COUNT;
    if (!winsTie
        && (result == PlacementCheck.Result.REJECTED || result == PlacementCheck.Result.TIED)) {
      stopAtMisplacement();
    }
    return result != PlacementCheck.Result.PENDING;
  }

  /** Returns whether the rows from {@code firstRow}, those of the next record, may be saved. */
  private boolean checkPlacement(RecordChunk chunk, RowBatch output, int firstRow) {
    if (placement == null) {
      return true;
    }
    PlacementCheck.Result result =
        placement.checkRows(handler.getRecord(partition, chunk, recordIndex), output, firstRow);
    if (result != PlacementCheck.Result.ACCEPTED) {
      rejectedOffset = chunk.getEntry(recordIndex).offset();
      rejection = null;
    }
    if (result == PlacementCheck.Result.REJECTED) {
      stopAtMisplacement();
    }
    return result == PlacementCheck.Result.ACCEPTED;
  }

  private boolean checkRecordKey(RecordChunk chunk, RowBatch output, int row) {
    if (recordKeys == null
        || !followsNewGap
        || row == output.getRowCount()
        || recordKeys.namesRow(handler.getRecord(partition, chunk, recordIndex), output, row)) {
      return true;
    }
    rejectedOffset = chunk.getEntry(recordIndex).offset();
    stopAtRecord(
        describeRecord(chunk)
            + ": the record key is not the schema's key, although tombstones: delete needs that, and compaction has removed unread records, so upsert may lack rows; set tombstones: skip, run job update, and reload this partition's rows from their origin");
    return false;
  }

  /** Returns whether {@code job skip} has named the next record, which has not passed a check. */
  private boolean skipOrStop(RecordChunk chunk) {
    if (rejection != null
        && options.state().skippedRecords().containsRecord(partition, rejectedOffset)) {
      LOG.warn("{}: skipped the record because job skip named it", describeRecord(chunk));
      return true;
    }
    closeQueue();
    return false;
  }

  private void stopAtMisplacement() {
    // A partition increase may be the cause, which the first fetch of the next queue reports.
    isRejectionUnconfirmed =
        guard.limitsPartitions()
            && queue != null
            && queue.getConfirmation().highWatermark() <= rejectedOffset;
    stopAtRecord(
        guard.describeMisplacement(options.describePosition(partition, rejectedOffset))
            + (guard.enforcesPlacement() ? ", run job update" : "")
            + ", and reload any keys that a producer has moved");
  }

  private void stopAtRecord(String error) {
    rejection =
        new SplitError(
            "%s; or drop the record with epochlog job skip JOB %s:%d:%d"
                .formatted(error, options.topic(), partition, rejectedOffset),
            /* inputRejected= */ true);
    rejectionNanos = System.nanoTime();
  }

  /** Returns the end of the passed records that are known to precede a partition increase. */
  private long getConfirmedOffset() {
    return Math.min(position.offset(), history.getUnconfirmedOffset());
  }

  /**
   * Records for {@link PartitionIncrease} which passed records may follow an increase, and whether
   * another split may have overtaken a record.
   */
  private void applyConfirmation(long previousConfirmedOffset) {
    Confirmation confirmation = queue == null ? Confirmation.NONE : queue.getConfirmation();
    long highWatermark = confirmation.highWatermark();
    long confirmedOffset = Math.max(previousConfirmedOffset, highWatermark);
    // An earlier offset stays under other requirements, until a confirmation covers it.
    boolean mayBeUnconfirmed =
        history.getUnconfirmedOffset() != PartitionHistory.ALL_CONFIRMED
            || (guard.limitsPartitions() && guard.allowsUnconfirmedRecords());
    if (mayBeUnconfirmed
        && history.setUnconfirmedOffset(
            confirmedOffset < position.offset()
                ? confirmedOffset
                : PartitionHistory.ALL_CONFIRMED)) {
      encodedOffset = null;
    }
    long endOffsetSum = confirmation.endOffsetSum();
    if (endOffsetSum > 0 && endOffsetSum != history.getEndOffsetSum()) {
      history.setEndOffsetSum(endOffsetSum);
      encodedOffset = null;
    }

    // A partition that has passed no record cannot have overtaken one.
    boolean isUnguarded =
        guard.passesIncreaseWithVersions()
            && position.offset() > options.state().getStartPosition(partition).offset();
    boolean isBehind =
        isUnguarded
            || (position.offset() < highWatermark
                && (placement != null || options.topicCount() > 1));
    if ((isUnguarded || highWatermark >= 0) && isBehind != history.isBehind()) {
      history.setBehind(isBehind);
      encodedOffset = null;
    }
  }

  /** Returns whether the rest of the chunk lies at or beyond the limit, or there is none. */
  private boolean convertRecords(
      RecordChunk chunk,
      RowBatch output,
      int rowCountLimit,
      long valueBytesLimit,
      Runnable inputListener) {
    int firstIndex = recordIndex;
    followsNewGap = recordKeys != null && recordKeys.followsNewGap(partition, chunk.getEnd());
    decoderError = null;
    RowBatch converted = parallel == null ? null : parallel.findRows(chunk);
    try {
      while (hasRecord(chunk)
          && output.getRowCount() < rowCountLimit
          && output.getValueBytes() < valueBytesLimit) {
        int count =
            followsNewGap
                ? 0
                : runs.appendRun(
                    chunk, recordIndex, converted, output, rowCountLimit, valueBytesLimit);
        if (count == 0 && !convertRecord(chunk, output)) {
          break;
        }
        recordIndex += Math.max(1, count);
      }
    } catch (DecoderUnavailableException e) {
      if (e.getMessage() != null) {
        decoderError =
            new SplitError(
                describeRecord(chunk) + ": " + e.getMessage(), /* inputRejected= */ false);
        suspendFetches();
      }
      blocked = queue != null;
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
      split.shiftVnodes(output, rowCount);
      boolean isAccepted = false;
      try {
        isAccepted =
            checkRecordKey(chunk, output, rowCount) && checkPlacement(chunk, output, rowCount);
      } finally {
        if (!isAccepted) {
          output.removeRows(rowCount, output.getRowCount());
        }
      }
      return isAccepted || skipOrStop(chunk);
    } catch (InputException e) {
      rejectedOffset = chunk.getEntry(recordIndex).offset();
      boolean hasTopic = options.deadLetters().isEnabled();
      boolean needsOption = RecordFormat.needsOption(e);
      String refusal =
          hasTopic && !needsOption ? letters.prepareLetter(chunk, recordIndex, e) : null;
      if (!hasTopic || needsOption || refusal != null) {
        String deadLetterAdvice = hasTopic ? " (" + refusal + ")" : ", or set dead_letter_topic";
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
    return isRejectionUnconfirmed
        || elapsedNanos > RETRY_DELAY_NANOS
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
    long confirmedOffset = getConfirmedOffset();
    position = next;
    encodedOffset = null;
    applyConfirmation(confirmedOffset);
    if (next.offset() >= limitOffset) {
      closeQueue();
    }
  }
}
