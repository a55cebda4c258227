package io.epochlog.rpc;

import com.google.common.primitives.Longs;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.PollWriterResponse;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Starts each barrier that a writer's polls announce, when it is due. Confined to its loop. */
public final class BarrierTimer {
  /** Two machines' clocks drift apart by far less than one part in this many. */
  private static final int DRIFT_DIVISOR = 2_000;

  /** Bounds the error after the leader's clock has stood still, as on a suspended machine. */
  private static final long MAX_CORRECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final long firstEpoch;
  private final LongConsumer onBarrier;
  private final NavigableMap<Long, Long> dueNanosByEpoch = new TreeMap<>();
  private ScheduledTask timer = () -> {};
  private long announcedEpoch;
  private long startedEpoch;

  /** When the barrier after {@link #announcedEpoch} is expected. */
  private long unannouncedDueNanos;

  /** The leader's clock, and the time on both clocks at which it sent the last response. */
  private long clockId;

  private long clockMicros;
  private long sentNanos;

  /** {@code onBarrier} gets the last epoch that is due, and must end all segments through it. */
  public BarrierTimer(EventLoop loop, long firstEpoch, LongConsumer onBarrier) {
    this.firstEpoch = firstEpoch;
    this.loop = loop;
    this.onBarrier = onBarrier;
  }

  /** Returns the last barrier that any response has named, or 0. */
  public long getAnnouncedEpoch() {
    return announcedEpoch;
  }

  /** Returns the last barrier that has been started, or 0. */
  public long getStartedEpoch() {
    return startedEpoch;
  }

  /** Returns the first barrier that has been announced and not started, or 0. */
  public long getPendingEpoch() {
    return dueNanosByEpoch.isEmpty() ? 0 : dueNanosByEpoch.firstKey();
  }

  /** Returns the time until the next barrier, which is not positive if that is overdue. */
  public Duration getNextBarrierDelay() {
    Map.Entry<Long, Long> next = dueNanosByEpoch.firstEntry();
    return Duration.ofNanos(
        (next == null ? unannouncedDueNanos : next.getValue()) - loop.getNanoTime());
  }

  /** Schedules the barriers of {@code response}, and starts those that are due. */
  public void applyResponse(PollWriterResponse response) {
    estimateSendTime(response);
    long epoch = response.getBarrierEpoch() - response.getEarlierBarrierDelaysUsCount();
    addBarrier(epoch - 1, 0);
    for (long delayMicros : response.getEarlierBarrierDelaysUsList()) {
      addBarrier(epoch++, delayMicros);
    }
    addBarrier(epoch, response.getBarrierDelayUs());
    announcedEpoch = Math.max(announcedEpoch, epoch);
    unannouncedDueNanos = sentNanos + TimeUnit.MILLISECONDS.toNanos(response.getNextBarrierInMs());
    startDueBarriers();
  }

  /**
   * A response after a commit queues behind those of other workers. The fastest earlier response
   * shows by how much, so that all writers end their segments at nearly the same time.
   */
  private void estimateSendTime(PollWriterResponse response) {
    long elapsedNanos = TimeUnit.MICROSECONDS.toNanos(response.getClockUs() - clockMicros);
    long latestNanos = sentNanos + elapsedNanos + Math.abs(elapsedNanos) / DRIFT_DIVISOR;
    long nowNanos = loop.getNanoTime();
    boolean isComparable = clockId != 0 && response.getClockId() == clockId;
    sentNanos =
        nowNanos
            - (isComparable
                ? Longs.constrainToRange(nowNanos - latestNanos, 0, MAX_CORRECTION_NANOS)
                : 0);
    clockId = response.getClockId();
    clockMicros = response.getClockUs();
  }

  /** A response can only be late, so the earliest time of a barrier is the most exact. */
  private void addBarrier(long epoch, long delayMicros) {
    if (epoch > startedEpoch && epoch >= firstEpoch) {
      dueNanosByEpoch.merge(
          epoch,
          sentNanos + TimeUnit.MICROSECONDS.toNanos(delayMicros),
          (known, added) -> known - added <= 0 ? known : added);
    }
  }

  private void startDueBarriers() {
    timer.cancel();
    long previousEpoch = startedEpoch;
    while (!dueNanosByEpoch.isEmpty() && getNextBarrierDelay().compareTo(Duration.ZERO) <= 0) {
      startedEpoch = dueNanosByEpoch.firstKey();
      dueNanosByEpoch.remove(startedEpoch);
    }
    if (!dueNanosByEpoch.isEmpty()) {
      Duration delay = getNextBarrierDelay();
      timer = loop.schedule(delay.isNegative() ? Duration.ZERO : delay, this::startDueBarriers);
    }
    if (startedEpoch > previousEpoch) {
      onBarrier.accept(startedEpoch);
    }
  }
}
