package io.epochlog.connector.format;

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
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Rejects a row whose nullable field has its default, if the converter may write defaults in place
 * of nulls. Each streamed event shows whether it does: Debezium leaves its {@code source.snapshot}
 * null, and that field's default is "false". A snapshot event shows that it does not only by a null
 * in another field with a default. Not thread-safe.
 */
final class DefaultValueCheck {
  private static final int MAX_PROBE_COUNT = 64;
  private static final String REPLACED_SNAPSHOT_JSON = "\"false\"";

  private final Schema schema;
  private final RecordFormat format;

  /** Each version of a schema has one instance of its fields. */
  private final IdentityHashMap<NullToastFields, Probe> probes = new IdentityHashMap<>();

  /**
   * Decodes the fields of {@code defaults}, and then {@code source.snapshot}, into {@code scratch}.
   */
  private record Probe(List<FieldDefault> defaults, RowBatch scratch, PayloadDecoder decoder) {}

  DefaultValueCheck(Schema schema, RecordFormat format) {
    this.schema = schema;
    this.format = format;
  }

  /** Checks the new row of an event whose schema has {@code fields}. */
  void checkRow(SourceRecord record, boolean isSnapshot, NullToastFields fields) {
    if (probes.size() > MAX_PROBE_COUNT) {
      probes.clear();
    }
    Probe probe = probes.computeIfAbsent(fields, this::createProbe);
    List<FieldDefault> defaults = probe.defaults();
    if (defaults.isEmpty()) {
      return;
    }
    RowBatch scratch = probe.scratch();
    scratch.clear();
    RowBuilder row = scratch.beginRow();
    int start = record.getValueStart();
    probe.decoder().decodePayload(row, record.getData(), start, start + record.getValueLength());
    row.endRow(Operation.INSERT, 0);
    ColumnVector snapshot = scratch.getColumn(defaults.size());
    boolean keepsNulls =
        isSnapshot
            ? IntStream.range(0, defaults.size())
                .anyMatch(index -> scratch.getColumn(index).isNull(0))
            : snapshot.isNull(0) || !snapshot.getString(0).equals(REPLACED_SNAPSHOT_JSON);
    if (keepsNulls) {
      return;
    }
    for (int index = 0; index < defaults.size(); index++) {
      if (defaults.get(index).matchesValue(scratch.getColumn(index))) {
        throw new InputException(
            (isSnapshot
                    ? "field \"%s\" of a snapshot row has its default, which a converter with default settings also writes in place of a null; set %s: true if the converter has replace.null.with.default=false, or the table has no nulls in columns with a default. Otherwise first set that in the converter, and afterwards take a new snapshot"
                    : "field \"%s\" has its default, which this topic's converter also writes in place of a null; set %s: true to store such values. If the table has nulls in columns with a default, first set replace.null.with.default=false in the converter, and afterwards take a new snapshot")
                .formatted(
                    scratch.getSchema().getColumn(index).name(), DebeziumOptions.REAL_DEFAULTS));
      }
    }
  }

  private Probe createProbe(NullToastFields fields) {
    Set<NullToastFields.Field> readFields = new HashSet<>();
    for (Column column : schema.columns()) {
      readFields.addAll(fields.findReadFields(format.getMapping().getPath(column)));
    }
    List<FieldDefault> defaults = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    Map<String, FieldTarget> targets = new LinkedHashMap<>();
    for (NullToastFields.Field field : fields.fields()) {
      FieldDefault fieldDefault = field.nullableDefault();
      if (fieldDefault != null
          && readFields.contains(field)
          && !targets.containsKey(field.name())
          && columns.size() < Schema.MAX_COLUMN_COUNT - 1) {
        targets.put(field.name(), new FieldTarget.Leaf(columns.size()));
        columns.add(new Column("after." + field.name(), fieldDefault.columnType()));
        defaults.add(fieldDefault);
      } else {
        targets.putIfAbsent(field.name(), FieldTarget.IGNORED);
      }
    }
    FieldTarget source =
        ChangeEventDecoder.selectFields(Map.of("snapshot", new FieldTarget.Leaf(columns.size())));
    columns.add(new Column("source.snapshot", ColumnType.JSON));
    Schema scratchSchema = new Schema(columns, List.of());
    return new Probe(
        defaults,
        new RowBatch(scratchSchema),
        format.createValueDecoder(
            scratchSchema,
            ChangeEventDecoder.selectFields(
                Map.of("source", source, "after", ChangeEventDecoder.selectFields(targets)))));
  }
}
