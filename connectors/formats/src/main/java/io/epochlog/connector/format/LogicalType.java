package io.epochlog.connector.format;

import com.google.common.primitives.Ints;
import io.epochlog.connector.text.TimeOptions.TimestampUnit;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.LogicalTypes;
import tools.jackson.databind.JsonNode;

/**
 * What a writer's schema says that a primitive value means.
 *
 * @param scale of a decimal
 * @param unit of a time or a timestamp
 */
record LogicalType(Category category, int scale, TimestampUnit unit) {
  static final LogicalType NONE = create(Category.NONE);
  static final LogicalType DATE = create(Category.DATE);
  static final LogicalType JSON = create(Category.JSON);

  enum Category {
    NONE,
    /** The unscaled value, in big-endian two's complement. */
    DECIMAL,
    /** A structure of {@code scale} and {@code value}. */
    VARIABLE_DECIMAL,
    DATE,
    TIME,
    TIMESTAMP,
    /** A time without a zone, counted as if it were UTC. */
    LOCAL_TIMESTAMP,
    /** A string that holds JSON text. */
    JSON
  }

  static LogicalType createDecimal(int scale) {
    return new LogicalType(Category.DECIMAL, scale, TimestampUnit.MICROSECONDS);
  }

  static LogicalType createTemporal(Category category, TimestampUnit unit) {
    return new LogicalType(category, 0, unit);
  }

  /**
   * Returns the type of a Kafka Connect schema with {@code name} and the parameter {@code scale}.
   */
  static LogicalType fromConnectName(String name, int scale) {
    return switch (name) {
      case "org.apache.kafka.connect.data.Decimal" -> createDecimal(scale);
      case "io.debezium.data.VariableScaleDecimal" -> create(Category.VARIABLE_DECIMAL);
      case "io.debezium.data.Json" -> JSON;
      case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" -> DATE;
      case "io.debezium.time.Time", "org.apache.kafka.connect.data.Time" ->
          createTemporal(Category.TIME, TimestampUnit.MILLISECONDS);
      case "io.debezium.time.MicroTime" ->
          createTemporal(Category.TIME, TimestampUnit.MICROSECONDS);
      case "io.debezium.time.NanoTime" -> createTemporal(Category.TIME, TimestampUnit.NANOSECONDS);
      case "org.apache.kafka.connect.data.Timestamp" ->
          createTemporal(Category.TIMESTAMP, TimestampUnit.MILLISECONDS);
      case "io.debezium.time.Timestamp" ->
          createTemporal(Category.LOCAL_TIMESTAMP, TimestampUnit.MILLISECONDS);
      case "io.debezium.time.MicroTimestamp" ->
          createTemporal(Category.LOCAL_TIMESTAMP, TimestampUnit.MICROSECONDS);
      case "io.debezium.time.NanoTimestamp" ->
          createTemporal(Category.LOCAL_TIMESTAMP, TimestampUnit.NANOSECONDS);
      default -> NONE;
    };
  }

  /** Returns the type of a schema in Kafka Connect's JSON envelope. */
  static LogicalType fromConnectType(JsonNode type) {
    return fromConnectName(
        type.path("name").asString(""), type.path("parameters").path("scale").asInt(0));
  }

  /** Returns the type that an Avro schema states, or else that of its Kafka Connect origin. */
  static LogicalType fromAvro(org.apache.avro.Schema schema) {
    org.apache.avro.LogicalType type = schema.getLogicalType();
    if (type == null) {
      return fromConnectName(
          Objects.requireNonNullElse(schema.getProp("connect.name"), schema.getFullName()),
          schema.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters
                  && parameters.get("scale") instanceof String scale
              ? Objects.requireNonNullElse(Ints.tryParse(scale), 0)
              : 0);
    }
    if (type instanceof LogicalTypes.Decimal decimal) {
      return createDecimal(decimal.getScale());
    }
    String name = type.getName();
    TimestampUnit unit =
        name.endsWith("-millis")
            ? TimestampUnit.MILLISECONDS
            : name.endsWith("-nanos") ? TimestampUnit.NANOSECONDS : TimestampUnit.MICROSECONDS;
    return switch (name) {
      case "date" -> DATE;
      case "time-millis", "time-micros" -> createTemporal(Category.TIME, unit);
      case "timestamp-millis", "timestamp-micros", "timestamp-nanos" ->
          createTemporal(Category.TIMESTAMP, unit);
      case "local-timestamp-millis", "local-timestamp-micros", "local-timestamp-nanos" ->
          createTemporal(Category.LOCAL_TIMESTAMP, unit);
      default -> NONE;
    };
  }

  /** Returns this type as a phrase for an error. */
  String describeType() {
    return "a " + category.name().toLowerCase(Locale.ROOT).replace('_', ' ') + " value";
  }

  private static LogicalType create(Category category) {
    return createTemporal(category, TimestampUnit.MICROSECONDS);
  }
}
