package io.epochlog.connector.format;

import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonText;
import java.math.BigDecimal;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Copies a value of Kafka Connect's JSON for a json column, with its decimals as numbers, and its
 * strings of JSON as that JSON. Neither can be recognized without the envelope's schema.
 */
final class NestedDecimals {
  /** Has the limits of a json column. */
  private static final JsonMapper TEXT_MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(JsonText.MAX_NESTING_DEPTH)
                      .maxNameLength(Integer.MAX_VALUE)
                      .maxNumberLength(Integer.MAX_VALUE)
                      .build())
              .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
              .build());

  private final JsonParser input;
  private final JsonGenerator output;

  private NestedDecimals(JsonParser input, JsonGenerator output) {
    this.input = input;
    this.output = output;
  }

  /**
   * Returns whether the Kafka Connect schema {@code type} is a decimal, or contains one or JSON.
   */
  static boolean needsConversion(JsonNode type) {
    return LogicalType.fromConnectType(type).category() != LogicalType.Category.JSON
        && hasEncodedValue(type);
  }

  private static boolean hasEncodedValue(JsonNode type) {
    LogicalType.Category category = LogicalType.fromConnectType(type).category();
    return type.isObject()
        && (category == LogicalType.Category.DECIMAL
            || category == LogicalType.Category.VARIABLE_DECIMAL
            || category == LogicalType.Category.JSON
            || hasEncodedValue(type.path("items"))
            || hasEncodedValue(type.path("keys"))
            || hasEncodedValue(type.path("values"))
            || type.path("fields").valueStream().anyMatch(NestedDecimals::hasEncodedValue));
  }

  /**
   * Writes the JSON in {@code text}. Other text, such as a placeholder of Debezium, stays a string.
   */
  static void writeJsonText(JsonGenerator output, String text) {
    if (isOneValue(text)) {
      output.writeRawValue(text);
    } else {
      output.writeString(text);
    }
  }

  private static boolean isOneValue(String text) {
    try (JsonParser parser = TEXT_MAPPER.createParser(text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (StreamConstraintsException _) {
      throw InputException.createMismatch(
          "JSON of at most %d levels".formatted(JsonText.MAX_NESTING_DEPTH));
    } catch (JacksonException _) {
      return false;
    }
  }

  /** Converts the valid JSON in {@code json[start, end)}, whose schema is {@code type}. */
  static byte[] convertValue(byte[] json, int start, int end, JsonNode type) {
    JsonBuffer text = new JsonBuffer();
    try (JsonParser input = JsonMapper.shared().createParser(json, start, end - start);
        JsonGenerator output = JsonMapper.shared().createGenerator(text)) {
      input.nextToken();
      new NestedDecimals(input, output).copyValue(type);
    } catch (JacksonException e) {
      // The parser's message may quote the value.
      throw InputException.createMismatch("decimals in base64, within the limits of JSON text");
    }
    return text.toByteArray();
  }

  private void copyValue(JsonNode type) {
    LogicalType logicalType = LogicalType.fromConnectType(type);
    JsonToken token = input.currentToken();
    if (token == JsonToken.VALUE_STRING && logicalType.category() == LogicalType.Category.DECIMAL) {
      output.writeNumber(decodeDecimal(input.getBinaryValue(), logicalType.scale()));
    } else if (token == JsonToken.VALUE_STRING
        && logicalType.category() == LogicalType.Category.JSON) {
      writeJsonText(output, input.getString());
    } else if (token == JsonToken.START_OBJECT
        && logicalType.category() == LogicalType.Category.VARIABLE_DECIMAL) {
      copyVariableDecimal();
    } else if (token == JsonToken.START_OBJECT) {
      output.writeStartObject();
      for (String name = input.nextName(); name != null; name = input.nextName()) {
        output.writeName(name);
        input.nextToken();
        copyValue(findMemberType(type, name));
      }
      output.writeEndObject();
    } else if (token == JsonToken.START_ARRAY) {
      copyArray(type, /* isMapEntry= */ false);
    } else if (token.isNumeric()) {
      output.writeNumber(input.getString());
    } else {
      output.copyCurrentEvent(input);
    }
  }

  /** A map whose keys are not strings is an array of pairs. */
  private void copyArray(JsonNode type, boolean isMapEntry) {
    output.writeStartArray();
    for (int index = 0; input.nextToken() != JsonToken.END_ARRAY; index++) {
      if (isMapEntry) {
        copyValue(type.path(index == 0 ? "keys" : "values"));
      } else if (type.has("keys") && input.currentToken() == JsonToken.START_ARRAY) {
        copyArray(type, /* isMapEntry= */ true);
      } else {
        copyValue(type.path("items"));
      }
    }
    output.writeEndArray();
  }

  private void copyVariableDecimal() {
    byte[] unscaled = new byte[0];
    int scale = Integer.MAX_VALUE;
    for (String name = input.nextName(); name != null; name = input.nextName()) {
      input.nextToken();
      switch (name) {
        case "scale" -> scale = input.getIntValue();
        case "value" -> unscaled = input.getBinaryValue();
        default -> throw InputException.createMismatch("a decimal with the fields scale and value");
      }
    }
    output.writeNumber(decodeDecimal(unscaled, scale));
  }

  private static BigDecimal decodeDecimal(byte[] unscaled, int scale) {
    return ColumnWriter.decodeDecimal(unscaled, 0, unscaled.length, scale);
  }

  private static JsonNode findMemberType(JsonNode type, String name) {
    for (JsonNode field : type.path("fields")) {
      if (field.path("field").asString("").equals(name)) {
        return field;
      }
    }
    return type.path("values");
  }
}
