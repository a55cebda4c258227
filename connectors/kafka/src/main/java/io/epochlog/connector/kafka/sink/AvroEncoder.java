package io.epochlog.connector.kafka.sink;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.format.RegistryClient;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/** Encodes columns as an Avro record in the wire format of Confluent's Schema Registry. */
final class AvroEncoder implements RowEncoder {
  private final int[] columnIndexes;
  private final boolean isKey;
  private final byte[] header;

  /** Registers the schema under the subject {@code TOPIC-key} or {@code TOPIC-value}. */
  AvroEncoder(KafkaSinkOptions options, int[] columnIndexes, boolean isKey)
      throws IOException, InterruptedException {
    this.columnIndexes = columnIndexes;
    this.isKey = isKey;
    List<Schema.Field> fields = new ArrayList<>();
    for (int index : columnIndexes) {
      Column column = options.schema().getColumn(index);
      Schema type = convertType(column.type());
      fields.add(
          isKey
              ? new Schema.Field(column.name(), type)
              : new Schema.Field(
                  column.name(),
                  Schema.createUnion(Schema.create(Schema.Type.NULL), type),
                  null,
                  JsonProperties.NULL_VALUE));
    }
    int schemaId =
        RegistryClient.registerSchema(
            options.registry().orElseThrow(),
            options.topic() + (isKey ? "-key" : "-value"),
            Schema.createRecord(isKey ? "Key" : "Value", null, "io.epochlog", false, fields)
                .toString());
    header = ByteBuffer.allocate(1 + Integer.BYTES).putInt(1, schemaId).array();
  }

  static void checkColumnNames(List<Column> columns) {
    for (Column column : columns) {
      if (!column.name().matches("[A-Za-z_]\\w*")) {
        throw new InvalidOptionException(
            "format",
            "column \"%s\" is not a valid Avro name; rename it with AS in the sink's query"
                .formatted(column.name()));
      }
    }
  }

  @Override
  public byte[] encodeRow(RowBatch rows, int row) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(header);
    BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
    for (int index : columnIndexes) {
      ColumnVector vector = rows.getColumn(index);
      if (!isKey) {
        encoder.writeIndex(vector.isNull(row) ? 0 : 1);
      }
      if (vector.isNull(row)) {
        continue;
      }
      switch (rows.getSchema().getColumn(index).type().kind()) {
        case BOOLEAN -> encoder.writeBoolean(vector.getBoolean(row));
        case INT8, INT16, INT32, INT64, DATE, TIMESTAMP ->
            encoder.writeLong(vector.getLongVector(0)[row]);
        case FLOAT32 -> encoder.writeFloat(vector.getFloat(row));
        case FLOAT64 -> encoder.writeDouble(vector.getDouble(row));
        case DECIMAL -> encoder.writeBytes(vector.getDecimal(row).unscaledValue().toByteArray());
        case STRING, JSON, BYTES -> encoder.writeBytes(vector.getBytes(row));
        case UUID -> encoder.writeString(vector.getUuid(row).toString());
      }
    }
    return output.toByteArray();
  }

  private static Schema convertType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
      case INT8, INT16, INT32 -> Schema.create(Schema.Type.INT);
      case INT64 -> Schema.create(Schema.Type.LONG);
      case FLOAT32 -> Schema.create(Schema.Type.FLOAT);
      case FLOAT64 -> Schema.create(Schema.Type.DOUBLE);
      case DECIMAL ->
          LogicalTypes.decimal(type.precision(), type.scale())
              .addToSchema(Schema.create(Schema.Type.BYTES));
      case STRING, JSON -> Schema.create(Schema.Type.STRING);
      case BYTES -> Schema.create(Schema.Type.BYTES);
      case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
      case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      case TIMESTAMP -> LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
    };
  }
}
