package io.epochlog.cli.bench;

import static java.util.stream.Collectors.joining;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/** Encodes flat rows as a producer's usual Avro: nullable fields, and UUIDs as strings. */
public final class AvroRecords {
  private AvroRecords() {}

  /** Returns the Avro schema of the records, as JSON. */
  public static String formatSchema(Schema schema) {
    return schema.columns().stream()
        .map(
            column ->
                "{\"name\":\"%s\",\"type\":[\"null\",%s]}"
                    .formatted(column.name(), formatType(column.type())))
        .collect(joining(",", "{\"type\":\"record\",\"name\":\"Event\",\"fields\":[", "]}"));
  }

  /** Encodes one value for each column. None may be null. */
  public static byte[] encodeRecord(List<Object> values) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
    try {
      for (Object value : values) {
        encoder.writeIndex(1);
        switch (value) {
          case Long number -> encoder.writeLong(number);
          case Float number -> encoder.writeFloat(number);
          case Instant time -> encoder.writeLong(ChronoUnit.MICROS.between(Instant.EPOCH, time));
          default -> encoder.writeString(value.toString());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static String formatType(ColumnType type) {
    return switch (type.kind()) {
      case INT8, INT16, INT32 -> "\"int\"";
      case INT64 -> "\"long\"";
      case FLOAT32 -> "\"float\"";
      case TIMESTAMP -> "{\"type\":\"long\",\"logicalType\":\"timestamp-micros\"}";
      default -> "\"string\"";
    };
  }
}
