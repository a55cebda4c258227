package io.epochlog.cli.bench;

/** Where a benchmark's job gets its rows. */
public enum InputType {
  GENERATOR,
  KAFKA_JSON,
  KAFKA_AVRO
}
