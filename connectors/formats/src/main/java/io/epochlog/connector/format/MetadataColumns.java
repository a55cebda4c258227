package io.epochlog.connector.format;

import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.connector.text.TimeOptions.TimestampUnit;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.List;

/** Sets the columns that come from a record's key, headers, timestamp and position. */
final class MetadataColumns {
  static final List<String> ROOTS =
      List.of("$headers", "$timestamp", "$offset", "$partition", "$topic");

  private final ColumnWriter writer;
  private final ColumnSetter[] setters;

  private interface ColumnSetter {
    void setColumn(RowBuilder row, SourceRecord record);
  }

  MetadataColumns(Schema schema, RecordFormat format) {
    FieldMapping mapping = format.getMapping();
    writer = new ColumnWriter(schema, format);
    List<ColumnSetter> all = new ArrayList<>();
    for (String root : ROOTS) {
      for (int column : mapping.findColumns(schema, root)) {
        all.add(createSetter(column, mapping.getPath(schema.getColumn(column))));
      }
    }
    int[] columns = mapping.findColumns(schema, RecordFormat.KEY_ROOT);
    if (columns.length > 0) {
      FieldTarget whole =
          mapping.createTarget(schema, RecordFormat.KEY_ROOT, columns, /* ignoresOthers= */ true);
      for (FieldTarget part :
          whole instanceof FieldTarget.Multiple parts ? parts.targets() : List.of(whole)) {
        KeyDecoder decoder = KeyDecoder.createForTarget(schema, format, part);
        all.add((row, record) -> setKey(row, record, decoder));
      }
    }
    setters = all.toArray(ColumnSetter[]::new);
  }

  /** Throws unless each of these columns has a type that can hold its part of the record. */
  static void checkColumns(Schema schema, FieldMapping mapping) {
    for (Column column : schema.columns()) {
      FieldPath path = mapping.getPath(column);
      List<ColumnType> types =
          switch (path.root()) {
            case "$timestamp" -> List.of(ColumnType.TIMESTAMP, ColumnType.INT64);
            case "$offset" -> List.of(ColumnType.INT64);
            case "$partition" -> List.of(ColumnType.INT16, ColumnType.INT32, ColumnType.INT64);
            case "$topic" -> List.of(ColumnType.STRING);
            default -> List.of();
          };
      if (!types.isEmpty() && (!types.contains(column.type()) || !path.steps().isEmpty())) {
        throw FieldMapping.createPathError(
            column.name(),
            "%s has no fields, and needs a column of a type in %s".formatted(path.root(), types));
      }
      if (path.root().equals("$headers") && path.steps().isEmpty()) {
        throw FieldMapping.createPathError(column.name(), "expected $headers.NAME");
      }
    }
  }

  boolean isEmpty() {
    return setters.length == 0;
  }

  void setColumns(RowBuilder row, SourceRecord record) {
    for (ColumnSetter setter : setters) {
      setter.setColumn(row, record);
    }
  }

  private ColumnSetter createSetter(int column, FieldPath path) {
    String headerName = path.getFlatName();
    LogicalType millis =
        LogicalType.createTemporal(LogicalType.Category.TIMESTAMP, TimestampUnit.MILLISECONDS);
    return switch (path.root()) {
      case "$offset" -> (row, record) -> row.setLong(column, record.getOffset());
      case "$partition" -> (row, record) -> row.setLong(column, record.getPartition());
      case "$topic" -> (row, record) -> row.setString(column, record.getTopic());
      case "$headers" -> (row, record) -> setHeader(row, column, headerName, record);
      default ->
          (row, record) -> {
            if (record.getTimestampMillis() >= 0) {
              writer.setInteger(row, column, record.getTimestampMillis(), millis);
            }
          };
    };
  }

  private static void setKey(RowBuilder row, SourceRecord record, KeyDecoder decoder) {
    try {
      decoder.decodeKey(row, record);
    } catch (InputException e) {
      throw new InputException("the record's key: " + e.getMessage());
    }
  }

  /** Of several headers with one name the last counts, as in Kafka's clients. */
  private void setHeader(RowBuilder row, int column, String name, SourceRecord record) {
    byte[] value = null;
    for (RecordHeader header : record.getHeaders()) {
      value = header.key().equals(name) ? header.value() : value;
    }
    try {
      if (value != null) {
        writer.setUntypedText(row, column, value, 0, value.length);
      }
    } catch (InputException e) {
      throw writer.addField(e, column);
    }
  }
}
