package io.epochlog.coordinator.term;

import com.google.common.cache.CacheBuilder;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.proto.DeadLetterCount;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** The sum of the dead letters that workers have reported to this leader for a source or a sink. */
public final class DeadLetterTotal {
  /** Above the sink tasks of one sink, so that only a counter that has ended is evicted. */
  private static final int MAX_COUNTER_COUNT = 10_000;

  private final EventLoop loop;
  private final Map<Long, Long> countsByCounterId =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_COUNTER_COUNT)
          .<Long, Long>build()
          .asMap();
  private final DeadLetterCount.Builder total = DeadLetterCount.newBuilder();
  private long lastLetterNanos;

  /** Creates a total of 0, which is confined to {@code loop}. */
  public DeadLetterTotal(EventLoop loop) {
    this.loop = loop;
  }

  /** Adds the increase of a counter. Its report may be empty, repeated or out of order. */
  public void recordReport(DeadLetterCount report) {
    if (report.getCount() == 0) {
      return;
    }
    long increase = report.getCount() - countsByCounterId.getOrDefault(report.getCounterId(), 0L);
    if (increase <= 0) {
      return;
    }
    countsByCounterId.put(report.getCounterId(), report.getCount());
    long letterNanos = loop.getNanoTime() - Duration.ofMillis(report.getAgeMs()).toNanos();
    if (total.getCount() == 0 || letterNanos - lastLetterNanos >= 0) {
      lastLetterNanos = letterNanos;
      total.setLastReason(report.getLastReason());
    }
    total.setCount(total.getCount() + increase);
  }

  /** Returns the total, unless it is 0. */
  public Optional<DeadLetterCount> findTotal() {
    long ageMs = Duration.ofNanos(loop.getNanoTime() - lastLetterNanos).toMillis();
    return total.getCount() == 0 ? Optional.empty() : Optional.of(total.setAgeMs(ageMs).build());
  }
}
