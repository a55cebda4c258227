package io.epochlog.coordinator.write.checkpoint;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** When a log's barriers are due. A late barrier covers the ones that it overtook. */
public final class BarrierSchedule {
  private static final long BASE_LEAD_NANOS = Duration.ofMillis(5).toNanos();

  /** Covers answering a writer's poll and receiving its next one on a slow core, twice over. */
  private static final long LEAD_NANOS_PER_WRITER = 2_000_000;

  /**
   * Up to this interval, the reply after a commit announces the next barrier. An urgent barrier
   * cannot precede an announced one, so longer intervals announce theirs later.
   */
  private static final long MAX_LEAD_NANOS = Duration.ofMillis(250).toNanos();

  private static final long ALIGNMENT_NANOS = Duration.ofMillis(25).toNanos();

  private final EventLoop loop;
  private final LogState log;
  private boolean started;
  private long followedIntervalNanos;

  /** When the oldest barrier that no checkpoint covers was or will be due. */
  private long oldestDueNanos;

  /** When the first barrier after the last issued one is due. */
  private long nextDueNanos;

  /** Continues the schedule of the previous leader, so that time lost in a failover shows. */
  public BarrierSchedule(EventLoop loop, LogState log) {
    this.loop = loop;
    this.log = log;
    followedIntervalNanos = getIntervalNanos();
    long intervalMillis = log.getSpec().getCheckpointIntervalMs();
    if (log.getNextDueAtMillis() != 0 && !log.hasInputEnded()) {
      startAfter(
          TimeUnit.MILLISECONDS.toNanos(
              Math.min(log.getNextDueAtMillis() - loop.getWallTimeMillis(), intervalMillis)));
    }
  }

  /** Makes the first barrier of a new job due one interval from now. */
  public void startIfNew() {
    if (!started) {
      startAfter(getIntervalNanos());
    }
  }

  /** Brings the next barrier forward if the interval was lowered, and returns whether it did. */
  public boolean followInterval() {
    boolean isLowered = getIntervalNanos() < followedIntervalNanos;
    followedIntervalNanos = getIntervalNanos();
    long latestNanos = loop.getNanoTime() + followedIntervalNanos;
    if (!isLowered || nextDueNanos - latestNanos <= 0) {
      return false;
    }
    nextDueNanos = latestNanos;
    if (oldestDueNanos - latestNanos > 0) {
      oldestDueNanos = latestNanos;
    }
    return true;
  }

  /** Returns the time until a barrier should be issued, which is not positive if one is due. */
  public long getNanosUntilDue() {
    return started ? nextDueNanos - loop.getNanoTime() : getIntervalNanos();
  }

  /**
   * Records a barrier that is cut at {@code segmentEndNanos}. One that is ahead of schedule does
   * not move the scheduled ones.
   */
  public void recordBarrier(long segmentEndNanos) {
    if (segmentEndNanos - nextDueNanos >= 0) {
      nextDueNanos +=
          ((segmentEndNanos - nextDueNanos) / getIntervalNanos() + 1) * getIntervalNanos();
    }
    if (segmentEndNanos - oldestDueNanos < 0) {
      oldestDueNanos = segmentEndNanos;
    }
  }

  /**
   * Moves the next barrier to the preceding multiple of 25 ms, so that it shares packets and a log
   * entry with those of other jobs. Later barriers then keep their interval.
   */
  public void alignNextBarrier() {
    if (getIntervalNanos() % ALIGNMENT_NANOS == 0) {
      nextDueNanos -= Math.floorMod(nextDueNanos, ALIGNMENT_NANOS);
    }
  }

  /** Returns when a barrier that is issued now is to be cut: when it is due, if that is near. */
  public long chooseSegmentEndNanos(int writerCount) {
    return getNanosUntilAnnouncement(writerCount) <= 0 && getNanosUntilDue() > 0
        ? nextDueNanos
        : loop.getNanoTime();
  }

  /** Returns the time until the next barrier should be sent to {@code writerCount} writers. */
  public long getNanosUntilAnnouncement(int writerCount) {
    return getNanosUntilDue()
        - (getIntervalNanos() <= MAX_LEAD_NANOS
            ? MAX_LEAD_NANOS
            : Math.min(BASE_LEAD_NANOS + writerCount * LEAD_NANOS_PER_WRITER, MAX_LEAD_NANOS));
  }

  /** Makes an aborted barrier due again. */
  public void recordAbort() {
    if (loop.getNanoTime() - oldestDueNanos < 0) {
      nextDueNanos = oldestDueNanos;
    } else if (nextDueNanos - oldestDueNanos > 0) {
      nextDueNanos -=
          Math.ceilDiv(nextDueNanos - loop.getNanoTime(), getIntervalNanos()) * getIntervalNanos();
    }
  }

  /** Records that a checkpoint covers every barrier up to the last issued one. */
  public void recordCheckpoint() {
    oldestDueNanos = nextDueNanos;
    // No barrier is due between the end of the input and an update that reopens it.
    started = !log.hasInputEnded();
  }

  public long getOldestDueAtMillis() {
    return convertToWallTime(oldestDueNanos);
  }

  public long getNextDueAtMillis() {
    return convertToWallTime(nextDueNanos);
  }

  private long getIntervalNanos() {
    return TimeUnit.MILLISECONDS.toNanos(log.getSpec().getCheckpointIntervalMs());
  }

  private void startAfter(long delayNanos) {
    started = true;
    nextDueNanos = loop.getNanoTime() + delayNanos;
    oldestDueNanos = nextDueNanos;
  }

  private long convertToWallTime(long nanos) {
    return loop.getWallTimeMillis() + Math.round((nanos - loop.getNanoTime()) / 1e6);
  }
}
