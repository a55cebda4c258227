package io.epochlog.connector.generator;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.core.schema.Schema;
import java.time.InstantSource;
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
  public Optional<Schema> getDefaultSchema(ConnectorOptions options) {
    return Optional.of(RowGenerator.createDefaultSchema(GeneratorOptions.parse(options)));
  }

  @Override
  public ConnectorOptions resolveOptions(ConnectorOptions options) {
    return options.findString(GeneratorOptions.START_TIME_KEY).isPresent()
        ? options
        : options.withOption(GeneratorOptions.START_TIME_KEY, Long.toString(clock.millis()));
  }

  @Override
  public GeneratorSource createSource(ConnectorOptions options, Schema schema, int vnodeCount) {
    return new GeneratorSource(GeneratorOptions.parse(options), schema, vnodeCount, clock);
  }
}
