package io.epochlog.connector.kafka.sink;

import io.epochlog.connector.text.JsonValues;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import java.io.ByteArrayOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;

/** Encodes columns as one JSON object. */
final class JsonEncoder implements RowEncoder {
  private final int[] columnIndexes;

  JsonEncoder(int[] columnIndexes) {
    this.columnIndexes = columnIndexes;
  }

  @Override
  public byte[] encodeRow(RowBatch rows, int row) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json =
        JsonValues.FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      json.writeStartObject();
      for (int index : columnIndexes) {
        Column column = rows.getSchema().getColumn(index);
        Object value = rows.getColumn(index).getObject(row);
        json.writeName(column.name());
        if (column.type().equals(ColumnType.JSON)
            && value instanceof String text
            && isValidJson(text)) {
          json.writeRawValue(text);
        } else {
          JsonValues.writeValue(json, value);
        }
      }
      json.writeEndObject();
    }
    return output.toByteArray();
  }

  /** An embedded writer may have stored any text, which must not change the record's structure. */
  private static boolean isValidJson(String text) {
    try (JsonParser parser = JsonValues.FACTORY.createParser(ObjectReadContext.empty(), text)) {
      return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
    } catch (JacksonException _) {
      return false;
    }
  }
}
