package io.epochlog.benchmarks.formats;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;

/** Encodes flat rows as Protobuf messages, with UUIDs as strings. */
final class ProtobufRecords {
  private ProtobufRecords() {}

  /** Returns the text of a .proto file with one message. */
  static String formatSchema(Schema schema) {
    StringBuilder text =
        new StringBuilder(
            "syntax = \"proto3\"; import \"google/protobuf/timestamp.proto\"; message Event {");
    for (int index = 0; index < schema.getColumnCount(); index++) {
      Column column = schema.getColumn(index);
      String type =
          switch (column.type().kind()) {
            case INT8, INT16, INT32, INT64 -> "int64";
            case FLOAT32 -> "float";
            case TIMESTAMP -> "google.protobuf.Timestamp";
            default -> "string";
          };
      text.append(" %s %s = %d;".formatted(type, column.name(), index + 1));
    }
    return text.append(" }").toString();
  }

  /** Encodes the index of the file's first message, and then one value for each column. */
  static byte[] encodeRecord(List<Object> values) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(0);
    CodedOutputStream output = CodedOutputStream.newInstance(bytes, 256);
    try {
      for (int number = 1; number <= values.size(); number++) {
        switch (values.get(number - 1)) {
          case Long value -> output.writeInt64(number, value);
          case Float value -> output.writeFloat(number, value);
          case Instant time ->
              output.writeMessage(
                  number,
                  Timestamp.newBuilder()
                      .setSeconds(time.getEpochSecond())
                      .setNanos(time.getNano())
                      .build());
          case Object value -> output.writeString(number, value.toString());
        }
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
