package io.epochlog.connector.format;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.PayloadRun;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a schema registry's wire format: a zero byte, a schema id of four bytes, and the data.
 */
final class RegistryDecoder implements PayloadDecoder {
  static final int HEADER_BYTES = 5;
  private static final int MAX_DECODER_COUNT = 64;

  private final Schema schema;
  private final RecordFormat format;
  private final @Nullable SchemaRegistry registry;
  private final FieldTarget structureTarget;
  private final FieldTarget scalarTarget;
  private final ColumnWriter writer;
  private final Map<Integer, PayloadDecoder> decodersById = new HashMap<>();
  private int lastId;
  private @Nullable PayloadDecoder lastDecoder;

  /** Creates a decoder that gives data to {@code scalarTarget} if its schema has no fields. */
  RegistryDecoder(
      Schema schema,
      RecordFormat format,
      @Nullable SchemaRegistry registry,
      FieldTarget structureTarget,
      FieldTarget scalarTarget) {
    this.schema = schema;
    this.format = format;
    this.registry = registry;
    this.structureTarget = structureTarget;
    this.scalarTarget = scalarTarget;
    writer = new ColumnWriter(schema, format);
  }

  static boolean hasHeader(byte[] data, int start, int end) {
    return end - start >= HEADER_BYTES && data[start] == 0;
  }

  @Override
  public void decodePayload(RowBuilder row, byte[] data, int start, int end) {
    getDecoder(data, start, end).decodePayload(row, data, start + HEADER_BYTES, end);
  }

  /** Converts only values with the schema of the last single one, so it needs no registry. */
  @Override
  public void decodeRun(PayloadRun run, RowBatch output) {
    if (lastDecoder == null) {
      run.endRun(0);
      return;
    }
    for (int index = 0; index < run.getCount(); index++) {
      int start = run.getPositions()[index];
      int end = run.getEnds()[index];
      if (hasHeader(run.getData(), start, end)
          && readSchemaId(run.getData(), start, end) == lastId) {
        run.getPositions()[index] = start + HEADER_BYTES;
      } else {
        run.endRun(index);
      }
    }
    lastDecoder.decodeRun(run, output);
  }

  @Override
  public boolean isNull(byte[] data, int start, int end) {
    return getDecoder(data, start, end).isNull(data, start + HEADER_BYTES, end);
  }

  @Override
  public boolean isFromConnect(byte[] data, int start, int end) {
    return getDecoder(data, start, end).isFromConnect(data, start + HEADER_BYTES, end);
  }

  @Override
  public NullToastFields getNullToastFields(byte[] data, int start, int end) {
    return getDecoder(data, start, end).getNullToastFields(data, start + HEADER_BYTES, end);
  }

  private PayloadDecoder getDecoder(byte[] data, int start, int end) {
    int id = readSchemaId(data, start, end);
    return lastDecoder != null && id == lastId ? lastDecoder : selectDecoder(id);
  }

  private PayloadDecoder selectDecoder(int id) {
    PayloadDecoder decoder = decodersById.get(id);
    if (decoder == null) {
      decoder = createDecoder(id, requireNonNull(registry).getSchema(id));
      if (decodersById.size() == MAX_DECODER_COUNT) {
        decodersById.clear();
      }
      decodersById.put(id, decoder);
    }
    lastId = id;
    lastDecoder = decoder;
    return decoder;
  }

  /** Returns whether the schema of {@code data[start, end)} has fields. */
  boolean isStructure(byte[] data, int start, int end) {
    return !(requireNonNull(registry).getSchema(readSchemaId(data, start, end))
            instanceof WriterSchema.Avro avro)
        || hasFields(avro.schema());
  }

  private PayloadDecoder createDecoder(int schemaId, WriterSchema writerSchema) {
    return switch (writerSchema) {
      case WriterSchema.Avro avro ->
          new AvroDecoder(
              avro.schema(), hasFields(avro.schema()) ? structureTarget : scalarTarget, writer);
      case WriterSchema.Protobuf protobuf ->
          new ProtobufDecoder(protobuf.file(), schemaId, structureTarget, writer, format);
      case WriterSchema.Json _ -> format.createJsonDecoder(schema, structureTarget);
    };
  }

  private static boolean hasFields(org.apache.avro.Schema type) {
    return switch (type.getType()) {
      case RECORD, MAP -> true;
      case UNION -> type.getTypes().stream().anyMatch(RegistryDecoder::hasFields);
      default -> false;
    };
  }

  private static int readSchemaId(byte[] data, int start, int end) {
    if (!hasHeader(data, start, end)) {
      throw new InputException(
          "expected a schema registry's header, which is a zero byte and a schema id; check format and key_format");
    }
    return Ints.fromBytes(data[start + 1], data[start + 2], data[start + 3], data[start + 4]);
  }
}
