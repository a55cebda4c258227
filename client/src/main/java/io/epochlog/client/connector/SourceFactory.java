package io.epochlog.client.connector;

import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.Optional;

/** A type of source, found with {@link java.util.ServiceLoader}. */
public interface SourceFactory {
  /** Returns the value of {@code type} in a job file. */
  String getType();

  /** Returns the schema to use when the job file has none. */
  default Optional<Schema> getDefaultSchema(ConnectorOptions options) {
    return Optional.empty();
  }

  /**
   * Runs once, when the job is submitted, and returns the options to store. A source fixes here
   * what must be the same on every worker and after every restart, such as a start time.
   */
  default ConnectorOptions resolveOptions(ConnectorOptions options) throws IOException {
    return options;
  }

  /**
   * Validates the options and creates the source, without I/O. Every supported key must be read
   * from {@code options} here, because a key that is never read is reported as unknown.
   *
   * @throws InvalidOptionException if an option is missing or wrong
   */
  Source createSource(ConnectorOptions options, Schema schema, int vnodeCount);
}
