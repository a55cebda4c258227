package io.epochlog.client.connector;

import io.epochlog.core.schema.Schema;

/** A type of sink, found with {@link java.util.ServiceLoader}. */
public interface SinkFactory {
  /** Returns the value of {@code type} in a job file. */
  String getType();

  /**
   * Validates the options and creates the sink, without I/O. Every supported key must be read from
   * {@code options} here, because a key that is never read is reported as unknown.
   *
   * @throws InvalidOptionException if an option is missing or wrong
   */
  Sink createSink(ConnectorOptions options, Schema schema);
}
