package io.epochlog.connector.generator;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.row.RowBatch;
import java.time.Duration;
import java.util.Optional;

/**
 * The validated options of a generator. {@link #UNLIMITED} stands for an absent limit.
 *
 * @param rowBytes the row size of the shapes that have this option, otherwise 0
 * @param rowCount the rows of the whole job
 * @param rowsPerSecond the open-loop rate of the whole job
 * @param startTimeMillis Unix time at which the schedule and the duration start
 */
public record GeneratorOptions(
    long seed,
    RowShape shape,
    int rowBytes,
    KeyDistribution distribution,
    int keyCount,
    long rowCount,
    long rowsPerSecond,
    long startTimeMillis,
    long durationMillis) {
  public static final long UNLIMITED = Long.MAX_VALUE;

  static final String START_TIME_KEY = "start_time_ms";

  /** Keeps row arithmetic in doubles exact to well below one row. */
  static final long MAX_ROW_COUNT = 1L << 48;

  private static final int MIN_ROW_BYTES = 20;
  private static final int MIN_KEY_COUNT = 500_000;
  private static final int MAX_KEY_COUNT = 1_000_000_000;
  private static final long MAX_ROWS_PER_SECOND = 10_000_000_000L;
  private static final long MAX_START_TIME_MILLIS = 1L << 50;

  /** Reads every option of the generator. */
  public static GeneratorOptions parse(ConnectorOptions options) {
    RowShape shape = options.getEnum("shape", RowShape.CARD_EVENT);
    return new GeneratorOptions(
        options.getLong("seed", 0),
        shape,
        parseRowBytes(options, shape),
        options.getEnum("distribution", KeyDistribution.ZIPF),
        (int) options.getLong("key_count", KeySpace.KEY_COUNT, MIN_KEY_COUNT, MAX_KEY_COUNT),
        parseLimit(options, "row_count", 0, MAX_ROW_COUNT),
        parseLimit(options, "rows_per_second", 1, MAX_ROWS_PER_SECOND),
        options.getLong(START_TIME_KEY, 0, 0, MAX_START_TIME_MILLIS),
        options.findString("duration").isPresent()
            ? options.getDuration("duration", Duration.ZERO).toMillis()
            : UNLIMITED);
  }

  /** Returns options for endless, unpaced rows of {@code shape} with Zipf keys. */
  public static GeneratorOptions createUnlimited(long seed, RowShape shape) {
    return new GeneratorOptions(
        seed,
        shape,
        shape.getDefaultRowBytes(),
        KeyDistribution.ZIPF,
        KeySpace.KEY_COUNT,
        UNLIMITED,
        UNLIMITED,
        0,
        UNLIMITED);
  }

  /**
   * Returns a key that gives a row of some vnode and sequence other values than in {@code other}.
   */
  Optional<String> findKeyWithOtherRows(GeneratorOptions other) {
    if (seed != other.seed) {
      return Optional.of("seed");
    }
    if (shape != other.shape) {
      return Optional.of("shape");
    }
    if (keyCount != other.keyCount) {
      return Optional.of("key_count");
    }
    if (rowBytes != other.rowBytes) {
      return Optional.of("row_bytes");
    }
    return distribution == other.distribution ? Optional.empty() : Optional.of("distribution");
  }

  /** Returns whether every key number is below the default key count. */
  boolean hasSmallKeys() {
    return keyCount <= KeySpace.KEY_COUNT && distribution != KeyDistribution.UNIQUE;
  }

  private static long parseLimit(ConnectorOptions options, String key, long minimum, long maximum) {
    return options.findString(key).isPresent()
        ? options.getLong(key, 0, minimum, maximum)
        : UNLIMITED;
  }

  private static int parseRowBytes(ConnectorOptions options, RowShape shape) {
    String key = "row_bytes";
    if (options.findString(key).isEmpty()) {
      return shape.getDefaultRowBytes();
    }
    if (shape.getDefaultRowBytes() == 0) {
      throw new InvalidOptionException(key, key + ": requires shape incompressible or wide");
    }
    long rowBytes = options.getByteSize(key, 0);
    if (rowBytes < MIN_ROW_BYTES || rowBytes > RowBatch.MAX_ROW_BYTES) {
      throw new InvalidOptionException(
          key,
          "%s: expected %d to %d, but got %d"
              .formatted(key, MIN_ROW_BYTES, RowBatch.MAX_ROW_BYTES, rowBytes));
    }
    return (int) rowBytes;
  }
}
