package io.epochlog.client.connector;

import io.epochlog.core.row.RowBatch;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The capability of a grouped {@link Sink} to keep windows, and to read one group back. */
public interface GroupReading {
  /**
   * What one shard holds of a group. A value is null, a Number, a Boolean or a String.
   *
   * @param values the selected columns outside the key; empty for windows, or if it is not stored
   * @param windows by name, in ascending order of size
   */
  record StoredGroup(
      boolean isStored, Map<String, @Nullable Object> values, Map<String, WindowValues> windows) {}

  /** The aggregates of the rows in {@code [start, end)}. */
  record WindowValues(Instant start, Instant end, Map<String, @Nullable Object> values) {}

  /** Returns whether the sink applies the windows of its query. Otherwise they are refused. */
  default boolean supportsWindows() {
    return false;
  }

  /**
   * Reads a group, within a few seconds.
   *
   * @param key one row with the columns of GROUP BY
   * @param time the time of the windows; by default the target's clock
   */
  default StoredGroup readGroup(int shardIndex, RowBatch key, Optional<Instant> time)
      throws SinkException {
    throw new SinkException(
        SinkException.Kind.REJECTED, "this type of sink cannot read a group", null);
  }
}
