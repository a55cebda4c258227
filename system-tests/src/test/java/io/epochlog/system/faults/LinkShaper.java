package io.epochlog.system.faults;

import io.epochlog.jobs.common.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Makes the routes of a {@link FaultProxy} slow. Thread-safe. */
final class LinkShaper {
  /** Linux's lowest retransmission timeout. */
  private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

  private record Delay(Predicate<FaultProxy.Route> routes, Duration delay, double lossRate) {}

  private record RateLimit(
      Predicate<FaultProxy.Route> routes, long bitsPerSecond, AtomicLong idleAtNanos) {}

  private final List<Delay> delays = new CopyOnWriteArrayList<>();
  private final List<RateLimit> limits = new CopyOnWriteArrayList<>();

  /** Makes all connections along {@code routes} share one link. */
  FaultProxy.Removal limitRate(Predicate<FaultProxy.Route> routes, long bitsPerSecond) {
    RateLimit limit = new RateLimit(routes, bitsPerSecond, new AtomicLong(System.nanoTime()));
    limits.add(limit);
    return () -> limits.remove(limit);
  }

  /** Delays each chunk. A lost chunk also waits for a timeout, which doubles with each loss. */
  FaultProxy.Removal addDelay(Predicate<FaultProxy.Route> routes, Duration delay, double lossRate) {
    Delay added = new Delay(routes, delay, lossRate);
    delays.add(added);
    return () -> delays.remove(added);
  }

  /** Blocks until the link has carried {@code byteCount} bytes. */
  void waitForLink(FaultProxy.Route route, int byteCount) {
    for (RateLimit limit : limits) {
      if (limit.routes().test(route)) {
        long nowNanos = System.nanoTime();
        long sendNanos = TimeUnit.SECONDS.toNanos(8L * byteCount) / limit.bitsPerSecond();
        long sentNanos =
            limit.idleAtNanos().updateAndGet(idle -> Math.max(idle, nowNanos) + sendNanos);
        Polling.sleepFor(Duration.ofNanos(sentNanos - nowNanos));
      }
    }
  }

  /** Returns the time that the next chunk takes to arrive. */
  Duration drawDelay(FaultProxy.Route route) {
    Duration total = Duration.ZERO;
    for (Delay delay : delays) {
      if (delay.routes().test(route)) {
        total = total.plus(delay.delay());
        for (long factor = 1;
            ThreadLocalRandom.current().nextDouble() < delay.lossRate();
            factor *= 2) {
          total = total.plus(RETRANSMISSION_TIMEOUT.multipliedBy(factor));
        }
      }
    }
    return total;
  }
}
