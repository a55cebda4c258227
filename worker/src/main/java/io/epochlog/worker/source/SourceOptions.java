package io.epochlog.worker.source;

import io.epochlog.client.memory.MemoryBudget;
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
 * @param memoryBytes the heap that all sources may hold between polls
 */
public record SourceOptions(
    int maxPollRowCount,
    Duration minPollInterval,
    Duration maxPollInterval,
    Duration retryDelay,
    Duration discoveryInterval,
    long memoryBytes) {
  /** The production values. */
  public static final SourceOptions DEFAULT = fitBudget(MemoryBudget.DEFAULT.write());

  /** Returns the production values within {@code budget}. */
  public static SourceOptions fitBudget(MemoryBudget.WritePart budget) {
    return new SourceOptions(
        16_384,
        Duration.ofMillis(2),
        Duration.ofMillis(500),
        Duration.ofSeconds(1),
        Duration.ofSeconds(5),
        budget.sourceBytes());
  }
}
