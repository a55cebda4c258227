package io.epochlog.connector.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Doubles;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The default that an event's schema states for a nullable field.
 *
 * @param columnType can hold every value of the field
 * @param text the default in a column of that type
 */
record FieldDefault(ColumnType columnType, String text) {
  /** Returns null unless {@code field} is optional and has a valid default. */
  static @Nullable FieldDefault fromConnect(JsonNode field) {
    JsonNode value = field.path("default");
    if (!field.path("optional").asBoolean(false) || value.isMissingNode() || value.isNull()) {
      return null;
    }
    String type = field.path("type").asString("");
    if (type.startsWith("int") && value.isIntegralNumber()) {
      return new FieldDefault(ColumnType.INT64, value.asString());
    }
    if (type.equals("string") && value.isString()) {
      return new FieldDefault(ColumnType.STRING, value.asString());
    }
    byte[] json = value.toString().getBytes(UTF_8);
    try {
      return createJson(NestedDecimals.convertValue(json, 0, json.length, field));
    } catch (InputException _) {
      return null;
    }
  }

  /** Returns null unless {@code field} is nullable and has a valid default other than null. */
  static @Nullable FieldDefault fromAvro(Schema.Field field) {
    if (!field.schema().isNullable() || !field.hasDefaultValue()) {
      return null;
    }
    try {
      return switch (field.defaultVal()) {
        case null -> null;
        case JsonProperties.Null _ -> null;
        case Integer number -> new FieldDefault(ColumnType.INT64, number.toString());
        case Long number -> new FieldDefault(ColumnType.INT64, number.toString());
        case String value -> new FieldDefault(ColumnType.STRING, value);
        default -> createJson(convertAvroDefault(field));
      };
    } catch (IOException | AvroRuntimeException | InputException _) {
      return null;
    }
  }

  /** Returns whether the first row of {@code values}, a column of {@link #columnType}, has it. */
  boolean matchesValue(ColumnVector values) {
    if (values.isNull(0)) {
      return false;
    }
    String value =
        columnType.equals(ColumnType.INT64)
            ? Long.toString(values.getLong(0))
            : values.getString(0);
    Double number = columnType.equals(ColumnType.JSON) ? Doubles.tryParse(text) : null;
    return value.equals(text) || (number != null && number.equals(Doubles.tryParse(value)));
  }

  private static byte[] convertAvroDefault(Schema.Field field) throws IOException {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    new GenericDatumWriter<>(field.schema())
        .write(
            GenericData.get().getDefaultValue(field),
            EncoderFactory.get().directBinaryEncoder(encoded, null));
    return AvroJson.convertValue(
        new AvroInput(encoded.toByteArray(), 0, encoded.size()), field.schema());
  }

  private static FieldDefault createJson(byte[] json) {
    return new FieldDefault(ColumnType.JSON, new String(json, UTF_8));
  }
}
