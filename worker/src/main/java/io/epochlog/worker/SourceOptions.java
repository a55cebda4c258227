package io.epochlog.worker;

import java.time.Duration;

/**
 * How a worker polls sources.
 *
 * @param maxPollRowCount the most rows that an actor takes before it looks for a barrier
 * @param minPollInterval the least time between polls of a source that has no rows left and
 *     announces none
 * @param maxPollInterval the greatest such time; every actor is also polled ahead of each barrier
 * @param retryDelay the time before a source that threw an exception is created again
 * @param discoveryInterval the time between searches for new splits
 */
public record SourceOptions(
    int maxPollRowCount,
    Duration minPollInterval,
    Duration maxPollInterval,
    Duration retryDelay,
    Duration discoveryInterval) {
  /** The production values. */
  public static final SourceOptions DEFAULT =
      new SourceOptions(
          16_384,
          Duration.ofMillis(2),
          Duration.ofMillis(500),
          Duration.ofSeconds(1),
          Duration.ofSeconds(5));
}
