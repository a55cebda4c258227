package io.epochlog.connector.format;

import io.epochlog.connector.text.FieldTarget;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Rejects an update without an old row that has null in one of the {@link NullToastFields}, because
 * the null may stand for an unchanged value. Not thread-safe.
 */
final class NullToastCheck {
  private static final int MAX_PROBE_COUNT = 64;

  private final Schema schema;
  private final RecordFormat format;

  /** Each version of a schema has one instance of its fields. */
  private final IdentityHashMap<NullToastFields, Probe> probes = new IdentityHashMap<>();

  /**
   * Decodes {@code before} and the fields that columns read into the json columns of {@code
   * scratch}.
   */
  private record Probe(RowBatch scratch, PayloadDecoder decoder) {}

  NullToastCheck(Schema schema, RecordFormat format) {
    this.schema = schema;
    this.format = format;
  }

  /** Checks an update, whose schema has {@code fields}. */
  void checkUpdate(SourceRecord record, NullToastFields fields) {
    if (format.getDebezium().trustsNulls()) {
      return;
    }
    if (probes.size() > MAX_PROBE_COUNT) {
      probes.clear();
    }
    Probe probe = probes.computeIfAbsent(fields, this::createProbe);
    RowBatch scratch = probe.scratch();
    int fieldCount = scratch.getSchema().getColumnCount() - 1;
    if (fieldCount == 0) {
      return;
    }
    scratch.clear();
    RowBuilder row = scratch.beginRow();
    int start = record.getValueStart();
    probe.decoder().decodePayload(row, record.getData(), start, start + record.getValueLength());
    row.endRow(Operation.INSERT, 0);
    for (int index = 0; index < fieldCount && scratch.getColumn(fieldCount).isNull(0); index++) {
      if (scratch.getColumn(index).isNull(0)) {
        throw new InputException(
            "field \"%s\" is null, which for its type may stand for an unchanged TOAST value; for later events, set REPLICA IDENTITY FULL on the table. If its values stay below 2 kB, or Debezium's reselect post processor is enabled, set %s: true"
                .formatted(
                    scratch.getSchema().getColumn(index).name(), DebeziumOptions.REAL_NULLS));
      }
    }
  }

  private Probe createProbe(NullToastFields fields) {
    List<Column> columns = new ArrayList<>();
    Map<String, FieldTarget> targets = new LinkedHashMap<>();
    Set<NullToastFields.Field> checkedFields = new HashSet<>();
    schema.columns().forEach(column -> checkedFields.addAll(findAffectedFields(column, fields)));
    for (NullToastFields.Field field : fields.fields()) {
      boolean isChecked =
          checkedFields.remove(field)
              && !targets.containsKey(field.name())
              && columns.size() < Schema.MAX_COLUMN_COUNT - 1;
      targets.put(
          field.name(), isChecked ? new FieldTarget.Leaf(columns.size()) : FieldTarget.IGNORED);
      if (isChecked) {
        columns.add(
            new Column(
                "after." + field.name(),
                field.risk() == NullToastFields.Risk.BYTES_COLUMN
                    ? ColumnType.STRING
                    : ColumnType.JSON));
      }
    }
    FieldTarget before = new FieldTarget.Leaf(columns.size());
    columns.add(new Column("before", ColumnType.JSON));
    Schema scratchSchema = new Schema(columns, List.of());
    return new Probe(
        new RowBatch(scratchSchema),
        format.createValueDecoder(
            scratchSchema,
            ChangeEventDecoder.selectFields(
                Map.of("before", before, "after", ChangeEventDecoder.selectFields(targets)))));
  }

  private List<NullToastFields.Field> findAffectedFields(Column column, NullToastFields fields) {
    return fields.findReadFields(format.getMapping().getPath(column)).stream()
        .filter(
            field ->
                field.risk() == NullToastFields.Risk.ANY_COLUMN
                    || (field.risk() == NullToastFields.Risk.BYTES_COLUMN
                        && column.type().kind() == ColumnType.Kind.BYTES))
        .toList();
  }
}
