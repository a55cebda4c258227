package io.epochlog.client.connector;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A split's checkpointed position, for the status.
 *
 * @param name the split's name for users
 * @param offset the next record to read
 * @param lag null if it could not be measured
 */
public record SplitProgress(String splitId, String name, long offset, @Nullable Lag lag) {
  /**
   * The unread input.
   *
   * @param age that of the next record, or null if it could not be measured
   * @param retentionUsed from 0 to 1, at which the outside system may delete the next record, or
   *     NaN if it could not be measured
   */
  public record Lag(long recordCount, @Nullable Duration age, double retentionUsed) {}
}
