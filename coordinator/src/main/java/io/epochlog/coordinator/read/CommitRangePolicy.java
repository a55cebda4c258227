package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.SinkState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.SequencedCollection;

/**
 * Chooses when a coordinated sink commits, and up to which epoch. A crash loses the work on one
 * range, so ranges start small and grow only while they finish quickly.
 */
final class CommitRangePolicy {
  private static final long MIN_BYTES_PER_LANE = 32L << 20;
  private static final long MAX_BYTES_PER_LANE = 1L << 30;
  private static final Duration MAX_DURATION_FOR_GROWTH = Duration.ofSeconds(10);
  private static final Duration MIN_DURATION_FOR_RESET = Duration.ofSeconds(30);

  /** A range is at most this fraction of the cap, so that ingest continues during a commit. */
  private static final int RANGES_PER_BACKLOG_CAP = 4;

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final int laneCount;

  private long bytesPerLane = MIN_BYTES_PER_LANE;
  private long startActiveNanos;
  private boolean waitsForInterval;
  private boolean wasLimited;

  CommitRangePolicy(Term term, LogState log, SinkState sink, int laneCount) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.laneCount = laneCount;
  }

  /** Starts a range after the truncation point if one is due, and returns its last epoch. */
  OptionalLong startRange() {
    Epoch truncated = sink.getTruncatedEpoch(log.getAllVnodes());
    long limitBytes =
        Math.clamp(
            log.getSpec().getBacklogCapBytes() / RANGES_PER_BACKLOG_CAP,
            1,
            bytesPerLane * laneCount);
    boolean isFull = log.getBacklogBytes(sink) >= limitBytes;
    boolean isDue =
        !waitsForInterval
            || isFull
            || log.hasInputEnded()
            || log.getBacklogRows(sink) == 0
            || term.hasElapsed(
                startActiveNanos, Duration.ofMillis(sink.getSpec().getCommitIntervalMs()));
    if (!isDue || truncated.equals(log.getCommittedEpoch())) {
      return OptionalLong.empty();
    }
    if (log.getBacklogRows(sink) > 0) {
      startActiveNanos = term.getActiveNanos();
    }
    wasLimited = isFull;
    return OptionalLong.of(
        isFull ? findLastEpoch(truncated, limitBytes) : log.getCommittedEpoch().value());
  }

  /** Records that the table has committed the last range. */
  void recordCommit() {
    waitsForInterval = true;
    if (term.hasElapsed(startActiveNanos, MIN_DURATION_FOR_RESET)) {
      bytesPerLane = MIN_BYTES_PER_LANE;
    } else if (wasLimited && !term.hasElapsed(startActiveNanos, MAX_DURATION_FOR_GROWTH)) {
      bytesPerLane = Math.min(2 * bytesPerLane, MAX_BYTES_PER_LANE);
    }
  }

  /** Returns the first epoch at which the bytes after {@code truncated} reach the limit. */
  private long findLastEpoch(Epoch truncated, long limitBytes) {
    SequencedCollection<CheckpointRecord> records = log.getHistory().getRecordsAfter(truncated);
    long totalBytes = 0;
    if (log.getHistory().isEvictedAfter(truncated)) {
      totalBytes =
          log.getBacklogBytes(sink)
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
