package io.epochlog.connector.format;

import java.io.IOException;
import org.apache.avro.Schema;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/** Writes an Avro value as plain JSON, for a json column. A union becomes its branch. */
final class AvroJson extends AvroWalker {
  private final JsonGenerator output;

  private AvroJson(JsonGenerator output) {
    this.output = output;
  }

  /** Moves past a value, and returns its UTF-8. */
  static byte[] convertValue(AvroInput input, Schema type) throws IOException {
    JsonBuffer text = new JsonBuffer();
    try (JsonGenerator output = JsonMapper.shared().createGenerator(text)) {
      new AvroJson(output).walkValue(input, type);
    }
    return text.toByteArray();
  }

  @Override
  boolean readScalar(AvroInput input, Schema type) throws IOException {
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
      case BYTES, FIXED -> copyBinary(input, type);
      case ENUM ->
          output.writeString(
              type.getEnumSymbols().get(input.readIndex(type.getEnumSymbols().size())));
      case UNION, ARRAY, MAP, RECORD -> {
        if (type.getType() != Schema.Type.RECORD || !AvroDecoder.isVariableDecimal(type)) {
          return false;
        }
        output.writeNumber(AvroDecoder.readVariableDecimal(input, type));
      }
    }
    return true;
  }

  @Override
  void readMapKey(AvroInput input) throws IOException {
    output.writeName(input.readString());
  }

  @Override
  void startContainer(Schema type) {
    if (type.getType() == Schema.Type.ARRAY) {
      output.writeStartArray();
    } else {
      output.writeStartObject();
    }
  }

  @Override
  void startField(String name) {
    output.writeName(name);
  }

  @Override
  void endContainer(Schema type) {
    if (type.getType() == Schema.Type.ARRAY) {
      output.writeEndArray();
    } else {
      output.writeEndObject();
    }
  }

  private void copyBinary(AvroInput input, Schema type) throws IOException {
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
