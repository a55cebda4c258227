package io.epochlog.connector.generator;

import static io.epochlog.connector.generator.GeneratorOptions.START_TIME_KEY;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.client.connector.SourceUpdate;
import io.epochlog.client.connector.Split;
import io.epochlog.core.schema.Schema;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/** The source type {@code generator}. Its options are listed in docs/generator.md. */
public final class GeneratorSourceFactory implements SourceFactory {
  private final InstantSource clock;

  /** Creates a factory on the system clock. */
  public GeneratorSourceFactory() {
    this(InstantSource.system());
  }

  /** Creates a factory whose start times and schedules follow {@code clock}. */
  public GeneratorSourceFactory(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public String getType() {
    return "generator";
  }

  @Override
  public boolean canRetractWholeRows() {
    return false;
  }

  @Override
  public Optional<Schema> getDefaultSchema(ConnectorOptions options) {
    return Optional.of(RowGenerator.createDefaultSchema(GeneratorOptions.parse(options)));
  }

  @Override
  public ConnectorOptions resolveOptions(ConnectorOptions options) {
    return options.findString(START_TIME_KEY).isPresent()
        ? options
        : options.withOption(START_TIME_KEY, Long.toString(clock.millis()));
  }

  @Override
  public SourceUpdate resolveUpdate(SourceState current, ConnectorOptions requested) {
    ConnectorOptions stored = current.options();
    ConnectorOptions updated =
        requested
            .withDefaults(stored, List.of(START_TIME_KEY))
            .withBaseDirectory(stored.getBaseDirectory());
    GeneratorOptions previous = GeneratorOptions.parse(stored);
    GeneratorOptions next = GeneratorOptions.parse(updated);
    Optional<String> changedKey = next.findKeyWithOtherRows(previous);
    if (changedKey.isPresent()) {
      throw new InvalidOptionException(
          changedKey.get(), "cannot change, because it defines the rows that are already saved");
    }
    long savedRowCount = current.splits().stream().mapToLong(GeneratorReader::parseOffset).sum();
    if (next.rowsPerSecond() != previous.rowsPerSecond()
        && next.rowsPerSecond() != GeneratorOptions.UNLIMITED
        && requested.findString(START_TIME_KEY).isEmpty()) {
      // The new schedule continues after the saved rows, with neither a burst nor a pause.
      long startTimeMillis = clock.millis() - savedRowCount * 1000 / next.rowsPerSecond();
      updated = updated.withOption(START_TIME_KEY, Long.toString(Math.max(0, startTimeMillis)));
    }
    if (!next.equals(previous)) {
      checkRowLimits(next, current.splits());
    }
    return new SourceUpdate(updated);
  }

  private static void checkRowLimits(GeneratorOptions options, List<Split> splits) {
    RowGenerator generator =
        new RowGenerator(options, RowGenerator.createDefaultSchema(options), splits.size());
    OfferSchedule schedule = new OfferSchedule(options, generator.getKeySpace());
    for (Split split : splits) {
      long savedRowCount = GeneratorReader.parseOffset(split);
      long rowLimit = schedule.getRowLimit(split.vnodes().start());
      if (savedRowCount > rowLimit) {
        throw new InvalidOptionException(
            options.rowCount() == GeneratorOptions.UNLIMITED ? "duration" : "row_count",
            "vnode %s would have %d rows, but has already saved %d; choose a higher value"
                .formatted(split.id(), rowLimit, savedRowCount));
      }
    }
  }

  @Override
  public Optional<String> findReplayedInput(
      SourceState other, ConnectorOptions options, List<String> splitIds) {
    GeneratorOptions parsed = GeneratorOptions.parse(options);
    return parsed.findKeyWithOtherRows(GeneratorOptions.parse(other.options())).isPresent()
        ? Optional.empty()
        : Optional.of("the generated rows of seed " + parsed.seed());
  }

  @Override
  public GeneratorSource createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    return new GeneratorSource(GeneratorOptions.parse(options), schema, vnodeCount, clock);
  }
}
