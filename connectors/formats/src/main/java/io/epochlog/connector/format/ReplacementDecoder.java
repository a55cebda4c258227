package io.epochlog.connector.format;

import com.google.common.primitives.Ints;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts an operator's JSON object that replaces a record's value. A {@code $event} column comes
 * from the original event, unless the object has a field of the column's name. Not thread-safe.
 */
final class ReplacementDecoder {
  private final MetadataColumns metadata;
  private final PayloadDecoder replacements;
  private final PayloadDecoder events;

  /** The {@code $event} columns that hold the source's row, which is what is being corrected. */
  private final List<Integer> rowColumns = new ArrayList<>();

  private final List<Integer> eventColumns = new ArrayList<>();

  ReplacementDecoder(Schema schema, RecordFormat format, MetadataColumns metadata) {
    this.metadata = metadata;
    FieldMapping mapping = format.getMapping();
    Map<String, FieldPath> paths = new HashMap<>(mapping.pathsByColumn());
    for (int index : mapping.findColumns(schema, RecordFormat.EVENT_ROOT)) {
      Column column = schema.getColumn(index);
      paths.remove(column.name());
      (PlaceholderCheck.findStepsInRow(mapping.getPath(column)) == null ? eventColumns : rowColumns)
          .add(index);
    }
    replacements =
        new JsonDecoder(
            schema,
            format,
            new FieldMapping(
                    paths, mapping.ignoredPaths(), mapping.ignoresUnknownFields(), mapping.times())
                .createTarget(schema, FieldPath.VALUE_ROOT));
    events =
        format.createValueDecoder(
            schema,
            mapping.createTarget(
                schema,
                RecordFormat.EVENT_ROOT,
                Ints.toArray(eventColumns),
                /* ignoresOthers= */ true));
  }

  /** Appends an insert, or nothing if it throws {@link InputException}. */
  void appendRow(SourceRecord record, byte[] json, RowBatch output, VnodeRange vnodes) {
    List<Integer> requiredColumns = new ArrayList<>(rowColumns);
    RowBuilder row = output.beginRow();
    if (!eventColumns.isEmpty() && !tryDecodeEvent(row, record)) {
      requiredColumns.addAll(eventColumns);
      row = output.beginRow();
    }
    try {
      replacements.decodePayload(row, json, 0, json.length);
      metadata.setColumns(row, record);
      row.endRow(Operation.INSERT, vnodes);
    } catch (InvalidValueException e) {
      throw new InputException(String.valueOf(e.getMessage()));
    }
    int rowIndex = output.getRowCount() - 1;
    for (int column : requiredColumns) {
      if (output.getColumn(column).isNull(rowIndex)) {
        output.removeRows(rowIndex, rowIndex + 1);
        throw new InputException(
                "the rejected event cannot supply this column; add a field of the column's name")
            .addField(output.getSchema().getColumn(column));
      }
    }
  }

  private boolean tryDecodeEvent(RowBuilder row, SourceRecord record) {
    int start = record.getValueStart();
    try {
      events.decodePayload(
          row, record.getData(), start, start + Math.max(0, record.getValueLength()));
      return true;
    } catch (InputException | InvalidValueException _) {
      return false;
    }
  }
}
