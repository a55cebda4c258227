package io.epochlog.rpc;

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
  private final EventLoop loop;
  private final long firstEpoch;
  private final LongConsumer onBarrier;
  private final NavigableMap<Long, Long> dueNanosByEpoch = new TreeMap<>();
  private ScheduledTask timer = () -> {};
  private long announcedEpoch;
  private long startedEpoch;

  /** When the barrier after {@link #announcedEpoch} is expected. */
  private long unannouncedDueNanos;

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
    long epoch = response.getBarrierEpoch() - response.getEarlierBarrierDelaysUsCount();
    addBarrier(epoch - 1, 0);
    for (long delayMicros : response.getEarlierBarrierDelaysUsList()) {
      addBarrier(epoch++, delayMicros);
    }
    addBarrier(epoch, response.getBarrierDelayUs());
    announcedEpoch = Math.max(announcedEpoch, epoch);
    unannouncedDueNanos =
        loop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(response.getNextBarrierInMs());
    startDueBarriers();
  }

  /** A response can only be late, so the earliest time of a barrier is the most exact. */
  private void addBarrier(long epoch, long delayMicros) {
    if (epoch > startedEpoch && epoch >= firstEpoch) {
      dueNanosByEpoch.merge(
          epoch,
          loop.getNanoTime() + TimeUnit.MICROSECONDS.toNanos(delayMicros),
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
