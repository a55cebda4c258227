package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.client.connector.SplitError;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TombstoneHorizon;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.jspecify.annotations.Nullable;

/** One partition's state in a {@link FetchSession}. Confined to the fetch thread. */
final class PartitionCursor {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long STOP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** After this time the leader chooses again, because the replica may have fallen behind. */
  private static final long REPLICA_LIFETIME_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** Limits how often an idle partition's position changes, and so enters a checkpoint. */
  private static final int HORIZON_UPDATES_PER_RETENTION = 100;

  private enum State {
    IDLE,
    REQUESTED,
    /** A response holds records that are not decoded yet. */
    FETCHED
  }

  private final KafkaOptions options;
  private final Fetcher fetcher;
  private final ChunkQueue queue;
  private State state = State.IDLE;
  private long dueNanos = System.nanoTime();
  private long requestNanos = System.nanoTime();
  private long answerNanos = System.nanoTime();
  private Optional<Integer> validatedEpoch = Optional.empty();
  private Optional<Integer> replicaId = Optional.empty();
  private long replicaNanos;
  private int largestRecordBytes;

  /** Whether the {@link FetchSchedule} decides on the next fetch, as no record is known to wait. */
  private boolean isAtEnd;

  private boolean hadRecords;
  private boolean isNew = true;
  private boolean isLongPoll;
  private boolean isSlow;

  /** Becomes the position's horizon at {@link #horizonOffset}. */
  private @Nullable TombstoneHorizon nextHorizon;

  private long horizonOffset;

  /** While it is set, the fetches only search for its marker. */
  private @Nullable OpenTransaction unverifiedTransaction;

  PartitionCursor(KafkaOptions options, Fetcher fetcher, ChunkQueue queue) {
    this.options = options;
    this.fetcher = fetcher;
    this.queue = queue;
  }

  ChunkQueue getQueue() {
    return queue;
  }

  int getPartition() {
    return queue.getPartition().partition();
  }

  /** Returns the position of the next fetch. */
  PartitionPosition getPosition() {
    return queue.getFetchPosition().withLossCount(options.state().baseline().getLossCount());
  }

  /**
   * Returns the offset of the next request, which is ahead of the position in a search for a
   * marker.
   */
  long getRequestOffset() {
    return unverifiedTransaction == null ? getPosition().offset() : queue.getMarkers().endOffset();
  }

  boolean isSearchingMarker() {
    return unverifiedTransaction != null;
  }

  /** Returns the leader epoch of the last request, or -1. */
  int getLeaderEpoch() {
    return validatedEpoch.orElse(PartitionPosition.NO_EPOCH);
  }

  /** Scans the markers of a response, and returns whether its records are those at the position. */
  boolean scanResponse(PartitionData fetched) {
    queue.scanResponse(fetched, unverifiedTransaction == null, options.transactionOutcomes());
    if (unverifiedTransaction == null) {
      return true;
    }
    if (!queue.getMarkers().openTransactions().contains(unverifiedTransaction)) {
      unverifiedTransaction = null;
    } else if (queue.getMarkers().endOffset() == fetched.highWatermark()) {
      // Compaction has removed the records and their marker during the search.
      restartMarkerCheck();
    }
    return false;
  }

  void setUnverifiedTransaction(@Nullable OpenTransaction transaction) {
    unverifiedTransaction = transaction;
  }

  int getLargestRecordBytes() {
    return largestRecordBytes;
  }

  /**
   * Returns the time until the next fetch, which is not positive if that is due, and {@code
   * Long.MAX_VALUE} during one.
   */
  long getDelayNanos(FetchSchedule schedule, long nowNanos) {
    if (state != State.IDLE) {
      return Long.MAX_VALUE;
    }
    return (isAtEnd ? schedule.computeDueNanos(requestNanos, isSlow) : dueNanos) - nowNanos;
  }

  /** Returns whether no response has had records yet. */
  boolean isNew() {
    return isNew;
  }

  /** Returns whether the last response had records. */
  boolean hadRecords() {
    return hadRecords;
  }

  /** Returns whether the prefetch that started at {@code prefetchNanos} waits for the partition. */
  boolean isAwaited(long prefetchNanos) {
    return isAtEnd
        && !isSlow
        && switch (state) {
          case IDLE -> requestNanos - prefetchNanos < 0;
          case REQUESTED -> !isLongPoll;
          case FETCHED -> true;
        };
  }

  void markSlow() {
    isSlow = true;
  }

  /** Returns whether the log must be checked for a truncation before a fetch from this leader. */
  boolean needsValidation(Optional<Integer> leaderEpoch) {
    return leaderEpoch.isPresent()
        && !leaderEpoch.equals(validatedEpoch)
        && getPosition().leaderEpoch() != PartitionPosition.NO_EPOCH;
  }

  Optional<Integer> findReplicaId() {
    return replicaId.filter(_ -> System.nanoTime() - replicaNanos < REPLICA_LIFETIME_NANOS);
  }

  void markRequested(boolean longPoll) {
    isLongPoll = longPoll;
    state = State.REQUESTED;
    requestNanos = System.nanoTime();
  }

  void markFetched() {
    state = State.FETCHED;
    hadRecords = true;
    isNew = false;
  }

  void markEmpty() {
    hadRecords = false;
  }

  /** Records that the broker delays the next fetch for a quota, which counts as an answer. */
  void markThrottled() {
    state = State.IDLE;
    answerNanos = System.nanoTime();
    queue.markThrottled();
  }

  void markValidated(Optional<Integer> leaderEpoch) {
    if (!leaderEpoch.equals(validatedEpoch)) {
      // Another leader may have other batches after the position.
      restartMarkerCheck();
      isAtEnd = false;
    }
    validatedEpoch = leaderEpoch;
    state = State.IDLE;
  }

  void redirectFetches(int newReplicaId) {
    replicaId = Optional.of(newReplicaId);
    replicaNanos = System.nanoTime();
    state = State.IDLE;
    isAtEnd = false;
  }

  void scheduleRetry() {
    replicaId = Optional.empty();
    delayFetch(RETRY_DELAY_NANOS);
  }

  /** Reports a broker that has not answered for {@code timeout}, while an answer was possible. */
  void checkTimeout(boolean canReceive, Duration timeout) {
    long nowNanos = System.nanoTime();
    if (!canReceive || state == State.FETCHED) {
      answerNanos = nowNanos;
    } else if (nowNanos - answerNanos > timeout.toNanos()) {
      answerNanos = nowNanos;
      String failure = options.describeFailure(new TimeoutException());
      queue.setError(
          new SplitError(
              "partition " + getPartition() + ": " + failure, /* inputRejected= */ false));
    }
  }

  /** Sizes the next decoding for a little more than {@code recordBytes}, and shrinks it slowly. */
  void recordLargestRecord(int recordBytes) {
    largestRecordBytes =
        Math.clamp(
            recordBytes + recordBytes / 4L, largestRecordBytes / 2, BatchDecoder.MAX_RECORD_BYTES);
  }

  /**
   * Ends a fetch whose records are all queued.
   *
   * @param horizon starts when the fetch was sent; null if no sink needs tombstones
   * @param stableOffset the last stable offset in the response, which the cleaner had not passed
   */
  void finishFetch(@Nullable TombstoneHorizon horizon, long stableOffset) {
    PartitionPosition position = getPosition();
    if (horizon != null) {
      // A lower retention may expire unread tombstones, even if it is raised before their gap.
      TombstoneHorizon saved =
          Objects.requireNonNullElse(position.horizon(), options.state().baseline().horizon());
      if (horizon.retentionMillis() < saved.retentionMillis()) {
        position = position.withHorizon(saved.limitRetention(horizon));
      }
      nextHorizon = nextHorizon == null ? null : nextHorizon.limitRetention(horizon);
    }
    if (horizon != null
        && stableOffset >= 0
        && (nextHorizon == null || position.offset() >= stableOffset)) {
      nextHorizon = horizon;
      horizonOffset = stableOffset;
    }
    if (nextHorizon != null && position.offset() >= horizonOffset) {
      position =
          isOutdated(position.horizon(), nextHorizon)
              ? position.withHorizon(nextHorizon)
              : position;
      nextHorizon = null;
    }
    queuePosition(position);
    isAtEnd = !hadRecords || (stableOffset >= 0 && position.offset() >= stableOffset);
    queue.clearError();
    state = State.IDLE;
    answerNanos = System.nanoTime();
    isSlow = !isLongPoll && answerNanos - requestNanos > FetchSchedule.PREFETCH_TIMEOUT_NANOS;
  }

  /** Takes the leader's answer to where the position's leader epoch ends. */
  void checkTruncation(EpochEndOffset epochEnd, Optional<Integer> leaderEpoch) {
    long offset = getPosition().offset();
    if (epochEnd.endOffset() >= offset && !lacksLastRecord(epochEnd)) {
      markValidated(leaderEpoch);
    } else if (!hasUnusedAcceptance()) {
      stopAtLoss("the broker's log was truncated below this offset, so it has lost saved records");
    } else if (epochEnd.endOffset() >= 0 && epochEnd.endOffset() < offset) {
      moveTo(epochEnd.endOffset(), Optional.of(epochEnd.leaderEpoch()));
    } else {
      moveTo(
          Math.min(offset, options.state().baseline().getAcceptedOffset(getPartition())),
          leaderEpoch);
    }
  }

  /** Handles a position that lies outside the leader's log. */
  void handleMissingOffset() throws IOException {
    if (unverifiedTransaction != null) {
      restartMarkerCheck();
      scheduleRetry();
      return;
    }
    PartitionPosition position = getPosition();
    long acceptedOffset = options.state().baseline().getAcceptedOffset(getPartition());
    if (position.offset() < acceptedOffset) {
      long firstOffset =
          TopicAdmin.runQuery(options, admin -> admin.fetchFirstOffset(queue.getPartition()));
      if (position.offset() < firstOffset && firstOffset <= acceptedOffset) {
        moveTo(firstOffset, validatedEpoch);
        return;
      }
    } else if (position.offset() > acceptedOffset
        && position.leaderEpoch() != PartitionPosition.NO_EPOCH
        && hasUnusedAcceptance()) {
      moveTo(acceptedOffset, validatedEpoch);
      return;
    }
    stopAtLoss(
        "the broker does not have this offset; retention has removed it, or it is past the end");
  }

  /** Shows {@code cause} until a later fetch from the same position succeeds. */
  void stopPartition(String cause) {
    String location = options.describePosition(getPartition(), getPosition().offset());
    queue.setError(new SplitError(location + ": " + cause, /* inputRejected= */ true));
    delayFetch(STOP_DELAY_NANOS);
  }

  private void delayFetch(long delayNanos) {
    state = State.IDLE;
    isAtEnd = false;
    hadRecords = false;
    dueNanos = System.nanoTime() + delayNanos;
  }

  /**
   * A leader that does not have the requested epoch answers with an earlier one. That proves no
   * loss at a start offset or an accepted offset, whose epoch may have no record.
   */
  private boolean lacksLastRecord(EpochEndOffset epochEnd) {
    PartitionPosition position = getPosition();
    return epochEnd.leaderEpoch() < position.leaderEpoch()
        && position.offset() != options.state().getStartPosition(getPartition()).offset()
        && position.offset() > options.state().baseline().getAcceptedOffset(getPartition());
  }

  /** An accepted loss covers a truncation only until the partition's next successful fetch. */
  private boolean hasUnusedAcceptance() {
    return queue.getFetchPosition().lossCount() < options.state().baseline().getLossCount();
  }

  private void stopAtLoss(String cause) {
    stopPartition(
        cause
            + "; "
            + options.describeAcceptance("reload this partition's rows from their origin"));
  }

  /** Saves {@code leaderEpoch} too, so that a truncation before the next record is detected. */
  private void moveTo(long offset, Optional<Integer> leaderEpoch) {
    PartitionPosition position = getPosition();
    int epoch = leaderEpoch.filter(_ -> offset > 0).orElse(PartitionPosition.NO_EPOCH);
    queuePosition(position.withOffset(offset, epoch, position.missingCount()));
    unverifiedTransaction = null;
    queue.forgetTransactions();
    state = State.IDLE;
  }

  private void restartMarkerCheck() {
    unverifiedTransaction = null;
    queue.restartMarkerCheck();
  }

  private void queuePosition(PartitionPosition position) {
    fetcher.addChunk(queue, RecordChunk.createEmpty(position), null);
  }

  private static boolean isOutdated(@Nullable TombstoneHorizon saved, TombstoneHorizon next) {
    return saved == null
        || saved.retentionMillis() != next.retentionMillis()
        || next.startMillis() < saved.startMillis()
        || Math.max(
                next.startMillis() - saved.startMillis(),
                next.localStartMillis() - saved.localStartMillis())
            > Math.min(next.retentionMillis(), TimeUnit.DAYS.toMillis(1))
                / HORIZON_UPDATES_PER_RETENTION;
  }
}
