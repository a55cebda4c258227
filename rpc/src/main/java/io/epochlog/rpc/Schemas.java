package io.epochlog.rpc;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.SchemaMessage;

/** Converts schemas to and from their wire form. */
public final class Schemas {
  private Schemas() {}

  /** Returns the wire form of {@code schema}. */
  public static SchemaMessage toMessage(Schema schema) {
    SchemaMessage.Builder message = SchemaMessage.newBuilder().addAllKey(schema.key());
    for (Column column : schema.columns()) {
      message.addColumnsBuilder().setName(column.name()).setType(column.type().toString());
    }
    return message.build();
  }

  /**
   * Returns the schema that {@code message} describes.
   *
   * @throws IllegalArgumentException if a type, a column name or the key is invalid
   */
  public static Schema fromMessage(SchemaMessage message) {
    return new Schema(
        message.getColumnsList().stream()
            .map(column -> new Column(column.getName(), ColumnType.parse(column.getType())))
            .toList(),
        message.getKeyList());
  }
}
