package io.epochlog.coordinator.consensus.election;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * How often a {@link GroupMonitor} ticks. Each tick and report wakes a thread, which is most of an
 * idle coordinator's processor time.
 */
enum TickRate {
  STEADY(150),
  /** During an election or a survey, and after a delay. */
  ALERT(50),
  /** Each tick also sends a report, to detect packet loss. */
  FAST_SAMPLING(10);

  private final long intervalNanos;

  TickRate(int intervalMillis) {
    intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /** The jitter keeps samples from having a fixed offset from the barriers. */
  long drawIntervalNanos(RandomGenerator random) {
    return random.nextLong(intervalNanos * 9 / 10, intervalNanos * 11 / 10);
  }
}
