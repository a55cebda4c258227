package io.epochlog.connector.kafka.format;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The options that say how a record becomes a row, with the schemas fetched so far; see
 * docs/connectors/formats.md. Thread-safe.
 */
public final class RecordFormat {
  static final String KEY_ROOT = "$key";
  static final String EVENT_ROOT = "$event";

  private final FieldMapping mapping;
  private final ValueFormat valueFormat;
  private final KeyFormat keyFormat;
  private final Envelope envelope;
  private final DebeziumOptions debezium;
  private final @Nullable SchemaRegistry registry;

  enum ValueFormat {
    JSON,
    AVRO,
    PROTOBUF
  }

  enum KeyFormat {
    AUTO,
    TEXT,
    JSON,
    BINARY,
    AVRO,
    PROTOBUF
  }

  enum Envelope {
    NONE,
    CONNECT,
    DEBEZIUM
  }

  private RecordFormat(ConnectorOptions options) {
    mapping = FieldMapping.parse(options);
    valueFormat = options.getEnum("format", ValueFormat.JSON);
    keyFormat = options.getEnum("key_format", KeyFormat.AUTO);
    envelope = options.getEnum("envelope", Envelope.NONE);
    debezium = DebeziumOptions.parse(options);
    registry = RegistryOptions.parse(options).map(SchemaRegistry::new).orElse(null);
    if (registry == null
        && (valueFormat != ValueFormat.JSON
            || keyFormat == KeyFormat.AVRO
            || keyFormat == KeyFormat.PROTOBUF)) {
      throw options.createMissingKeyError(RegistryOptions.URL);
    }
  }

  /** Reads the options. It opens no connection. */
  public static RecordFormat parse(ConnectorOptions options) {
    return new RecordFormat(options);
  }

  /** Throws {@link InvalidOptionException} unless the options suit the schema and the sinks. */
  public void checkJob(Schema schema, Set<InputRequirement> requirements) {
    List<String> roots = new ArrayList<>(MetadataColumns.ROOTS);
    Collections.addAll(roots, FieldPath.VALUE_ROOT, KEY_ROOT);
    if (hasChangeEvents()) {
      roots.add(EVENT_ROOT);
    }
    mapping.checkColumns(schema, roots);
    MetadataColumns.checkColumns(schema, mapping);
    debezium.checkColumns(schema);
    if (hasChangeEvents() && requirements.contains(InputRequirement.COMPLETE_HISTORY)) {
      throw new InvalidOptionException(
          "envelope",
          "Debezium may repeat events and omit old values, so mode increment would give wrong sums; use mode upsert");
    }
  }

  /** Returns whether the schema's key may be another than that of the records' keys. */
  public boolean allowsOtherKey() {
    return debezium.trustsBefore();
  }

  /** Returns whether the values are Debezium's change events. */
  public boolean hasChangeEvents() {
    return envelope == Envelope.DEBEZIUM;
  }

  boolean hasEnvelope() {
    return envelope != Envelope.NONE;
  }

  FieldMapping getMapping() {
    return mapping;
  }

  ValueFormat getValueFormat() {
    return valueFormat;
  }

  KeyFormat getKeyFormat() {
    return keyFormat;
  }

  DebeziumOptions getDebezium() {
    return debezium;
  }

  SchemaRegistry getRegistry() {
    return requireNonNull(registry);
  }

  PayloadDecoder createValueDecoder(Schema schema, FieldTarget target) {
    return valueFormat == ValueFormat.JSON
        ? createJsonDecoder(schema, target)
        : new RegistryDecoder(schema, this, target, target);
  }

  PayloadDecoder createJsonDecoder(Schema schema, FieldTarget target) {
    return envelope == Envelope.NONE
        ? new JsonDecoder(schema, mapping.times(), target)
        : new ConnectJsonDecoder(schema, this, target);
  }
}
