package io.epochlog.connector.format;

import com.google.common.primitives.Ints;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.text.Convention;
import io.epochlog.connector.text.Conventions;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The options that say how a record becomes a row, with the schemas fetched so far; see
 * docs/connectors/formats.md. Thread-safe.
 */
public final class RecordFormat {
  static final String KEY_ROOT = "$key";
  static final String EVENT_ROOT = "$event";

  /**
   * Set by the submission. Without it, {@code $key} is the text of the envelope, as in format
   * version 2.
   */
  static final String KEY_PAYLOADS = "key_payloads";

  private static final String HEX_BYTES = "hex_bytes";

  private final FieldMapping mapping;
  private final boolean readsKeyPayloads;
  private final ValueFormat valueFormat;
  private final KeyFormat keyFormat;
  private final Envelope envelope;
  private final DebeziumOptions debezium;
  private final Conventions conventions;
  private final List<String> protobufMessages;
  private final @Nullable SchemaRegistry valueRegistry;
  private final @Nullable SchemaRegistry keyRegistry;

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
    // An envelope has debezium.hex_bytes, which follows the types of its schema.
    conventions =
        envelope == Envelope.NONE
            ? new Conventions.DeclaredConventions(
                Conventions.NONE,
                options
                    .findString(HEX_BYTES)
                    .map(_ -> options.getBoolean(HEX_BYTES, false))
                    .orElse(null))
            : Conventions.NONE;
    readsKeyPayloads = options.getBoolean(KEY_PAYLOADS, false);
    protobufMessages = options.getList(ProtobufMessages.OPTION);
    Optional<RegistryOptions> registry = RegistryOptions.parse(options);
    Optional<String> topic = options.findString("topic");
    valueRegistry =
        registry
            .map(parsed -> new SchemaRegistry(parsed, topic.map(name -> name + "-value")))
            .orElse(null);
    keyRegistry =
        registry
            .map(parsed -> new SchemaRegistry(parsed, topic.map(name -> name + "-key")))
            .orElse(null);
    if (registry.isEmpty()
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

  /** Returns whether a key column has a path that begins at {@code root}, such as $topic. */
  public boolean hasKeyColumnFrom(Schema schema, String root) {
    return findKeyColumns(schema, root).length > 0;
  }

  /** Returns whether the records of one partition and record key all have the same schema key. */
  public boolean takesKeyFromRecordKey(Schema schema) {
    return Stream.of(KEY_ROOT, "$topic", "$partition")
            .mapToInt(root -> findKeyColumns(schema, root).length)
            .sum()
        == schema.key().size();
  }

  int[] findKeyColumns(Schema schema, String root) {
    return Arrays.stream(mapping.findColumns(schema, root))
        .filter(column -> Ints.contains(schema.getKeyIndexes(), column))
        .toArray();
  }

  /** Returns whether the schema's key may be another than that of the records' keys. */
  public boolean allowsOtherKey() {
    return debezium.trustsBefore();
  }

  /**
   * Returns whether {@code rejection} is of a record that may be valid, and lacks only an option.
   */
  public static boolean needsOption(InputException rejection) {
    String error = String.valueOf(rejection.getMessage());
    return DebeziumOptions.isRequestedBy(error)
        || error.contains("set " + HEX_BYTES)
        || error.contains(ProtobufMessages.OPTION)
        || error.contains(Convention.DAY_FIRST.getOptionAdvice());
  }

  /**
   * Returns {@code requested}, with {@link #KEY_PAYLOADS} if it takes the whole key of an envelope.
   */
  public static ConnectorOptions enableKeyPayloads(ConnectorOptions requested) {
    return takesWholeKey(requested) ? requested.withOption(KEY_PAYLOADS, "true") : requested;
  }

  /**
   * Like {@link #enableKeyPayloads}, but a job that has stored whole envelopes as keys goes on
   * doing so.
   */
  public static ConnectorOptions keepKeyPayloads(
      ConnectorOptions stored, ConnectorOptions requested) {
    return takesWholeKey(stored)
        ? requested.withDefaults(stored, List.of(KEY_PAYLOADS))
        : enableKeyPayloads(requested);
  }

  private static boolean takesWholeKey(ConnectorOptions options) {
    return options.getEnum("envelope", Envelope.NONE) != Envelope.NONE
        && FieldMapping.parse(options)
            .pathsByColumn()
            .containsValue(new FieldPath(KEY_ROOT, List.of()));
  }

  boolean readsKeyPayloads() {
    return readsKeyPayloads;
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

  Conventions getConventions() {
    return conventions;
  }

  DebeziumOptions getDebezium() {
    return debezium;
  }

  List<String> getProtobufMessages() {
    return protobufMessages;
  }

  @Nullable SchemaRegistry getKeyRegistry() {
    return keyRegistry;
  }

  PayloadDecoder createValueDecoder(Schema schema, FieldTarget target) {
    return valueFormat == ValueFormat.JSON
        ? createJsonDecoder(schema, target)
        : new RegistryDecoder(schema, this, valueRegistry, target, target);
  }

  PayloadDecoder createJsonDecoder(Schema schema, FieldTarget target) {
    return envelope == Envelope.NONE
        ? new JsonDecoder(schema, this, target)
        : new ConnectJsonDecoder(schema, this, target);
  }
}
