package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.runtime.BatchSizer;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Duration;
import java.util.Collections;
import java.util.OptionalLong;
import java.util.SequencedCollection;

/**
 * Chooses when a coordinated sink commits, and up to which epoch. Ranges start small, and are then
 * sized so that staging one takes a bounded time.
 */
final class CommitRangePolicy {
  private static final long FIRST_BYTES_PER_SINK_TASK = 64 << 10;

  /** A smaller backlog waits for the commit interval, however slowly it is staged. */
  private static final long MIN_DUE_BYTES_PER_SINK_TASK = 32L << 20;

  private static final long MAX_BYTES_PER_SINK_TASK = 1L << 30;
  private static final Duration STAGE_DURATION = Duration.ofSeconds(10);

  /**
   * Each range adds a snapshot, so due rows are divided only if they are this many times too many.
   */
  private static final int MAX_OVERSIZE_FACTOR = 3;

  /** A shorter commit is not worth a new plan. */
  private static final long MIN_SLOW_COMMIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A range is at most this fraction of the cap, so that ingest continues during a commit. */
  private static final int RANGES_PER_BACKLOG_CAP = 4;

  /** The lowest epoch of all vnodes, and the sums of their sequences and stored bytes. */
  record Position(Epoch epoch, long rowCount, long storedBytes) {
    static Position sumPoints(TruncationPoints points) {
      return new Position(
          new Epoch(Collections.min(points.getEpochsList())),
          points.getNextSequencesList().stream().mapToLong(Long::longValue).sum(),
          points.getStoredBytesList().stream().mapToLong(Long::longValue).sum());
    }
  }

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final BatchSizer sizer;

  /** The rows up to this epoch are committed without waiting, in one or more ranges. */
  private long dueEpoch;

  private long dueActiveNanos;
  private boolean waitsForInterval;
  private long stageStartActiveNanos;
  private long stageStartBytes;
  private long lastStageNanos;
  private long lastCommitNanos;

  CommitRangePolicy(Term term, LogState log, SinkState sink) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    sizer = new BatchSizer(FIRST_BYTES_PER_SINK_TASK * countSinkTasks(), STAGE_DURATION);
  }

  /** Starts a range after {@code start} if one is due, and returns its last epoch. */
  OptionalLong startRange(Position start) {
    long headEpoch = log.getCommittedEpoch().value();
    if (start.epoch().value() == headEpoch
        || (dueEpoch <= start.epoch().value() && !advanceDueEpoch(start))) {
      return OptionalLong.empty();
    }
    stageStartActiveNanos = term.getActiveNanos();
    stageStartBytes = start.storedBytes();
    long limitBytes = Math.min(sizer.getLimit(), MAX_BYTES_PER_SINK_TASK * countSinkTasks());
    return OptionalLong.of(
        findLastEpoch(start, MAX_OVERSIZE_FACTOR * limitBytes) < dueEpoch
            ? findLastEpoch(start, limitBytes)
            : dueEpoch);
  }

  /** Records that the last range is staged up to {@code end}. */
  void recordStaging(Position end) {
    if (end.storedBytes() > stageStartBytes) {
      lastStageNanos =
          term.getActiveNanos()
              - stageStartActiveNanos
              + term.getOptions().tickInterval().toNanos();
      sizer.recordSuccess(end.storedBytes() - stageStartBytes, lastStageNanos);
    }
  }

  void recordCommit(long durationNanos) {
    lastCommitNanos = durationNanos;
  }

  /** Returns the duration of a slow commit as a part of that of staging, and otherwise 0. */
  double getCommitShare() {
    return lastCommitNanos < MIN_SLOW_COMMIT_NANOS
        ? 0
        : (double) lastCommitNanos / Math.max(lastCommitNanos, lastStageNanos);
  }

  private boolean advanceDueEpoch(Position start) {
    long fullBytes =
        Math.clamp(
            log.getSpec().getBacklogCapBytes() / RANGES_PER_BACKLOG_CAP,
            1,
            Math.clamp(
                sizer.getLimit(),
                MIN_DUE_BYTES_PER_SINK_TASK * countSinkTasks(),
                MAX_BYTES_PER_SINK_TASK * countSinkTasks()));
    boolean hasRows = log.getSaved().getTotalRows() > start.rowCount();
    boolean isDue =
        !waitsForInterval
            || !hasRows
            || log.hasInputEnded()
            || log.getSaved().getTotalBytes() - start.storedBytes() >= fullBytes
            || term.hasElapsed(
                dueActiveNanos, Duration.ofMillis(sink.getSpec().getCommitIntervalMs()));
    if (isDue) {
      dueEpoch = findLastEpoch(start, fullBytes);
      dueActiveNanos = hasRows ? term.getActiveNanos() : dueActiveNanos;
      waitsForInterval |= hasRows;
    }
    return isDue;
  }

  private int countSinkTasks() {
    return sink.getReaders().getPlan().getGroupsCount();
  }

  /** Returns the first epoch at which the bytes after {@code start} reach the limit. */
  private long findLastEpoch(Position start, long limitBytes) {
    Epoch truncated = start.epoch();
    SequencedCollection<CheckpointRecord> records = log.getHistory().getRecordsAfter(truncated);
    long totalBytes = 0;
    if (log.getHistory().isEvictedAfter(truncated)) {
      totalBytes =
          log.getSaved().getTotalBytes()
              - start.storedBytes()
              - records.stream().mapToLong(CheckpointRecord::getStoredBytes).sum();
      if (totalBytes >= limitBytes) {
        // The evicted epochs are assumed to have equal sizes.
        double epochCount = records.getFirst().getEpoch() - 1.0 - truncated.value();
        return truncated.value() + (long) Math.ceil(epochCount * limitBytes / totalBytes);
      }
    }
    for (CheckpointRecord checkpoint : records) {
      totalBytes += checkpoint.getStoredBytes();
      if (totalBytes >= limitBytes) {
        return checkpoint.getEpoch();
      }
    }
    return log.getCommittedEpoch().value();
  }
}
