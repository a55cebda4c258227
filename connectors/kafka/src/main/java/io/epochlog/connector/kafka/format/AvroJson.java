package io.epochlog.connector.kafka.format;

import java.io.IOException;
import org.apache.avro.Schema;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes an Avro value as plain JSON, for a json column. A union becomes its branch. */
final class AvroJson {
  private final AvroInput input;
  private final JsonGenerator output;

  private AvroJson(AvroInput input, JsonGenerator output) {
    this.input = input;
    this.output = output;
  }

  /** Moves past a value, and returns its UTF-8. */
  static byte[] convertValue(AvroInput input, Schema type) throws IOException {
    JsonBuffer text = new JsonBuffer();
    try (JsonGenerator output = JsonMapper.shared().createGenerator(text)) {
      new AvroJson(input, output).copyValue(type, 0);
    }
    return text.toByteArray();
  }

  private void copyValue(Schema type, int depth) throws IOException {
    input.countValue(depth);
    switch (type.getType()) {
      case NULL -> output.writeNull();
      case BOOLEAN -> output.writeBoolean(input.readBoolean());
      case INT -> output.writeNumber(input.readInt());
      case LONG -> output.writeNumber(input.readLong());
      case FLOAT -> output.writeNumber(input.readFloat());
      case DOUBLE -> output.writeNumber(input.readDouble());
      case STRING -> {
        if (LogicalType.fromAvro(type).category() == LogicalType.Category.JSON) {
          NestedDecimals.writeJsonText(output, input.readString());
        } else {
          output.writeString(input.readString());
        }
      }
      case BYTES, FIXED -> copyBinary(type);
      case ENUM ->
          output.writeString(
              type.getEnumSymbols().get(input.readIndex(type.getEnumSymbols().size())));
      case UNION -> copyValue(input.readBranch(type), depth);
      case ARRAY -> {
        output.writeStartArray();
        input.readItems(_ -> copyValue(type.getElementType(), depth + 1));
        output.writeEndArray();
      }
      case MAP -> {
        output.writeStartObject();
        input.readItems(_ -> copyField(input.readString(), type.getValueType(), depth + 1));
        output.writeEndObject();
      }
      case RECORD -> copyRecord(type, depth);
    }
  }

  private void copyRecord(Schema type, int depth) throws IOException {
    if (AvroDecoder.isVariableDecimal(type)) {
      output.writeNumber(AvroDecoder.readVariableDecimal(input, type));
      return;
    }
    output.writeStartObject();
    for (Schema.Field field : type.getFields()) {
      copyField(field.name(), field.schema(), depth + 1);
    }
    output.writeEndObject();
  }

  private void copyField(String name, Schema type, int depth) throws IOException {
    output.writeName(name);
    copyValue(type, depth);
  }

  private void copyBinary(Schema type) throws IOException {
    int start = input.readContent(type);
    int end = input.getPosition();
    LogicalType logicalType = LogicalType.fromAvro(type);
    if (logicalType.category() == LogicalType.Category.DECIMAL) {
      output.writeNumber(
          ColumnWriter.decodeDecimal(input.getData(), start, end, logicalType.scale()));
    } else {
      output.writeBinary(input.getData(), start, end - start);
    }
  }
}
