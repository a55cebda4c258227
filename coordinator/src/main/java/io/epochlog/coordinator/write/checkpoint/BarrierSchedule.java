package io.epochlog.coordinator.write.checkpoint;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * When a log's barriers are due, and which are open. A late barrier covers the ones that it
 * overtook. At a short interval, barriers are issued ahead of the earlier ones' commits, so that
 * writers end their segments on schedule. See journal/decisions/planned-barriers.md.
 */
public final class BarrierSchedule {
  /** No leader issues a barrier more than this many epochs past a committed one. */
  public static final int MAX_OPEN_COUNT = 16;

  /**
   * The most time between the segment ends of two open barriers. It bounds how long an epoch queues
   * behind others when commits are slower than the interval.
   */
  private static final long MAX_OPEN_SPAN_NANOS = Duration.ofMillis(500).toNanos();

  private static final long BASE_LEAD_NANOS = Duration.ofMillis(5).toNanos();

  /** Covers answering a writer's poll and receiving its next one on a slow core, twice over. */
  private static final long LEAD_NANOS_PER_WRITER = 2_000_000;

  /**
   * Up to this interval, the reply after a commit announces the next barriers. An urgent barrier
   * cannot precede an announced one, so longer intervals announce theirs later.
   */
  private static final long MAX_LEAD_NANOS = Duration.ofMillis(250).toNanos();

  private static final long ALIGNMENT_NANOS = Duration.ofMillis(25).toNanos();

  private final EventLoop loop;
  private final LogState log;
  private final Deque<Barrier> openBarriers = new ArrayDeque<>();
  private boolean started;
  private long followedIntervalNanos;

  /** When the oldest barrier that no issued one covers was or will be due. */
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

  /** Returns a view of the barriers whose epochs are not committed, oldest first. */
  public Collection<Barrier> listOpenBarriers() {
    return Collections.unmodifiableCollection(openBarriers);
  }

  public @Nullable Barrier findOldestBarrier() {
    return openBarriers.peek();
  }

  /** Returns the last open barrier's epoch, or the one before the log's next if none is open. */
  public long getLastEpoch() {
    return openBarriers.isEmpty()
        ? log.getNextEpoch().value() - 1
        : openBarriers.getLast().getEpoch();
  }

  /** Returns whether {@code log} has several open barriers while it is healthy. */
  public static boolean plansAhead(Term term, LogState log) {
    return term.getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_6)
        && log.getSpec().hasSource()
        && TimeUnit.MILLISECONDS.toNanos(log.getSpec().getCheckpointIntervalMs()) <= MAX_LEAD_NANOS;
  }

  /** Returns whether the next barrier may join the open ones, of which there must be some. */
  public boolean canPlanAhead() {
    return openBarriers.size() < MAX_OPEN_COUNT
        && loop.getNanoTime()
                + Math.max(0, getNanosUntilDue())
                - openBarriers.element().getSegmentEndNanos()
            <= MAX_OPEN_SPAN_NANOS;
  }

  /** Returns how many barriers an earlier leader has probably issued that are due by now. */
  public long countInheritedBarriers() {
    long overdueNanos = Math.min(-getNanosUntilDue(), MAX_OPEN_SPAN_NANOS);
    return Math.clamp(Math.floorDiv(overdueNanos, getIntervalNanos()) + 1, 0, MAX_OPEN_COUNT);
  }

  /**
   * Opens the next barrier for {@code writerCount} writers. It is cut when it is due, if that is
   * near, and otherwise now. One that is ahead of schedule does not move the scheduled ones.
   */
  public Barrier openBarrier(int writerCount) {
    long segmentEndNanos =
        getNanosUntilAnnouncement(writerCount) <= 0 && getNanosUntilDue() > 0
            ? nextDueNanos
            : loop.getNanoTime();
    if (segmentEndNanos - nextDueNanos >= 0) {
      nextDueNanos +=
          ((segmentEndNanos - nextDueNanos) / getIntervalNanos() + 1) * getIntervalNanos();
    }
    return addBarrier(segmentEndNanos);
  }

  /**
   * Opens a barrier that an earlier leader may have issued. Writers have then cut it on schedule,
   * so it overtakes no other.
   */
  public Barrier openInheritedBarrier() {
    startIfNew();
    long delayNanos = getNanosUntilDue();
    if (delayNanos > MAX_OPEN_SPAN_NANOS) {
      return addBarrier(loop.getNanoTime());
    }
    nextDueNanos += getIntervalNanos();
    return addBarrier(loop.getNanoTime() + Math.max(0, delayNanos));
  }

  private Barrier addBarrier(long segmentEndNanos) {
    long dueNanos = segmentEndNanos - oldestDueNanos < 0 ? segmentEndNanos : oldestDueNanos;
    oldestDueNanos = nextDueNanos;
    openBarriers.add(new Barrier(getLastEpoch() + 1, dueNanos, segmentEndNanos));
    return openBarriers.getLast();
  }

  /**
   * Moves the next barrier to the preceding multiple of 25 ms, so that it shares packets and a log
   * entry with those of other jobs. Later barriers then keep their interval.
   */
  private void alignNextBarrier() {
    if (getIntervalNanos() % ALIGNMENT_NANOS == 0) {
      nextDueNanos -= Math.floorMod(nextDueNanos, ALIGNMENT_NANOS);
    }
  }

  /** Returns the time until the next barrier should be sent to {@code writerCount} writers. */
  public long getNanosUntilAnnouncement(int writerCount) {
    return getIntervalNanos() <= MAX_LEAD_NANOS
        ? 0
        : getNanosUntilDue()
            - Math.min(BASE_LEAD_NANOS + writerCount * LEAD_NANOS_PER_WRITER, MAX_LEAD_NANOS);
  }

  /** Makes the open barriers due again. */
  public void abortBarriers() {
    if (openBarriers.isEmpty()) {
      return;
    }
    oldestDueNanos = openBarriers.element().getDueNanos();
    openBarriers.clear();
    if (loop.getNanoTime() - oldestDueNanos < 0) {
      nextDueNanos = oldestDueNanos;
    } else if (nextDueNanos - oldestDueNanos > 0) {
      nextDueNanos -=
          Math.ceilDiv(nextDueNanos - loop.getNanoTime(), getIntervalNanos()) * getIntervalNanos();
    }
  }

  /** Records that the epoch of the oldest open barrier has been committed. */
  public void recordCheckpoint() {
    openBarriers.remove();
    alignNextBarrier();
    oldestDueNanos = nextDueNanos;
    // No barrier is due between the end of the input and an update that reopens it.
    started = !log.hasInputEnded();
  }

  public long getOldestDueAtMillis() {
    return convertToWallTime(openBarriers.element().getDueNanos());
  }

  /** Returns when the barrier after the oldest open one is due. */
  public long getNextDueAtMillis() {
    return convertToWallTime(
        openBarriers.stream().skip(1).map(Barrier::getDueNanos).findFirst().orElse(nextDueNanos));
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
