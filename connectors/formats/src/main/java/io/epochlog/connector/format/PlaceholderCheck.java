package io.epochlog.connector.format;

import com.google.common.primitives.Ints;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds {@link UnavailableValues} that no finished column equals, because a column takes a part of
 * the field or the whole source row. It decodes those fields a second time, as JSON. Not
 * thread-safe.
 */
final class PlaceholderCheck {
  private static final FieldPath.Step AFTER = new FieldPath.Name("after");

  private final UnavailableValues placeholders;
  private final List<Integer> wholeRowColumns = new ArrayList<>();

  /** Has a json column for each of the schema's. */
  private final RowBatch scratch;

  /** Null if each column takes one whole field. */
  private final @Nullable PayloadDecoder fields;

  PlaceholderCheck(Schema schema, RecordFormat format) {
    placeholders = format.getDebezium().unavailableValues();
    FieldMapping mapping = format.getMapping();
    Map<String, FieldPath> paths = new HashMap<>(mapping.pathsByColumn());
    List<Integer> checkedColumns = new ArrayList<>();
    for (int column = 0; column < schema.getColumnCount(); column++) {
      List<FieldPath.Step> steps = findStepsInRow(mapping.getPath(schema.getColumn(column)));
      if (steps != null && steps.size() != 1) {
        checkedColumns.add(column);
        if (steps.isEmpty()) {
          wholeRowColumns.add(column);
        }
        paths.put(
            schema.getColumn(column).name(),
            new FieldPath(FieldPath.VALUE_ROOT, steps.stream().limit(1).toList()));
      }
    }
    Schema jsonSchema =
        new Schema(
            schema.columns().stream()
                .map(column -> new Column(column.name(), ColumnType.JSON))
                .toList(),
            List.of());
    scratch = new RowBatch(jsonSchema);
    FieldTarget row =
        new FieldMapping(
                paths, mapping.ignoredPaths(), /* ignoresUnknownFields= */ true, mapping.times())
            .createTarget(
                jsonSchema,
                FieldPath.VALUE_ROOT,
                Ints.toArray(checkedColumns),
                /* ignoresOthers= */ true);
    // A Protobuf message may have no JSON form.
    fields =
        checkedColumns.isEmpty() || format.getValueFormat() == RecordFormat.ValueFormat.PROTOBUF
            ? null
            : format.createValueDecoder(
                jsonSchema,
                format.hasChangeEvents()
                    ? ChangeEventDecoder.selectFields(Map.of("after", row))
                    : row);
  }

  /**
   * Returns the steps of {@code path} from the source's new row, or null if it takes nothing of
   * that row.
   */
  static @Nullable List<FieldPath.Step> findStepsInRow(FieldPath path) {
    List<FieldPath.Step> steps = path.steps();
    if (!path.root().equals(RecordFormat.EVENT_ROOT)) {
      return path.root().equals(FieldPath.VALUE_ROOT) ? steps : null;
    }
    return steps.isEmpty() || steps.getFirst().equals(AFTER)
        ? steps.stream().skip(1).toList()
        : null;
  }

  boolean hasFieldsToCheck() {
    return fields != null;
  }

  /** Throws if a column would hold a placeholder of the record's value, or a part of one. */
  void checkRecord(SourceRecord record) {
    if (fields == null) {
      return;
    }
    scratch.clear();
    RowBuilder row = scratch.beginRow();
    int start = record.getValueStart();
    fields.decodePayload(row, record.getData(), start, start + record.getValueLength());
    row.endRow(Operation.INSERT, 0);
    placeholders.checkRow(scratch, 0);
    for (int index : wholeRowColumns) {
      ColumnVector column = scratch.getColumn(index);
      try {
        if (!column.isNull(0)) {
          placeholders.checkMembers(
              column.getData(), column.getOffsets()[0], column.getOffsets()[1]);
        }
      } catch (InputException e) {
        throw e.addField(column.getDefinition());
      }
    }
  }
}
