package io.epochlog.connector.kafka.source.fetch;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * When partitions that have been read to their end are fetched again. They share these times, so
 * one request serves all of a broker's, and one {@link MetadataCheck} several responses.
 */
public record FetchSchedule(Supplier<Duration> checkpointInterval) {
  static final FetchSchedule IMMEDIATE = new FetchSchedule(() -> Duration.ZERO);

  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final int MIN_FETCHES_PER_CHECKPOINT = 5;

  /** Returns the first scheduled time after {@code requestNanos}. */
  long computeNextFetchNanos(long requestNanos) {
    long intervalNanos =
        Math.clamp(
            checkpointInterval.get().toNanos() / MIN_FETCHES_PER_CHECKPOINT, 1, MAX_INTERVAL_NANOS);
    return requestNanos - Math.floorMod(requestNanos, intervalNanos) + intervalNanos;
  }
}
