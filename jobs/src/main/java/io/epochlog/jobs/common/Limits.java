package io.epochlog.jobs.common;

import io.epochlog.core.text.Quantities;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Parses the limits that a job file and a command both set. Each method throws {@link
 * IllegalArgumentException} for a wrong value.
 */
public final class Limits {
  /** The default of {@code max_barrier_wait}. */
  public static final String UNLIMITED = "unlimited";

  private static final int MIN_CHECKPOINT_INTERVAL_MILLIS = 10;
  private static final String NO_LIMIT = "none";

  private Limits() {}

  /** Parses a positive size. */
  public static long parseBacklogCap(String text) {
    long capBytes = Quantities.parseByteSize(text);
    if (capBytes == 0) {
      throw new IllegalArgumentException("expected a size above 0, but got \"" + text + "\"");
    }
    return capBytes;
  }

  /** Parses the time between barriers. */
  public static Duration parseCheckpointInterval(String text) {
    Duration interval = Quantities.parseDuration(text);
    if (interval.toMillis() < MIN_CHECKPOINT_INTERVAL_MILLIS) {
      throw new IllegalArgumentException(
          "expected at least " + MIN_CHECKPOINT_INTERVAL_MILLIS + "ms, but got \"" + text + "\"");
    }
    return interval;
  }

  /**
   * Parses the milliseconds for which an epoch waits for late writers; empty for {@code unlimited}.
   */
  public static OptionalLong parseBarrierWait(String text) {
    return text.equalsIgnoreCase(UNLIMITED) || text.equalsIgnoreCase(NO_LIMIT)
        ? OptionalLong.empty()
        : OptionalLong.of(Quantities.parseDuration(text).toMillis());
  }

  /** Parses bytes per second, such as {@code 50MiB} or {@code 50MiB/s}; empty for {@code none}. */
  public static OptionalLong parseReadLimit(String text) {
    return text.equalsIgnoreCase(NO_LIMIT)
        ? OptionalLong.empty()
        : OptionalLong.of(Quantities.parseByteSize(text.replaceFirst("(?i)/s(ec)?$", "")));
  }

  /** Parses positive rows per second; 0 for {@code none}. */
  public static long parseRowRate(String text) {
    if (text.equalsIgnoreCase(NO_LIMIT)) {
      return 0;
    }
    long rowsPerSecond = Quantities.parseLong(text);
    if (rowsPerSecond <= 0) {
      throw new IllegalArgumentException(
          "expected a rate above 0, or none for no limit, but got \"" + text + "\"");
    }
    return rowsPerSecond;
  }
}
