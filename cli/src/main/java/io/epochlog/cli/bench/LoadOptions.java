package io.epochlog.cli.bench;

import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.KeyDistribution;
import io.epochlog.connector.generator.RowShape;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.text.Quantities;
import io.epochlog.jobs.common.CommandException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that describe a benchmark's load, as a picocli mixin. */
public final class LoadOptions {
  /** The default with Kafka input: a tenth of the main job, which one PostgreSQL server takes. */
  public static final String KAFKA_RATE = "200000";

  /** The default with Kafka input, which has a partition for each actor. */
  public static final int KAFKA_ACTOR_COUNT = 40;

  private static final String UNPACED = "max";
  private static final Duration MIN_DURATION = Duration.ofSeconds(2);

  @Option(
      names = "--actors",
      paramLabel = "N",
      description = "Writers, and readers (default: 400, or 40 with Kafka input).")
  public int actorCount = 400;

  @Option(
      names = "--rate",
      paramLabel = "N|max",
      description =
          "Rows offered per second, whether or not they are taken (default: 2000000, or"
              + " 200000 with Kafka input).")
  public String rate = "2000000";

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Unmeasured load (default: 15s).")
  public Duration warmUp = Duration.ofSeconds(15);

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "Measured load with a healthy sink (default: 60s).")
  public Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--outage",
      paramLabel = "TIME",
      description = "A sink outage after --duration, followed by the catch-up (default: 0s).")
  public Duration outage = Duration.ZERO;

  @Option(
      names = "--drop-page-cache",
      description = "Evict the stored log from the page cache before the catch-up (Linux).")
  public boolean dropPageCache;

  @Option(
      names = "--pause-source",
      description = "Pause the source as the outage ends; the catch-up lasts until the last row.")
  public boolean pauseSource;

  @Option(names = "--restart-readers", description = "Restart all readers as the outage ends.")
  public boolean restartReaders;

  @Option(
      names = "--mode",
      paramLabel = "NAME",
      description = "append (default), or increment or upsert into a table that holds every key.")
  public WriteMode mode = WriteMode.APPEND;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the rows (default: random).")
  public long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--shape",
      paramLabel = "NAME",
      description =
          "card_event (default), feature (for the keyed modes), tiny, features_1k, json_event,"
              + " incompressible or wide.")
  public @Nullable RowShape shape;

  @Option(
      names = "--row-bytes",
      paramLabel = "SIZE",
      description = "The row size of the shapes incompressible and wide.")
  @Nullable String rowBytes;

  @Option(
      names = "--distribution",
      paramLabel = "NAME",
      description = "How keys are drawn: zipf (default), hot_key, uniform or unique.")
  KeyDistribution distribution = KeyDistribution.ZIPF;

  @Option(
      names = "--key-count",
      paramLabel = "N",
      description = "Distinct keys (default: 10000000).")
  @Nullable String keyCount;

  @Option(names = "--vnodes", paramLabel = "N", description = "Virtual nodes (default: 4096).")
  public int vnodeCount = 4096;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to put the run's temporary directory; it selects the disk.")
  public @Nullable Path parentDirectory;

  @Option(names = "--json", description = "Print the report as one line of JSON.")
  public boolean json;

  /** Returns whether rows have scheduled offer times; false for {@code --rate max}. */
  public boolean isPaced() {
    return !rate.equalsIgnoreCase(UNPACED);
  }

  /** Returns whether the run has an outage and a catch-up. */
  public boolean hasOutage() {
    return outage.isPositive();
  }

  /** Returns whether the sink keeps one row for each key. */
  public boolean isKeyed() {
    return mode != WriteMode.APPEND;
  }

  /** Throws {@link CommandException} if the flags do not describe a run. */
  public void validateOptions() {
    if (isPaced()) {
      parseRate();
    } else if (hasOutage()) {
      throw new CommandException("--outage needs a numeric --rate, which defines the catch-up");
    }
    if (actorCount < 1 || actorCount > vnodeCount) {
      throw new CommandException(
          "--actors: expected 1 to --vnodes (%d), got %d".formatted(vnodeCount, actorCount));
    }
    if (duration.compareTo(MIN_DURATION) < 0) {
      throw new CommandException("--duration: expected at least 2s, to span two checkpoints");
    }
    if ((pauseSource || restartReaders) && !hasOutage()) {
      throw new CommandException("--pause-source and --restart-readers need an --outage");
    }
    if (isKeyed() && getShape() != RowShape.FEATURE) {
      throw new CommandException("--mode increment and --mode upsert need --shape feature");
    }
    if (dropPageCache && !(hasOutage() && PageCache.isSupported())) {
      throw new CommandException("--drop-page-cache needs an --outage, and Linux");
    }
  }

  /** Returns the options of an endless generator whose schedule starts at the given time. */
  public Map<String, String> createGeneratorOptions(long startTimeMillis) {
    Map<String, String> options = new LinkedHashMap<>();
    options.put("type", "generator");
    options.put("seed", Long.toString(seed));
    options.put("shape", getShape().name().toLowerCase(Locale.ROOT));
    options.put("distribution", distribution.name().toLowerCase(Locale.ROOT));
    options.put("start_time_ms", Long.toString(startTimeMillis));
    if (isPaced()) {
      options.put("rows_per_second", Long.toString(parseRate()));
    }
    if (rowBytes != null) {
      options.put("row_bytes", rowBytes);
    }
    if (keyCount != null) {
      options.put("key_count", keyCount);
    }
    return options;
  }

  /** Returns a local source of {@link #createGeneratorOptions}, with {@code splitCount} splits. */
  public GeneratorSource createSource(long startTimeMillis, int splitCount) {
    return GeneratorJob.createSource(createGeneratorOptions(startTimeMillis), splitCount);
  }

  private RowShape getShape() {
    return Objects.requireNonNullElse(shape, isKeyed() ? RowShape.FEATURE : RowShape.CARD_EVENT);
  }

  /** Returns the rows per second of a paced load. */
  public long parseRate() {
    String problem = "--rate: expected a positive number or max, got " + rate;
    try {
      long rowsPerSecond = Quantities.parseLong(rate);
      if (rowsPerSecond < 1) {
        throw new CommandException(problem);
      }
      return rowsPerSecond;
    } catch (IllegalArgumentException e) {
      throw new CommandException(problem, e);
    }
  }
}
