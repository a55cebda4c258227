package io.epochlog.connector.format;

import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.connector.text.JsonObjectParser.RawValueDecoder;
import io.epochlog.connector.text.JsonText;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Decodes the output of Kafka Connect's JsonConverter, with or without its schema envelope. */
final class ConnectJsonDecoder implements PayloadDecoder {
  private static final int MAX_SCHEMA_BYTES = 1 << 20;

  /** A topic's partitions may be at different versions of the schema. */
  private static final int MAX_VERSION_COUNT = 4;

  private final Schema schema;
  private final RecordFormat format;
  private final FieldTarget target;
  private final ConnectValues values;
  private final JsonDecoder schemaless;
  private final List<Version> versions = new ArrayList<>();

  private record Version(byte[] schemaText, JsonDecoder decoder, NullToastFields nullToastFields) {}

  ConnectJsonDecoder(Schema schema, RecordFormat format, FieldTarget target) {
    this.schema = schema;
    this.format = format;
    this.target = target;
    values = new ConnectValues(schema, format);
    schemaless = new JsonDecoder(schema, format, target);
    for (int column = 0; column < schema.getColumnCount(); column++) {
      schemaless.getParser().setDecoder(column, values.findSchemalessDecoder(column));
    }
  }

  @Override
  public void decodePayload(RowBuilder row, byte[] data, int prefixStart, int end) {
    int start = JsonDecoder.skipPrefix(data, prefixStart, end);
    int schemaStart = findSchema(data, start, end);
    JsonDecoder decoder =
        schemaStart < 0 ? schemaless : getVersion(data, schemaStart, end).decoder();
    decoder.decodePayload(row, data, start, end);
  }

  @Override
  public boolean isNull(byte[] data, int prefixStart, int end) {
    int start = JsonDecoder.skipPrefix(data, prefixStart, end);
    int lastEnd = JsonDecoder.trimEnd(data, start, JsonDecoder.trimEnd(data, start, end) - 1);
    // This spares most records a scan of their schema.
    boolean mayBeNull =
        (lastEnd > start && data[lastEnd - 1] == 'l')
            || JsonText.matchField(data, start, end, '{', "\"payload\"") >= 0;
    if (!mayBeNull) {
      return false;
    }
    int payloadStart = findPayload(data, start, end);
    return payloadStart < 0
        ? schemaless.isNull(data, start, end)
        : data[payloadStart] == 'n'
            && JsonText.findValueEnd(data, start, end) == JsonDecoder.trimEnd(data, start, end);
  }

  @Override
  public NullToastFields getNullToastFields(byte[] data, int prefixStart, int end) {
    int schemaStart = findSchema(data, JsonDecoder.skipPrefix(data, prefixStart, end), end);
    return schemaStart < 0
        ? NullToastFields.NONE
        : getVersion(data, schemaStart, end).nullToastFields();
  }

  /** Returns the index of the envelope's payload, or -1 if the text is no envelope. */
  static int findPayload(byte[] data, int start, int end) {
    int schemaStart = findSchema(data, start, end);
    if (schemaStart < 0) {
      return -1;
    }
    int payloadStart = JsonText.matchField(data, start, end, '{', "\"payload\"");
    return payloadStart >= 0
        ? payloadStart
        : JsonText.matchField(
            data, JsonText.findValueEnd(data, schemaStart, end), end, ',', "\"payload\"");
  }

  /** Returns the index of the envelope's schema, or -1. A tool may have sorted the two fields. */
  private static int findSchema(byte[] data, int start, int end) {
    int payloadStart = JsonText.matchField(data, start, end, '{', "\"payload\"");
    int schemaStart =
        payloadStart < 0
            ? JsonText.matchField(data, start, end, '{', "\"schema\"")
            : JsonText.matchField(
                data, JsonText.findValueEnd(data, payloadStart, end), end, ',', "\"schema\"");
    return schemaStart >= 0 && (data[schemaStart] == '{' || data[schemaStart] == 'n')
        ? schemaStart
        : -1;
  }

  private Version getVersion(byte[] data, int schemaStart, int end) {
    for (Version version : versions) {
      if (JsonDecoder.startsWith(data, schemaStart, end, version.schemaText())) {
        return version;
      }
    }
    int schemaEnd = JsonText.findValueEnd(data, schemaStart, end);
    if (schemaEnd - schemaStart > MAX_SCHEMA_BYTES) {
      throw new InputException(
          "the envelope's schema exceeds the limit of " + MAX_SCHEMA_BYTES + " bytes");
    }
    byte[] schemaText = Arrays.copyOfRange(data, schemaStart, schemaEnd);
    FieldTarget envelope =
        new FieldTarget.Container(
            "",
            Map.of("schema", FieldTarget.IGNORED, "payload", target),
            Map.of(),
            /* ignoresOthers= */ false);
    JsonDecoder decoder = new JsonDecoder(schema, format, envelope);
    try {
      JsonNode type = JsonMapper.shared().readTree(schemaText);
      assignDecoders(decoder.getParser(), target, type);
      versions.addFirst(new Version(schemaText, decoder, NullToastFields.fromConnect(type)));
    } catch (JacksonException e) {
      throw new InputException("the envelope's schema is not a Kafka Connect schema");
    }

    if (versions.size() > MAX_VERSION_COUNT) {
      versions.removeLast();
    }
    return versions.getFirst();
  }

  /** Columns whose type the envelope does not state are read as if it had no schema. */
  private void assignDecoders(JsonObjectParser parser, FieldTarget current, JsonNode type) {
    switch (current) {
      case FieldTarget.Ignored _, FieldTarget.Presence _ -> {}
      case FieldTarget.Leaf(int column) ->
          parser.setDecoder(column, findValueDecoder(column, type));
      case FieldTarget.Multiple(List<FieldTarget> parts) ->
          parts.forEach(part -> assignDecoders(parser, part, type));
      case FieldTarget.Container container -> {
        container
            .getElements()
            .values()
            .forEach(element -> assignDecoders(parser, element, type.path("items")));
        container
            .getFields()
            .values()
            .forEach(entry -> assignDecoders(parser, entry, type.path("values")));
        for (JsonNode field : type.path("fields")) {
          FieldTarget child = container.findNamedField(field.path("field").asString(""));
          if (child != null) {
            assignDecoders(parser, child, field);
          }
        }
      }
    }
  }

  private @Nullable RawValueDecoder findValueDecoder(int column, JsonNode type) {
    if (!type.isObject()) {
      return values.findSchemalessDecoder(column);
    }
    if (schema.getColumn(column).type().kind() == Kind.JSON
        && NestedDecimals.needsConversion(type)) {
      return (row, _, json, start, end) -> {
        row.setBytes(column, NestedDecimals.convertValue(json, start, end, type));
        return true;
      };
    }
    LogicalType logicalType = LogicalType.fromConnectType(type);
    return type.path("type").asString("").equals("string")
        ? values.findStringDecoder(column, logicalType)
        : values.findDecoder(column, logicalType);
  }
}
